package front_test

import (
	"context"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/host/seed"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

func TestASeedHasOnlyWhatItsSiteKeepsAndOutlastsADrop(t *testing.T) {
	m, sites := startMesh(t, 2, unmetered{})
	a, b := sites[0], sites[1]
	going := a.Save(meshtest.Build(manifesttest.Tree{"/file": manifesttest.File("old")}))
	b.AwaitListed(a.Save(meshtest.Build(manifesttest.Tree{"/file": manifesttest.File("recent")})), 2)
	export := func() *seed.Tally {
		e := seed.Export{From: client.New("a", a.Admin, []string{a.Leader().Addr}), For: "b", All: true, Dirs: []string{t.TempDir()}, Scratch: t.TempDir(), Tally: new(seed.Tally)}
		meshtest.Must(t, e.Run(t.Context()))
		return e.Tally
	}
	m.KeepAt("a")
	if n := export().Snapshots.Load(); n != 0 {
		t.Errorf("a site that keeps nothing gets %d snapshots", n)
	}

	m.KeepAt("a", "b")
	a.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
		if read, is := call.Body.(*api.ReadRequest); is && read.Snapshot == going.ID {
			m.KeepAt("b")
			a.AwaitState(going.ID, catalog.StateElsewhere)
		}
		return handle()
	})
	tally := export()
	if _, gone := tally.Gone.Load(going.ID); !gone || tally.Snapshots.Load() != 1 {
		t.Errorf("%d snapshots were exported, and the dropped one is noted: %v", tally.Snapshots.Load(), gone)
	}
}
