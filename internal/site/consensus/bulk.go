package consensus

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/miniature"
	"github.com/meshvault/meshvault/internal/wait"
)

// The log is applied in order, on one thread, so a commit waits for all that is ahead of it. Work that comes
// in bursts therefore waits outside the log, where commits pass it. See journal/bulk-work.md.
//
//   - Its entries are sized to take the applier about partCost each. Where the log is slower than that, an entry may
//     take as long as the applier idled while the last was on its way, and a quarter of what other entries took meanwhile.
//   - A node has one of them under way at a time.
//   - After any costly entry, whoever proposed it, bulk work leaves the applier alone for half as long as that took, unless it is Urgent.
//   - It also waits while the applier of any current node is behind, so the slowest node sets the pace.
//   - It never waits over longestRest for those two, so a busy site slows it but can't stop it.
const (
	partCost = 8 * time.Millisecond
	// An entry is costly from that time on.
	costly       = partCost / 4
	mostPartCost = 100 * time.Millisecond
	longestRest  = 100 * time.Millisecond
)

// Bulk is one kind of work that comes in bursts, and whose entries can be made smaller. Each kind is a package's variable.
type Bulk struct {
	// Least and Most bound the items of an entry. Least should take the applier a few milliseconds,
	// and keeps an entry worth its fixed costs on a slow machine.
	Least, Most int
	// Urgent work matters more than the time of the site's commits. It leaves the applier no rest, and waits only for nodes that are behind.
	Urgent bool
	// Long work starts again from entries of Least items when a node is behind. Those that have grown with the log's
	// latency would otherwise outweigh longestRest, and that node would fall further behind for as long as the work lasts.
	Long bool
}

// Step calls propose, which should make an entry of at most so many items, and returns how many it had.
// Whatever it proposes under its context waits for the turn of bulk work.
func (b *Bulk) Step(ctx context.Context, g *Group, propose func(ctx context.Context, most int) (items int, err error)) error {
	_, err := b.TimedStep(ctx, g, propose)
	return err
}

// TimedStep is Step, and says where the time went.
func (b *Bulk) TimedStep(ctx context.Context, g *Group, propose func(ctx context.Context, most int) (items int, err error)) (Spent, error) {
	step := spending{urgent: b.Urgent}
	if b.Long && g.anyBehind() {
		g.bulk.forget(b)
	}
	items, err := propose(context.WithValue(ctx, bulkKey{}, &step), g.bulk.size(b))
	spent := step.read()
	if err == nil && items > 0 {
		g.bulk.learn(b, items, spent)
	}
	return spent, err
}

// Spent is the time that some entries of bulk work took at the node that proposed them.
type Spent struct {
	Entries  int
	Applying time.Duration
	// InLog is how long the applier idled while they were on their way.
	InLog time.Duration
	// AfterOthers is how long it applied other entries meanwhile.
	AfterOthers time.Duration
	// Resting is the wait for the turn and for the applier's rest, and ForSlowNodes the further wait for nodes that were behind.
	Resting, ForSlowNodes time.Duration
}

// Add adds the time of more entries.
func (s *Spent) Add(more Spent) {
	s.Entries += more.Entries
	s.Applying += more.Applying
	s.InLog += more.InLog
	s.AfterOthers += more.AfterOthers
	s.Resting += more.Resting
	s.ForSlowNodes += more.ForSlowNodes
}

// recentParts has sums over the last entries of a Bulk, in which each counts a quarter less than the next.
// One entry's time says little, since a busy machine may stop the applier for longer than the work takes.
type recentParts struct{ entries, items, cost, allowed float64 }

// size returns the items of the next entry. It at most doubles, since items differ.
func (l *bulkLane) size(b *Bulk) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	r, known := l.recent[b]
	if !known {
		return b.Least
	}
	allowed := min(max(r.allowed/r.entries, float64(miniature.Hasten(partCost))), float64(mostPartCost))
	return max(b.Least, int(min(r.items*allowed/max(r.cost, 1), 2*r.items/r.entries, float64(b.Most))))
}

// forget has a kind's entries start from its Least again.
func (l *bulkLane) forget(b *Bulk) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.recent, b)
}

