package browse

import (
	"fmt"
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
