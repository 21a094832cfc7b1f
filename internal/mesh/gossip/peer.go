package gossip

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// redial is how often another node of an unreachable site is tried. Earlier
	// attempts carry on meanwhile, so a silent node costs no more than this.
	redial        = 250 * time.Millisecond
	redialRetired = 5 * time.Second
	dialTimeout   = 5 * time.Second

	// A request is given replyTimeout, four round trips, and time for the bytes
	// ahead of it at slowRate bytes a second. A link may be slower still, so that
	// time doubles whenever it runs out, up to maxDoublings times.
	replyTimeout = 2500 * time.Millisecond
	slowRate     = 50_000
	maxDoublings = 5
	// maxPageBytes is about what a page of a summary takes, there and back.
	maxPageBytes = 40 << 10
)

// peer runs the link to one site.
type peer struct {
	*Gossip
	name string
	link *Link
	// next is the index of the node to try next.
	next      int
	rtt       time.Duration
	doublings int
	replies   answers
	// broken is how a node that had greeted last failed to exchange records, and brokenAt when.
	broken   error
	brokenAt time.Time
	// current means that only a node which is up to date with its site will do.
	current bool
}

// route is a connection to one node.
type route struct {
	client *rpc.Client
	addr   string
}

// close drops the connection. It tries again later, since a call that was just
// cancelled may keep it busy for a moment.
func (r route) close() {
	r.client.Close()
	time.AfterFunc(time.Second, r.client.Close)
}

// result is how an exchange ended.
type result struct {
	exchange *Exchange
	route    route
	reply    *Reply
	took     time.Duration
	err      error
}

func newPeer(g *Gossip, name string) *peer {
	return &peer{Gossip: g, name: name, link: NewLink(g.config.Catalog.Site), next: rand.IntN(1 << 16)}
}

func (p *peer) run(ctx context.Context) {
	for {
		opened, ok := p.connect(ctx)
		if !ok {
			return
		}
		began := time.Now()
		p.noteAhead(opened.answer.Inquiry.Have)
		opening, err := p.exchangeSummaries(ctx, opened, p.timeout(maxPageBytes))
		if err == nil {
			err = p.converse(ctx, opened.route, opening)
		}
		if errors.Is(err, context.DeadlineExceeded) {
			p.doublings = min(p.doublings+1, maxDoublings)
		}
		p.broken, p.brokenAt = err, time.Now()
		p.missed(ctx, err)
		opened.route.close()
		wait.Sleep(ctx, redial/4-time.Since(began)) // Don't spin on a node that greets and then fails.
	}
}

func (p *peer) strained() bool { return p.config.Strained != nil && p.config.Strained(p.name) }

// timeout returns the time for a request that has so many bytes to wait for.
func (p *peer) timeout(bytes int) time.Duration {
	reply := replyTimeout
	if p.strained() {
		reply *= strainFactor
	}
	return reply + 4*p.rtt + (time.Duration(bytes)*time.Second/slowRate)<<p.doublings
}

// pull fetches one batch of what this site lacks, and reports whether the peer answered.
func (p *peer) pull(ctx context.Context) bool {
	opened, ok := p.connect(ctx)
	if !ok {
		return false
	}
	defer opened.route.close()
	if _, err := p.exchangeSummaries(ctx, opened, p.timeout(maxPageBytes)); err == nil {
		p.pullBatch(ctx, opened.route)
	}
	return true
}

// connect returns the greeting of the first of the site's nodes that answers.
// Each attempt has a fresh connection, so that a healed link is in use within
// redial, however far TCP has backed off on the old one.
func (p *peer) connect(ctx context.Context) (greeting, bool) {
	ctx, cancel := context.WithCancel(ctx)
	var attempts sync.WaitGroup
	defer attempts.Wait()
	defer cancel()

	results, pace := make(chan greeting), time.NewTimer(0)
	defer pace.Stop()
	underWay, patience := map[route]bool{}, dialTimeout
	for tried, quick := 0, 0; ; {
		select {
		case <-ctx.Done():
			return greeting{}, false
		case opened := <-results:
			if opened.err == nil {
				return opened, true
			}
			delete(underWay, opened.route)
			if opened.route.client.Connected() && errors.Is(opened.err, context.DeadlineExceeded) {
				patience = min(2*patience, dialTimeout<<maxDoublings) // The link works, and may be very slow.
			}
			p.missed(ctx, opened.err)
			if tried < quick {
				pace.Reset(0) // One dead node says nothing of the next.
			}
		case <-pace.C:
			site := p.site(p.name)
			pace.Reset(untilRedial(underWay))
			if site.Retired && tried >= len(site.Nodes) {
				pace.Reset(redialRetired)
			}
			if len(site.Nodes) == 0 {
				continue
			}
			quick = len(site.Nodes)
			if tried >= quick {
				site.Nodes = p.config.Catalog.Mesh.WithConfigured(site)
			}
			tried, p.next = tried+1, p.next+1
			options := rpc.Options{Site: p.name, WAN: true, Local: p.config.Mux}
			way := route{rpc.NewClient(p.config.Creds, options), site.Nodes[p.next%len(site.Nodes)]}
			timeout := patience
			underWay[way] = true
			attempts.Go(func() { p.dial(ctx, way, timeout, results) })
		}
	}
}

