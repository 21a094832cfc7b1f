package collect

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/elsewhere"
	"github.com/meshvault/meshvault/internal/snapshots/treewalk"
	"github.com/meshvault/meshvault/internal/wait"
)

// Snapshots on their way are roots, so a collection needs their manifests. Those are about a thousandth of their
// data, and the leader fetches them ahead of it, however many there are. See journal/collecting-behind-a-backlog.md.

const (
	// manifestLanes is how many manifests are fetched alone at once, and batchLanes how many batches, to hide the WAN's round trips.
	manifestLanes, batchLanes = 64, 8
	// Batches grow from leastBatch to mostBatch manifests while they take under batchTime, so that a collection sees some keep coming.
	leastBatch, mostBatch, batchTime = 8, 256, fetchPatience / 3
)

// fetcher gets the manifests that collections ask for. It goes on when they stop waiting, for as long as this node leads.
type fetcher struct {
	wakeBatches, wakeAlone chan struct{}

	mu sync.Mutex
	// runs wait for a batch, which has up to batchSize manifests. Those in alone have got nothing from theirs.
	runs, alone []elsewhere.Run
	batchSize   int
	// wanted has the snapshots that wait or are under way.
	wanted map[record.ID]bool
	// arrived is when a manifest last came, and progress is closed when the next fetch ends.
	arrived  time.Time
	progress chan struct{}
}

func newFetcher() *fetcher {
	return &fetcher{
		wakeBatches: make(chan struct{}, 1), wakeAlone: make(chan struct{}, 1), batchSize: leastBatch,
		wanted: map[record.ID]bool{}, progress: make(chan struct{}),
	}
}

// fetchManifests works off what is asked of a fetcher, until ctx ends.
func (c *Collector) fetchManifests(ctx context.Context, f *fetcher) {
	var batches sync.WaitGroup
	defer batches.Wait()
	batches.Go(func() {
		workOff(ctx, batchLanes, f.wakeBatches, f.nextBatch, func(runs []elsewhere.Run) { c.fetchBatch(ctx, f, runs) })
	})
	workOff(ctx, manifestLanes, f.wakeAlone, f.nextAlone, func(runs []elsewhere.Run) {
		previous := runs[0].Previous
		for _, id := range runs[0].IDs {
			came := ctx.Err() == nil && c.fetchManifest(ctx, id, previous)
			if previous = (record.ID{}); came {
				previous = id
			}
			f.end(came, id)
		}
	})
}

// workOff does what next returns, on so many lanes, until ctx ends.
func workOff(ctx context.Context, lanes int, wake chan struct{}, next func() []elsewhere.Run, do func([]elsewhere.Run)) {
	var working sync.WaitGroup
	defer working.Wait()
	busy := make(chan struct{}, lanes)
	for ctx.Err() == nil {
		busy <- struct{}{}
		runs := next()
		if runs == nil {
			<-busy
			wait.Nap(ctx, time.Hour, wake)
			continue
		}
		working.Go(func() {
			defer func() { <-busy }()
			do(runs)
		})
	}
}

// fetchBatch fetches the beginnings of runs together, and has their rests wait again.
func (c *Collector) fetchBatch(ctx context.Context, f *fetcher, runs []elsewhere.Run) {
	f.mu.Lock()
	size := f.batchSize
	f.mu.Unlock()
	beginnings := runs
	if first := runs[0]; len(runs) == 1 {
		beginnings = []elsewhere.Run{{Previous: first.Previous, IDs: first.IDs[:min(len(first.IDs), size)]}}
	}
	began, came := time.Now(), make([]int, len(runs))
	if c.FetchManifests != nil && !c.needsRoom() {
		ctx, stop := wait.Unless(ctx, time.Second, c.needsRoom)
		came = c.FetchManifests(ctx, beginnings)
		stop()
	}
	for i, run := range runs {
		f.end(true, run.IDs[:came[i]]...)
	}

	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(began) > batchTime {
		f.batchSize = max(size/2, leastBatch)
	} else if slices.Max(came) > 0 {
		f.batchSize = min(2*size, mostBatch)
	}
	for i, run := range runs {
		if n := came[i]; n == 0 {
			f.alone = append(f.alone, run)
		} else if n < len(run.IDs) {
			f.runs = append(f.runs, elsewhere.Run{Previous: run.IDs[n-1], IDs: run.IDs[n:]})
		}
	}
	wait.Wake(f.wakeAlone)
	wait.Wake(f.wakeBatches)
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

// nextBatch returns as many runs as fit into one, or a single longer one.
func (f *fetcher) nextBatch() (runs []elsewhere.Run) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for count := 0; len(f.runs) > 0 && (count == 0 || count+len(f.runs[0].IDs) <= f.batchSize); f.runs = f.runs[1:] {
		runs, count = append(runs, f.runs[0]), count+len(f.runs[0].IDs)
	}
	return runs
}

// nextAlone returns one run, or nil.
func (f *fetcher) nextAlone() (runs []elsewhere.Run) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if len(f.alone) > 0 {
		runs, f.alone = f.alone[:1], f.alone[1:]
	}
	return runs
}

func (f *fetcher) end(came bool, ids ...record.ID) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, id := range ids {
		if delete(f.wanted, id); came {
			f.arrived = time.Now()
		}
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
		if !follows || len(f.runs[place].IDs) == longest {
			place, f.runs = len(f.runs), append(f.runs, elsewhere.Run{})
		}
		f.wanted[root.ID], endingIn[root.ID], f.runs[place].IDs = true, place, append(f.runs[place].IDs, root.ID)
	}
	wait.Wake(f.wakeBatches)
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
