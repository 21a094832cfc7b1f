package backup

import (
	"context"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/filter"
	"github.com/meshvault/meshvault/internal/host/scan"
)

// A file that is never where the backup looks leaves only changed folders behind, as a temporary file does. The kernel can tell
// the two apart. To be missed, a file must be renamed during every sweep, and out of a folder that the sweep then finds busy.
// So from the first busy folder on, the pass hears of renames. It ends by asking whether such a file is old, and still exists.

const (
	// maxRenames bounds each of the tables of an escapeWatch.
	maxRenames = 1 << 16
	// drainEvery is short enough for the kernel's queue of 16,384 renames.
	drainEvery = 20 * time.Millisecond
)

// escapeWatch follows the renames on the file systems of busy folders. Where the system does not tell of them, it finds nothing.
type escapeWatch struct {
	start sync.Once
	stop  func()

	mu      sync.Mutex
	watcher *scan.RenameWatcher
	// busy and renames are of this sweep. earlier has the files that were renamed during the one before it.
	busy    map[scan.Handle]busyFolder
	renames map[scan.Rename]bool
	earlier map[scan.Handle]bool
}

type busyFolder struct {
	path   *manifest.Path
	cursor filter.Cursor
	disk   uint64
}

// watchForEscapes adds f, which is busy and which now describes.
func (f *folder) watchForEscapes(now *scan.Info) {
	w := &f.escapes
	w.start.Do(func() { w.begin(f.ctx) })
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.watcher == nil || len(w.busy) == maxRenames {
		return
	}
	if handle, err := w.watcher.Watch(f.dir); err == nil {
		w.busy[handle] = busyFolder{f.path, f.cursor, now.Disk()}
	}
}

func (w *escapeWatch) begin(ctx context.Context) {
	var err error
	if w.watcher, err = scan.WatchRenames(); err != nil {
		return
	}
	w.busy, w.renames, w.earlier = map[scan.Handle]busyFolder{}, map[scan.Rename]bool{}, map[scan.Handle]bool{}
	ctx, cancel := context.WithCancel(ctx)
	var draining sync.WaitGroup
	w.stop = func() {
		cancel()
		draining.Wait()
		w.watcher.Close()
	}
	draining.Go(func() {
		for ; ctx.Err() == nil; time.Sleep(drainEvery) {
			w.mu.Lock()
			w.drain()
			w.mu.Unlock()
		}
	})
}

// drain needs w.mu.
func (w *escapeWatch) drain() {
	if w.watcher != nil {
		w.watcher.Drain(func(r scan.Rename) {
			if len(w.renames) < maxRenames {
				w.renames[r] = true
			}
		})
	}
}

// nextSweep is called just before a sweep begins.
func (w *escapeWatch) nextSweep() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.drain()
	clear(w.earlier)
	for r := range w.renames {
		w.earlier[r.File] = true
	}
	clear(w.renames)
	clear(w.busy)
}

func (w *escapeWatch) close() {
	if w.stop != nil {
		w.stop()
	}
}

// escaped returns a recent path of a file or folder that is older than the pass and has evaded it, or nothing.
func (p *pass) escaped() string {
	w := &p.escapes
	w.mu.Lock()
	defer w.mu.Unlock()
	w.drain()
	for r := range w.renames {
		from, isBusy := w.busy[r.From]
		if !isBusy || !w.earlier[r.File] {
			continue
		}
		info, err := w.watcher.Look(r.File)
		if err != nil || info.Links == 0 || !info.OlderThan(p.began.Add(-scan.Tick)) {
			continue
		}
		at := target{info: info, cursor: from.cursor.Child(r.Name)}
		if !at.excluded() && !p.isTooLarge(&info) && p.ledger.homeOf(fileKey{from.disk, info.ID()}).path == 0 {
			return from.path.Child(r.Name).String()
		}
	}
	return ""
}
