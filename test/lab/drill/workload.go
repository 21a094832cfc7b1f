package drill

import (
	"context"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
)

// Operations lists what a drill can do besides backing up and listing.
func Operations() []string {
	return []string{
		"move", "failover", "wait", "interrupt", "revive", // ways to back up
		"restore", "latest", "status", "check", "forget", "undelete", "hold", "unhold", "gc",
		"reclaim", // at the end
	}
}

// OptInOperations lists those that "all" leaves out, so that a seed still means the drill that it always has.
func OptInOperations() []string {
	return []string{"policy", "churn", "import", "rotate", "regret", "quota", "seed", "revive-elsewhere"}
}

// workload is the hosts and the operators.
type workload struct {
	Config
	*client
	dir string
	// datasets are those that operators choose from, and private the others.
	datasets, private []*tree

	// writing is shared by everything that changes a catalog. Whoever needs a quiet time locks it.
	writing sync.RWMutex
}

// An actor makes one move each time it is called.
type actor struct {
	rng            *rand.Rand
	minGap, maxGap time.Duration // between moves
	move           func(ctx context.Context) error
}

func (w *workload) does(operation string) bool { return slices.Contains(w.Operations, operation) }

// sometimes reports whether to use an operation that is due one time in n.
func (w *workload) sometimes(rng *rand.Rand, operation string, n int) bool {
	return oneIn(rng, n) && w.does(operation)
}

func (w *workload) say(format string, args ...any) {
	fmt.Fprintf(w.Progress, "%6.1fs %s\n", w.history.Now().Seconds(), fmt.Sprintf(format, args...))
}

// hosts returns the actors that have something to back up.
func (w *workload) hosts() ([]actor, error) {
	var actors []actor
	for i := range 2 * w.Hosts {
		t, err := w.newTree(i, &w.datasets)
		if err != nil {
			return nil, err
		}
		actors = append(actors, w.host(t, w.sites[i/2%len(w.sites)]))
	}
	if w.does("revive") && w.does("forget") {
		t, err := w.newTree(2*w.Hosts, &w.datasets)
		if err != nil {
			return nil, err
		}
		actors = append(actors, w.reviver(t, pick(t.rng, w.sites)))
	}
	if w.does("policy") {
		t, err := w.newTree(2*(w.Hosts+1), &w.private)
		if err != nil {
			return nil, err
		}
		actors = append(actors, w.retained(t))
	}
	for i := 0; i < len(w.sites) && w.does("churn"); i++ {
		t, err := w.newTree(2*(w.Hosts+2+i), &w.private)
		if err != nil {
			return nil, err
		}
		actors = append(actors, w.churner(t, w.sites[i], churnStreams+i<<26))
	}
	for i := 0; i < len(w.sites) && w.does("rotate"); i++ {
		t, err := w.newTree(2*(w.Hosts+2+len(w.sites)+i), &w.datasets)
		if err != nil {
			return nil, err
		}
		actors = append(actors, w.rotator(t, w.sites[i]))
	}
	if w.does("quota") {
		t, err := w.newTree(2*(w.Hosts+2+2*len(w.sites)), &w.private)
		if err != nil {
			return nil, err
		}
		actors = append(actors, w.rationed(t))
	}
	for i := 0; i < 2 && w.does(Locks); i++ {
		t, err := w.newTree(2*(w.Hosts+3+2*len(w.sites)+i), &w.private)
		if err != nil {
			return nil, err
		}
		actors = append(actors, w.locker(t, i == 1))
	}
	for i := 0; i < 2 && w.does(Images); i++ {
		machine, err := w.machine(2*(w.Hosts+5+2*len(w.sites)+i), w.sites[i%len(w.sites)])
		if err != nil {
			return nil, err
		}
		actors = append(actors, machine...)
	}
	for i := 0; i < failingDatasets && w.does(Failures); i++ {
		t, err := w.newTree(2*(w.Hosts+7+2*len(w.sites))+i, &w.private)
		if err != nil {
			return nil, err
		}
		actors = append(actors, w.failer(t, i%2 == 0))
	}
	return actors, nil
}

