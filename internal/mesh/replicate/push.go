package replicate

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/mesh/schedule"
	"github.com/meshvault/meshvault/internal/mesh/wan"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/wait"
)

// While a link is idle, a new segment is pushed: its body leaves with its offer, a round trip before
// it could be asked for. The receiving gateway keeps long polls waiting at the sending one, each
// with a ticket. A push is the reply to one of them, and its offer names the ticket. The receiving
// site then fetches the segment as any other, but finds its body at the gateway.
//
// A push that is lost costs only a request. journal/push.md has the options and their figures.
const (
	// pushLanes is the number of polls on a link, and so of pushes on their way.
	pushLanes = 48
	// A link takes pushes while it has less than a round trip's work waiting, and less than pushTrips on its way.
	// Behind more, a relay would be as quick.
	pushTrips = 2.5
	// longestQueue bounds what a sender believes a link to have waiting, since it may be faster than was said.
	longestQueue = 2 * time.Second
	// A body that nobody has fetched within pushLife is dropped.
	pushLife = 2 * time.Second
	// pushPause is how long a link takes no pushes after the receiving site has said so.
	pushPause = time.Second
	// A node asks at most pushSearch others for a link's polls, and then none for pushRest.
	pushSearch, pushRest = 8, time.Second
	// pushTimeout bounds how long a silent gateway holds up an offer.
	pushTimeout = 500 * time.Millisecond
	// Of an upload with bulkParts segments, whole chunks are pushed to one site each, so that the sites have some to trade.
	bulkParts = 7
	// Chunks that might travel as fewer bytes after their commit are pushed only if their upload has less than a
	// segment of them, and they take the link for under a part in laterShare of the round trip that a push saves.
	laterShare = 2
	// The link may have slowed since its rate was told. So at most a segment of such chunks is on its way, and nothing more
	// is pushed while a push is overdue: unconfirmed overdueTrips and overdueSlack after it should have left, and for up to overdueFor.
	overdueTrips, overdueSlack, overdueFor = 2, 200 * time.Millisecond, 10 * time.Second
)

var (
	pollPush = rpc.Method[pushPoll, segmentReply]{Path: "/v1/mesh/push", Allow: rpc.MeshNodes, Serial: true, Lends: true}
	doPush   = rpc.Method[pushOrder, pushResult]{Path: "/v1/replicate/push", Allow: rpc.SiteNodes, Prompt: true}
)

// ticket names a poll. Zero is none.
type ticket uint64

// pushPoll also says that the last push of its lane has arrived.
type pushPoll struct {
	Lane   uint8  `cbor:"1,keyasint,omitzero"`
	Ticket ticket `cbor:"2,keyasint,omitzero"`
	// Rate is that of the site's latest segmentRequest.
	Rate int64 `cbor:"3,keyasint,omitzero"`
}

type pushOrder struct {
	Site    string
	Request segmentRequest
	Size    int
	// Later, if the segment is one that a site may defer, is the size of all such in its upload.
	Later int `cbor:",omitempty"`
}

// pushResult has a Ticket, or else says for how long there will be none. It is empty if the node has no polls.
type pushResult struct {
	Ticket ticket
	Wait   time.Duration
}

// pushSender is the sending gateway's side of a link.
type pushSender struct {
	mu    sync.Mutex
	lanes [pushLanes]pushLane
	// rate is what the other site last allowed, and refused is when it last allowed none.
	rate    int64
	refused time.Time
	// free is when the link should have sent all that it was given.
	free time.Time
}

type pushLane struct {
	ticket ticket
	// orders is nil unless a poll waits. sent is the size of the push that has not been confirmed.
	orders chan *segmentRequest
	sent   int
	// due is when that push is overdue, and later says that a site might have deferred it.
	due   time.Time
	later bool
}

