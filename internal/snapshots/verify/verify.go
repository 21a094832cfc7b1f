// Package verify finds the snapshots that have lost data, and hides them, which
// has replication fetch what they lack. It does so when an operator asks for a
// check, and by itself when a pack is declared damaged or a read misses a chunk.
package verify

import (
	"cmp"
	"context"
	"log/slog"
	"sync"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/repair"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/trust"
)

// Config is what a node gives its Verifier.
type Config struct {
	// Group must know Commands.
	Group   *consensus.Group
	Store   *store.Chunks
	Repair  *repair.Repair
	Catalog *catalog.Catalog
	Mux     *rpc.Mux
	Client  *rpc.Client // for calls inside the site
	Sealer  trust.Sealer
	Log     *slog.Logger
	// Unsealable, if set, returns the damage that keeps buckets from being sealed.
	Unsealable func(kv.Reader) []api.Damaged
}

// Verifier is one node's part in checks and audits.
type Verifier struct {
	Config
	// Operators' checks of each kind share their runs.
	quickChecks, fullChecks sharedChecks

	mu       sync.Mutex
	sessions [depths]*session
}

var askCheck = rpc.Method[api.CheckRequest, api.CheckResponse]{Path: "/verify/check", Allow: rpc.SiteNodes}

// New serves operators and the site's other nodes on cfg.Mux.
func New(cfg Config) *Verifier {
	cfg.Log = cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	v := &Verifier{Config: cfg}
	api.Check.Handle(cfg.Mux, func(ctx context.Context, req *api.CheckRequest) (*api.CheckResponse, error) {
		return consensus.CallLeader(ctx, v.Group, v.Client, askCheck, req)
	})
	consensus.ServeAtLeader(cfg.Group, askCheck, v.check)
	doWalk.Handle(cfg.Mux, v.walk)
	doForget.Handle(cfg.Mux, v.forget)
	return v
}

// Run audits damage, and surveys the packs' users, whenever this node leads, until ctx ends.
func (v *Verifier) Run(ctx context.Context) {
	v.Group.WhileLeader(ctx, func(ctx context.Context) {
		var surveys sync.WaitGroup
		defer surveys.Wait()
		surveys.Go(func() { v.watchUsers(ctx) })
		v.watchDamage(ctx)
	})
}
