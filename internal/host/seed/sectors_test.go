package seed

import (
	"bytes"
	"crypto/rand"
	"errors"
	"syscall"
	"testing"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/sectors"
)

// scratched is a file whose bytes between two offsets can't be read.
type scratched struct {
	*bytes.Reader
	from, to int64
	failures int
}

func (s *scratched) ReadAt(p []byte, offset int64) (int, error) {
	if offset >= s.to || offset+int64(len(p)) <= s.from {
		return s.Reader.ReadAt(p, offset)
	}
	s.failures++
	n, _ := s.Reader.ReadAt(p[:max(s.from-offset, 0)], offset)
	return n, syscall.EIO
}

func TestAnImportReadsPastABadSectorButGivesUpADeadDisk(t *testing.T) {
	const packs = 20
	var key [32]byte
	var volume bytes.Buffer
	for range packs {
		data, id := make([]byte, 256<<10), pack.NewID()
		_, _ = rand.Read(data)
		sealed := pack.NewCipher(key, id).Seal(nil, pack.DescribeAll(block.Build([]chunk.Chunk{chunk.New(data)})))
		if err := (piece{id: id, bytes: sealed.Bytes}).writeTo(&volume); err != nil {
			t.Fatal(err)
		}
	}
	for to, want := range map[int64]int{2 * sectors.Size: packs - 1, int64(volume.Len()): 0} {
		disk, blocks := &scratched{Reader: bytes.NewReader(volume.Bytes()), from: sectors.Size, to: to}, 0
		whole, err := salvageVolume(t.Context(), &sectors.Skipper{File: disk, Sectors: disk, Stopped: t.Context().Err}, disk.Size(), nil, key, func(storedBlock) { blocks++ })
		if whole != want || blocks != want || !errors.Is(err, syscall.EIO) || disk.failures > 2*sectors.MaxBad+2 {
			t.Errorf("with damage up to %d: %d whole packs and %d blocks after %d failed reads: %v", to, whole, blocks, disk.failures, err)
		}
	}
}
