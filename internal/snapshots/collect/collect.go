// Package collect reclaims a site's space. The site's leader spreads the work over
// the nodes that are up (workers.go), and it goes on if any one of them stops or lags (laggards.go).
//
// A collection has seven steps, and may be killed at any of them:
//
//  1. Mark every chunk of every snapshot that the catalog has not freed (mark.go), also of those on their way (manifests.go).
//  2. Weigh each pack (weigh.go, ranges.go), and choose those worth emptying (choose.go).
//  3. Condemn them. From here on the gate lists nothing that needs them.
//  4. Mark what has been listed, or heard of, since step 1.
//  5. Store for each pack a verdict, which says which of its chunks are marked (queue.go).
//  6. Copy those chunks to other packs (sweep.go).
//  7. Add to the verdicts what the snapshots heard of since need (cover.go), and drop the packs (drop.go).
//
// The marks are in the nodes' memory, and end with step 5. The verdicts are in the
// site's log, so the sweep can wait for pins, and go on after any restart, without them.
//
// Steps 1 and 2 only decide what is worth doing. Safety comes from the order of
// the rest: a snapshot listed before the condemnation is marked by step 4, and
// one listed after it was checked by the gate, which counts no condemned pack.
// The log refuses a drop if the site has heard of a snapshot that step 7 has not covered.
// A pack is dropped only on a proof of its own that its live chunks are durable
// elsewhere, and the log refuses the commands of a leader that has been deposed.
package collect

import (
	"cmp"
	"context"
	"iter"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pace"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/elsewhere"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/internal/wait"
)

// tick is how often a node looks at its site's state.
const tick = 250 * time.Millisecond

// Config is what a node gives its collector.
type Config struct {
	// Group must know Commands.
	Group   *consensus.Group
	Catalog *catalog.Catalog
	Mux     *rpc.Mux
	Client  *rpc.Client // for calls inside the site
	// Release has the site release what it can, and returns what is still held back. With withOthers it gives the other sites a moment to do the same.
	Release func(ctx context.Context, withOthers bool) ([]api.Holdback, error)
	// FetchManifest stores the manifest of an unlisted snapshot. Unless previous is zero, it has just stored that similar one. The leader calls it.
	FetchManifest func(ctx context.Context, id, previous record.ID) error
	// FetchManifests, unless nil, is tried first, on many at once. It returns how many at the beginning of each run are stored.
	FetchManifests func(context.Context, []elsewhere.Run) []int
	// InContact, if set, reports whether the leader is in contact with another site.
	InContact func(site string) bool
	// PauseRecords has the site take no records from other sites until resume is called, and for limit at most.
	PauseRecords func(ctx context.Context, limit time.Duration) (resume func())
	// Unsealed, if set, yields the chunks and subtrees that a state keeps outside any snapshot, and what needs each. They have passed the gate.
	Unsealed func(kv.Reader) iter.Seq2[manifest.Ref, gate.Holder]
	// DropParts, if set, takes parts that Unsealed has yielded out of their uploads.
	DropParts func(context.Context, []gate.Holder) error
	// Timing is DefaultTiming if zero.
	Timing Timing
	Log    *slog.Logger
}

// Collector is one node's part in collection.
type Collector struct {
	Config
	Store    storage
	sessions sessions
	laggards laggards
	finishes finishes
	// term is nil unless this node leads.
	term atomic.Pointer[term]
	// sweeping says that the collection which this node leads has chosen packs to empty, or its sweep has begun on them.
	sweeping atomic.Bool
	// operators counts those who wait for a collection that this node leads.
	operators atomic.Int32
	// queuePage is the constant of that name, except in tests.
	queuePage int
	// sweepPacer is for this node's part in all sweeps.
	sweepPacer *pace.Pacer
	// reached, if set, is told of each step that a collection is about to take.
	reached func(context.Context, step)
}

var askCollect = rpc.Method[asking, api.Collection]{Path: "/collect/run", Allow: rpc.SiteNodes}

// New serves operators and the site's other nodes on cfg.Mux.
func New(chunks *store.Store, cfg Config) *Collector {
	cfg.Timing, cfg.Log = cmp.Or(cfg.Timing, DefaultTiming()), cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	c := &Collector{Config: cfg, Store: storageOf(chunks, cfg.Log), queuePage: queuePage, sweepPacer: pace.NewPacer(chunks.Activity.Busy)}
	api.Collect.Handle(c.Mux, func(ctx context.Context, _ *rpc.Empty) (*api.Collection, error) {
		return consensus.CallLeader(ctx, c.Group, c.Client, askCollect, newAsking())
	})
	consensus.ServeAtLeader(c.Group, askCollect, func(ctx context.Context, req *asking) (*api.Collection, error) {
		if t := c.term.Load(); t != nil && t.ctx.Err() == nil {
			return t.collectNow(ctx, req)
		}
		return nil, consensus.ErrNotLeading
	})
	api.NoteSeeding.Handle(c.Mux, c.noteSeeding)
	c.serveSessions()
	doFindNeeded.Handle(c.Mux, c.findNeeded)
	doCopy.Handle(c.Mux, c.copyLive)
	doProve.Handle(c.Mux, c.proveEmptied)
	return c
}

// Run works until ctx ends.
func (c *Collector) Run(ctx context.Context) {
	var leading sync.WaitGroup
	defer leading.Wait()
	leading.Go(func() { c.Group.WhileLeader(ctx, c.lead) })
	for wait.Sleep(ctx, sessionLife/10) {
		c.sessions.drop(func(s *session) bool { return time.Since(s.used) > sessionLife })
	}
}
