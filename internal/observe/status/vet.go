package status

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/trust"
)

// What the site holds is shown only once a node that has caught up has checked the caller. A node that can't
// catch up may have missed a revocation, and yet its operators need to hear from it. So it asks every node
// that it reaches whether to refuse the caller, and if none says so, tells only which nodes answer and what it waits for.

// askRefusal returns why a node would refuse a credential, or "". A refusal of the call itself would be about the asking node.
var askRefusal = rpc.Method[trust.Identity, string]{Path: "/status/refusal", Allow: rpc.SiteNodes, MaxBytes: 4 << 10, Prompt: true}

func (r *Reporter) refusal(_ context.Context, id *trust.Identity) (*string, error) {
	if id.Expired(time.Now()) {
		return nil, rpc.Errorf(rpc.Unavailable, "the credential has expired by this node's clock, which may be wrong")
	}
	err := r.mux.Vet(*id)
	if rpc.CodeOf(err) == rpc.Denied {
		return new(err.Error()), nil
	}
	return new(""), err
}

// vetAt returns an error if a node refuses the caller in ctx, and reports whether the node gave a verdict.
func (r *Reporter) vetAt(ctx context.Context, addr string) (judged bool, err error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), patience) // Making the status may have taken all the time.
	defer cancel()
	refusal, failed := askRefusal.Call(ctx, r.Client, addr, new(rpc.Caller(ctx)))
	if failed == nil && *refusal != "" {
		err = rpc.Errorf(rpc.Denied, "%s", *refusal)
	}
	return failed == nil, err
}

// vet refuses the caller in ctx if it may not see a status that this node has just made.
func (r *Reporter) vet(ctx context.Context, s *api.SiteStatus) error {
	if err := r.mux.Vet(rpc.Caller(ctx)); err != nil || s.Leader != "" {
		return err
	}
	return r.VetAround(ctx)
}

// VetAround refuses the caller in ctx if any other node that answers does. It needs Serve.
func (r *Reporter) VetAround(ctx context.Context) error {
	others := r.Group.InReach()
	verdicts := make(chan error, len(others))
	for _, addr := range others {
		go func() {
			_, err := r.vetAt(ctx, addr)
			verdicts <- err
		}()
	}
	for range others {
		if err := <-verdicts; err != nil {
			return err
		}
	}
	return nil
}
