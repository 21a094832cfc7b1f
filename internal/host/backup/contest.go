package backup

import (
	"cmp"
	"errors"
	"path/filepath"
	"sync"

	"github.com/cespare/xxhash/v2"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/cache"
	"github.com/meshvault/meshvault/internal/host/scan"
)

// A name is contested if it holds another file than the one that was saved under it. The snapshot has room for one of them.
// Which one depends on other folders. So a sweep only collects its contests, they are settled together, and the next sweep saves the newcomers that have won.

// maxContests bounds the contests of a sweep, and the homes that a pass remembers, to some 25 MB in all.
const maxContests = 1 << 17

// maxLinks bounds the hard-linked files that a pass remembers, to some 2 MB.
const maxLinks = 1 << 15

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
	// derived says that the newcomer, though it may be new, may hold such a file's content: it was not simply written under this name.
	derived bool
	// mayBeOld says that the newcomer may be a missed file that was edited or copied on its way here.
	mayBeOld bool
	// mayHaveLeft says that such a file, or a missable one, has come from elsewhere, and that the saved one may have moved unheard, as to another disk.
	mayHaveLeft bool
	// supersedes is that of the newcomer's folder, and swap is the top of its successor, or zero.
	supersedes bool
	swap       uint64
	// survives says that the saved file is known to exist still, and leftOut that it lies beside the newcomer, under a name that the backup leaves out.
	survives, leftOut bool
	// vacated and copied are those of the name's succession.
	vacated, copied bool
	// unread says that the saved file was deleted unread with a folder that had been renamed away, which so was not moved to another disk.
	unread bool
	// refills says that the newcomer is a temporary file which was made after the saved one was deleted, as in a cache.
	refills bool
	// renamed says that the newcomer is known to be a file that was saved under another name, and not just to have its key.
	renamed bool
	// isCopy says that the newcomer has been given the times of an older file.
	isCopy bool
	// price is what it would cost to free the name, once that has been worked out.
	price price
	// ripe says that the sweeps would have found the newcomer's home by now, if it had one.
	ripe bool
	// folder is the saved item if that is a folder, or else nil.
	folder *cache.Item
	// savedAgain says that the folder was seen to have another home, which the ledger forgets once it gives way.
	savedAgain bool
}

// home is where the snapshot has a file, as a hash of the path. The zero path is that of a file which has given way.
type home struct {
	path, size uint64
	// A folder's entries may differ between two of its names, so its home decides no contest.
	isFolder bool
	// survives says that a file was known to exist still when it gave way.
	survives bool
	// sweep is the number of the one that saved it, or zero.
	sweep uint8
}

func hashOf(path *manifest.Path) uint64 { return max(1, xxhash.Sum64String(path.String())) }

// ledger is what the sweeps of a pass know of the files that have moved. It is safe for concurrent use, except for settle.
type ledger struct {
	mu sync.Mutex
	// homes has the files that a sweep has saved, those that the walk has saved after they may have moved, and those that have left the names under which they were saved.
	homes    map[fileKey]home
	contests []contest
	// links has the hashes of two paths under which the walk has saved a hard-linked file that had not moved.
	links map[fileKey][2]uint64
	// winners has the newcomer that this sweep is to save at each path's hash.
	// A zero key stands for whatever has the name by then.
	winners map[uint64]fileKey
	// renewed has the hashes of the paths that a derived file has won.
	renewed map[uint64]bool
	// losers are the last sweep's contests whose newcomers the snapshot lacks.
	losers []contest
	// displaced are some of the contests in which a saved file gave way without being known elsewhere.
	displaced []contest
	// replaced has the folders that lost their paths before they were saved whole, by the hashes of those.
	replaced map[uint64]replacement
	// successors has the latest at each path's hash.
	successors map[uint64]*successor
	// begunAnew has the paths of some replaced folders whose successors were made in place.
	begunAnew map[string]fileKey
}

// noteHome records that at has been saved under a name in f, unless the walk has found it where it was all along.
func (f *folder) noteHome(at *target, name string) {
	l, room := &f.ledger, maxContests
	if f.sweep == nil {
		if !f.metAgain && at.info.Settled(f.began) {
			if at.info.Links > 1 && at.out.Type == manifest.File {
				l.noteLink(fileKey{at.info.Disk(), at.info.ID()}, f.path.Child(name))
			}
			return
		}
		room /= 2
	}
	f.renames.noteSavedLate(scan.Link{Folder: f.savedWatch, Name: name})
	file, h := fileKey{at.info.Disk(), at.info.ID()}, home{path: hashOf(f.path.Child(name)), size: at.out.Size, isFolder: at.out.Type == manifest.Dir}
	if f.sweep != nil {
		h.sweep = uint8(f.sweep.number)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, known := l.homes[file]; known || len(l.homes) < room {
		l.homes[file] = h
	}
}

func (l *ledger) noteLink(file fileKey, path *manifest.Path) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.links == nil {
		l.links = map[fileKey][2]uint64{}
	}
	if paths, known := l.links[file]; paths[1] == 0 && (known || len(l.links) < maxLinks) {
		l.links[file] = [2]uint64{hashOf(path), paths[0]}
	}
}

