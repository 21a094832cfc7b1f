package shard

import (
	"slices"
	"testing"
)

func TestUpkeepGetsItsTurnAndOtherReadsGoInOneSweep(t *testing.T) {
	q := &queue{spindle: true, head: place{Volume: 3}}
	q.noteServed()
	for _, r := range []*request{
		{at: place{Volume: 6}},
		{at: place{Volume: 4}},
		{at: place{Volume: 1}},
		{at: place{Volume: 5}},
		{at: place{Volume: 2}, background: true},
	} {
		r.ctx = t.Context()
		q.waiting = append(q.waiting, r)
	}
	var order []uint64
	for len(q.waiting) > 0 {
		batch, _ := q.next()
		order = append(order, batch[0].at.Volume)
	}
	if want := []uint64{2, 4, 5, 6, 1}; !slices.Equal(order, want) {
		t.Errorf("the volumes were read in the order %v, not %v", order, want)
	}
}
