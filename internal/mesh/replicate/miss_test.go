package replicate_test

import (
	"log/slog"
	"testing"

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
