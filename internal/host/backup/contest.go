package backup

import (
	"errors"
	"path/filepath"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/cache"
	"github.com/meshvault/meshvault/internal/host/scan"
)

// A name is contested if it holds another file than the one that was saved under it. The snapshot has room for one of them.
// The saved file gives way only if the snapshot also has it under another name, or if the walk may have missed the newcomer.
// Both depend on other folders. So a sweep only collects its contests, and the next sweep saves the newcomers that have won.

// maxContests bounds the contests of a sweep, and the homes that a pass remembers, to some 25 MB in all.
const maxContests = 1 << 17

var errManyContests = errors.New("too many files have taken the names of others")

// contest is one contested name.
type contest struct {
	path *manifest.Path
	// saved and newcomer are by Info.Disk and ID. sure says that no other file can have had the same key.
	saved, newcomer fileKey
	sure            bool
	size            uint64 // of the newcomer
	// missable says that the newcomer may have been in a folder ahead of the walk.
	missable bool
	// derived says that the newcomer was given the time of an earlier file, as a compressed log is.
	derived bool
	// supersedes is that of the newcomer's folder.
	supersedes bool
	// leftOut says that the saved file still exists, under a name that the backup leaves out.
	leftOut bool
	// folder is the saved item if that is a folder, or else nil.
	folder *cache.Item
}

// home is where the snapshot has a file, as a hash of the path. The zero home is that of a file which has given way.
type home struct {
	path, size uint64
	// A folder's entries may differ between two of its names, so its home decides no contest.
	isFolder bool
}

func hashOf(path *manifest.Path) uint64 { return max(1, xxhash.Sum64String(path.String())) }

// ledger is what the sweeps of a pass know of the files that have moved. It is safe for concurrent use, except for settle.
type ledger struct {
	mu sync.Mutex
	// homes has the files that a sweep has saved, and those that have left the names under which they were saved.
	homes    map[fileKey]home
	contests []contest
	// winners has the newcomer that this sweep is to save at each path's hash.
	winners map[uint64]fileKey
	// losers are the last sweep's contests whose newcomers the snapshot lacks.
	losers []contest
	// displaced are some of the contests in which a saved file gave way without being known elsewhere.
	displaced []contest
	// replaced has, by the hash of its path, the sweep that is to save the successor of a folder which was not saved whole.
	replaced map[uint64]int
}

// noteSaved records that a sweep has saved a file.
func (l *ledger) noteSaved(file fileKey, h home) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, known := l.homes[file]; known || len(l.homes) < maxContests {
		l.homes[file] = h
	}
}

// noteLeft records that a file has left the name under which it is saved, and reports whether there is room for more.
func (l *ledger) noteLeft(file fileKey, h home) (room bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	room = len(l.homes) < maxContests
	if before, known := l.homes[file]; before.path == 0 && (known || room) {
		l.homes[file] = h
	}
	return room
}

func (l *ledger) homeOf(file fileKey) home {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.homes[file]
}

// noteDeparture records the homes of an item of dir, and of all inside it, once its name has gone from the disk.
func (p *pass) noteDeparture(dir *manifest.Path, disk uint64, item *cache.Item) {
	p.eachHome(dir, disk, item, p.ledger.noteLeft)
}

// eachHome visits an item of dir and all inside it, for as long as visit returns true.
func (p *pass) eachHome(dir *manifest.Path, disk uint64, item *cache.Item, visit func(fileKey, home) bool) bool {
	path := dir.Child(item.Name)
	if item.Folder == 0 {
		return visit(fileKey{disk, item.ID}, home{path: hashOf(path), size: item.Size})
	}
	items := p.sweep.saved.Folder(item.Folder)
	defer items.Close()
	disk = noteOf(item).disk
	for inside := range items.Rest() {
		if !p.eachHome(path, disk, inside, visit) {
			return false
		}
	}
	return visit(fileKey{disk, item.ID}, home{path: hashOf(path), isFolder: true})
}

