package consensus_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/test/virtual"
)

// A learner speaks only when spoken to, so it would never hear of the leader again.
func TestAForwardedMessageDoesNotMoveItsOrigin(t *testing.T) {
	virtual.Test(t, testAForwardedMessageDoesNotMoveItsOrigin)
}

func testAForwardedMessageDoesNotMoveItsOrigin(t *testing.T) {
	s := consensustest.Start(t, options(t, 3))
	leader := s.Leader()
	origin, follower := s.Nodes[(leader.Index+1)%3], s.Nodes[(leader.Index+2)%3]
	if addr, err := leader.Group.AddrAfterForwarding(origin.Group.Self(), follower.Group.Self()); err != nil || addr != origin.Addr {
		t.Errorf("the leader writes to %s at %s (%v), and it is at %s", origin.Name, addr, err, origin.Addr)
	}
}

// Each read sends every voter a heartbeat, and those wait in the queues and sockets of one that is away.
func TestALeaderDoesNotReadItsLogForEveryHeartbeatThatAReturningNodeAnswers(t *testing.T) {
	for name, c := range map[string]struct{ messages, each int }{"one by one": {1000, 1}, "together": {1, 1000}} {
		virtual.Run(t, name, func(t *testing.T) {
			s := consensustest.Start(t, options(t, 3))
			leader := s.Leader()
			away := (leader.Index + 1) % 3
			follower := s.Nodes[away].Group.Self()
			s.Cut(away)
			write(t, leader, "k", "missed")
			time.Sleep(10 * time.Second)
			synctest.Wait()
			if appends, err := leader.Group.AppendsForAnswers(follower, c.messages, c.each); err != nil || appends < 1 || appends > 10 {
				t.Errorf("a thousand answers caused %d appends (%v)", appends, err)
			}
			s.Cut()
			expectEverywhere(t, s, "k", "missed")
		})
	}
}
