package retention

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// A clone's first backups look like those of a reinstalled host, or of one that was rolled back. Only the earlier
// machine can tell them apart, by backing up again. So it keeps a history of its own until it has had time for that.

// maxInterval bounds how much a long pause between a machine's backups adds to that time.
const maxInterval = 31 * day

// maker is what a snapshot says of the machine that made it.
type maker struct {
	machine record.Machine
	fork    uint32
}

func makerOf(e *catalog.Entry) maker { return maker{e.Snapshot.Machine, e.Snapshot.Stamp.Fork()} }

func (m maker) mayBe(other maker) bool {
	return m.fork == other.fork && !m.machine.Differs(other.machine)
}

// tenure sums up the unexpired backups of one maker in a job.
type tenure struct {
	maker
	newest, oldest *catalog.Entry
	// interval is the longest time before one of them.
	interval time.Duration
}

// tenuresOf returns those of a job's snapshots, which are given newest first, in that order.
func tenuresOf(job []*catalog.Entry) (all []*tenure) {
	exact := map[maker]*tenure{}
	for _, e := range job {
		m, s := makerOf(e), &e.Snapshot
		if e.Expired() || s.Imported {
			continue
		}
		t := exact[m]
		if t == nil {
			if i := slices.IndexFunc(all, func(t *tenure) bool { return t.mayBe(m) }); i >= 0 {
				t = all[i]
			} else {
				t = &tenure{maker: m, newest: e}
				all = append(all, t)
			}
			t.machine, exact[m] = t.machine|m.machine, t // One may have a half that the other lacks.
		}
		if t.oldest = e; !s.Previous.IsZero() {
			t.interval = max(t.interval, s.Time.Sub(s.Previous))
		}
	}
	return all
}

// lapsed reports whether a job has gone on without the maker for a week more than its longest interval, by
// both the dates and the site's running time. The latest backup does not count, since it may have come just ahead of the maker's.
func (t *tenure) lapsed(latest *catalog.Entry) bool {
	wait := week + min(t.interval, maxInterval)
	return latest.Snapshot.Previous.Sub(t.newest.Snapshot.Time) > wait && latest.Arrived-t.newest.Arrived > wait
}

// byMaker returns a number for each of a job's snapshots, which are given newest first. Those with the same number have one history.
// The snapshots of a maker that has lapsed, or is not known, are the past of the earliest that has not.
func byMaker(job []*catalog.Entry) []int {
	numbers, tenures := make([]int, len(job)), tenuresOf(job)
	if len(tenures) < 2 {
		return numbers
	}
	latest := tenures[0].newest
	tenures = slices.DeleteFunc(tenures, func(t *tenure) bool { return t.lapsed(latest) })
	slices.SortStableFunc(tenures, func(a, b *tenure) int { return a.oldest.Snapshot.Compare(&b.oldest.Snapshot) })
	known := map[maker]int{}
	for i, e := range job {
		m := makerOf(e)
		if _, found := known[m]; !found {
			known[m] = max(0, slices.IndexFunc(tenures, func(t *tenure) bool { return t.mayBe(m) }))
		}
		numbers[i] = known[m]
	}
	return numbers
}
