// Package gossiptest runs a mesh of real Raft groups that exchange a catalog,
// in one process, for the tests of what builds on it. It stores no chunks.
package gossiptest

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/rpc/rpctest"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/trust"
)

// Options describe a mesh.
type Options struct {
	Sites []string
	// Nodes is the size of each site, 3 by default.
	Nodes int
	// NodesAt has the sites of other sizes.
	NodesAt map[string]int
	// Log takes what gossip logs.
	Log *slog.Logger
	// Loopback puts the nodes on real sockets, for callers that make their own clients, as the command line does.
	Loopback bool
	// Commands and Setup add to each site's group and to each node.
	Commands func(*catalog.Catalog) []consensus.AnyCommand
	Setup    func(*Site, *consensustest.Node, *gossip.Gossip)
	// Configure is as in consensustest.Options.
	Configure func(i int, cfg *consensus.Config)
	// Readable and Settle are as in gossip.Config.
	Readable func(*Site) bool
	Settle   func(context.Context, consensus.Position) error
	// Rules and Wire, if they are set, stand in for the wiring of gossip alone. What Wire returns, it must run.
	Rules func(consensus.Config, *catalog.Catalog) consensus.Config
	Wire  func(*Site, *consensustest.Node) *gossip.Gossip
}

func gossipRules(cfg consensus.Config, c *catalog.Catalog) consensus.Config {
	cfg.OnColdStart = func(tx kv.Tx, _ consensus.Position, nonce [16]byte) { c.Log.Open(tx, nonce) }
	cfg.OnNewLeader, cfg.Commands = c.Log.Continue, slices.Concat(cfg.Commands, gossip.Commands(c), pin.Commands())
	return cfg
}

// Mesh is a running mesh.
type Mesh struct {
	*rpctest.Mesh
	Sites []*Site
	// cuts holds the pairs of site names that refuse each other.
	cuts sync.Map
}

// Site is one of its sites.
type Site struct {
	*consensustest.Site
	Catalog *catalog.Catalog

	tb      testing.TB
	gossips sync.Map // by *consensustest.Node
	commit  consensus.Command[record.Snapshot, record.ID]
	list    consensus.Command[[]record.ID, rpc.Empty]
}

// Start starts a mesh, and returns once each site has formed.
func Start(tb testing.TB, options Options) *Mesh {
	tb.Helper()
	m := &Mesh{Mesh: consensustest.NewMesh(tb)}
	if options.Loopback {
		m.Mesh = rpctest.NewMesh(tb)
	}
	// The catalogs share founders, which is complete once every port is open.
	founders, founded := make([]record.Site, len(options.Sites)), make(chan struct{})
	for i, name := range options.Sites {
		key := m.Node(name, name+"-1").SiteKey()
		s := m.boot(tb, catalog.New(members.Mesh{Site: name, Founders: founders}, key, pin.Holds), options, founded)
		founders[i] = record.Site{Name: name, Key: []byte(key[32:])}
		for _, n := range s.Nodes {
			founders[i].Nodes = append(founders[i].Nodes, n.Addr)
		}
	}
	close(founded)
	for _, s := range m.Sites {
		s.Settle()
	}
	return m
}

