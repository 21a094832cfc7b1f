package store

import (
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/site/roster"
)

// Activity tells upkeep whether hosts or other sites are using the store.
type Activity struct {
	group  *consensus.Group
	roster *roster.Roster
	// busy is when a caller last wrote or read on this node, in Unix nanoseconds.
	busy atomic.Int64
}

// Busy reports whether the site serves a backup, a restore or a transfer. A full site
// doesn't count, since there they are waiting for upkeep.
func (a *Activity) Busy() (busy bool) {
	a.group.Look(func(r kv.Reader) { busy = pin.Any(r) })
	return busy && len(a.roster.View().Where(Crowded)) == 0
}

// Idle returns how long ago this node last wrote or read for a caller.
func (a *Activity) Idle() time.Duration { return time.Since(time.Unix(0, a.busy.Load())) }

func (a *Activity) noteBusy() { a.busy.Store(time.Now().UnixNano()) }
