// Package client calls a site as a whole. It spreads calls over the site's
// nodes and works around those that are dead, paused or catching up.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
)

// ErrUnreachable is wrapped by the error of a call that no node could serve.
var ErrUnreachable = errors.New("unreachable")

// ErrCrowded is wrapped as well if the site doesn't serve although none of its
// nodes seems dead. They may be frozen, but a crowd looks just the same.
var ErrCrowded = errors.New("its nodes take connections, so it may be overloaded")

const (
	// pingTimeout ends a ping on a connection that is dead without having been closed.
	pingTimeout = 10 * time.Second
	// A call has starvedFactor times the patience while the site's replies to other calls keep arriving.
	starvedFactor = 20
	// A silence that passed makes the client more patient for lagMemory, by at most twice maxLag.
	lagMemory, maxLag = time.Minute, 5 * time.Second
)

// Timing holds the client's timeouts. They affect only how long a fault costs.
type Timing struct {
	// Check is how often the node behind an unanswered call is checked for signs of life.
	Check time.Duration
	// Stall is how long it may give none, on a quick line, before another node is tried as well.
	Stall time.Duration
	// Avoid is how long a node that failed is avoided before it is pinged again.
	Avoid time.Duration
	// FirstContact is how long to try a site that has accepted no connection.
	FirstContact time.Duration
	// Outage is how long to try one whose nodes say that they can't serve, or have
	// all gone. It covers an election.
	Outage time.Duration
	// Silence is how long to try one from which nothing comes, while another site answers.
	Silence time.Duration
	// Patience is how long to try any other, which covers a restart or a crowd.
	Patience time.Duration
}

// DefaultTiming makes a paused node cost about a second.
func DefaultTiming() Timing {
	return Timing{
		Check: 100 * time.Millisecond, Stall: time.Second, Avoid: 2 * time.Second,
		FirstContact: 5 * time.Second, Outage: 4 * time.Second, Silence: 6 * time.Second, Patience: 30 * time.Second,
	}
}

// LastResort returns the timing for a host with nowhere else to go. A site that is
// restarting, or that thousands of hosts are dialling, is then worth the wait.
func (t Timing) LastResort() Timing {
	t.FirstContact, t.Outage = t.Patience, t.Patience
	return t
}

// Site is a connection to one site. It is safe for concurrent use.
type Site struct {
	// Name is the site's name.
	Name string
	// Timing may be changed before the first call.
	Timing Timing
	// Fallbacks may be set before the first call. They are the sites that the caller would try
	// next. If one of them accepts connections while this one does not, calls fail early.
	Fallbacks []*Site
	// Others may be set before the first call. They are all the caller's other sites, of which one must answer before this one counts as silent.
	Others []*Site

	rpc *rpc.Client
	// unsettled has the addresses that gave no answer to a change which another node has answered.
	unsettled sync.Map
	widened   atomic.Bool
	// listedUnsettled is what ListedUnsettled returns.
	listedUnsettled atomic.Bool

	mu    sync.Mutex
	nodes []*node
	// live is what SetLive was last given.
	live []string
	// mesh is what SetMesh was last given.
	mesh []api.SiteNodes
	// turn is the node at which the next choice starts looking.
	turn int
	// answered is set once any node has replied to anything.
	answered bool
	// lastReady is when a node last served a call or said that it could.
	lastReady time.Time
	// lastAsked is when a node was last pinged on behalf of another site.
	lastAsked time.Time
	// lag is the longest that a node has lately been silent and then gone on, and lagSeen is when.
	lag     time.Duration
	lagSeen time.Time
	// quiet is the latest time in which calls went unanswered.
	quiet quiet
	// rate is the highest at which a large request has crossed the line, of so many.
	rate     uint64
	measured int
}

// node is what the client believes about one node. Site.mu guards it.
type node struct {
	addr string
	// calls counts the calls in flight.
	calls int
	// failed is when the node last let a call or a ping down, and is zero if
	// it has served one since.
	failed time.Time
	// refused means that the last ping failed, and not merely by running out of time at a site that is there.
	refused bool
	// dead means that it did not even take the connection, which no crowd explains.
	dead bool
	// problem is set if the last ping's reply was that the node can't serve.
	problem error
	// retired means that it has said that it is not to be used, which a site's old machines do.
	retired bool
	// pinging says that a ping is in flight.
	pinging bool
}

// New returns a connection to the site with the given nodes, which must not be
// empty. It dials nothing until the first call.
func New(name string, c *rpc.Client, addrs []string) *Site {
	s := &Site{Name: name, Timing: DefaultTiming(), rpc: c}
	for _, addr := range addrs {
		s.nodes = append(s.nodes, &node{addr: addr})
	}
	// Hosts that start together must not all choose the same node.
	s.turn = int(time.Now().UnixMicro() % int64(len(addrs)))
	return s
}

