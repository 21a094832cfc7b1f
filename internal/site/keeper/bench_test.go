//go:build unix

package keeper_test

import (
	"context"
	"encoding/binary"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/statefile"
)

// The node holds a shard of one pack in heldEvery. The other holders are made up.
const heldEvery, seedBatch = 20, 2000

type seeding struct{ First, Node uint64 }

// madeUp returns pack n of a site of twelve nodes.
func madeUp(n, node uint64) *packtable.Pack {
	r := rand.New(rand.NewPCG(n, 0))
	p := &packtable.Pack{Size: 16 << 20, Trailer: 16<<20 - 12_000, Chunks: 256, Shards: make([]packtable.Shard, 10)}
	binary.BigEndian.PutUint64(p.ID[:], r.Uint64())
	binary.BigEndian.PutUint64(p.ID[8:], r.Uint64())
	for i := range p.Shards {
		p.Shards[i] = packtable.Shard{Node: 1<<62 + (n+uint64(i))%12, Stamp: 1<<20 + n, Nonce: r.Uint32()}
	}
	if n%heldEvery == 0 {
		p.Shards[0].Node, p.Size, p.Trailer = node, 8000, 7000
	}
	return p
}

var seed = consensus.Command[seeding, rpc.Empty]{Kind: "seed", Apply: func(tx kv.Tx, at consensus.Position, s *seeding) (*rpc.Empty, error) {
	for n := s.First; n < s.First+seedBatch; n++ {
		p, err := packtable.Add.Apply(tx, at, madeUp(n, s.Node))
		if err != nil {
			return nil, err
		}
		packtable.RecordUse(tx, &packtable.Use{Host: 1<<62 + n/20%12_000, Packs: []packtable.Number{p.Number}})
	}
	return &rpc.Empty{}, nil
}}

// BenchmarkLargeTable gives one node a table of b.N packs on the real disk, and
// times what it does with all of it. Its own shards are tiny.
func BenchmarkLargeTable(b *testing.B) {
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	step := func(what string, work func()) {
		var before, after syscall.Rusage
		var memory runtime.MemStats
		began := time.Now()
		check(syscall.Getrusage(syscall.RUSAGE_SELF, &before))
		work()
		check(syscall.Getrusage(syscall.RUSAGE_SELF, &after))
		runtime.ReadMemStats(&memory)
		cpu := time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
		b.Logf("%s: %.1f s, %.1f s of CPU; at most %d MB so far", what, time.Since(began).Seconds(), cpu.Seconds(), memory.Sys/1e6)
	}
	await := func(done func() bool) {
		for !done() {
			time.Sleep(10 * time.Millisecond)
		}
	}
	dir := b.TempDir()
	s := consensustest.Start(b, consensustest.Options{Nodes: 1, Dir: dir, LogEntries: 100, Commands: append(packtable.Commands(), seed)})
	self := s.Nodes[0].Group.Self().ID
	open := func() *shard.Store {
		shards, err := shard.Open(shard.Config{FS: vfs.Default, Dir: dir})
		check(err)
		return shards
	}
	step("seed", func() {
		shards := open()
		check(shards.Load(b.Context(), s.Nodes[0].Group.Lineage()))
		for first := uint64(0); first < uint64(b.N); first += seedBatch {
			_, err := seed.Propose(b.Context(), s.Nodes[0].Group, &seeding{first, self})
			check(err)
			var puts errgroup.Group
			for n := first; n < first+seedBatch; n += heldEvery {
				p := madeUp(n, self)
				puts.Go(func() error {
					return shards.Put(p.Name(0), shard.Label{}, make([]byte, p.Code().ShardSize()), shard.Handling{})
				})
			}
			check(puts.Wait())
		}
		check(shards.Close())
	})
	step("restart", func() { s.Restart(0) })
	step("inventory", func() {
		n, shards := s.Nodes[0], open()
		n.Cleanup(func() { check(shards.Close()) })
		k := keeper.New(keeper.Config{Group: n.Group, Mux: n.Mux, Shards: shards, FS: vfs.Default, Dir: dir, OrphanAge: time.Hour, Log: slog.Default(),
			Settle: func(context.Context, consensus.Position) error { return nil }, KeepStrays: func() bool { return false }})
		n.Go(k.Run)
		await(func() bool {
			var r roster.Report
			k.Report(&r)
			return r.Counted
		})
	})
	step("copy the state to a disk", func() {
		s.Nodes[0].Group.Look(func(r kv.Reader) {
			now := func(_ bool, work func() error) error { return work() }
			file, err := statefile.Create(vfs.Default, filepath.Join(dir, "copies"), [32]byte{}, now, nil, s.Nodes[0].Group.Parts(r)...)
			check(err)
			check(file.Append(nil, consensus.StampOf(r)))
			b.Logf("the copy has %d MB", file.Written()/1e6)
		})
	})
	use := func(node int) {
		s.Nodes[node].Group.View(func(r kv.Reader, _ consensus.Position) {
			step("read all rows", func() {
				for range packtable.After(r, 0) {
					continue
				}
			})
			step("find 10,000 packs by ID", func() {
				for range 10_000 {
					if packtable.ByID(r, madeUp(rand.Uint64N(uint64(b.N)), self).ID) == nil {
						b.Fatal("a pack is missing")
					}
				}
			})
		})
	}
	use(0)
	step("send the state to a new node", func() {
		i, at := s.Grow(), s.Nodes[0].Group.Applied()
		s.Boot(i)
		await(func() bool { return s.Nodes[i].Group.Applied() >= at })
	})
	use(1)
}

