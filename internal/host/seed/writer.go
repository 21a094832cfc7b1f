package seed

import (
	"errors"
	"fmt"
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/format/pack"
)

const (
	// volumeSize is about how much a stopped export must write again on each disk.
	volumeSize = 1 << 30
	// leastRoom is what a disk must have free to take another pack.
	leastRoom = 2 * maxPiece
)

// sealedPack is a pack that waits for a disk.
type sealedPack struct {
	id pack.ID
	pack.Sealed
}

// writer fills one disk.
type writer struct {
	dir   string
	label label

	// The open volume, if packs is not nil.
	packs, trailers *os.File
	count, size     int
}

func (w *writer) hasRoom() bool {
	usage, err := vfs.Default.GetDiskUsage(w.dir)
	return err != nil || usage.AvailBytes >= leastRoom // If it can't be known, a write will tell.
}

// run writes packs until there are no more or the disk is full.
func (w *writer) run(packs <-chan sealedPack, written func(sealedPack)) (err error) {
	defer func() {
		if err != nil {
			err = fmt.Errorf("write to %s: %w", w.dir, err)
		}
	}()
	for w.hasRoom() {
		p, more := <-packs
		if !more {
			break
		}
		if err := w.add(p); err != nil {
			return errors.Join(err, w.packs.Close(), w.trailers.Close())
		}
		written(p)
		if w.size >= volumeSize {
			if err := w.finishVolume(); err != nil {
				return err
			}
		}
	}
	return w.finishVolume()
}

func (w *writer) add(p sealedPack) (err error) {
	if w.packs == nil {
		if w.packs, err = os.Create(packsPath(w.dir, len(w.label.Volumes))); err != nil {
			return err
		}
		if w.trailers, err = os.Create(trailersPath(w.dir, len(w.label.Volumes))); err != nil {
			return err
		}
	}
	w.count++
	w.size += len(p.Bytes)
	if err := (piece{id: p.id, bytes: p.Bytes}).writeTo(w.packs); err != nil {
		return err
	}
	return piece{p.id, p.Trailer.Offset, p.Bytes[p.Trailer.Offset:]}.writeTo(w.trailers)
}

func (w *writer) finishVolume() error {
	if w.packs == nil {
		return nil
	}
	if err := errors.Join(w.packs.Sync(), w.trailers.Sync(), w.packs.Close(), w.trailers.Close()); err != nil {
		return err
	}
	w.label.Volumes = append(w.label.Volumes, w.count)
	w.packs, w.trailers, w.count, w.size = nil, nil, 0, 0
	return w.label.write(w.dir)
}