// Nodes returns the addresses of the site's nodes, as far as they are known.
func (s *Site) Nodes() (addrs []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range s.nodes {
		addrs = append(addrs, n.addr)
	}
	return addrs
}

// LastServed returns when a node last served a call or said that it could.
func (s *Site) LastServed() time.Time {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.lastReady
}

// Live returns the site's own list of its live nodes, if it has given one.
func (s *Site) Live() []string {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.live
}

// Mesh returns the site's own list of the mesh's sites, if it has given one.
func (s *Site) Mesh() []api.SiteNodes {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mesh
}

// SetMesh takes note of the site's own list of the mesh's sites, which may have grown since the profile was written.
func (s *Site) SetMesh(sites []api.SiteNodes) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(sites) > 0 {
		s.mesh = sites
	}
}

// SetLive takes note of the site's own list of its live nodes, which may have
// changed since the profile was written. Nodes that are not on it are avoided.
func (s *Site) SetLive(addrs []string) {
	if len(addrs) == 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.live = slices.Clone(addrs)
	for _, n := range s.nodes {
		if !slices.Contains(addrs, n.addr) && n.failed.IsZero() {
			n.failed = time.Now()
		}
	}
	for _, addr := range addrs {
		if !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.addr == addr }) {
			s.nodes = append(s.nodes, &node{addr: addr})
		}
	}
}

// Avoided returns the nodes that have let the client down. That says something of them only if another has served it.
func (s *Site) Avoided() (addrs []string, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range s.nodes {
		if !n.failed.IsZero() {
			addrs = append(addrs, n.addr)
		}
	}
	return addrs, !s.lastReady.IsZero() && len(addrs) < len(s.nodes)
}

// Avoid makes some nodes the last choice until they answer a ping, which the first call sends.
func (s *Site) Avoid(addrs []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, n := range s.nodes {
		if slices.Contains(addrs, n.addr) {
			n.failed = time.Now().Add(-2 * s.Timing.Avoid)
		}
	}
}

// pick returns the best node that is not busy, or nil, and counts a call on
// it. Of the healthy nodes the preferred is best, and then the least loaded. After them comes the one that failed longest ago.
func (s *Site) pick(preferred string, busy func(*node) bool) *node {
	s.mu.Lock()
	defer s.mu.Unlock()
	var best *node
	for i := range s.nodes {
		n := s.nodes[(s.turn+i)%len(s.nodes)]
		if !n.failed.IsZero() && time.Since(n.failed) > s.Timing.Avoid && !s.queuing() {
			s.ping(n)
		}
		if busy != nil && busy(n) {
			continue
		}
		if best == nil || n.isBetter(best, preferred) {
			best = n
		}
	}
	if best != nil {
		best.calls++
	}
	return best
}

func (n *node) isBetter(other *node, preferred string) bool {
	if n.retired != other.retired {
		return other.retired
	}
	if !n.failed.Equal(other.failed) {
		return n.failed.Before(other.failed)
	}
	return n.addr == preferred || other.addr != preferred && n.calls < other.calls
}

// noteRetired makes n the last choice.
func (s *Site) noteRetired(n *node) {
	s.served(n)
	s.mu.Lock()
	defer s.mu.Unlock()
	n.retired = true
}

// release ends a call that pick counted.
func (s *Site) release(n *node) {
	s.mu.Lock()
	defer s.mu.Unlock()
	n.calls--
}

// served notes that n answered a call.
func (s *Site) served(n *node) {
	s.mu.Lock()
	defer s.mu.Unlock()
	n.failed, n.refused, n.dead, n.problem = time.Time{}, false, false, nil
	s.answered, s.lastReady = true, time.Now()
}

// saidUnready reports whether n has failed since that time, and its last word was that it can't serve.
func (s *Site) saidUnready(n *node, since time.Time) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return n.problem != nil && n.failed.After(since)
}

// queuing reports whether the site has accepted a connection but never answered.
// Every further connection then lengthens the queue that this host may be in.
func (s *Site) queuing() bool { return !s.answered && s.rpc.Connected() }

// stall returns how long n may be silent before another node is tried as well. On a long
// or full line all nodes seem slow, and a second attempt would only add to the queue.
func (s *Site) stall(n *node) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	limit := s.Timing.Stall
	for _, other := range s.nodes {
		if s.queuing() && other.calls > 0 && !other.failed.IsZero() {
			limit = min(5*limit, s.Timing.Patience)
		}
	}
	return limit + s.allowance() + 4*s.rpc.RoundTrip(n.addr)
}

// allowance returns the extra patience that silences which passed have earned. The caller holds s.mu.
func (s *Site) allowance() time.Duration {
	if time.Since(s.lagSeen) < lagMemory {
		return 2 * s.lag
	}
	return 0
}

