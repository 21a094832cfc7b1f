package consensus

import (
	"cmp"
	"context"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/meshvault/meshvault/internal/wait"
)

const (
	tick           = 50 * time.Millisecond
	heartbeatTicks = 2
	electionTicks  = 16 // a follower stands after 0.8 to 1.6 s of silence
	// speedUp is how much faster time passes for a follower whose leader fails its
	// probes. Heartbeats that still arrive are enough to hold off an election. Time
	// passes as much slower while the leader answers them, and says that it leads.
	speedUp = 4
	// leaderSilence is when a node that has not stood for election counts as having no leader.
	leaderSilence = 2 * electionTicks * tick

	// maxLag is how long after the others a node may sync an entry and stay ready, or apply one and still serve.
	maxLag = 2 * time.Second

	// logBytes is to bytes what Config.LogEntries is to entries.
	logBytes = 32 << 20
)

// replica is one run's Raft node. Whoever feeds it holds mu, which is never held
// across a write: appending and applying each have a goroutine. So a slow disk
// delays neither heartbeats nor votes.
type replica struct {
	g     *Group
	id    uint64
	epoch epoch

	ctx     context.Context
	cancel  context.CancelFunc // called with mu held, so no worker starts afterwards
	workers sync.WaitGroup

	ready   atomic.Bool
	lags    atomic.Bool
	behind  atomic.Bool   // see noteBacklog
	termLed atomic.Uint64 // nonzero while this run leads, and has applied an entry of its term
	lead    atomic.Uint64
	heard   atomic.Pointer[time.Time] // when the leader last spoke, or else when the replica started
	beat    atomic.Pointer[heartbeat] // the last to arrive

	mu       sync.Mutex
	raft     *raft.RawNode
	appends  diskQueue
	applies  diskQueue
	restored Position // of the last state transfer that Raft accepted, with its configuration
	pace     pace
	appended Position // the last entry that Raft has given to the log
	ticked   bool     // Raft's next messages may be those of a tick
	round
	outbox
	proposals
	reads

	transfers
}

// diskQueue holds Raft's requests to one of the disk's goroutines. Raft's limits
// on entries in flight bound it.
type diskQueue struct {
	// taken are those that the goroutine has.
	waiting, taken []*pb.Message
	wake           chan struct{}
	// since is when the first of waiting came, and takenSince the same for taken. Either may be zero.
	since, takenSince time.Time
}

// waited returns for how long the oldest request has been unfinished.
func (q *diskQueue) waited() time.Duration {
	if first := cmp.Or(q.takenSince, q.since); !first.IsZero() {
		return time.Since(first)
	}
	return 0
}

func (q *diskQueue) push(m *pb.Message) {
	if len(q.waiting) == 0 {
		q.since = time.Now()
	}
	q.waiting = append(q.waiting, m)
	wait.Wake(q.wake)
}

func startReplica(g *Group, id uint64, e epoch) *replica {
	node, err := raft.NewRawNode(&raft.Config{
		ID: id, Storage: storage{g.entries, g.state, e}, Applied: g.Applied(), Logger: libraryLog{g.cfg.Log},
		ElectionTick: electionTicks, HeartbeatTick: heartbeatTicks,
		AsyncStorageWrites: true, PreVote: true, CheckQuorum: true, StepDownOnRemoval: true,
		MaxSizePerMsg: 1 << 20, MaxInflightMsgs: 256, MaxInflightBytes: 16 << 20,
		MaxUncommittedEntriesSize: 128 << 20, MaxCommittedSizePerReady: 16 << 20,
	})
	if err != nil {
		panic(err) // The configuration is constant.
	}
	r := &replica{g: g, id: id, epoch: e, raft: node, outbox: outbox{links: map[uint64]*link{}}}
	r.ctx, r.cancel = context.WithCancel(g.ctx)
	r.appends.wake, r.applies.wake = make(chan struct{}, 1), make(chan struct{}, 1)
	r.slots = make(chan struct{}, maxProposals)
	r.heard.Store(new(time.Now()))
	r.workers.Go(r.keepTime)
	r.workers.Go(func() { r.drain(&r.appends, r.append) })
	r.workers.Go(func() { r.drain(&r.applies, r.applier()) })
	return r
}

