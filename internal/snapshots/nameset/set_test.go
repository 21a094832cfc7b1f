package nameset

import (
	"encoding/binary"
	"os"
	"runtime"
	"testing"

	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

func numbered(n int) (name chunk.Name) {
	binary.LittleEndian.PutUint64(name[:], uint64(n))
	return name
}

func TestAFingerprintSetHasWhatWasAddedWhereverItKeepsIt(t *testing.T) {
	dir := t.TempDir()
	rapid.Check(t, func(t *rapid.T) {
		const universe = 2000
		s, added := New(dir), map[int]bool{}
		defer s.Close()
		s.limit = rapid.SampledFrom([]int{1, 300, 2 * universe}).Draw(t, "limit")
		for _, first := range rapid.SliceOfN(rapid.IntRange(0, universe), 0, 8).Draw(t, "receipts") {
			var names []chunk.Name
			for n := range rapid.IntRange(0, 400).Draw(t, "names") {
				names = append(names, numbered(first+n))
				added[first+n] = true
			}
			if err := s.Add(names); err != nil {
				t.Fatal(err)
			}
		}
		if err := s.Seal(); err != nil {
			t.Fatal(err)
		}
		if s.Size() != len(added) {
			t.Fatalf("it counts %d of %d names", s.Size(), len(added))
		}
		for n := range universe {
			if has, err := s.Has(numbered(n)); err != nil || has != added[n] {
				t.Fatalf("name %d: %v, %v", n, has, err)
			}
		}
		if left, _ := os.ReadDir(dir); len(left) > 0 {
			t.Fatalf("a crash would leave %v", left)
		}
	})
}

// BenchmarkFingerprintSet adds b.N names and looks each up. The largest backup is -benchtime 134217728x.
func BenchmarkFingerprintSet(b *testing.B) {
	for name, limit := range map[string]int{"memory": 1 << 30, "file": fingerprintsInMemory} {
		b.Run(name, func(b *testing.B) {
			s := New(b.TempDir())
			defer s.Close()
			s.limit = limit
			for n := range b.N {
				if err := s.Add([]chunk.Name{numbered(n)}); err != nil {
					b.Fatal(err)
				}
			}
			if err := s.Seal(); err != nil {
				b.Fatal(err)
			}
			for n := range b.N {
				if has, err := s.Has(numbered(n)); !has {
					b.Fatal(n, err)
				}
			}
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			b.ReportMetric(float64(stats.HeapAlloc)/1e6, "heap-MB")
		})
	}
}
