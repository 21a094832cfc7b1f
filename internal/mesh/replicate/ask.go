package replicate

import (
	"context"
	"time"

	"meshvault/internal/rpc"
	"meshvault/internal/wait"
)

// ask makes a call of the peer's site that is expected to return size bytes. A
// node that fails or runs out of patience is blamed, unless the fault is the request's.
func ask[Req, Resp any](ctx context.Context, p *peer, turn, size int, patience time.Duration, m rpc.Method[Req, Resp], req *Req) (*Resp, error) {
	to := p.buddy(turn)
	call, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	defer context.AfterFunc(to.heard, cancel)()
	defer time.AfterFunc(probeTimeout, func() { p.watch(call, to.addr); cancel() }).Stop()
	client, giveBack := p.data.borrow(size)
	defer giveBack()
	reply, err := m.Call(call, client, to.addr, req)
	if code := rpc.CodeOf(err); (code == rpc.Unavailable || code == rpc.Internal) && ctx.Err() == nil {
		p.blame(to.addr)
	}
	return reply, err
}

// watch returns when ctx ends or the node at addr is silent. Data connections
// carry no pings, and tend's probes speak only for the buddy of a site in reach.
func (p *peer) watch(ctx context.Context, addr string) {
	for ; ctx.Err() == nil; wait.Sleep(ctx, probeTimeout) {
		if addr != p.buddy(0).addr || !p.reachable() {
			if _, err := ping(ctx, p.control, addr, probeTimeout); err != nil {
				return
			}
		}
	}
}
