package replicate

import (
	"context"
	"slices"

	"meshvault/internal/format/segment"
	"meshvault/internal/rpc"
	"meshvault/internal/site/consensus"
)

// The segments that go one way over a link all pass through one node at each end, its
// gateway, so that they can share one connection. Any node can be that; none keeps state for it.
//
//	holder --export--> gateway ==== WAN ====> gateway --import--> unpacker

// gatewayPlace returns the rank of the nodes that carry segments from one of the
// sorted sites to another, of which the smaller has that many nodes. It is the same
// at both ends, and differs for each link of a site: the ranks are the rounds of a
// tournament in which every site meets every other. Where there are nodes to spare,
// the way back is a return match. Rank 0 usually has the leader's work, and is left out.
func gatewayPlace(sites []string, from, to string, nodes int) int {
	i, j := slices.Index(sites, from), slices.Index(sites, to)
	rounds := len(sites) - 1 + len(sites)%2
	place := 1 + (i+j)%rounds
	if max(i, j) == rounds {
		place = 1 + 2*min(i, j)%rounds
	}
	if i > j && place+rounds < nodes {
		place += rounds
	}
	return place
}

// gateway returns the first live node from the place of the link from p on.
func (r *Replicator) gateway(p *peer, turn int) consensus.Member {
	p.mu.Lock()
	place := p.gateway + turn
	p.mu.Unlock()
	members := r.Group.Members()
	for i := range members {
		if m := members[(place+i)%len(members)]; r.Group.Up(m.ID) {
			return m
		}
	}
	return r.Group.Self()
}

// download fetches the body of s, which is the ordered segment or a part of it.
func (r *Replicator) download(ctx context.Context, o *fetchOrder, s segment.Segment) (*segmentReply, error) {
	p, err := r.peers.named(o.From.Site)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, o.Patience+probeTimeout) // The gateway should be the first to give up.
	defer cancel()
	// The first retry is made by the same gateway, which has turned from a node that failed it.
	turn := o.From.Turn / 2
	request := func(req segmentRequest) (reply *segmentReply, err error) {
		req.Effort, req.Node, req.Old = o.Effort, o.From.Node, o.Old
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
	if o.From.Ready {
		reply, err = request(segmentRequest{ID: new(s.ID())})
	}
	if !o.From.Ready || rpc.CodeOf(err) == rpc.NotFound {
		reply, err = request(segmentRequest{Segment: &s})
	}
	return reply, err
}

// importSegment is the gateway's part. It is Busy if the next node should take its place.
func (r *Replicator) importSegment(ctx context.Context, o *importOrder) (*segmentReply, error) {
	p, err := r.peers.named(o.From.Site)
	if err != nil {
		return nil, err
	}
	if !p.reachable() {
		return nil, rpc.Errorf(rpc.Busy, "node %s can't reach site %s", r.Group.Self().Name, p.site)
	}
	reply, err := ask(ctx, p, 0, o.Size, o.Patience, getSegment, &o.Request)
	if err == nil {
		p.data.learn(reply.Reach)
		reply.Idle = reply.Idle && !p.data.several() // One of several connections says little of the link.
	}
	return reply, err
}

// export answers another site's request with the help of the node that announced
// the segment. If none did, its ID picks one, so that all sites share one encoding.
func (r *Replicator) export(ctx context.Context, req *segmentRequest) (reply *segmentReply, err error) {
	live, holder := r.Group.Live(), r.Group.Self()
	if i := slices.IndexFunc(live, func(m consensus.Member) bool { return m.Addr == req.Node }); i >= 0 {
		holder = live[i]
	} else if req.Segment != nil {
		holder = r.anyNode(spreadOf(req.Segment.ID()))
	}
	here := holder.ID == r.Group.Self().ID
	if !here {
		reply, err = consensus.CallMember(ctx, r.Group, r.Client, holder, doExport, req)
	}
	if here || err != nil && rpc.CodeOf(err) != rpc.NotFound && ctx.Err() == nil {
		reply, err = r.serveSegment(ctx, req)
	}
	if err != nil {
		if _, led := r.Group.Leader(); !led && req.Segment != nil { // Another node may well have what this one can't find.
			err = rpc.Errorf(rpc.Unavailable, "the node is out of touch with site %s: %w", r.site, err)
		}
		return nil, err
	}
	if req.Old {
		rpc.Yield(ctx)
	}
	reply.Reach, reply.Idle = r.reach, rpc.Idle(ctx)
	return reply, nil
}