// untilRedial returns the time until the next attempt. That is longer while others are
// in their handshakes, since four of those a second are all that a slow link carries.
func untilRedial(underWay map[route]bool) time.Duration {
	pause := redial
	for way := range underWay {
		if way.client.Connected() {
			pause = min(4*pause, dialTimeout/2)
		}
	}
	return pause
}

func (p *peer) dial(ctx context.Context, way route, timeout time.Duration, results chan<- greeting) {
	opened := p.greet(ctx, way, timeout)
	select {
	case results <- opened:
		if opened.err == nil {
			return
		}
	case <-ctx.Done():
	}
	way.close()
}

func call(ctx context.Context, way route, x *Exchange, timeout time.Duration) result {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	began := time.Now()
	reply, err := exchangeMethod.Call(ctx, way.client, way.addr, &x.Request)
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("node %s did not answer: %w", way.addr, ctx.Err())
	}
	return result{exchange: x, route: way, reply: reply, took: time.Since(began), err: err}
}

// errNewLog ends a conversation, so that the next one begins with summaries.
var errNewLog = errors.New("the site has restarted")

// errNoLeader ends a conversation, so that the next one is with another node if there is one.
var errNoLeader = errors.New("the node has no leader")

// converse sends whatever the link has to say, until a request fails. While a
// site is rebuilding or refuses records, it also keeps the summaries fresh, so
// that a new revocation need not wait behind the history.
func (p *peer) converse(ctx context.Context, way route, opening handshake) error {
	ctx, cancel := context.WithCancel(ctx)
	results, outstanding := make(chan result, maxInFlight), 0
	var refreshing sync.WaitGroup
	defer refreshing.Wait()
	defer func() {
		for cancel(); outstanding > 0; outstanding-- {
			p.link.Failed((<-results).exchange)
		}
	}()
	stale := make(chan struct{}, 1)
	patience := p.timeout(maxBytesInFlight + maxPageBytes)
	refreshing.Go(func() { p.refresh(ctx, way, opening.rebuilding, stale, patience) })

	wake := time.NewTimer(0)
	defer wake.Stop()
	for {
		changed := p.config.Group.Changed()
		var x *Exchange
		var wait time.Duration
		p.config.Group.Look(func(r kv.Reader) {
			x, wait = p.nextExchange(r, time.Now())
			// Nobody calls superseded machines, so nobody else would see that they need a summary.
			if ledger.Superseded(r) && rebuild.IsReplaying(r) && len(stale) == 0 {
				stale <- struct{}{}
			}
		})
		if x != nil {
			p.awaitDisks(ctx, &x.Request.Batch)
			outstanding++
			timeout := p.timeout(x.Bytes)
			if x.Request.Pull != nil {
				timeout = 3 * p.timeout(x.Bytes+maxPageBytes)
			}
			go func() { results <- p.exchange(ctx, way, x, timeout) }()
			continue
		}
		wake.Reset(wait)
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-changed:
		case <-wake.C:
		case done := <-results:
			outstanding--
			if done.err == nil && done.reply.Progress.At.Log != opening.log {
				done.err = errNewLog
			}
			if done.err != nil {
				p.link.Failed(done.exchange)
				return done.err
			}
			if (done.reply.Problem != "" || done.reply.Replaying) && len(stale) == 0 {
				stale <- struct{}{}
			}
			p.heard(done)
			p.config.Group.Look(func(r kv.Reader) { p.link.Done(r, time.Now(), done.exchange, done.reply) })
			if done.reply.NoLeader && outstanding == 0 {
				return errNoLeader
			}
		}
	}
}

// nextExchange is Link.Next for a link that keeps abreast of the others.
func (p *peer) nextExchange(r kv.Reader, now time.Time) (*Exchange, time.Duration) {
	accompanied, ahead := p.convoy.note(p.name, p.link.place(now), now)
	p.link.accompanied = accompanied
	if ahead && now.Before(p.link.heldUntil) {
		return nil, spacing
	}
	return p.link.Next(r, now)
}

