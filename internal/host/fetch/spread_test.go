package fetch

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"sync/atomic"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// counted returns a store that lacks the last of n names, and a source that counts its requests.
func counted(n int) (store chunk.Map, names []chunk.Name, src chunk.Source, requests *atomic.Int32) {
	store, requests = chunk.Map{}, new(atomic.Int32)
	for i := range n {
		data := fmt.Append(nil, i)
		store[chunk.Sum(data)], names = data, append(names, chunk.Sum(data))
	}
	delete(store, names[n-1])
	return store, names, sourceFunc(func(ctx context.Context, names []chunk.Name) ([][]byte, error) {
		requests.Add(1)
		return store.Get(ctx, names)
	}), requests
}

func TestOnlyLargeRequestsToADistantSiteAreSpread(t *testing.T) {
	for _, c := range []struct {
		names    int
		distant  bool
		requests int32
	}{{33, false, 1}, {3, true, 1}, {33, true, shares}} {
		store, names, src, requests := counted(c.names)
		want, _ := store.Get(t.Context(), names)
		got, err := spread(src, func() bool { return c.distant }).Get(t.Context(), names)
		if err != nil || !reflect.DeepEqual(got, want) || requests.Load() != c.requests {
			t.Errorf("%+v: %q in %d requests, %v", c, got, requests.Load(), err)
		}
	}
	_, names, _, _ := counted(33)
	lost := errors.New("lost")
	failing := sourceFunc(func(context.Context, []chunk.Name) ([][]byte, error) { return nil, lost })
	if _, err := spread(failing, func() bool { return true }).Get(t.Context(), names); !errors.Is(err, lost) {
		t.Errorf("got %v", err)
	}
}

func TestOnceWideFetchesAheadOnceAndOnlyForAWideRequest(t *testing.T) {
	store, names, src, requests := counted(wideRound + 1)
	aheads := 0
	src = OnceWide(src, func(context.Context) chunk.Map { aheads++; return store })
	for _, c := range []struct{ names, aheads, requests int }{{2, 0, 1}, {wideRound, 1, 1}, {2, 1, 1}, {wideRound + 1, 1, 2}} {
		want, _ := store.Get(t.Context(), names[:c.names])
		got, err := src.Get(t.Context(), names[:c.names])
		if err != nil || !reflect.DeepEqual(got, want) || aheads != c.aheads || int(requests.Load()) != c.requests {
			t.Errorf("%+v: %d aheads, %d requests, %v", c, aheads, requests.Load(), err)
		}
	}
}
