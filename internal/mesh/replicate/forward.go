package replicate

import (
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/mesh/schedule"
	"github.com/meshvault/meshvault/internal/mesh/wan"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
)

// fewNames is how many times its names a body must weigh for them to be sent along in any case.
const fewNames = 1024

// download fetches the body of s, which is the ordered segment or a part of it. A reply that is OnFound has those bases in Found.
func (r *Replicator) download(ctx context.Context, o *fetchOrder, s segment.Segment) (*segmentReply, error) {
	began := time.Now()
	reply, err := r.ask(ctx, o, s, segmentRequest{TakesFound: !o.Plain})
	if err != nil || len(reply.Found) == 0 {
		return reply, err
	}
	found, again := reply.Found, *o
	again.From.Node, again.From.Ready, again.From.Ticket = reply.Node, true, 0
	held := r.held(ctx, found)
	asking := time.Since(began)
	if reply, err = r.ask(ctx, &again, s, segmentRequest{Held: held}); err != nil {
		return nil, err
	}
	if reply.Work += asking; reply.OnFound {
		reply.Found = found
	}
	return reply, nil
}

// ask completes a request for s, and makes it.
func (r *Replicator) ask(ctx context.Context, o *fetchOrder, s segment.Segment, about segmentRequest) (*segmentReply, error) {
	p, err := r.Peers.named(o.From.Site)
	if err != nil {
		return nil, err
	}
	// The gateway should be the first to give up, and its patience begins anew with each piece of the reply.
	ctx, cancel := context.WithTimeout(ctx, 4*o.Patience)
	defer cancel()
	// The first retry is made by the same gateway, which has turned from a node that failed it.
	turn := o.From.Turn / 2
	request := func(id *segment.ID, whole *segment.Segment) (reply *segmentReply, err error) {
		req := about
		req.ID, req.Segment = id, whole
		req.Effort, req.Node, req.Old, req.Snapshot, req.Others = o.Effort, o.From.Node, o.Old, o.Snapshot, o.Others
		if o.Awaits && len(s.Spans) > 0 {
			req.Awaits = &waiter{ID: o.Segment.ID()}
		}
		if s.Zstd && req.Segment != nil {
			for _, e := range r.zstdEncoders() {
				req.Encoders = append(req.Encoders, e.ID)
			}
		}
		order := &importOrder{From: o.From, Request: req, Size: o.Size, Patience: o.Patience}
		for last := turn + len(r.Group.Members()) - 1; ; turn++ {
			if gateway := r.gateway(p, turn); gateway.ID == r.Group.Self().ID {
				reply, err = r.importSegment(ctx, order)
			} else {
				reply, err = consensus.CallMember(ctx, r.Group, r.Client, gateway, doImport, order)
			}
			if rpc.CodeOf(err) != rpc.Busy || turn >= last {
				return reply, err
			}
		}
	}
	var reply *segmentReply
	// If the body has left the holder's memory, its ID alone costs a round trip.
	byID := o.From.Ready && (len(s.Names)+len(s.Bases))*chunk.NameSize > o.Size/fewNames
	if byID {
		reply, err = request(new(s.ID()), nil)
	}
	if !byID || rpc.CodeOf(err) == rpc.NotFound {
		reply, err = request(nil, &s)
	}
	return reply, err
}

// importSegment is the gateway's part. It is Busy if the next node should take its place.
func (r *Replicator) importSegment(ctx context.Context, o *importOrder) (*segmentReply, error) {
	p, err := r.Peers.named(o.From.Site)
	if err != nil {
		return nil, err
	}
	if !p.Reachable() {
		return nil, rpc.Errorf(rpc.Busy, "node %s can't reach site %s", r.Group.Self().Name, p.site)
	}
	return wan.Watch(ctx, p.Link, schedule.StallTime(o.From.Turn), func(ctx context.Context) (*segmentReply, error) {
		if reply := p.pushReceiver.take(ctx, o); reply != nil {
			return reply, nil
		}
		o.Request.PushRate = o.From.PushRate
		return wan.Fetch(ctx, p.Link, wan.Transfer{Size: o.Size, Patience: o.Patience}, getSegment, &o.Request)
	})
}

// export answers another site's request with the help of the node that announced
// the segment. If none did, its ID picks one, so that all sites share one encoding.
func (r *Replicator) export(ctx context.Context, req *segmentRequest) (reply *segmentReply, err error) {
	if req.Snapshot != nil { // Otherwise the segment is of an offer, which only keepers get.
		if err := r.mayServe(ctx, append(req.Others, *req.Snapshot)...); err != nil {
			return nil, err
		}
	}
	live, holder, began := r.Group.Current(), r.Group.Self(), time.Now()
	if i := slices.IndexFunc(live, func(m consensus.Member) bool { return m.Addr == req.Node }); i >= 0 {
		holder = live[i]
	} else if req.Segment != nil {
		holder = r.anyNode(spreadOf(req.Segment.ID()))
	}
	if req.Site = rpc.Caller(ctx).Site; req.Awaits != nil {
		req.Awaits.Site = req.Site
	}
	here := holder.ID == r.Group.Self().ID
	if !here {
		reply, err = consensus.CallMember(ctx, r.Group, r.Client, holder, doExport, req)
	}
	if here || err != nil && rpc.CodeOf(err) != rpc.NotFound && ctx.Err() == nil {
		reply, err = r.serveSegment(ctx, req)
	}
	if rpc.CodeOf(err) == rpc.NotFound && req.Snapshot != nil && req.Others == nil { // A batch's snapshots will each be asked for alone.
		r.reportMiss(ctx, *req.Snapshot)
	}
	if err != nil {
		return nil, err
	}
	if p := r.Peers.get(rpc.Caller(ctx).Site); p != nil {
		rpc.Pace(ctx, p.Pacer(req.Old))
		p.pushSender.served(time.Now(), req, reply)
	}
	reply.Work = time.Since(began)
	return reply, nil
}
