package drill

import (
	"fmt"
	"strings"

	"github.com/meshvault/meshvault/test/lab/checker"
)

// Result sums up a drill.
type Result struct {
	Backups    int `json:"backups"`  // confirmed
	Restores   int `json:"restores"` // finished and compared
	Faults     int `json:"faults"`
	Violations int `json:"violations"`

	Seed       uint64                  `json:"seed"`
	FaultKinds map[string]int          `json:"fault_kinds"`
	Tested     map[checker.Promise]int `json:"tested"`
	// FromBitmaps counts the backups that read only a disk's changed blocks.
	FromBitmaps int `json:"from_bitmaps,omitempty"`
	// SlowestDegraded is the longest backup, in seconds, while one node of its site was out.
	SlowestDegraded float64 `json:"slowest_degraded_backup_s"`
	// First holds the first few violations of each kind.
	First []checker.Violation `json:"first_violations,omitempty"`

	all []byte // every violation, one a line
}

const shownPerKind = 3

// Judge checks a history and sums it up.
func Judge(h checker.History) Result {
	verdict := checker.Judge(h)
	r := Result{
		Seed: h.Seed, Violations: len(verdict.Violations), Tested: verdict.Tested,
		FaultKinds: map[string]int{}, SlowestDegraded: verdict.SlowestDegraded.Seconds(),
	}
	for _, e := range h.Events {
		switch {
		case e.Kind == checker.Fault && e.Fault != "" && e.Fault != outsideFault:
			r.Faults++
			r.FaultKinds[e.Fault]++
		case e.Kind == checker.Backup && e.OK():
			r.Backups++
			if e.FromBitmap {
				r.FromBitmaps++
			}
		case (e.Kind == checker.Restore || e.Kind == checker.Latest) && e.OK():
			r.Restores++
		}
	}
	shown := map[string]int{}
	for _, v := range verdict.Violations {
		r.all = fmt.Appendln(r.all, v)
		kind := string(v.Promise) + v.Rule
		shown[kind]++
		if shown[kind] <= shownPerKind {
			r.First = append(r.First, v)
		}
	}
	return r
}

func (r Result) String() string {
	var b strings.Builder
	for _, v := range r.First {
		fmt.Fprintln(&b, "VIOLATION", v)
	}
	for _, p := range checker.Promises() {
		fmt.Fprintf(&b, "%-10s tested %d times\n", p, r.Tested[p])
	}
	if r.Tested[checker.Served] > 0 {
		fmt.Fprintf(&b, "%-10s tested %d times, after %d backups from bitmaps\n", checker.Served, r.Tested[checker.Served], r.FromBitmaps)
	}
	for _, p := range []checker.Promise{checker.Due, checker.Placed, checker.Enough} {
		if r.Tested[p] > 0 {
			fmt.Fprintf(&b, "%-10s tested %d times\n", p, r.Tested[p])
		}
	}
	if r.Tested[checker.BucketSame] > 0 {
		for _, p := range checker.BucketPromises() {
			fmt.Fprintf(&b, "%-13s tested %d times\n", p, r.Tested[p])
		}
	}
	fmt.Fprintf(&b, "slowest backup with a node out: %.1f s\n", r.SlowestDegraded)
	fmt.Fprintf(&b, "seed %d: %d backups, %d restores, %d faults, %d violations\n", r.Seed, r.Backups, r.Restores, r.Faults, r.Violations)
	return b.String()
}
