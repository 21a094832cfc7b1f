//go:build unix

package store_test

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
)

func benchSite(b *testing.B) *storetest.Site {
	b.Helper()
	return storetest.Start(b, storetest.Options{Options: consensustest.Options{Nodes: 6}, Configure: storetest.OnDisk(b)})
}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// drive shares b.N operations among callers, and reports the CPU time that each
// cost on all six nodes together.
func drive(b *testing.B, callers int, op func(i int) error) {
	b.Helper()
	b.ReportAllocs()
	b.ResetTimer()
	began := cpuTime()
	var next atomic.Int64
	var all sync.WaitGroup
	for range callers {
		all.Go(func() {
			for i := int(next.Add(1)); i <= b.N; i = int(next.Add(1)) {
				if err := op(i); err != nil {
					b.Error(err)
					return
				}
			}
		})
	}
	all.Wait()
	b.StopTimer()
	b.ReportMetric(float64((cpuTime()-began).Microseconds())/float64(b.N), "cpu-µs/op")
}

// renamed returns the blocks under new names. Write trusts names, so this makes
// new chunks without the cost of making data.
func renamed(blocks []block.Block) []block.Block {
	fresh := make([]block.Block, len(blocks))
	for i, b := range blocks {
		fresh[i] = block.Block{Encoded: b.Encoded, Chunks: make([]chunk.Chunk, len(b.Chunks))}
		for j, c := range b.Chunks {
			binary.LittleEndian.PutUint64(c.Name[:], rand.Uint64())
			fresh[i].Chunks[j] = c
		}
	}
	return fresh
}

// BenchmarkIngest does what a node does for an upload: a Have, then a Write.
func BenchmarkIngest(b *testing.B) {
	for _, c := range []struct{ chunks, size, callers int }{{64, big, 24}, {64, big, 1}, {4, 2500, 1}, {4, 2500, 200}, {16384, 32, 12}} {
		b.Run(fmt.Sprintf("%dx%dB/callers=%d", c.chunks, c.size, c.callers), func(b *testing.B) {
			s, blocks := benchSite(b), block.Build(storetest.Chunks(1, c.chunks, c.size))
			b.SetBytes(int64(c.chunks * c.size))
			drive(b, c.callers, func(i int) error {
				fresh, names := renamed(blocks), make([]chunk.Name, 0, c.chunks)
				for _, b := range fresh {
					names = append(names, storetest.Names(b.Chunks)...)
				}
				if _, err := s.Store(i%6).Locator.Have(b.Context(), names, 0); err != nil {
					return err
				}
				return s.Store(i%6).Writer.Write(b.Context(), fresh)
			})
			b.ReportMetric(float64(b.N*c.chunks)/b.Elapsed().Seconds(), "chunks/s")
			b.ReportMetric(float64(b.N)/float64(s.Store(0).Table.Summary().Packs), "writes/pack")
		})
	}
}

// BenchmarkWriteThenCheck does what the gate does after an upload: another node
// asks, exactly, whether the chunks are there.
func BenchmarkWriteThenCheck(b *testing.B) {
	s, blocks := benchSite(b), block.Build(storetest.Chunks(1, 32, 8000))
	drive(b, 1, func(i int) error {
		fresh := renamed(blocks)
		if err := s.Store(i%6).Writer.Write(b.Context(), fresh); err != nil {
			return err
		}
		_, err := s.Store((i+1)%6).Locator.Have(b.Context(), storetest.Names(fresh[0].Chunks), s.Nodes[i%6].Group.Applied())
		return err
	})
}

func BenchmarkRead(b *testing.B) {
	const packs, each = 32, 64
	s := benchSite(b)
	var names []chunk.Name
	for seed := range uint64(packs) {
		names = append(names, storetest.Names(s.Write(0, storetest.Chunks(seed, each, big)))...)
	}
	run := func(name string, count, callers int, blocks bool) {
		b.Run(name, func(b *testing.B) {
			b.SetBytes(int64(count * big))
			drive(b, callers, func(i int) (err error) {
				st, asked := s.Store(i%5), names[i%packs*each:][:count]
				if blocks {
					_, err = st.Lenient.GetBlocks(b.Context(), asked)
				} else {
					_, err = st.Lenient.Get(b.Context(), asked)
				}
				return err
			})
		})
	}
	run("Get/one", 1, 1, false)
	run("Get", each, 24, false)
	run("GetBlocks", each, 24, true)
	s.Kill(5)
	s.Ready()
	run("GetBlocks/node down", each, 24, true)
}

// BenchmarkRestore reads compressible chunks as a restore does, before and after an edit of each.
func BenchmarkRestore(b *testing.B) {
	const files, each = 32, 64
	s := benchSite(b)
	var whole, patched []chunk.Name
	for seed := range files {
		var file []chunk.Chunk
		for data := range slices.Chunk(sample.Text(seed, each*big), big) {
			file = append(file, chunk.New(data))
		}
		whole = append(whole, storetest.Names(s.Write(0, file))...)
		patched = append(patched, storetest.Names(storetest.Edit(b, s.Store(0), file))...)
	}
	for kind, names := range map[string][]chunk.Name{"whole": whole, "patches": patched} {
		for _, callers := range []int{1, 12} {
			b.Run(fmt.Sprintf("%s/callers=%d", kind, callers), func(b *testing.B) {
				b.SetBytes(each * big)
				drive(b, callers, func(i int) error {
					blocks, err := s.Store(i%6).Lenient.GetBlocks(b.Context(), names[i%files*each:][:each])
					if err == nil {
						_, err = block.DecodeAll(slices.Concat(blocks...))
					}
					return err
				})
			})
		}
	}
}
