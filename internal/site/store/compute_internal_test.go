package store

import (
	"slices"
	"strings"
	"testing"
)

func TestWorkFromHereGoesFirstButStarvesNothing(t *testing.T) {
	p := &processors{count: 1}
	<-p.enter(Afar)
	waiting := map[<-chan struct{}]string{}
	for range 3 {
		waiting[p.enter(Afar)] = "a"
	}
	for range afarEvery + 1 {
		waiting[p.enter(Here)] = "h"
	}
	var order strings.Builder
	for range len(waiting) {
		p.leave()
		for turn, from := range waiting {
			select {
			case <-turn:
				order.WriteString(from)
				delete(waiting, turn)
			default:
			}
		}
		order.WriteString(" ")
	}
	if want := strings.Repeat("h ", afarEvery-1) + "a h h a a "; order.String() != want {
		t.Errorf("the turns went to %q, want %q", &order, want)
	}
	if p.leave(); p.busy != 0 {
		t.Errorf("%d processors are still busy", p.busy)
	}
}

func TestAHostsWritePassesABacklogAndSmallWritesShareAPack(t *testing.T) {
	w := &writer{inFlight: eagerPacks}
	add := func(from Origin, size int) *part {
		p := &part{load: load{size: size}}
		w.enqueue(&batch{parts: []*part{p}, load: p.load, from: from})
		return p
	}
	small := add(Afar, 1000)
	if parts, _ := w.nextPack(); parts != nil {
		t.Fatal("a small pack started while others were in flight")
	}
	old, host := add(Afar, PackSize), add(Here, 1000)
	for _, want := range [][]*part{{host, small}, {old}, nil} {
		if got, _ := w.nextPack(); !slices.Equal(got, want) {
			t.Fatalf("got a pack of %v, want %v", got, want)
		}
	}
}
