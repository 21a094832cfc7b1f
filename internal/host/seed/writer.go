package seed

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/config"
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
	// twice marks one of an archive's packs of manifest nodes.
	twice bool
}

// writer fills one disk.
type writer struct {
	dir   string
	label label

	// The open volume, unless files is empty. They are its packs, its trailers and an archive's manifests.
	files              []*os.File
	count, twice, size int
}

// hasRoom reports whether the next pack is for this disk. An archive has no other to turn to.
func (w *writer) hasRoom() bool {
	usage, err := vfs.Default.GetDiskUsage(w.dir)
	return w.label.isArchive() || err != nil || usage.AvailBytes >= leastRoom // If it can't be known, a write will tell.
}

// run writes packs until there are no more or the disk is full.
func (w *writer) run(packs <-chan sealedPack, written func(sealedPack)) (err error) {
	defer func() {
		if err != nil {
			discard(w.files)
			err = fmt.Errorf("write to %s: %w", w.dir, err)
		}
	}()
	for w.hasRoom() {
		p, more := <-packs
		if !more {
			break
		}
		if err := w.add(p); err != nil {
			return err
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
	if len(w.files) == 0 {
		if w.files, err = create(w.nextVolume(), w.nextList()); err != nil {
			return err
		}
	}
	whole := piece{id: p.id, bytes: p.Bytes}
	parts := []piece{whole, {id: p.id, offset: p.Trailer.Offset, bytes: p.Bytes[p.Trailer.Offset:]}}
	if p.twice {
		parts = append(parts, whole)
		w.twice++
	}
	w.count++
	w.size += len(p.Bytes)
	for i := 0; i < len(parts) && err == nil; i++ {
		err = parts[i].writeTo(w.files[i])
	}
	return err
}

func (w *writer) finishVolume() error {
	if len(w.files) == 0 {
		return nil
	}
	if err := finish(w.dir, w.files); err != nil {
		return err
	}
	if w.label.Volumes = append(w.label.Volumes, w.count); w.label.isArchive() {
		w.label.Manifests = append(w.label.Manifests, w.twice)
	}
	w.files, w.count, w.twice, w.size = nil, 0, 0, 0
	return w.label.write(w.dir)
}

// nextVolume returns the files of the first volume that the label does not count.
func (w *writer) nextVolume() []string {
	volume := len(w.label.Volumes)
	paths := []string{packsPath(w.dir, volume), trailersPath(w.dir, volume)}
	if w.label.isArchive() {
		paths = append(paths, manifestsPath(w.dir, volume))
	}
	return paths
}

func (w *writer) nextList() []string { return listPaths(w.dir, len(w.label.Lists)) }

// create makes the files of the next volume or list. It first removes what a stopped export
// has left of the other kind, since newWriter takes both together for the sign of an old label.
func create(paths, leftovers []string) (files []*os.File, err error) {
	for _, path := range leftovers {
		if err := os.Remove(path); err == nil {
			config.SyncDir(filepath.Dir(path))
		} else if !errors.Is(err, os.ErrNotExist) {
			return nil, err
		}
	}
	for _, path := range paths {
		f, err := os.Create(path)
		if err != nil {
			discard(files)
			return nil, err
		}
		files = append(files, f)
	}
	return files, nil
}

// finish makes such files durable, and closes them.
func finish(dir string, files []*os.File) (err error) {
	for _, f := range files {
		err = errors.Join(err, f.Sync(), f.Close())
	}
	config.SyncDir(dir)
	return err
}

// discard gives their room back. Any that stays is overwritten by the next export.
func discard(files []*os.File) {
	for _, f := range files {
		_, _ = f.Close(), os.Remove(f.Name())
	}
}
