package fleet

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/admin/jobs"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// pollGrace is how long an agent counts as connected after its poll was due to end.
	pollGrace = 10 * time.Second
	// hangUpGrace is the same after it has broken a poll off. It does that when it has news, and so does its death.
	hangUpGrace = 3 * time.Second
	// pollsPerSecond is about the most that idle agents are to send to one node.
	pollsPerSecond = 80
	// maxPolls bounds a host's waiting polls, and its agents. Clones and restarted agents each have one.
	maxPolls = 4
	// maxBegun bounds the backups of a host that are shown as running.
	maxBegun = 64
	// maxAsks bounds the requests to run a job that wait at once.
	maxAsks = 20000
	// heldBackPoll is how soon an agent that has no room for its asks is to poll again.
	heldBackPoll = 2 * time.Second
	// failuresPerHour bounds what one host adds to the history through one node.
	failuresPerHour = 128
)

// board is what a node has heard from hosts since it started, and what waits for them.
type board struct {
	mu    sync.Mutex
	book  *jobs.Book
	hosts map[string]*host
	// asks are for patterns of hosts, the oldest first. One for a single name is with its host.
	asks   []ask
	asking int
	// posted has the time of each ask that waits.
	posted map[record.Key]time.Time
	// waitingPolls counts those of all hosts.
	waitingPolls int
}

type host struct {
	// seen is when its own credential was last used here, and kept what the site has stored of that.
	seen, kept time.Time
	version    string
	// agents have polled here lately, the last at the end.
	agents []*agent
	polls  []*parked
	asks   []ask
	begun  []begun
	// ahead sums up the revisions that its agent has had since aheadSince, if this site lacks one of them.
	ahead      uint64
	aheadSince time.Time
	// failures counts those since hour.
	failures int
	hour     time.Time
}

// agent is what one process has said in its last poll.
type agent struct {
	instance record.Key
	// It counts as connected before until.
	polled, until time.Time
	runs          []api.AgentRun
}

// parked is a poll that waits.
type parked struct {
	*agent
	wake chan struct{}
	// replaced means that it is to end with no news.
	replaced bool
}

// begun is a backup that runs for as long as its pin is open.
type begun struct {
	key     record.Key
	dataset string
	at      time.Time
}

// ask is a request to run a job, for the hosts that have reached a revision of it.
type ask struct {
	api.Ask
	revision uint64
	hosts    jobs.Patterns
	at       time.Time
}

func (b *board) init() {
	b.book, b.hosts, b.posted = new(jobs.Book), map[string]*host{}, map[record.Key]time.Time{}
}

// with calls change with what is known of a host.
func (b *board) with(name string, change func(*host)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	change(b.host(name))
}

func (b *board) host(name string) *host {
	if b.hosts[name] == nil {
		b.hosts[name] = new(host)
	}
	return b.hosts[name]
}

func (h *host) wake() {
	for _, p := range h.polls {
		wait.Wake(p.wake)
	}
}

func (h *host) saw(version string) {
	if version = shortVersion(version); version != h.version {
		h.version, h.kept = version, time.Time{}
	}
	h.seen = time.Now()
}

func (b *board) setBook(book *jobs.Book) {
	b.mu.Lock()
	b.book = book
	b.mu.Unlock()
	b.wakeAll()
}

func (b *board) wakeAll() {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, h := range b.hosts {
		h.wake()
	}
}

// park notes a poll. It ends the same agent's earlier one, and the host's oldest if there are too many.
func (b *board) park(name string, req *api.PollRequest) (p *parked, unpark func(hungUp bool)) {
	p = &parked{agent: &agent{instance: req.Instance, runs: req.Runs}, wake: make(chan struct{}, 1)}
	b.with(name, func(h *host) {
		h.saw(req.Version)
		p.polled, p.until = h.seen, h.seen.Add(min(max(req.Hold, 0), api.LongestPoll)+pollGrace)
		if b.waitingPolls++; req.Leaving {
			p.until = h.seen
		}
		h.agents = slices.DeleteFunc(h.agents, func(old *agent) bool { return old.instance == p.instance })
		h.agents = append(h.agents[max(0, len(h.agents)+1-maxPolls):], p.agent)
		for i, old := range h.polls {
			if old.instance == p.instance || i <= len(h.polls)-maxPolls {
				old.replaced = true
				wait.Wake(old.wake)
			}
		}
		h.polls = append(h.polls, p)
	})
	return p, func(hungUp bool) {
		b.with(name, func(h *host) {
			h.polls = slices.DeleteFunc(h.polls, func(other *parked) bool { return other == p })
			if b.waitingPolls--; hungUp && time.Until(p.until) > hangUpGrace {
				p.until = time.Now().Add(hangUpGrace)
			}
		})
	}
}

