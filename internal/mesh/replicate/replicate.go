// Package replicate brings every snapshot of the mesh to this site.
//
// While a backup runs, the node that takes each upload cuts its new chunks into segments and
// offers them to the other sites. Whatever a known snapshot still lacks is found by the gate's
// check: the site asks for a plan, which names the manifest nodes that differ from a base, fetches
// those in segments, and then wants the missing chunks. A small plan brings its nodes along.
// That is two round trips or three, whatever the snapshot's depth.
//
// The package has three parts, and leaves every choice of order and link to package schedule:
//
//   - The sender, on every node: offer.go, offerlog.go, news.go, push.go, cut.go, encode.go, search.go and plan.go.
//   - The receiver, on every node: settle.go finds what is missing, and fetch.go and decode.go store it.
//   - The director, on the leader, which does what the scheduler decides through the receivers:
//     director.go, follow.go, check.go, manifests.go, segments.go and claims.go. A new leader recomputes its state.
//
// Small snapshots of a backlog take each of those steps together: batch.go, chains.go and plans.go.
//
// Each link's bytes pass through one node at each end (forward.go).
package replicate

import (
	"context"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/format/archive"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/format/zstandard"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/mesh/schedule"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/elsewhere"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/internal/trust"
)

// followEvery is how soon a node notices a change of members or of rate caps.
const followEvery = 250 * time.Millisecond

// Config is what a node gives its replicator.
type Config struct {
	Group       *consensus.Group
	Store       *store.Chunks
	Catalog     *catalog.Catalog
	Gate        *gate.Gate
	Gossip      *gossip.Gossip
	Mux         *rpc.Mux
	Client      *rpc.Client // for calls inside the site
	Credentials *trust.Credentials
	Log         *slog.Logger
	// Offered, if set, is told the size on the wire of each segment of a backup that runs at this node.
	Offered func(backup record.Key, bytes int)
	// Peers is empty at first, and the replicator keeps it up to date.
	Peers *Peers
	// Replacements returns the snapshots that a policy would let go for successors that the site lacks.
	Replacements func(context.Context) ([]catalog.Replacement, error)
}

// Replicator is one node's part in replication.
type Replicator struct {
	Config

	window int // the scheduler's
	site   string
	bodies *bodies
	// encodings makes sites that want the same segment share one encoding of it.
	encodings singleflight.Group
	// encoders and decoders bound the segments being worked on, and so their memory.
	// They are apart so that the links never wait behind what has already arrived.
	encoders, decoders *semaphore.Weighted
	// oldEncoders and oldDecoders take their places for a backlog, behind which uploads and fresh segments must not queue.
	// oldPlanners bound a backlog's plans, which would otherwise crowd the site's own backups off its processors.
	oldEncoders, oldDecoders, oldPlanners *semaphore.Weighted
	// recoders bounds thorough encodings, which may only use idle processors.
	recoders *semaphore.Weighted
	opener   archive.Opener
	// givenEncoders, unless nil, take the place of the machine's encoders of zstd.
	givenEncoders  atomic.Pointer[[]zstandard.Encoder]
	preparations   preparations
	baseCandidates baseCandidates
	finder         finder
	// offers are those of the backups that run at this node.
	offers offerLog
	// plans and diffs are those that this node is making a page at a time, for other sites and for its own.
	plans  walks[planRequest, *planReply]
	diffs  walks[diff, *settleResult]
	open   openRuns
	served served
	// limits are the rate caps in force now.
	limits atomic.Pointer[[]api.Limit]
	// returned are the retired sites that are in contact with this one's leader.
	returned atomic.Pointer[map[string]bool]
	// director is nil unless this node leads.
	director atomic.Pointer[director]
}

