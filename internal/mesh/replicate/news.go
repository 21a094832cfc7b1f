package replicate

import (
	"context"
	"sync"
	"time"

	"meshvault/internal/rpc"
	"meshvault/internal/site/consensus"
	"meshvault/internal/wait"
)

const (
	// outboxBudget bounds the news waiting for one site. More is dropped, and a plan fills the gap.
	outboxBudget = maxMessage / 2
	// newsCalls is how many batches may be under way, so that none waits for a round trip.
	newsCalls = 32
	// newsSpacing gathers news into batches.
	newsSpacing = 10 * time.Millisecond
	newsTimeout = 10 * time.Second
	newsTries   = 3
	// newsKept is how long news waits for a site that is out of reach. It covers the
	// time that a heal takes to be noticed, so that backups which run then are heard.
	newsKept = 2 * time.Second
)

// outbox holds the news that one node has for one other site.
type outbox struct {
	mu      sync.Mutex
	waiting []letter // oldest first
	weight  int
	wake    chan struct{}
}

type letter struct {
	*news
	weight int
	posted time.Time
}

// tell sends news to every member. It never waits.
func (r *Replicator) tell(n news) {
	l := letter{&n, n.weight(), time.Now()}
	for _, p := range r.peers.all() {
		if !p.retired.Load() {
			p.outbox.add(l)
		}
	}
}

func (o *outbox) add(l letter) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.weight+l.weight <= outboxBudget {
		o.waiting, o.weight = append(o.waiting, l), o.weight+l.weight
	}
	wait.Wake(o.wake)
}

// forget drops what was posted before that time.
func (o *outbox) forget(before time.Time) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for len(o.waiting) > 0 && o.waiting[0].posted.Before(before) {
		o.weight -= o.waiting[0].weight
		o.waiting[0], o.waiting = letter{}, o.waiting[1:]
	}
}

func (o *outbox) take() (n news, some bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, l := range o.waiting {
		n.Offers, n.Coming, n.Held = append(n.Offers, l.Offers...), append(n.Coming, l.Coming...), append(n.Held, l.Held...)
	}
	some, o.waiting, o.weight = o.weight > 0, nil, 0
	return n, some
}

// deliver sends the outbox to the buddy, which passes it to its leader.
func (p *peer) deliver(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	calls := make(chan struct{}, newsCalls)
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.outbox.wake:
		}
		if !p.reachable() {
			p.outbox.forget(time.Now().Add(-newsKept))
			continue
		}
		calls <- struct{}{}
		n, some := p.outbox.take()
		if !some {
			<-calls
			continue
		}
		wg.Go(func() {
			defer func() { <-calls }()
			p.send(ctx, &n)
		})
		wait.Sleep(ctx, newsSpacing)
	}
}

func (p *peer) send(ctx context.Context, n *news) {
	ctx, cancel := context.WithTimeout(ctx, newsTimeout)
	defer cancel()
	for range newsTries {
		to := p.buddy(0)
		if _, err := tellNews.Call(ctx, p.control, to.addr, n); rpc.CodeOf(err) != rpc.Unavailable || ctx.Err() != nil {
			return
		}
		p.blame(to.addr)
	}
}

func (r *Replicator) receiveNews(ctx context.Context, n *news) (*rpc.Empty, error) {
	for _, o := range n.Offers {
		if err := o.Segment.Validate(); err != nil || o.Size < 0 || o.Size > 2*maxMessage {
			return nil, rpc.Errorf(rpc.Invalid, "an offer is past the limits of a segment")
		}
	}
	ctx, cancel := context.WithTimeout(ctx, newsTimeout/2)
	defer cancel()
	return consensus.CallLeader(ctx, r.Group, r.Client, passNews, &passedNews{From: rpc.Caller(ctx).Site, News: *n})
}
