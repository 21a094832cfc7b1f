package gossip

import (
	"cmp"
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/wait"
)

// A backlog passes three stages, which overlap: its batches cross the link, their signatures are checked as they come,
// and they wait in their sender's line. The first of a line is proposed in parts, as bulk work. A part that has room
// left takes along the batches behind it, so the size of an entry follows the applier and not the link. See journal/reading-a-backlog.md.

// A batch of over freshBytes is part of a backlog. The items of its parts are those of ledger.Step.Work.
const freshBytes = 8 << 10

var (
	backlog = &consensus.Bulk{Least: freshBytes, Most: 128 << 10}
	// A site that is far behind copies nothing new until it has read the backlog. So its parts stay large
	// on a busy machine, where a turn takes about as long for a small one, and its commits wait somewhat longer.
	longBacklog = &consensus.Bulk{Least: 64 << 10, Most: 512 << 10, Long: true}
	// A site that has not been away goes on copying, so its commits matter more.
	// Its slowest node must keep up with one such part for each longest rest.
	sharedBacklog = &consensus.Bulk{Least: 32 << 10, Most: 512 << 10, Long: true}
	// A site that is rebuilt after a loss serves no restore and fetches nothing until it has replayed the history.
	replay = &consensus.Bulk{Least: 256 << 10, Most: 512 << 10, Urgent: true}
	// It is then not done until it has read the newest records.
	rebuildsBacklog = &consensus.Bulk{Least: replay.Least, Most: replay.Most}
)

func kindOfBacklog(r kv.Reader, request *Request) *consensus.Bulk {
	switch afterLoss := rebuild.IsAfterLoss(r); {
	case afterLoss && rebuild.IsReplaying(r):
		return replay
	case afterLoss:
		return rebuildsBacklog
	case request.FarBehind && request.Abreast:
		return sharedBacklog
	case request.FarBehind:
		return longBacklog
	}
	return backlog
}

// backlogs are the batches of backlogs that a node holds.
type backlogs struct {
	// turn is held by the batch that is being proposed. Several sites may be sending the same records. Without
	// turns each would bring a few of them, and every sender would yield to the others.
	turn *semaphore.Weighted
	// checkers leaves a processor to the applier.
	checkers *semaphore.Weighted
	trailers trailers
	tally    tally

	mu    sync.Mutex
	lines map[string]*line
}

func newBacklogs(config Config) *backlogs {
	return &backlogs{
		turn: semaphore.NewWeighted(1), checkers: semaphore.NewWeighted(int64(max(1, runtime.GOMAXPROCS(0)-1))),
		tally: tally{log: config.Log}, lines: map[string]*line{},
	}
}

// line has the batches of one sender.
type line struct {
	// waiting are those whose signatures have been checked.
	waiting []*queued
	// active counts those that are being checked or proposed.
	active int
}

func (l *line) remove(q *queued) {
	l.waiting = slices.DeleteFunc(l.waiting, func(other *queued) bool { return other == q })
}

// queued is a batch in a line.
type queued struct {
	from string
	// batch is all of it, and never changes once it waits.
	batch ledger.Batch
	// aboard holds a token while the part of another batch takes this one along.
	aboard chan struct{}
	// carried means that it has been taken along, and credit is how many of its records were new then. They need the token.
	carried bool
	credit  int
}

func (b *backlogs) withLine(from string, use func(*line)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.lines[from] == nil {
		b.lines[from] = &line{}
	}
	use(b.lines[from])
}

// activate marks a sender's line as moving, until done is called.
func (b *backlogs) activate(from string) (done func()) {
	b.withLine(from, func(l *line) { l.active++ })
	return func() { b.withLine(from, func(l *line) { l.active-- }) }
}

func (b *backlogs) moves(from string) (moves bool) {
	b.withLine(from, func(l *line) { moves = l.active > 0 })
	return moves
}

// takeBacklog is take for a batch of a backlog.
func (g *Gossip) takeBacklog(ctx context.Context, from string, request *Request) (reply *Reply, err error) {
	b, q := g.backlogs, &queued{from: from, batch: request.Batch, aboard: make(chan struct{}, 1)}
	b.tally.note(func(t *taken) { t.batches, t.offered = t.batches+1, t.offered+len(q.batch.Steps) })
	g.verify(ctx, q)
	b.withLine(from, func(l *line) { l.waiting = append(l.waiting, q) })
	defer b.withLine(from, func(l *line) { l.remove(q) })

	intake, yields := NewIntake(g.config.Catalog.Mesh, q.batch), true
	reply, err = g.takeWith(ctx, intake, func() bool { return b.moves(from) }, func(ctx context.Context, intake *Intake) (string, error) {
		if yields && b.trailers.has(from) {
			wait.Sleep(ctx, headStart)
		}
		yields = false
		return g.receiveBacklog(ctx, q, intake, request)
	})
	if err != nil || !reply.Taken {
		b.tally.note(func(t *taken) { t.refused++ })
		return reply, err
	}
	select {
	case q.aboard <- struct{}{}: // No part takes it along from now on.
	case <-ctx.Done():
		return reply, nil
	}
	if q.carried {
		intake.Stored += q.credit
		reply = intake.Reply()
		reply.Known = nil // The site may have got them from this very batch.
	}
	b.trailers.note(from, reply.Redundant)
	return reply, nil
}

