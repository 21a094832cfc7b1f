package backup

import (
	"context"
	"errors"
	"hash/maphash"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/cache"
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
	// maxHops is how many of a deleted file's renames are retraced.
	maxHops = 8
	// defaultDrainEvery is short enough for the kernel's queue of 16,384 events.
	defaultDrainEvery = 20 * time.Millisecond
)

// renameLog is what a pass has heard of renames. The zero value is ready, and safe for concurrent use.
type renameLog struct {
	stop func()

	mu      sync.Mutex
	watcher scan.RenameWatcher
	seed    maphash.Seed
	// arrivals and departures are by the hash of a scan.Link.
	arrivals   map[uint64]arrival
	departures map[uint64][]departure
	// savedLate has the names that may have had another file, earlier in the pass, than the one that was saved.
	savedLate scan.LinkSet
	// unpruned counts the departures since those of deleted and young files were last dropped.
	unpruned int
	began    time.Time
	// local says of each watched disk whether only this host can rename its files.
	local map[uint64]bool

	// busy and leavers are of this sweep, and nil during the walk. earlier has the files that were renamed during the sweep before.
	busy    map[uint64]busyFolder
	leavers map[leaver]string
	earlier map[scan.Handle]bool
	// walkOverflows is the watcher's count as the first sweep began.
	walkOverflows int
}

// arrival counts the files that were renamed onto a name, and those of them that may have been ahead of the walk:
// in another folder, or under a name that the walk has listed and not found.
// direct counts those from another folder that are not known to have been rewritten there, as a temporary file is not.
// relayed counts those from a name in the same folder to which one from ahead had come.
// rewritten counts those from any folder that were rewritten under their last name.
type arrival struct{ all, fromAhead, direct, relayed, rewritten uint32 }

// departure is a file that has left a name for another. beside is the hash of that if it is in the same folder, or else zero.
type departure struct {
	file   scan.Handle
	to     scan.Link
	beside uint64
	// unheard says that reads and deletions under the new name were not heard as it arrived there.
	unheard bool
}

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
		w.begin(f.ctx, f.began, f.drainEvery)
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

// numberOf watches a folder that is not about to be saved as a whole, and returns its number in a scan.Link.
func (w *renameLog) numberOf(dir *scan.File, info *scan.Info) uint64 {
	w.mu.Lock()
	defer w.mu.Unlock()
	number, _ := w.watcher.Watch(dir, info, false)
	return number
}

func (w *renameLog) begin(ctx context.Context, began time.Time, drainEvery time.Duration) {
	w.began, w.seed, w.local = began, maphash.MakeSeed(), map[uint64]bool{}
	w.arrivals, w.departures = map[uint64]arrival{}, map[uint64][]departure{}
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
	from, to := maphash.Comparable(w.seed, r.From), maphash.Comparable(w.seed, r.To)
	arrived, left := w.arrivals[to], departure{file: r.File, to: r.To, unheard: !w.watcher.HearsReadsIn(r.To.Folder)}
	// An editor renames its copy onto the name, or the original aside.
	rewritten := w.arrivals[from].all > 0 || slices.ContainsFunc(w.departures[from], func(d departure) bool { return d.beside != 0 && d.beside != to })
	if rewritten {
		arrived.rewritten++
	}
	if arrived.all++; r.From.Folder == r.To.Folder {
		left.beside = to
		if before := w.arrivals[from]; before.fromAhead+before.relayed > 0 {
			arrived.relayed++
		}
	} else {
		arrived.fromAhead++
		if r.From.Folder != 0 && !rewritten {
			arrived.direct++
		}
	}
	if len(w.arrivals) < maxRenames {
		w.arrivals[to] = arrived
	}
	files := w.departures[from]
	if i := slices.IndexFunc(files, func(d departure) bool { return d.file == r.File }); i >= 0 {
		if files[i].to.Folder == 0 { // Only the first half of this rename had been heard.
			files[i] = left
		}
	} else if len(w.departures) < maxRenames && len(files) < maxDepartures {
		w.departures[from] = append(files, left)
		w.unpruned++
	}
	if len(w.departures) == maxRenames && w.unpruned > maxRenames/2 {
		w.prune()
	}
	if w.leavers != nil && len(w.leavers) < maxRenames {
		w.leavers[leaver{r.File, r.From.Folder}] = r.From.Name
	}
}

// noteMissed records that some names of a watched folder were listed, and had gone when their turn came.
func (w *renameLog) noteMissed(folder uint64, names []string) {
	if folder == 0 || len(names) == 0 {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.watcher.Drain(w.add)
	for _, name := range names {
		link := scan.Link{Folder: folder, Name: name}
		for _, d := range w.departures[maphash.Comparable(w.seed, link)] {
			if arrived, known := w.arrivals[d.beside]; known && !w.watcher.WasCreated(link) {
				arrived.fromAhead = max(arrived.fromAhead, 1)
				w.arrivals[d.beside] = arrived
			}
		}
	}
}

func (w *renameLog) noteSavedLate(name scan.Link) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.savedLate.Add(name)
}

