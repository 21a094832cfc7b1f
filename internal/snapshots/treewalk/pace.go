package treewalk

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// yield is how many times as long a node rests as it has worked, while the site
	// serves a backup, a restore or a transfer. That spares the processors. The seeks
	// have a budget of their own, at each disk: see keeper.InBackground.
	yield = 15

	// Work gives way only during its first leastPatience, and these for what the store holds.
	// Otherwise a site that is never quiet would never finish it.
	leastPatience, patiencePerMB, patiencePerChunk = 10 * time.Second, 5 * time.Millisecond, 50 * time.Microsecond

	// lookEvery is how often a pause looks whether the site has become quiet.
	lookEvery = 250 * time.Millisecond
)

// Pacer makes one piece of background work give way to hosts and other sites.
type Pacer struct {
	Store *store.Store
	// Began is when the work did.
	Began time.Time
}

// Rest pauses after a stretch of work that began at the given time.
func (p Pacer) Rest(ctx context.Context, began time.Time) {
	until := time.Now().Add(bounded(yield*time.Since(began), time.Since(p.Began), p.Store.Summary()))
	for time.Now().Before(until) && Busy(p.Store.Group) && wait.Sleep(ctx, min(time.Until(until), lookEvery)) {
		continue
	}
}

// bounded cuts a pause to the patience that work of that age has left.
func bounded(pause, age time.Duration, table packtable.Summary) time.Duration {
	patience := leastPatience + time.Duration(table.Bytes/1e6)*patiencePerMB + time.Duration(table.Chunks)*patiencePerChunk
	return min(pause, max(patience-age, 0))
}

// Busy reports whether a site serves a backup, a restore or a transfer.
func Busy(g *consensus.Group) (busy bool) {
	g.Look(func(r kv.Reader) { busy = pin.Any(r) })
	return busy
}
