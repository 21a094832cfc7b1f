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
				tried += b.Bytes
			}
			// A change of leader makes a site forget up to a sixteenth of a quota.
			if (b == e || b.Site == e.Site && j.firm(b, e.Start, e.End)) && j.serving(b.Site, b) && !j.degraded(b) {
				saved += b.Bytes
			}
		}
		due := false
		for _, q := range j.byKind[Quota] {
			if q.Host != e.Host || q.Start > e.End {
				continue
			}
			due = due || 2*tried > q.Limit // Manifests and repeated uploads count too.
			if e.OK() && q.Site == e.Site && j.firm(q, e.Start, e.End) && len(j.faults(anywhere, upTo(e), Skewed)) == 0 {
				j.expect(Rationed, saved <= q.Limit, e, "%s has let %s add %d bytes, past its quota of %d", e.Site, e.Host, saved, q.Limit)
			}
		}
		if e.OverQuota {
			j.expect(Available, due, e, "%s refuses %s for a quota that it is far from", e.Site, e.Host)
		}
	}
}
