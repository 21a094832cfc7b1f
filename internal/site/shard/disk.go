package shard

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/singleflight"
)

// ErrFull is wrapped by the error of a Put that the disk has no room for, or
// that it failed.
var ErrFull = errors.New("the disk takes no more data")

// failingFor is how long a disk is left alone after it has failed a write.
const failingFor = 5 * time.Second

// Disk is the folder that holds a node's shards.
type Disk struct {
	fs    vfs.FS
	dir   string
	limit int64

	// used is each folder's bytes. List recounts it without stopping writers, so
	// it may be off by the writes that were in flight then.
	used [Folders]atomic.Int64
	// writing is the bytes admitted that the file system may not have counted yet.
	writing atomic.Int64
	failure atomic.Pointer[failure]
	puts    singleflight.Group
	watch   watch
}

type failure struct {
	err  error
	when time.Time
}

// Open prepares dir. If limit is not zero, the shards take at most that many bytes.
func Open(files vfs.FS, dir string, limit int64) (*Disk, error) {
	d := &Disk{fs: files, dir: dir, limit: limit}
	for folder := range Folders {
		if err := files.MkdirAll(d.folder(folder), 0o700); err != nil {
			return nil, fmt.Errorf("make the shard folders: %w", err)
		}
	}
	if err := errors.Join(d.syncDir(dir), d.syncDir(files.PathDir(dir))); err != nil {
		return nil, fmt.Errorf("sync the shard folders: %w", err)
	}
	return d, nil
}

func (d *Disk) folder(folder int) string { return d.fs.PathJoin(d.dir, folderName(folder)) }

func (d *Disk) path(n Name) string { return d.fs.PathJoin(d.dir, Path(n)) }

func (d *Disk) syncDir(path string) error {
	dir, err := d.fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// Space is how much a disk holds and how much more it will take.
type Space struct {
	// Used is the bytes in shard files.
	Used int64
	// Free is what is left for new data.
	Free int64
	// Reserve is what is left for collection and repair. It includes Free.
	Reserve int64
	// Failure is the error of a write that failed a moment ago. Such a disk takes nothing.
	Failure string
}

// Space measures the disk. New data stops short of a reserve, without which a
// full site could not be collected. The reserve in turn leaves half of
// itself to the node's log and index, without which it could not be read.
func (d *Disk) Space() Space {
	const unlimited, leastReserve, mostReserve = 1 << 60, 64 << 20, 4 << 30
	s := Space{Free: unlimited, Reserve: unlimited}
	for i := range d.used {
		s.Used += d.used[i].Load()
	}
	if usage, err := d.fs.GetDiskUsage(d.dir); err == nil {
		total, left := int64(usage.TotalBytes), int64(usage.AvailBytes)-d.writing.Load()
		reserve := min(max(total/100, min(leastReserve, total/4)), mostReserve)
		s.Free, s.Reserve = left-reserve, left-reserve/2
	}
	if d.limit > 0 {
		left := d.limit - s.Used - d.writing.Load()
		s.Free, s.Reserve = min(s.Free, left-min(d.limit/10, mostReserve)), min(s.Reserve, left)
	}
	s.Free, s.Reserve = max(s.Free, 0), max(s.Reserve, 0)
	if f := d.failure.Load(); f != nil && time.Since(f.when) < failingFor {
		s.Failure = f.err.Error()
	}
	return s
}

// Takes reports whether a shard of the given size fits.
func (s Space) Takes(size uint32, reserve bool) bool {
	return s.Failure == "" && (FileSize(size) <= s.Free || reserve && FileSize(size) <= s.Reserve)
}

// Handling says how a shard is to be stored.
type Handling struct {
	// Reserve lets it use the disk's reserve.
	Reserve bool
	// Cold keeps it out of the kernel's cache.
	Cold bool
}

// Put stores a shard, and returns once it would survive a power cut. It needs no
// rename: nothing refers to the name until Put has returned, so a torn file is
// only garbage. A request that arrives twice is stored once.
func (d *Disk) Put(n Name, label Label, data []byte, how Handling) error {
	_, err, _ := d.puts.Do(n.String(), func() (any, error) { return nil, d.put(n, label, data, how) })
	return err
}

func (d *Disk) put(n Name, label Label, data []byte, how Handling) error {
	space, size := d.Space(), FileSize(uint32(len(data)))
	if info, err := d.fs.Stat(d.path(n)); err == nil && info.Size() == size && space.Failure == "" {
		return nil
	}
	if !space.Takes(uint32(len(data)), how.Reserve) {
		return fmt.Errorf("%w: %s", ErrFull, cmp.Or(space.Failure, "it is full"))
	}
	d.writing.Add(size)
	defer d.writing.Add(-size)
	defer d.watch.mine(n)()
	if err := d.write(n, data, tail(n, label, data), how.Cold); err != nil {
		_ = d.fs.Remove(d.path(n)) // If this fails too, the next inventory removes it.
		if !errors.Is(err, syscall.EMFILE) {
			d.failure.Store(&failure{err: err, when: time.Now()})
		}
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	d.used[FolderOf(n.Pack)].Add(size)
	return nil
}

func (d *Disk) write(n Name, data, tail []byte, cold bool) error {
	f, err := d.fs.Create(d.path(n), vfs.WriteCategoryUnspecified)
	if errors.Is(err, fs.ErrNotExist) && d.remake(FolderOf(n.Pack)) == nil {
		f, err = d.fs.Create(d.path(n), vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		return err
	}
	// Unlike Write, WriteAt may not modify its argument, which other nodes are still being sent.
	if _, err = f.WriteAt(data, 0); err == nil {
		_, err = f.WriteAt(tail, int64(len(data)))
	}
	if err == nil {
		err = f.Sync()
	}
	if cold {
		uncache(f)
	}
	if err = errors.Join(err, f.Close()); err != nil {
		return err
	}
	return d.syncDir(d.folder(FolderOf(n.Pack)))
}

// Remove deletes a shard, if it is there. It does not sync: a file that a power
// cut brings back is garbage to the inventory that follows.
func (d *Disk) Remove(n Name) error {
	defer d.watch.mine(n)()
	info, err := d.fs.Stat(d.path(n))
	if err == nil {
		if err = d.fs.Remove(d.path(n)); err == nil {
			d.used[FolderOf(n.Pack)].Add(-info.Size())
		}
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// remake makes a folder that has gone.
func (d *Disk) remake(folder int) error {
	return errors.Join(d.fs.MkdirAll(d.folder(folder), 0o700), d.syncDir(d.dir), d.syncDir(d.fs.PathDir(d.dir)))
}

// List returns the shard files in one folder, with their lengths. It ignores
// other files, and makes the folder again if it has gone.
func (d *Disk) List(folder int) (map[Name]int64, error) {
	files, err := d.fs.List(d.folder(folder))
	if errors.Is(err, fs.ErrNotExist) {
		err = d.remake(folder)
	}
	if err != nil {
		return nil, err
	}
	sizes := make(map[Name]int64, len(files))
	var used int64
	for _, file := range files {
		n, ok := parseName(file)
		if !ok || FolderOf(n.Pack) != folder {
			continue
		}
		if info, err := d.fs.Stat(d.path(n)); err == nil {
			sizes[n] = info.Size()
			used += info.Size()
		}
	}
	d.used[folder].Store(used)
	return sizes, nil
}
