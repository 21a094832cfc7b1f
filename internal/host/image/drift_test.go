package image

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

// day writes 1.5% of the blocks, mostly a few at a time and near the start. It returns what a bitmap of 64 KiB marks for that.
func (m *memory) day(rng *rand.Rand) (marked int64) {
	for left := len(m.dirty) * 15 / 1000; left > 0; {
		count, x := 1+rng.IntN(4), rng.Float64()
		if rng.IntN(10) == 0 {
			count = 1 + rng.IntN(64)
		}
		m.write(int(x*x*x*float64(len(m.dirty))), count, rng.Uint64(), false)
		left -= count
	}
	for cluster := range slices.Chunk(m.dirty, 16) {
		if slices.Contains(cluster, true) {
			marked += int64(copy(cluster, slices.Repeat([]bool{true}, 16))) * block
		}
	}
	return marked
}

func TestSixtyNightsLeaveTheChunksOfAFullRead(t *testing.T) {
	rng, m, s := rand.New(rand.NewPCG(2, 0)), newMemory(48<<20), &store{chunks: chunk.Map{}}
	m.write(0, len(m.dirty), 0, false)
	content, marked := s.save(t, m, manifest.Content{}), int64(0)
	m.read.Store(0)
	for range 60 {
		marked += m.day(rng)
		var err error
		if content, err = s.update(t.Context(), m, content); err != nil {
			t.Fatal(err)
		}
		clear(m.dirty)
	}
	saved := map[chunk.Name]bool{}
	for span, err := range manifest.Extents(t.Context(), s, &manifest.Entry{Type: manifest.File, Content: content}, 0, content.Size) {
		saved[span.Name] = err == nil
	}
	full, _ := chunk.Split(m.data, true)
	unshared := 0
	for _, data := range full {
		if !saved[chunk.Sum(data)] {
			unshared++
		}
	}
	t.Logf("a full read has %d chunks, of which %d are not among the %d saved; read %d bytes for %d marked", len(full), unshared, len(saved), m.read.Load(), marked)
	if unshared > len(full)/10 || len(saved) > len(full)*105/100 || m.read.Load() > 3*marked+60*m.Size()/turns {
		t.Error("that is too many")
	}
}
