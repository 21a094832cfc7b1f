package record

import (
	"slices"
	"time"
)

// JobSpan is how much older than its dataset's newest snapshot a job's may be. Beyond that it has been given up.
const JobSpan = 8 * 24 * time.Hour

// CurrentJobs picks from the snapshots of a dataset, given newest first, those that make up its
// latest state: the newest of each job that has run lately. A wrong date can only add to them.
func CurrentJobs[T any](newestFirst []T, snapshot func(*T) *Snapshot, now time.Time) []T {
	if len(newestFirst) == 0 {
		return nil
	}
	since := slices.MinFunc([]time.Time{snapshot(&newestFirst[0]).Time, now}, time.Time.Compare).Add(-JobSpan)
	var recent []T
	lately := false // Whatever came after a recent snapshot is recent too.
	for i := range slices.Backward(newestFirst) {
		at := snapshot(&newestFirst[i]).Time
		lately = lately || at.After(since) && !at.After(now)
		if lately || at.After(since) {
			recent = append(recent, newestFirst[i])
		}
	}
	slices.Reverse(recent)
	return DistinctJobs(recent, snapshot)
}

// DistinctJobs keeps the newest snapshot of each job, unless newer ones name every one of its paths, as after a path
// was added. A newer one of a folder further up does not count, since it may have left this job's part out.
func DistinctJobs[T any](newestFirst []T, snapshot func(*T) *Snapshot) (jobs []T) {
	seen, named := map[Job]bool{}, map[string]bool{}
	for i := range newestFirst {
		s := snapshot(&newestFirst[i])
		if seen[s.Job()] {
			continue
		}
		seen[s.Job()] = true
		replaced := len(s.Paths) > 0 && !s.Abridged()
		for _, path := range s.Paths {
			replaced = replaced && named[string(path)]
			named[string(path)] = named[string(path)] || !s.Abridged()
		}
		if !replaced {
			jobs = append(jobs, newestFirst[i])
		}
	}
	return jobs
}
