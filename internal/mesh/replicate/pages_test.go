package replicate

import (
	"context"
	"sync/atomic"
	"testing"
	"time"
)

func TestAWalkContinuesWhereItStoppedAndIsMadeAgainIfItWasLost(t *testing.T) {
	const items = 100
	var ws walks[string, int]
	var visited atomic.Int64
	page := func(key string, skip int) int {
		got, next, err := ws.page(t.Context(), key, skip, func(_ context.Context, emit func(int, int) error) (int, error) {
			for i := range items - 1 {
				visited.Add(1)
				if i < skip {
					continue
				}
				if err := emit(i, i+1); err != nil {
					return 0, err
				}
			}
			return items - 1, nil
		})
		if err != nil || got != skip || next != (skip+1)%items {
			t.Fatalf("the page at %d is %d, then %d: %v", skip, got, next, err)
		}
		return next
	}
	for skip := page("long", 0); skip > 0; skip = page("long", skip) {
		if skip == items/2 {
			for _, key := range "abcdefghijklmnopqrst" { // These are quicker to make again.
				page(string(key), 0)
			}
		}
	}
	if n := visited.Load(); n > items+2*20 {
		t.Errorf("%d items were visited", n)
	}
	page("lost", 10)
	ws.expire(time.Now().Add(time.Hour))
	page("lost", 11)
	ws.close()
}
