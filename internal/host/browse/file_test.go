package browse

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

func TestScatteredReadsNeitherEarnNorStopReadingAhead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		name := func(mib int) chunk.Name { return chunk.Sum(fmt.Append(nil, mib)) }
		var parts []any
		for mib := range 1000 {
			parts = append(parts, manifest.Extent{Name: name(mib), Size: 1 << 20})
		}
		store, e := stored(t, mt.File(parts...))
		src := &mt.Counter{Source: store}
		file, scattered := OpenFile(t.Context(), src, "/f", e, &Window{}), uint64(100<<20)
		for mib := range uint64(4) {
			file.readAhead(mib<<20, (mib+1)<<20)
			for range 2 * maxRuns {
				file.readAhead(scattered, scattered+4096)
				scattered += 3 << 20
			}
		}
		synctest.Wait()
		for mib := range parts {
			if fetched := slices.Contains(src.Names, name(mib)); fetched != (mib >= 1 && mib < 8) {
				t.Errorf("MiB %d was fetched ahead: %v", mib, fetched)
			}
		}
	})
}

func TestReadsThatOvertakeEachOtherAreOneRun(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const size, together = 256 << 10, 48
		want, chunks := make([]byte, 8*together*size), chunk.Map{}
		_, _ = rand.NewChaCha8([32]byte{}).Read(want)
		var parts []any
		for data := range slices.Chunk(want, 70_001) {
			parts = append(parts, manifest.Extent{Name: chunks.Add(data), Size: uint64(len(data))})
		}
		store, e := stored(t, mt.File(parts...))
		maps.Copy(store, chunks)
		file, rng := OpenFile(t.Context(), store, "/f", e, &Window{}), rand.New(rand.NewPCG(1, 2))
		got := make([]byte, len(want))
		for first := 0; first < len(want); first += together * size {
			for _, i := range rng.Perm(together) {
				if _, err := file.ReadAt(t.Context(), got[first+i*size:][:size], uint64(first+i*size)); err != nil {
					t.Fatal(err)
				}
			}
			synctest.Wait()
		}
		if last := file.runs[len(file.runs)-1]; !bytes.Equal(got, want) || last.bytes < 6*together*size {
			t.Errorf("the bytes differ, or the last run has only %d of them", last.bytes)
		}
	})
}