// refresh exchanges summaries once a heartbeat for as long as either site needs
// them, and again after each signal on stale.
func (p *peer) refresh(ctx context.Context, way route, needed bool, stale <-chan struct{}, timeout time.Duration) {
	for {
		if !needed {
			select {
			case <-stale:
			case <-ctx.Done():
				return
			}
		} else if !wait.Sleep(ctx, heartbeat) {
			return
		}
		needed = true
		if opened := p.greet(ctx, way, timeout); opened.err == nil {
			opening, err := p.exchangeSummaries(ctx, opened, timeout)
			needed = opening.rebuilding || err != nil
		}
		if !needed && !wait.Sleep(ctx, heartbeat) {
			return
		}
	}
}

// exchange sends one request, and receives any records that come back.
func (p *peer) exchange(ctx context.Context, way route, x *Exchange, timeout time.Duration) result {
	done := call(ctx, way, x, timeout)
	if done.err == nil && done.reply.Pulled != nil {
		taken, err := p.take(ctx, p.name, &Request{Batch: *done.reply.Pulled})
		if !errors.As(err, new(tooSlow)) { // That is no fault of the link, and the next pull brings the records again.
			done.err = err
		}
		done.reply.Redundant = err == nil && taken.Redundant
		if err == nil && taken.Problem != "" {
			done.reply.Problem = "its records are refused here: " + taken.Problem
		}
	}
	return done
}

// noteAhead takes what a greeting says the peer holds. The first reply may be seconds away, if its request carries a backlog.
func (p *peer) noteAhead(has record.Vector) {
	ahead := record.Vector{}
	p.config.Group.Look(func(r kv.Reader) { ahead.Merge(has.Beyond(ledger.Vector(r))) })
	if len(ahead) > 0 {
		p.updateContact(p.name, func(c *Contact, _ time.Time) {
			ahead.Merge(c.Ahead)
			c.Ahead = ahead
		})
	}
}

func (p *peer) heard(done result) {
	if len(done.exchange.Request.Batch.Steps) == 0 && done.exchange.Request.Pull == nil || p.rtt == 0 {
		p.rtt = done.took
	}
	p.relax(done)
	has := maps.Clone(p.link.confirmed)
	has.Merge(done.reply.Progress.Have)
	var ahead record.Vector
	p.config.Group.Look(func(r kv.Reader) { ahead = p.link.lacked(r, has) })
	level := p.replies.note(time.Now(), done.reply, ahead, p.hasRecords)
	p.updateContact(p.name, func(c *Contact, now time.Time) {
		if !c.Up {
			c.Up, c.Since = true, now
			p.config.Log.Info("site in contact", "peer", p.name, "node", done.route.addr)
		}
		if done.reply.Problem != "" && done.reply.Problem != c.Problem {
			p.config.Log.Error("catalog records refused", "peer", p.name, "problem", done.reply.Problem)
		}
		c.LastHeard, c.RTT, c.Ahead, c.Problem = now, p.rtt, ahead, done.reply.Problem
		c.Lacks = lead(p.link.have, has)
		c.Has, c.Unsealed, c.Uncatalogued, c.level = has, done.reply.Unsealed, done.reply.Uncatalogued, level
		if !done.reply.NoLeader {
			c.LastLed = now
		}
		c.Leaderless = now.Sub(c.LastLed) > lostAfter
		c.ClockAhead = time.Unix(done.reply.Now, 0).Sub(clock.Now()).Truncate(2 * time.Second)
		c.Ran = time.Duration(done.reply.Ran) * time.Second
	})
}

// relax takes the doublings back once the link has shown that it is not slow. They also
// come from cuts, and a link that is never idle would wait for minutes after the next.
func (p *peer) relax(done result) {
	bytes := done.exchange.Bytes
	if p.link.Idle() || bytes >= maxPageBytes/2 && done.took < 4*p.rtt+time.Duration(bytes)*time.Second/slowRate {
		p.doublings = 0
	}
}

// missed notes a failed attempt. Contact outlasts a change of node or of leader.
func (p *peer) missed(ctx context.Context, err error) {
	if ctx.Err() != nil || errors.Is(err, context.Canceled) {
		return
	}
	patience := lostAfter
	if p.strained() {
		patience = lostAfterStrain
	}
	p.updateContact(p.name, func(c *Contact, now time.Time) {
		if c.Up && now.Sub(c.LastHeard) > patience {
			c.Up, c.Since = false, c.LastHeard
			p.config.Log.Warn("site out of contact", "peer", p.name, "error", err)
		}
		switch {
		case c.Up:
		case now.Sub(p.brokenAt) < heartbeat/2: // A node that greets says more about its site than one that is dead.
			c.Problem = fmt.Sprintf("a node answers, but exchanges no records, so it may have no leader (%v)", p.broken)
		default:
			c.Problem = err.Error()
		}
	})
}