func (l *bulkLane) learn(b *Bulk, items int, spent Spent) {
	const kept = 0.75
	l.mu.Lock()
	defer l.mu.Unlock()
	r := l.recent[b]
	l.recent[b] = recentParts{
		entries: kept*r.entries + 1, items: kept*r.items + float64(items),
		cost: kept*r.cost + float64(spent.Applying), allowed: kept*r.allowed + float64(spent.InLog+spent.AfterOthers/4),
	}
}

// InParts calls propose for one part of the items after another, each as a Step. It stops at the first error.
func InParts[T any](ctx context.Context, g *Group, b *Bulk, items []T, propose func(ctx context.Context, part []T) error) (err error) {
	for len(items) > 0 && err == nil {
		err = b.Step(ctx, g, func(ctx context.Context, most int) (int, error) {
			part := slices.Clip(items[:min(most, len(items))])
			items = items[len(part):]
			return len(part), propose(ctx, part)
		})
	}
	return err
}

// bulkKey has the *spending in the context of a Step.
type bulkKey struct{}

// spending sums the time of a Step's entries.
type spending struct {
	urgent bool

	mu  sync.Mutex
	sum Spent
}

func (s *spending) add(more Spent) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.sum.Add(more)
}

func (s *spending) read() Spent {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.sum
}

// bulkLane is where a node's bulk work waits.
type bulkLane struct {
	// turn holds a token while a bulk entry rests or is under way.
	turn chan struct{}
	// way is how long the applier has lately idled while an entry was on its way. That counts as rest. It needs the turn.
	way time.Duration
	// busy sums the nanoseconds of all entries that were applied.
	busy atomic.Int64
	// restEnds, unless nil, is when the applier has had its rest.
	restEnds atomic.Pointer[time.Time]
	costs    entryCosts

	mu     sync.Mutex
	recent map[*Bulk]recentParts
}

// note takes the time that an entry has just taken to apply. Only the applier calls it.
func (l *bulkLane) note(took time.Duration) {
	if l.busy.Add(int64(took)); took >= costly {
		l.restEnds.Store(new(time.Now().Add(min(l.rest()+took/2, longestRest))))
	}
}

func (l *bulkLane) rest() time.Duration {
	if ends := l.restEnds.Load(); ends != nil {
		return max(time.Until(*ends), 0)
	}
	return 0
}

// isInUse reports whether the applier has lately had a costly entry.
func (l *bulkLane) isInUse() bool {
	ends := l.restEnds.Load()
	return ends != nil && time.Since(*ends) < longestRest
}

// inTurn calls propose at once, unless ctx is that of a Step.
func (g *Group) inTurn(ctx context.Context, propose func() (outcome, error)) (outcome, error) {
	spent, bulk := ctx.Value(bulkKey{}).(*spending)
	if !bulk {
		return propose()
	}
	came := time.Now()
	select {
	case g.bulk.turn <- struct{}{}:
		defer func() { <-g.bulk.turn }()
	case <-ctx.Done():
		return outcome{}, gaveUp(ctx.Err())
	}
	restEnds := time.Now().Add(longestRest)
	if pause := g.bulk.rest() - g.bulk.way; pause > 0 && !spent.urgent && !wait.Sleep(ctx, pause) {
		return outcome{}, gaveUp(ctx.Err())
	}
	rested := time.Now()
	if !g.awaitSlowNodes(ctx, restEnds) {
		return outcome{}, gaveUp(ctx.Err())
	}
	began, before := time.Now(), g.bulk.busy.Load()
	o, err := propose()
	busy := time.Duration(g.bulk.busy.Load() - before)
	idle := time.Since(began) - busy
	g.bulk.way += (min(max(idle, 0), mostPartCost) - g.bulk.way) / 4
	spent.add(Spent{
		Entries: 1, Applying: o.took, InLog: idle, AfterOthers: busy - o.took, Resting: rested.Sub(came), ForSlowNodes: began.Sub(rested),
	})
	return o, err
}

// awaitSlowNodes waits until no node is behind, but not past a time. It returns false if ctx ends first.
func (g *Group) awaitSlowNodes(ctx context.Context, ends time.Time) bool {
	for time.Now().Before(ends) && g.anyBehind() {
		if !wait.Sleep(ctx, min(partCost, time.Until(ends))) {
			return false
		}
	}
	return true
}
