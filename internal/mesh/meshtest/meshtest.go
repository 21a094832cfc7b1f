// Package meshtest runs sites that store, list and replicate snapshots, in one
// process, for the tests of those parts and of what builds on them. Its nodes
// are wired as real ones are, by package datapath, and have no trash period.
package meshtest

import (
	"bytes"
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/node/datapath"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/lockclock"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
)

// Options describe a mesh. The zero value is one site of three nodes.
type Options struct {
	// Sites are named a, b and c.
	Sites, Nodes int
	Capacity     int64
	Commands     func(*catalog.Catalog) []consensus.AnyCommand
	// Configure is as in consensustest.Options.
	Configure func(i int, cfg *consensus.Config)
	// Replacements is as in datapath.Config.
	Replacements func(context.Context) ([]catalog.Replacement, error)
	// LockClock is too.
	LockClock lockclock.Source
	// Trash is the trash period, which also spaces out restore points.
	Trash time.Duration
	// Idle names the loops that are not to run, such as "repair".
	Idle []string
	// DataLog, unless nil, gets what the nodes' data paths log.
	DataLog *slog.Logger
	// Setup adds parts to each node as it starts.
	Setup func(*Site, *Node)
}

// Site is a running site.
type Site struct {
	*gossiptest.Site
	// Admin calls the site's nodes as an administrator.
	Admin *rpc.Client

	tb        testing.TB
	nodes     sync.Map // *Node by *consensustest.Node
	intercept atomic.Pointer[rpc.Interceptor]
	diskRoom  atomic.Uint64
	fullDisks sync.Map // by the node's index
}

// Node is one run of a node.
type Node struct {
	*consensustest.Node
	*datapath.Parts

	started <-chan struct{}
}

// Run runs each loop from when the mesh has formed until the node is killed.
func (n *Node) Run(loops ...func(context.Context)) {
	for _, loop := range loops {
		n.Go(func(ctx context.Context) {
			<-n.started
			loop(ctx)
		})
	}
}

// Start starts a mesh, and returns it with its sites.
func Start(tb testing.TB, o Options) (*gossiptest.Mesh, []*Site) {
	tb.Helper()
	var sites []*Site
	started := make(chan struct{})
	defer close(started)
	m := gossiptest.Start(tb, gossiptest.Options{
		Sites: []string{"a", "b", "c"}[:cmp.Or(o.Sites, 1)], Nodes: o.Nodes,
		Rules: datapath.WithRules, Commands: o.Commands, Configure: o.Configure,
		Wire: func(gs *gossiptest.Site, n *consensustest.Node) *gossip.Gossip {
			at := slices.IndexFunc(sites, func(s *Site) bool { return s.Site == gs })
			if at < 0 {
				at = len(sites)
				sites = append(sites, &Site{Site: gs, tb: tb})
			}
			return sites[at].wire(&Node{Node: n, started: started}, o).Gossip
		},
	})
	for _, s := range sites {
		s.Admin = m.Client(m.Admin(), rpc.Options{Site: s.Catalog.Site})
	}
	return m, sites
}

func (s *Site) wire(n *Node, o Options) *Node {
	var err error
	n.Parts, err = datapath.Open(datapath.Config{
		Store:   store.Config{Group: n.Group, Client: n.Client, Mux: n.Mux, FS: measured{n.FS, s, n.Index}, Dir: "/", Capacity: o.Capacity, HoldMove: s.holdsMove},
		Catalog: s.Catalog, Credentials: n.Creds, AlonePatience: time.Nanosecond, Replacements: o.Replacements, LockClock: o.LockClock, Trash: o.Trash, Log: cmp.Or(o.DataLog, slog.New(slog.DiscardHandler)),
	})
	Must(s.tb, err)
	n.Cleanup(func() { _ = n.Store.Close() })
	n.Mux.Intercept(func(ctx context.Context, call rpc.Request, handle func() error) error {
		if intercept := s.intercept.Load(); intercept != nil && *intercept != nil {
			return (*intercept)(ctx, call, handle)
		}
		return handle()
	})
	for name, loop := range n.Loops() {
		if !slices.Contains(o.Idle, name) {
			n.Run(loop)
		}
	}
	s.nodes.Store(n.Node, n)
	if o.Setup != nil {
		o.Setup(s, n)
	}
	return n
}

// Must ends the test if there is an error.
func Must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// Intercept runs f around every call that the site's nodes serve, in place of any earlier one.
func (s *Site) Intercept(f rpc.Interceptor) { s.intercept.Store(&f) }

// Refuse returns an interceptor that fails every call on those paths.
func Refuse(paths ...string) rpc.Interceptor {
	return func(_ context.Context, call rpc.Request, handle func() error) error {
		if slices.Contains(paths, call.Path) {
			return rpc.Errorf(rpc.Internal, "the test refuses %s", call.Path)
		}
		return handle()
	}
}

// Parts returns the parts of a node.
func (s *Site) Parts(n *consensustest.Node) *Node {
	parts, _ := s.nodes.Load(n)
	return parts.(*Node)
}

// Lead returns the site's leader.
func (s *Site) Lead() *Node { return s.Parts(s.Leader()) }

// Follower returns a running node that does not lead.
func (s *Site) Follower() *Node {
	leader := s.Leader()
	return s.Parts(slices.DeleteFunc(s.Running(), func(n *consensustest.Node) bool { return n == leader })[0])
}

