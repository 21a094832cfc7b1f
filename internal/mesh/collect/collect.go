// Package collect reclaims a site's space, and finds the snapshots that have
// lost data. Both rest on one walk over the manifests (walk.go), which the
// site's leader spreads over the nodes that are up (crew.go).
//
// A collection has five steps, and may be killed at any of them:
//
//  1. Mark every chunk of every snapshot that the catalog has not freed (mark.go).
//  2. Weigh each pack (weigh.go), and choose those worth emptying (choose.go).
//  3. Condemn them. From here on the gate lists nothing that needs them.
//  4. Mark what has been listed, or heard of, since step 1.
//  5. Copy their live chunks to other packs, and drop them (sweep.go).
//
// Steps 1 and 2 only decide what is worth doing. Safety comes from the order of
// the rest: a snapshot listed before the condemnation is marked by step 4, and
// one listed after it was checked by the gate, which counts no condemned pack.
// A pack is dropped only on a proof of its own that its live chunks are durable
// elsewhere, and the log refuses the commands of a leader that has been deposed.
package collect

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"meshvault/internal/api"
	"meshvault/internal/format/record"
	"meshvault/internal/mesh/catalog"
	"meshvault/internal/rpc"
	"meshvault/internal/site/consensus"
	"meshvault/internal/site/kv"
	"meshvault/internal/site/pin"
	"meshvault/internal/site/repair"
	"meshvault/internal/site/store"
	"meshvault/internal/wait"
)

// tick is how often a node looks at its site's state.
const tick = 250 * time.Millisecond

// Config is what a node gives its collector.
type Config struct {
	// Group must know Commands.
	Group   *consensus.Group
	Store   *store.Store
	Repair  *repair.Repair
	Catalog *catalog.Catalog
	Mux     *rpc.Mux
	Client  *rpc.Client // for calls inside the site
	// Release has the site release what it can, and returns what is still held back.
	Release func(context.Context) ([]api.Holdback, error)
	// FetchManifest stores the manifest of an unlisted snapshot. The leader calls it.
	FetchManifest func(context.Context, record.ID) error
	// Checked, if set, records the outcome of an operator's check.
	Checked func(context.Context, *api.CheckResponse) error
	// Timing is DefaultTiming if zero.
	Timing Timing
	Log    *slog.Logger
}

// Collector is one node's part in collection and checking.
type Collector struct {
	Config
	sessions sessions
	// term is nil unless this node leads.
	term atomic.Pointer[term]
	// busy says that a pin was open at the last tick.
	busy atomic.Bool
	// backlog is the constant of that name, except in tests.
	backlog int
	// reached is told of each step that a collection is about to take.
	reached func(context.Context, step)
}

// The calls that a node passes on to its leader.
var (
	askCollect = rpc.Method[rpc.Empty, api.Collection]{Path: "/collect/run", Allow: rpc.SiteNodes}
	askCheck   = rpc.Method[api.CheckRequest, api.CheckResponse]{Path: "/collect/check", Allow: rpc.SiteNodes}
)

// New serves operators and the site's other nodes on cfg.Mux.
func New(cfg Config) *Collector {
	cfg.Timing, cfg.Log = cmp.Or(cfg.Timing, DefaultTiming()), cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	c := &Collector{Config: cfg, backlog: backlog, reached: func(context.Context, step) {}}
	atLeader(c, api.Collect, askCollect, (*term).collectNow)
	atLeader(c, api.Check, askCheck, (*term).check)
	c.serveSessions()
	return c
}

// atLeader serves an operator's call at any node, by passing it to the leader.
func atLeader[Req, Resp any](c *Collector, outer, inner rpc.Method[Req, Resp], do func(*term, context.Context, *Req) (*Resp, error)) {
	outer.Handle(c.Mux, func(ctx context.Context, req *Req) (*Resp, error) {
		resp, err := consensus.CallLeader(ctx, c.Group, c.Client, inner, req)
		if found, isCheck := any(resp).(*api.CheckResponse); isCheck && err == nil && c.Checked != nil {
			err = c.Checked(ctx, found)
		}
		return resp, err
	})
	inner.Handle(c.Mux, func(ctx context.Context, req *Req) (*Resp, error) {
		if t := c.term.Load(); t != nil {
			led, cancel := context.WithCancel(t.ctx) // It carries the leader's mandate.
			defer cancel()
			defer context.AfterFunc(ctx, cancel)()
			switch resp, err := do(t, led, req); {
			case err == nil:
				return resp, nil
			case led.Err() == nil && !errors.Is(err, consensus.ErrStale): // It has had its retries, so no caller should repeat it.
				return nil, rpc.Errorf(rpc.Internal, "%v", err)
			}
		}
		return nil, rpc.Errorf(rpc.Unavailable, "this node does not lead its site")
	})
}

// Run works until ctx ends.
func (c *Collector) Run(ctx context.Context) {
	var leading sync.WaitGroup
	defer leading.Wait()
	leading.Go(func() { c.Group.WhileLeader(ctx, c.lead) })
	for c.Group.Rest(ctx, tick) {
		c.Group.Look(func(r kv.Reader) { c.busy.Store(pin.Before(r, math.MaxUint64)) })
		c.sessions.dropOrphans(c.Group.Live())
	}
}

// attempts is how often work is begun before its failure is reported. A node
// that stops takes its share of the marks with it, and so fails one attempt.
const attempts = 4

func persist(ctx context.Context, try func() error) (err error) {
	for i := range attempts {
		if !wait.Sleep(ctx, time.Duration(2*i)*tick) {
			return ctx.Err()
		}
		if err = try(); err == nil {
			break
		}
	}
	return err
}