// prune drops the departures of files that have not existed throughout the pass.
func (w *renameLog) prune() {
	w.unpruned = 0
	fleeting := map[scan.Handle]bool{}
	for from, files := range w.departures {
		files = slices.DeleteFunc(files, func(d departure) bool {
			file := d.file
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
	return f.savedWatch != 0 && f.successor == nil && w.local[f.savedDisk] && len(w.arrivals) < maxRenames && w.watcher.Overflows() == 0
}

// overflowedInSweeps reports whether the kernel has dropped events since the walk ended.
func (w *renameLog) overflowedInSweeps() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.watcher.Overflows() > w.walkOverflows
}

// succession is what was heard of a name that has passed from a saved file or folder to another.
type succession struct {
	arrival arrival
	// survives says that the saved one was renamed, and still exists.
	survives bool
	// vacated says that it was not simply overwritten, and unlinked that it was deleted under this name, which is how a move to another disk ends.
	vacated, unlinked bool
	// copied says that it no longer exists, but that another program may have read it first, as a move to another disk does.
	copied bool
	// created says that a file was made under the name, as a copy from another disk is. refilled is scan.RenameWatcher.WasRefilled.
	created, refilled bool
	// incomplete says that the kernel has dropped events, which may have been about this name.
	incomplete bool
}

func (s succession) isSilent() bool { return s == succession{incomplete: s.incomplete} }

// successionAt returns that of a name in a watched folder, under which item was saved. That survives with the folder, if the folder does.
// Only if the folder has been saved again, under its new path, may what was heard of the name count against that.
func (w *renameLog) successionAt(folder uint64, item *cache.Item, folderSurvives, savedAgain bool) succession {
	if folder == 0 {
		return succession{survives: folderSurvives}
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	w.watcher.Drain(w.add)
	name := scan.Link{Folder: folder, Name: item.Name}
	key := maphash.Comparable(w.seed, name)
	s := succession{arrival: w.arrivals[key], vacated: w.watcher.WasVacated(name), created: w.watcher.WasCreated(name)}
	s.unlinked, s.incomplete = s.vacated && len(w.departures[key]) == 0, w.watcher.Overflows() > 0
	if savedAgain && (s.vacated || s.arrival.all > 0) {
		folderSurvives = false
	}
	survives := folderSurvives || slices.ContainsFunc(w.departures[key], func(d departure) bool {
		info, err := d.file.Look()
		return err == nil && info.ID() == item.ID || errors.Is(err, scan.ErrOutOfSight)
	})
	s.survives = survives && !w.watcher.WasDeleted(noteOf(item).watch)
	s.copied, s.refilled = !s.survives && item.Size > 0 && w.mayHaveBeenCopied(name), w.watcher.WasRefilled(name)
	return s
}

// mayHaveBeenCopied reports whether some file that has had a name may have been read and deleted, both under that or a later one. It needs w.mu.
func (w *renameLog) mayHaveBeenCopied(name scan.Link) bool {
	if !w.watcher.HearsReadsIn(name.Folder) || w.watcher.FirstEndedUnread(name) && !w.savedLate.MayHave(name) {
		return false
	}
	endedRead := func(at scan.Link) bool { return w.watcher.WasUnlinked(at) && w.watcher.MayHaveBeenRead(at) }
	return endedRead(name) || slices.ContainsFunc(w.departures[maphash.Comparable(w.seed, name)], func(d departure) bool {
		if _, err := d.file.Look(); err == nil {
			return false
		}
		for range maxHops {
			next := w.departures[maphash.Comparable(w.seed, d.to)]
			i := slices.IndexFunc(next, func(later departure) bool { return later.file == d.file })
			if i < 0 {
				break
			}
			d = next[i]
		}
		return d.unheard || endedRead(d.to)
	})
}

// mayHaveEntered reports whether at, which lies in a folder that has replaced a saved one, may be an edited file that has moved in from elsewhere.
func (f *folder) mayHaveEntered(at *target) bool {
	w := &f.renames
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.watcher.HeardEarlierRenames(f.successor.watch) || len(w.arrivals) >= maxRenames {
		return at.info.ModTime != at.info.ChangeTime
	}
	arrived := w.arrivals[maphash.Comparable(w.seed, scan.Link{Folder: f.successor.watch, Name: at.name})]
	return arrived.relayed > 0 || arrived.fromAhead > 0 && arrived.direct < arrived.all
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
	if w.leavers == nil {
		w.walkOverflows = w.watcher.Overflows()
	}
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
