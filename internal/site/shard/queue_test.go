package shard

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

func TestReadsAheadFollowTheSweepInTheirOwnOrderAndUpkeepIsNeverStarved(t *testing.T) {
	q := &queue{spindle: true, head: place{Volume: 3}}
	q.noteServed()
	var unwanted atomic.Bool
	unwanted.Store(true)
	for i, r := range []*request{
		{at: place{Volume: 6}, unwanted: &unwanted},
		{at: place{Volume: 4}, unwanted: &unwanted},
		{at: place{Volume: 1}},
		{at: place{Volume: 5}},
		{at: place{Volume: 2}, background: true},
	} {
		r.ctx, r.since = t.Context(), time.Unix(int64(i), 0)
		q.waiting = append(q.waiting, r)
	}
	var order []uint64
	for len(q.waiting) > 0 {
		batch, _ := q.next()
		order = append(order, batch[0].at.Volume)
	}
	if want := []uint64{2, 5, 1, 6, 4}; !slices.Equal(order, want) {
		t.Errorf("the volumes were read in the order %v, not %v", order, want)
	}
}
