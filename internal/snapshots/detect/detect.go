// Package detect judges each snapshot after its commit. It flags one that is suddenly far smaller
// than the one before, or has lost nearly all of its content, and names the last good snapshot so
// that policies keep it. Slow and disguised attacks are left to the retention floor.
//
// The node that took the commit judges it at once, since it has just read the same manifests.
// Any node of any site that lists the
// snapshot does so if the verdict stays pending. journal/detector.md gives the reasons and measurements.
package detect

import (
	"context"
	"hash/crc32"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pace"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

const (
	// takeOver is how long a verdict is pending before another site steps in. The other nodes of any site wait twice as long.
	takeOver = 30 * time.Second
	// standIn is how long before one node of the site that took the backup does so.
	standIn = 5 * time.Second
	// A node that has been asked for a verdict steps in after hurry, and the caller gives up after maxWait.
	hurry, maxWait = 2 * time.Second, 8 * time.Second
	// tries is how often a node tries to read what it compares, before it records that the comparison is pending.
	tries = 5
	// workers is how many datasets one node judges at once.
	workers = 16
	// pause follows each record, so that a busy node's verdicts share the next. It also spaces out the looks at a changing catalog.
	pause = 10 * time.Millisecond
)

// Config is what a node gives its detector.
type Config struct {
	Group   *consensus.Group
	Catalog *catalog.Catalog
	// Nodes reads manifests, and Chunks file data.
	Nodes, Chunks chunk.Source
	// Busy, if set, reports whether hosts or other sites are using the store. The detector then keeps to upkeep's share, until a verdict is awaited.
	Busy func() bool
	Log  *slog.Logger
}

// Detector is one node's part in judging snapshots.
type Detector struct {
	Config
	wake chan struct{}
	// awaiting counts the callers who wait for verdicts.
	awaiting atomic.Int32

	mu    sync.Mutex
	tasks map[catalog.DatasetName]*task
	// reached are the verdicts that have yet to be recorded.
	reached []record.Judgement
}

// task is a dataset with pending verdicts. Each builds on the one before, so only the oldest is worked on.
type task struct {
	oldest          record.ID
	since, retry    time.Time
	failures        int
	running, urgent bool
	// own says that this node has taken a commit of the dataset.
	own bool
}

// New returns a detector, which does nothing until it is Run.
func New(c Config) *Detector {
	d := &Detector{Config: c, wake: make(chan struct{}, 1), tasks: map[catalog.DatasetName]*task{}}
	if c.Busy != nil {
		awaited := func() bool { return d.awaiting.Load() > 0 }
		pacer := pace.NewComputePacer(func() bool { return !awaited() && c.Busy() })
		d.Nodes, d.Chunks = pace.Source{From: c.Nodes, Pacer: pacer, Awaited: awaited}, pace.Source{From: c.Chunks, Pacer: pacer, Awaited: awaited}
	}
	return d
}

// Command records verdicts. The Raft group must know it.
func Command(cat *catalog.Catalog) consensus.Command[[]record.Judgement, rpc.Empty] {
	return consensus.Command[[]record.Judgement, rpc.Empty]{Kind: "detect.judge", Apply: func(tx kv.Tx, _ consensus.Position, batch *[]record.Judgement) (*rpc.Empty, error) {
		cat.Listings.Judge(tx, *batch...)
		return &rpc.Empty{}, nil
	}}
}

// Run judges snapshots until ctx ends.
func (d *Detector) Run(ctx context.Context) {
	var running sync.WaitGroup
	defer running.Wait()
	running.Go(func() { d.Group.WhileLeader(ctx, d.review) })
	for ctx.Err() == nil {
		changed := d.Group.Changed()
		wake := d.wake
		if d.record(ctx) {
			wake = nil
		}
		var again <-chan time.Time
		if pending := d.start(ctx, &running); pending {
			again = time.After(time.Second)
		}
		select {
		case <-wake:
			continue
		case <-time.After(pause):
		}
		select {
		case <-ctx.Done():
		case <-changed:
		case <-d.wake:
		case <-again:
		}
	}
}

func (d *Detector) nudge() {
	select {
	case d.wake <- struct{}{}:
	default:
	}
}

// record proposes the verdicts that have been reached. If that fails they are still pending, and are reached again.
func (d *Detector) record(ctx context.Context) (proposed bool) {
	d.mu.Lock()
	batch := d.reached
	d.reached = nil
	d.mu.Unlock()
	if len(batch) == 0 {
		return false
	}
	if _, err := Command(d.Catalog).Propose(ctx, d.Group, &batch); err != nil {
		d.Log.Debug("verdicts were not recorded", "error", err)
	}
	return true
}

// start brings the tasks up to date, starts those that are due, and reports whether there are any.
func (d *Detector) start(ctx context.Context, running *sync.WaitGroup) (pending bool) {
	ready, live, self := d.Group.KeepsUp(), d.Group.Current(), d.Group.Self().Name
	d.mu.Lock()
	defer d.mu.Unlock()
	before, busy := d.tasks, 0
	d.tasks = map[catalog.DatasetName]*task{}
	for name, t := range before {
		if t.running {
			d.tasks[name] = t
			busy++
		}
	}
	d.Group.Look(func(r kv.Reader) {
		for name, id := range d.Catalog.Snapshots.Unjudged(r) {
			if d.tasks[name] != nil {
				continue
			}
			t := before[name]
			if t == nil {
				t = &task{since: time.Now()}
			}
			if d.tasks[name] = t; t.oldest != id {
				t.oldest, t.failures = id, 0
			}
			reached := slices.ContainsFunc(d.reached, func(j record.Judgement) bool { return j.ID == id })
			if !ready || reached || busy == workers || time.Now().Before(t.retry) {
				continue
			}
			delay := 2 * takeOver
			if len(live) > 0 && live[crc32.ChecksumIEEE([]byte(name.Host+name.Dataset))%uint32(len(live))].Name == self {
				delay = takeOver
				if e, _ := d.Catalog.Snapshots.Lookup(r, id); e.Snapshot.Origin == d.Catalog.Site {
					delay = standIn
				}
			}
			if t.own {
				delay = 0
			}
			if t.urgent {
				delay = min(delay, hurry)
			}
			if time.Since(t.since) >= delay && d.Catalog.Mesh.MaySpeak(r) == nil {
				t.running = true
				busy++
				running.Go(func() { d.work(ctx, t) })
			}
		}
	})
	return len(d.tasks) > 0
}

func (d *Detector) work(ctx context.Context, t *task) {
	var judge Judge
	d.Group.View(func(r kv.Reader, _ consensus.Position) { judge = Prepare(d.Catalog, r, t.oldest) })
	judgements, err := judge(ctx, d.Nodes, d.Chunks)

	defer d.nudge()
	d.mu.Lock()
	defer d.mu.Unlock()
	t.running = false
	if err != nil {
		if t.failures++; t.failures < tries || ctx.Err() != nil {
			t.retry = time.Now().Add(time.Duration(t.failures) * time.Second)
			return
		}
		d.Log.Warn("a snapshot could not be compared with an earlier one, which policies keep meanwhile", "snapshot", t.oldest.Short(), "error", err)
	}
	d.reached = append(d.reached, judgements...)
}

// Prepare reads from the catalog what it takes to judge a snapshot. The function that it returns does the
// judging. Even after an error its judgements are safe to record, since they keep what could not be compared.
func Prepare(cat *catalog.Catalog, r kv.Reader, id record.ID) Judge {
	c := prepare(cat, r, id)
	return func(ctx context.Context, nodes, chunks chunk.Source) ([]record.Judgement, error) {
		verdict, err := c.judge(ctx, trees{nodes, chunks})
		return c.conclude(verdict), err
	}
}

// Judge compares a snapshot with earlier ones, given sources of manifests and of file data.
type Judge func(ctx context.Context, nodes, chunks chunk.Source) ([]record.Judgement, error)

// AwaitAll waits, as Await does, for the verdicts that are pending now.
func (d *Detector) AwaitAll(ctx context.Context) {
	var ids []record.ID
	d.Group.Look(func(r kv.Reader) {
		for _, id := range d.Catalog.Snapshots.Unjudged(r) {
			ids = append(ids, id)
		}
	})
	d.Await(ctx, ids...)
}

// Await returns the verdicts on some snapshots. It waits for those that this site
// shows, but only for some seconds, so the caller must say which are still pending.
func (d *Detector) Await(ctx context.Context, ids ...record.ID) map[record.ID]record.Verdict {
	verdicts := map[record.ID]record.Verdict{}
	timeout := time.After(maxWait)
	d.awaiting.Add(1)
	defer d.awaiting.Add(-1)
	for {
		changed := d.Group.Changed()
		var waiting []catalog.DatasetName
		d.Group.Look(func(r kv.Reader) {
			for _, id := range ids {
				if verdicts[id].Judged {
					continue
				}
				e, _ := d.Catalog.Snapshots.Lookup(r, id)
				if verdicts[id] = e.Verdict; e.Visible() && !e.Verdict.Judged && d.Catalog.Mesh.MaySpeak(r) == nil {
					waiting = append(waiting, catalog.DatasetName{Host: e.Snapshot.Host, Dataset: e.Snapshot.Dataset})
				}
			}
		})
		if len(waiting) == 0 {
			return verdicts
		}
		d.urge(waiting)
		select {
		case <-changed:
		case <-timeout:
			return verdicts
		case <-ctx.Done():
			return verdicts
		}
	}
}

func (d *Detector) urge(names []catalog.DatasetName) {
	defer d.nudge()
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, name := range names {
		d.taskFor(name).urgent = true
	}
}

// Committed tells the detector that this node has just added a snapshot to a dataset.
func (d *Detector) Committed(name catalog.DatasetName) {
	defer d.nudge()
	d.mu.Lock()
	defer d.mu.Unlock()
	d.taskFor(name).own = true
}

// taskFor needs mu.
func (d *Detector) taskFor(name catalog.DatasetName) *task {
	if d.tasks[name] == nil {
		d.tasks[name] = &task{since: time.Now()}
	}
	return d.tasks[name]
}
