package collect

import (
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestNoRebuildWaitsForWhatItsHolderHasLostWithAllDisksPresent(t *testing.T) {
	virtual.Test(t, testNoRebuildWaitsForWhatItsHolderHasLostWithAllDisksPresent)
}

func testNoRebuildWaitsForWhatItsHolderHasLostWithAllDisksPresent(t *testing.T) {
	_, sites := start(t, options{sites: 2})
	a, b := sites[0], sites[1]
	a.Intercept(meshtest.Refuse(settlePath))
	snap := b.backup(fresh(2))
	a.awaitPending(snap)
	b.awaitHealth()
	chunks, manifest := b.leader().Store, b.packOf(snap.Root).Number
	at, err := chunks.Reclaimer.Condemn(t.Context(), []packtable.Number{manifest})
	meshtest.Must(t, err)
	_, err = chunks.Reclaimer.Drop(t.Context(), []store.Emptied{{Pack: manifest}}, at)
	meshtest.Must(t, err)
	meshtest.Ask(b.Site, api.Check, api.CheckRequest{})
	for i := range a.Nodes {
		a.Wipe(i)
	}
	a.Restart(0, 1, 2)
	a.awaitPending(snap)
	a.Eventually("the rebuild to end", func() (whole bool) {
		a.View(func(r kv.Reader) { whole = rebuild.StatusOf(a.Catalog.Mesh, r).Stage == rebuild.Whole })
		return whole
	})
	if e, _ := a.Lookup(snap.ID); !e.Lost() {
		t.Errorf("the snapshot is %+v", e)
	}
}

func TestARebuildStopsWaitingOnceTheHoldersNodeIsBackWithoutTheSnapshot(t *testing.T) {
	virtual.Test(t, testARebuildStopsWaitingOnceTheHoldersNodeIsBackWithoutTheSnapshot)
}

func testARebuildStopsWaitingOnceTheHoldersNodeIsBackWithoutTheSnapshot(t *testing.T) {
	_, sites := start(t, options{sites: 2})
	a, b := sites[0], sites[1]
	a.Intercept(meshtest.Refuse(settlePath))
	snap := b.backup(fresh(2))
	a.awaitPending(snap)
	b.awaitHealth()
	chunks, manifest := b.leader().Store, b.packOf(snap.Root).Number
	at, err := chunks.Reclaimer.Condemn(t.Context(), []packtable.Number{manifest})
	meshtest.Must(t, err)
	away := slices.Index(b.Nodes, b.Follower().Node)
	b.Kill(away)
	b.Eventually("the node to count as down", func() bool { return !b.leader().Store.Health.AllPresent(t.Context()) })
	_, err = chunks.Reclaimer.Drop(t.Context(), []store.Emptied{{Pack: manifest}}, at)
	meshtest.Must(t, err)
	b.leader().Store.Reclaimer.Purge(t.Context())
	meshtest.Must(t, b.leader().Store.Table.ReportMiss(t.Context(), snap.Root))
	for i := range a.Nodes {
		a.Wipe(i)
	}
	a.Restart(0, 1, 2)
	stage := func() (stage rebuild.Stage) {
		a.View(func(r kv.Reader) { stage = rebuild.StatusOf(a.Catalog.Mesh, r).Stage })
		return stage
	}
	a.Eventually("the rebuild to hear of the damage", func() bool {
		e, _ := a.Lookup(snap.ID)
		return len(e.Damaged) == 1 && stage() != rebuild.Replaying && stage() != rebuild.Syncing
	})
	if stage() != rebuild.Fetching {
		t.Fatal("the rebuild did not wait for the node that is away")
	}
	b.Wipe(away)
	b.Restart(away)
	a.Eventually("the rebuild to end", func() bool { return stage() == rebuild.Whole })
}