// served notes a reply that is about to be sent.
func (s *pushSender) served(now time.Time, req *segmentRequest, reply *segmentReply) {
	if req.pushed {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.allow(now, req.PushRate)
	for _, part := range reply.Parts {
		s.queue(now, len(part))
	}
}

func (s *pushSender) allow(now time.Time, rate int64) {
	if rate > 0 {
		s.rate = rate
	} else {
		s.refused = now
	}
}

func (s *pushSender) queue(now time.Time, size int) {
	s.free = now.Add(min(max(s.free.Sub(now), 0)+schedule.TimeFor(int64(size), float64(s.rate)), longestQueue))
}

// accept gives a segment to a waiting poll if the link has room for it.
func (s *pushSender) accept(now time.Time, trip time.Duration, o *pushOrder) pushResult {
	s.mu.Lock()
	defer s.mu.Unlock()
	var open *pushLane
	sent, later, overdue := 0, 0, false
	for i := range s.lanes {
		lane := &s.lanes[i]
		sent += lane.sent
		if lane.orders != nil {
			open = lane
		}
		if late := now.Sub(lane.due); late < overdueFor {
			overdue = overdue || late > 0
			if lane.later {
				later += lane.sent
			}
		}
	}
	switch queued := s.free.Sub(now); {
	case s.rate == 0 || open == nil && queued < -trip:
		return pushResult{}
	case schedule.TimeFor(int64(o.Later), float64(s.rate)) > trip/laterShare, o.Later > 0 && later+o.Size > segmentSize:
		return pushResult{Wait: time.Nanosecond}
	case now.Sub(s.refused) < pushPause:
		return pushResult{Wait: pushPause - now.Sub(s.refused)}
	case open == nil || overdue || queued > trip || float64(sent) > pushTrips*trip.Seconds()*float64(s.rate):
		return pushResult{Wait: max(queued-trip, time.Millisecond)}
	}
	s.queue(now, o.Size)
	open.orders <- &o.Request
	open.orders, open.sent = nil, o.Size
	open.due, open.later = s.free.Add(overdueTrips*trip+overdueSlack), o.Later > 0
	return pushResult{Ticket: open.ticket}
}

// await returns the next segment for a poll, or nil if that has been ended or replaced.
func (s *pushSender) await(ctx context.Context, poll *pushPoll) *segmentRequest {
	orders, lane := make(chan *segmentRequest, 1), &s.lanes[poll.Lane%pushLanes]
	s.mu.Lock()
	if lane.orders != nil {
		close(lane.orders)
	}
	*lane = pushLane{ticket: poll.Ticket, orders: orders}
	s.allow(time.Now(), poll.Rate)
	s.mu.Unlock()
	select {
	case req := <-orders:
		return req
	case <-ctx.Done():
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if lane.orders == orders {
		lane.orders = nil
	}
	return nil
}

func (r *Replicator) servePoll(ctx context.Context, poll *pushPoll) (*segmentReply, error) {
	p, err := r.Peers.named(rpc.Caller(ctx).Site)
	if err != nil {
		return nil, err
	}
	began := time.Now()
	req := p.pushSender.await(ctx, poll)
	if req == nil {
		return nil, rpc.Errorf(rpc.Busy, "the poll has been replaced")
	}
	req.pushed = true
	reply, err := r.export(ctx, req)
	if err == nil {
		reply.Work = time.Since(began)
	}
	return reply, err
}

func (r *Replicator) acceptPush(_ context.Context, o *pushOrder) (*pushResult, error) {
	p, err := r.Peers.named(o.Site)
	if err != nil {
		return nil, err
	}
	return new(p.pushSender.accept(time.Now(), p.RoundTrip(), o)), nil
}

// pushRoute is what a node remembers of where a link's polls wait.
type pushRoute struct {
	rank atomic.Int64
	// resume is in Unix nanoseconds.
	resume atomic.Int64
}

// push sends the body of an offer, which this node has at hand, to the sites whose links are idle.
// It returns their tickets. parts are the segments of its upload.
func (r *Replicator) push(ctx context.Context, o *offer, parts []uploadPart) (tickets map[string]ticket) {
	later := 0
	for _, part := range parts {
		if o.Later && part.later {
			later += part.Size
		}
	}
	if !o.Ready || later >= segmentSize || len(*r.limits.Load()) > 0 || r.peerIsLinkBound() {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, pushTimeout)
	defer cancel()
	request := segmentRequest{ID: new(o.Segment.ID()), Node: r.Group.Self().Addr}
	peers := slices.DeleteFunc(r.Peers.all(), func(p *peer) bool { return !p.listens() || !r.isOffered(p.site, o.host) })
	rand.Shuffle(len(peers), func(i, j int) { peers[i], peers[j] = peers[j], peers[i] })
	tickets = map[string]ticket{}
	for _, p := range peers {
		t := r.pushTo(ctx, p, &pushOrder{Site: p.site, Request: request, Size: o.Size, Later: later})
		if t == 0 {
			continue
		}
		tickets[p.site] = t
		if len(parts) >= bulkParts && len(o.Segment.Bases) == 0 {
			break
		}
	}
	return tickets
}

// addressTo fills in what a site should know of an offer's pushes.
func (o *offer) addressTo(site string) {
	o.Ticket = o.tickets[site]
	if o.Ticket == 0 {
		o.PushedTo = slices.Sorted(maps.Keys(o.tickets))
	}
}

func (r *Replicator) pushTo(ctx context.Context, p *peer, o *pushOrder) ticket {
	route := &p.pushRoute
	if time.Now().UnixNano() < route.resume.Load() {
		return 0
	}
	live, result := r.Group.Current(), &pushResult{Wait: pushRest}
	for rank, tries := route.rank.Load(), min(len(live), pushSearch); tries > 0 && ctx.Err() == nil; rank, tries = rank+1, tries-1 {
		route.rank.Store(rank)
		if got, err := consensus.CallMember(ctx, r.Group, r.Client, live[rank%int64(len(live))], doPush, o); err == nil && *got != (pushResult{}) {
			result = got
			break
		}
	}
	route.resume.Store(time.Now().Add(result.Wait).UnixNano())
	return result.Ticket
}

// pushReceiver is the receiving gateway's side of a link.
type pushReceiver struct {
	// rate is the latest importOrder's, and wanted says that the rate is not zero.
	rate   atomic.Int64
	wanted chan struct{}
	// polls has an openPoll for each ticket.
	polls sync.Map
}

// openPoll yields its body to one taker. The channel is closed when there will be none.
type openPoll struct {
	arrival chan pushedBody
	cancel  context.CancelFunc
}

// pushedBody is the reply to a poll, and the time that the two spent on the link.
type pushedBody struct {
	*segmentReply
	onLink time.Duration
}

// take returns the body that has been pushed for an order, or nil if it must be asked for.
func (in *pushReceiver) take(ctx context.Context, o *importOrder) *segmentReply {
	in.rate.Store(o.From.PushRate)
	if o.From.PushRate > 0 {
		wait.Wake(in.wanted)
	}
	if found, ok := in.polls.Load(o.From.Ticket); ok {
		poll, began := found.(openPoll), time.Now()
		select {
		case pushed, ok := <-poll.arrival:
			if ok { // The caller takes the rest of its wait for the time on the link.
				pushed.Work = time.Since(began) - pushed.onLink
			}
			return pushed.segmentReply
		case <-ctx.Done():
			poll.cancel() // It has been recalled, and may not have left yet.
		}
	}
	return nil
}

// receivePushes keeps polls waiting at the peer, from when this node first serves as its gateway. A lane that
// ends is opened again by the next fetch that allows pushes, so a site that is away or full gets few.
func (p *peer) receivePushes(ctx context.Context) {
	var lanes sync.WaitGroup
	defer lanes.Wait()
	var open [pushLanes]atomic.Bool
	for {
		select {
		case <-ctx.Done():
			return
		case <-p.pushReceiver.wanted:
		}
		for lane := range uint8(pushLanes) {
			if open[lane].CompareAndSwap(false, true) {
				lanes.Go(func() {
					defer open[lane].Store(false)
					for taken := true; taken; {
						taken = p.poll(ctx, lane)
					}
				})
			}
		}
	}
}

// poll waits for one push, and keeps it until it is taken. So a site that can't keep up gets no more.
func (p *peer) poll(ctx context.Context, lane uint8) (taken bool) {
	in, t, arrival, began := &p.pushReceiver, ticket(rand.Uint64()|1), make(chan pushedBody), time.Now()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	in.polls.Store(t, openPoll{arrival, cancel})
	defer in.polls.Delete(t)
	defer close(arrival)
	reply, err := wan.Await(ctx, p.Link, pollPush, &pushPoll{Lane: lane, Ticket: t, Rate: in.rate.Load()})
	if err != nil {
		return false
	}
	drift := reply.Work / 10_000 // between two machines' clocks, while the poll waited
	select {
	case arrival <- pushedBody{reply, max(time.Since(began)-reply.Work+drift, p.RoundTrip())}:
		return true
	case <-time.After(pushLife):
	case <-ctx.Done():
	}
	return false
}

// pushRate returns the rate at which a site may push, or zero if this one has no room, its links' bytes
// are dear, or it has just been pushed what it had. It needs the director's mutex.
func (d *director) pushRate(site string) int64 {
	if d.full || d.effort.level.Has(segment.Strong) || time.Since(d.pushWasted) < pushPause {
		return 0
	}
	link := d.queue.Link(site).Stats()
	return int64(min(link.Rate, link.Speed)) // Until the link has shown a rate, that is none.
}
