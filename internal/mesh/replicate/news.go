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
)

// outbox holds the news that one node has for one other site.
type outbox struct {
	mu      sync.Mutex
	waiting news
	weight  int
	wake    chan struct{}
}

// tell sends news to every member in reach. It never waits.
func (r *Replicator) tell(n news) {
	weight := n.weight()
	for _, p := range r.peers.all() {
		if p.listens() {
			p.outbox.add(n, weight)
		}
	}
}

func (o *outbox) add(n news, weight int) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.weight += weight; o.weight > outboxBudget {
		o.weight -= weight
		return
	}
	o.waiting.Offers = append(o.waiting.Offers, n.Offers...)
	o.waiting.Coming = append(o.waiting.Coming, n.Coming...)
	o.waiting.Held = append(o.waiting.Held, n.Held...)
	wait.Wake(o.wake)
}

func (o *outbox) take() (n news, some bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	n, some = o.waiting, o.weight > 0
	o.waiting, o.weight = news{}, 0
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
		calls <- struct{}{}
		n, some := p.outbox.take()
		wg.Go(func() {
			defer func() { <-calls }()
			if some {
				p.send(ctx, &n)
			}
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