// noteSilence notes that a node went on with a call after that long without a sign of life.
func (s *Site) noteSilence(silence time.Duration) {
	lag := min(silence-rpc.Heartbeat, maxLag)
	s.mu.Lock()
	defer s.mu.Unlock()
	if lag > s.lag || lag > 0 && time.Since(s.lagSeen) >= lagMemory {
		s.lag, s.lagSeen = lag, time.Now()
	}
}

// suspect notes that n let a call down. If the site has never answered it pings
// every node, so that finding a live one or giving up takes one wait, not one each.
func (s *Site) suspect(n *node, failed bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	n.failed = time.Now()
	if !s.answered && (failed || !s.queuing()) {
		for _, other := range s.nodes {
			if !other.refused && other.calls == 0 {
				s.ping(other)
			}
		}
	} else if s.queuing() {
		s.scout()
	}
}

// scout is for a site whose nodes take connections, and have yet to answer. Its silent nodes may be one paused rack,
// so the next choice is a random one. From the second on, two more are pinged. Pinging all would swell a crowd. The caller holds s.mu.
func (s *Site) scout() {
	const scouts = 2
	s.turn = rand.N(len(s.nodes))
	var untried []*node
	silent := 0
	for _, n := range slices.Concat(s.nodes[s.turn:], s.nodes[:s.turn]) {
		switch {
		case n.calls > 0 && !n.failed.IsZero():
			silent++
		case n.calls == 0 && n.failed.IsZero():
			untried = append(untried, n)
		}
	}
	for i := 1; silent >= 2 && i <= scouts && i < len(untried); i++ { // The call itself goes to the first.
		s.ping(untried[i])
	}
}

// hopeless reports whether a call that has been in trouble for so long should
// end, and why: what a node says is wrong, or else the call's last failure.
func (s *Site) hopeless(timing Timing, trouble time.Duration, last error) (end bool, problem error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	allGone, anyGone := true, false
	for _, n := range s.nodes {
		allGone, anyGone, problem = allGone && n.refused, anyGone || n.dead, cmp.Or(problem, n.problem)
		if trouble > timing.Outage/2 && (!s.queuing() || n.calls == 0 && !n.failed.IsZero()) {
			s.ping(n) // The verdict needs every node's word.
		}
	}
	limit := timing.Patience
	switch {
	case !s.answered && allGone:
		return true, last
	case !s.answered && !s.rpc.Connected():
		limit = timing.FirstContact
	case (allGone || problem != nil) && time.Since(s.lastReady) > timing.Outage:
		limit = min(limit, timing.Outage)
	case problem == nil && time.Since(s.latest(s.rpc.Flowed)) < timing.Patience/2: // Other calls' replies fill the line, and starve this one.
		limit = starvedFactor * timing.Patience
	}
	// The pause between two refusals is no silence, and must not hide their reason.
	if s.takesNoConnection() && time.Since(s.quiet.since) >= timing.Silence/2 && problem == nil && s.answered && !refusesConnections(last) {
		problem = s.quiet.reason(false)
	}
	switch {
	case anyGone || !s.rpc.Connected():
		problem = cmp.Or(problem, last)
	case problem == nil:
		problem = fmt.Errorf("%w; %w", last, ErrCrowded)
	default:
		problem = fmt.Errorf("%w%.0w", problem, ErrCrowded) // It is worth another try, but a known reason needs no guess beside it.
	}
	return trouble > limit, problem
}

// ping finds out in the background how n is. The caller holds s.mu.
func (s *Site) ping(n *node) {
	if n.pinging {
		return
	}
	n.pinging = true
	go func() {
		ctx, cancel := context.WithTimeout(context.Background(), pingTimeout)
		defer cancel()
		resp, err := api.Ping.Call(ctx, s.rpc, n.addr, &rpc.Empty{})
		replied := err == nil || rpc.CodeOf(err) != rpc.Unavailable && ctx.Err() == nil

		s.mu.Lock()
		defer s.mu.Unlock()
		n.pinging, n.failed, n.problem = false, time.Now(), nil
		n.refused = !replied && (ctx.Err() == nil || !s.rpc.Connected())
		n.dead = !replied && (refusesConnections(err) || s.rpc.RoundTrip(n.addr) == 0 || errors.Is(err, rpc.ErrVersion))
		if replied && (err != nil || resp.Ready) {
			n.failed, s.lastReady = time.Time{}, time.Now()
		} else if replied {
			n.problem = rpc.Errorf(rpc.Unavailable, "node %s cannot serve: %s", n.addr, resp.Problem)
		}
		s.answered = s.answered || replied
	}()
}

// refusesConnections reports whether a call failed because nothing listens at the address.
func refusesConnections(err error) bool {
	dial, isNet := errors.AsType[*net.OpError](err)
	return isNet && dial.Op == "dial" && !dial.Timeout()
}
