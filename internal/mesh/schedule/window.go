package schedule

import (
	"cmp"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
)

// A scheduler holds each job's newest snapshot, every Cumulative one, and a window of history. Of the
// other history it keeps only totals for each dataset. The caller reads that again from the catalog when its
// turn comes: Rotate names the datasets, and Refill takes their snapshots. See journal/pending-window.md.

const (
	// Window is about how many snapshots of history are held. It may be passed twice over, and by one dataset's.
	Window = 4096
	// History that was left out because no site could supply it is tried again after leftPause,
	// and leftPauseEach more for each snapshot that is left out, but after longestLeftPause at most.
	leftPause, leftPauseEach, longestLeftPause = 10 * time.Second, time.Millisecond, 5 * time.Minute
)

// window is what a scheduler knows of the snapshots that it does not hold.
type window struct {
	// Size is Window, unless a test has changed it.
	Size int
	// Unread says that the caller has yet to read some datasets, so the totals are too low.
	Unread bool

	leftOut ordered[Dataset, *leftOut]
	// reach is the links that were in reach at the last Rotate.
	reach linkSet
}

// leftOut sums up the history of one dataset that is not held.
type leftOut struct {
	// count is its snapshots, and listed those of them that some site lists. The other fields describe the latter.
	count, listed int
	cost          int64
	unbounded     bool
	// madeAt and sites are those of one of them.
	madeAt string
	sites  []string
	// since is when the first became pending, and retry when it may be held again.
	since, retry time.Time
}

func (s *Scheduler) leaveOut(snapshot *Snapshot, since time.Time, lost bool) *leftOut {
	l := s.leftOut.get(snapshot.Dataset)
	if l == nil {
		l = &leftOut{since: since}
		s.leftOut.put(snapshot.Dataset, l)
	}
	if l.count++; !lost {
		l.listed, l.cost, l.unbounded = l.listed+1, l.cost+snapshot.Cost, l.unbounded || snapshot.Unbounded
		l.madeAt, l.sites = snapshot.MadeAt, snapshot.Sites
	}
	if since.Before(l.since) {
		l.since = since
	}
	return l
}

// spare reports whether the transfer is history on which nothing is being done.
func (t *Transfer) spare() bool {
	return t.stage != active && !t.checking && t.segments.len() == 0 && t.class != urgent && !t.Cumulative && t != t.of.newest && t != t.of.latest()
}

// shelf is the spare transfers of one dataset.
type shelf struct {
	transfers []*Transfer
	// queued counts those that have not failed, and ready is the same unless they wait for a newer snapshot.
	queued, ready int
}

// Rotate leaves out the history for which there is no room, and returns the datasets whose history there is room for.
// It takes time in proportion to what is held. The caller must not call it while it reads snapshots for Refill.
func (s *Scheduler) Rotate(now time.Time) (next []Dataset) {
	if s.leftOut.len() == 0 && s.byID.len() <= 2*s.Size {
		return nil
	}
	if reach := s.linksWhere(func(*Link) bool { return true }); reach != s.reach {
		s.reach = reach
		s.retryLeftOut()
	}
	queued, ready := s.trim(now)
	if 2*ready >= s.Size {
		return nil
	}
	var waiting []Dataset
	for name, l := range s.leftOut.all() {
		switch d := s.datasets.get(name); {
		case ready >= s.Size:
			return next
		case now.Before(l.retry):
		case d != nil && len(d.leading) > 0:
			waiting = append(waiting, name)
		default:
			next, queued, ready = append(next, name), queued+l.count, ready+l.count
		}
	}
	for _, name := range waiting { // A dataset that is backed up very often always has a newer snapshot on its way.
		if queued < s.Size {
			next, queued = append(next, name), queued+s.leftOut.get(name).count
		}
	}
	return next
}

// trim cuts the spare transfers back to a window once there are two, and counts those that stay.
// It keeps what can start before what waits for a newer snapshot, and that before what has failed.
func (s *Scheduler) trim(now time.Time) (queued, ready int) {
	shelves, held := s.shelves()
	excess := 0
	if held > 2*s.Size {
		excess = held - s.Size
		slices.SortFunc(shelves, func(a, b *shelf) int { return cmp.Or(cmp.Compare(a.ready, b.ready), cmp.Compare(a.queued, b.queued)) })
	}
	retry := now.Add(min(leftPause+leftPauseEach*time.Duration(s.countLeftOut()), longestLeftPause))
	for i, sh := range shelves {
		if excess > 0 && i < len(shelves)-1 {
			excess -= len(sh.transfers)
			s.shed(now, sh, retry)
		} else {
			queued, ready = queued+sh.queued, ready+sh.ready
		}
	}
	for i := 0; held > 2*s.Size && i < len(s.gaps); i++ {
		s.gaps[i] = slices.DeleteFunc(s.gaps[i], isGone)
	}
	return queued, ready
}

