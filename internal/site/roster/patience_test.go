package roster

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/meshvault/meshvault/internal/wait"
)

func TestHedge(t *testing.T) {
	answer := func(after time.Duration, value string) func(context.Context) (string, error) {
		return func(ctx context.Context) (string, error) {
			if !wait.Sleep(ctx, after) || value == "" {
				return "", errors.New("failed")
			}
			return value, nil
		}
	}
	const soon = time.Millisecond
	for name, c := range map[string]struct {
		first, second func(context.Context) (string, error)
		want          string
		took          time.Duration
		marked        bool
	}{
		"prompt":                  {answer(soon, "a"), answer(0, "b"), "a", soon, false},
		"dead":                    {answer(soon, ""), answer(soon, "b"), "b", 2 * soon, false},
		"paused":                  {answer(time.Hour, "a"), answer(soon, "b"), "b", Patience + soon, true},
		"everything is slow":      {answer(2*Patience, "a"), answer(2*Patience, "b"), "a", 2 * Patience, false},
		"the others are slow too": {answer(time.Hour, "a"), answer(2*Patience, "b"), "b", 3 * Patience, false},
		"slow but needed":         {answer(2*Patience, "a"), answer(0, ""), "a", 2 * Patience, false},
		"both fail":               {answer(2*Patience, ""), answer(2*Patience, ""), "", 3 * Patience, false},
	} {
		synctest.Test(t, func(t *testing.T) {
			var laggards Laggards
			began := time.Now()
			got, err := Hedge(t.Context(), &laggards, 1, c.first, c.second)
			synctest.Wait()
			if got != c.want || (err != nil) != (got == "") || time.Since(began) != c.took || laggards.Has(1) != c.marked {
				t.Errorf("%s: got %q (%v) after %v, marked %v", name, got, err, time.Since(began), laggards.Has(1))
			}
		})
	}
}

func TestHedgingDoesNotMultiplyTheLoadOfABusySite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var laggards Laggards
		var running atomic.Int32
		slow := func(ctx context.Context) (bool, error) {
			running.Add(1)
			defer running.Add(-1)
			return wait.Sleep(ctx, 4*Patience), nil
		}
		var requests sync.WaitGroup
		defer requests.Wait()
		for id := range uint64(100) {
			time.Sleep(time.Microsecond)
			requests.Go(func() { _, _ = Hedge(t.Context(), &laggards, id%6, slow, slow) })
		}
		time.Sleep(3 * Patience)
		if running.Load() != 100+maxHedges {
			t.Errorf("100 requests have %d calls running", running.Load())
		}
	})
}
