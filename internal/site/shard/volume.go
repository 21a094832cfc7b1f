package shard

import (
	"errors"
	"fmt"
	"io/fs"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/site/vfsutil"
)

const volumeSuffix = ".vol"

// volume is one file of records. volumeSet.mu guards its fields.
type volume struct {
	id uint64
	volumeRow
	// disk is nil while the file is nowhere to be found.
	disk *disk
	// appending says that a write is under way beyond Length, and sealed that none may begin.
	appending, sealed bool
	// scanning says that records beyond Length have yet to be read, and deleting that the file is about to go.
	scanning, deleting bool
	// frees counts the records that have died.
	frees int
	// retryAt is when to try again to free its space.
	retryAt time.Time
	// alteration says whether someone else has changed the file.
	alteration alteration

	// changing is held while this process changes the file and takes its new stamp.
	// It is locked before volumeSet.mu.
	changing sync.Mutex
}

// volumeRow is what the map keeps of a volume.
type volumeRow struct {
	_ struct{} `cbor:",toarray"`
	// Length is where the last record that the map knows of ends.
	Length int64
	// Live is the bytes of records that are some shard's Home, and Cached those
	// of copies and excerpts.
	Live, Cached int64
	// Between FreedFrom and FreedTo lie dead records that still take space.
	FreedFrom, FreedTo int64
	Flash              bool
	Content            content
	// Spoiled says that the copies and excerpts can't be trusted.
	Spoiled bool
	Created int64 // Unix nanoseconds
	// Stamp is the file as this node left it.
	Stamp fileStamp
}

// content is what a volume on flash is for. One on a disk holds shards.
type content uint8

// These values are stored.
const (
	shards   content = iota
	metadata         // excerpts of packs' manifest nodes and trailers
	wasRead          // copies and excerpts of what was read from a disk
	small            // the same, of small shards and of the bases of edits; from format 6 on
)

const contents = int(small) + 1

type alteration uint8

const (
	trusted    alteration = iota
	unreported            // Touched has yet to name its shards.
	reported              // They are being read.
)

// row returns what to store. An alteration outlasts a restart as a stamp that fits no file.
func (v *volume) row() volumeRow {
	row := v.volumeRow
	if v.alteration != trusted {
		row.Stamp = fileStamp{}
	}
	return row
}

func (v *volume) free(offset, size int64) {
	v.frees++
	if v.FreedTo == 0 {
		v.FreedFrom = offset
	}
	v.FreedFrom, v.FreedTo = min(v.FreedFrom, offset), max(v.FreedTo, offset+size)
}

func volumeFile(id uint64) string { return fmt.Sprintf("%016x%s", id, volumeSuffix) }

func parseVolumeFile(file string) (uint64, bool) {
	id, err := strconv.ParseUint(strings.TrimSuffix(file, volumeSuffix), 16, 64)
	return id, err == nil && volumeFile(id) == file
}

func isVolume(path string) bool { return strings.HasSuffix(path, volumeSuffix) }

// fileStamp changes whenever a file does. No program can put an inode's time of change back.
type fileStamp struct {
	_             struct{} `cbor:",toarray"`
	Size, Changed int64
}

func stampOf(info fs.FileInfo) fileStamp {
	return fileStamp{Size: info.Size(), Changed: changeTime(info).UnixNano()}
}

// distrust has v's shards read before anything more relies on them.
func (vs *volumeSet) distrust(v *volume) {
	_ = vs.edit(func(e *edit) { // If the map can't be written, the stamp in it is wrong anyway.
		v.alteration, v.sealed, v.Spoiled, e.changed[v] = unreported, true, true, true
		vs.altered[v] = true
	})
}

// errTampered is why a volume takes no more writes.
var errTampered = errors.New("someone else has changed the volume")

// compare distrusts v unless its file on d is as this node left it. The caller holds v.changing.
func (vs *volumeSet) compare(v *volume, d *disk) error {
	info, err := vs.fs.Stat(d.volumePath(v.id))
	vs.mu.Lock()
	same := err == nil && stampOf(info) == v.Stamp
	if err == nil {
		v.Stamp = stampOf(info)
	}
	vs.mu.Unlock()
	if same {
		return nil
	}
	vs.distrust(v)
	if err != nil {
		return fmt.Errorf("%w: %w", errTampered, err)
	}
	return errTampered
}

// change runs f on v's file, and takes what it does for this node's own work.
// Then it syncs the file, if asked to.
func (vs *volumeSet) change(v *volume, d *disk, sync bool, f func(vfs.File) error) error {
	v.changing.Lock()
	vs.mu.Lock()
	isNew := v.appending && v.Length == 0
	hasFile := !isNew || v.Stamp != (fileStamp{}) // The first write may come in slices.
	vs.mu.Unlock()
	var file vfs.File
	var err error
	if hasFile {
		err = vs.compare(v, d)
	}
	if err == nil {
		file, err = vs.fs.OpenReadWrite(d.volumePath(v.id), vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		v.changing.Unlock()
		return err
	}
	err = f(file)
	info, statErr := file.Stat()
	if statErr == nil {
		vs.mu.Lock()
		v.Stamp = stampOf(info)
		vs.mu.Unlock()
	}
	v.changing.Unlock()
	if err = errors.Join(err, statErr); err == nil && sync {
		err = file.SyncData()
	}
	if err == nil && isNew && sync {
		err = vfsutil.SyncDir(vs.fs, d.dir)
	}
	return errors.Join(err, vs.watch.ignoring(volumeFile(v.id), file.Close))
}
