package shard

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/vfsutil"
)

// The first release kept each shard in a file of its own, DISK/BUCKET/NAME:
//
//	+-----------+-----------------+------------------+
//	| the shard | CRC-32C × pages | footer, 36 bytes |
//	+-----------+-----------------+------------------+
//
//	footer: pack ID 16 | pack size u32 | trailer offset u32 | data shards u8 |
//	        index u8 | "MVSHD" | version u8 | CRC-32C of all that u32
//
// Such files are read where they are, until the mover has copied them into volumes.
// It deletes each once its record is synced, so a power cut leaves one or both.
const (
	footerSize = 36
	// reviewedFile says up to when that release had looked into changes to its files.
	reviewedFile, reviewedFormat = "shards.reviewed", "meshvault reviewed 1 %020d\n"
)

// legacyShards finds, reads and deletes such files on all of a node's disks.
type legacyShards struct {
	*env
	disks   *diskSet
	volumes *volumeSet
}

// legacyFiles is what is known of such files on one disk.
type legacyFiles struct {
	exist atomic.Bool
	// unclaimed says that the site has yet to name any of them, so that they are only read.
	unclaimed atomic.Bool
	// bytes is each bucket's, as of its last listing.
	bytes [Buckets]atomic.Int64
	// moving has the shards that the mover has read, and whether each was dropped since.
	moving sync.Map
	// Only the mover uses the rest: the bucket that it is at, and the files left there.
	bucket int
	left   []load
}

func (l *legacyFiles) used() (total int64) {
	for i := 0; i < Buckets && l.exist.Load(); i++ {
		total += l.bytes[i].Load()
	}
	return total
}

// parseName is the inverse of Name.String.
func parseName(file string) (n Name, ok bool) {
	digits := hex.EncodedLen(len(n.Pack))
	if len(file) < digits {
		return n, false
	}
	if _, err := hex.Decode(n.Pack[:], []byte(file[:digits])); err != nil {
		return n, false
	}
	_, err := fmt.Sscanf(file[digits:], "-%x-%x", &n.Stamp, &n.Nonce)
	return n, err == nil && n.String() == file
}

func legacyLength(size uint32) int64 { return int64(size) + pages(int64(size))*sumSize + footerSize }

// legacySize returns the size of the shard in a file of the given length.
func legacySize(length int64) uint32 {
	body := max(length-footerSize, 0)
	return uint32(min(max(body-(body+PageSize+sumSize-1)/(PageSize+sumSize)*sumSize, 0), maxShard))
}

func (ls *legacyShards) folder(path string, bucket int) string {
	return ls.fs.PathJoin(path, fmt.Sprintf("%02x", bucket))
}

func (ls *legacyShards) path(d *disk, n Name) string {
	return ls.fs.PathJoin(ls.folder(d.path, BucketOf(n.Pack)), n.String())
}

// hasLegacy reports whether a folder has such files, or may have.
func hasLegacy(files vfs.FS, path string) bool {
	names, err := files.List(path)
	return err != nil && !errors.Is(err, fs.ErrNotExist) || slices.ContainsFunc(names, isLegacyFolder)
}

func isLegacyFolder(name string) bool { return len(name) == 2 && name >= "00" && name <= "3f" }

// find notices that a disk has such files, and watches them.
func (ls *legacyShards) find(d *disk, there bool) {
	exist := there && !d.flash && hasLegacy(d.fs, d.path)
	if d.legacy.exist.Swap(exist) == exist {
		return
	} else if exist {
		ls.log.Info("found shard files of the first release, which move into volumes in the background", "disk", d.path)
	}
	var seconds int64
	text, _ := vfsutil.ReadFile(ls.fs, ls.fs.PathJoin(ls.cfg.Dir, reviewedFile))
	if _, err := fmt.Sscanf(string(text), reviewedFormat, &seconds); err != nil || seconds > time.Now().Unix() {
		seconds = 0
	}
	for bucket := 0; bucket < Buckets && exist; bucket++ {
		if _, err := d.fs.Stat(ls.folder(d.path, bucket)); err == nil {
			ls.volumes.warnIfUnwatched(ls.volumes.watch.add(ls.folder(d.path, bucket)))
		}
		_ = ls.eachFile(d, bucket, func(n Name, info fs.FileInfo) { // List reports the error.
			if changeTime(info).Unix() >= seconds-1 {
				ls.volumes.suspect(n)
			}
		})
	}
	ls.volumes.mu.Lock()
	defer ls.volumes.mu.Unlock()
	ls.volumes.regrouped = true
}

