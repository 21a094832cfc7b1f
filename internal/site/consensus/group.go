package consensus

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/version"
)

// Position is an index in the site's log. Each command has its own.
type Position = uint64

// Reasons for which a member stops by itself.
var (
	// ErrDiverged means that this disk has applied entries that are not in the
	// site's history. The node can only come back on an empty disk.
	ErrDiverged = errors.New("this disk holds a history that the site has abandoned")
	// ErrRemoved means that an operator removed this node from the site.
	ErrRemoved = errors.New("this node was removed from its site")

	// ErrCannotApply means that applying an entry of the log panicked. Nothing of it was written.
	ErrCannotApply = errors.New("this node could not apply an entry of its site's log")

	errStopped = errors.New("the node is stopping")
)

// Peer names a node, and says where the others reach it.
type Peer struct{ Name, Addr string }

// Config describes one member.
type Config struct {
	Self Peer
	// Rack is this member's, if it has one.
	Rack string
	// Founders are the nodes that form the site if all of them are empty. They
	// are also where an empty node looks for a site to join.
	Founders []Peer
	// Installation numbers the set of node folders from which the Founders are. It is zero for the first.
	Installation int64
	// LastMembers, if a note of this node's last run has outlasted its disk, take the place of the Founders in forming the site.
	LastMembers []Peer
	// WhyNotForm, if set, may give a reason why the founders must not form the site.
	WhyNotForm func() string
	// Copies is set if the node may have disks beside its data folder.
	Copies *Copies
	FS     vfs.FS
	Dir    string
	Mux    *rpc.Mux
	Client *rpc.Client
	// ExtraCache is memory for caching a large state, in bytes.
	ExtraCache int64
	// Damaged, if set, is told of a bad sector in Dir, or of rot that shows after Open, in place of a panic. It must not return.
	Damaged func(error)
	// Commands must be the same on every member, but for those of a format that is not on.
	Commands []AnyCommand
	// Latest is the highest format that this member reads. Zero means version.Latest.
	Latest version.Format
	// OnColdStart is applied as an entry, before the site answers anything, when
	// it forms and whenever it comes back with no leader to vouch for it.
	OnColdStart func(tx kv.Tx, at Position, nonce [16]byte)
	// OnNewLeader is applied before the entries of each leader but the first after a
	// cold start. From there on, an old disk may hold other entries than the site's,
	// which were never committed, and which a cold start on that disk would apply.
	OnNewLeader func(tx kv.Tx, term uint64)
	// LogEntries is about how many applied entries are kept for members that lag.
	// Those further behind are sent the state, but a leader keeps more for one that answers. Zero means 10,000.
	LogEntries int
	// VoterAbsence is how long a voter may be down before it is replaced. Zero means 5 s.
	VoterAbsence time.Duration
	// ColdPatience is how long a site without a leader waits for voters that it can do without. Zero means 10 s.
	ColdPatience time.Duration
	// LateAfter is how long a probe may go unanswered before its node counts as down. Zero means 1 s.
	LateAfter time.Duration
	// CompareEvery is the time between two comparisons of the members' states. Zero means a minute, or longer if they are slow.
	CompareEvery time.Duration
	// Stalled, if set, says why writes to FS are waiting. The member is not Ready meanwhile.
	Stalled func() error
	Log     *slog.Logger
}

// Group is this node's part in the site's Raft group. It is safe for concurrent use.
type Group struct {
	cfg      Config
	disk     *disk
	entries  *raftLog
	state    *machine
	peers    *peers
	sums     checksums
	endings  endings
	activity activity
	wakes    gauge
	bulk     bulkLane
	// origins has the *rpc.Change for the Call of each Origin.
	origins sync.Map
	// choked is what mostChoked last said.
	choked atomic.Bool

	ctx     context.Context // ends when the member stops, with the reason as its cause
	stop    context.CancelCauseFunc
	workers sync.WaitGroup

	life     sync.Mutex // held while a run starts its replica, or ends
	current  atomic.Pointer[run]
	role     signal                    // fires when the run, its readiness or its leader changes
	changing chan struct{}             // holds a token while this node changes the membership
	excused  atomic.Pointer[exemption] // what an operator last said to Recover
	blocked  atomic.Pointer[string]    // why no epoch can be founded
	replaced atomic.Pointer[[]string]  // as in the last plan
	pledges  atomic.Pointer[[]pledged] // as on the disk
	copy     atomic.Pointer[foundCopy] // nil while it is sought
}

