package consensus

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/wait"
)

// CallMember calls a node of the site, and gives up as soon as that node counts as down.
func CallMember[Req, Resp any](ctx context.Context, g *Group, c *rpc.Client, to Member, m rpc.Method[Req, Resp], req *Req) (*Resp, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	const lookEvery = 250 * time.Millisecond
	// Most calls end sooner, and need no goroutine.
	defer time.AfterFunc(lookEvery, func() {
		defer cancel()
		for g.Up(to.ID) {
			if !wait.Sleep(ctx, lookEvery) {
				return
			}
		}
	}).Stop()
	return m.Call(ctx, c, to.Addr, req)
}

// CallLeader calls the site's leader, and waits out an election.
func CallLeader[Req, Resp any](ctx context.Context, g *Group, c *rpc.Client, m rpc.Method[Req, Resp], req *Req) (*Resp, error) {
	for {
		err := rpc.Errorf(rpc.Unavailable, "the site has no leader")
		if leader, ok := g.Leader(); ok {
			var resp *Resp
			if resp, err = CallMember(ctx, g, c, leader, m, req); rpc.CodeOf(err) != rpc.Unavailable {
				return resp, err
			}
		}
		if !wait.Sleep(ctx, 50*time.Millisecond) {
			return nil, err
		}
	}
}
