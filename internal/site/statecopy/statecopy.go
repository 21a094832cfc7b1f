// Package statecopy makes a site's disks enough to bring it back when every data folder is lost.
//
// Each node that has a disk of its own keeps a copy of the site's replicated state there. A position
// of the site's log is settled once the shards that were stored before it have left flash, and three copies have reached it.
//
//   - A copy goes no further than a position at which each pack that is in use could come back from the disks.
//   - A node deletes a shard only once the position that gave it up is settled. So no newest copy names one that is gone.
//   - Whoever must not be forgotten calls [Copies.Settle] before it answers. All else is settled within seconds.
//
// Settling waits for no node that is down, and not long for the last one, just as the write of a pack does. A node whose disks
// take no shards names those that it has on flash, and the round judges their packs: see [Census]. Each such node counts as one
// of the two whose disks may be missing. Nothing is settled on one copy while the disks of two other nodes refuse theirs.
package statecopy

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/wait"
)

// lag is how long a change for which nobody waits stays out of the copies.
const lag = 2 * time.Second

// diskPatience is how long a caller waits for disks that refuse. Each node has tried a new file by then.
const diskPatience = 2 * retryAfter

// Config is what Copies needs.
type Config struct {
	Site   string
	Group  *consensus.Group
	Roster *roster.Roster
	Shards *shard.Store
	Client *rpc.Client
	Mux    *rpc.Mux
	FS     vfs.FS
	// Secret is the one that seals the packs.
	Secret [32]byte
	// Compare, if set, lets a site that has lost some changes see that it has got them again.
	Compare Comparer
	Log     *slog.Logger
}

// Copies is one node's part in keeping the copies.
type Copies struct {
	Config
	own    *ownCopy
	rounds rounds
	// settled is the last position that this node knows to be.
	settled atomic.Uint64
	// refusedForFlash is when a round that it led last ended in errOnFlash, unless one has settled since.
	refusedForFlash atomic.Pointer[time.Time]
	// admitted is the bytes of the deletes that AdmitDeletes has let in, and that are not done.
	admitted atomic.Int64
}

// New serves the node's part on cfg.Mux.
func New(cfg Config) *Copies {
	c := &Copies{Config: cfg, own: newOwnCopy(cfg)}
	settleMethod.Handle(cfg.Mux, func(ctx context.Context, at *consensus.Position) (*consensus.Position, error) {
		err := c.lead(ctx, *at)
		return new(c.settled.Load()), err
	})
	destageMethod.Handle(cfg.Mux, func(ctx context.Context, at *consensus.Position) (*readiness, error) {
		err := cfg.Shards.Destage(ctx)
		return new(c.own.readiness(*at)), err
	})
	onFlashMethod.Handle(cfg.Mux, func(ctx context.Context, at *consensus.Position) (*destaged, error) {
		names, err := cfg.Shards.OnFlash(ctx)
		return &destaged{c.own.readiness(*at), names}, err
	})
	saveMethod.Handle(cfg.Mux, func(ctx context.Context, at *consensus.Position) (*rpc.Empty, error) {
		return &rpc.Empty{}, c.own.save(ctx, *at)
	})
	discardMethod.Handle(cfg.Mux, c.discard)
	AwaitDisks.Handle(cfg.Mux, c.awaitDisks)
	return c
}

// Settle returns once all that this node has applied is settled. It fails with rpc.NodesDown if the disks do not take that.
func (c *Copies) Settle(ctx context.Context) error { return c.SettleUpTo(ctx, c.Group.Applied()) }

// SettleUpTo is Settle for a position that this node has applied.
func (c *Copies) SettleUpTo(ctx context.Context, at consensus.Position) error {
	for began := time.Now(); ; {
		if err := c.try(ctx, at); !isRefusal(err) {
			return err
		} else if time.Since(began) > diskPatience || !wait.Sleep(ctx, lag/4) {
			return rpc.Errorf(rpc.NodesDown, "site %s has the change only in its data folders, since %v; see meshvault status, and then repeat the command", c.Site, err)
		}
	}
}

// SettleForRead is SettleUpTo for a caller that changes nothing. It goes on at the first refusal, since a site whose disks are full still serves restores.
func (c *Copies) SettleForRead(ctx context.Context, at consensus.Position) error {
	if err := c.try(ctx, at); !isRefusal(err) {
		return err
	}
	return nil
}

// IsSettled reports whether this node knows a position to be settled. At a site without disks every position is.
func (c *Copies) IsSettled(at consensus.Position) bool { return c.settled.Load() >= at || !c.OnDisks() }

// RefusesForFlash reports whether shards that can't leave flash keep the rounds that this node leads from settling anything.
func (c *Copies) RefusesForFlash() bool {
	last := c.refusedForFlash.Load()
	return last != nil && time.Since(*last) < diskPatience
}

// Refused reports whether the disks now refuse what this node has applied.
func (c *Copies) Refused(ctx context.Context) bool { return isRefusal(c.try(ctx, c.Group.Applied())) }

// MayDelete returns nil once this node may delete the shards that a position gave up. If its disks are full, it does without
// a copy, for which only that can make room. What took those shards' place has still left flash, and would be found as strays.
func (c *Copies) MayDelete(ctx context.Context, at consensus.Position) error {
	err := c.try(ctx, at)
	if rpc.CodeOf(err) == rpc.Full && !c.Shards.Registry.HasRoom() {
		return nil
	}
	return err
}

// OnDisks reports whether the site has disks besides its data folders. If not, there is nothing to settle.
func (c *Copies) OnDisks() bool {
	return c.Shards.Registry.WasGivenDisk() || len(c.Roster.View().Where((*roster.Node).HasSpindles)) > 0
}

// try fails with the refusal of one round.
func (c *Copies) try(ctx context.Context, at consensus.Position) error {
	view := c.Roster.View()
	if c.IsSettled(at) {
		return nil
	}
	// Any node can lead a round. They all ask the site's leader, so that they share its rounds.
	if leader, ok := c.Group.Leader(); ok && view.Node(leader.ID) != nil {
		bound, cancel := view.Node(leader.ID).Bind(ctx)
		defer cancel()
		if settled, err := settleMethod.Call(bound, c.Client, leader.Addr, &at); err == nil {
			c.noteSettled(*settled)
			return nil
		} else if isRefusal(err) {
			return err
		}
	}
	return c.lead(ctx, at)
}

func (c *Copies) noteSettled(at consensus.Position) {
	for was := c.settled.Load(); was < at && !c.settled.CompareAndSwap(was, at); {
		was = c.settled.Load()
	}
}

// Run keeps this node's copy until ctx ends.
func (c *Copies) Run(ctx context.Context) {
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { c.own.old.run(ctx, c.own.leaveRemovedDisks) })
	loops.Go(func() { c.own.run(ctx, func() { c.catchUp(ctx, c.Group.Applied()) }) })
	for c.Group.Rest(ctx, lag/4) {
		if at := c.Group.Applied(); c.own.lacks(at) && wait.Sleep(ctx, lag) {
			c.catchUp(ctx, at)
		}
	}
}

// catchUp takes this node's copy at least to a position.
func (c *Copies) catchUp(ctx context.Context, at consensus.Position) {
	if _, led := c.Group.Leader(); led && c.try(ctx, at) == nil {
		_ = c.own.save(ctx, c.settled.Load()) // It logs what a disk refuses.
	}
}
