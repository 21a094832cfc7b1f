// Package buckets is a site's store of buckets. Every node serves all of them.
//
// A read waits until its node has caught up with the site's log, and then looks at one tree and the journal.
// A write takes these steps:
//
//  1. The client's node stores its bytes (package content), and gets its position from the leader (arrival.go).
//  2. That node gathers the bucket's waiting writes into one request, has the gate prove their bytes, and sends it to the leader (apply.go).
//  3. The leader decides the bucket's waiting requests in turn, and confirms them all with one entry of the log (decide.go).
//  4. The leader seals the journal: it edits the bucket's tree, and commits that through the gate as a snapshot (seal.go).
//
// Package across then does what concerns other sites.
package buckets

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/content"
	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/mesh/replicate"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/lockclock"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/internal/trust"
)

// Config is what a node gives a Store.
type Config struct {
	// Group must know Commands.
	Group      *consensus.Group
	Chunks     *store.Chunks
	Catalog    *catalog.Catalog
	Gate       *gate.Gate
	Replicator *replicate.Replicator
	Gossip     *gossip.Gossip
	Mux        *rpc.Mux
	Client     *rpc.Client // for calls inside the site
	Clock      *lockclock.Clock
	Sealer     trust.Sealer
	Log        *slog.Logger
	Meter      Meter
}

// Commands returns what the site's Raft group must know to apply.
func Commands(cat *catalog.Catalog) []consensus.AnyCommand { return journal.Commands(cat) }

// Store is one node's handle on the site's buckets.
type Store struct {
	Config
	Journal *journal.Journal
	content *content.Store
	panel   *gossip.Panel

	// sending gathers this node's calls, and deciding the requests that it gets as the leader.
	sending  lanes[*call]
	deciding lanes[*decision]
	// arriving gathers the calls that need a position.
	arriving lanes[*question]
	// sealing lets one seal of a bucket be made at a time, and creating one bucket of an owner.
	sealing, creating lanes[struct{}]
	// regained has the last finding of that type for each bucket.
	regained sync.Map
	lately   lately
	// term is nil until this node first leads.
	term atomic.Pointer[term]
	// reading is the last of the leader's clock, or nil.
	reading atomic.Pointer[ownReading]
	// These are the constants of their names, except in tests.
	manySeals, rememberedObjects int
	stepBytes                    int64
	sealSlowly, firstHold        time.Duration
	// life ends when Run does.
	life context.Context
	end  context.CancelFunc
}

var _ bucket.Store = (*Store)(nil)

// term is a time for which this node leads.
type term struct {
	ctx   context.Context
	id    uint64
	began time.Time
	// written wakes the sealer.
	written chan struct{}
	// numbered is the last number that a position has been given.
	numbered atomic.Uint64
	marks    marks
	past     past
	turns    turns
	// numbering keeps the turns in the order of their numbers.
	numbering sync.Mutex
}

func (t *term) age() time.Duration { return time.Since(t.began) }

// New serves the site's other nodes on cfg.Mux. The store takes writes while Run runs.
func New(cfg Config) *Store {
	s := &Store{
		Config: cfg, Journal: journal.New(cfg.Group, cfg.Catalog, cfg.Chunks.Lenient.Nodes(), cfg.Sealer),
		manySeals: manySeals, stepBytes: stepBytes, sealSlowly: sealSlowly, firstHold: firstHold, rememberedObjects: rememberedObjects,
		content: content.New(content.Config{Group: cfg.Group, Store: cfg.Chunks, Gate: cfg.Gate, Replicator: cfg.Replicator}),
	}
	s.life, s.end = context.WithCancel(context.Background()) //nolint:gosec // Run calls it.
	s.panel = cfg.Gossip.NewPanel()
	s.panel.Patience = elsewherePatience
	askChanged.Handle(cfg.Mux, s.serveChanged)
	askChangedAtLeader.Handle(cfg.Mux, s.serveChangedAtLeader)
	askLeader.Handle(cfg.Mux, s.serve)
	askPosition.Handle(cfg.Mux, s.servePosition)
	askTurn.Handle(cfg.Mux, s.serveTurn)
	readClock.Handle(cfg.Mux, s.serveClock)
	return s
}

// Run works until ctx ends.
func (s *Store) Run(ctx context.Context) {
	context.AfterFunc(ctx, s.end)
	defer s.panel.Close()
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { s.content.Run(ctx) })
	loops.Go(func() { s.lately.run(ctx, s.Group) })
	s.Group.WhileLeader(ctx, s.lead)
}

func (s *Store) lead(ctx context.Context) {
	t := &term{ctx: ctx, id: rand.Uint64(), began: time.Now(), written: make(chan struct{}, 1)}
	s.term.Store(t)
	var loops sync.WaitGroup
	defer loops.Wait()
	loops.Go(func() { s.expireUploads(ctx) })
	loops.Go(func() { s.rescueAll(ctx) })
	s.sealAll(t)
}

func (s *Store) now() time.Time {
	wall, _ := s.Clock.Source()
	return wall
}
