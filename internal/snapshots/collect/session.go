package collect

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/pace"
	"github.com/meshvault/meshvault/internal/snapshots/treewalk"
)

// sessionLife is how long a node keeps marks that nobody uses.
const sessionLife = 6 * time.Hour

// session is what a node remembers of one collection. It outlives the leader that began it.
type session struct {
	marks     marks
	memo      *treewalk.Memo
	pacer     *pace.Pacer
	packRange atomic.Pointer[packRange]
	// tallies are for a doTally.
	tallies atomic.Pointer[tallies]

	// The lock of sessions guards the rest.

	// token is chosen by the node, anew for each leader that opens or takes over the
	// session. So one that a restart or a repeated call has emptied can't pass for the
	// one that holds the marks, and an earlier leader's orders are refused.
	token uint64
	used  time.Time
	// workerSet is as the orders gave it, with every worker lost that any of them called so.
	workerSet *workerSet
	progress  progress
	// markBytes and tallyBytes are what it has reserved.
	markBytes, tallyBytes int64
}

// progress is how far the marking has come. Every worker keeps it, for whoever leads next.
type progress struct {
	// Snapshots has those whose walks have begun, and says if they are marked to the last chunk.
	Snapshots map[record.ID]bool
	// Held is, for each site, the plain bytes that only snapshots which wait
	// for it refer to. Trash is the same for all of the trash.
	Held  map[string]uint64
	Trash uint64
	Halt  halt
	// Asked has the IDs of the operators' requests that came before these marks began, and before the release ahead of them.
	Asked []uint64 `cbor:",omitzero"`
}

// halt is where a mark waits for manifests. When it goes on, it does not wait for the snapshots
// of which the site has heard since it began, so it ends although more keep coming.
type halt struct {
	// Condemned is zero for the first mark. For the second it is the position of the condemnation.
	Condemned consensus.Position
	// Began is where that mark first read the catalog, and Through the last catalog.Entry's Seq at that time.
	Began   consensus.Position
	Through uint64
}

func newProgress() progress {
	return progress{Snapshots: map[record.ID]bool{}, Held: map[string]uint64{}}
}

func (p *progress) add(more *progress) {
	for id, done := range more.Snapshots {
		p.Snapshots[id] = p.Snapshots[id] || done
	}
	for site, bytes := range more.Held {
		p.Held[site] += bytes
	}
	p.Trash, p.Asked = p.Trash+more.Trash, append(p.Asked, more.Asked...)
	if more.Halt.Began > p.Halt.Began {
		p.Halt = more.Halt
	}
}

// sessions holds a node's one session, if it has any.
type sessions struct {
	memory *budget.Budget

	mu   sync.Mutex
	open *session
}

// takeover is what a leader learns of a node's session. Token is zero if there is none.
type takeover struct {
	Token, Salt uint64
	WorkerSet   *workerSet
}

var (
	doOpen     = rpc.Method[filterShape, uint64]{Path: "/collect/open", Allow: rpc.SiteNodes}
	doTakeOver = rpc.Method[rpc.Empty, takeover]{Path: "/collect/take-over", Allow: rpc.SiteNodes}
	doClose    = rpc.Method[uint64, rpc.Empty]{Path: "/collect/close", Allow: rpc.SiteNodes}
	doNote     = orderMethod[progress, rpc.Empty]("note")
	doRecall   = orderMethod[rpc.Empty, progress]("recall")
)

func (c *Collector) serveSessions() {
	c.sessions.memory = c.Mux.Memory
	doOpen.Handle(c.Mux, c.openSession)
	doTakeOver.Handle(c.Mux, c.sessions.takeOver)
	doClose.Handle(c.Mux, func(_ context.Context, token *uint64) (*rpc.Empty, error) {
		c.sessions.drop(func(s *session) bool { return s.token == *token })
		return nil, nil
	})
	doReach.Handle(c.Mux, c.reach)
	doMark.Handle(c.Mux, c.serveMarks)
	serveOrders(c, doNote, (*task).note)
	serveOrders(c, doRecall, (*task).recall)
	serveOrders(c, doWalk, (*task).walk)
	doDeliver.Handle(c.Mux, c.takeParcel)
	serveOrders(c, doTakeRange, (*task).takeRange)
	serveOrders(c, doScan, (*task).postEntries)
	serveOrders(c, doClaim, (*task).postClaims)
	serveOrders(c, doCensus, (*task).takeCensus)
	serveOrders(c, doCandidates, (*task).findCandidates)
	serveOrders(c, doTally, (*task).tally)
	serveOrders(c, doPage, (*task).page)
	serveOrders(c, doJudge, (*task).findLive)
}

