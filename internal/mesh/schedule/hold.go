package schedule

import (
	"maps"
	"slices"
	"time"
)

// Records arrive oldest first, so a site that is far behind in an origin's can't tell which of its snapshots are the
// newest, and fetching the others would slow the reading. So it holds them, and all history. Serving would slow the
// reading too, so the other sites hold what only that site has of earlier nights. See journal/tonight-first.md.

const (
	// A hold begins when over farBehind records are unread, and ends when nearlyLevel or fewer are.
	farBehind, nearlyLevel = 2048, 512
	// It pauses while their number has not fallen for holdStall.
	holdStall = 10 * time.Second
	// It lasts for longestHold in all, until as long has gone without it.
	longestHold = 10 * time.Minute
)

// Lag counts the records that have yet to pass between this site and another.
type Lag struct {
	// Unread are the other site's own that this one lacks, and Unsent those that this one has and the other lacks.
	Unread, Unsent uint64
}

// hold follows the reading of a backlog of records.
type hold struct {
	behind, on bool
	// unread is the last count, and looked its time. least is the lowest count of this backlog, and fell its time.
	unread, least uint64
	looked, fell  time.Time
	// began is when this backlog, or the last, was found, and lasted when it was last seen.
	began, lasted time.Time
	// spent is how long the hold has been on, and lastOn until when.
	spent  time.Duration
	lastOn time.Time
	// jobs and gaps wait for its end. Some may have left.
	jobs orderedSet[*job]
	gaps [][]*Transfer
}

// holds are those for this site's reading of another's records, and for that one's reading.
type holds struct{ ours, theirs hold }

func (h *hold) note(now time.Time, unread uint64) {
	switch {
	case unread <= nearlyLevel:
		h.behind = false
	case unread > farBehind && !h.behind, unread > h.unread+farBehind:
		h.behind, h.least, h.fell, h.began = true, unread, now, now
	case unread < h.least:
		h.least, h.fell = unread, now
	}
	if h.on {
		h.spent, h.lastOn = h.spent+now.Sub(h.looked), now
	} else if now.Sub(h.lastOn) >= longestHold {
		h.spent = 0
	}
	if h.behind {
		h.lasted = now
	}
	h.unread, h.looked = unread, now
	h.on = h.behind && now.Sub(h.fell) < holdStall && h.spent < longestHold
}

// brought reports whether a snapshot was made before the backlog was found, and became pending with it.
// An ordinary day's expiry is such a backlog for a moment, and says nothing of the snapshots before and after.
func (h *hold) brought(t *Transfer) bool {
	return t.Time.Before(h.began) && t.Arrived.After(h.began.Add(-formingTime)) && t.Arrived.Before(h.lasted.Add(formingTime))
}

// Behind takes the lag of each site that has one. It should be called before Pending, and several times a second while Holding.
func (s *Scheduler) Behind(now time.Time, lags map[string]Lag) {
	for _, site := range slices.Sorted(maps.Keys(lags)) {
		if !s.holds.has(site) {
			s.holds.put(site, &holds{})
		}
	}
	began := false
	for site, h := range s.holds.all() {
		ours, theirs := h.ours.on, h.theirs.on
		h.ours.note(now, lags[site].Unread)
		h.theirs.note(now, lags[site].Unsent)
		began = began || h.ours.on && !ours || h.theirs.on && !theirs
	}
	if began {
		s.callBack(now)
	}
	for _, h := range s.holds.all() {
		s.letGo(now, &h.ours)
		s.letGo(now, &h.theirs)
	}
}

// Holding reports whether snapshots would be held for this site's reading, and for another's.
func (s *Scheduler) Holding() (ours, theirs bool) {
	for _, h := range s.holds.all() {
		ours, theirs = ours || h.ours.on, theirs || h.theirs.on
	}
	return ours, theirs
}

// holdOnNewest returns the one for which a job's newest snapshot must wait, or nil.
func (s *Scheduler) holdOnNewest(t *Transfer) *hold {
	if h := s.holds.get(t.MadeAt); h != nil && h.ours.on && !t.Offered() && t.class != urgent {
		return &h.ours
	}
	if t.class != urgent && s.isLate(t) {
		return s.holdOnHolder(t)
	}
	return nil
}

// holdOnHistory returns the one for which a superseded snapshot must wait, or nil.
func (s *Scheduler) holdOnHistory(t *Transfer) *hold {
	for _, h := range s.holds.all() {
		if h.ours.on {
			return &h.ours
		}
	}
	return s.holdOnHolder(t)
}

// holdOnHolder returns the hold of the only site that has the snapshot, if that is on.
func (s *Scheduler) holdOnHolder(t *Transfer) *hold {
	if len(t.Sites) == 1 && len(t.holders) <= 1 {
		if h := s.holds.get(t.Sites[0]); h != nil && h.theirs.on {
			return &h.theirs
		}
	}
	return nil
}

// callBack stops the leads that began before the hold did, unless they have come to their data.
func (s *Scheduler) callBack(now time.Time) {
	var early []*Transfer
	for _, t := range s.byID.all() {
		if slices.Contains(t.of.leads, t) && !t.sized && !t.checking && s.holdOnNewest(t) != nil {
			s.stop(t, queued)
			early = append(early, t)
		}
	}
	s.enqueue(now, early...)
}

// letGo starts what has waited for a hold, unless that is on.
func (s *Scheduler) letGo(now time.Time, h *hold) {
	if h.on {
		return
	}
	s.gaps, h.gaps = append(s.gaps, h.gaps...), nil
	for j := range h.jobs.keys() {
		h.jobs.delete(j)
		s.steer(now, j)
	}
}
