// Package across keeps a site's buckets in step with those of the other sites, and serves operators
// their restore points. Seals travel as any snapshots do. The leader looks at each bucket whose
// snapshots have changed in the catalog, and does what package seals decides.
package across

import (
	"context"
	"log/slog"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/buckets"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// Config is what a node's Service is built from.
type Config struct {
	// Group must know Commands.
	Group   *consensus.Group
	Catalog *catalog.Catalog
	Buckets *buckets.Store
	Gossip  *gossip.Gossip
	// Trash is the site's trash period.
	Trash time.Duration
	Mux   *rpc.Mux
	Log   *slog.Logger
}

// Service is one node's part.
type Service struct {
	Config
	commands commands
	// tender is nil unless this node leads.
	tender atomic.Pointer[tender]
}

// New serves operators on cfg.Mux. Run does the leader's work.
func New(cfg Config) *Service {
	s := &Service{Config: cfg, commands: newCommands(cfg.Catalog)}
	s.serve()
	return s
}

// Run works whenever this node leads, until ctx ends.
func (s *Service) Run(ctx context.Context) { s.Group.WhileLeader(ctx, s.lead) }

// pointPeriod is the time between a busy bucket's restore points. Removed versions stay in
// its tree until the next, which should not keep them far longer than the site's trash would.
func (s *Service) pointPeriod() time.Duration { return min(max(s.Trash, time.Second), time.Hour) }

type commands struct {
	expire  consensus.Command[[]catalog.Displacement, rpc.Empty]
	point   consensus.Command[claimedPoint, rpc.Empty]
	dismiss consensus.Command[[]record.ID, rpc.Empty]
}

func newCommands(c *catalog.Catalog) commands {
	return commands{
		expire: consensus.Change("bucket.expire", func(tx kv.Tx, spent *[]catalog.Displacement) error {
			c.Buckets.ExpireSeals(tx, *spent)
			return nil
		}),
		point:   consensus.Change("bucket.point", func(tx kv.Tx, p *claimedPoint) error { return p.apply(tx, c) }),
		dismiss: consensus.Change("bucket.dismiss", func(tx kv.Tx, points *[]record.ID) error { return c.Buckets.Dismiss(tx, *points...) }),
	}
}

// Commands returns what the site's Raft group must know to apply.
func Commands(c *catalog.Catalog) []consensus.AnyCommand {
	all := newCommands(c)
	return []consensus.AnyCommand{all.expire, all.point, all.dismiss}
}
