package record

import (
	"bytes"
	"regexp"
	"slices"
	"time"
)

// JobSpan is how much older than its dataset's newest snapshot a job's may be. Beyond that it has been given up.
const JobSpan = 8 * 24 * time.Hour

// CurrentJobs picks from the snapshots of a dataset, given newest first, those that make up its
// latest state: the newest of each job that has run lately, and has not been replaced.
func CurrentJobs[T any](newestFirst []T, snapshot func(*T) *Snapshot, now time.Time) []T {
	return JobsAt(newestFirst, snapshot, now, time.Time{}).Current
}

// Jobs has the newest snapshot of each of a dataset's jobs, the newest first.
type Jobs[T any] struct {
	// Current have run lately.
	Current []T
	// Replaced have too, but newer ones name every one of their paths, as after a path was added, and have neither taken turns with them nor run at the same time.
	// A newer one of a folder further up does not count, since it may have left this job's part out. Only
	// the manifests can tell whether one of these has something that the newer ones exclude.
	Replaced []T
	// Idle have not run lately, and have not been replaced. They used to take turns with a current job, have run once beside one,
	// or run so seldom that a policy may have expired the snapshots that would show it.
	Idle []T
}

// JobsAt sorts out the jobs of a dataset's snapshots, which are given newest first. A wrong date can only add to the current ones.
// Unless before is zero, it takes only snapshots up to that time, and also counts each job that has run again since:
// a policy may have thinned that one more than the others.
func JobsAt[T any](newestFirst []T, snapshot func(*T) *Snapshot, now, before time.Time) (found Jobs[T]) {
	jobs, runs, goesOn := make([]Job, len(newestFirst)), map[Job][]int{}, map[Job]bool{}
	var eligible []int
	for i := range newestFirst {
		s := snapshot(&newestFirst[i])
		jobs[i] = s.Job()
		runs[jobs[i]] = append(runs[jobs[i]], i)
		if !before.IsZero() && s.Time.After(before) {
			goesOn[jobs[i]] = true
		} else {
			eligible = append(eligible, i)
		}
	}
	if len(eligible) == 0 {
		return found
	}
	since := slices.MinFunc([]time.Time{snapshot(&newestFirst[eligible[0]]).Time, now}, time.Time.Compare).Add(-JobSpan)
	recent := map[Job]bool{}
	lately := false // Whatever came after a recent snapshot is recent too.
	for _, i := range slices.Backward(eligible) {
		at := snapshot(&newestFirst[i]).Time
		lately = lately || at.After(since) && !at.After(now)
		recent[jobs[i]] = recent[jobs[i]] || lately || at.After(since) || goesOn[jobs[i]]
	}
	seen, namers := map[Job]bool{}, map[string][]int{}
	// A job with a date in its paths runs once under each. That shows if one such run is recent, or if there are many.
	const many = 8
	dated, singles := map[string]bool{}, map[string]int{}
	var current []Job
	seldom := func(i int) bool {
		own := runs[jobs[i]]
		previous := slices.Index(own, i) + 1
		return previous < len(own) && snapshot(&newestFirst[i]).Time.Sub(snapshot(&newestFirst[own[previous]]).Time) > JobSpan
	}
	for _, i := range eligible {
		s, job := snapshot(&newestFirst[i]), jobs[i]
		if seen[job] {
			continue
		}
		shape, once := s.withoutDigits(), len(runs[job]) == 1
		if once && dated[shape] && !recent[job] {
			continue
		} else if once {
			singles[shape]++
			dated[shape] = recent[job] || singles[shape] >= many
		}
		seen[job] = true
		sources := s.listed()
		named := len(sources) > 0
		for _, path := range sources {
			named = named && slices.ContainsFunc(namers[string(path)], func(newer int) bool {
				return newer != i && !takeTurns(runs[job], runs[jobs[newer]]) && !snapshot(&newestFirst[newer]).RanPast(s)
			})
			if recent[job] {
				namers[string(path)] = append(namers[string(path)], i)
			}
		}
		switch {
		case recent[job] && named:
			found.Replaced = append(found.Replaced, newestFirst[i])
		case recent[job]:
			found.Current, current = append(found.Current, newestFirst[i]), append(current, job)
		case named:
		case seldom(i), slices.ContainsFunc(current, func(other Job) bool {
			return takeTurns(runs[job], runs[other]) || once && ranWithin(runs[job], runs[other])
		}):
			found.Idle = append(found.Idle, newestFirst[i])
		}
	}
	return found
}

// withoutDigits is equal for the paths of a job that has a date in them.
func (s *Snapshot) withoutDigits() string {
	return digits.ReplaceAllString(string(bytes.Join(s.Paths, []byte{0})), "")
}

var digits = regexp.MustCompile(`[0-9]+`)

// ranWithin reports whether one job has run between two runs of another. It gets their places in the history, in order.
func ranWithin(inner, outer []int) bool {
	next, _ := slices.BinarySearch(inner, outer[0])
	return next < len(inner) && inner[next] < outer[len(outer)-1]
}

// takeTurns reports whether each of two jobs has run between two runs of the other.
// If only one has, that has stood in for a while, as when a name that a wildcard matches comes and goes.
func takeTurns(a, b []int) bool { return ranWithin(a, b) && ranWithin(b, a) }

// listed returns the sources, or none if they were too many to list.
func (s *Snapshot) listed() [][]byte {
	if s.Abridged() {
		return nil
	}
	return s.Paths
}

// NamesAllOf reports whether each source of other is known to be a source of s too.
func (s *Snapshot) NamesAllOf(other *Snapshot) bool {
	own := map[string]bool{}
	for _, path := range s.listed() {
		own[string(path)] = true
	}
	others := other.listed()
	return len(others) > 0 && !slices.ContainsFunc(others, func(path []byte) bool { return !own[string(path)] })
}

// Continues reports whether s seems to come from the same command as other, although their paths may differ.
func (s *Snapshot) Continues(other *Snapshot) bool {
	return s.SameRecipe(other) || s.NamesAllOf(other) || other.NamesAllOf(s)
}

// SameRecipe reports whether two snapshots are known to have been told their sources in the same words, such as by one wildcard.
func (s *Snapshot) SameRecipe(other *Snapshot) bool { return s.Recipe != 0 && s.Recipe == other.Recipe }

// MaxOutlived bounds Snapshot.Outlived.
const MaxOutlived = 128

// Outlives reports whether s names some of the sources of an earlier snapshot, and has found all the others deleted.
// A shell's wildcard makes such a pair when one of its names is deleted.
func (s *Snapshot) Outlives(earlier *Snapshot) bool {
	return len(s.Outlived) > 0 && slices.Contains(s.Outlived, earlier.Job())
}
