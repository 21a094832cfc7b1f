package consensus

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/statefile"
	"github.com/meshvault/meshvault/internal/version"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// A node probes each other node every minProbeGap, or less often in a large
	// site, so that it sends at most one probe every probeSpacing.
	minProbeGap  = 200 * time.Millisecond
	probeSpacing = 10 * time.Millisecond
	// In a site that is idle, or too large for minProbeGap, followers that are both well
	// probe each other rareFactor times less often, and let the leader watch for them.
	// In a small site that is busy they do so busyFactor times less often.
	rareFactor, busyFactor = 10, 4
	// visitorMemory is how long a node that is not a member is probed after it called.
	visitorMemory = 10 * time.Second
)

// hello is what a node says about itself, in a probe and in its answer.
type hello struct {
	Peer
	Rack      string
	Disk, Run uint64
	Stage     stage
	Lineage   uint64
	// Last and Applied cannot change while the run is waiting.
	Last, Applied entryID
	// Excused are the nodes that an operator has said will not come back.
	Excused []string
	// Kitless says that this operator did not show the kit.
	Kitless bool `cbor:",omitempty"`
	// Revoking says that a waiting run has a revocation in its log that it has not applied.
	Revoking bool `cbor:",omitempty"`
	// Stalled says why its writes are waiting, if they are, or that it cannot call its leader.
	Stalled string
	// Unreached are the names of the members that it cannot call.
	Unreached []string `cbor:",omitempty"`
	// Suspects are the names of the nodes to which its link is suspect, and Lossy those for which that persists.
	Suspects, Lossy []string `cbor:",omitempty"`
	// Shaky are those to which it has lately had a timeout.
	Shaky []string `cbor:",omitempty"`
	// Syncing and Waking are from its gauges.
	Syncing, Waking reading
	// Waits is why a waiting run founds no epoch.
	Waits string `cbor:",omitempty"`
	// Replaced are the nodes whose earlier disks it then waits for.
	Replaced []string `cbor:",omitempty"`
	// Expects, if it is waiting and empty, are the nodes that it takes the site to have.
	Expects []Peer `cbor:",omitempty"`
	// Copy, if it is waiting, is a state that its disks held at its start, and that was later than its log.
	// CopyEpochs are the last ones of that state's history. Seeking says that it can't tell yet.
	CopyEpochs []epoch          `cbor:",omitempty"`
	Copy       *statefile.Stamp `cbor:",omitempty"`
	Seeking    bool             `cbor:",omitempty"`
	// Gathering says that it is empty and its copy damaged, and that it has yet to read the other nodes' files.
	Gathering bool `cbor:",omitzero"`
	// Endings are those that it holds, and Pledges its open ones, if it has no leader.
	Endings []ending  `cbor:",omitempty"`
	Pledges []pledged `cbor:",omitempty"`
	// Down are the addresses that don't answer the leader, in order.
	Down []string
	// Leader is the address of its leader, which a newcomer may know under another.
	Leader string
	// Checksum is its latest, and Outvoted says that its state must be replaced.
	Checksum checksum
	Outvoted bool
	// Installation is the one from which it has its folder, or zero.
	Installation int64 `cbor:"Rebuilt,omitempty"`
	// Fences, in an answer, says that the caller is one of the site's old machines.
	Fences bool `cbor:"Disowns,omitempty"`
	// Latest is the highest format that it reads, and Format the one that its site has on.
	Latest, Format version.Format
	// Stopping says that it takes no new clients, and only finishes its own requests. To the others it is down.
	Stopping bool `cbor:",omitempty"`
	// Diskless says that it has no working disk for shards.
	Diskless bool `cbor:",omitempty"`
}

// stage is how far a run has come.
type stage struct {
	Running bool // it is in an epoch; otherwise it is waiting
	Led     bool // it has a leader, or is one
	Ready   bool
	Leads   bool
	Lags    bool `cbor:",omitzero"`
	Behind  bool `cbor:",omitzero"` // bulk work should wait for its applier
}

