package consensus_test

import (
	"testing"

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