func isGone(t *Transfer) bool { return t.stage == gone }

func (s *Scheduler) shelves() (all []*shelf, held int) {
	shelves := map[*dataset]*shelf{}
	for _, t := range s.byID.all() {
		if !t.spare() {
			continue
		}
		sh := shelves[t.of.in]
		if sh == nil {
			sh = &shelf{}
			shelves[t.of.in], all = sh, append(all, sh)
		}
		sh.transfers, held = append(sh.transfers, t), held+1
		if t.stage == queued {
			if sh.queued++; len(t.of.in.leading) == 0 {
				sh.ready++
			}
		}
	}
	return all, held
}

func (s *Scheduler) shed(now time.Time, sh *shelf, retry time.Time) {
	d := sh.transfers[0].of.in
	for _, t := range sh.transfers {
		l := s.leaveOut(&t.Snapshot, t.Arrived, t.lost && t.stage == parked)
		if t.stage == resting || t.stage == parked && s.linksWhere(func(link *Link) bool { return t.isAt(link.Site) }) == 0 {
			l.retry = retry
		}
		for _, later := range t.of.ahead {
			later.baseless = later.baseless || slices.Contains(later.Parents, t.ID)
		}
		if t.entered {
			s.night.account.cost -= float64(t.Cost)
		}
		s.finish(now, t, false)
	}
	d.older = slices.Clone(slices.DeleteFunc(d.older, isGone))
}

func (s *Scheduler) countLeftOut() (count int) {
	for _, l := range s.leftOut.all() {
		count += l.count
	}
	return count
}

func (s *Scheduler) retryLeftOut() {
	for _, l := range s.leftOut.all() {
		l.retry = time.Time{}
	}
}

// Refill takes all the pending snapshots of a dataset, oldest first, but for those that Pending has yet to be given.
// Each job's newest is held, and put ahead if it has been history. The rest is held too if withHistory is set, and otherwise counted.
func (s *Scheduler) Refill(now time.Time, name Dataset, snapshots []Snapshot, withHistory bool) {
	before := cmp.Or(s.leftOut.get(name), &leftOut{since: now})
	s.leftOut.delete(name)
	newest := map[record.Job]record.ID{}
	for _, snapshot := range snapshots {
		if snapshot.Ahead {
			newest[snapshot.Job] = snapshot.ID
		}
	}
	var added []*Transfer
	for _, snapshot := range snapshots {
		switch isNewest := newest[snapshot.Job] == snapshot.ID; {
		case s.Has(snapshot.ID) && isNewest:
			s.Promote(now, snapshot.ID)
		case s.Has(snapshot.ID):
		case withHistory || isNewest || snapshot.Cumulative:
			added = append(added, s.admit(now, snapshot))
			added[len(added)-1].Arrived = before.since
		default:
			s.leaveOut(&snapshot, before.since, len(snapshot.Sites) == 0).retry = before.retry
		}
	}
	if len(snapshots) > 0 {
		s.night.heardOf(now, 0)
	}
	s.line(now, added)
}

// Stale returns the datasets that are worth reading again when the catalog has changed: those
// with history that is only counted, or with a job whose history may have become its newest.
func (s *Scheduler) Stale() []Dataset {
	names := slices.Collect(s.leftOut.keys())
	for name, d := range s.datasets.all() {
		if d.current.len() < len(d.jobs) && s.leftOut.get(name) == nil {
			names = append(names, name)
		}
	}
	return names
}

// addLeftOut adds the history that is only counted to the work that is left.
func (s *Scheduler) addLeftOut(w *work) {
	for _, l := range s.leftOut.all() {
		if l.listed > 0 {
			sh := w.shareOf(l.madeAt)
			holders := s.linksWhere(func(link *Link) bool { return slices.Contains(l.sites, link.Site) })
			sh.holders, sh.sources, sh.unqueued = sh.holders&holders, sh.sources|holders, sh.unqueued+float64(l.cost)
			w.leftOut, w.beyond, w.unbounded = w.leftOut+float64(l.cost), true, w.unbounded || l.unbounded
		}
	}
	if s.Unread {
		w.shareOf("")
		w.beyond, w.unbounded = true, true
	}
}
