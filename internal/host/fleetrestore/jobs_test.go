package fleetrestore

import (
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/restore"
)

func TestADroppedMatchHandsOnTheNewerSnapshotThatItMissed(t *testing.T) {
	night := func(order uint64, sources ...string) *locatedJob {
		chunks, tree := chunk.Map{}, manifesttest.Tree{}
		for _, source := range sources {
			tree[source] = manifesttest.File("text")
		}
		info := &api.SnapshotInfo{Snapshot: record.Snapshot{Order: order, Root: tree.Build(chunks), Annotations: map[string]string{record.NotePatterns: "/*"}}}
		return &locatedJob{info: info, out: &Outcome{}, layer: restore.NewLayer(&info.Snapshot, sources, chunks)}
	}
	for missed, stale := range map[uint64]bool{2: false, 4: true} {
		first, later := night(1, "/a"), night(3, "/a", "/passing")
		first.missed = night(missed, "/a").info
		d := datasetRestore{plan: []*locatedJob{first, later}}
		if d.dropUnmatched(t.Context()); len(d.plan) != 1 || (d.plan[0].missed != nil) != stale {
			t.Errorf("with night %d out of reach, %d jobs are left, and the first has missed %v", missed, len(d.plan), d.plan[0].missed)
		}
	}
}
