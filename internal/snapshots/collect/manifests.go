package collect

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/treewalk"
	"github.com/meshvault/meshvault/internal/wait"
)

// Snapshots on their way are roots, so a collection needs their manifests. Those are about a thousandth of their
// data, and the leader fetches them ahead of it, however many there are. See journal/collecting-behind-a-backlog.md.

// manifestLanes is how many manifests are fetched at once, to hide the WAN's round trips.
const manifestLanes = 64

// fetcher gets the manifests that collections ask for. It goes on when they stop waiting, for as long as this node leads.
type fetcher struct {
	wake chan struct{}

	mu sync.Mutex
	// runs wait for a lane. In each, a manifest is fetched as its difference from the one before.
	runs [][]record.ID
	// wanted has the snapshots that wait or are under way.
	wanted map[record.ID]bool
	// arrived is when a manifest last came, and progress is closed when the next fetch ends.
	arrived  time.Time
	progress chan struct{}
}

func newFetcher() *fetcher {
	return &fetcher{wake: make(chan struct{}, 1), wanted: map[record.ID]bool{}, progress: make(chan struct{})}
}

// fetchManifests works off what is asked of a fetcher, until ctx ends.
func (c *Collector) fetchManifests(ctx context.Context, f *fetcher) {
	var lanes sync.WaitGroup
	defer lanes.Wait()
	free := make(chan struct{}, manifestLanes)
	for ctx.Err() == nil {
		run := f.next()
		if run == nil {
			wait.Nap(ctx, time.Hour, f.wake)
			continue
		}
		free <- struct{}{}
		lanes.Go(func() {
			defer func() { <-free }()
			var previous record.ID
			for _, id := range run {
				came := ctx.Err() == nil && c.fetchManifest(ctx, id, previous)
				if previous = (record.ID{}); came {
					previous = id
				}
				f.end(id, came)
			}
		})
	}
}

// fetchManifest gives up once the site is short of room. Collection then reads the manifest without storing it.
func (c *Collector) fetchManifest(ctx context.Context, id, previous record.ID) bool {
	if c.needsRoom() {
		return false
	}
	ctx, stop := wait.Unless(ctx, time.Second, c.needsRoom)
	defer stop()
	err := c.FetchManifest(ctx, id, previous)
	if err != nil {
		c.Log.Debug("collection could not fetch a manifest", "snapshot", id.Short(), "error", err)
	}
	return err == nil
}

func (f *fetcher) next() (run []record.ID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.runs) > 0 {
		run, f.runs = f.runs[0], f.runs[1:]
	}
	return run
}

func (f *fetcher) end(id record.ID, came bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if delete(f.wanted, id); came {
		f.arrived = time.Now()
	}
	close(f.progress)
	f.progress = make(chan struct{})
}

// ask adds roots, which come the newest first, to the work. Its runs are only as long as keeps all lanes busy.
func (f *fetcher) ask(roots []treewalk.Root, previous map[record.ID]record.ID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	longest, endingIn := len(roots)/manifestLanes+1, map[record.ID]int{}
	for _, root := range slices.Backward(roots) {
		if f.wanted[root.ID] {
			continue
		}
		place, follows := endingIn[previous[root.ID]]
		delete(endingIn, previous[root.ID])
		if !follows || len(f.runs[place]) == longest {
			place, f.runs = len(f.runs), append(f.runs, nil)
		}
		f.wanted[root.ID], endingIn[root.ID], f.runs[place] = true, place, append(f.runs[place], root.ID)
	}
	wait.Wake(f.wake)
}

// status returns the roots without those at their end that are no longer wanted.
func (f *fetcher) status(roots []treewalk.Root) (left []treewalk.Root, arrived time.Time, progress <-chan struct{}) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for len(roots) > 0 && !f.wanted[roots[len(roots)-1].ID] {
		roots = roots[:len(roots)-1]
	}
	return roots, f.arrived, f.progress
}

// partAwaited separates the roots whose manifests are still wanted, if those are so many that most have not been asked for.
func (c *Collector) partAwaited(roots []treewalk.Root) (others, awaited []treewalk.Root) {
	t := c.term.Load()
	if t == nil {
		return roots, nil
	}
	t.manifests.mu.Lock()
	defer t.manifests.mu.Unlock()
	for _, root := range roots {
		if t.manifests.wanted[root.ID] {
			awaited = append(awaited, root)
		} else {
			others = append(others, root)
		}
	}
	if len(awaited) <= 2*manifestLanes {
		return roots, nil
	}
	return others, awaited
}

// hasFinished reports whether manifests have come since a time, and no more are wanted.
func (f *fetcher) hasFinished(since time.Time) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return len(f.wanted) == 0 && f.arrived.After(since)
}

// awaitManifests has the manifests of some of a cohort's roots fetched. It waits for as long as any keep
// coming, unless an operator waits past the deadline. The next walk finds which are still missing.
func (c *Collector) awaitManifests(ctx context.Context, of *cohort, roots []treewalk.Root, deadline time.Time) {
	t, began := c.term.Load(), time.Now()
	if t == nil {
		return
	}
	t.manifests.ask(roots, of.previous)
	for {
		left, arrived, progress := t.manifests.status(roots)
		stalled := min(time.Since(began), time.Since(arrived)) >= fetchPatience
		if roots = left; len(left) == 0 || stalled || c.outOfPatience(deadline) || !wait.Nap(ctx, tick, progress) {
			return
		}
	}
}

func (c *Collector) outOfPatience(deadline time.Time) bool {
	return c.operators.Load() > 0 && time.Now().After(deadline)
}
