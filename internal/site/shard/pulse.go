package shard

import (
	"context"
	"errors"
	"io/fs"
	"math"
	"math/rand/v2"
	"sync"
	"syscall"
	"time"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/site/vfsutil"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	beatEvery, beatsPerPulse = time.Second, 2
	// A disk takes no new shards once a write has lasted hungWrite beats. Its shards stop
	// counting once the read of one page has lasted hungRead, which outlasts a drive's own retries.
	hungWrite, hungRead = 30, 60
)

// unread is a file that could not be read at all.
type unread struct {
	path string
	err  error
}

// pulseForever finds out which disks have died or hang. Nothing else would while the
// site is idle: the kernel goes on describing their files from its cache.
func (s *Store) pulseForever(ctx context.Context) {
	for beats := 0; wait.Sleep(ctx, beatEvery); beats++ {
		for _, d := range s.disks.all() {
			d.beat()
			if state := d.condition.Load().state; s.native && beats%beatsPerPulse == 0 && (state == Working || state == Failed) {
				go d.tryReading()
				go d.tryWriting()
			}
		}
	}
}

func (d *disk) beat() {
	d.reads.beat()
	d.writes.beat()
}

// meanwhile runs a loop until stop is called, which waits for it.
func meanwhile(ctx context.Context, loop func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { loop(ctx) })
	return func() { cancel(); running.Wait() }
}

// sound returns a disk for each path, once each has answered or counts as hung, so that
// stalled mounts are waited for together. They are watched until stop is called.
func (reg *Registry) sound(paths []string) (disks map[string]*disk, stop func()) {
	disks = map[string]*disk{}
	for _, path := range paths {
		disks[path] = reg.newDisk(path)
	}
	stop = meanwhile(context.Background(), func(ctx context.Context) {
		for wait.Sleep(ctx, beatEvery) {
			for _, d := range disks {
				d.beat()
			}
		}
	})
	var looks sync.WaitGroup
	for _, d := range disks {
		looks.Go(func() { _, _ = d.fs.GetDiskUsage(d.path) }) // No cache answers this.
	}
	looks.Wait()
	return disks, stop
}

// tryReading reads a page of some shard from the disk itself, and once more the file that last failed.
func (d *disk) tryReading() {
	if !d.reading.TryLock() {
		return
	}
	defer d.reading.Unlock()
	buf, whole := alignedBuffer(PageSize)
	defer buffer.Put(whole)
	_ = d.reads.watch(func() error {
		if last := d.unread.Load(); last != nil {
			if _, err := d.readFile(last.path, &request{buf: buf}); err == nil || errors.Is(err, fs.ErrNotExist) {
				d.unread.CompareAndSwap(last, nil)
			}
		}
		volumes := d.volumes.where(func(v *volume) bool { return v.disk == d && v.Live > 0 })
		if len(volumes) == 0 {
			return nil
		}
		id := volumes[rand.IntN(len(volumes))].id
		residents, _ := d.volumes.locations.firstResidents(id, 1) // The map reports its own faults.
		if len(residents) == 0 {
			return nil
		}
		if bad, err := d.read(&request{at: residents[0].at, buf: buf, direct: true}); err != nil || len(bad) > 0 {
			residents, _ = d.volumes.locations.residents(id)
			for _, r := range residents {
				d.volumes.suspect(r.name)
			}
		}
		return nil
	})
}

// tryWriting has the disk count as failing if its file system takes no writes.
func (d *disk) tryWriting() {
	if d.draining.Load() || !d.probing.TryLock() {
		return
	}
	defer d.probing.Unlock()
	if err := d.refusesWrites(); err != nil {
		d.failure.Store(&failure{err: err, when: time.Now()})
	}
}

// refusesWrites returns why no file can be made on the disk, unless that is for lack of room or can't be told.
func (d *disk) refusesWrites() error {
	if !d.env.native {
		return nil
	}
	err := d.writes.watch(func() error { return makeNamelessFile(d.label()) })
	if vfsutil.IsDiskFault(err) || errors.Is(err, syscall.EROFS) || errors.Is(err, fs.ErrPermission) {
		return err
	}
	return nil
}

// noteUnread is for a file that could not be opened, examined or read. An error that is not understood
// never takes the disk out of use, after which its shards would pass for gone.
func (d *disk) noteUnread(path string, err error) {
	if !errors.Is(err, fs.ErrNotExist) && !vfsutil.IsShortage(err) {
		d.unread.Store(&unread{path, err})
	}
	if vfsutil.IsDiskFault(err) {
		d.badReads.Add(1)
	}
}

// unreadable reports whether every read fails, and not just those of some sectors.
func (d *disk) unreadable() bool {
	const leastTries, mostTries = 8, 16
	if d.badReads.Load() == 0 {
		return false
	}
	var samples []place
	for _, v := range d.volumes.where(func(v *volume) bool { return v.Live > 0 && (v.disk == d || v.disk == nil && !v.Flash) }) {
		if len(samples) < mostTries {
			samples = append(samples, d.samples(v, leastTries)...)
		}
	}
	buf, whole := alignedBuffer(PageSize)
	defer buffer.Put(whole)
	for _, at := range samples {
		if bad, err := d.readUnlessHung(&request{at: at, buf: buf, direct: true}); err == nil && len(bad) == 0 {
			return false
		} else if vfsutil.IsShortage(err) || errors.Is(err, errHung) {
			return d.condition.Load().state == Failed
		}
	}
	if len(samples) >= leastTries || d.hasJustFailed() && vfsutil.IsDiskFault(d.failure.Load().err) {
		return true
	}
	d.badReads.Store(0)
	return false
}

// samples returns about count pages of a volume. They are of live records and within its
// file, since what lies in a hole or past the end says nothing of the disk.
func (d *disk) samples(v *volume, count int) (samples []place) {
	size := int64(math.MaxInt64)
	if info, err := d.fs.Stat(d.volumePath(v.id)); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err == nil {
		size = info.Size()
	}
	residents, _ := d.volumes.locations.firstResidents(v.id, count) // The map reports its own faults.
	for _, r := range residents {
		end := min(r.at.Offset+FileSize(r.size), size)
		step := max(FileSize(r.size)/PageSize*int64(len(residents))/int64(count), 1) * PageSize
		for at := r.at.Offset; at+PageSize <= end; at += step {
			samples = append(samples, place{Volume: v.id, Offset: at})
		}
	}
	return samples
}
