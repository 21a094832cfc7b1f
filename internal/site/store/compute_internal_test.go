package store

import (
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

func TestAHostsWriteDoesNotLingerForWorkFromAfar(t *testing.T) {
	var w writer
	afar, mixed := []*job{{from: Afar}}, []*job{{from: Afar}, {from: Here}}
	if w.expects(afar) {
		t.Error("a write waits for nothing")
	}
	if w.preparing.afar++; !w.expects(afar) || w.expects(mixed) {
		t.Error("only what came from afar should wait for more of it")
	}
	if w.preparing.here++; !w.expects(mixed) {
		t.Error("hosts' writes don't share a pack")
	}
}
