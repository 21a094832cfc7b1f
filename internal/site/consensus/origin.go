package consensus

import (
	"context"
	"math/rand/v2"

	"github.com/meshvault/meshvault/internal/rpc"
)

// The entries of a node that works for another's rpc.Change carry no position of that call's. So that
// node reads what it will replace, has the call confirmed, and proposes an entry that is valid only for what it has read.

var confirmMethod = rpc.Method[uint64, rpc.Empty]{Path: "/consensus/confirm", Allow: rpc.SiteNodes, MaxBytes: 64}

// Origin names a call that a node is serving. It is zero if the call's caller can't confirm it.
type Origin struct {
	Node Member
	Call uint64
}

// OriginOf names the rpc.Change that ctx serves, until release is called.
func (g *Group) OriginOf(ctx context.Context) (_ Origin, release func()) {
	call := rpc.ChangeOf(ctx)
	if call == nil {
		return Origin{}, func() {}
	}
	o := Origin{g.Self(), rand.Uint64() | 1}
	g.origins.Store(o.Call, call)
	return o, func() { g.origins.Delete(o.Call) }
}

// Confirm is rpc.Change.Confirm for a call that any node of the site is serving.
func (g *Group) Confirm(ctx context.Context, o Origin) error {
	if o.Call == 0 {
		return nil
	}
	_, err := CallMember(ctx, g, g.cfg.Client, o.Node, confirmMethod, &o.Call)
	return err
}

func (g *Group) serveConfirm(_ context.Context, id *uint64) (*rpc.Empty, error) {
	call, serving := g.origins.Load(*id)
	if !serving {
		return nil, rpc.Errorf(rpc.Unavailable, "the call has ended")
	}
	return &rpc.Empty{}, call.(*rpc.Change).Confirm()
}