// verify checks the signatures of a batch that does not wait yet. What it leaves unchecked, ledger.Sift checks.
func (g *Gossip) verify(ctx context.Context, q *queued) {
	b := g.backlogs
	defer b.activate(q.from)()
	if b.checkers.Acquire(ctx, 1) != nil {
		return
	}
	defer b.checkers.Release(1)
	began := time.Now()
	g.config.Group.Look(func(r kv.Reader) { ledger.Verify(members.KeyOf, r, q.batch.Steps) })
	b.tally.note(func(t *taken) { t.signatures += time.Since(began) })
}

// receiveBacklog is receiveFresh as bulk work.
func (g *Gossip) receiveBacklog(ctx context.Context, q *queued, intake *Intake, request *Request) (problem string, err error) {
	b := g.backlogs
	defer b.activate(q.from)()
	g.receiving.Add(1)
	defer g.receiving.Add(-1)
	ctx, cancel := context.WithTimeout(ctx, patienceFor(sizeOf(q.batch.Steps)))
	defer cancel()
	if err := b.turn.Acquire(ctx, 1); err != nil {
		return "", tooSlow{err}
	}
	defer b.turn.Release(1)
	var kind *consensus.Bulk
	g.config.Group.Look(func(r kv.Reader) { kind = kindOfBacklog(r, request) })
	for work := 1; work > 0 && problem == "" && err == nil; {
		var spent consensus.Spent
		spent, err = kind.TimedStep(ctx, g.config.Group, func(ctx context.Context, most int) (_ int, err error) {
			work, problem, err = g.receiveAlong(ctx, q, intake, most)
			return work, err
		})
		b.tally.note(func(t *taken) { t.Add(spent) })
	}
	if err != nil && ctx.Err() != nil {
		err = tooSlow{err}
	}
	return problem, err
}

// receiveAlong proposes the next part of a batch, if one is ready, and fills it up from the batches behind. It returns the part's work.
func (g *Gossip) receiveAlong(ctx context.Context, q *queued, intake *Intake, most int) (work int, problem string, err error) {
	var part *ledger.Batch
	var along []*queued
	g.config.Group.Look(func(r kv.Reader) {
		intake.Most, intake.Behind = most, nil
		along = g.backlogs.board(r, q, most-workOf(intake.rest.Steps))
		for _, other := range along {
			intake.Behind = append(intake.Behind, other.batch.Steps...)
		}
		part = intake.Next(r)
	})
	var stored int
	if part != nil {
		work = workOf(part.Steps)
		stored, problem, err = g.receive(ctx, intake, part)
		g.backlogs.tally.note(func(t *taken) { t.stored += stored })
	}
	// Which of the part's records were new is not known, so each batch gets its share.
	left, all := intake.carried, max(intake.carried+intake.handed, 1)
	intake.Stored += stored * intake.handed / all
	for _, other := range along {
		if steps := min(left, len(other.batch.Steps)); steps > 0 && part != nil {
			other.carried, other.credit, left = true, other.credit+stored*steps/all, left-steps
		}
		<-other.aboard
	}
	return work, problem, err
}

// board returns the batches that follow one in its line, in order and until they have so much work. It takes their tokens.
func (b *backlogs) board(r kv.Reader, first *queued, room int) (along []*queued) {
	if room <= 0 {
		return nil
	}
	var others []*queued
	b.withLine(first.from, func(l *line) { others = slices.Clone(l.waiting) })
	short := map[*queued]uint64{}
	for _, q := range others {
		short[q] = ledger.Short(r, q.batch.Steps[0].After)
	}
	slices.SortFunc(others, func(a, b *queued) int { return cmp.Compare(short[a], short[b]) })
	for _, q := range others {
		if q == first || short[q] == 0 || q.batch.To != first.batch.To || room <= 0 {
			continue
		}
		select {
		case q.aboard <- struct{}{}:
			along, room = append(along, q), room-workOf(q.batch.Steps)
		default:
		}
	}
	return along
}
