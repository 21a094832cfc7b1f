package repair

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	day = 24 * time.Hour
	// ScrubPeriod is how long a page may go unchecked before the site is not healthy.
	ScrubPeriod = 30 * day
	// The continuous scrub reads scrubRate bytes a second for each disk, which covers 20 TB in two weeks,
	// or as much more as a pass in half of ScrubPeriod needs. A busy disk slows it.
	scrubRate = 16 << 20
)

// A scrub on demand asks a node up to scrubTries times for each part, and skips
// one that has been down for scrubPatience.
const scrubTries, scrubPatience = 8, 10 * time.Second

func (r *Repair) scrubForever(ctx context.Context) {
	r.store.Keeper.ScrubForever(ctx, r.ShortestScrub, func(_, bytes uint64) {
		disks := slices.DeleteFunc(r.store.Keeper.Shards.Disks(), func(d shard.DiskStatus) bool { return d.Flash || d.State.Away() })
		rate := max(scrubRate*int64(max(len(disks), 1)), r.store.Keeper.Shards.Space().Used/int64(ScrubPeriod/2/time.Second))
		wait.Sleep(ctx, time.Duration(bytes)*time.Second/time.Duration(rate))
	})
}

// Scrubbed is the outcome of a scrub on demand.
type Scrubbed struct {
	Shards uint64 `json:"shards"`
	Bytes  uint64 `json:"bytes"`
	// Bad counts the shards that were found gone or rotten.
	Bad uint64 `json:"bad"`
	// Skipped names the nodes that were down.
	Skipped []string `json:"skipped,omitempty"`
}

// Scrub has every node that is up check every byte of its shards, at full speed.
// It then waits while repair makes progress on what they found, so that chunks
// which are beyond parity are Absent by the time it returns.
func (r *Repair) Scrub(ctx context.Context) (Scrubbed, error) {
	var mu sync.Mutex
	var total Scrubbed
	var nodes errgroup.Group
	for _, n := range r.store.Roster.Refresh(ctx).Nodes {
		nodes.Go(func() error {
			for part := 0; part < shard.Buckets; {
				done, err := r.scrubPart(ctx, n.ID, part)
				if err != nil {
					return err
				}
				mu.Lock()
				if done == nil {
					total.Skipped = append(total.Skipped, n.Name)
					mu.Unlock()
					break
				}
				total.Shards, total.Bytes, total.Bad = total.Shards+done.Shards, total.Bytes+done.Bytes, total.Bad+done.Bad
				mu.Unlock()
				part = done.Next
			}
			return nil
		})
	}
	if err := nodes.Wait(); err != nil {
		return total, err
	}
	slices.Sort(total.Skipped)
	if _, err := r.store.Group.Barrier(ctx); err != nil {
		return total, err
	}
	r.awaitRepairs(ctx, total.Bad > 0)
	return total, ctx.Err()
}

// scrubPart has a node scrub from one part on, and returns nil if the node is down. A
// scrub takes days, so it outlasts a node that restarts or is briefly out of sight.
func (r *Repair) scrubPart(ctx context.Context, id uint64, part int) (*keeper.Scrubbed, error) {
	var failure error
	for tries := 0; tries < scrubTries; {
		switch n := r.store.Roster.View().Node(id); {
		case n == nil || !n.Up && time.Since(n.Since) > scrubPatience:
			return nil, nil
		case n.Up:
			bound, cancel := n.BindFor(ctx, 30*24*time.Hour)
			done, err := keeper.Scrub.Call(bound, r.store.Client, n.Addr, &keeper.ScrubRequest{Part: part})
			cancel()
			if err == nil {
				return done, nil
			}
			r.store.Roster.PollNow(id)
			failure, tries = err, tries+1
		}
		if !wait.Sleep(ctx, lookEvery) {
			return nil, ctx.Err()
		}
	}
	return nil, failure
}

// awaitRepairs returns once no pack is beyond parity, and if all is set once none
// lacks a shard that can be rebuilt. It gives up when their number stops falling.
func (r *Repair) awaitRepairs(ctx context.Context, all bool) {
	const stalled = 10 * time.Second
	least, since := ^uint64(0), time.Now()
	for {
		var left uint64
		s := r.assess(r.store.Roster.View())
		for _, c := range slices.DeleteFunc(s.backlogs(), func(c *backlog) bool { return !c.beyond && (!all || c.urgency > degraded) }) {
			left += c.packs
		}
		if left < least {
			least, since = left, time.Now()
		}
		if left == 0 || time.Since(since) > stalled || !wait.Sleep(ctx, lookEvery/5) {
			return
		}
	}
}
