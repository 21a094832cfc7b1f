package status_test

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/observe/status"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestANodeThatIsBehindPassesOnTheLeadersStatusOnlyToThoseWhomTheLeaderAdmits(t *testing.T) {
	virtual.Test(t, testANodeThatIsBehindPassesOnTheLeadersStatusOnlyToThoseWhomTheLeaderAdmits)
}

func testANodeThatIsBehindPassesOnTheLeadersStatusOnlyToThoseWhomTheLeaderAdmits(t *testing.T) {
	var hung [3]atomic.Bool
	over := make(chan struct{})
	defer close(over)
	change := consensus.Change("change", func(kv.Tx, *rpc.Empty) error { return nil })
	site := consensustest.Start(t, consensustest.Options{
		Commands: []consensus.AnyCommand{change},
		WrapFS: func(i int, fs vfs.FS) vfs.FS {
			return errorfs.Wrap(fs, errorfs.InjectorFunc(func(errorfs.Op) error {
				if hung[i].Load() {
					<-over
				}
				return nil
			}))
		},
		Setup: func(n *consensustest.Node) {
			(&status.Reporter{Site: "site", Group: n.Group, Client: n.Client}).Serve(n.Mux)
		},
	})
	leader := site.Leader()
	behind := site.Nodes[(leader.Index+1)%3]
	gone, stays := site.Mesh.Admin(), site.Mesh.Issue(trust.Identity{Role: trust.Viewer, Site: "site", Name: "vera"})
	for _, n := range site.Nodes {
		if n != behind {
			n.Mux.Guard(func(id trust.Identity) error {
				if id.Key == gone.Identity().Key {
					return rpc.Errorf(rpc.Denied, "revoked")
				}
				return nil
			})
		}
	}
	hung[behind.Index].Store(true)
	if _, err := change.Propose(t.Context(), leader.Group, &rpc.Empty{}); err != nil {
		t.Fatal(err)
	}
	site.Eventually("the node notices its disk", func() bool { return behind.Group.Blocked() != "" })
	ask := func(creds *trust.Credentials) (*api.SiteStatus, error) {
		return api.Status.Call(t.Context(), site.Mesh.Client(creds, rpc.Options{}), behind.Addr, nil)
	}
	site.Eventually("the node passes the question on", func() bool {
		s, err := ask(stays)
		return err == nil && s.AnsweredBy != behind.Name && s.Leader != ""
	})
	if s, err := ask(gone); rpc.CodeOf(err) != rpc.Denied {
		t.Errorf("a revoked operator got %+v, %v", s, err)
	}
}
