package consensus

import (
	"context"
	"errors"

	"github.com/meshvault/meshvault/internal/rpc"
)

// ErrNotLeading has CallLeader try again.
var ErrNotLeading = rpc.Errorf(rpc.Unavailable, "this node does not lead its site")

// ServeAtLeader serves a method for CallLeader. It calls do under the leader's
// mandate. If the leader changes meanwhile, the caller asks the next one.
func ServeAtLeader[Req, Resp any](g *Group, m rpc.Method[Req, Resp], do func(context.Context, *Req) (*Resp, error)) {
	m.Handle(g.cfg.Mux, func(ctx context.Context, req *Req) (*Resp, error) {
		led := g.leadership()
		if led.term == 0 {
			return nil, ErrNotLeading
		}
		ctx, cancel := context.WithCancel(led.grant(ctx))
		defer cancel()
		go func() {
			defer cancel()
			_ = g.await(ctx, &g.role, func() bool { return g.leadership() != led }) // Either way the work ends.
		}()
		resp, err := do(ctx, req)
		switch {
		case err == nil:
			return resp, nil
		case ctx.Err() != nil || g.leadership() != led || errors.Is(err, ErrStale) || errors.Is(err, ErrNotLeading):
			return nil, ErrNotLeading
		}
		return nil, rpc.Errorf(rpc.Internal, "%v", err) // No caller should repeat it.
	})
}
