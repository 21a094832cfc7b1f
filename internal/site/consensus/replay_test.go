package consensus_test

import (
	"sync/atomic"
	"testing"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/test/virtual"
)

// The empty node has the whole log, which begins with disks that were replaced since, and has applied next to none of it.
func TestAPowerCutWhileAnEmptyNodeReplaysTheLog(t *testing.T) {
	virtual.Test(t, testAPowerCutWhileAnEmptyNodeReplaysTheLog)
}

func testAPowerCutWhileAnEmptyNodeReplaysTheLog(t *testing.T) {
	var hold atomic.Bool
	resume := make(chan struct{})
	o := options(t, 3)
	o.OnColdStart = func(kv.Tx, consensus.Position, [16]byte) {
		if hold.Load() {
			<-resume
		}
	}
	s := consensustest.Start(t, o)
	write(t, s.Nodes[0], "k", "v")
	s.Wipe(1)
	s.Restart(1)
	s.Wipe(0)
	write(t, s.Nodes[1], "k", "last")

	hold.Store(true)
	s.Boot(0)
	s.Eventually("the empty node to have the log", func() bool {
		last := s.Nodes[0].Group.LastIndex()
		return last > 0 && last >= max(s.Nodes[1].Group.LastIndex(), s.Nodes[2].Group.LastIndex())
	})
	s.Kill(1, 2)
	disk := s.CopyDisk(0)
	close(resume)
	s.SetDisk(0, disk)

	s.Restart(0, 1, 2)
	expectEverywhere(t, s, "k", "last")
}