// otherLink returns the hash of another path of a file, or zero. Once the file has a home, that path may have been given away.
func (l *ledger) otherLink(file fileKey, path uint64) uint64 {
	l.mu.Lock()
	defer l.mu.Unlock()
	if _, known := l.homes[file]; known {
		return 0
	}
	paths := l.links[file]
	if paths[0] == path {
		return paths[1]
	}
	return paths[0]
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
		sure: kind.ShowsRenames() && info.BirthTime != manifest.Time{}, size: uint64(info.Size),
	}
	if n.byPath {
		c.saved.device = n.disk
	}
	path := hashOf(c.path)
	if winner, decided := l.winners[path]; decided && (winner == c.newcomer || winner == fileKey{}) {
		return true
	}
	if c.sure && l.homeOf(c.newcomer).path == path {
		return false
	}
	mayBeHalf, heard := false, f.successionOf(item)
	if around := f.successorFor(item); around != nil {
		c.swap, mayBeHalf = around.top, around.madeInPlace
		c.unread = item.Size > 0 && !heard.copied && !heard.survives && !around.topUnlinked
	}
	c.supersedes, c.vacated, c.copied = f.supersedes && !mayBeHalf, heard.vacated, heard.copied
	c.isCopy = info.HasTimeBefore(info.BirthTime.Time())
	if f.mayHaveMissed() {
		f.trace(&c, at, item, heard)
	}
	c.leftOut = (c.missable || c.derived) && c.sure && f.hasLeftOut(at, n, item.ID)
	c.survives = heard.survives || c.leftOut
	switch {
	case item.Folder != 0:
		c.folder = new(*item)
	case c.survives && c.missable && c.swap == 0:
		l.noteLeft(c.saved, home{path: cmp.Or(l.otherLink(c.saved, path), path), size: item.Size})
	default:
		l.noteLeft(c.saved, home{path: path, size: item.Size})
	}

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

// trace works out whether at, the newcomer of c, may hold something that the walk has missed.
func (f *folder) trace(c *contest, at *target, item *cache.Item, heard succession) {
	info, around := &at.info, f.successorFor(item)
	mayBeHalf, inOldFolder := around != nil && around.madeInPlace, around != nil && around.isOld
	// A move between disks, or out of an overlay's lower layer, makes a new file with the old times.
	mayBeCopy := f.kindOf(at) != scan.Reliable || f.untimed.Load() || f.changedDisks.hasOtherThan(info.Disk())
	movedAndRewritten := heard.arrival.fromAhead > 0 && (heard.arrival.all > heard.arrival.fromAhead || heard.created && info.HasTimeBefore(f.began))
	c.missable = info.Type == manifest.Dir || info.OlderThan(f.began) || mayBeCopy && info.HasTimeBefore(f.began) || movedAndRewritten
	// A rename, or the setting of a copy's times, moves the change time alone. So does a new log's chmod, so that is the last resort.
	mayHaveArrived := info.ModTime != info.ChangeTime && (!c.sure || !f.hearsArrivals())
	isSignpost := item.Folder != 0 && info.Type == manifest.Symlink
	c.derived = info.Size > 0 && !mayBeHalf && !isSignpost && (heard.arrival.all > 0 || mayHaveArrived || c.isCopy)
	fromAhead, onlyTemporaries := heard.arrival.fromAhead > 0, heard.arrival.direct == heard.arrival.all && !heard.created && !inOldFolder
	c.mayBeOld = info.Size > 0 && (heard.incomplete || fromAhead && !onlyTemporaries || heard.arrival.relayed > 0 ||
		mayBeHalf && info.HasTimeBefore(f.began) || c.swap != 0 && f.mayHaveEntered(at))
	c.refills = heard.refilled && heard.arrival.rewritten == 0 && !heard.created && !c.missable && !c.mayBeOld && !c.isCopy && c.swap == 0
	c.mayHaveLeft = (c.missable || c.mayBeOld) && (heard.incomplete || fromAhead && heard.unlinked)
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
