package store

import (
	"context"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/statecopy"
	"github.com/meshvault/meshvault/internal/wait"
)

// commandBatch bounds the packs or shards that one command names.
const commandBatch = 1024

// Collection's steps on packs are bulk work. A drop costs several times as much as the others.
var (
	sentences = &consensus.Bulk{Least: 64, Most: commandBatch}
	drops     = &consensus.Bulk{Least: 16, Most: commandBatch}
)

// Reclaimer takes collection's steps on packs: it condemns them, copies their live chunks, and drops them.
type Reclaimer struct {
	group   *consensus.Group
	client  *rpc.Client
	roster  *roster.Roster
	table   *Table
	health  *Health
	locator *Locator
	reader  *Reader
	writer  *Writer

	dataFolders *DataFolders
	copies      *statecopy.Copies
}

// Condemn makes the chunks in packs Weak, so that nothing new is built on them.
// It returns a position at which all of them were condemned.
func (rc *Reclaimer) Condemn(ctx context.Context, packs []packtable.Number) (at consensus.Position, err error) {
	err = consensus.InParts(ctx, rc.group, sentences, packs, func(ctx context.Context, part []packtable.Number) error {
		position, err := packtable.Condemn.Propose(ctx, rc.group, &part)
		if err == nil {
			at = *position
		}
		return err
	})
	if err != nil {
		return 0, err
	}
	return at, nil
}

// Pardon undoes the condemnation of those packs that were condemned at or before
// the given position.
func (rc *Reclaimer) Pardon(ctx context.Context, packs []packtable.Number, condemned consensus.Position) error {
	return consensus.InParts(ctx, rc.group, sentences, packs, func(ctx context.Context, part []packtable.Number) error {
		_, err := packtable.Pardon.Propose(ctx, rc.group, &packtable.Sentence{Packs: part, Condemned: condemned})
		return err
	})
}

func namesIn(entries []pack.Entry) []chunk.Name {
	names := make([]chunk.Name, len(entries))
	for i, e := range entries {
		names[i] = e.Name
	}
	return names
}

// Absent returns those of the chunks that no pack has, as of the call or later.
func (rc *Reclaimer) Absent(ctx context.Context, names []chunk.Name) (map[chunk.Name]bool, error) {
	presence, err := rc.locator.Have(ctx, names, rc.group.Applied())
	absent := map[chunk.Name]bool{}
	for i, p := range presence {
		if p.State == Absent {
			absent[names[i]] = true
		}
	}
	return absent, err
}

// AbandonRemains has the shards of packs that were given up deleted.
func (rc *Reclaimer) AbandonRemains(ctx context.Context, ids []pack.ID) error {
	return consensus.InParts(ctx, rc.group, drops, ids, func(ctx context.Context, part []pack.ID) error {
		_, err := packtable.Abandon.Propose(ctx, rc.group, &part)
		return err
	})
}

// sweepPatience is how long the nodes get to free the space of dropped packs. They go on by themselves.
const sweepPatience = 30 * time.Second

// Purge has the nodes that are up free the space of all dropped shards now, without their rest.
func (rc *Reclaimer) Purge(ctx context.Context) { rc.sweep(ctx, true) }

// FreeDropped is Purge for the shards that the nodes have no room to let rest.
func (rc *Reclaimer) FreeDropped(ctx context.Context) { rc.sweep(ctx, false) }

func (rc *Reclaimer) sweep(ctx context.Context, all bool) {
	rc.SweepUnless(ctx, all, func(uint64) bool { return false })
}

// SweepUnless is Purge, or without all FreeDropped. It gives the nodes that are up some time to
// catch up with what has been dropped, and waits for none once lags holds for its ID.
func (rc *Reclaimer) SweepUnless(ctx context.Context, all bool, lags func(id uint64) bool) {
	var calls sync.WaitGroup
	req := &keeper.SweepRequest{At: rc.group.Applied(), All: all}
	for _, n := range rc.roster.View().Where(func(n *roster.Node) bool { return n.Up && !lags(n.ID) }) {
		calls.Go(func() {
			ctx, cancel := n.BindFor(ctx, sweepPatience)
			defer cancel()
			ctx, stop := wait.Unless(ctx, time.Second/4, func() bool { return lags(n.ID) })
			defer stop()
			_, _ = keeper.Sweep.Call(ctx, rc.client, n.Addr, req) // One that fails gets there later.
		})
	}
	calls.Wait()
}
