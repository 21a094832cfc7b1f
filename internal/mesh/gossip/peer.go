package gossip

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"meshvault/internal/clock"
	"meshvault/internal/mesh/catalog"
	"meshvault/internal/rpc"
	"meshvault/internal/site/kv"
	"meshvault/internal/wait"
)

const (
	// redial is how often another node of an unreachable site is tried. Earlier
	// attempts carry on meanwhile, so a silent node costs no more than this.
	redial        = 250 * time.Millisecond
	redialRetired = 5 * time.Second
	dialTimeout   = 5 * time.Second

	// A request is given replyTimeout, four round trips, and time for the bytes
	// ahead of it at slowestRate bytes a second.
	replyTimeout = 2500 * time.Millisecond
	slowestRate  = 50_000
)

// peer runs the link to one site.
type peer struct {
	*Gossip
	name string
	link *Link
	// next is the index of the node to try next.
	next int
	rtt  time.Duration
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
	return &peer{Gossip: g, name: name, link: NewLink(g.config.Catalog), next: rand.IntN(1 << 16)}
}

func (p *peer) run(ctx context.Context) {
	for {
		way, ok := p.connect(ctx)
		if !ok {
			return
		}
		began := time.Now()
		p.missed(ctx, p.converse(ctx, way))
		way.close()
		wait.Sleep(ctx, redial/4-time.Since(began)) // Don't spin on a node that greets and then fails.
	}
}

// pull fetches one batch of what this site lacks, and reports whether the peer answered.
func (p *peer) pull(ctx context.Context) bool {
	way, ok := p.connect(ctx)
	if !ok {
		return false
	}
	defer way.close()
	var have catalog.Progress
	p.config.Group.Look(func(r kv.Reader) { have = p.config.Catalog.Progress(r, catalog.Cursor{}) })
	p.exchange(ctx, way, &Exchange{Request: Request{Pull: &have}}, replyTimeout)
	return true
}

// connect returns a connection to the first of the site's nodes that answers.
// Each attempt has a fresh connection, so that a healed link is in use within
// redial, however far TCP has backed off on the old one.
func (p *peer) connect(ctx context.Context) (route, bool) {
	ctx, cancel := context.WithCancel(ctx)
	var attempts sync.WaitGroup
	defer attempts.Wait()
	defer cancel()

	results, pace := make(chan result), time.NewTimer(0)
	defer pace.Stop()
	for tried, quick := 0, 0; ; {
		select {
		case <-ctx.Done():
			return route{}, false
		case greeted := <-results:
			if greeted.err == nil {
				return greeted.route, true
			}
			if p.missed(ctx, greeted.err); tried < quick {
				pace.Reset(0) // One dead node says nothing of the next.
			}
		case <-pace.C:
			site := p.site(p.name)
			if pace.Reset(redial); site.Retired && tried >= len(site.Nodes) {
				pace.Reset(redialRetired)
			}
			if len(site.Nodes) == 0 {
				continue
			}
			tried, quick, p.next = tried+1, len(site.Nodes), p.next+1
			options := rpc.Options{Site: p.name, WAN: true, Local: p.config.Mux}
			way := route{rpc.NewClient(p.config.Creds, options), site.Nodes[p.next%len(site.Nodes)]}
			attempts.Go(func() { greet(ctx, way, results) })
		}
	}
}

func greet(ctx context.Context, way route, results chan<- result) {
	greeted := call(ctx, way, &Exchange{}, dialTimeout)
	select {
	case results <- greeted:
		if greeted.err == nil {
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
	return result{exchange: x, route: way, reply: reply, took: time.Since(began), err: err}
}

// converse sends whatever the link has to say, until a request fails.
func (p *peer) converse(ctx context.Context, way route) error {
	ctx, cancel := context.WithCancel(ctx)
	results, outstanding := make(chan result, maxInFlight), 0
	defer func() {
		for cancel(); outstanding > 0; outstanding-- {
			p.link.Failed((<-results).exchange)
		}
	}()

	wake := time.NewTimer(0)
	defer wake.Stop()
	for {
		changed := p.config.Group.Changed()
		var x *Exchange
		var wait time.Duration
		p.config.Group.Look(func(r kv.Reader) { x, wait = p.link.Next(r, time.Now()) })
		if x != nil {
			outstanding++
			timeout := replyTimeout + 4*p.rtt + time.Duration(x.Bytes)*time.Second/slowestRate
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
			if outstanding--; done.err != nil {
				p.link.Failed(done.exchange)
				return done.err
			}
			p.heard(done)
			p.config.Group.Look(func(r kv.Reader) { p.link.Done(r, time.Now(), done.exchange, done.reply) })
		}
	}
}

// exchange sends one request, and receives any records that come back.
func (p *peer) exchange(ctx context.Context, way route, x *Exchange, timeout time.Duration) result {
	if x.Request.Pull != nil {
		timeout *= 3
	}
	done := call(ctx, way, x, timeout)
	if done.err == nil && done.reply.Pulled != nil {
		taken, err := p.take(ctx, *done.reply.Pulled)
		if done.err = err; err == nil && taken.Problem != "" {
			done.reply.Problem = "its records are refused here: " + taken.Problem
		}
	}
	return done
}

func (p *peer) heard(done result) {
	if len(done.exchange.Request.Batch.Steps) == 0 && done.exchange.Request.Pull == nil || p.rtt == 0 {
		p.rtt = done.took
	}
	p.updateContact(p.name, func(c *Contact, now time.Time) {
		if !c.Up {
			c.Up, c.Since = true, now
			p.config.Log.Info("site in contact", "peer", p.name, "node", done.route.addr)
		}
		if done.reply.Problem != "" && done.reply.Problem != c.Problem {
			p.config.Log.Error("catalog records refused", "peer", p.name, "problem", done.reply.Problem)
		}
		c.LastHeard, c.RTT, c.Problem = now, p.rtt, done.reply.Problem
		c.ClockAhead = time.Unix(done.reply.Now, 0).Sub(clock.Now()).Truncate(2 * time.Second)
	})
}

// missed notes a failed attempt. Contact outlasts a change of node or of leader.
func (p *peer) missed(ctx context.Context, err error) {
	if ctx.Err() != nil || errors.Is(err, context.Canceled) {
		return
	}
	p.updateContact(p.name, func(c *Contact, now time.Time) {
		if c.Up && now.Sub(c.LastHeard) > lostAfter {
			c.Up, c.Since = false, c.LastHeard
			p.config.Log.Warn("site out of contact", "peer", p.name, "error", err)
		}
		if !c.Up {
			c.Problem = err.Error()
		}
	})
}
