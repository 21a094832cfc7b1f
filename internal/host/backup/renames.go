package backup

import (
	"context"
	"errors"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/filter"
	"github.com/meshvault/meshvault/internal/host/scan"
)

// Folders don't show what became of a file that has left them. One that was rotated out of the sources looks like one that
// was deleted, and one that is never where the backup looks like a temporary file. So a pass hears of renames from the kernel.
// Only what it has heard counts: silence proves nothing, since a folder may not be watched, and a file server has other clients.

const (
	// maxRenames bounds each of the tables of a renameLog.
	maxRenames = 1 << 16
	// maxDepartures is how many of the files that have left one name are remembered.
	maxDepartures = 4
	// drainEvery is short enough for the kernel's queue of 16,384 events.
	drainEvery = 20 * time.Millisecond
)

// renameLog is what a pass has heard of renames. The zero value is ready, and safe for concurrent use.
type renameLog struct {
	stop func()

	mu      sync.Mutex
	watcher scan.RenameWatcher
	seed    maphash.Seed
	// arrivals and departures are by the hash of a scan.Link.
	arrivals   map[uint64]arrival
	departures map[uint64][]scan.Handle
	// unpruned counts the departures since those of deleted and young files were last dropped.
	unpruned int
	began    time.Time
	// local says of each watched disk whether only this host can rename its files.
	local map[uint64]bool

	// busy and leavers are of this sweep, and nil during the walk. earlier has the files that were renamed during the sweep before.
	busy    map[uint64]busyFolder
	leavers map[leaver]string
	earlier map[scan.Handle]bool
}

// arrival says from where files were renamed onto a name.
type arrival uint8

const (
	fromBeside arrival = 1 << iota
	fromElsewhere
)

// leaver is a file that has left a name in a folder.
type leaver struct {
	file   scan.Handle
	folder uint64
}

type busyFolder struct {
	path   *manifest.Path
	cursor filter.Cursor
	disk   uint64
}

// watch has the pass hear of the renames in f, which is about to be saved from at, and returns its number in a scan.Link.
func (f *folder) watch(at *target) uint64 {
	dir, info := f.dir, at.info
	if f.DryRun || dir == nil && info.Inode == 0 {
		return 0
	}
	if dir == nil {
		var err error
		if dir, err = at.dir.Open(at.name, at.follow, &info); err != nil {
			return 0
		}
		defer dir.Close()
	}
	w := &f.renames
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.stop == nil {
		w.watcher.ByFolder = f.watchesByFolder
		w.begin(f.ctx, f.began)
	}
	if !info.Settled(f.began) {
		w.watcher.Drain(w.add)
	}
	number, moved := w.watcher.Watch(dir, &info, false)
	if _, known := w.local[info.Disk()]; !known {
		w.local[info.Disk()] = w.watcher.HearsAllIn(dir)
	}
	f.metAgain = f.metAgain || moved
	return number
}

func (w *renameLog) begin(ctx context.Context, began time.Time) {
	w.began, w.seed, w.local = began, maphash.MakeSeed(), map[uint64]bool{}
	w.arrivals, w.departures = map[uint64]arrival{}, map[uint64][]scan.Handle{}
	ctx, cancel := context.WithCancel(ctx)
	var draining sync.WaitGroup
	w.stop = func() {
		cancel()
		draining.Wait()
		w.watcher.Close()
	}
	draining.Go(func() {
		for ticks := time.Tick(drainEvery); ; {
			select {
			case <-ctx.Done():
				return
			case <-ticks:
				w.mu.Lock()
				w.watcher.Drain(w.add)
				w.mu.Unlock()
			}
		}
	})
}

func (w *renameLog) close() {
	if w.stop != nil {
		w.stop()
	}
}

