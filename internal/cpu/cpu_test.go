package cpu

import (
	"strings"
	"testing"
)

func TestLocalWorkGoesFirstButStarvesNothing(t *testing.T) {
	s := &Scheduler{count: 1}
	<-s.enter(Remote)
	waiting := map[<-chan struct{}]string{}
	for range 3 {
		waiting[s.enter(Remote)] = "a"
	}
	for range remoteEvery + 1 {
		waiting[s.enter(Local)] = "h"
	}
	var order strings.Builder
	for range len(waiting) {
		s.leave()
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
	if want := strings.Repeat("h ", remoteEvery-1) + "a h h a a "; order.String() != want {
		t.Errorf("the turns went to %q, want %q", &order, want)
	}
	s.leave()
	if s.busy != 0 {
		t.Errorf("%d processors are still busy", s.busy)
	}
}