var helloMethod = rpc.Method[hello, hello]{Path: "/consensus/hello", Allow: rpc.SiteNodes, MaxBytes: 64 << 10, Prompt: true}

// peers probes the site's other nodes, outside Raft. That is how a node finds a
// leader to join, compares logs, and knows who is up.
type peers struct {
	client *rpc.Client
	mux    *rpc.Mux
	self   func() hello
	news   signal // fires when a node appears, vanishes or changes its stage
	gap    atomic.Int64
	// impaired has the verdicts, by name.
	impaired atomic.Pointer[map[string]impairment]
	// diskless is as in this node's hello.
	diskless atomic.Bool

	fences func(self, other *hello) bool

	lateAfter, echoPatience time.Duration
	activity                *activity

	mu      sync.RWMutex
	watches map[string]*watch     // by address
	visits  map[string]time.Time  // when each address last called
	old     map[uint64]oldMachine // by disk
	leader  *watch                // the last to say that it leads
	workers sync.WaitGroup
}

type watch struct {
	cancel   context.CancelFunc
	again    chan struct{}
	last     hello
	answered time.Time // when last arrived, or when the watch began
	failed   bool      // the latest probe did
	failing  time.Time // when the probes began to, if so
	due      time.Time // when the probe that is outstanding, if any, is late
	noticed  bool      // that it is late
	// successor says that the latest probe failed because the node there fences this one.
	successor bool
	// said is that node's own latest probe, which came at called.
	said   hello
	called time.Time
	// echoAwaited is since when an echo has been awaited, if one is.
	echoAwaited time.Time
	// link is raised by lost packets and by failed calls to a node that runs. examine asks for an echo.
	link     suspicion
	examine  chan struct{}
	timeouts timeouts
	// returned is when the node was last heard again after an outage.
	returned time.Time
}

func (w *watch) late() bool { return !w.due.IsZero() && time.Now().After(w.due) }
func (w *watch) up() bool   { return w.last.Run != 0 && !w.failed && !w.late() }

func newPeers(cfg *Config, self func() hello, fences func(self, other *hello) bool, a *activity) *peers {
	return &peers{
		client: cfg.Client, mux: cfg.Mux, self: self, fences: fences, activity: a, lateAfter: cmp.Or(cfg.LateAfter, time.Second),
		watches: map[string]*watch{}, visits: map[string]time.Time{}, old: map[uint64]oldMachine{}, echoPatience: echoPatience,
	}
}

// watch probes the given addresses and recent callers. Until this node is ready it also probes their leaders.
func (p *peers) watch(ctx context.Context, addrs map[string]bool) {
	waiting := !p.self().Stage.Ready
	p.mu.Lock()
	defer p.mu.Unlock()
	for addr, when := range p.visits {
		if time.Since(when) > visitorMemory {
			delete(p.visits, addr)
		} else {
			addrs[addr] = true
		}
	}
	for _, w := range p.watches {
		if waiting && w.up() && w.last.Leader != "" {
			addrs[w.last.Leader] = true
		}
	}
	p.gap.Store(int64(max(minProbeGap, time.Duration(len(addrs))*probeSpacing)))
	for addr, w := range p.watches {
		if !addrs[addr] {
			w.cancel()
			delete(p.watches, addr)
		}
	}
	for addr := range addrs {
		if p.watches[addr] == nil {
			ctx, cancel := context.WithCancel(ctx)
			w := &watch{cancel: cancel, again: make(chan struct{}, 1), examine: make(chan struct{}, 1), answered: time.Now()}
			p.watches[addr] = w
			p.workers.Go(func() { p.probe(ctx, addr, w) })
			p.workers.Go(func() { p.echo(ctx, addr, w) })
		}
	}
}

