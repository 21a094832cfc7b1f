package manifest_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

// measure reports the nodes that each run reads and writes, beside its time.
func (s *nodeStore) measure(b *testing.B, name string, run func()) {
	b.Helper()
	b.Run(name, func(b *testing.B) {
		s.reset()
		for b.Loop() {
			run()
		}
		for unit, total := range map[string]int{"calls": s.Calls, "read": len(s.Names), "written": s.written, "bytes": s.bytes} {
			b.ReportMetric(float64(total)/float64(b.N), unit)
		}
	})
}

// BenchmarkEditDir adds random names, as hashes are, to a long list.
func BenchmarkEditDir(b *testing.B) {
	for _, c := range []struct {
		name             string
		builder          func(*manifest.Outline, manifest.Emit) *manifest.DirBuilder
		entries, padding int
	}{
		{"folder", manifest.NewDirBuilder, 1e6, 48}, {"keys", manifest.NewKeyListBuilder, 1e6, 48},
		{"long-names", manifest.NewDirBuilder, 1e5, 500}, {"long-keys", manifest.NewKeyListBuilder, 1e5, 500},
	} {
		b.Run(c.name, func(b *testing.B) {
			store, random := newNodeStore(), rand.New(rand.NewPCG(1, 5))
			entry := func(n uint64) *manifest.Entry {
				return object(manifest.KeyName(fmt.Sprintf("%016x%s", n, strings.Repeat("x", c.padding)), ""))
			}
			build := func() *manifest.Entry {
				list := c.builder(nil, store.emit)
				for i := range uint64(c.entries) {
					ok(0, list.Add(entry(i*(math.MaxUint64/uint64(c.entries)))))
				}
				return manifest.Root(ok(list.Finish()))
			}
			dir := build()
			store.measure(b, "full", func() { build() })
			for _, count := range []int{1, 1000} {
				store.measure(b, fmt.Sprint(count), func() {
					puts := map[string]*manifest.Entry{}
					for range count {
						e := entry(random.Uint64())
						puts[e.Name] = e
					}
					ok(manifest.EditDir(background, store, dir, sortedEdits(puts), store.count))
				})
			}
		})
	}
}

// BenchmarkEditFile replaces random chunks of an image of 1 TiB.
func BenchmarkEditFile(b *testing.B) {
	const extents, size = 16 << 20, 64 << 10
	store, random := newNodeStore(), rand.New(rand.NewPCG(1, 6))
	build := func(emit manifest.Emit) manifest.Content {
		file := manifest.NewFileBuilder(nil, emit)
		for range extents {
			ok(0, file.Add(randomChunk(random, size)))
		}
		return ok(file.Finish())
	}
	image := build(store.emit)
	store.measure(b, "full", func() { build(store.count) })
	for _, count := range []int{1, 1000, 100_000} {
		store.measure(b, fmt.Sprint(count), func() {
			offsets := make([]uint64, count)
			for i := range offsets {
				offsets[i] = random.Uint64N(extents) * size
			}
			slices.Sort(offsets)
			var splices []manifest.Splice
			for _, at := range slices.Compact(offsets) {
				splices = append(splices, manifest.Splice{From: at, To: at + size, With: yielding(randomChunk(random, size))})
			}
			ok(manifest.EditFile(background, store, image, splices, store.count))
		})
	}
}
