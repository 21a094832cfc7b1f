package keeper

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/wait"
)

// Scrub checks every byte of some parts of the shards now, and returns once the table knows
// what was bad.
var Scrub = rpc.Method[ScrubRequest, Scrubbed]{Path: "/store/scrub", Allow: rpc.SiteNodes}

// ScrubRequest names the first part, below shard.Buckets. The node goes on to the next ones until scrubCall has passed.
type ScrubRequest struct{ Part int }

// scrubStep is about how many bytes a scrub reads in one go, and scrubCall about how much of its work a failed call loses.
const scrubStep, scrubCall = 16 << 20, 10 * time.Second

// scrubTries is how often the continuous scrub tries a part, before it leaves that to its next round.
const scrubTries = 4

// Scrubbed counts the shards that a scrub read, and those found bad meanwhile.
type Scrubbed struct {
	Shards, Bytes, Bad uint64
	// Next is the first part that is still to do.
	Next int
}

func (k *Keeper) serveScrub() {
	Scrub.Handle(k.Mux, func(ctx context.Context, req *ScrubRequest) (*Scrubbed, error) {
		if req.Part < 0 || req.Part >= shard.Buckets {
			return nil, rpc.Errorf(rpc.Invalid, "the shards have no part %d", req.Part)
		}
		if _, err := k.Group.Barrier(ctx); err != nil {
			return nil, err
		}
		s, before := k.standing.Load(), k.scrubbed().Bad
		if s == nil {
			return nil, rpc.Errorf(rpc.Unavailable, "node %s is starting", k.Group.Self().Name)
		}
		if req.Part == 0 {
			if err := k.reviews.rounds.Do(ctx, func() error { return k.review(ctx, s.node, true) }); err != nil {
				return nil, err
			}
		}
		done := &Scrubbed{Next: req.Part}
		var err error
		for began := time.Now(); err == nil && done.Next < shard.Buckets && time.Since(began) < scrubCall; done.Next++ {
			err = k.scrubPart(ctx, done.Next, func(shards, bytes uint64) {
				done.Shards += shards
				done.Bytes += bytes
			})
		}
		done.Bad = k.scrubbed().Bad - before
		return done, err
	})
}

func (k *Keeper) scrubbed() roster.Scrub {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.scrub
}

// ScrubForever checks all of the node's shards over and over, until ctx ends. A
// pass takes at least period. It calls pace after each step, to be slowed further.
func (k *Keeper) ScrubForever(ctx context.Context, period time.Duration, pace func(shards, bytes uint64)) {
	var beside sync.WaitGroup
	defer beside.Wait()
	beside.Go(func() { k.saveScrubForever(ctx) })

	// A pass ends once every part has been read to its end.
	var read [shard.Buckets]bool
	var part int
	var rested time.Duration // A node that restarts often must still come to its next part.
	k.scrubState.with(func(r *scrubRecord) { part, rested = int(r.Next%shard.Buckets), max(r.Ran-r.Rested, 0) })
	for ; wait.Sleep(ctx, period/shard.Buckets-rested); rested = 0 {
		for !k.isCounted() {
			if !wait.Sleep(ctx, min(time.Second, period/shard.Buckets)) {
				return
			}
		}
		err := k.scrubPart(ctx, part, pace)
		for tries := 1; err != nil && tries < scrubTries && wait.Sleep(ctx, period/shard.Buckets/scrubTries); tries++ {
			err = k.scrubPart(ctx, part, pace)
		}
		if ctx.Err() != nil {
			return
		} else if err != nil {
			k.Log.Warn("can't scrub the shards", "error", err)
		}
		if read[part] = err == nil; !slices.Contains(read[:], false) {
			clear(read[:])
			k.mu.Lock()
			k.scrub.Finished = time.Now()
			k.mu.Unlock()
		}
		part = (part + 1) % shard.Buckets
		k.scrubState.with(func(r *scrubRecord) { r.Next, r.Rested = uint(part), r.Ran })
	}
}

func (k *Keeper) isCounted() bool {
	s := k.standing.Load()
	return s != nil && s.counted
}

// scrubPart reads volumes from end to end, and tells the table of each bad shard at once.
// It also reads the remains of lost packs, whose faults may have passed.
func (k *Keeper) scrubPart(ctx context.Context, part int, each func(shards, bytes uint64)) error {
	var began time.Duration
	k.scrubState.with(func(r *scrubRecord) { began = r.Ran })
	missing, err := k.missing(k.Group.Self().ID, part)
	if err = errors.Join(err, k.markBad(ctx, missing)); err != nil {
		return err
	}
	for _, list := range k.Shards.Volumes(part) {
		held, err := list()
		for len(held) > 0 && err == nil {
			var names []shard.Name
			for size := 0; len(held) > 0 && size < scrubStep && len(names) < batch; held = held[1:] {
				names = append(names, held[0].Name)
				size += int(held[0].Size)
			}
			err = k.scrubSome(ctx, names, each)
		}
		if err != nil {
			return err
		}
	}
	k.scrubState.with(func(r *scrubRecord) { r.Checked[part] = max(r.Checked[part], began) })
	return nil
}

func (k *Keeper) scrubSome(ctx context.Context, names []shard.Name, each func(shards, bytes uint64)) error {
	read, err := k.verify(ctx, names, func(s packtable.Shard, lost bool) bool { return s.Bad == lost }, true)
	var bytes uint64
	for _, h := range read {
		bytes += uint64(h.Size)
	}
	k.mu.Lock()
	k.scrub.Bytes += bytes
	k.mu.Unlock()
	each(uint64(len(read)), bytes)
	return err
}