func (ls *legacyShards) eachFile(d *disk, bucket int, each func(Name, fs.FileInfo)) error {
	files, err := d.fs.List(ls.folder(d.path, bucket))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	var bytes int64
	for _, file := range files {
		if n, ok := parseName(file); ok && BucketOf(n.Pack) == bucket {
			if info, err := d.fs.Stat(ls.path(d, n)); err == nil {
				bytes += info.Size()
				each(n, info)
			} else if vfsutil.IsShortage(err) || errors.Is(err, errHung) {
				return err
			} else {
				d.noteUnread(ls.path(d, n), err)
			}
		}
	}
	d.legacy.bytes[bucket].Store(bytes)
	return nil
}

func (ds *diskSet) withLegacy() []*disk {
	return slices.DeleteFunc(slices.Clone(ds.all()), func(d *disk) bool { return !d.legacy.exist.Load() })
}

func (ls *legacyShards) hasFile(n Name) bool {
	return slices.ContainsFunc(ls.disks.withLegacy(), func(d *disk) bool { return ls.hasFileOn(d, n) })
}

func (ls *legacyShards) hasFileOn(d *disk, n Name) bool {
	_, err := d.fs.Stat(ls.path(d, n))
	return err == nil
}

func (ls *legacyShards) list(bucket int) (sizes map[Name]uint32, err error) {
	sizes = map[Name]uint32{}
	for _, d := range ls.disks.withLegacy() {
		err = errors.Join(err, ls.eachFile(d, bucket, func(n Name, info fs.FileInfo) { sizes[n] = legacySize(info.Size()) }))
	}
	return sizes, err
}

// readFile reads part of a shard's file, in its turn.
func (ls *legacyShards) readFile(ctx context.Context, d *disk, n Name, want span, p priority) (x extent, err error) {
	var read extent
	read.data, read.whole = alignedBuffer(want.pages().size())
	read.from = want.pages().from
	err = d.queue.do(ctx, &request{background: p.background, work: func() error {
		f, err := ls.fs.Open(ls.path(d, n))
		if err != nil {
			d.noteUnread(ls.path(d, n), err)
			return err
		}
		defer f.Close()
		read.bad, err = readAt(f, read.data, read.from, false)
		if info, statErr := f.Stat(); statErr == nil && info.Size() >= want.to && info.Size() < want.pages().to && len(read.bad) > 0 {
			// A file ends within its last page, which is bad only if it can't be read up to there.
			last := want.pages().to - PageSize
			if _, tailErr := f.ReadAt(read.cut(last, info.Size()-last), last); tailErr == nil {
				read.bad = read.bad[:len(read.bad)-1]
			}
		}
		return err
	}})
	if err != nil {
		return x, err
	}
	return read, nil
}

func (ls *legacyShards) read(ctx context.Context, w Want, p priority) Reading {
	for _, d := range ls.disks.withLegacy() {
		if len(w.Ranges) == 0 {
			return Reading{}
		}
		want := span{int64(w.Ranges[0].Offset), int64(w.Ranges[len(w.Ranges)-1].End())}
		if w.whole() {
			want.to = legacyLength(w.Size)
		}
		x, err := ls.readFile(ctx, d, w.Name, want, p)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		} else if err != nil {
			return Reading{Err: err}
		}
		var reading Reading
		if w.whole() {
			reading = Reading{Parts: [][]byte{x.data[:w.Size]}, Buffers: [][]byte{x.whole}, Rotten: w.Name.rottenPages(x.data[w.Size:], x.data[:w.Size])}
			if _, ok := decodeFooter(x.data[want.to-footerSize : want.to]); !ok && len(reading.Rotten) == 0 {
				reading.Rotten = []uint32{0}
			}
			return reading
		}
		reading.take(x, piece{ranges: w.Ranges})
		return reading
	}
	return Reading{Gone: true}
}

