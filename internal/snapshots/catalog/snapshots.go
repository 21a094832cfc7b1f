package catalog

import (
	"sync/atomic"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
)

// Snapshots answers questions about the snapshots that a site knows. It can change nothing.
type Snapshots struct {
	*rules
	// freed is for Freed. It is no part of the state, and no rule may read it.
	freed atomic.Uint64
}

// Counts are totals that the catalog keeps up to date.
type Counts = table.Counts

// Counts returns the catalog's totals, without a scan.
func (sn *Snapshots) Counts(r kv.Reader) Counts { return table.LoadState(r).Counts }

// Freed returns a number that grows whenever this process applies the freeing or the drop of a snapshot.
func (sn *Snapshots) Freed() uint64 { return sn.freed.Load() }
