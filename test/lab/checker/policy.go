package checker

import (
	"cmp"
	"slices"
	"time"
)

// mayBeDisplaced reports whether a retention policy can have expired a snapshot
// by t: one had been set for its host, and a backup had begun that may descend from it.
func (f *facts) mayBeDisplaced(s *snapshot, t time.Duration) bool {
	policy := f.policies[s.Host]
	if policy == nil || policy.Start > t {
		return false
	}
	if s.backup == nil {
		return true
	}
	backups := f.backups[s.dataset()]
	first, _ := slices.BinarySearchFunc(backups, s.backup.Start, func(b *Event, start time.Duration) int { return cmp.Compare(b.End, start) })
	return slices.ContainsFunc(backups[first:], func(b *Event) bool { return b != s.backup && b.Start <= t })
}

// checkPolicies demands that each policy has left as many snapshots as it keeps,
// of those that reached the quiet time. The floor must also have kept each that began a line, since no drill lasts a year.
func (j *judge) checkPolicies(quiet *Event) {
	lost := j.lastWipeBesideNewcomer(quiet)
	for host, policy := range j.policies {
		snapshots := j.byHost[host]
		if slices.ContainsFunc(snapshots, func(s *snapshot) bool { return len(s.begun(Forget, quiet.End)) > 0 }) {
			continue
		}
		due := min(policy.Keep, count(snapshots, func(s *snapshot) bool {
			return j.survives(s, quiet) && (lost == 0 || s.backup != nil && s.backup.Start > lost)
		}))
		if due == 0 && policy.Keep > 0 && slices.ContainsFunc(snapshots, func(s *snapshot) bool { return j.survives(s, quiet) }) {
			due = 1
		}
		for _, site := range j.Sites {
			keeps, _ := share(j.rulesIn(site, quiet), site, host)
			if e := j.last(List, site, quiet); e != nil && keeps {
				listed := set(e.Listed)
				left := count(snapshots, func(s *snapshot) bool { return listed[s.ID] })
				j.expect(Kept, left >= due, e, "a policy that keeps %d has left %d snapshots of %s at %s", policy.Keep, left, host, site)
				for _, s := range snapshots {
					if len(j.byKind[FloorOff]) == 0 && s.described && len(s.Parents) == 0 && j.survives(s, quiet) {
						j.expect(Kept, listed[s.ID], e, "a policy has expired %s at %s below the floor: no earlier snapshot stands in for it", s.ID, site)
					}
				}
			}
		}
	}
}

// lastWipeBesideNewcomer returns when the sites had healed from the last time, before e, at which all were wiped at once
// but for one that was being added, or else zero. That one then tells the others that they have released what a policy
// had expired. If its successors are lost, only the newest that is whole comes back.
func (f *facts) lastWipeBesideNewcomer(e *Event) (healed time.Duration) {
	for _, w := range f.wipes {
		struck := &Event{Start: w.Start, End: w.Start}
		spared := func(site string) bool { return len(f.faults(site, struck, SiteWiped, Retired)) == 0 }
		if w.Start < e.Start && len(f.faults(anywhere, struck, Retired)) > 0 && !slices.ContainsFunc(f.Sites, spared) {
			healed = max(healed, w.End)
		}
	}
	return healed
}

func count(snapshots []*snapshot, match func(*snapshot) bool) (n int) {
	for _, s := range snapshots {
		if match(s) {
			n++
		}
	}
	return n
}
