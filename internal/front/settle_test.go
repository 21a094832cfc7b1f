package front_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestTheNextBackupTakesOverFromACommitThatFailedBeforeTheGate(t *testing.T) {
	virtual.Test(t, testTheNextBackupTakesOverFromACommitThatFailedBeforeTheGate)
}

func testTheNextBackupTakesOverFromACommitThatFailedBeforeTheGate(t *testing.T) {
	var mended atomic.Bool
	m, sites := meshtest.Start(t, meshtest.Options{Sites: 1, Setup: func(s *meshtest.Site, n *meshtest.Node) {
		serve(s, n, n.Meter, func(context.Context, string) error {
			if mended.Load() {
				return nil
			}
			return rpc.Errorf(rpc.Conflict, "not now")
		})
	}})
	leader := sites[0].Leader()
	h := host{client.New("a", m.Client(m.Host("web"), rpc.Options{Site: "a"}), []string{leader.Addr}), t}
	if _, err := client.Call(t.Context(), h.Site, api.Commit, h.prepare("content", 1)); rpc.CodeOf(err) != rpc.Conflict {
		t.Fatalf("the first commit gave %v", err)
	}
	mended.Store(true)
	h.backup("content", 1)
	unsaved, err := sites[0].Parts(leader).Meter.Unsaved(t.Context())
	if err != nil || unsaved["web"].Stored != 0 {
		t.Errorf("beside the snapshot, the host is charged for %+v: %v", unsaved, err)
	}
}
