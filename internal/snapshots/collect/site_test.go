package collect

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/site/repair"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/internal/snapshots/verify"
	"github.com/meshvault/meshvault/internal/version"
)

const chunkSize = 16 << 10

// options describe a mesh of whole nodes, on disks that lose unsynced writes. The trash period is zero.
type options struct {
	sites, nodes  int
	queuePage     int
	capacity      int64
	timing        Timing
	old           int  // how many of a site's nodes read no later format than the first
	upgradesLater bool // The site stays at the first format until useLatestFormat.
	dropParts     func(context.Context, []gate.Holder) error
	unsealed      func(kv.Reader) iter.Seq2[manifest.Ref, gate.Holder]
}

type site struct {
	*meshtest.Site
	tb    testing.TB
	parts sync.Map // *node by *consensustest.Node
	// pause, if set, holds the next collection that reaches its step.
	pause atomic.Pointer[pause]
	// beforeDrop, if set, is called before every attempt to drop packs.
	beforeDrop atomic.Pointer[func()]
}

type snapshot = meshtest.Snapshot

type node struct {
	*Collector
	Store    *store.Store
	gate     *gate.Gate
	Repair   *repair.Repair
	verifier *verify.Verifier
}

type pause struct {
	step            step
	reached, resume chan struct{}
}

func start(tb testing.TB, o options) (*gossiptest.Mesh, []*site) {
	tb.Helper()
	o.timing = cmp.Or(o.timing, Timing{Patience: 100 * time.Millisecond, Retry: time.Hour, AfterFree: time.Hour, Period: 2 * time.Hour})
	var sites []*site
	m, _ := meshtest.Start(tb, meshtest.Options{
		Sites: o.sites, Nodes: o.nodes, Capacity: o.capacity,
		Commands: func(c *catalog.Catalog) []consensus.AnyCommand {
			return slices.Concat(Commands(c), verify.Commands(c))
		},
		Configure: func(i int, cfg *consensus.Config) {
			cfg.Commands = append(slices.Clone(cfg.Commands), delayCommand(tb.Context(), i))
			if i < o.old { // The site stays at format 4.
				cfg.Latest = version.Base
			} else if o.old > 0 {
				cfg.Latest = version.Base + 1
			}
		},
		Setup: func(ms *meshtest.Site, n *meshtest.Node) {
			if !slices.ContainsFunc(sites, func(s *site) bool { return s.Site == ms }) {
				sites = append(sites, &site{Site: ms, tb: tb})
			}
			sites[slices.IndexFunc(sites, func(s *site) bool { return s.Site == ms })].wire(n, o)
		},
	})
	for _, s := range sites {
		if s.awaitHealth(); o.old == 0 && !o.upgradesLater {
			s.useLatestFormat()
		}
	}
	return m, sites
}

func startSite(tb testing.TB, o options) *site {
	tb.Helper()
	_, sites := start(tb, o)
	return sites[0]
}

func (s *site) wire(n *meshtest.Node, o options) {
	c := New(n.Store, Config{
		Group: n.Group, Catalog: s.Catalog, Mux: n.Mux, Client: n.Client,
		Release: n.Expiry.ReleaseNow, FetchManifest: n.Replicator.FetchManifest, PauseRecords: n.Gossip.Pause, InContact: n.Gossip.InContact, Unsealed: o.unsealed, DropParts: o.dropParts, Timing: o.timing,
	})
	c.reached = s.hold
	c.queuePage = cmp.Or(o.queuePage, queuePage)
	v := verify.New(verify.Config{Group: n.Group, Store: n.Store.Chunks, Repair: n.Repair, Catalog: s.Catalog, Mux: n.Mux, Client: n.Client, Sealer: n.Creds.Sealer()})
	s.parts.Store(n.Node, &node{c, n.Store, n.Gate, n.Repair, v})
	n.Run(c.Run, v.Run)
}

func (s *site) hold(ctx context.Context, at step) {
	if do := s.beforeDrop.Load(); do != nil && at == stepDrop {
		(*do)()
	}
	if p := s.pause.Load(); p != nil && p.step == at && s.pause.CompareAndSwap(p, nil) {
		close(p.reached)
		select {
		case <-p.resume:
		case <-ctx.Done():
		}
	}
}

func (s *site) node(n *consensustest.Node) *node {
	parts, _ := s.parts.Load(n)
	return parts.(*node)
}

func (s *site) leader() *node { return s.node(s.Leader()) }

func (s *site) awaitHealth() {
	s.tb.Helper()
	s.Eventually("full redundancy", func() bool { return s.leader().Repair.Health(s.tb.Context()).Healthy })
}

func (s *site) useLatestFormat() {
	s.tb.Helper()
	s.Eventually("the latest format is on", func() bool { return s.Leader().Group.RaiseFormat(s.tb.Context(), version.Latest) == nil })
}

func (s *site) gc() *api.Collection {
	s.tb.Helper()
	return meshtest.Ask(s.Site, api.Collect, rpc.Empty{})
}

func (s *site) forget(snapshots ...*snapshot) {
	s.tb.Helper()
	var ids api.IDs
	for _, snap := range snapshots {
		ids.IDs = append(ids.IDs, snap.ID)
	}
	meshtest.Ask(s.Site, api.Forget, ids)
}