func (m *Mesh) boot(tb testing.TB, c *catalog.Catalog, options Options, founded <-chan struct{}) *Site {
	s := &Site{Catalog: c, tb: tb}
	s.commit = consensus.Command[record.Snapshot, record.ID]{
		Kind: "test.commit",
		Apply: func(tx kv.Tx, _ consensus.Position, snapshot *record.Snapshot) (*record.ID, error) {
			id, err := c.Listings.Commit(tx, *snapshot)
			c.Listings.Judge(tx, record.Judgement{ID: id, Verdict: record.Verdict{Judged: true}}) // No detector runs here.
			return &id, err
		},
	}
	s.list = consensus.Change("test.list", func(tx kv.Tx, ids *[]record.ID) error {
		c.Listings.List(tx, *ids...)
		return nil
	})
	if options.Rules == nil {
		options.Rules = gossipRules
	}
	rules := options.Rules(consensus.Config{Commands: []consensus.AnyCommand{s.commit, s.list}}, c)
	if options.Commands != nil {
		rules.Commands = append(rules.Commands, options.Commands(c)...)
	}
	s.Site = consensustest.New(tb, consensustest.Options{
		Configure: options.Configure,
		Site:      c.Site, Nodes: cmp.Or(options.NodesAt[c.Site], options.Nodes), Mesh: m.Mesh,
		Commands: rules.Commands, OnColdStart: rules.OnColdStart, OnNewLeader: rules.OnNewLeader,
		Guard: func(caller trust.Identity) error {
			if _, cut := m.cuts.Load([2]string{c.Site, caller.Site}); cut && caller.Role == trust.Node {
				return rpc.Errorf(rpc.Unavailable, "the link is cut")
			}
			return nil
		},
		Setup: func(n *consensustest.Node) {
			if options.Wire != nil {
				s.gossips.Store(n, options.Wire(s, n))
				return
			}
			g := gossip.New(gossip.Config{
				Catalog: c, Group: n.Group, Mux: n.Mux, Client: n.Client, Creds: n.Creds, Settle: options.Settle, Log: siteLog(options.Log, c.Site),
				AlonePatience: time.Nanosecond, Readable: func() bool { return options.Readable == nil || options.Readable(s) },
			})
			s.gossips.Store(n, g)
			n.Go(func(ctx context.Context) {
				<-founded
				g.Run(ctx)
			})
			if options.Setup != nil {
				options.Setup(s, n, g)
			}
		},
	})
	for i := range s.Nodes {
		s.Boot(i)
	}
	m.Sites = append(m.Sites, s)
	return s
}

func siteLog(log *slog.Logger, site string) *slog.Logger {
	return cmp.Or(log, slog.New(slog.DiscardHandler)).With("site", site)
}

// Cut makes a site and each of the others refuse one another.
func (m *Mesh) Cut(site *Site, others ...*Site) {
	for _, other := range others {
		m.cuts.Store([2]string{site.Catalog.Site, other.Catalog.Site}, true)
		m.cuts.Store([2]string{other.Catalog.Site, site.Catalog.Site}, true)
	}
}

// Heal ends every cut.
func (m *Mesh) Heal() { m.cuts.Clear() }

// Gossip returns a node's gossip.
func (s *Site) Gossip(n *consensustest.Node) *gossip.Gossip {
	g, _ := s.gossips.Load(n)
	return g.(*gossip.Gossip)
}

// View reads the state of the site's leader.
func (s *Site) View(read func(kv.Reader)) {
	s.Leader().Group.View(func(r kv.Reader, _ consensus.Position) { read(r) })
}

// Lookup returns what the site's leader knows of a snapshot.
func (s *Site) Lookup(id record.ID) (entry catalog.Entry, known bool) {
	s.View(func(r kv.Reader) { entry, known = s.Catalog.Snapshots.Lookup(r, id) })
	return entry, known
}

// Commit commits a snapshot of a host's default dataset.
func (s *Site) Commit(host string, at time.Time, parents ...record.ID) record.ID {
	s.tb.Helper()
	snapshot := record.Snapshot{Host: host, Dataset: "default", Time: at, Key: record.NewKey(), Parents: parents, Bytes: 100}
	s.View(func(r kv.Reader) { snapshot.Previous = s.Catalog.Snapshots.Previous(r, &snapshot) })
	id, err := s.commit.Propose(s.tb.Context(), s.Leader().Group, &snapshot)
	if err != nil {
		s.tb.Fatal(err)
	}
	return *id
}

// Copy waits until the site has heard of the snapshots, and lists them.
func (s *Site) Copy(ids ...record.ID) {
	s.tb.Helper()
	for _, id := range ids {
		s.Eventually(s.Catalog.Site+" hears of "+id.Short(), func() bool {
			_, known := s.Lookup(id)
			return known
		})
	}
	if _, err := s.list.Propose(s.tb.Context(), s.Leader().Group, &ids); err != nil {
		s.tb.Fatal(err)
	}
}

// Spread copies snapshots to every site, and waits until they all know that.
func (m *Mesh) Spread(ids ...record.ID) {
	for _, s := range m.Sites {
		s.Copy(ids...)
	}
	for _, s := range m.Sites {
		for _, id := range ids {
			s.Eventually(s.Catalog.Site+" knows that all sites list "+id.Short(), func() bool {
				entry, _ := s.Lookup(id)
				return len(entry.Sites) == len(m.Sites)
			})
		}
	}
}
