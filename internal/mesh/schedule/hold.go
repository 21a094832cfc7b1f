package schedule

import (
	"slices"
	"time"
)

// Records arrive oldest first, so a site that is far behind in an origin's can't tell which of its snapshots are the
// newest, and fetching the others would slow the reading. So it holds them, and all history. See journal/tonight-first.md.

const (
	// A hold begins when over farBehind of an origin's records are unread, and ends when nearlyLevel or fewer are.
	farBehind, nearlyLevel = 2048, 128
	// It pauses while their number has not fallen for holdStall.
	holdStall = 10 * time.Second
	// An origin is held for longestHold in all, until it has gone for as long without a hold.
	longestHold = 10 * time.Minute
)

// origin follows the reading of one site's records.
type origin struct {
	behind, held bool
	// unread is the last count, and looked its time. least is the lowest count of this backlog, and fell its time.
	unread, least uint64
	looked, fell  time.Time
	// spent is how long it has been held, and lastHeld until when.
	spent    time.Duration
	lastHeld time.Time
	// jobs are those whose newest snapshots wait for the hold's end. Some may have left.
	jobs orderedSet[*job]
}

func (o *origin) note(now time.Time, unread uint64) {
	switch {
	case unread <= nearlyLevel:
		o.behind = false
	case unread > farBehind && !o.behind, unread > o.unread+farBehind:
		o.behind, o.least, o.fell = true, unread, now
	case unread < o.least:
		o.least, o.fell = unread, now
	}
	if o.held {
		o.spent, o.lastHeld = o.spent+now.Sub(o.looked), now
	} else if now.Sub(o.lastHeld) >= longestHold {
		o.spent = 0
	}
	o.unread, o.looked = unread, now
	o.held = o.behind && now.Sub(o.fell) < holdStall && o.spent < longestHold
}

// Behind takes the number of each site's records that are known to exist and have not been read.
// It should be called before Pending, and several times a second while Holding.
func (s *Scheduler) Behind(now time.Time, unread map[string]uint64) {
	var sites []string
	for site := range unread {
		if !s.origins.has(site) {
			sites = append(sites, site)
		}
	}
	for _, site := range slices.Sorted(slices.Values(sites)) {
		s.origins.put(site, &origin{})
	}
	for site, o := range s.origins.all() {
		wasHeld := o.held
		if o.note(now, unread[site]); o.held && !wasHeld {
			s.callBack(now)
		}
		if !o.held {
			s.letGo(now, o)
		}
	}
}

// Holding reports whether any snapshots would be held.
func (s *Scheduler) Holding() bool {
	for _, o := range s.origins.all() {
		if o.held {
			return true
		}
	}
	return false
}

// holder returns the origin for whose records a job's newest snapshot must wait, or nil.
func (s *Scheduler) holder(t *Transfer) *origin {
	if o := s.origins.get(t.MadeAt); o != nil && o.held && !t.Offered() && t.class != urgent {
		return o
	}
	return nil
}

// callBack stops the leads that began before the site knew how far behind it was, unless they have come to their data.
func (s *Scheduler) callBack(now time.Time) {
	var early []*Transfer
	for _, t := range s.byID.all() {
		if slices.Contains(t.of.leads, t) && !t.sized && !t.checking && s.holder(t) != nil {
			s.stop(t, queued)
			t.missed, early = true, append(early, t)
		}
	}
	s.enqueue(now, early...)
}

func (s *Scheduler) letGo(now time.Time, o *origin) {
	for j := range o.jobs.keys() {
		o.jobs.delete(j)
		s.steer(now, j)
	}
}
