// Package consensustest runs a site of real members for tests: on a network in
// memory, and on file systems that lose unsynced writes when a node is killed.
// Package virtual puts such a test on virtual time.
package consensustest

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/rpc/rpctest"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/trust"
)

// patience bounds every wait. It is long, for the sake of busy machines.
const patience = 30 * time.Second

// Options describe a site. The zero value is three nodes with no commands.
type Options struct {
	Nodes int
	// Site is the site's name, "site" by default. Nodes are Site-1, Site-2 and so on.
	Site string
	// Mesh lets several sites trust one another.
	Mesh         *rpctest.Mesh
	Commands     []consensus.AnyCommand
	OnColdStart  func(tx kv.Tx, at consensus.Position, nonce [16]byte)
	OnNewLeader  func(tx kv.Tx, term uint64)
	WhyNotForm   func() string
	LogEntries   int
	VoterAbsence time.Duration
	// ColdPatience is as in consensus.Config.
	ColdPatience time.Duration
	CompareEvery time.Duration
	// WrapFS, if set, stands between node i's member and its disk.
	WrapFS func(i int, fs vfs.FS) vfs.FS
	// Configure, if set, may change node i's configuration each time that it starts.
	Configure func(i int, cfg *consensus.Config)
	// Dir, if set, is a real folder that holds the members' state instead.
	Dir string
	// Guard, if set, is asked about every caller that Cut does not refuse.
	Guard func(trust.Identity) error
	// Setup is called each time that a node starts, before it is ready.
	Setup func(*Node)
	Log   *slog.Logger
}

// Site is a running site. Its methods must not be called concurrently.
type Site struct {
	// Nodes[i] is replaced whenever node i starts.
	Nodes []*Node
	Mesh  *rpctest.Mesh
	// Formed is how far the log had come when Start returned.
	Formed consensus.Position

	tb       testing.TB
	options  Options
	founders []consensus.Peer
	servers  []*rpctest.Server
	disks    []*vfs.MemFS // what each node's next start will find
	side     atomic.Pointer[map[string]bool]
	severed  sync.Map // by the names of the callee and the caller
}

// Node is one run of a node's process.
type Node struct {
	rpctest.Server // for its Addr, Creds, Mux and Client

	Index int
	Name  string
	Group *consensus.Group
	// FS is the node's disk. The folder "consensus" is taken.
	FS *vfs.MemFS

	ctx      context.Context
	cancel   context.CancelFunc
	workers  sync.WaitGroup
	cleanups []func()
}

// Go runs f until the node is killed, which waits for it.
func (n *Node) Go(f func(context.Context)) { n.workers.Go(func() { f(n.ctx) }) }

// Cleanup calls f once the node has been killed, and its handlers and
// goroutines have returned. Its writes are lost.
func (n *Node) Cleanup(f func()) { n.cleanups = append(n.cleanups, f) }

// Running reports whether the node has not been killed.
func (n *Node) Running() bool { return n.ctx.Err() == nil }

// Killed returns a channel that is closed when the node is killed.
func (n *Node) Killed() <-chan struct{} { return n.ctx.Done() }

// Start starts a site, and returns once all its nodes see each other up.
func Start(tb testing.TB, options Options) *Site {
	tb.Helper()
	s := New(tb, options)
	for i := range s.Nodes {
		s.Boot(i)
	}
	s.Settle()
	s.Formed = s.Nodes[0].Group.Applied()
	return s
}

// NewMesh returns a mesh in memory for a test. A benchmark's is on loopback, since sockets are part of the cost.
func NewMesh(tb testing.TB) *rpctest.Mesh {
	tb.Helper()
	if _, ok := tb.(*testing.B); ok {
		return rpctest.NewMesh(tb)
	}
	return rpctest.NewMemoryMesh(tb)
}