// run runs the hosts, the operators and the actors that cause faults until the time is up
// and each has finished its move.
func (w *workload) run(ctx context.Context, faults ...actor) error {
	actors, err := w.hosts()
	if err != nil {
		return err
	}
	if w.does("seed") && len(w.sites) > 1 {
		actors = append(actors, w.courier(w.stream(courierStream)))
	}
	if w.does("regret") {
		actors = append(actors, w.regretter(w.stream(regretStream)))
	}
	for i := range max(w.Hosts, 1) {
		o := &operator{workload: w, rng: w.stream(operatorStreams + i)}
		actors = append(actors, actor{o.rng, 100 * time.Millisecond, 500 * time.Millisecond, o.move})
	}
	if w.does("gc") {
		for i, site := range w.sites {
			actors = append(actors, w.collector(site, w.stream(collectorStreams+i)))
		}
	}
	for i := range actors {
		actors[i].minGap *= time.Duration(max(w.Slowness, 1))
		actors[i].maxGap *= time.Duration(max(w.Slowness, 1))
	}
	load, cancel := context.WithTimeout(ctx, w.Duration)
	defer cancel()
	each(append(actors, faults...), func(a actor) {
		for sleep(load, between(a.rng, a.minGap, a.maxGap)) {
			if err := a.move(ctx); err != nil {
				w.abort(err)
			}
		}
	})
	return context.Cause(ctx)
}

// newTree creates the ith dataset, and adds it to a list. Each host has two.
func (w *workload) newTree(i int, list *[]*tree) (*tree, error) {
	t := w.nameTree(i, list)
	return t, t.create()
}

// nameTree is newTree without the folder.
func (w *workload) nameTree(i int, list *[]*tree) *tree {
	t := &tree{host: fmt.Sprintf("%s-%d", w.prefix, i/2), dataset: []string{"default", "db"}[i%2], rng: w.stream(hostStreams + i), pool: w.pool, databaseSize: databaseSize}
	if w.Small {
		t.databaseSize /= 8
	}
	t.dir = filepath.Join(w.dir, t.host, t.dataset)
	*list = append(*list, t)
	return t
}

// host returns the actor that changes a tree and backs it up.
func (w *workload) host(t *tree, site string) actor {
	return actor{t.rng, 100 * time.Millisecond, 1500 * time.Millisecond, func(ctx context.Context) error {
		if err := t.change(); err != nil {
			return err
		}
		if elsewhere := pick(t.rng, w.sites); w.sometimes(t.rng, "move", 4) {
			site = elsewhere
		}
		r := request{Event: checker.Event{Site: site}}
		switch {
		case w.Roaming, w.sometimes(t.rng, "failover", 10):
			r.Site = ""
		case w.sometimes(t.rng, "wait", 15):
			r.WaitAll, r.breakOff = true, 4*time.Second
		case w.sometimes(t.rng, "interrupt", 15):
			r.breakOff = between(t.rng, 5*time.Millisecond, 100*time.Millisecond)
		}
		if offset := skew(t.rng); oneIn(t.rng, 4) && slices.Contains(w.Faults, "skew") {
			r.env = clockEnv(offset)
		}
		if w.does("import") && oneIn(t.rng, 6) { // in any order, and before what any skewed clock says
			r.args = []string{"--time", fmt.Sprintf("%d-06-30", 1971+t.rng.IntN(9))}
		}
		w.writing.RLock()
		defer w.writing.RUnlock()
		if e := w.backup(ctx, t, r); e.OK() {
			w.list(ctx, site, t.host)
		}
		return nil
	}}
}

// collector returns the actor that runs gc at a site. A collection takes seconds,
// in which an operator would give it nothing to race with.
func (w *workload) collector(site string, rng *rand.Rand) actor {
	return actor{rng, 100 * time.Millisecond, 3 * time.Second, func(ctx context.Context) error {
		w.writing.RLock()
		defer w.writing.RUnlock()
		w.gc(ctx, site)
		return nil
	}}
}

