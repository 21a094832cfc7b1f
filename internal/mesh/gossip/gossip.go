// Package gossip carries catalog records between sites. Each site's leader keeps
// a link to every other site, on a connection that no bulk data shares, and any
// node there takes the records into its own site's Raft group.
package gossip

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/internal/wait"
)

// Config is what a node's gossip is built from.
type Config struct {
	Catalog *catalog.Catalog
	// Group must know Commands, and open a log of Catalog at each cold start.
	Group *consensus.Group
	Mux   *rpc.Mux
	// Client reaches the nodes of this site.
	Client *rpc.Client
	Creds  *trust.Credentials
	Log    *slog.Logger
	// AlonePatience, if not zero, replaces alonePatience.
	AlonePatience time.Duration
	// HadPeers means that this node is known to have run in a mesh of several sites.
	HadPeers bool
	// Strained, if set, reports whether a site answers other calls, but slowly, as over a very slow link that is full.
	Strained func(site string) bool
	// Readable, if set, reports whether the site can read all that it lists.
	Readable func() bool
	// Unsealed, if set, counts the site's buckets that have confirmed writes of which no record tells yet.
	Unsealed func(kv.Reader) int
	// Uncatalogued, if set, reports whether the site's disks have folders or files that its catalog does not account for.
	Uncatalogued func() bool
	// Settle, if set, returns once the site's disks have a position of its log, or have refused it.
	Settle func(context.Context, consensus.Position) error
}

// Gossip is one node's part in the exchange.
type Gossip struct {
	// receiving counts the batches that this node is committing.
	receiving atomic.Int32
	// pausedUntil, if set, is when this node takes records again.
	pausedUntil atomic.Pointer[time.Time]

	backlogs *backlogs
	convoy   convoy

	config   Config
	commands commands
	callers  *rpc.Callers
	cleared  cleared

	mu       sync.Mutex
	contacts map[string]Contact // nil unless this node leads
}

// New serves the other sites on config.Mux. Run sends to them.
func New(config Config) *Gossip {
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	g := &Gossip{config: config, commands: newCommands(config.Catalog), backlogs: newBacklogs(config)}
	g.callers = rpc.WatchCallers(config.Mux)
	callersMethod.Handle(config.Mux, g.serveCallers)
	listedMethod.Handle(config.Mux, g.serveListed)
	greetMethod.Handle(config.Mux, g.serveGreeting)
	exchangeMethod.Handle(config.Mux, g.serve)
	contactsMethod.Handle(config.Mux, g.serveContacts)
	countedMethod.Handle(config.Mux, g.serveCounted)
	pauseMethod.Handle(config.Mux, g.servePause)
	hearsMethod.Handle(config.Mux, g.testify)
	api.BeginChange.Handle(config.Mux, g.beginChange)
	return g
}

// Run keeps a link to every other site whenever this node leads, until ctx ends.
func (g *Gossip) Run(ctx context.Context) {
	defer g.backlogs.tally.close()
	g.config.Group.WhileLeader(ctx, g.lead)
}

const (
	// alonePatience is how long an empty site that knows of no other waits for a call from one that was added later.
	alonePatience = 4 * time.Second
	// lookEvery is the least time between two looks for new members and addresses.
	lookEvery = 250 * time.Millisecond
)

func (g *Gossip) lead(ctx context.Context) {
	g.setContacts(map[string]Contact{})
	defer g.setContacts(nil)
	var peers sync.WaitGroup
	defer peers.Wait()
	peers.Go(func() { g.offerLeftovers(ctx) })
	peers.Go(func() { g.endRebuilds(ctx) })

	linked := map[string]bool{g.config.Catalog.Site: true}
	for began := time.Now(); ; {
		changed := g.config.Group.Changed()
		if err := cmp.Or(g.start(ctx, time.Since(began) > cmp.Or(g.config.AlonePatience, alonePatience)), g.announce(ctx)); err != nil && ctx.Err() == nil {
			g.config.Log.Warn("cannot record the site's addresses yet", "error", err)
		}
		for _, site := range g.sites() {
			if !linked[site.Name] {
				linked[site.Name] = true
				g.updateContact(site.Name, func(*Contact, time.Time) {})
				peers.Go(func() { newPeer(g, site.Name).run(ctx) })
			}
		}
		if !wait.Sleep(ctx, lookEvery) || !wait.Nap(ctx, time.Second, changed) {
			return
		}
	}
}

// Start records the founders of the mesh, at any node, if the leader has yet to do that.
func (g *Gossip) Start(ctx context.Context) error { return g.start(ctx, false) }

// start records the founders of the mesh in a catalog that has none. It also lets
// the site go on without sites that have never run, once it has heard from another or waited for one.
func (g *Gossip) start(ctx context.Context, waited bool) (err error) {
	c := g.config.Catalog
	var founders []record.Site
	var alone bool
	g.config.Group.Look(func(r kv.Reader) {
		founders, alone = c.Mesh.Unintroduced(r), rebuild.MayGoOnAlone(r) && (waited || !rebuild.IsReplaying(r))
	})
	switch {
	case founders != nil:
		beginning := &rebuild.Beginning{Founders: founders, Added: c.Mesh.Added, HadPeers: g.config.HadPeers, Now: clock.Now()}
		_, err = g.commands.start.Propose(ctx, g.config.Group, beginning)
	case alone:
		_, err = g.commands.alone.Propose(ctx, g.config.Group, &rpc.Empty{})
	}
	return err
}

// CatchUp fetches the newest records from each of the given sites, at any node,
// and returns those that answered before ctx ended.
func (g *Gossip) CatchUp(ctx context.Context, sites []string) []string {
	answered := slices.Clone(sites)
	var calls sync.WaitGroup
	for i, site := range sites {
		calls.Go(func() {
			if site == g.config.Catalog.Site || !newPeer(g, site).pull(ctx) {
				answered[i] = ""
			}
		})
	}
	calls.Wait()
	return slices.DeleteFunc(answered, func(site string) bool { return site == "" })
}

func (g *Gossip) sites() (sites []members.Member) {
	g.config.Group.Look(func(r kv.Reader) { sites = g.config.Catalog.Mesh.Sites(r) })
	return sites
}

func (g *Gossip) site(name string) members.Member {
	sites := g.sites()
	if i := slices.IndexFunc(sites, func(m members.Member) bool { return m.Name == name }); i >= 0 {
		return sites[i]
	}
	return members.Member{Name: name}
}
