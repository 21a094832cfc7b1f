package consensus_test

import (
	"sync"
	"sync/atomic"
	"testing"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestARecoveryNeedsTheKitWhileARevocationIsUnapplied(t *testing.T) {
	virtual.Test(t, testARecoveryNeedsTheKitWhileARevocationIsUnapplied)
}

func testARecoveryNeedsTheKitWhileARevocationIsUnapplied(t *testing.T) {
	var applying atomic.Int32
	gate := make(chan struct{})
	revoke := consensus.Revocation("test.revoke", func(kv.Tx, *rpc.Empty) error {
		applying.Add(1)
		<-gate
		return nil
	})
	o := options(t, 3)
	o.Commands = append(o.Commands, revoke)
	s := consensustest.Start(t, o)
	open := sync.OnceFunc(func() { close(gate) })
	defer open()
	proposed, leader := make(chan error, 1), s.Leader()
	go func() {
		_, err := revoke.Propose(t.Context(), leader.Group, &rpc.Empty{})
		proposed <- err
	}()
	s.Eventually("every log to have it", func() bool { return applying.Load() == 3 })
	first, second := s.CopyDisk(0), s.CopyDisk(1)
	open()
	check(t, <-proposed)

	s.Kill(0, 1, 2)
	s.SetDisk(0, first)
	s.SetDisk(1, second)
	s.Boot(0)
	s.Boot(1)
	g, gone := s.Nodes[0].Group, []string{s.Nodes[2].Name}
	s.Eventually("the survivors to meet", func() bool { return len(g.InReach()) == 1 })
	if err := g.RecoverWithoutKit(patiently(t), gone); rpc.CodeOf(err) != rpc.Denied {
		t.Fatalf("without the kit: %v", err)
	}
	expectBlocked(s, 0, "--without "+gone[0]+" --kit KIT")
	check(t, g.Recover(patiently(t), gone))
}
