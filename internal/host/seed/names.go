package seed

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/scratch"
)

// nameSet is the chunks that are on the disks or on their way there. They may be billions.
type nameSet struct{ db *scratch.DB }

func newNameSet(dir string) (*nameSet, error) {
	db, err := scratch.Open(dir)
	return &nameSet{db}, err
}

func keyOf(name chunk.Name) []byte { return name[:16] }

// add reports whether name is new.
func (s *nameSet) add(name chunk.Name) (bool, error) {
	key := keyOf(name)
	_, value, err := s.db.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return true, s.db.Set(key, nil, pebble.NoSync)
	} else if err != nil {
		return false, err
	}
	return false, value.Close()
}

func (s *nameSet) close() error { return s.db.Close() }

// addVolume adds what an earlier export has put in a volume. What it can't read is exported again.
func (s *nameSet) addVolume(dir string, volume int, key [32]byte) error {
	packs, err := os.Stat(packsPath(dir, volume))
	if err != nil {
		return fmt.Errorf("the disk has lost a volume; empty it, and export again: %w", err)
	}
	f, err := os.Open(trailersPath(dir, volume))
	if err != nil {
		return err
	}
	defer f.Close()
	var end int64
	for p, err := range pieces(f) {
		if err != nil {
			return err
		}
		if end += int64(headerSize) + int64(p.offset) + int64(len(p.bytes)); end > packs.Size() {
			return fmt.Errorf("the disk has lost the end of %s; empty it, and export again", packs.Name())
		}
		trailer, _ := pack.NewCipher(key, p.id).Open(p.bytes, p.offset)
		entries, _ := pack.ParseTrailer(trailer)
		for _, e := range entries {
			if _, err := s.add(e.Name); err != nil {
				return err
			}
		}
	}
	return nil
}
