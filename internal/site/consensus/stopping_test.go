package consensus_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/test/virtual"
)

func TestANodeThatHasClosedItsPortCanFinishItsWork(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := start(t, 4)
		leader := s.Leader()
		stopping := s.Nodes[(leader.Index+1)%len(s.Nodes)]
		stopping.Mux.Drain(t.Context())
		for range 60 {
			write(t, stopping, "k", "v")
			if why := stopping.Group.Blocked(); why != "" {
				t.Fatalf("it cannot serve: %s", why)
			}
			time.Sleep(time.Second)
		}
		if leader.Group.Up(stopping.Group.Self().ID) {
			t.Error("the leader still counts on it")
		}
	})
}
