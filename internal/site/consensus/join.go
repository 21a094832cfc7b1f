package consensus

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// joinReply is the leader's verdict. If it is all zero, the caller is running
// in a group that has moved on, and must start over.
type joinReply struct {
	Epoch             epoch // the epoch that the caller's run is a member of
	Diverged, Removed bool
}

var joinMethod = rpc.Method[hello, joinReply]{Path: "/consensus/join", Allow: rpc.SiteNodes, MaxBytes: 64 << 10}

// askToJoin stops the member if the verdict leaves it no way into the site.
func (g *Group) askToJoin(leader hello) (*joinReply, error) {
	reply, err := call(g.ctx, g.cfg.Client, joinMethod, leader.Addr, new(g.hello()))
	switch {
	case err != nil:
		return nil, err
	case reply.Removed:
		g.stop(ErrRemoved)
	case reply.Diverged:
		g.stop(ErrDiverged)
	}
	return reply, g.Err()
}

// serveJoin makes the caller's run a learner, in place of the member of its name.
// That entry is proposed after the caller started, and committed without it.
func (g *Group) serveJoin(ctx context.Context, h *hello) (*joinReply, error) {
	if caller := rpc.Caller(ctx).Name; caller != h.Name {
		return nil, rpc.Errorf(rpc.Denied, "node %q holds the certificate of %q", h.Name, caller)
	}
	if err := g.refuseOlder(*h); err != nil {
		return nil, err
	}
	r := g.replica()
	led := g.leadership()
	if r == nil || led.term == 0 || led.run != r.id {
		return nil, rpc.Errorf(rpc.Unavailable, "node %s is no longer the leader", g.cfg.Self.Name)
	}
	// A deposed leader must pass no verdict.
	if _, err := g.Barrier(ctx); err != nil {
		return nil, err
	}
	members := g.membership()
	old, known := members.byName(h.Name)
	twin, answers := g.peers.at(old.Addr)
	moved := known && old.Addr != h.Addr
	switch {
	case g.fences(new(g.hello()), h):
		return nil, errOtherMachines
	case slices.Contains(members.Removed, h.Name):
		return &joinReply{Removed: true}, nil
	case old.Run == h.Run:
		return g.welcome(r, h), nil
	case h.Stage.Running:
		return &joinReply{}, nil
	case members.ousts(*h):
		return nil, rpc.Errorf(rpc.Conflict, "this machine has been replaced as node %s; switch it off, "+
			"or to take it back, stop the other and run: meshvault node replace %[1]s %s --kit KIT", h.Name, h.Addr)
	case h.leftOut(members):
		return nil, rpc.Errorf(rpc.Conflict, "%s keeps its data, since the site formed afresh without it; see meshvault status", h.Name)
	case moved && answers && twin.Name == h.Name || h.Name == g.cfg.Self.Name:
		return nil, rpc.Errorf(rpc.Conflict, "another node named %s is running at %s; stop one of the two", h.Name, old.Addr)
	case g.inHistory(h.Applied):
	case moved && !slices.Contains(g.cfg.Founders, h.Peer):
		return nil, rpc.Errorf(rpc.Conflict, "%s keeps its data, which is not the site's, since the site's node of that name is at %s; "+
			"to take its place, start this one on an empty data folder", h.Name, old.Addr)
	case h.Installation < g.Installation():
		return nil, rpc.Errorf(rpc.Conflict, "%s keeps its data, which is from before the site's rebuild and is not the site's; "+
			"to give that up, start it on an empty data folder", h.Name)
	case g.isRival(*h):
		return nil, rpc.Errorf(rpc.Conflict, "%s keeps its data, which is from another life of the site; see meshvault status", h.Name)
	default:
		// A machine that could not join afterwards must not give up its data.
		if err := g.checkAddress(ctx, h); err != nil {
			return nil, err
		}
		return &joinReply{Diverged: true}, nil
	}
	if err := g.checkAddress(ctx, h); err != nil {
		return nil, err
	}
	if err := g.change(led.grant(ctx), change{Op: opJoin, Member: h.member(), Ousts: true}); err != nil {
		return nil, err
	}
	g.cfg.Log.Info("a node joined", "node", h.Name, "new_disk", old.ID != h.Disk)
	return g.welcome(r, h), nil
}

// checkAddress fails unless the caller's address leads to the caller. So it also refuses a request that has outlived its run.
func (g *Group) checkAddress(ctx context.Context, h *hello) error {
	there, err := call(ctx, g.cfg.Client, helloMethod, h.Addr, new(g.hello()))
	switch {
	case err != nil:
		return rpc.Errorf(rpc.Unavailable, "the leader cannot reach %s: %w", h.Name, err)
	case there.Run != h.Run:
		return rpc.Errorf(rpc.Conflict, "%s is the address of another run of node %s", h.Addr, there.Name)
	}
	return nil
}

// welcome admits a run that is in the membership. To have Raft send it the whole state, it first cuts the log: past its
// joining if its state is wrong, and past its next entry if it lacks most of a long history, which is slow to apply.
func (g *Group) welcome(r *replica, h *hello) *joinReply {
	switch applied := g.Applied(); {
	case h.Stage.Running:
	case h.Outvoted:
		g.cutLog(applied)
	case applied > h.Last.Index+max(h.Last.Index, promotionLag):
		g.cutLog(h.Last.Index + 1)
	}
	return &joinReply{Epoch: r.epoch}
}

func (h *hello) member() Member {
	return Member{ID: h.Disk, Run: h.Run, Name: h.Name, Addr: h.Addr, Rack: h.Rack, Latest: h.Latest}
}

// change commits a change of the membership. Raft drops one that is proposed while
// another is under way, so this node's take turns.
func (g *Group) change(ctx context.Context, c change) error {
	select {
	case g.changing <- struct{}{}:
		defer func() { <-g.changing }()
	case <-ctx.Done():
		return gaveUp(ctx.Err())
	}
	_, err := g.propose(ctx, membershipKind, kv.Encode(c))
	return err
}