// New serves replication's calls on the node's Mux.
func New(c Config) *Replicator {
	cpus, memory := int64(runtime.GOMAXPROCS(0)), c.Mux.Memory
	coders := min(max(cpus/2, 3), 12) // Each expands its bases on several processors.
	r := &Replicator{
		Config: c, window: schedule.Window, site: c.Credentials.Identity().Site, bodies: newBodies(memory),
		encoders: semaphore.NewWeighted(coders), decoders: semaphore.NewWeighted(coders), oldEncoders: semaphore.NewWeighted((coders + 1) / 2),
		oldDecoders: semaphore.NewWeighted(coders), oldPlanners: semaphore.NewWeighted(max(2*cpus, 8)),
		recoders: semaphore.NewWeighted(max(1, min(cpus/2, 8))),
	}
	r.opener.Memory, r.offers.memory, r.preparations.memory = memory, memory, memory
	memory.OnShort(budget.Offers, r.offers.trim)
	for _, use := range []budget.Use{budget.ShortIndexes, budget.LongIndexes} {
		memory.OnShort(use, func() { r.opener.Trim(time.Now()) })
	}
	r.preparations.byID = map[segment.ID]*preparation{}
	r.fitSamples()
	r.finder.found.Limit = foundBudget
	r.limits.Store(new([]api.Limit))
	r.returned.Store(new(map[string]bool))
	tellNews.Handle(c.Mux, r.receiveNews)
	doTell.Handle(c.Mux, r.tellFor)
	getSegment.Handle(c.Mux, r.export)
	pollPush.Handle(c.Mux, r.servePoll)
	doPush.Handle(c.Mux, r.acceptPush)
	doExport.Handle(c.Mux, r.serveSegment)
	doSurvey.Handle(c.Mux, r.survey)
	doSamples.Handle(c.Mux, r.serveSamples)
	doOpen.Handle(c.Mux, r.serveHere)
	doImport.Handle(c.Mux, r.importSegment)
	getPlan.Handle(c.Mux, r.servePlan)
	getRemainsKnowing.Handle(c.Mux, r.serveRemains)
	getRemains.Handle(c.Mux, func(ctx context.Context, names *[]chunk.Name) (*remainsReply, error) {
		return r.serveRemains(ctx, &remainsRequest{Names: *names})
	})
	passNews.Handle(c.Mux, directed(r, (*director).hear))
	askReport.Handle(c.Mux, r.serveReport)
	askHurry.Handle(c.Mux, directed(r, (*director).hurry))
	askRecheck.Handle(c.Mux, directed(r, (*director).recheck))
	consensus.ServeAtLeader(c.Group, elsewhere.Ask, r.chunksFor)
	askReachable.Handle(c.Mux, r.reachableSites)
	askSilences.Handle(c.Mux, r.silences)
	doFetch.Handle(c.Mux, r.fetch)
	doUnpack.Handle(c.Mux, r.unpack)
	doFlush.Handle(c.Mux, r.flush)
	doSettle.Handle(c.Mux, r.settle)
	doPlan.Handle(c.Mux, r.fetchPlan)
	api.Hurry.Handle(c.Mux, r.hurry)
	api.Recheck.Handle(c.Mux, r.recheck)
	r.handleLimits()
	return r
}

// Run works until ctx ends.
func (r *Replicator) Run(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	defer r.preparations.close()
	defer r.plans.close()
	defer r.diffs.close()
	wg.Go(func() { r.Group.WhileLeader(ctx, r.direct) })
	wg.Go(func() { r.Group.WhileLeader(ctx, r.handOverIfCutOff) })
	if r.Group.WaitReady(ctx) != nil {
		return
	}
	wg.Go(func() { r.watchRetired(ctx) })
	wg.Go(func() { r.supplyWanted(ctx) })
	for {
		r.followMembers(ctx, &wg)
		r.followLimits()
		r.bodies.expire(time.Now())
		r.preparations.expire(time.Now())
		r.opener.Trim(time.Now())
		r.fitSamples()
		r.plans.expire(time.Now().Add(-walkLife))
		r.diffs.expire(time.Now().Add(-walkLife))
		r.retireOffers()
		r.served.report(r.Log, time.Now())
		if !r.Group.Rest(ctx, followEvery) {
			return
		}
	}
}

// directed turns a method of the director into a handler that only the leader answers.
func directed[Req, Resp any](r *Replicator, method func(*director, *Req) (*Resp, error)) func(context.Context, *Req) (*Resp, error) {
	return func(_ context.Context, req *Req) (*Resp, error) {
		if d := r.director.Load(); d != nil {
			return method(d, req)
		}
		return nil, rpc.Errorf(rpc.Unavailable, "this node does not lead its site")
	}
}

// fitSamples gives the index of samples the room that the node's budget has for it now.
func (r *Replicator) fitSamples() {
	r.Mux.Memory.Holds(budget.Samples, r.finder.index.Limit(r.Mux.Memory.Room(budget.Samples)))
}
