package checker

import (
	"cmp"
	"fmt"
	"slices"
	"time"
)

// Promise names one thing that Meshvault promises.
type Promise string

// The promises. docs/dev/drill.md gives each one's rule and main exceptions.
const (
	Saved     Promise = "saved"     // A confirmed backup, and whatever a site has listed, stays listed there.
	Whole     Promise = "whole"     // What a site lists, it can restore.
	Same      Promise = "same"      // An ID means one record and one tree: the one that was backed up.
	Once      Promise = "once"      // Every snapshot comes from a backup, and a backup makes one per site at most.
	Siblings  Promise = "siblings"  // Parents are what the site listed, and snapshots made apart are all kept.
	Newest    Promise = "latest"    // "latest" follows descent, never a clock.
	Converges Promise = "converges" // Healed and quiet, all sites list the same, and all that was saved.
	Kept      Promise = "kept"      // Collection harms nothing that is live, held, undeleted or being restored.
	Expires   Promise = "expires"   // A forgotten snapshot goes everywhere, and its space comes back.
	Available Promise = "available" // No request fails while only one node of the site is down.
	Alone     Promise = "alone"     // No request fails because other sites are out of reach.
	Heals     Promise = "heals"     // A site recovers by itself, says when it hasn't, and no node crashes.
)

// Rationed is that a host adds no more than its quota. Only some drills set one, so Promises leaves it out.
const Rationed Promise = "quota"

// Promises lists every promise.
func Promises() []Promise {
	return []Promise{Saved, Whole, Same, Once, Siblings, Newest, Converges, Kept, Expires, Available, Alone, Heals}
}

// Violation is a broken promise.
type Violation struct {
	Promise Promise `json:"promise"`
	// Seq and At are those of the event that shows it. Seq is zero if none does.
	Seq    int           `json:"seq"`
	At     time.Duration `json:"at"`
	Detail string        `json:"detail"`
	// Rule is the same for all violations of one kind.
	Rule string `json:"-"`
}

func (v Violation) String() string {
	if v.Seq == 0 {
		return fmt.Sprintf("%s: at %v: %s", v.Promise, v.At.Round(time.Millisecond), v.Detail)
	}
	return fmt.Sprintf("%s: event %d at %v: %s", v.Promise, v.Seq, v.At.Round(time.Millisecond), v.Detail)
}

// Verdict is the result of checking a history.
type Verdict struct {
	// Violations are in order of time. One that persists is given once.
	Violations []Violation
	// Tested counts the occasions on which each promise could have been seen
	// to break. At zero, the history says nothing about it.
	Tested map[Promise]int
	// SlowestDegraded is the longest that a backup took while one node of its site was out.
	SlowestDegraded time.Duration
}

// Judge checks a history against every promise.
func Judge(h History) Verdict {
	j := newJudge(h)
	j.checkIdentities()
	j.checkContents()
	j.checkListings()
	j.checkLoneCopies()
	j.checkAudits()
	j.checkAncestry()
	j.checkLatest()
	j.checkRequests()
	j.checkQuotas()
	j.checkArchive()
	j.checkServed()
	j.checkRecovery()
	for _, quiet := range j.byKind[Quiet] {
		if quiet.End != Forever {
			j.checkAgreement(quiet)
			j.checkPlaced(quiet)
			j.checkLastReports(quiet)
			j.checkCollections(quiet)
			j.checkPolicies(quiet)
		}
	}
	j.checkUsage()
	j.checkLocks()
	j.checkFailures()
	j.checkAgents()
	j.checkBuckets()
	slices.SortFunc(j.verdict.Violations, func(a, b Violation) int {
		return cmp.Or(cmp.Compare(a.At, b.At), cmp.Compare(a.Detail, b.Detail))
	})
	return j.verdict
}

// Agreed reports whether the listings and reports made since start are as they must be at
// the end of a quiet time. A drill polls until they are.
func Agreed(h History, start time.Duration) bool {
	j := newJudge(h)
	quiet := &Event{Kind: Quiet, Start: start, End: Forever - 1}
	j.checkAgreement(quiet)
	j.checkPlaced(quiet)
	j.checkLastReports(quiet)
	return len(j.verdict.Violations) == 0
}

// judge holds what a history proves, and the verdict so far.
type judge struct {
	*facts
	verdict Verdict
	said    map[string]bool
}

func newJudge(h History) *judge {
	return &judge{facts: gather(h), verdict: Verdict{Tested: map[Promise]int{}}, said: map[string]bool{}}
}

// expect tests a promise once.
func (j *judge) expect(p Promise, ok bool, e *Event, format string, args ...any) {
	j.verdict.Tested[p]++
	if ok {
		return
	}
	detail := fmt.Sprintf(format, args...)
	if !j.said[detail] {
		j.said[detail] = true
		j.verdict.Violations = append(j.verdict.Violations, Violation{Promise: p, Seq: e.Seq, At: e.Start, Detail: detail, Rule: format})
	}
}
