package seed

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/internal/sectors"
)

const testPacks, testBlocks = 4, 4 * 8

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// writeDisk writes one volume under the zero key.
func writeDisk(t *testing.T) *writer {
	w := &writer{dir: t.TempDir(), label: label{Format: labelFormat, Seed: "name"}}
	for i := range testPacks {
		var blocks []block.Block
		for j := range testBlocks / testPacks {
			blocks = append(blocks, block.Build([]chunk.Chunk{chunk.New(sample.Noise(uint64(i*testBlocks+j), 200_000))})...)
		}
		id := pack.NewID()
		check(t, w.add(sealedPack{id: id, Sealed: pack.NewCipher([32]byte{}, id).Seal(nil, pack.DescribeAll(blocks))}))
	}
	check(t, w.finishVolume())
	return w
}

func countBlocks(t *testing.T, dir string) (blocks int) {
	_, _ = readVolume(t.Context(), dir, 0, [32]byte{}, func(storedBlock) { blocks++ })
	return blocks
}

func clearFirstSector(t *testing.T, path string) {
	data, err := os.ReadFile(path)
	check(t, err)
	clear(data[:min(len(data), sectors.Size)])
	check(t, os.WriteFile(path, data, 0o600))
}

func TestALostHeaderCostsOnlyTheBlockInItsSector(t *testing.T) {
	w := writeDisk(t)
	clearFirstSector(t, packsPath(w.dir, 0))
	if blocks := countBlocks(t, w.dir); blocks != testBlocks-1 {
		t.Errorf("%d of %d blocks were read", blocks, testBlocks)
	}
}

func TestDamagedTrailersCostNothing(t *testing.T) {
	w := writeDisk(t)
	trailers, err := os.ReadFile(trailersPath(w.dir, 0))
	check(t, err)
	for _, at := range []int{0, len(magic), headerSize - 5, headerSize - 1, headerSize, len(trailers) - 1} {
		trailers[at] ^= 1
		check(t, os.WriteFile(trailersPath(w.dir, 0), trailers, 0o600))
		trailers[at] ^= 1
		if blocks := countBlocks(t, w.dir); blocks != testBlocks {
			t.Errorf("with byte %d changed, %d of %d blocks were read", at, blocks, testBlocks)
		}
	}
}

func TestADamagedLabelIsReadFromItsCopy(t *testing.T) {
	w := writeDisk(t)
	clearFirstSector(t, filepath.Join(w.dir, labelFile))
	if l, err := readLabel(w.dir); err != nil || !reflect.DeepEqual(l, w.label) {
		t.Errorf("the label is %+v: %v", l, err)
	}
}
