package backup

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/scan"
)

// A walk misses what is moved from a place that it has yet to come to, to one that it has passed.
// Such a move changes the folder that it leaves before the walk is done with that. So if any folder
// has changed since the pass began, the sources are searched for what is older than the pass, has
// been touched since, and was met under no name. What comes from another disk may look just like
// a new file, so that is searched for too, if a folder on another disk has changed since its birth.

// maxSuspects is how many such entries are looked up at once among those that were met.
const maxSuspects = 1 << 15

// errMoved asks for another pass.
var errMoved = errors.New("something was moved during the backup")

// errMaybeMoved does too. A busy host may give it every night, so the next pass may still end in errMoved.
var errMaybeMoved = errors.New("a new file may have come from another disk during the backup")

// moves is what a pass remembers for that search.
type moves struct {
	met keyLog
	// disk is the Disk of the first folder, and spansDisks is set once one had another.
	disk       atomic.Uint64
	spansDisks atomic.Bool
	// replaced is set once a folder may have been saved in part, because another took its place.
	replaced atomic.Bool

	mu sync.Mutex
	// tops are the sources that are folders. They have no dir.
	tops []*folder
	// written has the state of each file that may have been half copied when it was met, and writtenIn their folders.
	written   map[fileKey]progress
	writtenIn map[fileKey]bool
	// changed has, by its Disk, the folder that had changed last when the walk was done with it.
	changed map[uint64]scan.Info
}

// progress is how far a file had been written.
type progress struct {
	edited time.Time
	size   int64
}

// copyPause is how long a copy that is under way may go without a write.
const copyPause = time.Minute

// noteWritten remembers an entry of f if something may still be writing it.
func (f *folder) noteWritten(info *scan.Info) {
	edited := info.ModTime.Time()
	if f.dir == nil || f.repeated || info.Type != manifest.File || edited.Before(f.began.Add(-copyPause)) {
		return
	}
	dir, err := f.dir.Stat()
	m := &f.moves
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.written == nil {
		m.written, m.writtenIn = map[fileKey]progress{}, map[fileKey]bool{}
	}
	if err == nil && len(m.written) < maxSuspects {
		m.written[keyOf(info)], m.writtenIn[keyOf(&dir)] = progress{edited, info.Size}, true
	}
}

func keyOf(info *scan.Info) fileKey { return fileKey{info.Device, info.ID()} }

// watch notes that the entries of f have all been dealt with.
func (f *folder) watch() {
	if f.dir == nil {
		return
	}
	info, err := f.dir.Stat()
	if disk := info.Disk(); !f.moves.disk.CompareAndSwap(0, disk) && f.moves.disk.Load() != disk {
		f.moves.spansDisks.Store(true)
	}
	if err != nil || !info.Settled(f.began) {
		if err != nil {
			info = scan.Info{ChangeTime: manifest.Time{Sec: time.Now().Unix()}}
		}
		f.moves.noteChanged(info)
		if modified := (scan.Info{ChangeTime: info.ModTime}); err != nil || !modified.Settled(f.began) {
			f.edited.Store(true)
		}
		if f.repeated { // No pass follows this one, and a restore must not delete what it misses.
			f.partial.Store(true)
		}
	}
	if f.place != nil && f.place.source != nil {
		f.moves.mu.Lock()
		defer f.moves.mu.Unlock()
		f.moves.tops = append(f.moves.tops, &folder{pass: f.pass, path: f.path, place: f.place, cursor: f.cursor, device: f.device})
	}
}

func (m *moves) noteChanged(dir scan.Info) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.changed == nil {
		m.changed = map[uint64]scan.Info{}
	}
	if last, ok := m.changed[dir.Disk()]; !ok || dir.ChangeTime.Time().After(last.ChangeTime.Time()) {
		m.changed[dir.Disk()] = dir
	}
}

// changedElsewhere reports whether, since a time, something may have left another disk than dir's unseen.
func (m *moves) changedElsewhere(dir *scan.Info, since time.Time) bool {
	for disk, last := range m.changed {
		if disk != dir.Disk() && !last.Settled(since) {
			return true
		}
	}
	return false
}

// checkReplaced asks for another pass if f, which was opened as at, has lost its name to something else,
// and may have been emptied under the walk. If no pass follows, it returns an error.
func (f *folder) checkReplaced(at *target) error {
	if f.dir == nil || !f.edited.Load() {
		return nil
	}
	if now, err := at.dir.Look(at.name, at.follow); err == nil && keyOf(&now) != keyOf(&at.info) {
		if f.repeated {
			return errors.New("another took its place while it was being read")
		}
		f.moves.replaced.Store(true)
	}
	return nil
}

