package collect

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	pebblebloom "github.com/cockroachdb/pebble/v2/bloom"
	"golang.org/x/sync/errgroup"

	"meshvault/internal/format/block"
	"meshvault/internal/format/chunk"
	"meshvault/internal/format/manifest/manifesttest"
	"meshvault/internal/format/record"
	"meshvault/internal/mesh/gate"
	"meshvault/internal/mesh/meshtest"
	"meshvault/internal/site/store/storetest"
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
			b.ReportMetric(float64(newFilter(leader.Store.Summary().Chunks/6, filterBits).bits.Cap())/8e6, "filter-MB/node")
		})
	}
}

// history commits a host's snapshots.
func history(ctx context.Context, n *node, host, chunks, snapshots int) error {
	const perFile, folders = 10, 30
	tree, sent := manifesttest.Tree{}, nameSet{}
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
			if err := n.Store.Write(ctx, block.Build(part)); err != nil {
				return err
			}
		}
		snapshot := record.Snapshot{Host: fmt.Sprint(host), Dataset: "d", Key: record.NewKey()}
		if _, err := n.gate.Commit(ctx, snapshot, &gate.Proof{Root: root, At: n.Group.Applied()}, record.Added{}); err != nil {
			return err
		}
	}
	return nil
}

// BenchmarkWalk compares the walk with one that takes each snapshot by itself.
func BenchmarkWalk(b *testing.B) {
	for _, count := range []int{30, 300} {
		source := chunk.Map{}
		roots := nights(source, 10_000, count)
		for _, shared := range []bool{true, false} {
			b.Run(fmt.Sprintf("snapshots=%d/shared=%v", count, shared), func(b *testing.B) {
				for b.Loop() {
					w, reads, _ := testWalker(source, memoNames)
					for _, root := range roots {
						if !shared {
							w.memo = &memo{limit: memoNames}
						}
						_, err := w.broken(b.Context(), []chunk.Name{root})
						meshtest.Must(b, err)
					}
					b.ReportMetric(float64(len(reads.Names)), "nodes")
				}
			})
		}
	}
}

func heap() float64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return float64(m.HeapAlloc)
}

// BenchmarkMarks compares ways to hold a node's marks. Each gets a hundredth of
// one node's share of 2.7 billion names, and the filter a hundredth of its memory.
func BenchmarkMarks(b *testing.B) {
	const share, scale = 2_700_000_000 / 6, 100
	// A way marks a batch of keys, or else tests them.
	type way func(keys []uint64, add bool) []bool
	filterFor := func(nodes uint64) func(*testing.B) way {
		return func(*testing.B) way { return newFilter(share/scale, filterBits/scale*nodes/6).each }
	}
	for name, open := range map[string]func(*testing.B) way{
		"filter/nodes=3": filterFor(3), "filter/nodes=6": filterFor(6), "filter/nodes=12": filterFor(12),
		"map": func(*testing.B) way {
			set := map[uint64]struct{}{}
			return oneByOne(func(key uint64) { set[key] = struct{}{} }, func(key uint64) bool {
				_, ok := set[key]
				return ok
			})
		},
		"disk": func(b *testing.B) way {
			o := &pebble.Options{DisableWAL: true, Logger: quietPebble{pebble.DefaultLogger}}
			o.Levels[0].FilterPolicy = pebblebloom.FilterPolicy(10)
			db, err := pebble.Open(b.TempDir(), o)
			meshtest.Must(b, err)
			b.Cleanup(func() { meshtest.Must(b, db.Close()) })
			return oneByOne(func(key uint64) {
				meshtest.Must(b, db.Set(binary.BigEndian.AppendUint64(nil, key), nil, pebble.NoSync))
			}, func(key uint64) bool {
				_, closer, err := db.Get(binary.BigEndian.AppendUint64(nil, key))
				return err == nil && closer.Close() == nil
			})
		},
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				before := heap()
				marks, keys := open(b), make([]uint64, markBatch)
				sweep := func(seed uint64, batches int, add bool) (nanos, marked float64) {
					began := time.Now()
					for rng, i := rand.NewPCG(seed, 0), 0; i < batches; i++ {
						for j := range keys {
							keys[j] = rng.Uint64()
						}
						marked += float64(len(slices.DeleteFunc(marks(keys, add), func(m bool) bool { return !m })))
					}
					return float64(time.Since(began)) / float64(batches*markBatch), marked / float64(batches*markBatch)
				}
				adding, _ := sweep(1, share/scale/markBatch, true)
				b.ReportMetric((heap()-before)/(share/scale), "heap-B/name")
				testing, _ := sweep(1, 8, false)
				_, wrong := sweep(2, 8, false)
				b.ReportMetric(adding, "ns/mark")
				b.ReportMetric(testing, "ns/test")
				b.ReportMetric(100*wrong, "garbage-kept-%")
			}
		})
	}
}

type quietPebble struct{ pebble.Logger }

func (quietPebble) Infof(string, ...any) {}

func oneByOne(mark func(uint64), test func(uint64) bool) func([]uint64, bool) []bool {
	return func(keys []uint64, add bool) []bool {
		marked := make([]bool, len(keys))
		for i, key := range keys {
			if add {
				mark(key)
			} else {
				marked[i] = test(key)
			}
		}
		return marked
	}
}

// BenchmarkMemo fills a memo several times over, and reports its memory at the fullest.
func BenchmarkMemo(b *testing.B) {
	for b.Loop() {
		before, m := heap(), &memo{limit: memoNames}
		for i := range uint64(4*memoNames - 1) {
			m.put(memoKey{name: chunk.Sum(binary.BigEndian.AppendUint64(nil, i))}, whole)
		}
		b.ReportMetric((heap()-before)/1e6, "heap-MB")
		runtime.KeepAlive(m)
	}
}
