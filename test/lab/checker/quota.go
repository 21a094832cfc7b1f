package checker

import "slices"

// checkQuotas demands that a site holds a host to a quota that it has confirmed, and
// that no backup is refused while all that its host has tried to add is well within it.
//
// The manual lets a host add a sixteenth more for each change of leader. That is granted only for
// a backup that met a fault before the host had a quota, since later ones here are told to the catalog at once.
func (j *judge) checkQuotas() {
	for _, e := range j.byKind[Backup] {
		if e.Bytes == 0 {
			continue
		}
		var tried, saved, leaderChanges int64
		for _, b := range j.backups[e.dataset()] {
			if b.Start <= e.Start {
				tried += j.mayCost(b)
			}
			if b == e || b.Site == e.Site && j.firm(b, e.Start, e.End) {
				saved += b.Bytes
				if j.metFault(b) && j.precedesQuota(b) {
					leaderChanges++
				}
			}
		}
		due := false
		for _, q := range j.byKind[Quota] {
			if q.Host != e.Host || q.Start > e.End {
				continue
			}
			due = due || tried > q.Limit
			if e.OK() && q.Site == e.Site && j.firm(q, e.Start, e.End) && len(j.faults(anywhere, upTo(e), Skewed)) == 0 {
				j.expect(Rationed, saved <= q.Limit+leaderChanges*q.Limit/16, e, "%s has let %s add %d bytes, past its quota of %d", e.Site, e.Host, saved, q.Limit)
			}
		}
		if e.OverQuota {
			j.expect(Available, due, e, "%s refuses %s for its quota, though it can have added only %d bytes", e.Site, e.Host, tried)
		}
	}
}

// metFault reports whether a fault may have changed the leader of b's site during b.
func (f *facts) metFault(b *Event) bool { return !f.serving(b.Site, b) || f.degraded(b) }

// precedesQuota reports whether b began before any site had confirmed a quota for its host.
func (f *facts) precedesQuota(b *Event) bool {
	return !slices.ContainsFunc(f.byKind[Quota], func(q *Event) bool { return q.Host == b.Host && q.OK() && q.End <= b.Start })
}

// mayCost returns the most that a backup counts for. Its manifest counts too, and so does what a fault makes it send again.
func (f *facts) mayCost(b *Event) int64 {
	if f.metFault(b) || len(f.faults(b.Site, b, SiteFull)) > 0 {
		return 2 * b.Bytes
	}
	return b.Bytes + b.Bytes/4
}
