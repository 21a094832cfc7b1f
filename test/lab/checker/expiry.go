package checker

import (
	"slices"
	"time"
)

// fate is what forget, undelete, lock, hold and unhold have made of a snapshot.
type fate int

const (
	undecided fate = iota // The requests race, or their outcome is unknown.
	live                  // Nobody tried to forget it.
	rescued               // A hold, a lock or an undelete beats every forget.
	expired
)

// anywhere stands for every site, once they have all heard from each other.
const anywhere = ""

// fateAt returns the fate that a site must show between start and end. A site
// is bound at once by the requests that it confirmed itself. Those made
// elsewhere bind it only after a quiet time, but may show at any time.
func (f *facts) fateAt(s *snapshot, site string, start, end time.Duration) fate {
	forgets := s.begun(Forget, end)
	if len(forgets) == 0 {
		if f.mayBeDisplaced(s, end) {
			return undecided
		}
		return live
	}
	// stands reports whether a request of this kind binds the site, and was
	// made in the knowledge of every request that opposes it.
	stands := func(k Kind, opposed []*Event) bool {
		return slices.ContainsFunc(s.asked[k], func(e *Event) bool {
			return (site == anywhere && f.bindsAll(s, e) || site == e.Site) && f.firm(e, start, end) && f.follows(s, e, opposed) &&
				(k != LockSnapshot || end < e.Start+e.For)
		})
	}
	switch {
	case stands(Hold, s.begun(Unhold, end)), stands(Undelete, forgets), stands(LockSnapshot, nil):
		return rescued
	case len(s.begun(Hold, end)) == 0 && !f.mayBeLocked(s, end) && stands(Forget, s.begun(Undelete, end)):
		return expired
	}
	return undecided
}

// bindsAll reports whether a request can take effect at every site. The others do not wait
// for one that they have retired, so if that one says that no other has heard of the request,
// it can save only a snapshot that it has itself.
func (f *facts) bindsAll(s *snapshot, e *Event) bool {
	return e.Kind == Forget || e.Exit == 0 || s.heldAt(e.Site, e.Start, e.End) || len(f.faults(e.Site, &Event{Start: e.Start, End: Forever}, Retired)) == 0
}

// firm reports whether e was confirmed before start, and its site still knew of it at end.
func (f *facts) firm(e *Event, start, end time.Duration) bool {
	return e.OK() && e.End <= start && end < f.lasts(e.Site, e)
}

// follows reports whether e's site knew of all the earlier requests when e began.
func (f *facts) follows(s *snapshot, e *Event, earlier []*Event) bool {
	if len(earlier) == 1 && earlier[0].Kind == Forget && f.hid(s, e) {
		return true
	}
	return !slices.ContainsFunc(earlier, func(o *Event) bool {
		return o.Site != e.Site || !f.firm(o, e.Start, e.End)
	})
}

// hid reports whether e's site had stopped listing the snapshot before e,
// which proves that a forget had reached it.
func (f *facts) hid(s *snapshot, e *Event) bool {
	for _, l := range slices.Backward(f.byKind[List]) {
		if l.Site == e.Site && (l.Host == "" || l.Host == s.Host) && f.firm(l, e.Start, e.End) {
			return s.heldAt(l.Site, l.Start, e.End) && !slices.Contains(l.Listed, s.ID)
		}
	}
	return false
}

// owes reports whether a site must list and restore the snapshot throughout e,
// and under which promise.
func (f *facts) owes(site string, s *snapshot, e *Event) (Promise, bool) {
	if !s.heldAt(site, e.Start, e.End) {
		return "", false
	}
	switch f.fateAt(s, site, e.Start, e.End) {
	case live:
		return Saved, true
	case rescued:
		return Kept, true
	default:
		return "", false
	}
}

// inTrash reports whether an undelete must succeed: it is the first attempt to
// undo the snapshot's only forget, at the same site and within the trash period.
func (f *facts) inTrash(e *Event) bool {
	s := f.snapshots[e.ID]
	if s == nil || f.Trash == nil {
		return false
	}
	forgets := s.begun(Forget, e.End)
	return len(forgets) == 1 && len(s.begun(Undelete, e.End)) == 1 && len(s.begun(Hold, e.End)) == 0 &&
		forgets[0].Site == e.Site && f.firm(forgets[0], e.Start, e.End) && e.End < forgets[0].Start+*f.Trash
}

// checkCollections demands that collection waits for nobody by the end of a quiet time.
func (j *judge) checkCollections(quiet *Event) {
	if j.Trash == nil {
		return // The trash may rightly outlast the drill.
	}
	for _, site := range j.Sites {
		if e := j.last(GC, site, quiet); e != nil {
			j.expect(Expires, len(e.WaitingFor) == 0, e, "collection at %s still waits for %v, though all is healed", site, e.WaitingFor)
		}
	}
}

func (j *judge) checkUsage() {
	for _, e := range j.byKind[Usage] {
		j.expect(Expires, e.Bytes <= e.Limit, e, "%s keeps %d bytes of shards with every snapshot expired (limit %d)", e.Site, e.Bytes, e.Limit)
		j.expect(Expires, e.Files <= 1, e, "a node of %s keeps %d copies of the site's state", e.Site, e.Files)
	}
}
