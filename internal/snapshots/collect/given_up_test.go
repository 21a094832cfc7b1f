package collect

import (
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

func TestNoRebuildWaitsForWhatItsHolderHasLostWithAllDisksPresent(t *testing.T) {
	t.Parallel()
	_, sites := start(t, options{sites: 2})
	a, b := sites[0], sites[1]
	a.Intercept(meshtest.Refuse(settlePath))
	snap := b.backup(fresh(2))
	a.awaitPending(snap)
	b.awaitHealth()
	chunks, manifest := b.leader().Store, b.packOf(snap.Root).Number
	at, err := chunks.Condemn(t.Context(), []packtable.Number{manifest})
	meshtest.Must(t, err)
	_, err = chunks.Drop(t.Context(), []store.Emptied{{Pack: manifest}}, at)
	meshtest.Must(t, err)
	meshtest.Ask(b.Site, api.Check, api.CheckRequest{})
	for i := range a.Nodes {
		a.Wipe(i)
	}
	a.Restart(0, 1, 2)
	a.awaitPending(snap)
	a.Eventually("the rebuild to end", func() (whole bool) {
		a.View(func(r kv.Reader) { whole = a.Catalog.Rebuild(r).Stage == catalog.Whole })
		return whole
	})
	if e, _ := a.Lookup(snap.ID); !e.Lost() {
		t.Errorf("the snapshot is %+v", e)
	}
}