func (p *peers) probeGap() time.Duration { return time.Duration(p.gap.Load()) }

func (p *peers) probe(ctx context.Context, addr string, w *watch) {
	for ctx.Err() == nil {
		p.mu.Lock()
		w.due = time.Now().Add(p.lateAfter)
		runs := w.failed && w.called.After(w.failing) && w.spokeLately()
		p.mu.Unlock()
		self := p.self()
		timed, cancel := context.WithTimeout(ctx, max(callTimeout, p.lateAfter))
		h, err := helloMethod.Call(timed, p.client, addr, &self)
		cancel()
		unreached := err != nil && runs
		successor, old := err == nil && h.Fences, err == nil && p.fences(&self, h)
		if successor || old {
			err = errOtherMachines
		}

		p.mu.Lock()
		if old {
			p.noteOld(h)
		}
		if err == nil {
			p.noteReturn(addr, w)
		}
		w.successor, err = successor, p.weighEchoes(w, err)
		news := w.failed != (err != nil) || err == nil && (w.noticed || w.last.differs(h))
		if !w.failed {
			w.failing = time.Now()
		}
		w.due, w.failed, w.noticed = time.Time{}, err != nil, w.noticed && err != nil
		if err == nil {
			if w.last.Run != h.Run { // A restart loses packets and fails calls.
				w.link = suspicion{}
			}
			w.last, w.answered = *h, time.Now()
			p.noteLeaderView(w)
		} else if unreached {
			w.link.raise()
		}
		sound := !w.link.raised
		if !sound {
			wait.Wake(w.examine)
		}
		vouched := sound && self.Stage.follows() && p.vouchedFor(addr, w)
		p.mu.Unlock()
		if news {
			p.activity.stir()
			p.news.fire()
		}
		p.rest(ctx, addr, w, vouched, sound && err == nil && !news && self.Stage.serves() && h.Stage.serves())
	}
}

// rest returns when the next probe of a node is due. While both nodes serve, its replies to other
// calls show as well as a probe that it is up, and it announces any change of its stage itself.
func (p *peers) rest(ctx context.Context, addr string, w *watch, vouched, serving bool) {
	for began := time.Now(); ; {
		pause, woke := p.pause(vouched)
		select {
		case <-ctx.Done():
			return
		case <-w.again:
			return
		case <-woke:
			return
		case <-time.After(pause):
		}
		if !serving || time.Since(p.client.Heard(addr)) > p.probeGap()/2 || time.Since(began) > idleProbe {
			return
		}
	}
}

// pause returns the time until the next probe of a node, and what ends it early.
func (p *peers) pause(vouched bool) (time.Duration, <-chan struct{}) {
	switch gap := p.probeGap(); {
	case !vouched:
		return p.activity.pause(gap, idleProbe)
	case p.large():
		return gap * rareFactor, nil
	default:
		return p.activity.pause(gap*busyFactor, gap*rareFactor)
	}
}

// newlyLate reports whether a node that was up has become late since the last call.
func (p *peers) newlyLate() (found bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, w := range p.watches {
		if w.late() && !w.failed && !w.noticed {
			w.noticed, found = true, true
		}
	}
	return found
}

func (p *peers) large() bool { return p.probeGap() > minProbeGap }

// noteLeaderView takes an answer that may be the leader's, and probes at once those that it
// calls down. Only a node's own probe changes its opinion. The caller holds mu.
func (p *peers) noteLeaderView(w *watch) {
	if !w.last.Stage.Leads {
		return
	}
	p.leader = w
	for _, addr := range w.last.Down {
		if other := p.watches[addr]; other != nil && other.up() {
			wait.Wake(other.again)
		}
	}
}

// vouchedFor reports whether both this node and the leader find a follower well. The caller holds mu.
func (p *peers) vouchedFor(addr string, w *watch) bool {
	l := p.leader
	return w.up() && w.last.Stage.follows() && l != nil && l.up() && l.last.Stage.Leads && !slices.Contains(l.last.Down, addr)
}