// Open starts a member. It reads the whole state first, and fails with ErrDamaged unless
// that is whole. The member becomes Ready when it has joined its site.
func Open(cfg Config) (*Group, error) {
	if cfg.Log == nil {
		cfg.Log = slog.New(slog.DiscardHandler)
	}
	if cfg.LogEntries == 0 {
		cfg.LogEntries = 10_000
	}
	cfg.ColdPatience = cmp.Or(cfg.ColdPatience, coldPatience)
	cfg.Latest = cmp.Or(cfg.Latest, version.Latest)
	if cfg.Stalled == nil {
		cfg.Stalled = func() error { return nil }
	}
	commands := map[string]AnyCommand{}
	for _, c := range slices.Concat(cfg.Commands, []AnyCommand{noteAbsence, requestChecksum, endRun, announce, raiseFormat}) {
		if kind := c.kind(); commands[kind] != nil || kind == "" || len(kind) > maxKindBytes {
			return nil, fmt.Errorf("command kind %q is taken, empty or too long", kind)
		}
		commands[c.kind()] = c
	}
	d, entries, err := openFolder(&cfg)
	if err != nil {
		return nil, fmt.Errorf("open the site's state in %s: %w", cfg.Dir, err)
	}
	g := &Group{cfg: cfg, disk: d, entries: entries, changing: make(chan struct{}, 1)}
	g.activity.began, g.bulk.turn, g.bulk.recent = time.Now(), make(chan struct{}, 1), map[*Bulk]recentParts{}
	g.ctx, g.stop = context.WithCancelCause(context.Background())
	g.state = &machine{
		disk: d, commands: commands, onColdStart: cfg.OnColdStart, onNewLeader: cfg.OnNewLeader,
		onChecksum: g.startChecksum, halt: g.stop, activity: &g.activity, bulk: &g.bulk, latest: cfg.Latest,
	}
	g.state.load()
	if err := g.state.refuse(g.formatOnDisk()); err != nil {
		return nil, errors.Join(err, d.db.Close())
	}
	g.loadPledges()
	g.seekCopy()
	g.peers = newPeers(&g.cfg, g.hello, g.fences, &g.activity)
	g.current.Store(g.newRun())

	helloMethod.Handle(cfg.Mux, g.peers.serveHello)
	echoMethod.Handle(cfg.Mux, serveEcho)
	joinMethod.Handle(cfg.Mux, g.serveJoin)
	cfg.Copies.serve(cfg.Mux)
	pledgeMethod.Handle(cfg.Mux, g.servePledge)
	tailMethod.Handle(cfg.Mux, g.serveTail)
	leaveMethod.Handle(cfg.Mux, g.serveLeave)
	raftFeed.Handle(cfg.Mux, g.acceptFeed)
	digestMethod.Handle(cfg.Mux, g.serveDigest)
	pageMethod.Handle(cfg.Mux, g.servePage)
	confirmMethod.Handle(cfg.Mux, g.serveConfirm)
	rpc.EndRun.Handle(cfg.Mux, g.serveEndRun)
	g.workers.Go(g.live)
	g.workers.Go(g.judge)
	return g, nil
}

// Stop ends the member's part in the group. Its state stays readable.
func (g *Group) Stop() {
	g.stop(errStopped)
	g.workers.Wait()
}

// Close stops the member and closes its disk. Nothing may use it afterwards,
// so its Mux must have stopped serving.
func (g *Group) Close() error {
	g.Stop()
	g.state.dropView()
	return g.disk.db.Close()
}

// Done is closed when the member stops, and Err then says why.
func (g *Group) Done() <-chan struct{} { return g.ctx.Done() }

// Err returns nil while the member runs.
func (g *Group) Err() error { return context.Cause(g.ctx) }

// View calls read with a consistent snapshot of this node's state, which may lag
// the site's. The reader is valid until read returns.
func (g *Group) View(read func(r kv.Reader, at Position)) {
	defer g.stopOnDiskError()
	v := g.state.openView()
	defer v.release()
	read(stateAt{reader{v.snapshot}, &g.disk.hot, v.at, v.feed}, v.at)
}

// Look is View for a reader that needs no position.
func (g *Group) Look(read func(kv.Reader)) { g.View(func(r kv.Reader, _ Position) { read(r) }) }

// Read is Look at a state that holds all that was committed when it was called.
func (g *Group) Read(ctx context.Context, read func(kv.Reader) error) error {
	_, err := g.Barrier(ctx)
	if err == nil {
		g.Look(func(r kv.Reader) { err = read(r) })
	}
	return err
}

// Applied returns the position of this node's state.
func (g *Group) Applied() Position { return g.state.head.Load().applied.Index }

// Committed returns the last position that this node knows to be committed. At
// the leader that covers every Propose that has returned, at any node. Unlike
// Barrier it asks nobody, so a deposed leader's answer is stale.
func (g *Group) Committed() Position {
	at := g.Applied()
	if r := g.replica(); r != nil {
		r.do(func() { at = max(at, r.raft.BasicStatus().GetCommit()) })
	}
	return at
}

// Changed returns a channel that is closed when Applied next moves.
func (g *Group) Changed() <-chan struct{} { return g.state.changed.next() }

// Wait returns once this node has applied the log up to at.
func (g *Group) Wait(ctx context.Context, at Position) error {
	return g.await(ctx, &g.state.changed, func() bool { return g.Applied() >= at })
}

