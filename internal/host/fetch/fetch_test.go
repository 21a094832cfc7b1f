package fetch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"

	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/rpc"
)

func chunks(n int) (store chunk.Map, names []chunk.Name) {
	store = chunk.Map{}
	for i := range n {
		names = append(names, store.Add(fmt.Appendf(nil, "%744d", i)))
	}
	return store, names
}

func failing(err error) chunk.Source {
	return sourceFunc(func(context.Context, []chunk.Name) ([][]byte, error) { return nil, err })
}

func TestSites(t *testing.T) {
	store, names := chunks(9)
	rotten := sourceFunc(func(ctx context.Context, asked []chunk.Name) ([][]byte, error) {
		if slices.Contains(asked, names[4]) {
			return nil, rpc.Errorf(rpc.Internal, "a pack can't be read")
		}
		return store.Get(ctx, asked)
	})
	down, unlisted := failing(client.ErrUnreachable), failing(rpc.Errorf(rpc.NotFound, "not listed"))
	for name, c := range map[string]struct {
		sites []chunk.Source
		found int
		err   error
	}{
		"one bad chunk costs no other": {[]chunk.Source{rotten, down}, 8, nil},
		"another site has it":          {[]chunk.Source{rotten, unlisted, store}, 9, nil},
		"the site is lost":             {[]chunk.Source{down, store}, 9, nil},
		"no other site lists it":       {[]chunk.Source{down, unlisted}, 0, client.ErrUnreachable},
	} {
		data, err := NewSites(c.sites, func(error) {}).Get(t.Context(), names)
		found := 0
		for i, d := range data {
			if chunk.Sum(d) == names[i] {
				found++
			}
		}
		if found != c.found || !errors.Is(err, c.err) {
			t.Errorf("%s: found %d, %v", name, found, err)
		}
	}
}

func TestASiteThatWasAwayIsAskedAgainWhenTheOtherFails(t *testing.T) {
	store, names := chunks(3)
	var away [2]bool
	site := func(i int) chunk.Source {
		return sourceFunc(func(ctx context.Context, asked []chunk.Name) ([][]byte, error) {
			if away[i] {
				return nil, client.ErrUnreachable
			}
			return store.Get(ctx, asked)
		})
	}
	sites := NewSites([]chunk.Source{site(0), site(1)}, func(error) {})
	for _, away = range [][2]bool{{true, false}, {false, true}, {true, false}, {true, true}, {false, true}} {
		data, err := sites.Get(t.Context(), names)
		if none := away[0] && away[1]; none != (err != nil) || !none && chunk.Sum(data[2]) != names[2] {
			t.Errorf("with %v away: %v", away, err)
		}
	}
}

func TestCacheFetchesOnceAndStaysWithinItsLimit(t *testing.T) {
	store, names := chunks(20)
	counter := &manifesttest.Counter{Source: store}
	cache := NewCache(40 * 1000) // Ten fit in the share of those that have been read.
	get := func(src chunk.Source, names []chunk.Name) error {
		_, err := cache.Over(t.Context(), src).Get(t.Context(), names)
		return err
	}
	if get(failing(client.ErrUnreachable), names[:1]) == nil {
		t.Fatal("the failure was lost")
	}
	var wg sync.WaitGroup
	for range 8 {
		wg.Go(func() {
			if err := get(counter, names[:10]); err != nil {
				t.Error("the failure was kept:", err)
			}
		})
	}
	wg.Wait()
	if len(counter.Names) != 10 {
		t.Errorf("fetched %d chunks", len(counter.Names))
	}
	// The eleventh pushes out all of the first reply, since any of its chunks would keep the others in memory.
	err := errors.Join(get(counter, names[:10]), get(counter, names[19:]), get(counter, names[19:]), get(counter, names[:1]), get(counter, names[1:9]))
	if err != nil || len(counter.Names) != 20 {
		t.Errorf("fetched %d chunks, %v", len(counter.Names), err)
	}
	// The reply that was used last stays.
	err = errors.Join(get(counter, names[:9]), get(counter, names[:1]), get(counter, names[10:19]), get(counter, names[10:19]), get(counter, names[:2]))
	if err != nil || len(counter.Names) != 30 || counter.Names[29] != names[1] {
		t.Errorf("fetched %d chunks, %v", len(counter.Names), err)
	}
}

func TestWhatIsReadPushesOutNeitherWhatWaitsNorTheManifest(t *testing.T) {
	store, names := chunks(200)
	kept := append(slices.Clone(names[:20]), manifesttest.Tree{"/f": manifesttest.File()}.Build(store))
	counter := &manifesttest.Counter{Source: store}
	src := NewCache(40*1000).Over(t.Context(), counter)
	_, err := src.Get(t.Context(), kept)
	for name := range slices.Chunk(names[20:], 1) {
		for range 2 { // ahead, and then for the reader
			_, failure := src.Get(t.Context(), name)
			err = errors.Join(err, failure)
		}
	}
	if _, failure := src.Get(t.Context(), kept); errors.Join(err, failure) != nil || len(counter.Names) != len(names)+1 {
		t.Errorf("fetched %d chunks, %v", len(counter.Names), errors.Join(err, failure))
	}
}
