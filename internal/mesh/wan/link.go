// Package wan keeps one node's connections to another site: it finds a node there
// that answers, measures the path, and paces a backlog so that others get through.
// What is fetched, and how much at once, is for its callers to decide.
package wan

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/internal/wait"
)

// Link is one node's way to another site. It is safe for concurrent use.
type Link struct {
	// ToOldMachines makes this a link to the site's old machines, and not to its present ones. Set it before Run.
	ToOldMachines bool

	// Probes, small calls and bulk have connections of their own, so that none queues behind the next.
	probes, control *rpc.Client
	bulk            *bulkConns
	pacer           *pacer
	// probeSoon says that the link is in use, and probeNow that a call has failed.
	probeSoon, probeNow chan struct{}
	// gateway says that this node has fetched bulk over the link.
	gateway  atomic.Bool
	arrivals arrivals

	mu    sync.Mutex
	nodes []string
	// rank is this node's among its own site's members. Its partner is the other
	// site's node of that rank, or as many further on as have been passed over.
	rank, passed int
	// answering lasts until a probe goes unanswered, or is refused.
	answering context.Context //nolint:containedctx // it ends the calls that wait on a silent node
	silenced  context.CancelFunc
	// lost is since when no probe has been answered. It is zero while the site is in reach.
	lost time.Time
	// refused says that the last probe to fail did so for another reason than lost packets.
	refused  bool
	path     path
	patience patience
}

// New returns the link to a site, which needs SetNodes and Run. The Mux is the node's own.
func New(creds *trust.Credentials, mux *rpc.Mux, site string) *Link {
	client := func() *rpc.Client {
		return rpc.NewClient(creds, rpc.Options{Site: site, WAN: true, Quiet: true, Local: mux})
	}
	l := &Link{
		probes: client(), control: client(), bulk: newBulkConns(client, rpc.Window()), pacer: newPacer(),
		probeSoon: make(chan struct{}, 1), probeNow: make(chan struct{}, 1),
	}
	l.answering, l.silenced = context.WithCancel(context.Background())
	return l
}

// SetNodes gives the addresses of the other site, of which there must be some, and this node's rank in its own.
func (l *Link) SetNodes(nodes []string, rank int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.nodes, l.rank = nodes, rank
}

// Run keeps the link open and measured until ctx ends. It calls answered after each probe that was.
func (l *Link) Run(ctx context.Context, answered func()) {
	var wg sync.WaitGroup
	defer l.hangUp()
	defer wg.Wait()
	wg.Go(func() { l.followQueue(ctx, &wg) })
	l.keepProbing(ctx, &wg, answered)
}

func (l *Link) hangUp() {
	l.probes.Close()
	l.control.Close()
	l.bulk.close()
}

// Reachable reports whether the site has answered lately. One dead node does not make it false.
func (l *Link) Reachable() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lost.IsZero() || time.Since(l.lost) < ProbeTimeout/2
}

// Alive is Reachable for a link on which this node's site last received anything so long ago. While
// traffic arrives, probes that were not refused were lost to it, unless that lasts for lostToTraffic.
func (l *Link) Alive(silence time.Duration) bool {
	if l.Reachable() {
		return true
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.lost.IsZero() || !l.refused && time.Since(l.lost) < lostToTraffic && silence < l.patience.timeout(time.Now())+ProbeTimeout/2
}

// Silence returns how long ago anything last arrived on the link's connections, from those addresses if some are given.
func (l *Link) Silence(from ...string) time.Duration {
	return min(l.bulk.quiet(from...), time.Since(l.control.Received(from...)), time.Since(l.probes.Received(from...)))
}

// RoundTrip returns that of the present route without its queues, or zero if it is unknown.
func (l *Link) RoundTrip() time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.path.least.roundTrip
}

// Pacer returns what a large reply to the other site must pass through. One that is no part of a backlog keeps half of a shared link.
func (l *Link) Pacer(backlog bool) rpc.Pacer { return lane{l.pacer, backlog} }

// partner is the node of the other site that this one talks to.
type partner struct {
	addr      string
	answering context.Context //nolint:containedctx // see Link.answering
}

// partner returns the present one, or the node that is turn places past it.
func (l *Link) partner(turn int) partner {
	l.mu.Lock()
	defer l.mu.Unlock()
	return partner{l.nodeAt(l.passed + turn), l.answering}
}

// nodeAt returns the node that many places past this one's rank. The caller holds l.mu.
func (l *Link) nodeAt(places int) string { return l.nodes[(l.rank+places)%len(l.nodes)] }

// blame takes the next node as partner if this one has failed a call, and has the site probed.
// It never goes back on its own, since a connection that has found its rate is worth keeping.
func (l *Link) blame(failed partner) {
	if failed.answering.Err() != nil {
		return // A probe ended the call, and has passed over the node that was at fault.
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.pass(failed.addr)
	wait.Wake(l.probeNow)
}

func (l *Link) pass(addr string) {
	if l.nodeAt(l.passed) == addr {
		l.passed++
	}
}

// firstPartner returns the node that is the partner unless some have been passed over.
func (l *Link) firstPartner() string {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.nodeAt(0)
}

// turnTo takes the node at addr as partner.
func (l *Link) turnTo(addr string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for i := 0; i < len(l.nodes) && l.nodeAt(l.passed) != addr; i++ {
		l.passed++
	}
}
