package gossip

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

// settlePatience is how long the record of a backup waits for the site's disks. The link
// is silent meanwhile, so this and a heartbeat must add up to less than lostAfter.
const settlePatience = 2500 * time.Millisecond

// cleared has the records that may leave the site without waiting for its disks.
type cleared struct {
	mu      sync.Mutex
	records record.Vector
	// at is the moment of the catalog that records covers.
	at ledger.Cursor
}

// awaitDisks returns once the site's own backups in a batch are settled on its disks. Otherwise the site could lose
// a commit with its data folders while another site has it, and the host's retry would save the backup a second time.
//
// It gives up on disks that hang or refuse, since the records of such a site most need to leave it.
func (g *Gossip) awaitDisks(ctx context.Context, batch *ledger.Batch) {
	if g.config.Settle == nil || batch == nil || !slices.ContainsFunc(batch.Steps, g.isUnclearedBackup) {
		return
	}
	g.cleared.mu.Lock()
	since := g.cleared.at
	g.cleared.mu.Unlock()
	var grown ledger.Progress
	var applied consensus.Position
	g.config.Group.View(func(r kv.Reader, at consensus.Position) { grown, applied = ledger.ProgressSince(r, since), at })
	timed, cancel := context.WithTimeout(ctx, settlePatience)
	defer cancel()
	if err := g.config.Settle(timed, applied); ctx.Err() != nil {
		return
	} else if err != nil {
		g.config.Log.Debug("sending records that the disks do not have yet", "error", err)
	}
	g.cleared.mu.Lock()
	defer g.cleared.mu.Unlock()
	if g.cleared.records == nil {
		g.cleared.records = record.Vector{}
	}
	g.cleared.records.Merge(grown.Have)
	g.cleared.at = grown.At
}

func (g *Gossip) isUnclearedBackup(step ledger.Step) bool {
	r, err := step.Record.Decode() // A probe has no record.
	if err != nil || r.Site != g.config.Catalog.Site || r.Body.Commit == nil {
		return false
	}
	g.cleared.mu.Lock()
	isCleared := g.cleared.records.Has(r.At)
	g.cleared.mu.Unlock()
	if isCleared {
		return false
	}
	s, err := record.DecodeSnapshot(r.Body.Commit)
	return err == nil && s.Kind == ""
}
