package schedule

import (
	"iter"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
)

// firstRetry doubles up to lastRetry while a snapshot fails. retryEach is added for each
// pending snapshot, so that a million which fail for one cause don't take all the processors.
const firstRetry, lastRetry, retryEach = 200 * time.Millisecond, 3 * time.Second, 100 * time.Microsecond

// Pending adds snapshots. Those that the catalog brought together should be added together.
func (s *Scheduler) Pending(now time.Time, snapshots ...Snapshot) {
	var added []*Transfer
	for _, snapshot := range snapshots {
		if old := s.byID.get(snapshot.ID); old != nil { // It has been listed and lost again, or undeleted.
			s.finish(now, old, false)
		}
		t := s.admit(now, snapshot)
		if !t.Offered() {
			s.lastMissed = now
		}
		s.night.heardOf(now, max(t.Cost-t.offeredBytes, 0))
		added = append(added, t)
	}
	s.line(now, added)
}

// admit holds a snapshot that is not held. line must follow.
func (s *Scheduler) admit(now time.Time, snapshot Snapshot) *Transfer {
	t := s.byBackup[snapshot.Backup]
	if !s.uncommitted.has(t) { // One backup may have been committed at two sites.
		t = s.newTransfer(snapshot.Backup)
	}
	t.Snapshot, t.Arrived = snapshot, now
	s.byID.put(snapshot.ID, t)
	s.uncommitted.delete(t)
	s.join(now, t)
	return t
}

// line queues the transfers that were admitted together.
func (s *Scheduler) line(now time.Time, added []*Transfer) {
	for _, t := range added {
		t.baseless = t.LacksParent && !slices.ContainsFunc(t.Parents, s.Has)
		t.missed = s.wasMissed(now, t)
	}
	s.enqueue(now, added...)
}

// Has reports whether a snapshot is pending.
func (s *Scheduler) Has(id record.ID) bool { return s.byID.get(id) != nil }

// Hurry puts a pending snapshot before all others.
func (s *Scheduler) Hurry(id record.ID) {
	if t := s.byID.get(id); t != nil && t.class != urgent {
		s.leave(t)
		s.reclass(t, urgent, t.need)
		s.activate(t)
	}
}

// Drop forgets a snapshot that the site has come to list, or else no longer wants.
func (s *Scheduler) Drop(now time.Time, t *Transfer, listed bool) { s.finish(now, t, listed) }

// Holders notes the sites that list a snapshot.
func (s *Scheduler) Holders(t *Transfer, sites []string) {
	for _, site := range sites {
		if !slices.Contains(t.holders, site) {
			for seg := range t.segments.keys() {
				s.hold(seg, Source{Site: site})
			}
		}
	}
	for _, site := range t.holders {
		if !slices.Contains(sites, site) {
			for seg := range t.segments.keys() {
				s.withdraw(seg, site)
			}
		}
	}
	t.holders, t.lost = sites, len(sites) == 0
}

// Fetching yields the snapshots that have segments to fetch or are shelved, and so would gain by further holders.
func (s *Scheduler) Fetching() iter.Seq[*Transfer] {
	return func(yield func(*Transfer) bool) {
		for t := range s.busy.keys() {
			if t.stage != offered && t.stage != gone && t.errand == nil && !yield(t) {
				return
			}
		}
		for t := range s.shelved.keys() {
			if t.stage == resting && !yield(t) {
				return
			}
		}
	}
}

// Parked yields the snapshots that no site in reach had. They wait for Wake.
func (s *Scheduler) Parked() iter.Seq[*Transfer] { return s.parked.keys() }

// Wake has parked snapshots tried again.
func (s *Scheduler) Wake(now time.Time, transfers ...*Transfer) {
	s.enqueue(now, slices.DeleteFunc(slices.Clone(transfers), func(t *Transfer) bool { return t.stage != parked })...)
}

// Recheck has all that waits for a link, or for a holder, checked again at once. One that waits for its turn
// is checked when that comes, even if segments that it asked for earlier are still under way.
func (s *Scheduler) Recheck(now time.Time) {
	s.Wake(now, slices.Collect(s.Parked())...)
	s.retryLeftOut()
	for _, t := range s.byID.all() {
		t.recheck, t.outdated = t.stage == active || t.segments.len() > 0, t.checking
		if t.stage == active {
			t.asleep, t.planned, t.passes, t.Resume = false, false, 0, Resume{}
			s.dropWaiting(t)
			s.advance(t)
		}
	}
}

func (s *Scheduler) activate(t *Transfer) {
	s.parked.delete(t)
	t.stage = active
	s.advance(t)
}

// stop ends the work on a transfer, but for the segments that are under way.
func (s *Scheduler) stop(t *Transfer, next stage) {
	s.leave(t)
	t.stage, t.sized, t.planned, t.passes, t.Resume = next, false, false, 0, Resume{}
	t.planning, t.planFailed, t.described = false, false, 0
	t.batch, t.alone = nil, false
	s.dropWaiting(t)
}

// fail sets a transfer aside, for a while or until it is woken.
func (s *Scheduler) fail(now time.Time, t *Transfer, next stage) {
	s.stop(t, next)
	s.steer(now, t.of)
	if next == parked {
		s.parked.add(t)
		return
	}
	pause := min(firstRetry<<min(t.Failures, 20), lastRetry+time.Duration(s.byID.len())*retryEach)
	t.Failures++
	s.at(now.Add(pause), func(now time.Time) {
		if t.stage == resting {
			s.enqueue(now, t)
		}
	})
}

// finish forgets a transfer.
func (s *Scheduler) finish(now time.Time, t *Transfer, listed bool) {
	if t.stage == gone {
		return
	}
	if t.of != nil {
		s.part(t, listed)
		defer s.steer(now, t.of)
	}
	s.stop(t, gone)
	s.parked.delete(t)
	s.uncommitted.delete(t)
	s.byID.delete(t.ID)
	if s.byBackup[t.Backup] == t {
		delete(s.byBackup, t.Backup)
	}
}

// sweep drops what no site in reach can serve. A snapshot's next check then finds that it has no holder.
func (s *Scheduler) sweep(now time.Time) {
	for t := range s.busy.keys() {
		for seg := range t.segments.keys() {
			if t.stage != offered && seg.state == waiting && seg.Body == nil && !seg.servable() {
				s.remove(seg)
			}
		}
	}
	s.forgetQuiet(now)
	for _, l := range s.links {
		l.compact()
	}
}
