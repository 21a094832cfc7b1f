package retention

import (
	"context"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

func (t *Retention) setLongestLock(ctx context.Context, req *api.LongestLockRequest) (*rpc.Empty, error) {
	if req.Length < 0 || req.Length > api.MaxLock {
		return nil, rpc.Errorf(rpc.Invalid, "the longest lock can be from 0s to 100y")
	}
	all, err := t.list(ctx, nil)
	if err != nil {
		return nil, err
	}
	for _, p := range all.Policies {
		if p.Lock() > req.Length {
			return nil, rpc.Errorf(rpc.Conflict, "policy %s locks for %s: change or remove it first", p.Name, config.Duration(p.Lock()))
		}
	}
	return &rpc.Empty{}, t.config.Gossip.Assign(ctx, settings.Assignment{Topic: catalog.LongestLockTopic, Value: kv.Encode(req.Length), Label: "the longest lock"})
}