// New returns a site whose nodes have yet to Boot.
func New(tb testing.TB, options Options) *Site {
	tb.Helper()
	options.Site = cmp.Or(options.Site, "site")
	if options.Mesh == nil {
		options.Mesh = NewMesh(tb)
	}
	s := &Site{tb: tb, options: options, Mesh: options.Mesh}
	for range cmp.Or(options.Nodes, 3) {
		i := s.Grow()
		s.founders = append(s.founders, consensus.Peer{Name: s.name(i), Addr: s.servers[i].Addr})
	}
	return s
}

func (s *Site) name(i int) string { return fmt.Sprintf("%s-%d", s.options.Site, i+1) }

// Grow adds a node that has yet to Boot, and returns its index.
func (s *Site) Grow() int {
	i := len(s.Nodes)
	s.servers = append(s.servers, s.Mesh.Serve(s.options.Site, s.name(i)))
	s.disks = append(s.disks, vfs.NewCrashableMem())
	s.Nodes = append(s.Nodes, nil)
	return i
}

// Misdirect gives the nodes that start from now on a dead address for node i.
func (s *Site) Misdirect(i int) {
	s.founders = slices.Clone(s.founders)
	s.founders[i].Addr = "127.0.0.1:1"
}

// Add starts a further node, waits until it is up, and returns its index.
func (s *Site) Add() int {
	s.tb.Helper()
	i := s.Grow()
	s.Restart(i)
	return i
}

// Boot starts node i, killing it first if need be, and doesn't wait for it.
func (s *Site) Boot(i int) {
	s.tb.Helper()
	s.Kill(i)
	if s.Nodes[i] != nil {
		s.servers[i].Restart()
	}
	n := &Node{Server: *s.servers[i], Index: i, Name: s.name(i), FS: s.disks[i]}
	n.Mux.Guard(s.guard(n.Name))
	cfg := consensus.Config{
		Self: consensus.Peer{Name: n.Name, Addr: n.Addr}, Founders: s.founders, WhyNotForm: s.options.WhyNotForm,
		FS: n.FS, Dir: "consensus", Mux: n.Mux, Client: n.Client,
		Commands: s.options.Commands, OnColdStart: s.options.OnColdStart, OnNewLeader: s.options.OnNewLeader,
		VoterAbsence: s.options.VoterAbsence, ColdPatience: s.options.ColdPatience, LogEntries: s.options.LogEntries, CompareEvery: s.options.CompareEvery,
		LateAfter: patience, // A node that is killed or cut off fails its probes at once, so a late one is only short of CPU.
	}
	if s.options.Dir != "" {
		cfg.FS, cfg.Dir = vfs.Default, vfs.Default.PathJoin(s.options.Dir, n.Name)
	}
	if s.options.WrapFS != nil {
		cfg.FS = s.options.WrapFS(i, n.FS)
	}
	if s.options.Log != nil {
		cfg.Log = s.options.Log.With("self", n.Name)
	}
	if s.options.Configure != nil {
		s.options.Configure(i, &cfg)
	}
	var err error
	if n.Group, err = consensus.Open(cfg); err != nil {
		s.tb.Fatal(err)
	}
	n.ctx, n.cancel = context.WithCancel(context.Background())
	s.Nodes[i] = n
	release := sync.OnceFunc(func() {
		if err := n.Group.Close(); err != nil {
			s.tb.Errorf("close %s: %v", n.Name, err)
		}
	})
	if s.options.Dir != "" {
		n.Cleanup(release) // The next start needs the folder's lock.
	}
	s.tb.Cleanup(func() {
		s.Kill(i)
		release()
	})
	if s.options.Setup != nil {
		s.options.Setup(n)
	}
}

// Kill cuts the power of the given nodes. Their Groups can still be read.
func (s *Site) Kill(nodes ...int) {
	var killed []*Node
	for _, i := range nodes {
		if n := s.Nodes[i]; n != nil && n.Running() {
			killed = append(killed, n)
		}
	}
	// Each node falls silent before its disk is copied, so it acknowledges
	// nothing that the copy lacks.
	var stopping sync.WaitGroup
	for _, n := range killed {
		n.cancel()
		stopping.Go(n.Group.Stop)
		stopping.Go(n.Stop)
	}
	stopping.Wait()
	for _, n := range killed {
		n.workers.Wait()
		s.disks[n.Index] = n.FS.CrashClone(vfs.CrashCloneCfg{})
		for i := len(n.cleanups) - 1; i >= 0; i-- {
			n.cleanups[i]()
		}
	}
}