// task is one order under way.
type task struct {
	*Collector
	workerSet
	session *session
}

// envelope takes an order to one session.
type envelope[Order any] struct {
	Token     uint64
	WorkerSet workerSet
	// At is a position that the node must have applied before it begins.
	At    consensus.Position
	Order Order
	// Awaited says that an operator waits for the collection.
	Awaited bool `cbor:",omitzero"`
}

// orderMethod returns the call that carries one kind of order.
func orderMethod[Order, Result any](name string) rpc.Method[envelope[Order], Result] {
	return rpc.Method[envelope[Order], Result]{Path: "/collect/" + name, Allow: rpc.SiteNodes}
}

func serveOrders[Order, Result any](c *Collector, m rpc.Method[envelope[Order], Result], do func(*task, context.Context, Order) (*Result, error)) {
	m.Handle(c.Mux, func(ctx context.Context, e *envelope[Order]) (*Result, error) {
		s, err := c.sessions.get(e.Token, &e.WorkerSet)
		if err != nil {
			return nil, err
		}
		if err := c.Group.Wait(ctx, e.At); err != nil {
			return nil, err
		}
		if e.Awaited {
			s.pacer.Hurry()
			c.sweepPacer.Hurry()
		}
		return do(&task{c, e.WorkerSet, s}, keeper.InBackground(ctx), e.Order)
	})
}

func (t *task) note(_ context.Context, more progress) (*rpc.Empty, error) {
	t.sessions.mu.Lock()
	defer t.sessions.mu.Unlock()
	t.session.progress.add(&more)
	return nil, nil
}

func (t *task) recall(context.Context, rpc.Empty) (*progress, error) {
	t.sessions.mu.Lock()
	defer t.sessions.mu.Unlock()
	p := t.session.progress
	return &progress{maps.Clone(p.Snapshots), maps.Clone(p.Held), p.Trash, p.Halt, slices.Clone(p.Asked)}, nil
}

func newToken() uint64 { return rand.Uint64() | 1 }

func (c *Collector) openSession(_ context.Context, shape *filterShape) (*uint64, error) {
	token := newToken()
	s := &session{memo: treewalk.NewMemo(), pacer: c.Store.newPacer(), token: token, used: time.Now(), progress: newProgress()}
	s.marks.filterShape = *shape
	s.marks.reserve = func(bytes int64) { c.sessions.change(func() { s.markBytes += bytes }) }
	c.sessions.change(func() { c.sessions.open = s })
	return &token, nil
}

func (ss *sessions) takeOver(context.Context, *rpc.Empty) (*takeover, error) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	s := ss.open
	if s == nil {
		return &takeover{}, nil
	}
	s.token, s.used = newToken(), time.Now()
	return &takeover{Token: s.token, Salt: s.marks.Salt, WorkerSet: s.workerSet}, nil
}

// get returns the session with that token, which learns what the set of workers, if given, has lost.
func (ss *sessions) get(token uint64, given *workerSet) (*session, error) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	s := ss.open
	if s == nil || s.token != token {
		return nil, rpc.Errorf(rpc.NotFound, "a node has restarted, or begun another collection")
	}
	s.used = time.Now()
	if given != nil {
		known := &workerSet{Workers: slices.Clone(given.Workers), Owners: given.Owners}
		known.learnLosses(s.workerSet)
		s.workerSet = known
	}
	return s, nil
}

func (ss *sessions) isOpen() bool {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	return ss.open != nil
}

func (ss *sessions) drop(match func(*session) bool) {
	ss.change(func() {
		if ss.open != nil && match(ss.open) {
			ss.open = nil
		}
	})
}

// change runs edit under the lock, and then has the budget hold what the open session has reserved.
func (ss *sessions) change(edit func()) {
	ss.mu.Lock()
	defer ss.mu.Unlock()
	edit()
	var bytes int64
	if s := ss.open; s != nil {
		bytes = s.markBytes + s.tallyBytes
	}
	ss.memory.Holds(budget.Collection, bytes)
}
