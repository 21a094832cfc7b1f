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
// of those that reached the quiet time. Wrong clocks make sites count differently.
func (j *judge) checkPolicies(quiet *Event) {
	if len(j.faults(anywhere, upTo(quiet), Skewed)) > 0 {
		return
	}
	if !slices.ContainsFunc(j.Sites, func(site string) bool { return len(j.faults(site, upTo(quiet), SiteWiped)) == 0 }) {
		return // Every site may have lost the successors of what stays in its trash.
	}
	for host, policy := range j.policies {
		snapshots := j.byHost[host]
		if slices.ContainsFunc(snapshots, func(s *snapshot) bool { return len(s.begun(Forget, quiet.End)) > 0 }) {
			continue
		}
		due := min(policy.Keep, count(snapshots, func(s *snapshot) bool { return j.survives(s, quiet) }))
		for _, site := range j.Sites {
			if e := j.last(List, site, quiet); e != nil {
				listed := set(e.Listed)
				left := count(snapshots, func(s *snapshot) bool { return listed[s.ID] })
				j.expect(Kept, left >= due, e, "a policy that keeps %d has left %d snapshots of %s at %s", policy.Keep, left, host, site)
			}
		}
	}
}

func count(snapshots []*snapshot, match func(*snapshot) bool) (n int) {
	for _, s := range snapshots {
		if match(s) {
			n++
		}
	}
	return n
}
