// Package roster keeps one node's picture of its site's storage nodes: which
// answer, whose shards count, who has room, and who holds which part of the
// index. The picture steers requests. It is never the reason for a deletion.
package roster

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// tick is how often the group's opinion of who is up is read.
	tick = 100 * time.Millisecond
	// pollEvery is how often each of up to twelve nodes is asked for its report.
	pollEvery = time.Second
	// pollTimeout matters only for a node that the group hears and this node doesn't.
	pollTimeout = 3 * time.Second
	// settleFor is how long after a node's arrival it is worth waiting for.
	settleFor = 2 * time.Second
	// inventoryPerPack is about ten times what an inventory takes for each pack of the site.
	inventoryPerPack = 50 * time.Microsecond
)

var reportMethod = rpc.Method[rpc.Empty, Report]{Path: "/store/report", Allow: rpc.SiteNodes, Prompt: true}

// Roster polls the site's nodes.
type Roster struct {
	group  *consensus.Group
	client *rpc.Client
	grace  time.Duration
	view   atomic.Pointer[View]

	mu    sync.Mutex
	peers map[uint64]*peer
	// stored is the bytes of the site's packs, as of the last poll.
	stored uint64
}

// peer is what is remembered of a member from one View to the next.
type peer struct {
	Node
	stop    context.CancelFunc // ends Node.alive
	answers bool
	asked   time.Time // when the poll that last ended began
	// worked is when the node last had a disk that takes shards, as far as is known.
	worked   time.Time
	polling  bool
	nextPoll time.Time
	room     lastRoom
}

// New returns a roster that counts a node as gone once it has been down for
// grace. It serves this node's report on mux.
func New(group *consensus.Group, client *rpc.Client, mux *rpc.Mux, grace time.Duration, report func() Report) *Roster {
	r := &Roster{group: group, client: client, grace: grace, peers: map[uint64]*peer{}}
	r.view.Store(&View{})
	reportMethod.Handle(mux, func(context.Context, *rpc.Empty) (*Report, error) {
		self, own := group.Self(), report()
		own.Node, own.Run, own.Unseen = self.ID, self.Run, r.View().unseen()
		group.SetDiskless(own.Space.Failure != "")
		return &own, nil
	})
	return r
}

// View returns the current picture.
func (r *Roster) View() *View { return r.view.Load() }

// Run keeps the picture current until ctx ends.
func (r *Roster) Run(ctx context.Context) {
	var polls sync.WaitGroup
	defer polls.Wait()
	for ok := true; ok; ok = r.group.Rest(ctx, tick) {
		r.mu.Lock()
		r.publish()
		for _, p := range r.peers {
			if !p.polling && !time.Now().Before(p.nextPoll) && r.group.Up(p.ID) {
				p.polling = true
				member := p.Member
				polls.Go(func() { r.poll(ctx, member) })
			}
		}
		r.mu.Unlock()
	}
}

func (r *Roster) poll(ctx context.Context, m consensus.Member) {
	asked := time.Now()
	timed, cancel := context.WithTimeout(ctx, pollTimeout)
	defer cancel()
	report, err := reportMethod.Call(timed, r.client, m.Addr, nil)
	var stored uint64
	r.group.Look(func(table kv.Reader) { stored = packtable.Summarize(table).Bytes })

	r.mu.Lock()
	defer r.mu.Unlock()
	r.stored = stored
	p := r.peers[m.ID]
	if p == nil {
		return
	}
	p.polling = false
	// A timeout far past its time means that this node was the one that stood still.
	if asked.Before(p.asked) || err != nil && (ctx.Err() != nil || time.Since(asked) > pollTimeout+time.Second) {
		return
	}
	p.asked, p.answers = asked, err == nil && report.Node == m.ID
	if p.answers {
		// Until then this node's table may name shards that the disk has lost.
		report.Counted = report.Counted && r.group.Applied() >= report.CountedAt
		report.Recounting = report.Recounting || r.group.Applied() < report.RecountedAt
		if p.Report = *report; report.Booted != 0 {
			p.room = lastRoom{space: report.Space, stored: stored}
		}
	}
	r.publish()
	if settled := p.Up && p.Report.Counted && p.Report.Held == p.Report.Whole; settled || time.Since(p.Since) > settleFor {
		p.nextPoll = asked.Add(pollEvery * time.Duration(1+len(r.peers)/13))
	}
}

