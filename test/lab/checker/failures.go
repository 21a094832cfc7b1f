package checker

import "slices"

const (
	// Fail is a backup that is made to fail. A dataset has one at most. The Backups of the same job have the same Target.
	Fail Kind = "fail"
	// Report lists those of a Host's datasets that have the finding "failed".
	Report Kind = "report"
)

// Noticed is that every site shows a failed job until that job succeeds. Only some drills have one, so Promises leaves it out.
const Noticed Promise = "failed"

// checkFailures judges each report by what its own site has confirmed and shown.
func (j *judge) checkFailures() {
	for _, e := range j.byKind[Report] {
		if e.OK() {
			j.checkReport(e, e.Site)
		}
	}
}

// checkLastReports judges each site's last reports of a quiet time by what any site has confirmed and shown.
func (j *judge) checkLastReports(quiet *Event) {
	judged := map[[2]string]bool{}
	for _, e := range slices.Backward(j.byKind[Report]) {
		if of := [2]string{e.Site, e.Host}; e.within(quiet) && !judged[of] {
			judged[of] = true
			j.checkReport(e, anywhere)
		}
	}
}

// checkReport goes by the requests at a site, or anywhere. A host may fail to tell of a failure, so only those count that a report has shown.
func (j *judge) checkReport(e *Event, site string) {
	counts := func(o, before *Event) bool {
		return o.OK() && o.End < before.Start && (site == anywhere || o.Site == site)
	}
	for _, fail := range j.byKind[Fail] {
		keeps := func(site string) bool {
			return len(j.faults(site, &Event{Start: fail.Start, End: e.End}, SiteWiped, Retired)) == 0
		}
		if fail.Host != e.Host || !keeps(fail.Site) || site != anywhere && !keeps(site) || len(j.faults(anywhere, upTo(e), Skewed)) > 0 {
			continue
		}
		shownBefore := func(o *Event) bool {
			return slices.ContainsFunc(j.byKind[Report], func(r *Event) bool {
				return r.Host == e.Host && slices.Contains(r.Listed, fail.Dataset) && counts(r, o) && !j.mayShowMishap(r, r.Site, fail)
			})
		}
		runs := slices.DeleteFunc(slices.Clone(j.backups[fail.dataset()]), func(b *Event) bool { return b.Target != fail.Target || b.Start > e.End })
		shown := slices.Contains(e.Listed, fail.Dataset)
		if len(runs) == 0 && shownBefore(e) {
			j.expect(Noticed, shown, e, "%s does not show the failure of %s/%s, whose job has not run since", e.Site, e.Host, fail.Dataset)
		}
		if slices.ContainsFunc(runs, func(b *Event) bool { return counts(b, e) && keeps(b.Site) && shownBefore(b) }) && !j.mayShowMishap(e, site, fail) {
			j.expect(Noticed, e.OK() && !shown, e, "%s does not end the failure of %s/%s, whose job has succeeded since", e.Site, e.Host, fail.Dataset)
		}
	}
}

// mayShowMishap reports whether a backup of fail's dataset has failed unasked, as at a full site,
// and its job has not succeeded at site between then and the report. That rightly gives the same finding.
func (j *judge) mayShowMishap(report *Event, site string, fail *Event) bool {
	backups := j.backups[fail.dataset()]
	return slices.ContainsFunc(backups, func(mishap *Event) bool {
		return !mishap.OK() && mishap.Start < report.End && !slices.ContainsFunc(backups, func(b *Event) bool {
			return b.OK() && b.Target == mishap.Target && mishap.End < b.Start && b.End < report.Start && (site == anywhere || b.Site == site)
		})
	})
}