// treeOf returns the tree that a snapshot was made of, or nil if there is none.
func (w *workload) treeOf(s checker.Snapshot) *tree {
	for _, t := range slices.Concat(w.datasets, w.private) {
		if t.host == s.Host && t.dataset == s.Dataset {
			return t
		}
	}
	return nil
}

func (w *workload) restoreSnapshot(ctx context.Context, site string, s checker.Snapshot) {
	if t := w.treeOf(s); t != nil { // Otherwise the checker objects to the listing.
		w.restore(ctx, site, s.ID, t)
	}
}

// operator restores, expires and checks at any site.
type operator struct {
	*workload
	rng             *rand.Rand
	forgotten, held []checker.Snapshot // by this operator, oldest first
}

// moves holds each move as often as it is to be made.
func (o *operator) moves() []string {
	if len(o.Moves) > 0 {
		return o.Moves
	}
	return []string{
		"restore", "restore", "restore", "restore", "restore", "restore", "latest", "latest", "status", "status", "check",
		"forget", "forget", "forget", "forget", "forget", "undelete", "hold", "unhold",
	}
}

func (o *operator) move(ctx context.Context) error {
	move, site, t := pick(o.rng, o.moves()), pick(o.rng, o.sites), pick(o.rng, o.datasets)
	// What follows depends on replies, so it must not draw from the operator's own stream.
	rng := rand.New(rand.NewPCG(o.rng.Uint64(), 0))
	o.writing.RLock()
	defer o.writing.RUnlock()
	listed := o.list(ctx, site, t.host)
	if !o.does(move) && move != "waver" || len(listed) == 0 {
		return nil
	}
	// Half of the time the newest, which a backup at another site may be building on.
	s := pick(rng, listed)
	if oneIn(rng, 2) {
		s = slices.MaxFunc(listed, func(a, b checker.Snapshot) int { return strings.Compare(a.Time, b.Time) })
	}
	switch move {
	case "restore":
		o.restoreSnapshot(ctx, site, s)
	case "latest":
		o.restore(ctx, site, "", t)
	case "status":
		o.status(ctx, site)
	case "check":
		o.check(ctx, site, oneIn(rng, 3))
	case "forget":
		o.forget(ctx, rng, site, s)
	case "waver": // Only a Mix has this.
		o.mark(ctx, checker.Forget, site, s.ID)
		o.mark(ctx, checker.Undelete, site, s.ID)
	case "undelete":
		o.undo(ctx, checker.Undelete, site, &o.forgotten)
	case "hold":
		o.mark(ctx, checker.Hold, site, s.ID)
		if oneIn(rng, 2) && o.does("forget") {
			o.mark(ctx, checker.Forget, pick(rng, o.sites), s.ID)
		}
		o.held = append(o.held, s)
	case "unhold":
		if oneIn(rng, 2) {
			o.undo(ctx, checker.Unhold, site, &o.held)
		}
	}
	return nil
}

// forget expires a snapshot, at times with a restore of it under way or a change of mind.
func (o *operator) forget(ctx context.Context, rng *rand.Rand, site string, s checker.Snapshot) {
	var racing sync.WaitGroup
	defer racing.Wait()
	if o.sometimes(rng, "restore", 4) {
		racing.Go(func() { o.restoreSnapshot(ctx, site, s) })
	}
	o.mark(ctx, checker.Forget, site, s.ID)
	if o.sometimes(rng, "undelete", 5) {
		o.mark(ctx, checker.Undelete, site, s.ID)
		return
	}
	o.forgotten = append(o.forgotten, s)
}

// undo takes back the last of an operator's forgets or holds, at any site. The
// listing first shows the checker what that site knew.
func (o *operator) undo(ctx context.Context, kind checker.Kind, site string, done *[]checker.Snapshot) {
	if n := len(*done) - 1; n >= 0 {
		s := (*done)[n]
		*done = (*done)[:n]
		o.list(ctx, site, s.Host)
		o.mark(ctx, kind, site, s.ID)
	}
}
