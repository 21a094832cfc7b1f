package schedule

import (
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
)

const (
	// A backup that has not been heard of for quietAfter no longer counts as running. What
	// it has offered is kept until forgetAfter, in case its site is only briefly out of reach.
	quietAfter, forgetAfter = 10 * time.Second, time.Minute
	// A commit can overtake its last offers. It waits for them no longer than lateOffer.
	lateOffer = 3 * time.Second
)

// TakesOffers reports whether there is memory for more. The others should keep theirs until there is.
func (s *Scheduler) TakesOffers() bool { return s.memory.offered.used < s.memory.offered.limit }

// Offer queues a segment of a running backup. It returns the transfer if that makes its present check pointless.
func (s *Scheduler) Offer(now time.Time, backup record.Key, since uint64, w Want, from Source) (outdated *Transfer) {
	t := s.byBackup[backup]
	if t == nil {
		t = s.newTransfer(backup)
		t.Since = since
		s.uncommitted.add(t)
	}
	wasHeld := t.stage == queued && s.holdOnNewest(t) != nil
	t.origin, t.heard = from.Site, now
	if wasHeld {
		defer s.steer(now, t.of)
	}
	if t.stage != offered && (t.planned || s.trickles(now, t, from) || t.of.latest() != t && t.stage != active) {
		return nil
	}
	s.night.offered(now, t, int64(w.Size))
	s.hold(s.add(t, w, &s.memory.offered), from)
	t.outdated, t.lateOffers = t.checking, t.planning
	if t.outdated {
		return t
	}
	return nil
}

// trickles reports whether a committed snapshot's offers come so slowly that a plan from another site is sooner had.
func (s *Scheduler) trickles(now time.Time, t *Transfer, from Source) bool {
	return now.Sub(t.Arrived) > lateOffer || s.VerySlow(now, s.Link(from.Site), smallNeed/4)
}

// StillRunning notes that a backup's site has said so.
func (s *Scheduler) StillRunning(now time.Time, backup record.Key) {
	if t := s.byBackup[backup]; t != nil {
		t.heard = now
	}
}

// AwaitsCommit returns the transfer of a running backup if all that it has offered has arrived, and otherwise nil.
func (s *Scheduler) AwaitsCommit(backup record.Key) *Transfer {
	if t := s.byBackup[backup]; t != nil && t.stage == offered && t.segments.len() == 0 {
		return t
	}
	return nil
}

// Receiving reports whether chunks are arriving. If some have that no snapshot in the
// catalog may refer to, since is the least that was given with their offers, and else limit.
func (s *Scheduler) Receiving(now time.Time, limit uint64) (since uint64, receiving bool) {
	since = limit
	for t := range s.busy.keys() {
		if receiving = !t.IsErrand(); receiving {
			break
		}
	}
	for t := range s.uncommitted.keys() {
		if now.Sub(t.heard) < quietAfter {
			since, receiving = min(since, t.Since), true
		}
	}
	return since, receiving
}

// forgetQuiet drops the offers of backups that have not been heard of for long.
func (s *Scheduler) forgetQuiet(now time.Time) {
	for t := range s.uncommitted.keys() {
		if now.Sub(t.heard) < forgetAfter {
			continue
		}
		if t.segments.len() > 0 {
			s.Link(t.origin).epoch++
		}
		s.finish(now, t, false)
	}
}