// stop returns once the replica will never again touch the disk or send anything.
func (r *replica) stop() {
	r.mu.Lock()
	r.cancel()
	r.ready.Store(false)
	r.termLed.Store(0)
	r.mu.Unlock()
	r.workers.Wait()
	r.stopReceiving()
}

// do calls f with Raft locked, and passes on whatever Raft then has to say. Once
// the replica has stopped, it does nothing.
func (r *replica) do(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.ctx.Err() != nil {
		return
	}
	f()
	for r.nextRound(); r.raft.HasReady(); r.nextRound() {
		rd := r.raft.Ready()
		for _, m := range rd.Messages {
			r.route(m)
		}
		for _, state := range rd.ReadStates {
			r.finishRead(state)
		}
		if rd.SoftState != nil {
			r.follow(rd.Lead)
		}
	}
	r.ticked = false
	r.flush()
}

func (r *replica) route(m *pb.Message) {
	switch m.GetTo() {
	case r.id:
		_ = r.raft.Step(m) // It fails only if this run has left the group.
	case raft.LocalAppendThread:
		if m.GetSnapshot() != nil {
			r.restored = m.GetSnapshot().GetMetadata().GetIndex()
		}
		if entries := m.GetEntries(); len(entries) > 0 {
			r.appended = entries[len(entries)-1].GetIndex()
		}
		if len(m.GetResponses()) > 0 { // Otherwise it is only a term or commit index, which nobody stores.
			r.appends.push(m)
		}
	case raft.LocalApplyThread:
		r.applies.push(m)
	default:
		if !r.needless(m) {
			r.send(m)
		}
	}
}

// follow notes who leads, and asks a new leader again for whatever is outstanding.
func (r *replica) follow(lead uint64) {
	if r.lead.Swap(lead) == lead {
		return
	}
	r.heard.Store(new(time.Now()))
	if lead != raft.None {
		r.repeatProposals()
		r.sendRead()
		if m, ok := r.g.membership().byRun(lead); ok {
			r.g.cfg.Log.Info("the site has a leader", "leader", m.Name)
		}
	}
	r.updateRole()
	r.g.role.fire()
}

// leader returns the run that leads, or zero if none has spoken lately.
func (r *replica) leader() uint64 {
	if r.silence() > leaderSilence {
		return raft.None
	}
	return r.lead.Load()
}

// silence is how long this run has been without a leader.
func (r *replica) silence() time.Duration {
	if r.lead.Load() == r.id {
		return 0
	}
	return time.Since(*r.heard.Load())
}

// updateRole works out readiness and leadership from what has been applied.
func (r *replica) updateRole() {
	head := r.g.state.head.Load()
	self, enrolled := head.membership.byRun(r.id)
	// The founder applies the founding entry on its own authority. Only a later
	// one shows that a majority holds it.
	ready := enrolled && head.applied.Term > r.epoch.firstTerm()
	if ready && !self.Voter && !r.ready.Load() {
		// A run whose vote is needed waits for its promotion, so that whoever sees
		// it ready may stop the next node.
		ready = len(head.membership.voters()) >= head.membership.wantedVoters()
	}
	ready = ready && !r.diskLags() && r.g.hindrance(r) == nil
	var term uint64
	if status := r.raft.BasicStatus(); ready && status.RaftState == raft.StateLeader && status.GetTerm() == head.applied.Term {
		term = head.applied.Term
	}
	wasReady, oldTerm := r.ready.Swap(ready), r.termLed.Swap(term)
	if wasReady != ready || oldTerm != term {
		r.g.role.fire()
	}
}