// contend reports whether at, which has taken the name of item in f, has won it. If not, it enters the contest.
func (f *folder) contend(at *target, item *cache.Item, n *note) (won bool) {
	l, info, kind := &f.ledger, &at.info, f.kindOf(at)
	c := contest{
		path: f.path.Child(item.Name), saved: fileKey{f.savedDisk, item.ID}, newcomer: fileKey{info.Disk(), info.ID()},
		sure: kind.ShowsRenames() && info.BirthTime != manifest.Time{}, size: uint64(info.Size), supersedes: f.supersedes,
	}
	if n.byPath {
		c.saved.device = n.disk
	}
	path := hashOf(c.path)
	if l.winners[path] == c.newcomer {
		return true
	}
	if c.sure && l.homeOf(c.newcomer).path == path {
		return false
	}
	if item.Folder == 0 {
		l.noteLeft(c.saved, home{path: path, size: item.Size})
	} else {
		c.folder = new(*item)
	}
	if f.mayHaveMissed() {
		// A move between disks, or out of an overlay's lower layer, makes a new file with the old time.
		mayBeCopy := kind != scan.Reliable || f.untimed.Load() || f.changedDisks.hasOtherThan(info.Disk())
		c.missable = info.Type == manifest.Dir || info.OlderThan(f.began) || mayBeCopy && info.ModTime.Time().Before(f.began)
		c.derived = info.ModTime.Time().Before(info.BirthTime.Time())
	}
	c.leftOut = c.missable && c.sure && f.hasLeftOut(at, n, item.ID)

	l.mu.Lock()
	room := len(l.contests) < maxContests
	if room {
		l.contests = append(l.contests, c)
	}
	l.mu.Unlock()
	if !room && c.missable {
		f.passOver(errManyContests)
	}
	return false
}

// leftOutFiles has, by a folder's path on the host, the IDs of those files in it that the backup leaves out.
type leftOutFiles struct {
	mu  sync.Mutex
	ids map[string]map[uint64]bool
}

// hasLeftOut reports whether the file with an ID lies beside at, under a name that is excluded or is no source.
func (f *folder) hasLeftOut(at *target, n *note, id uint64) bool {
	around, inSource := ".", !n.byPath || f.dir != nil
	if n.byPath {
		around = filepath.Dir(at.name)
	}
	f.leftOut.mu.Lock()
	defer f.leftOut.mu.Unlock()
	if f.leftOut.ids == nil {
		f.leftOut.ids = map[string]map[uint64]bool{}
	}
	if ids, listed := f.leftOut.ids[around]; listed {
		return ids[id]
	}
	ids := map[uint64]bool{}
	f.leftOut.ids[around] = ids
	dir, err := at.dir.Open(around, true, &scan.Info{Type: manifest.Dir})
	if err != nil {
		return false
	}
	defer dir.Close()
	_ = dir.EachName(func(name string) { // A file that is not seen counts as deleted.
		if cursor := f.cursor.Child(name); len(ids) < maxContests && f.place.child(name) == nil && (!inSource || cursor.AsFolder().Matched()) {
			if info, err := dir.Glance(name); err == nil {
				ids[info.ID()] = true
			}
		}
	})
	return ids[id]
}

// hasElsewhere reports whether the snapshot has the saved file under another name too.
func (l *ledger) hasElsewhere(c *contest) bool {
	h := l.homes[c.saved]
	return c.sure && !h.isFolder && h.path != 0 && h.path != hashOf(c.path)
}

func (l *ledger) gaveWay(file fileKey) bool {
	h, known := l.homes[file]
	return known && h.path == 0
}

// lacksNewcomer reports whether the snapshot has it under no name, or has only what may be half a copy from another disk.
func (p *pass) lacksNewcomer(c *contest) bool {
	h := p.ledger.homes[c.newcomer]
	return !c.sure || h.isFolder || h.path == 0 || h.size < c.size && p.changedDisks.hasOtherThan(c.newcomer.device)
}