func decodeFooter(footer []byte) (Label, bool) {
	number := func(offset int) uint32 { return binary.LittleEndian.Uint32(footer[offset:]) }
	label := Label{Code: pack.Code{Size: number(16), Data: int(footer[24])}, Trailer: number(20), Index: int(footer[25])}
	return label, number(footerSize-sumSize) == crc32.Checksum(footer[:footerSize-sumSize], castagnoli)
}

// offer offers the mover files until it has enough, and reports whether there were any.
// It removes each folder that it finds empty, and after the last one the disk has none.
func (ls *legacyShards) offer(d *disk, take func(load) bool) (found bool) {
	l := &d.legacy
	for tried := 0; l.exist.Load() && !l.unclaimed.Load() && tried < Buckets; tried++ {
		if len(l.left) == 0 {
			l.bucket = (l.bucket + 1) % Buckets
			_ = ls.eachFile(d, l.bucket, func(n Name, info fs.FileInfo) { // It is tried again in the next round.
				l.left = append(l.left, load{resident{name: n, size: legacySize(info.Size())}, d})
			})
			slices.SortFunc(l.left, func(a, b load) int { return int(int64(a.name.Stamp - b.name.Stamp)) })
		}
		if len(l.left) == 0 && ls.fs.Remove(ls.folder(d.path, l.bucket)) == nil && !hasLegacy(d.fs, d.path) {
			l.exist.Store(false)
			_ = ls.fs.Remove(ls.fs.PathJoin(ls.cfg.Dir, reviewedFile)) // It does no harm if it stays.
			ls.log.Info("all shard files of the first release are in volumes now", "disk", d.path)
		}
		for ; len(l.left) > 0; l.left = l.left[1:] {
			found = true
			if !take(l.left[0]) {
				return true
			}
		}
	}
	return found
}

// lift fills buf with the record for a file's shard, with the sums that the file has.
func (ls *legacyShards) lift(ctx context.Context, l load, buf []byte) (h header, intact bool, err error) {
	l.legacy.legacy.moving.Store(l.name, false)
	length := legacyLength(l.size)
	x, err := ls.readFile(ctx, l.legacy, l.name, span{0, length}, priority{background: true})
	if errors.Is(err, fs.ErrNotExist) {
		return h, false, nil
	} else if err != nil {
		return h, false, err
	}
	defer buffer.Put(x.whole)
	clear(buf)
	copy(buf[headerSize:], x.data[l.size:length-footerSize])
	copy(buf[dataOffset(l.size):], x.data[:l.size])
	label, ok := decodeFooter(x.data[length-footerSize : length])
	return header{name: l.name, label: label, metadata: label.Trailer, size: l.size}, ok && len(x.bad) == 0, nil
}

// removeMovedLegacy deletes the files of a run that are in volumes now. One that was dropped
// on the way is dropped again. That a file is not there is no sign of it, since its disk may have gone.
func (m *mover) removeMovedLegacy(run []load) error {
	s := m.s
	var dropped []Name
	for _, l := range run {
		if l.legacy == nil {
			continue
		}
		wasDropped, _ := l.legacy.legacy.moving.LoadAndDelete(l.name)
		if found, err := s.volumes.locations.find(l.name); err != nil {
			return err
		} else if found == nil {
			continue
		} else if s.volumes.diskOf(found.Home) == nil {
			// Its record is away, so the file is the better copy, and is moved again.
			if err := s.volumes.edit(func(e *edit) { e.remove(l.name, found) }); err != nil {
				return err
			}
			continue
		}
		if err := s.legacy.removeFile(l.legacy, l.name); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if wasDropped == true {
			dropped = append(dropped, l.name)
		}
	}
	return s.Drop(dropped)
}

func (ls *legacyShards) remove(names []Name) error {
	for _, d := range ls.disks.withLegacy() {
		if d.legacy.unclaimed.Load() {
			continue
		}
		for _, n := range names {
			d.legacy.moving.CompareAndSwap(n, false, true)
			if err := ls.removeFile(d, n); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}

func (ls *legacyShards) removeFile(d *disk, n Name) error {
	info, err := ls.fs.Stat(ls.path(d, n))
	if err != nil {
		return err
	}
	d.legacy.bytes[BucketOf(n.Pack)].Add(-info.Size())
	return ls.volumes.watch.ignoring(n.String(), func() error { return ls.fs.Remove(ls.path(d, n)) })
}
