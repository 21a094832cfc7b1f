package statecopy_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/statefile"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/internal/site/vfsutil"
	"github.com/meshvault/meshvault/test/virtual"
)

const seek = 16 * time.Millisecond

var (
	disks  = []string{"/disk1", "/disk2"}
	secret = [32]byte{1}
	set    = consensus.Change("test.set", func(tx kv.Tx, row *[2]string) error {
		tx.Set([]byte("t"+row[0]), []byte(row[1]))
		return nil
	})
)

type site struct {
	*storetest.Site
	t *testing.T
	// files has each node's vfs.FS by its index.
	files sync.Map
	// syncs counts those of each node's copy, and fault, if set, may fail or delay one.
	syncs [12]atomic.Int64
	fault atomic.Pointer[func(node int, path string) error]
	// readOnly is how many of the first nodes have disks that take no writes, and missing how many have none in reach.
	readOnly, missing atomic.Int64
	// namesNoShards has the nodes lack the call for what is on flash, as release 0.6 does.
	namesNoShards atomic.Bool
}

func start(t *testing.T, nodes int, racks ...string) *site {
	return startMixed(t, nodes, nodes, racks...)
}

// startMixed gives disks only to the first nodes.
func startMixed(t *testing.T, nodes, withDisks int, racks ...string) *site {
	s := &site{t: t}
	inRack := func(node int, cfg *consensus.Config) {
		if node < len(racks) {
			cfg.Rack = racks[node]
		}
	}
	s.Site = storetest.Start(t, storetest.Options{
		Options: consensustest.Options{Nodes: nodes, Commands: []consensus.AnyCommand{set, track}, LogEntries: 20, Configure: inRack},
		Configure: func(n *consensustest.Node, cfg *store.Config) {
			s.files.Store(n.Index, cfg.FS)
			n.Mux.Intercept(func(_ context.Context, call rpc.Request, handle func() error) error {
				if call.Path == "/store/state/on-flash" && s.namesNoShards.Load() {
					return rpc.Errorf(rpc.Unsupported, "no such call")
				}
				return handle()
			})
			cfg.Disks, cfg.Secret, cfg.Owner = disks, secret, n.Name
			if n.Index >= withDisks {
				cfg.Disks = nil
			}
			cfg.FS = errorfs.Wrap(cfg.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if n.Index < int(s.readOnly.Load()) && op.Kind == errorfs.OpFileWriteAt && strings.HasPrefix(op.Path, "/disk") {
					return syscall.EROFS
				}
				if n.Index < int(s.missing.Load()) && strings.HasPrefix(op.Path, "/disk") {
					return syscall.ENOENT
				}
				if op.Kind != errorfs.OpFileWriteAt || !strings.Contains(op.Path, ".state") { // One sync follows each.
					return nil
				}
				s.syncs[n.Index].Add(1)
				time.Sleep(seek)
				if fault := s.fault.Load(); fault != nil {
					return (*fault)(n.Index, op.Path)
				}
				return nil
			}))
		},
	})
	return s
}

func (s *site) set(node int, key, value string) {
	if _, err := set.Propose(s.t.Context(), s.Store(node).Group, &[2]string{key, value}); err != nil {
		s.t.Error(err)
	}
}

func (s *site) settle(node int, key, value string) {
	s.set(node, key, value)
	if err := s.Store(node).Copies.Settle(s.t.Context()); err != nil {
		s.t.Error(err)
	}
}

// holders counts the nodes whose disks have a row.
func (s *site) holders(key, value string) (count int) {
	for node := range s.files.Range {
		if s.holds(node.(int), key, value) {
			count++
		}
	}
	return count
}

func (s *site) holds(node int, key, value string) (found bool) {
	files, _ := s.files.Load(node)
	fs := files.(vfs.FS)
	if c, _ := statefile.Newest(s.t.Context(), fs, shard.StateDirs(fs, disks, ""), secret); c != nil {
		_ = c.Rows(s.t.Context(), "t"+key, func(k, v []byte) error {
			found = found || string(k) == "t"+key && string(v) == value
			return nil
		})
	}
	return found
}