// Ask calls a method as an administrator, and ends the test if that fails. Like a real client, it waits out an election.
func Ask[Req, Resp any](s *Site, m rpc.Method[Req, Resp], req Req) (resp *Resp) {
	s.tb.Helper()
	var err error
	s.Eventually("a leader to answer "+m.Path, func() bool {
		resp, err = m.Call(s.tb.Context(), s.Admin, s.Follower().Addr, &req)
		return rpc.CodeOf(err) != rpc.Unavailable || !strings.Contains(err.Error(), "has no leader")
	})
	Must(s.tb, err)
	return resp
}

// Snapshot is a tree and all its chunks. It has an ID once it is committed.
type Snapshot struct {
	ID     record.ID
	Host   string
	Root   chunk.Name
	Chunks chunk.Map
	// Key is that of its backup, and a new one for each commit if zero.
	Key record.Key
	// Paths are the sources that its job names.
	Paths [][]byte
	// Bytes is the size that its record states.
	Bytes uint64
}

// Build returns a snapshot of host "h" that no site has yet.
func Build(tree manifesttest.Tree) *Snapshot {
	snap := &Snapshot{Host: "h", Chunks: chunk.Map{}}
	snap.Root = tree.Build(snap.Chunks)
	return snap
}

// Blocks returns the snapshot's chunks, in the order of their names.
func (snap *Snapshot) Blocks() []block.Block {
	var chunks []chunk.Chunk
	for _, name := range slices.SortedFunc(maps.Keys(snap.Chunks), chunk.Name.Compare) {
		chunks = append(chunks, chunk.Chunk{Name: name, Data: snap.Chunks[name]})
	}
	return block.Build(chunks)
}

// Upload stores what the site lacks of a snapshot, and offers none of it to other sites.
func (s *Site) Upload(snap *Snapshot) *Snapshot {
	s.tb.Helper()
	blocks := snap.Blocks()
	var err error
	s.Eventually("the site to take an upload", func() bool { // On a busy machine its nodes may seem down for a moment.
		n := s.Lead()
		var presence []store.Presence
		if presence, err = n.Store.Locator.Have(s.tb.Context(), block.Names(blocks), n.Group.Applied()); err == nil {
			err = n.Store.Writer.Write(s.tb.Context(), block.Keep(blocks, func(i int) bool { return presence[i].State != store.Durable }))
		}
		return rpc.CodeOf(err) != rpc.Unavailable && rpc.CodeOf(err) != rpc.Busy
	})
	Must(s.tb, err)
	return snap
}

// Prove returns the gate's proof of a snapshot, which is nil if a chunk is missing.
func (s *Site) Prove(snap *Snapshot, base record.ID) *gate.Proof {
	s.tb.Helper()
	proof, err := s.Lead().Gate.Check(s.tb.Context(), gate.Check{Root: snap.Root, Base: base, Found: func(manifest.Item, bool) error { return nil }})
	Must(s.tb, err)
	return proof
}

// Commit lists a proven snapshot, with no check for rot or of the quota.
func (n *Node) Commit(ctx context.Context, s record.Snapshot, proof *gate.Proof, added record.Added) (id record.ID, err error) {
	err = n.Gate.Present(ctx, s.Host, proof, func(c gate.Claim) (err error) {
		id, err = n.Gate.Commit(ctx, s, c, added)
		return err
	})
	return id, err
}

// Present asks the gate to commit a proven snapshot.
func (s *Site) Present(snap *Snapshot, proof *gate.Proof) (err error) {
	snap.ID, err = s.Lead().Commit(s.tb.Context(), record.Snapshot{Host: snap.Host, Dataset: "d", Paths: snap.Paths, Bytes: snap.Bytes, Key: cmp.Or(snap.Key, record.NewKey())}, proof, record.Added{})
	s.Lead().Detector.Committed(catalog.DatasetName{Host: snap.Host, Dataset: "d"})
	return err
}

// Admit commits a snapshot whose chunks must be there.
func (s *Site) Admit(snap *Snapshot, base record.ID) *Snapshot {
	s.tb.Helper()
	var err error
	s.Eventually("the gate to decide", func() bool { // A host tries again too, if nodes seem down for a moment.
		proof := s.Prove(snap, base)
		if proof == nil {
			s.tb.Fatal("the gate misses a chunk")
		}
		err = s.Present(snap, proof)
		return rpc.CodeOf(err) != rpc.Busy
	})
	Must(s.tb, err)
	return snap
}

// Save uploads and commits a snapshot.
func (s *Site) Save(snap *Snapshot) *Snapshot {
	s.tb.Helper()
	return s.Admit(s.Upload(snap), record.ID{})
}

// AwaitListed waits until the site lists the snapshot, and knows of that many sites that do.
func (s *Site) AwaitListed(snap *Snapshot, sites int) {
	s.tb.Helper()
	s.Eventually(s.Catalog.Site+" to list snapshot "+snap.ID.Short(), func() bool {
		e, _ := s.Lookup(snap.ID)
		return e.Listed() && len(e.Sites) >= sites
	})
}

// Restore fails the test unless the site can supply every chunk of the snapshots.
func (s *Site) Restore(snapshots ...*Snapshot) {
	s.tb.Helper()
	n := s.Follower()
	_, err := n.Group.Barrier(s.tb.Context())
	Must(s.tb, err)
	for _, snap := range snapshots {
		names := slices.Collect(maps.Keys(snap.Chunks))
		found, err := n.Store.Lenient.Get(s.tb.Context(), names)
		Must(s.tb, err)
		for i, name := range names {
			if !bytes.Equal(found[i], snap.Chunks[name]) {
				s.tb.Fatalf("site %s has lost a chunk of snapshot %s", s.Catalog.Site, snap.ID.Short())
			}
		}
	}
}