// Barrier returns once this node has applied everything that was committed when
// it was called. Concurrent calls share a round trip.
func (g *Group) Barrier(ctx context.Context) (Position, error) {
	at, err := withReplica(ctx, g, func(r *replica) (Position, error) { return r.readIndex(ctx) })
	if err != nil {
		return 0, err
	}
	return at, g.Wait(ctx, at)
}

// Ready reports whether this run has joined the site, and holds everything that
// was committed before it started. A node whose disk lags the others by seconds
// is not ready, nor is one that is set aside, or that hears its leader and cannot call it.
// One that is cut off is, so reads that must be current take a Barrier.
func (g *Group) Ready() bool {
	r := g.replica()
	return r != nil && r.ready.Load()
}

// WaitReady returns once the member is Ready.
func (g *Group) WaitReady(ctx context.Context) error { return g.await(ctx, &g.role, g.Ready) }

// Self returns this node, whether or not it is among the Members yet.
func (g *Group) Self() Member {
	id := g.current.Load().id
	if m, ok := g.membership().byRun(id); ok {
		return m
	}
	return Member{ID: g.disk.id.Load(), Run: id, Name: g.cfg.Self.Name, Addr: g.cfg.Self.Addr}
}

// Members returns the site's nodes, ordered by name.
func (g *Group) Members() []Member { return slices.Clone(g.membership().Members) }

// Up reports whether the member with that ID is Ready and answers this node. A
// killed or paused member is down within about a second, or two on an idle site and three in a large one.
func (g *Group) Up(id uint64) bool {
	m, ok := g.membership().find(func(m Member) bool { return m.ID == id })
	return ok && g.up(m)
}

// Live returns the Members that are Up.
func (g *Group) Live() []Member {
	return slices.DeleteFunc(g.Members(), func(m Member) bool { return !g.up(m) })
}

func (g *Group) up(m Member) bool {
	if m.ID == g.disk.id.Load() {
		return g.Ready()
	}
	h, ok := g.peers.at(m.Addr)
	return ok && h.Run == m.Run && h.Stage.Ready && !h.Stopping && !g.peers.impairment(m.Name).aside
}

// Leader returns the leader, if this node has heard from one lately.
func (g *Group) Leader() (Member, bool) {
	if r := g.replica(); r != nil {
		return g.membership().byRun(r.leader())
	}
	return Member{}, false
}

// WhileLeader calls lead each time that this node starts to lead, once it has
// applied all earlier terms, with a context that ends when it stops. It returns
// when ctx ends or the member stops. A deposed leader learns so late, and lead may
// run at two nodes at once. But no command that is proposed under that context
// applies once another leader's term has begun: see ErrStale.
func (g *Group) WhileLeader(ctx context.Context, lead func(context.Context)) {
	var led holder
	for {
		if g.await(ctx, &g.role, func() bool { led = g.leadership(); return led.term != 0 }) != nil {
			return
		}
		termCtx, cancel := context.WithCancel(led.grant(ctx))
		var leading sync.WaitGroup
		leading.Go(func() { lead(termCtx) })
		_ = g.await(ctx, &g.role, func() bool { return g.leadership() != led }) // The next await reports it.
		cancel()
		leading.Wait()
	}
}

// leadership returns this run's mandate as the leader. Its term is zero unless it leads.
func (g *Group) leadership() holder {
	if r := g.replica(); r != nil {
		return holder{mandate{term: r.termLed.Load()}, r.id}
	}
	return holder{}
}

func (g *Group) membership() membership { return g.state.head.Load().membership }
func (g *Group) replica() *replica      { return g.current.Load().replica.Load() }

// await returns once done, which is tried again whenever s fires.
func (g *Group) await(ctx context.Context, s *signal, done func() bool) error {
	for {
		next := s.next()
		if err := ctx.Err(); err != nil {
			return gaveUp(err)
		}
		if done() {
			return nil
		}
		select {
		case <-next:
		case <-ctx.Done():
		case <-g.ctx.Done():
			return gaveUp(g.Err())
		}
	}
}

// errAgain means that a request was lost, and should be made afresh.
var errAgain = errors.New("try again")

// withReplica calls try with a ready replica, until it gives another error than errAgain.
func withReplica[T any](ctx context.Context, g *Group, try func(*replica) (T, error)) (T, error) {
	for {
		var r *replica
		if err := g.await(ctx, &g.role, func() bool { r = g.replica(); return r != nil && r.ready.Load() && r.ctx.Err() == nil }); err != nil {
			var zero T
			return zero, err
		}
		if result, err := try(r); !errors.Is(err, errAgain) {
			return result, err
		}
	}
}

func gaveUp(cause error) error {
	return rpc.Errorf(rpc.Unavailable, "waiting for the site's nodes to agree: %w", cause)
}

// signal wakes everyone who waits for the next time that something happens.
type signal struct {
	mu sync.Mutex
	c  chan struct{}
}

func (s *signal) next() <-chan struct{} {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.c == nil {
		s.c = make(chan struct{})
	}
	return s.c
}

func (s *signal) fire() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.c != nil {
		close(s.c)
		s.c = nil
	}
}
