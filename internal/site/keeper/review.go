package keeper

import (
	"context"
	"errors"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"meshvault/internal/rpc"
	"meshvault/internal/site/consensus"
	"meshvault/internal/site/kv"
	"meshvault/internal/site/packtable"
	"meshvault/internal/site/shard"
	"meshvault/internal/wait"
)

// Review returns once the table knows the state of every file that there was
// reason to doubt when it was called: one that a read found fault with, or that
// anyone but the node has changed. It costs nothing while there is none.
var Review = rpc.Method[rpc.Empty, rpc.Empty]{Path: "/store/review", Allow: rpc.SiteNodes}

const (
	// ReviewLimit is the longest that a node reads doubted files before it leaves
	// the rest to the scrub. Otherwise copying a large disk would stop backups for days.
	ReviewLimit = time.Minute
	// maxDoubts is more files than that allows.
	maxDoubts = 1 << 18
	// reviewers read at once, and what they find in reviewBatch files is one command.
	reviewers, reviewBatch = 4, 256
	// recordEvery is how often the time of the last review is written down. A
	// restarted node reads the files that it wrote since.
	recordEvery = time.Second
)

// reviews is the state of a keeper's reviews. The turn of rounds guards the rest.
type reviews struct {
	rounds wait.Rounds
	doubts map[shard.Name]struct{}
	// behind is since when there have been doubts, if there are any.
	behind time.Time
	// Every file that was changed before seen is in doubts, or has been read since.
	seen time.Time
	// surveyed says that the last survey got to its end, and blind that it could start no watch.
	surveyed, blind bool
}

func (k *Keeper) serveReview() {
	k.reviews.doubts, k.reviews.seen = map[shard.Name]struct{}{}, k.Disk.Reviewed()
	Review.Handle(k.Mux, func(ctx context.Context, _ *rpc.Empty) (*rpc.Empty, error) {
		s := k.standing.Load()
		if s == nil || !s.counted {
			return nil, nil // Nothing relies on its old files yet.
		}
		if err := k.reviews.rounds.Do(ctx, func() error { return k.review(ctx, s.node, true) }); err != nil {
			return nil, rpc.Errorf(rpc.Busy, "node %s can't review its shards: %w", k.Group.Self().Name, err)
		}
		return nil, nil
	})
}

// errPartial keeps a review that nobody waited for from serving those who do.
var errPartial = errors.New("the review was partial")

// reviewInPassing finds damage without being asked. It spares a blind node the survey.
func (k *Keeper) reviewInPassing(ctx context.Context, self uint64) (err error) {
	r := &k.reviews
	var seen time.Time
	_ = r.rounds.Do(ctx, func() error {
		if err = k.review(ctx, self, !r.blind); err == nil {
			seen = r.seen
		}
		return errPartial
	})
	if seen.Sub(k.recorded) >= recordEvery { // out of turn, since a busy disk must not hold up commits
		k.Disk.SetReviewed(seen)
		k.recorded = seen
	}
	return err
}

func (k *Keeper) review(ctx context.Context, self uint64, maySurvey bool) error {
	r, began := &k.reviews, time.Now()
	touched, complete := k.Disk.Touched()
	for range len(k.suspects) {
		touched = append(touched, <-k.suspects)
	}
	for _, n := range touched {
		r.doubt(n)
	}
	if complete && r.surveyed {
		r.seen = began
	} else if maySurvey {
		if err := k.survey(ctx, self); err != nil {
			return err
		}
	}
	if len(r.doubts) == 0 {
		return nil
	}
	if _, err := k.Group.Barrier(ctx); err != nil { // The table may name a file that this node doesn't know it to.
		return err
	}
	if r.behind.IsZero() {
		r.behind = time.Now()
	}
	for len(r.doubts) > 0 && time.Since(r.behind) < ReviewLimit {
		if err := k.readDoubted(ctx, self); err != nil {
			return err
		}
	}
	if len(r.doubts) > 0 {
		k.Log.Warn("more shard files were changed from outside than can be read now; the scrub will reach them, or run check --read-data", "at_least", len(r.doubts))
	}
	r.doubts, r.behind = map[shard.Name]struct{}{}, time.Time{}
	return nil
}

func (r *reviews) doubt(n shard.Name) {
	if len(r.doubts) < maxDoubts {
		r.doubts[n] = struct{}{}
	}
}

// survey makes the inventory, and doubts the files that changed while nothing watched them.
func (k *Keeper) survey(ctx context.Context, self uint64) error {
	r, began := &k.reviews, time.Now()
	r.surveyed = false
	unwatched := k.Disk.Watch()
	if _, err := k.Group.Barrier(ctx); err != nil { // A file that this node doesn't know the table to name would be passed over.
		return err
	}
	named := k.takeCensus(ctx, self)
	for folder := range shard.Folders {
		files, err := k.compare(ctx, self, folder, named)
		if err != nil {
			return err
		}
		for _, n := range files {
			if k.Disk.ChangedSince(n, r.seen) {
				r.doubt(n)
			}
		}
	}
	// The inventory has made any folder that had gone, so only a second failure means much.
	if unwatched != nil && k.Disk.Watch() == nil {
		return nil // and the next review surveys again
	}
	if unwatched != nil && !r.blind {
		k.Log.Warn("can't watch the shard files, so each commit must look at all of them; on Linux raise fs.inotify.max_user_instances", "error", unwatched)
	}
	r.seen, r.surveyed, r.blind = began, true, unwatched != nil
	return nil
}

// readDoubted settles some of the doubts.
func (k *Keeper) readDoubted(ctx context.Context, self uint64) error {
	var files []shard.Name
	var sizes []uint32
	k.Group.View(func(r kv.Reader, _ consensus.Position) {
		for n := range k.reviews.doubts {
			p := packtable.ByID(r, n.Pack)
			if p == nil || p.Find(n) < 0 || p.Shards[p.Find(n)].Node != self || p.Shards[p.Find(n)].Bad {
				delete(k.reviews.doubts, n)
			} else if files, sizes = append(files, n), append(sizes, p.Code().ShardSize()); len(files) == reviewBatch {
				return
			}
		}
	})
	good := make([]bool, len(files))
	var reads errgroup.Group
	reads.SetLimit(reviewers)
	for i, n := range files {
		reads.Go(func() (err error) {
			if good[i], err = k.Disk.Verify(n, sizes[i]); errors.Is(err, syscall.EMFILE) {
				return err
			}
			return nil
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	var bad []shard.Name
	for i, n := range files {
		if good[i] {
			delete(k.reviews.doubts, n)
		} else {
			bad = append(bad, n) // It is in doubt until the table has it as bad.
		}
	}
	return k.markBad(ctx, bad)
}