func TestCallersShareRoundsAndEachGetsThreeCopies(t *testing.T) {
	const callers, over = 300, time.Second
	for _, nodes := range []int{3, 6} {
		virtual.Run(t, fmt.Sprint(nodes, " nodes"), func(t *testing.T) {
			s := start(t, nodes)
			s.settle(0, "first", "")
			for i := range s.syncs {
				s.syncs[i].Store(0)
			}
			var all sync.WaitGroup
			for i := range callers {
				all.Go(func() {
					time.Sleep(over * time.Duration(i) / callers)
					s.settle(i%nodes, fmt.Sprint(i), "x")
					if i%10 == 0 && s.holders(fmt.Sprint(i), "x") < 3 {
						t.Errorf("row %d is settled with fewer than three copies", i)
					}
				})
			}
			all.Wait()
			// A round takes a seek, and the disks then rest for as long.
			total, most := int64(0), int64(over/(2*seek)+3)
			for i := range s.syncs {
				syncs := s.syncs[i].Load()
				if total += syncs; syncs > most {
					t.Errorf("%d callers cost node %d %d syncs, and not at most %d", callers, i, syncs, most)
				}
			}
			if total > 3*most {
				t.Errorf("%d callers cost %d syncs, and not at most %d", callers, total, 3*most)
			}
		})
	}
}

func TestARoundFollowsTheLastAtOnce(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const rounds = 10
		s := start(t, 3)
		s.settle(0, "row", "")
		began := time.Now()
		for i := range rounds {
			s.settle(0, "row", fmt.Sprint(i))
		}
		if took := time.Since(began); took > rounds*seek*3/2 {
			t.Errorf("%d rounds of one seek took %v", rounds, took)
		}
	})
}

func TestEveryCopyFollowsUnaskedAndAfterAStateTransfer(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := start(t, 5)
		s.Kill(4)
		for i := range 200 {
			s.set(0, fmt.Sprint(i), "x")
		}
		s.Restart(4)
		s.Eventually("five copies", func() bool { return s.holders("0", "x") == 5 })
		s.set(0, "0", "y")
		time.Sleep(5 * time.Second)
		if got := s.holders("0", "y"); got != 5 {
			t.Errorf("after five seconds, %d of 5 copies have a change", got)
		}
	})
}

func TestTheCopiesStaySmall(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := start(t, 3)
		value := make([]byte, 100<<10)
		for range 100 {
			_, _ = rand.Read(value)
			s.settle(0, "row", string(value))
			if got := s.holders("row", string(value)); got != 3 {
				t.Fatalf("a row is settled with %d copies", got)
			}
			time.Sleep(time.Second / 2)
		}
		for node, files := range s.files.Range {
			fs, size := files.(vfs.FS), int64(0)
			for _, dir := range shard.StateDirs(fs, disks, "") {
				names, _ := fs.List(dir)
				for _, name := range names {
					if info, err := fs.Stat(fs.PathJoin(dir, name)); err == nil {
						size += info.Size()
					}
				}
			}
			if size > 3<<20 {
				t.Errorf("after 10 MB of changes to one row, node %v keeps %d bytes", node, size)
			}
		}
	})
}

func TestNoShardGoesWhileTheCopiesNameIt(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := start(t, 3)
		g, row := s.Store(0).Group, &packtable.Pack{ID: pack.ID{1}, Size: 100}
		for _, m := range g.Members() {
			row.Shards = append(row.Shards, packtable.Shard{Node: m.ID, Stamp: g.Applied()})
		}
		_, added := packtable.Add.Propose(t.Context(), g, row)
		_, condemned := packtable.Condemn.Propose(t.Context(), g, &[]packtable.Number{1})
		s.settle(0, "row", "")
		s.fault.Store(new(func(int, string) error { time.Sleep(10 * time.Second); return nil }))
		_, dropped := packtable.Drop.Propose(t.Context(), g, &packtable.Dropping{Packs: []packtable.Number{1}, Condemned: g.Applied()})
		if err := errors.Join(added, condemned, dropped); err != nil {
			t.Fatal(err)
		}
		unswept := func() (nodes int) {
			g.Look(func(r kv.Reader) { nodes = len(packtable.Littered(r)) })
			return nodes
		}
		if time.Sleep(8 * time.Second); unswept() != 3 {
			t.Errorf("only %d nodes have kept their shards for the copies", unswept())
		}
		s.fault.Store(nil)
		s.Eventually("the shards to go", func() bool { return unswept() == 0 })
	})
}

