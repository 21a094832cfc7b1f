package rebuild

import (
	"maps"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

// Up to the third release, a file beside node.toml let an empty site assume that it was new.
// These functions apply the entries which that left in a site's log. Nothing proposes them.

// GoOnAloneAsThirdRelease ends the replay of a site that has that file, or knows of no other site.
func GoOnAloneAsThirdRelease(w members.Writer, tx kv.Tx) {
	if b := table.LoadRebuild(tx); b.Replaying() && (b.New || b.Lone && !b.HadPeers) && !Halfway(tx) {
		if b.New {
			tx.Set(table.AssumedRow.Key(), nil)
		}
		endReplay(tx, b)
		w.Reconsider(tx)
	}
}

// HasRunAsThirdRelease begins a rebuild at a site that has only that file's word for being new.
func HasRunAsThirdRelease(mesh members.Mesh, tx kv.Tx, now time.Time) {
	_, assumed := tx.Get(table.AssumedRow.Key())
	met := slices.ContainsFunc(slices.Collect(maps.Values(ledger.Authors(tx))), func(site string) bool { return site != mesh.Site })
	if b := table.LoadRebuild(tx); (assumed || b.Replaying() && b.New) && !table.LoadState(tx).Synced && !met {
		tx.Delete(table.AssumedRow.Key())
		kv.Store(tx, table.RebuildRow.Key(), &table.Rebuild{Stage: Replaying, LeastOrder: ledger.OrderAt(now)})
	}
}
