package status

import (
	"context"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/snapshots/collect"
	"github.com/meshvault/meshvault/internal/snapshots/verify"
)

// Collection is the Section on reclaiming space, and on snapshots that have lost data.
func Collection(collector *collect.Collector, verifier *verify.Verifier) Section {
	return func(ctx context.Context, s *api.SiteStatus) error {
		s.Collection, s.Damage = collector.Last(), verifier.Damage(rpc.Caller(ctx).MayReadFiles())
		if s.DamagedSnapshots > 0 {
			s.Problem("snapshots that have lost data here, and are hidden until it is fetched again: %d", s.DamagedSnapshots)
		}
		if s.Collection != nil && s.Collection.Problem != "" {
			s.Warn("the last collection did not finish: %s", s.Collection.Problem)
		}
		return nil
	}
}