func (r *replica) keepTime() {
	var applying pace
	for beat := 0; ; beat++ {
		pause, woke := r.g.activity.pause(tick, idleBeat)
		if !wait.Nap(r.ctx, pause, woke) {
			return
		}
		ticks, behind, backlogged := 1, false, false
		if m, ok := r.g.membership().byRun(r.lead.Load()); ok && m.Run != r.id {
			ticks = r.g.peers.ticks(m, beat)
		} else if woke != nil {
			ticks = heartbeatTicks
		}
		if r.g.peers.newlyLate() || ticks == speedUp {
			r.g.activity.stir()
		}
		r.do(func() {
			r.ticked = true
			for range ticks {
				r.raft.Tick()
			}
			r.retryProposals()
			r.retryRead()
			r.pace.check(r.g.entries.lastID().Index, r.raft.BasicStatus().GetCommit())
			r.updateRole()
			r.noteBacklog()
			behind, backlogged = r.diskLags(), r.backlogged()
		})
		applying.check(r.g.Applied(), r.g.furthestVoter())
		follows := r.lead.Load() != r.id
		if lags := follows && applying.behind; r.lags.Swap(lags) != lags {
			r.g.role.fire()
		}
		switch {
		case follows:
		case behind || r.g.Impaired(r.g.Self()) != "":
			r.g.stepAside(r, 0)
		case applying.behind && (backlogged || r.termLed.Load() == 0): // The site waits for this node's applier, and need not.
			r.g.stepAside(r, max(applying.goal, r.g.Applied()+1))
		}
	}
}

// diskLags reports whether this node's disk is holding it back.
func (r *replica) diskLags() bool { return r.pace.behind || r.g.cfg.Stalled() != nil }

// pace tells a node whose own disk is slow from a site that is slow as a whole:
// only the first falls behind what is committed. It stops being ready, so that
// hosts and the other nodes go around it.
type pace struct {
	goal   Position // was reached by others at set
	set    time.Time
	behind bool
}

func (p *pace) check(synced, committed Position) {
	late := p.goal > 0 && time.Since(p.set) > maxLag
	if synced < p.goal {
		p.behind = p.behind || late
		return
	}
	// A node that was behind must next reach a goal in time.
	*p = pace{goal: committed, set: time.Now(), behind: p.behind && late}
}

// drain hands work everything that has queued up, so that it shares a sync.
func (r *replica) drain(q *diskQueue, work func([]*pb.Message)) {
	for {
		select {
		case <-r.ctx.Done():
			return
		case <-q.wake:
		}
		var requests []*pb.Message
		r.do(func() {
			requests = q.waiting
			q.waiting, q.taken, q.takenSince, q.since = nil, requests, q.since, time.Time{}
		})
		work(requests)
		r.mu.Lock()
		q.taken, q.takenSince = nil, time.Time{}
		r.mu.Unlock()
	}
}

func (r *replica) respond(requests ...*pb.Message) {
	for _, request := range requests {
		for _, m := range request.GetResponses() {
			r.route(m)
		}
	}
}

func (r *replica) append(requests []*pb.Message) {
	var entries []*pb.Entry
	for _, m := range requests {
		if snapshot := m.GetSnapshot(); snapshot != nil {
			entries = nil // The transfer replaces the log.
			r.install(snapshot)
		}
		entries = append(entries, m.GetEntries()...)
	}
	r.g.entries.append(entries)
	if len(requests) == 0 && r.g.entries.syncs.read().Crawls {
		r.g.entries.syncNothing()
	}
	r.do(func() { r.respond(requests...) })
}

// applier returns the work of the applying goroutine. Each time that enough has
// been applied since the mark, it truncates the log to the mark and moves it.
func (r *replica) applier() func([]*pb.Message) {
	mark, bytes := r.g.entries.firstIndex()-1, 0
	return func(requests []*pb.Message) {
		for _, m := range requests {
			outcomes := r.g.state.apply(r.ctx, m.GetEntries())
			r.do(func() {
				for _, o := range outcomes {
					if o.index > r.restored {
						for _, step := range o.steps {
							r.raft.ApplyConfChange(step)
						}
					}
				}
				r.respond(m)
				r.updateRole()
				r.finishProposals(outcomes)
				if r.behind.Load() { // By the next tick the applier might be idle.
					r.noteBacklog()
				}
			})
			for _, e := range m.GetEntries() {
				bytes += len(e.GetData())
			}
		}
		applied := r.g.Applied()
		due := bytes >= logBytes || applied-mark >= uint64(r.g.cfg.LogEntries)
		overdue := bytes >= maxLogBytes || applied-mark >= maxLogStretch*uint64(r.g.cfg.LogEntries)
		if due && r.sending.Load() == 0 && (overdue || !r.followerNeeds(mark)) {
			r.g.state.mu.Lock()
			r.g.entries.truncate(mark)
			r.g.state.mu.Unlock()
			mark, bytes = applied, 0
		}
		r.dropEarlierFormats()
	}
}