// publish makes a new View. The caller holds mu.
func (r *Roster) publish() {
	members := r.group.Members()
	live := map[uint64]bool{}
	for _, m := range r.group.Live() {
		live[m.ID] = true
	}
	// A node that sees only a few others is more likely the one that is away.
	inMajority := 2*len(live) > len(members)
	var nodes []*Node
	for _, m := range members {
		p := r.peers[m.ID]
		if p == nil {
			p = &peer{Node: Node{Since: time.Now()}, stop: func() {}}
			r.peers[m.ID] = p
		}
		if m.Run != p.Run {
			p.nextPoll = time.Time{}
		}
		p.Member = m
		p.setUp(p.answers && p.Report.Run == m.Run && live[m.ID])
		if p.Report.Space.Failure == "" {
			p.worked = time.Now()
		}
		p.Diskless = time.Since(p.worked) > r.grace
		n := new(p.Node)
		if (!n.Up || n.Report.Booted == 0) && n.Report.Space.Failure == "" {
			n.Report.Space = p.room.at(r.stored, len(members))
		}
		nodes = append(nodes, n)
	}
	for _, n := range nodes {
		n.Gone = !n.Up && time.Since(n.Since) > r.grace && inMajority && !seenByMost(nodes, n.ID)
	}
	v := NewView(r.group.Self().ID, nodes)
	for id, p := range r.peers {
		if v.byID[id] == nil {
			p.stop()
			delete(r.peers, id)
		}
	}
	r.view.Store(v)
}

func (p *peer) setUp(up bool) {
	if up == p.Up {
		return
	}
	p.stop()
	p.Up, p.Since = up, time.Now()
	if up {
		p.alive, p.stop = context.WithCancel(context.Background())
	}
}

// PollNow has a node polled at once, after a call to it has failed.
func (r *Roster) PollNow(id uint64) {
	r.group.Wake()
	r.mu.Lock()
	defer r.mu.Unlock()
	if p := r.peers[id]; p != nil {
		p.nextPoll = time.Time{}
	}
}

// Refresh returns a View in which every node that answers promptly has just reported.
func (r *Roster) Refresh(ctx context.Context) *View {
	r.mu.Lock()
	r.publish()
	r.mu.Unlock()
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var polls sync.WaitGroup
	for _, m := range r.group.Live() {
		polls.Go(func() { r.poll(ctx, m) })
	}
	polls.Wait()
	return r.View()
}

// Settled returns a View once the nodes that have only just come up, this one
// included, have made their inventory, or have had a moment to.
func (r *Roster) Settled(ctx context.Context) *View {
	return r.await(ctx, func(n *Node) bool { return time.Since(n.Since) < settleFor && r.group.Up(n.ID) }, func(*View) bool { return false })
}

// Steady is Settled, and also gives a moment to the nodes that have only just
// dropped out of sight, as a busy node does now and then. It is for a caller who can't
// do without their shards, so it gives an inventory the time that it takes among so many packs.
// It waits for no more nodes once enough accepts a View, so the slowest of them need not hold the caller up.
func (r *Roster) Steady(ctx context.Context, packs uint64, enough func(*View) bool) *View {
	return r.await(ctx, func(n *Node) bool {
		late := time.Since(n.Since) - settleFor
		return late < 0 || n.Up && late < time.Duration(packs)*inventoryPerPack
	}, enough)
}

// AwaitOwnInventory returns once this node's old shards count, or after the limit.
func (r *Roster) AwaitOwnInventory(ctx context.Context, limit time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	r.await(ctx, func(n *Node) bool { return n.ID == r.group.Self().ID }, func(*View) bool { return false })
}

func (r *Roster) await(ctx context.Context, expected func(*Node) bool, enough func(*View) bool) *View {
	for counting := -1; ; {
		v := r.View()
		awaited := v.Where(func(n *Node) bool { return !n.Counts(0) && expected(n) })
		if len(v.Nodes) > 0 && len(awaited) == 0 {
			return v
		}
		before := counting // Judging a view may take milliseconds.
		counting = len(v.Where(func(n *Node) bool { return n.Counts(0) }))
		if counting > 0 && counting != before && enough(v) || !wait.Sleep(ctx, tick/10) {
			return v
		}
	}
}
