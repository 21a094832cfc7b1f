package keeper

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/wait"
)

// Review returns once the table knows the state of every shard that there was
// reason to suspect when it was called: one that a read found fault with, or whose
// file anyone but the node has changed. It costs nothing while there is none.
var Review = rpc.Method[ReviewRequest, rpc.Empty]{Path: "/store/review", Allow: rpc.SiteNodes}

// ReviewRequest asks for a review.
type ReviewRequest struct {
	// Hasty has the call fail at once if the node is in a long review, such as that of a lost disk.
	Hasty bool `cbor:",omitzero"`
}

const (
	// ReviewLimit is the longest that a node reads suspect shards before it leaves
	// the rest to the scrub. Otherwise copying a large disk would stop backups for days.
	ReviewLimit = time.Minute
	// longReview is about as long as a hasty caller would wait.
	longReview = 500 * time.Millisecond
	// maxQueued is more shards than that allows.
	maxQueued = 1 << 18
	// What is found in reviewBatch shards is one command.
	reviewBatch = 256
)

// reviews is the state of a keeper's reviews. The turn of rounds guards the rest.
type reviews struct {
	rounds wait.Rounds
	// queued are in the order in which they lie, as far as that is known.
	queued []shard.Name
	// behind is since when there have been queued shards, if there are any.
	behind       time.Time
	inventoryDue bool
	// recount and began may be read without the turn. began is nil unless a review is under way.
	recount atomic.Pointer[recount]
	began   atomic.Pointer[time.Time]
}

// recount is an inventory that has ended: the disks as they were before it, and the position after it.
type recount struct {
	disks []shard.DiskStatus
	at    consensus.Position
}

// misses reports whether a disk has gone since.
func (c *recount) misses(now []shard.DiskStatus) bool {
	return slices.ContainsFunc(now, func(d shard.DiskStatus) bool {
		return d.State.Away() && slices.ContainsFunc(c.disks, func(was shard.DiskStatus) bool { return was.Path == d.Path && !was.State.Away() })
	})
}

// lacks reports whether a disk has come since.
func (c *recount) lacks(now []shard.DiskStatus) bool {
	return slices.ContainsFunc(now, func(d shard.DiskStatus) bool {
		return !d.State.Away() && !d.Flash && !slices.ContainsFunc(c.disks, func(was shard.DiskStatus) bool { return was.Path == d.Path && !was.State.Away() })
	})
}

func (k *Keeper) serveReview() {
	Review.Handle(k.Mux, func(ctx context.Context, req *ReviewRequest) (*rpc.Empty, error) {
		s := k.standing.Load()
		if s == nil || !s.counted {
			return nil, nil // Nothing relies on its old shards yet.
		}
		if began := k.reviews.began.Load(); req.Hasty && began != nil && time.Since(*began) > longReview {
			return nil, rpc.Errorf(rpc.Busy, "node %s is still reviewing its shards", k.Group.Self().Name)
		}
		if err := k.reviews.rounds.Do(ctx, func() error { return k.review(ctx, s.node, true) }); err != nil {
			return nil, rpc.Errorf(rpc.Busy, "node %s can't review its shards: %w", k.Group.Self().Name, err)
		}
		return nil, nil
	})
}

// errPartial keeps a review that nobody waited for from serving those who do.
var errPartial = errors.New("the review was partial")

// reviewInPassing finds damage without being asked. Where the kernel doesn't report
// changes, it saves the node a look at every volume.
func (k *Keeper) reviewInPassing(ctx context.Context, self uint64) (err error) {
	_ = k.reviews.rounds.Do(ctx, func() error {
		err = k.review(ctx, self, false)
		return errPartial
	})
	return err
}

// queueReviews collects what must be read, and makes an inventory if volumes have come or gone.
func (k *Keeper) queueReviews(ctx context.Context, self uint64, thorough bool) error {
	r := &k.reviews
	touched, regrouped, err := k.Shards.Touched(thorough)
	if err != nil {
		return err
	}
	suspects := map[shard.Name]bool{}
	for range len(k.suspects) {
		if n := <-k.suspects; !suspects[n] {
			touched = append(touched, n)
			suspects[n] = true
		}
	}
	r.queued = append(r.queued, touched[:min(len(touched), maxQueued-len(r.queued))]...)
	disks, last := k.Shards.Disks(), r.recount.Load()
	if r.inventoryDue = r.inventoryDue || regrouped || last != nil && last.misses(disks); r.inventoryDue {
		err = k.inventory(ctx, self)
		if r.inventoryDue = err != nil; err == nil {
			r.recount.Store(&recount{disks, k.Group.Applied()})
		}
	} else if last != nil {
		r.recount.Store(&recount{disks, last.at}) // One may have been added.
	}
	return err
}

func (k *Keeper) review(ctx context.Context, self uint64, thorough bool) error {
	r := &k.reviews
	r.began.Store(new(time.Now()))
	defer r.began.Store(nil)
	if err := k.queueReviews(ctx, self, thorough); err != nil {
		return err
	}
	defer k.noteNeed(self)
	if len(r.queued) == 0 {
		return k.Shards.Reviewed()
	}
	if _, err := k.Group.Barrier(ctx); err != nil { // The table may name a shard that this node doesn't know it to.
		return err
	}
	if r.behind.IsZero() {
		r.behind = time.Now()
	}
	for len(r.queued) > 0 && time.Since(r.behind) < ReviewLimit {
		names := r.queued[:min(len(r.queued), reviewBatch)]
		if _, err := k.verify(ctx, names, isCounted, false); err != nil {
			return err
		}
		r.queued = r.queued[len(names):]
	}
	if len(r.queued) > 0 {
		k.Log.Warn("more volumes were changed from outside than can be read now; the scrub will reach them, or run check --read-data", "shards_at_least", len(r.queued))
	}
	r.queued, r.behind = nil, time.Time{}
	return k.Shards.Reviewed()
}

// isCounted reports whether the site relies on a shard.
func isCounted(s packtable.Shard, lost bool) bool { return !s.Bad && !lost }
