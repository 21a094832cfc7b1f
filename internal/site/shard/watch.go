package shard

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// maxTouched bounds the names that a watch remembers. With more it has missed some.
	maxTouched = 1 << 16
	// timeGrain is how far a file's times may lag the clock on any common file system.
	timeGrain = time.Second

	// The file beside the shards' folder that says when they were last reviewed.
	reviewedSuffix = ".reviewed"
	reviewedFormat = "meshvault reviewed 1 %020d\n" // Unix seconds
)

// watch learns from the kernel which shard files someone other than this process
// has written, cut short, replaced or deleted. Its cost follows those changes,
// and not the number of files.
type watch struct {
	mu sync.Mutex
	// events is nil if the kernel won't tell.
	events *events
	// own counts this process's changes in progress, which are no news.
	own     map[Name]int
	touched map[Name]struct{}
	// missed says that touched may be incomplete.
	missed bool
}

// mine disowns what happens to a file until done is called.
func (w *watch) mine(n Name) (done func()) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.own == nil {
		w.own = map[Name]int{}
	}
	w.own[n]++
	return func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		w.drain()
		if w.own[n]--; w.own[n] == 0 {
			delete(w.own, n)
		}
	}
}

// drain takes in all that the kernel has queued. An event is queued before the
// system call that caused it returns.
func (w *watch) drain() {
	if w.events == nil {
		return
	}
	var last string // one write makes several events in a row
	complete := w.events.read(func(file []byte) {
		if string(file) == last {
			return
		}
		last = string(file)
		if n, ok := parseName(last); ok && w.own[n] == 0 {
			if len(w.touched) < maxTouched {
				w.touched[n] = struct{}{}
			} else {
				w.missed = true
			}
		}
	})
	w.missed = w.missed || !complete
}

// Watch starts watching the shard files, or starts afresh. Until it has
// succeeded, Touched never has the complete answer.
func (d *Disk) Watch() (err error) {
	folders := []string{d.dir}
	for folder := range Folders {
		folders = append(folders, d.folder(folder))
	}
	d.Unwatch()
	d.watch.mu.Lock()
	defer d.watch.mu.Unlock()
	d.watch.touched, d.watch.missed = map[Name]struct{}{}, false
	d.watch.events, err = openEvents(folders)
	return err
}

// Unwatch releases what Watch has taken.
func (d *Disk) Unwatch() {
	d.watch.mu.Lock()
	defer d.watch.mu.Unlock()
	if d.watch.events != nil {
		d.watch.events.close()
		d.watch.events = nil
	}
}

// Touched returns the files that others have changed since it or Watch was last
// called. If there may be more, it says so until the next Watch.
func (d *Disk) Touched() (names []Name, complete bool) {
	w := &d.watch
	w.mu.Lock()
	defer w.mu.Unlock()
	w.drain()
	names = slices.Collect(maps.Keys(w.touched))
	clear(w.touched)
	return names, w.events != nil && !w.missed
}

// ChangedSince reports whether a file may have been changed at or after t. It
// goes by the inode's time of change, which no program can put back.
func (d *Disk) ChangedSince(n Name, t time.Time) bool {
	info, err := d.fs.Stat(d.path(n))
	return err != nil || !changeTime(info).Before(t.Add(-timeGrain))
}

// Reviewed returns what was last given to SetReviewed, or an earlier time.
func (d *Disk) Reviewed() time.Time {
	f, err := d.fs.Open(d.dir + reviewedSuffix)
	if err != nil {
		return time.Time{}
	}
	defer f.Close()
	var seconds int64
	if _, err := fmt.Fscanf(io.LimitReader(f, 64), reviewedFormat, &seconds); err != nil || seconds > time.Now().Unix() {
		return time.Time{}
	}
	return time.Unix(seconds, 0)
}

// SetReviewed records that every change to a shard file before t has been looked
// into. It neither syncs nor complains: an older record only costs some reading.
func (d *Disk) SetReviewed(t time.Time) {
	if f, err := d.fs.OpenReadWrite(d.dir+reviewedSuffix, vfs.WriteCategoryUnspecified); err == nil {
		_, _ = f.WriteAt(fmt.Appendf(nil, reviewedFormat, t.Unix()), 0)
		_ = f.Close()
	}
}
