package budget

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"
)

func TestLateCallerWaitsATurnNotAQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := Apart(2, 1)
		var mu sync.Mutex
		var order []string
		var calls sync.WaitGroup
		for _, name := range append(slices.Repeat([]string{"greedy", "hungry"}, 50), "modest") {
			calls.Go(func() {
				release, err := q.Acquire(t.Context(), name, 1)
				if err != nil {
					t.Error(err)
					return
				}
				defer release()
				mu.Lock()
				order = append(order, name)
				mu.Unlock()
				time.Sleep(time.Second)
			})
			synctest.Wait()
		}
		calls.Wait()
		if place := slices.Index(order, "modest"); place > 3 {
			t.Errorf("the last to arrive was admitted in place %d", place)
		}
	})
}

func TestStalledCallerLeavesRoomForOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := Apart(100, 50)
		q.maxWaiting = 10
		if _, err := q.Acquire(t.Context(), "stalled", 1000); err != nil {
			t.Fatal(err)
		}
		for range 5 {
			go func() { _, _ = q.Acquire(t.Context(), "stalled", 1) }()
		}
		synctest.Wait()
		if _, err := q.Acquire(t.Context(), "stalled", 1); !errors.Is(err, ErrFull) {
			t.Errorf("a caller that fills its half of the line got %v", err)
		}
		if _, err := q.Acquire(t.Context(), "other", 1000); err != nil {
			t.Error(err)
		}
	})
}

func TestBudgetHoldsAndEveryRequestEnds(t *testing.T) {
	type request struct {
		Caller                 int
		Cost                   int64
		Arrive, Hold, Patience time.Duration
	}
	millis := rapid.Map(rapid.IntRange(0, 20), func(n int) time.Duration { return time.Duration(n) * time.Millisecond })
	requests := rapid.SliceOf(rapid.Custom(func(t *rapid.T) request {
		return request{
			rapid.IntRange(0, 4).Draw(t, "caller"), rapid.Int64Range(1, 50).Draw(t, "cost"),
			millis.Draw(t, "arrive"), millis.Draw(t, "hold"), rapid.OneOf(millis, rapid.Just(time.Hour)).Draw(t, "patience"),
		}
	}))
	rapid.Check(t, func(rt *rapid.T) {
		script := requests.Draw(rt, "requests")
		var mu sync.Mutex
		var faults []string
		q, used := Apart(100, 50), int64(0)
		record := func(change int64, starved bool) {
			mu.Lock()
			defer mu.Unlock()
			used += change
			if used > 100 || starved {
				faults = append(faults, fmt.Sprintf("used %d, starved %v", used, starved))
			}
		}
		synctest.Test(t, func(t *testing.T) {
			var calls sync.WaitGroup
			for _, r := range script {
				calls.Go(func() {
					time.Sleep(r.Arrive)
					ctx, cancel := context.WithTimeout(t.Context(), r.Patience)
					defer cancel()
					release, err := q.Acquire(ctx, fmt.Sprint(r.Caller), r.Cost)
					if err != nil {
						record(0, r.Patience == time.Hour)
						return
					}
					record(r.Cost, false)
					time.Sleep(r.Hold)
					record(-r.Cost, false)
					release()
				})
			}
			calls.Wait()
		})
		if running, waiting := q.Load(); running != 0 || waiting != 0 || len(faults) > 0 {
			rt.Fatalf("%d still running, %d waiting; %v", running, waiting, faults)
		}
	})
}