// down returns the addresses that don't answer.
func (p *peers) down() (addrs []string) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for addr, w := range p.watches {
		if !w.up() {
			addrs = append(addrs, addr)
		}
	}
	slices.Sort(addrs)
	return addrs
}

func (s stage) serves() bool  { return s.Ready && s.Led }
func (s stage) follows() bool { return s.serves() && !s.Leads }

func (h *hello) differs(other *hello) bool {
	return h.Run != other.Run || h.Stage != other.Stage || h.Stopping != other.Stopping || !slices.Equal(h.Down, other.Down) || !slices.Equal(h.Unreached, other.Unreached) ||
		!slices.Equal(h.Suspects, other.Suspects) || h.crawl() != other.crawl()
}

// announce probes every node now, which tells them of a change here.
func (p *peers) announce() {
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, w := range p.watches {
		wait.Wake(w.again)
	}
}

// serveHello doesn't count the caller as up, because only an answer shows that
// it can be reached. It probes back at once if the caller has news.
func (p *peers) serveHello(_ context.Context, h *hello) (*hello, error) {
	self := p.self()
	self.Fences = p.fences(&self, h)
	p.mu.Lock()
	defer p.mu.Unlock()
	if self.Fences || self.Stage.serves() && h.ofAnotherLife(membership{Lineage: self.Lineage}) {
		p.noteOld(h)
	}
	if h.Addr == self.Addr || self.Fences {
		return &self, nil
	}
	// A ready node is in the membership of every node that has caught up.
	if !h.Stage.Ready || !self.Stage.Ready {
		p.visits[h.Addr] = time.Now()
	}
	w := p.watches[h.Addr]
	if w == nil {
		p.news.fire()
		return &self, nil
	}
	p.noteReturn(h.Addr, w)
	w.said, w.called = *h, time.Now()
	if w.last.differs(h) {
		wait.Wake(w.again)
	}
	return &self, nil
}

// at returns the last hello from an address, and whether it still answers.
func (p *peers) at(addr string) (hello, bool) {
	p.mu.RLock()
	defer p.mu.RUnlock()
	if w := p.watches[addr]; w != nil {
		return w.last, w.up()
	}
	return hello{}, false
}

// lost reports whether probes show that m's run has stopped or stalled.
func (p *peers) lost(m Member) bool {
	p.mu.RLock()
	defer p.mu.RUnlock()
	w := p.watches[m.Addr]
	return w != nil && (w.failed || w.late() || w.last.Run != 0 && w.last.Run != m.Run)
}

// ticks returns how far a follower's election clock moves at a beat. A leader that
// answers but is late with its heartbeats is only busy, and its successor would
// have to begin its work again. If it can't reach a majority, it steps down itself.
func (p *peers) ticks(leader Member, beat int) int {
	if p.lost(leader) || p.impairment(leader.Name).aside {
		return speedUp
	}
	if h, up := p.at(leader.Addr); up && h.Stage.Leads && beat%speedUp != 0 {
		return 0
	}
	return 1
}

// absence returns how long an address has not answered.
func (p *peers) absence(addr string) time.Duration {
	p.mu.RLock()
	defer p.mu.RUnlock()
	if w := p.watches[addr]; w != nil && !w.up() {
		return time.Since(w.answered)
	}
	return 0
}

// heard returns the hellos of this node and of all that answer, by name.
func (p *peers) heard() map[string]hello {
	self := p.self()
	heard := map[string]hello{}
	p.mu.RLock()
	defer p.mu.RUnlock()
	for _, w := range p.watches {
		if twin, taken := heard[w.last.Name]; w.up() && (!taken || w.last.Last.compare(twin.Last) > 0) {
			heard[w.last.Name] = w.last
		}
	}
	heard[self.Name] = self
	return heard
}