// settleContests decides those of the sweep that has ended, and reports whether any newcomer has won.
// After maxSweeps, only files that have given way elsewhere can win, so that the sweeps come to an end.
func (p *pass) settleContests() (won bool) {
	l, final := &p.ledger, p.sweep.number > maxSweeps
	// A newcomer that has moved during a busy sweep may have left a folder that was already swept. The next sweep then finds its home.
	waited := map[fileKey]bool{}
	for _, c := range l.losers {
		waited[c.newcomer] = true
	}
	l.winners, l.losers = map[uint64]fileKey{}, nil
	byNewcomer := map[fileKey]*contest{}
	var due []*contest
	for i := range l.contests {
		c := &l.contests[i]
		byNewcomer[c.newcomer] = c
		if c.supersedes && !final || c.missable && (l.gaveWay(c.newcomer) || !final && p.lacksNewcomer(c) && (waited[c.newcomer] || !p.isBusy())) {
			due = append(due, c)
		}
	}
	// A file that gives way needs the name that it has moved to, if it was not deleted.
	giveWay := func(file fileKey, at home) bool {
		h, known := l.homes[file]
		if known && h.path != at.path {
			return true
		}
		if next := byNewcomer[file]; next != nil {
			due = append(due, next)
		}
		if known {
			l.homes[file] = home{}
		}
		return true
	}
	for ; len(due) > 0; due = due[1:] {
		c := due[0]
		path, elsewhere := hashOf(c.path), l.hasElsewhere(c)
		if _, decided := l.winners[path]; decided || c.leftOut && !elsewhere {
			continue
		}
		if l.winners[path] = c.newcomer; elsewhere {
			continue
		}
		l.noteDisplaced(c)
		l.homes[c.saved] = home{path: path}
		if giveWay(c.saved, home{path: path}); c.folder != nil {
			p.eachHome(c.path.Dir(), 0, c.folder, giveWay)
		}
	}
	for _, c := range l.contests {
		if _, decided := l.winners[hashOf(c.path)]; decided || !p.lacksNewcomer(&c) {
			continue
		}
		if won := p.sweep.number < maxSweeps && l.shiftChain(&c, byNewcomer); !won && c.missable {
			l.losers = append(l.losers, c)
		}
	}
	l.contests = nil
	return len(l.winners) > 0
}

// shiftChain lets the newcomer of first win if each saved file in its way can follow its own rename, as rotated logs can.
// The last of them may be gone from the sources. That one gives way only to a derived file, whose original the walk may have missed.
// Each contest that shiftChain follows becomes nil in byNewcomer, so that none is followed twice.
func (l *ledger) shiftChain(first *contest, byNewcomer map[fileKey]*contest) (won bool) {
	chain := []*contest{first}
	for c := first; !l.hasElsewhere(c); {
		if !c.sure || c.folder != nil {
			return false
		}
		next, renamed := byNewcomer[c.saved]
		if !renamed && c != first && first.derived && !c.leftOut {
			l.noteDisplaced(c)
			l.homes[c.saved] = home{}
			break
		}
		if next == nil {
			return false
		}
		if _, decided := l.winners[hashOf(next.path)]; decided {
			return false // The next sweep saves the file there, and then it has a second name.
		}
		byNewcomer[c.saved] = nil
		c, chain = next, append(chain, next)
	}
	for i, c := range chain {
		if l.winners[hashOf(c.path)] = c.newcomer; i > 0 {
			l.homes[c.newcomer] = home{}
		}
	}
	return true
}

func (l *ledger) noteDisplaced(c *contest) {
	if len(l.displaced) < maxNamed {
		l.displaced = append(l.displaced, *c)
	}
}

// reportLosers names the saved files that the snapshot has lost, and marks it if it lacks a newcomer that the walk may have missed.
func (p *pass) reportLosers() {
	for _, c := range p.ledger.displaced {
		if c.folder != nil || p.ledger.gaveWay(c.saved) {
			p.report(Notice, c.path.Dir(), c.path.Name(), "the snapshot has what was moved here during the backup, in place of what it had saved under this name")
		}
	}
	for _, c := range p.ledger.losers {
		p.sweep.busy.Store(true)
		if c.leftOut {
			p.report(Omitted, c.path.Dir(), c.path.Name(), "an older file took this name during the backup, and is left out; the snapshot has the file that had the name before")
		}
	}
}