// add needs w.mu.
func (w *renameLog) add(r scan.Rename) {
	if to := maphash.Comparable(w.seed, r.To); len(w.arrivals) < maxRenames && r.From.Folder == r.To.Folder {
		w.arrivals[to] |= fromBeside
	} else if len(w.arrivals) < maxRenames {
		w.arrivals[to] |= fromElsewhere
	}
	from := maphash.Comparable(w.seed, r.From)
	if files := w.departures[from]; len(w.departures) < maxRenames && len(files) < maxDepartures && !slices.Contains(files, r.File) {
		w.departures[from] = append(files, r.File)
		w.unpruned++
	}
	if len(w.departures) == maxRenames && w.unpruned > maxRenames/2 {
		w.prune()
	}
	if w.leavers != nil && len(w.leavers) < maxRenames {
		w.leavers[leaver{r.File, r.From.Folder}] = r.From.Name
	}
}

// prune drops the departures of files that have not existed throughout the pass.
func (w *renameLog) prune() {
	w.unpruned = 0
	fleeting := map[scan.Handle]bool{}
	for from, files := range w.departures {
		files = slices.DeleteFunc(files, func(file scan.Handle) bool {
			if _, known := fleeting[file]; !known {
				info, err := file.Look()
				fleeting[file] = !errors.Is(err, scan.ErrOutOfSight) && (err != nil || !info.OlderThan(w.began))
			}
			return fleeting[file]
		})
		if w.departures[from] = files; len(files) == 0 {
			delete(w.departures, from)
		}
	}
}

// hearsArrivals reports whether a rename onto one of f's names would have been heard and recorded.
func (f *folder) hearsArrivals() bool {
	w := &f.renames
	w.mu.Lock()
	defer w.mu.Unlock()
	return f.savedWatch != 0 && f.successor == nil && w.local[f.savedDisk] && len(w.arrivals) < maxRenames
}

// succession is what was heard of a name that has passed from a saved file or folder to another.
type succession struct {
	arrival arrival
	// survives says that the saved one was renamed, and still exists.
	survives bool
}

// successionAt returns that of a name, under which the file with an ID was saved.
func (w *renameLog) successionAt(name scan.Link, id uint64) succession {
	if name.Folder == 0 {
		return succession{}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.watcher.Drain(w.add)
	key := maphash.Comparable(w.seed, name)
	return succession{w.arrivals[key], slices.ContainsFunc(w.departures[key], func(file scan.Handle) bool {
		info, err := file.Look()
		return err == nil && info.ID() == id || errors.Is(err, scan.ErrOutOfSight)
	})}
}

// To be missed by every look, a file must be renamed during every sweep, and out of a folder that the sweep then finds busy.

// watchForEscapes adds f, which is busy and which now describes.
func (f *folder) watchForEscapes(now *scan.Info) {
	w := &f.renames
	w.mu.Lock()
	defer w.mu.Unlock()
	if number, _ := w.watcher.Watch(f.dir, now, true); number != 0 && len(w.busy) < maxRenames {
		w.busy[number] = busyFolder{f.path, f.cursor, now.Disk()}
	}
}

// nextSweep is called just before a sweep begins.
func (w *renameLog) nextSweep() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.watcher.Drain(w.add)
	w.earlier = map[scan.Handle]bool{}
	for l := range w.leavers {
		w.earlier[l.file] = true
	}
	w.busy, w.leavers = map[uint64]busyFolder{}, map[leaver]string{}
}

// escaped returns a recent path of a file or folder that may be older than the pass and has evaded it, or nothing.
func (p *pass) escaped() string {
	w := &p.renames
	w.mu.Lock()
	defer w.mu.Unlock()
	w.watcher.Drain(w.add)
	for l, name := range w.leavers {
		from, isBusy := w.busy[l.folder]
		if !isBusy || !w.earlier[l.file] {
			continue
		}
		info, err := l.file.Look()
		if !errors.Is(err, scan.ErrRestless) && (err != nil || !info.OlderThan(p.began.Add(-scan.Tick))) {
			continue
		}
		at := target{info: info, cursor: from.cursor.Child(name)}
		if !at.excluded() && !p.isTooLarge(&info) && p.ledger.homeOf(fileKey{from.disk, info.ID()}).path == 0 {
			return from.path.Child(name).String()
		}
	}
	return ""
}