// gcAround runs a collection, and calls meanwhile when that is about to take a step.
func (s *site) gcAround(at step, meanwhile func()) (*api.Collection, error) {
	s.tb.Helper()
	p := &pause{at, make(chan struct{}), make(chan struct{})}
	s.pause.Store(p)
	done, addr := make(chan outcome, 1), s.Follower().Addr
	go func() {
		report, err := api.Collect.Call(s.tb.Context(), s.Admin, addr, nil)
		done <- outcome{*cmp.Or(report, &api.Collection{}), err}
	}()
	select {
	case <-p.reached:
	case o := <-done:
		s.tb.Fatalf("the collection ended before step %q: %+v", at, o)
	}
	meanwhile()
	close(p.resume)
	o := <-done
	return &o.report, o.err
}

var seeds atomic.Uint64

// fresh returns chunks that no other call does.
func fresh(count int) []chunk.Chunk { return storetest.Chunks(seeds.Add(1), count, chunkSize) }

// treeOf returns a tree with one file for each run of chunks, named /d/0, /d/1 and so on.
func treeOf(files ...[]chunk.Chunk) *snapshot {
	tree := manifesttest.Tree{}
	for i, file := range files {
		var parts []any
		for _, c := range file {
			parts = append(parts, string(c.Data))
		}
		tree[fmt.Sprintf("/d/%d", i)] = manifesttest.File(parts...)
	}
	return meshtest.Build(tree)
}

func (s *site) backup(files ...[]chunk.Chunk) *snapshot {
	s.tb.Helper()
	return s.Save(treeOf(files...))
}

func (s *site) presence(chunks ...chunk.Chunk) []store.Presence {
	s.tb.Helper()
	n := s.leader()
	presence, err := n.Store.Locator.Have(s.tb.Context(), storetest.Names(chunks), n.Group.Applied())
	meshtest.Must(s.tb, err)
	return presence
}

// stored counts those of the chunks that the site has.
func (s *site) stored(chunks []chunk.Chunk) (count int) {
	s.tb.Helper()
	for _, p := range s.presence(chunks...) {
		if p.State != store.Absent {
			count++
		}
	}
	return count
}

// expectOnly fails the test unless the site holds one copy of each chunk of the snapshots, and nothing else.
func (s *site) expectOnly(snapshots ...*snapshot) {
	s.tb.Helper()
	s.Restore(snapshots...)
	all := chunk.Map{}
	for _, snap := range snapshots {
		maps.Copy(all, snap.Chunks)
	}
	if got := s.leader().Store.Table.Summary().Chunks; got != uint64(len(all)) {
		s.tb.Fatalf("site %s stores %d chunks, and %d are live", s.Catalog.Site, got, len(all))
	}
	s.View(func(r kv.Reader) {
		if unfinished(r) {
			s.tb.Error("packs are left condemned")
		}
	})
}

// pin opens a pin, and returns what ends it.
func (s *site) pin(snap record.ID) (end func()) {
	s.tb.Helper()
	p := pin.Pin{Key: record.NewKey(), Snapshot: snap}
	_, err := pin.Renew.Propose(s.tb.Context(), s.Leader().Group, &p)
	meshtest.Must(s.tb, err)
	return func() {
		_, err := pin.End.Propose(s.tb.Context(), s.Leader().Group, &[]pin.Pin{p})
		meshtest.Must(s.tb, err)
	}
}

// awaitQuiet waits until no transfer holds a pin.
func (s *site) awaitQuiet() {
	s.tb.Helper()
	s.Eventually("the pins end", func() (quiet bool) {
		s.View(func(r kv.Reader) { quiet = len(pin.All(r)) == 0 })
		return quiet
	})
}

func (s *site) packOf(name chunk.Name) *packtable.Pack {
	s.tb.Helper()
	chunks := s.leader().Store
	copies, err := chunks.Index.Lookup(s.tb.Context(), []chunk.Name{name}, chunks.Table.Summary().Last)
	meshtest.Must(s.tb, err)
	for _, c := range copies[0] {
		if p := chunks.Table.Pack(c.Pack); p != nil {
			return p
		}
	}
	s.tb.Fatal("no pack has the chunk")
	return nil
}

// destroy erases shards of the pack that holds a chunk, behind their nodes' backs.
func (s *site) destroy(name chunk.Name, shards int) {
	s.tb.Helper()
	s.awaitHealth()
	p := s.packOf(name)
	for i := range shards {
		holder := slices.IndexFunc(s.Nodes, func(n *consensustest.Node) bool { return n.Group.Self().ID == p.Shards[i].Node })
		storetest.Editor(s.tb, s.node(s.Nodes[holder]).Store.Keeper.Shards, p, i)(s.Nodes[holder].FS, storetest.Erase)
	}
}

func chunksOf(m chunk.Map) (chunks []chunk.Chunk) {
	for name, data := range m {
		chunks = append(chunks, chunk.Chunk{Name: name, Data: data})
	}
	return chunks
}

// nodesOf returns the manifest of a tree whose files' chunks have the usual size.
func nodesOf(snap *snapshot) []chunk.Chunk {
	return slices.DeleteFunc(chunksOf(snap.Chunks), func(c chunk.Chunk) bool { return len(c.Data) == chunkSize })
}
