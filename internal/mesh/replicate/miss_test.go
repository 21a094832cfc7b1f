package replicate_test

import (
	"log/slog"
	"sync"
	"testing"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestARequestInVainCountsAsDamageOnlyIfTheSnapshotIsListed(t *testing.T) {
	virtual.Test(t, testARequestInVainCountsAsDamageOnlyIfTheSnapshotIsListed)
}

func testARequestInVainCountsAsDamageOnlyIfTheSnapshotIsListed(t *testing.T) {
	misses := logCount{text: "has missed a chunk"}
	_, sites := meshtest.Start(t, meshtest.Options{DataLog: slog.New(slog.NewTextHandler(&misses, nil))})
	a := sites[0]
	listed := a.Save(ofHost("h", noise(0, 2)))
	for want, id := range []record.ID{{1}, listed.ID} {
		err := a.Lead().Replicator.ServePlan(t.Context(), id, chunk.Name{1})
		if rpc.CodeOf(err) != rpc.NotFound || misses.Load() != int64(want) {
			t.Fatalf("the plan of %s gave %v, and %d misses were reported, not %d", id.Short(), err, misses.Load(), want)
		}
	}
}

// The third node is asked as soon as the snapshot is saved, before it has heard that the second is out of touch.
func TestANodeThatIsCutFromItsLeaderDeniesNoneOfItsSitesData(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		misses := logCount{text: "has missed a chunk"}
		_, sites := meshtest.Start(t, meshtest.Options{DataLog: slog.New(slog.NewTextHandler(&misses, nil))})
		a := sites[0]
		leader := a.Leader().Index
		stale, third := a.Parts(a.Nodes[(leader+1)%3]), a.Parts(a.Nodes[(leader+2)%3])
		a.Sever(leader, stale.Index)
		snap := a.Save(ofHost("h", noise(0, 30)))
		meshtest.Must(t, third.Group.CatchUp(t.Context()))
		var calls sync.WaitGroup
		for _, name := range block.Names(snap.Blocks()) {
			calls.Go(func() {
				if err := third.Replicator.Export(t.Context(), snap.ID, name); err != nil {
					t.Errorf("the node that is in touch says: %v", err)
				}
				if err := stale.Replicator.Export(t.Context(), snap.ID, name); err != nil && rpc.CodeOf(err) != rpc.Unavailable {
					t.Errorf("the node that is cut off says: %v", err)
				}
			})
		}
		calls.Wait()
		if misses.Load() > 0 {
			t.Errorf("%d misses were reported", misses.Load())
		}
	})
}
