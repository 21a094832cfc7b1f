package checker

// checkQuotas demands that a site holds a host to a quota that it has confirmed, and
// that no backup is refused while all that its host has tried to add is well within it.
func (j *judge) checkQuotas() {
	for _, e := range j.byKind[Backup] {
		if e.Bytes == 0 {
			continue
		}
		var tried, saved int64
		for _, b := range j.backups[e.dataset()] {
			if b.Start <= e.Start {
				tried += j.mayCost(b)
			}
			if b == e || b.Site == e.Site && j.firm(b, e.Start, e.End) {
				saved += b.Bytes
			}
		}
		due := false
		for _, q := range j.byKind[Quota] {
			if q.Host != e.Host || q.Start > e.End {
				continue
			}
			due = due || tried > q.Limit
			if e.OK() && q.Site == e.Site && j.firm(q, e.Start, e.End) && len(j.faults(anywhere, upTo(e), Skewed)) == 0 {
				j.expect(Rationed, saved <= q.Limit, e, "%s has let %s add %d bytes, past its quota of %d", e.Site, e.Host, saved, q.Limit)
			}
		}
		if e.OverQuota {
			j.expect(Available, due, e, "%s refuses %s for its quota, though it can have added only %d bytes", e.Site, e.Host, tried)
		}
	}
}

// mayCost returns the most that a backup counts for. Its manifest counts too, and so does what a fault makes it send again.
func (f *facts) mayCost(b *Event) int64 {
	if !f.serving(b.Site, b) || f.degraded(b) || len(f.faults(b.Site, b, SiteFull)) > 0 {
		return 2 * b.Bytes
	}
	return b.Bytes + b.Bytes/4
}