// checkMoves returns errMoved if a move has made the pass miss something. If an
// earlier pass has ended so, it reports what is missing instead.
func (p *pass) checkMoves() error {
	if len(p.moves.changed) == 0 || p.DryRun {
		return nil
	}
	if err := p.search(errMoved, (*search).hasMoved); err != nil || p.guessed || !p.moves.spansDisks.Load() {
		return err
	}
	return p.search(errMaybeMoved, (*search).mayHaveArrived)
}

// search returns found if the pass has missed anything that judge suspects.
func (p *pass) search(found error, judge judge) error {
	if p.moves.replaced.Load() {
		return errMoved
	}
	s := &search{pass: p, found: found, judge: judge, suspects: map[fileKey]*manifest.Path{}}
	for _, top := range p.moves.tops {
		s.enter(top, scan.Top(), top.place.path, true)
	}
	s.settle()
	return s.err
}

// search looks for what a pass has missed. It passes over what it can't read, which the pass has reported.
type search struct {
	*pass
	judge      judge
	suspects   map[fileKey]*manifest.Path
	found, err error
}

// judge says of an entry in dir whether it was half copied when it was met, and whether it was missed unless it was met.
type judge func(s *search, dir, info *scan.Info) (half, suspect bool)

// enter searches f, which is name in parent.
func (s *search) enter(f *folder, parent *scan.File, name string, follow bool) {
	info := scan.Info{Type: manifest.Dir}
	var err error
	if f.dir, err = parent.Open(name, follow, &info); err != nil {
		return
	}
	defer f.dir.Close()
	if f.marker() != nil {
		return
	}
	changed := !info.Settled(s.began) || s.moves.writtenIn[keyOf(&info)]
	var below []*folder
	_ = f.dir.EachEntry(func(name string, isFolder bool) bool {
		if isFolder || changed {
			if child := s.examine(f, &info, name); child != nil {
				below = append(below, child)
			}
		}
		return s.goesOn()
	})
	for _, child := range below {
		if s.goesOn() {
			s.enter(child, f.dir, child.path.Name(), false)
		}
	}
}

func (s *search) goesOn() bool { return s.err == nil && s.ctx.Err() == nil }

// examine notes an entry of f, which dir describes, if it is a suspect, and returns it if it is a folder to search.
func (s *search) examine(f *folder, dir *scan.Info, name string) *folder {
	at := &target{dir: f.dir, name: name, place: f.place.child(name), cursor: f.cursor.Child(name)}
	if at.source() != nil {
		return nil
	}
	if excluded, err := f.lookAtListed(at); err != nil || excluded || f.leavesOut(at) {
		return nil
	}
	if half, suspect := s.judge(s, dir, &at.info); half {
		s.err = s.found
	} else if suspect {
		if s.suspects[keyOf(&at.info)] = f.path.Child(name); len(s.suspects) == maxSuspects {
			s.settle()
		}
	}
	if at.info.Type != manifest.Dir || f.stopsAt(at) || f.path.Depth() == manifest.MaxDepth {
		return nil
	}
	return &folder{pass: f.pass, path: f.path.Child(name), place: at.place, cursor: at.cursor, device: f.device}
}

// hasMoved suspects an entry that is older than the pass and has been touched since. A move between disks makes a copy, which gets the
// original's time when it is done, from before its birth. So does whatever rsync brings, so that is worth a second pass but no report.
func (s *search) hasMoved(_, info *scan.Info) (half, suspect bool) {
	then, written := s.moves.written[keyOf(info)]
	edited := info.ModTime.Time()
	copied := !s.repeated && edited.Before(info.BirthTime.Time())
	return written && edited.Before(then.edited), (info.OlderThan(s.began) || copied) && !info.Settled(s.began)
}

// mayHaveArrived suspects what may be such a copy, and has been edited since. Its original was removed after it was made.
func (s *search) mayHaveArrived(dir, info *scan.Info) (half, suspect bool) {
	then, written := s.moves.written[keyOf(info)]
	return written && info.Size > then.size && s.moves.changedElsewhere(dir, then.edited),
		!info.Settled(s.began) && s.moves.changedElsewhere(dir, info.BirthTime.Time())
}

// settle clears the suspects that the pass has met, and deals with the others.
func (s *search) settle() {
	defer clear(s.suspects)
	if len(s.suspects) == 0 || !s.goesOn() {
		return
	}
	switch err := s.moves.met.each(func(key fileKey) { delete(s.suspects, key) }); {
	case err != nil:
		s.err = fmt.Errorf("read back a temporary file: %w", err)
	case len(s.suspects) > 0 && !s.repeated:
		s.err = s.found
	default:
		for _, path := range s.suspects {
			s.report(Omitted, path.Dir(), path.Name(), "it was moved here after its folder had been read")
		}
	}
}
