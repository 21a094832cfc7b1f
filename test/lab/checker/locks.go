package checker

import (
	"slices"
	"time"
)

// lockingPolicies returns the requests that have set a locking policy for a snapshot's host.
func (f *facts) lockingPolicies(s *snapshot) []*Event {
	return slices.DeleteFunc(slices.Clone(f.byKind[LockPolicy]), func(p *Event) bool { return p.Host != s.Host })
}

// mayBeLocked reports whether anything can have locked a snapshot by t. A stop or a rebuild makes a lock last longer, so none has certainly ended.
func (f *facts) mayBeLocked(s *snapshot, t time.Duration) bool {
	return len(s.begun(LockSnapshot, t)) > 0 || slices.ContainsFunc(f.lockingPolicies(s), func(p *Event) bool { return p.Start <= t })
}

// checkLocks demands that no site forgets a snapshot that it has, while a lock runs that the site must know of.
func (j *judge) checkLocks() {
	for _, e := range j.byKind[Forget] {
		s := j.snapshots[e.ID]
		if s == nil || !s.heldAt(e.Site, e.Start, e.End) {
			continue
		}
		byCommand := slices.ContainsFunc(s.asked[LockSnapshot], func(l *Event) bool {
			return l.Site == e.Site && j.firm(l, e.Start, e.End) && e.End < l.Start+l.For
		})
		byPolicy := slices.ContainsFunc(j.lockingPolicies(s), func(p *Event) bool {
			b := s.backup
			return b != nil && p.Site == b.Site && j.firm(p, b.Start, b.End) && b.OK() && e.End < b.Start+p.For
		})
		if byCommand || byPolicy {
			j.expect(Kept, !e.OK(), e, "%s has forgotten %s, which is locked", e.Site, e.ID)
		}
	}
}
