package drill

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/s3load"
)

const (
	// bucketClients is how many clients at each site write the same few keys.
	bucketClients = 3
	// bucketPatience is how long one waits for an answer.
	bucketPatience = 2 * time.Second
)

// bucketLoad has every site write to one bucket.
type bucketLoad struct {
	*workload
	load *s3load.Load
}

// loadBucket returns nil unless the drill has a bucket.
func (w *workload) loadBucket(ctx context.Context, m *mesh.Mesh) (*bucketLoad, error) {
	if !w.Bucket {
		return nil, nil
	}
	var key s3load.Key
	if err := m.Sites[0].Ask(ctx, &key, "bucket", "key", "--host", "bucket-host"); err != nil {
		return nil, err
	}
	load := s3load.NewLoad(s3load.NewClient(key, "shared", bucketPatience, w.Simulator.Dial))
	load.Wiped = func(site string, since time.Time) (time.Time, bool) {
		at := w.history.Now() - time.Since(since)
		for _, e := range w.wipes() {
			if e.Site == site && cmp.Or(e.Undone, e.End) >= at {
				return since.Add(e.Start - at), true
			}
		}
		return time.Time{}, false
	}
	if err := load.Create(ctx, w.stream(bucketStreams), w.sites[0]); err != nil || len(w.sites) == 1 {
		return &bucketLoad{w, load}, err
	}
	for _, site := range w.sites { // From here on, no fault may take the bucket itself away.
		if !w.eventually(ctx, func() bool { return load.Follow(ctx, w.stream(bucketStreams), site) == nil }) {
			return nil, fmt.Errorf("the new bucket has not reached %s", site)
		}
	}
	// Otherwise the clashes of its sites keep them from being healthy.
	return &bucketLoad{w, load}, m.Sites[0].Ask(ctx, nil, "bucket", "share", "shared", "--host", "bucket-host")
}

// wipes returns the times at which sites were rolled back or emptied, so far.
func (w *workload) wipes() []checker.Event {
	return slices.DeleteFunc(w.history.History().Events, func(e checker.Event) bool { return e.Effect != checker.SiteWiped })
}

// allDestroyed returns the first moment at which every site was empty or being rebuilt, or zero.
func (w *workload) allDestroyed() time.Time {
	wipes := w.wipes()
	slices.SortFunc(wipes, func(a, b checker.Event) int { return cmp.Compare(a.Start, b.Start) })
	for _, last := range wipes {
		empty := map[string]bool{}
		for _, e := range wipes {
			if e.Rebuilt && e.Start <= last.Start && last.Start <= e.End {
				empty[e.Site] = true
			}
		}
		if len(empty) == len(w.sites) {
			return time.Now().Add(last.Start - w.history.Now())
		}
	}
	return time.Time{}
}

func (b *bucketLoad) actors() (actors []actor) {
	if b == nil {
		return nil
	}
	for _, site := range b.sites {
		add := func(maxGap time.Duration, move func(context.Context, *rand.Rand, string) error) {
			rng := b.stream(bucketStreams + 1 + len(actors))
			actors = append(actors, actor{rng, time.Millisecond, maxGap * time.Duration(len(b.sites)), func(ctx context.Context) error {
				b.writing.RLock()
				defer b.writing.RUnlock()
				_ = move(ctx, rng, site) // The history has it.
				return nil
			}})
		}
		for range bucketClients {
			add(200*time.Millisecond, b.load.Move)
		}
		chain := &s3load.Chain{Site: site}
		add(400*time.Millisecond, func(ctx context.Context, rng *rand.Rand, _ string) error { return b.load.Extend(ctx, rng, chain) })
		add(400*time.Millisecond, b.load.Follow)
		if b.AcceptLoss {
			add(time.Second, b.acceptLoss)
		}
	}
	return actors
}

// acceptLoss demands that a site gives up no keys, since all that it can't read is only away.
func (b *bucketLoad) acceptLoss(ctx context.Context, _ *rand.Rand, site string) error {
	e := b.do(ctx, request{
		Event: checker.Event{Kind: checker.Advice, Site: site, Target: "bucket accept-loss"},
		args:  []string{"bucket", "accept-loss", "shared", "--host", "bucket-host"},
	})
	if e.OK() {
		b.Simulator.Violate(checker.Kept, fmt.Sprintf("%s has given up keys that were only away (event %d)", site, e.Seq))
	}
	return nil
}

func (b *bucketLoad) check(ctx context.Context) {
	if b == nil {
		return
	}
	b.load.Destroyed = b.allDestroyed()
	counts, problems := b.load.Check(ctx, b.stream(bucketStreams), b.sites, b.Settle, b.Progress)
	b.say("the bucket's history has %d answered operations, and %d writes with no answer", counts.Answered, counts.Unanswered)
	for _, p := range problems {
		b.Simulator.Violate(checker.Promise(p.Promise), p.Detail)
	}
}