// handOut counts asks as an agent's runs until its next poll, so that a quicker copy of its host does not seem to be the only one.
func (b *board) handOut(p *parked, asks []api.Ask) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, a := range asks {
		p.runs = append(slices.Clip(p.runs), api.AgentRun{Job: a.Job, State: api.RunRunning, Age: time.Until(p.polled), Queued: []record.Key{a.Key}})
	}
}

// holdBack begins the life of asks anew, for a host whose agent remembers too many to take them now.
// It remembers one for twice that life, so no node has an ask left when the agent forgets it.
func (b *board) holdBack(name string, p *parked, held []ask) {
	var queued []api.Ask
	keys := map[record.Key]bool{}
	for _, a := range held {
		keys[a.Key], queued = true, append(queued, a.Ask)
	}
	b.with(name, func(h *host) {
		h.asks = slices.DeleteFunc(h.asks, func(a ask) bool { return keys[a.Key] })
		for _, a := range held {
			h.asks = append(h.asks, ask{Ask: a.Ask, revision: a.revision, at: time.Now()})
		}
	})
	b.handOut(p, queued)
}

// hold returns how long idle agents are to wait. It grows with their number, so that their cost does not.
func (b *board) hold() time.Duration {
	b.mu.Lock()
	defer b.mu.Unlock()
	return time.Duration(b.waitingPolls) * time.Second / pollsPerSecond
}

// post has an ask wait for the agents of some hosts. It reports whether there was room.
func (b *board) post(a ask, names []string) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.asking+len(names) >= maxAsks {
		return false
	}
	b.asking += len(names) + 1
	b.posted[a.Key] = a.at
	for _, name := range names {
		h := b.host(name)
		h.asks = append(h.asks, ask{Ask: a.Ask, revision: a.revision, at: a.at})
		h.wake()
	}
	if len(a.hosts) > 0 {
		b.asks = append(b.asks, a)
		for name, h := range b.hosts {
			if a.hosts.Match(name) {
				h.wake()
			}
		}
	}
	return true
}

func (b *board) hasPosted(key record.Key) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	_, posted := b.posted[key]
	return posted
}

// waiting returns the jobs, and the asks that may be for a host, unless its poll has been replaced.
func (b *board) waiting(name string, p *parked) (book *jobs.Book, asks []ask, replaced bool) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.book, slices.Concat(b.host(name).asks, b.asks), p.replaced
}

// forget drops what has run out.
func (b *board) forget(r kv.Reader) {
	b.mu.Lock()
	defer b.mu.Unlock()
	over := func(a ask) bool { return time.Since(a.at) > api.AskLife }
	b.asks = slices.DeleteFunc(b.asks, over)
	maps.DeleteFunc(b.posted, func(_ record.Key, at time.Time) bool { return time.Since(at) > 2*api.AskLife })
	b.asking = len(b.asks)
	for name, h := range b.hosts {
		h.asks = slices.DeleteFunc(h.asks, over)
		b.asking += len(h.asks)
		h.begun = slices.DeleteFunc(h.begun, func(backup begun) bool { return time.Since(backup.at) > pin.Lease && !pin.IsOpen(r, backup.key) })
		h.agents = slices.DeleteFunc(h.agents, func(a *agent) bool { return time.Since(a.until) > api.AskLife })
		if len(h.asks)+len(h.begun)+len(h.polls) == 0 && time.Since(h.seen) > 2*keepEvery && time.Since(h.hour) > time.Hour {
			delete(b.hosts, name)
		}
	}
}
