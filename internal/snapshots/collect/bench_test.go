package collect

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/site/index/partition"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
)

// BenchmarkCollection marks and weighs a site of six nodes and twelve hosts,
// with ten times the snapshots and then ten times the data. Chunks are tiny,
// since neither step reads them. Each snapshot changes one file.
func BenchmarkCollection(b *testing.B) {
	for _, c := range []struct{ chunks, snapshots int }{{60_000, 120}, {60_000, 1200}, {600_000, 120}} {
		b.Run(fmt.Sprintf("chunks=%d/snapshots=%d", c.chunks, c.snapshots), func(b *testing.B) {
			const hosts = 12
			s := startSite(b, options{nodes: 6})
			var g errgroup.Group
			for host := range hosts {
				n := s.node(s.Nodes[host%len(s.Nodes)])
				g.Go(func() error { return history(b.Context(), n, host, c.chunks/hosts, c.snapshots/hosts) })
			}
			meshtest.Must(b, g.Wait())
			s.gc()
			leader := s.leader()
			var began time.Time
			var marking time.Duration
			leader.reached = func(_ context.Context, at step) {
				if at == stepWeigh {
					marking += time.Since(began)
				}
				began = time.Now()
			}
			for b.Loop() {
				s.gc()
			}
			b.ReportMetric(marking.Seconds()*1000/float64(b.N), "mark-ms/op")
			b.ReportMetric(float64(s.check(false).ReadBytes)/1e6, "manifest-MB")
		})
	}
}

// history commits a host's snapshots.
func history(ctx context.Context, n *node, host, chunks, snapshots int) error {
	const perFile, folders = 10, 30
	tree, sent := manifesttest.Tree{}, map[chunk.Name]bool{}
	write := func(file int) {
		var parts []any
		for _, c := range storetest.Chunks(seeds.Add(1), perFile, 32) {
			parts = append(parts, string(c.Data))
		}
		tree[fmt.Sprintf("/%d/%d/%d", file%folders, file/folders/folders, file)] = manifesttest.File(parts...)
	}
	for file := range chunks / perFile {
		write(file)
	}
	for range snapshots {
		write(rand.N(len(tree)))
		all := chunk.Map{}
		root := tree.Build(all)
		unsent := slices.DeleteFunc(chunksOf(all), func(c chunk.Chunk) bool { return sent[c.Name] })
		for _, c := range unsent {
			sent[c.Name] = true
		}
		for part := range slices.Chunk(unsent, 4096) {
			if err := n.Store.Writer.Write(ctx, block.Build(part)); err != nil {
				return err
			}
		}
		snapshot := record.Snapshot{Host: fmt.Sprint(host), Dataset: "d", Key: record.NewKey()}
		if _, err := n.gate.Commit(ctx, snapshot, gate.Claim{Root: root, At: n.Group.Applied()}, record.Added{}); err != nil {
			return err
		}
	}
	return nil
}

// BenchmarkMarks gives one partition its share of 2.7 billion names, and the memory that it would have.
func BenchmarkMarks(b *testing.B) {
	const names = 2_700_000_000
	for _, nodes := range []int{3, 6, 12} {
		b.Run(fmt.Sprintf("nodes=%d", nodes), func(b *testing.B) {
			for b.Loop() {
				m, rng, wrong := &marks{filterShape: shapeFor(names, copies*partition.Count/nodes, 1)}, rand.NewPCG(1, 0), 0
				for range names / partition.Count {
					m.raise(rng.Uint64()/partition.Count, kept)
				}
				for range 100_000 {
					if m.raise(rng.Uint64()/partition.Count, unmarked) != unmarked {
						wrong++
					}
				}
				b.ReportMetric(float64(wrong)/1000, "garbage-kept-%")
			}
		})
	}
}
