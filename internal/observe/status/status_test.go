package status_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/observe/status"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/test/virtual"
)

// A node that reads a long history can be seconds behind in applying it, with nothing wrong.
func TestABusyNodeGivesItsStatus(t *testing.T) {
	virtual.Test(t, testABusyNodeGivesItsStatus)
}

func testABusyNodeGivesItsStatus(t *testing.T) {
	begun := make(chan struct{}, 3)
	slow := consensus.Change("slow", func(kv.Tx, *rpc.Empty) error {
		begun <- struct{}{}
		time.Sleep(3 * time.Second)
		return nil
	})
	site := consensustest.Start(t, consensustest.Options{Commands: []consensus.AnyCommand{slow}})
	n := site.Leader()
	go slow.Propose(t.Context(), n.Group, &rpc.Empty{}) //nolint:errcheck // Only its effect on the status matters.
	<-begun
	reporter := &status.Reporter{Site: "site", Group: n.Group, Client: n.Client}
	if s := reporter.Report(t.Context()); s.Leader == "" {
		t.Errorf("the status has no leader, and the problems %q", s.Problems)
	}
}
