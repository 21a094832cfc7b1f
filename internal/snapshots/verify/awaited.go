package verify

import (
	"context"
	"math/rand/v2"
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/treewalk"
)

// Other sites' rebuilds wait for a snapshot that was hidden while a node or disk was away.
// Once those are back, or have been removed, the site knows whether there is anything to wait for.

func stopAwaiting(cat *catalog.Catalog) consensus.Command[[]record.ID, rpc.Empty] {
	return consensus.Change("verify.stop-awaiting", func(tx kv.Tx, ids *[]record.ID) error {
		cat.Listings.StopAwaiting(tx, *ids...)
		return nil
	})
}

// reportFinalLosses tells the other sites to stop waiting for the snapshots that no site lists or may send here,
// and that are still broken although all of this site's nodes and disks are present.
func (v *Verifier) reportFinalLosses(ctx context.Context) error {
	var roots []treewalk.Root
	v.Group.Look(func(r kv.Reader) {
		for _, l := range losses(r) {
			e, known := v.Catalog.Snapshots.Lookup(r, l.ID)
			if known && (e.Lost() || v.Catalog.Snapshots.FencedOut(r, e.Snapshot.Host)) && v.Catalog.Snapshots.AwaitsRest(r, l.ID) {
				roots = append(roots, treewalk.Root{ID: e.ID, Tree: e.Snapshot.Root})
			}
		}
	})
	if len(roots) == 0 || !v.Store.Health.AllPresent(ctx) {
		return nil
	}
	order := walkOrder{Session: rand.Uint64(), Depth: readWeak, Pass: 1}
	defer v.forgetAll(ctx, order.Session)
	result, err := v.walkAll(ctx, roots, order)
	if err != nil || !v.Store.Health.AllPresent(ctx) {
		return err
	}
	var ids []record.ID
	for _, root := range roots {
		if _, broken := result.Broken[root.Tree]; broken {
			ids = append(ids, root.ID)
		}
	}
	for batch := range slices.Chunk(ids, lossBatch) {
		if _, err := stopAwaiting(v.Catalog).Propose(ctx, v.Group, &batch); err != nil {
			return err
		}
	}
	return nil
}