// Cut makes the given nodes and the rest refuse each other's calls, in place of
// any earlier cut. With none given, it heals the site. It holds across restarts.
func (s *Site) Cut(nodes ...int) {
	side := map[string]bool{}
	for _, i := range nodes {
		side[s.name(i)] = true
	}
	s.side.Store(&side)
}

// Sever makes two nodes refuse each other's calls for good. Both still reach the rest.
func (s *Site) Sever(i, j int) {
	s.severed.Store([2]string{s.name(i), s.name(j)}, true)
	s.severed.Store([2]string{s.name(j), s.name(i)}, true)
}

func (s *Site) guard(self string) func(trust.Identity) error {
	return func(caller trust.Identity) error {
		_, severed := s.severed.Load([2]string{self, caller.Name})
		if side := s.side.Load(); severed || side != nil && caller.Site == s.options.Site && (*side)[caller.Name] != (*side)[self] {
			return rpc.Errorf(rpc.Unavailable, "%s is cut off from %s", self, caller.Name)
		}
		if s.options.Guard != nil {
			return s.options.Guard(caller)
		}
		return nil
	}
}

// Restart boots the given nodes, killing them first if need be, and Settles.
func (s *Site) Restart(nodes ...int) {
	s.tb.Helper()
	s.Kill(nodes...)
	for _, i := range nodes {
		s.Boot(i)
	}
	s.Settle()
}

// Wipe kills node i and gives it an empty disk, for its next start.
func (s *Site) Wipe(i int) { s.SetDisk(i, vfs.NewCrashableMem()) }

// CopyDisk returns what a power cut would leave of node i's disk now.
func (s *Site) CopyDisk(i int) *vfs.MemFS { return s.disks[i].CrashClone(vfs.CrashCloneCfg{}) }

// SetDisk kills node i and gives it that disk, for its next start.
func (s *Site) SetDisk(i int, disk *vfs.MemFS) {
	s.Kill(i)
	s.disks[i] = disk
}

// Running returns the nodes that have not been killed.
func (s *Site) Running() []*Node {
	var running []*Node
	for _, n := range s.Nodes {
		if n != nil && n.Running() {
			running = append(running, n)
		}
	}
	return running
}

// Settle waits until every running node has a leader, and sees exactly the running nodes up.
func (s *Site) Settle() {
	s.tb.Helper()
	s.Eventually("the site to settle", func() bool {
		running := s.Running()
		for _, n := range running {
			leader, ok := n.Group.Leader()
			if !ok || !n.Group.Up(leader.ID) || len(n.Group.Live()) != len(running) {
				return false
			}
			for _, other := range running {
				if !n.Group.Up(other.Group.Self().ID) {
					return false
				}
			}
		}
		return true
	})
}

// Leader waits for a running node to lead, and returns it.
func (s *Site) Leader() *Node {
	s.tb.Helper()
	var leader *Node
	s.Eventually("a leader", func() bool {
		for _, leader = range s.Running() {
			if m, ok := leader.Group.Leader(); ok && m.Name == leader.Name {
				return true
			}
		}
		return false
	})
	return leader
}

// Eventually waits until done, or fails the test with what each node is waiting for.
func (s *Site) Eventually(what string, done func() bool) {
	s.tb.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			for _, n := range s.Running() {
				s.tb.Logf("%s: applied %d, error %v, blocked %q", n.Name, n.Group.Applied(), n.Group.Err(), n.Group.Blocked())
			}
			s.tb.Fatalf("gave up waiting for %s", what)
		}
	}
}