func TestASlowDiskHoldsUpOneRound(t *testing.T) {
	for nodes, want := range map[int]int{3: 2, 4: 3} {
		virtual.Run(t, fmt.Sprint(nodes), func(t *testing.T) {
			s := start(t, nodes)
			s.settle(1, "row", "")
			s.fault.Store(new(func(node int, _ string) error {
				if node == 0 {
					time.Sleep(5 * time.Second)
				}
				return nil
			}))
			began := time.Now()
			for i := range 10 {
				s.settle(1, "row", fmt.Sprint(i))
				if got := s.holders("row", fmt.Sprint(i)); got != want {
					t.Fatalf("a row is settled with %d copies, and not %d", got, want)
				}
			}
			if took := time.Since(began); took > 3*roster.Patience {
				t.Errorf("ten rounds took %v", took)
			}
			s.fault.Store(nil)
			s.Eventually("the slow disk to catch up", func() bool { return s.holders("row", "9") == nodes })
		})
	}
}

func TestACopyLeavesADiskThatRefusesIt(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := start(t, 3)
		s.settle(0, "row", "")
		s.fault.Store(new(func(int, string) error { return syscall.ENOSPC }))
		s.set(0, "row", "full")
		for node := range 3 {
			if err := s.Store(node).Copies.SettleUpTo(t.Context(), s.Store(0).Group.Applied()); err == nil || s.holders("row", "full") > 0 {
				t.Errorf("node %d calls a row settled that no disk has", node)
			}
		}
		s.Eventually("a disk to say why it has no copy", func() bool {
			return strings.Contains(fmt.Sprint(s.Store(0).Keeper.Shards.Disks()), "catalog cannot be written")
		})
		s.fault.Store(new(func(_ int, path string) error {
			if strings.HasPrefix(path, disks[0]) {
				return syscall.ENOSPC
			}
			return nil
		}))
		s.Eventually("three copies on the other disks", func() bool { return s.holders("row", "full") == 3 })
	})
}

func TestACopyIsNewerThanAnEarlierLineageWhoseClockWasAhead(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s := start(t, 3)
		s.settle(0, "row", "")
		files, _ := s.files.Load(0)
		fs := files.(vfs.FS)
		label := fs.PathDir(fs.PathDir(shard.StateDirs(fs, disks, "")[0]))
		dir := shard.StateDirIn(fs, fs.PathJoin(label, "0000000000000001"))
		if err := vfsutil.MakeDir(fs, dir); err != nil {
			t.Fatal(err)
		}
		atOnce, noRows := func(_ bool, work func() error) error { return work() }, func(func(_, _ []byte) bool) {}
		old, err := statefile.Create(fs, dir, secret, atOnce, nil, noRows)
		if err == nil {
			err = old.Append(nil, statefile.Stamp{Site: s.Store(0).Copies.Site, Lineage: 1, Term: 1, Index: 1, Written: time.Now().Add(time.Hour).UnixNano()})
		}
		if err != nil {
			t.Fatal(err)
		}
		if s.Kill(0); s.holds(0, "row", "") {
			t.Fatal("the earlier lineage does not look newer")
		}
		s.Restart(0)
		s.settle(1, "row", "x")
		s.Eventually("the newest copy to have the row", func() bool { return s.holds(0, "row", "x") })
	})
}