// BenchmarkDrop times the applier's work for a pack that is dropped, and for forgetting its shards. One pack in ten goes, 64 at a time.
func BenchmarkDrop(b *testing.B) {
	s := consensustest.Start(b, consensustest.Options{Nodes: 1, Dir: b.TempDir(), LogEntries: 100, Commands: append(packtable.Commands(), seed)})
	g, ctx := s.Nodes[0].Group, b.Context()
	check := func(_ any, err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	for first := uint64(0); first < 10*uint64(b.N); first += seedBatch {
		check(seed.Propose(ctx, g, &seeding{first, g.Self().ID}))
	}
	var numbers []packtable.Number
	for _, n := range rand.Perm(b.N) {
		numbers = append(numbers, 10*uint64(n)+2)
	}
	for part := range slices.Chunk(numbers, 1024) {
		check(packtable.Condemn.Propose(ctx, g, &part))
	}
	b.ResetTimer()
	for i, part := range slices.Collect(slices.Chunk(numbers, 64)) {
		check(packtable.Drop.Propose(ctx, g, &packtable.Dropping{Packs: part, Condemned: g.Applied()}))
		for node := uint64(0); node < 12 && i%16 == 15; node++ {
			check(packtable.Swept.Propose(ctx, g, &packtable.Mark{Node: 1<<62 + node, At: g.Applied()}))
		}
	}
}

// BenchmarkLostDisk times the applier's work for a shard that is recorded as bad. One pack in ten has one, and an entry has 256.
func BenchmarkLostDisk(b *testing.B) {
	s := consensustest.Start(b, consensustest.Options{Nodes: 1, Dir: b.TempDir(), LogEntries: 100, Commands: append(packtable.Commands(), seed)})
	g, ctx := s.Nodes[0].Group, b.Context()
	check := func(_ any, err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	for first := uint64(0); first < 10*uint64(b.N); first += seedBatch {
		check(seed.Propose(ctx, g, &seeding{first, g.Self().ID}))
	}
	var names []shard.Name
	for _, n := range rand.Perm(b.N) {
		names = append(names, madeUp(10*uint64(n)+2, g.Self().ID).Name(1))
	}
	b.ResetTimer()
	for part := range slices.Chunk(names, 256) {
		check(packtable.MarkBad.Propose(ctx, g, &part))
	}
}
