package replicate

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/mesh/schedule"
	"github.com/meshvault/meshvault/internal/mesh/wan"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// newsCalls is how many batches may be under way, so that none waits for a round trip.
	newsCalls = 32
	// newsSpacing gathers news into batches, which hold up to newsBatch bytes of offers.
	newsSpacing, newsBatch = 10 * time.Millisecond, 1 << 20
	newsTimeout            = 20 * time.Second
	// coldWindow is about what a connection that has carried little sends in its first two round
	// trips. Larger batches all go through one node, so that one connection has grown to their size.
	coldWindow = 40 << 10
	// heartbeat is how often a node with running backups says so. The reply tells it of a change of leader.
	heartbeat = time.Second
	// maxAnnounced bounds the announcements that wait for one site. They are hints, and more are dropped.
	maxAnnounced = 1 << 15
)

// outbox is what one node has yet to tell one other site.
type outbox struct {
	wake chan struct{}

	mu sync.Mutex
	announcements
	// next is the number of the first offer that it has not been sent.
	next uint64
	// last is the site's latest reply, and lastBatch the number of the batch that drew it.
	last               newsReply
	batches, lastBatch int
}

// announce tells the members in reach, but for their origin, of segments that this site fetches. It never waits.
func (r *Replicator) announce(origin string, a announcements) {
	for _, p := range r.Peers.all() {
		if p.site != origin {
			p.announce(a)
		}
	}
}

func (p *peer) announce(a announcements) {
	if !p.listens() {
		return
	}
	o := &p.outbox
	o.mu.Lock()
	if o.count() < maxAnnounced {
		o.Coming = append(o.Coming, a.Coming...)
		o.Held = append(o.Held, a.Held...)
		o.Ending = append(o.Ending, a.Ending...)
	}
	o.mu.Unlock()
	wait.Wake(o.wake)
}

func (a *announcements) count() int { return len(a.Coming) + len(a.Held) + len(a.Ending) }

// batch is news, with its number and that of its first offer.
type batch struct {
	news
	number int
	first  uint64
}

// take leaves out the offers of the hosts that the site does not keep. If it has no audience yet, they all wait.
func (o *outbox) take(log *offerLog, audience func() func(host string) bool) (b batch) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.batches++
	b.number, b.first = o.batches, o.next
	b.announcements, o.announcements = o.announcements, announcements{}
	if o.last.Full {
		return b
	}
	offers, next := log.read(o.next, newsBatch)
	if len(offers) > 0 {
		keeps := audience()
		if keeps == nil {
			return b
		}
		b.Offers = slices.DeleteFunc(offers, func(o offer) bool { return !keeps(o.host) })
		wait.Wake(o.wake) // There may be more.
	}
	o.next = next
	return b
}

// settle takes the reply to a batch, or nil if there was none. Offers that may be lost are sent again.
func (o *outbox) settle(b *batch, reply *newsReply) {
	o.mu.Lock()
	defer o.mu.Unlock()
	defer wait.Wake(o.wake)
	switch {
	case reply == nil && len(b.Offers) > 0:
		o.next = min(o.next, b.first)
	case reply != nil && b.number > o.lastBatch:
		if o.lastBatch > 0 && reply.Epoch != o.last.Epoch {
			o.next = 0
		}
		o.last, o.lastBatch = *reply, b.number
	}
}

// deliver sends a peer its news, through a node there that passes it to its leader.
func (r *Replicator) deliver(ctx context.Context, p *peer) {
	var wg sync.WaitGroup
	defer wg.Wait()
	calls := make(chan struct{}, newsCalls)
	for beat := time.Now(); wait.Nap(ctx, heartbeat, p.outbox.wake); {
		if !p.listens() {
			continue
		}
		b := p.outbox.take(&r.offers, func() func(string) bool { return r.audience(p.site) })
		if time.Since(beat) >= heartbeat {
			b.Running, beat = r.offers.backups(), time.Now()
		}
		if len(b.Offers)+len(b.Running)+b.count() == 0 {
			continue
		}
		if len(b.Offers) > 0 {
			r.followLimits()
			limits := *r.limits.Load()
			for i := range b.Offers {
				b.Offers[i].addressTo(p.site)
			}
			b.Node = r.Group.Self().Addr
			b.Cap = schedule.Tighter(siteCap(limits, p.site), linkCap(limits, p.site, r.site, max(len(r.Peers.all()), 1)))
		}
		calls <- struct{}{}
		wg.Go(func() {
			defer func() { <-calls }()
			p.outbox.settle(&b, r.tell(ctx, p, &b.news))
		})
		wait.Sleep(ctx, newsSpacing*time.Duration(1+len(calls)/4)) // A slow link gets fewer, larger batches.
	}
}

// tell returns nil if the news may not have arrived.
func (r *Replicator) tell(ctx context.Context, p *peer, n *news) *newsReply {
	call, cancel := context.WithTimeout(ctx, newsTimeout)
	defer cancel()
	weight := 0
	for i := range n.Offers {
		weight += n.Offers[i].weight() - len(n.Offers[i].Body)
	}
	if gateway := r.gateway(p, 0); weight > coldWindow && gateway.ID != r.Group.Self().ID {
		if reply, err := consensus.CallMember(call, r.Group, r.Client, gateway, doTell, &passedNews{Site: p.site, News: *n}); err == nil {
			return reply
		}
	}
	reply, err := wan.Call(call, p.Link, tellNews, n)
	switch {
	case err == nil:
	case rpc.CodeOf(err) == rpc.Unavailable:
		wait.Sleep(ctx, 10*newsSpacing)
	default:
		wait.Sleep(ctx, heartbeat)
	}
	return reply
}

// tellFor sends another node's news.
func (r *Replicator) tellFor(ctx context.Context, n *passedNews) (*newsReply, error) {
	p, err := r.Peers.named(n.Site)
	if err != nil {
		return nil, err
	}
	if !p.Reachable() {
		return nil, rpc.Errorf(rpc.Busy, "node %s can't reach site %s", r.Group.Self().Name, p.site)
	}
	return wan.Call(ctx, p.Link, tellNews, &n.News)
}

func (r *Replicator) receiveNews(ctx context.Context, n *news) (*newsReply, error) {
	for _, o := range n.Offers {
		if err := o.Segment.Validate(); err != nil || o.Size < 0 || o.Size > 2*maxMessage {
			return nil, rpc.Errorf(rpc.Invalid, "an offer is past the limits of a segment")
		}
	}
	ctx, cancel := context.WithTimeout(ctx, newsTimeout/4)
	defer cancel()
	return consensus.CallLeader(ctx, r.Group, r.Client, passNews, &passedNews{Site: rpc.Caller(ctx).Site, News: *n})
}
