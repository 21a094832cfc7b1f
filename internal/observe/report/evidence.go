package report

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sort"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/admin/access"
	"github.com/meshvault/meshvault/internal/admin/jobs"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/retention"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/trust"
)

const (
	// grace is how long after its usual time a backup is missed.
	grace = api.DefaultLateAfter - day
	// evidenceReaders is how many parts of the catalog are read at a time.
	evidenceReaders = 4
)

func (s *Service) evidence(ctx context.Context, req *api.EvidenceRequest) (*api.EvidenceResponse, error) {
	if req.Since <= 0 || req.Since > api.MaxLock {
		return nil, rpc.Errorf(rpc.Invalid, "the period is more than 0s, and at most 100y")
	}
	hosts, resp := s.Hosts(ctx, 0), &api.EvidenceResponse{Datasets: []api.DatasetEvidence{}}
	var due dues
	var freed []catalog.DatasetName
	var retired map[string]time.Time
	s.Group.Look(func(r kv.Reader) {
		due, freed = loadDues(r, loadExpectations(r), jobs.Load(s.Catalog, r)), catalog.FreedDatasets(r)
		resp.Remembers = s.Catalog.Trash.Elapsed(r)
		retired = retention.Retired(r, access.Register{Catalog: s.Catalog}.Enrolment)
	})
	for _, row := range hosts.Datasets {
		if !row.Bucket {
			resp.Datasets = append(resp.Datasets, api.DatasetEvidence{
				Host: row.Host, Dataset: row.Dataset, LastBackup: row.LastBackup, TestRestore: row.TestRestore, Findings: row.Findings,
				Sites: append([]string{}, row.Sites...), Away: append([]string{}, row.Away...),
			})
		}
	}
	gone := withoutRows(freed, resp.Datasets, rpc.Caller(ctx))
	for name := range gone {
		resp.Datasets = append(resp.Datasets, api.DatasetEvidence{
			Host: name.Host, Dataset: name.Dataset, Findings: []api.Finding{}, Sites: []string{}, Away: []string{},
		})
	}
	slices.SortFunc(resp.Datasets, func(a, b api.DatasetEvidence) int {
		return cmp.Or(cmp.Compare(a.Host, b.Host), cmp.Compare(a.Dataset, b.Dataset))
	})
	from := hosts.Time.Add(-req.Since)
	kept := keptTimes(ctx, from, s.Group.Look)
	for i := 0; i < len(resp.Datasets) && ctx.Err() == nil; i++ {
		row := &resp.Datasets[i]
		if row.Dataset == "" {
			continue
		}
		p := period{from: from, to: hosts.Time, lastDue: hosts.Time.Add(-grace)}
		if date, is := retired[row.Host]; is && date.Before(p.lastDue) {
			p.lastDue = date
		}
		name := catalog.DatasetName{Host: row.Host, Dataset: row.Dataset}
		times := kept[name].all()
		// The freed hours are read last, so that they have each snapshot that was freed before keptTimes came to it.
		s.Group.Look(func(r kv.Reader) {
			times, p.within = slices.AppendSeq(times, catalog.FreedHours(r, name)), due.within(r, name)
		})
		if gone[name] && len(times) > 0 {
			row.LastBackup = slices.MaxFunc(times, time.Time.Compare)
		}
		row.Due, row.Met = p.count(times)
	}
	resp.Datasets = withoutNeedlessRows(resp.Datasets, gone)
	return resp, ctx.Err()
}

// withoutRows returns those of some datasets that a reader sees, and that have no row.
func withoutRows(names []catalog.DatasetName, rows []api.DatasetEvidence, reader trust.Identity) map[catalog.DatasetName]bool {
	lacking := map[catalog.DatasetName]bool{}
	for _, name := range names {
		if reader.Sees(name.Host) {
			lacking[name] = true
		}
	}
	for _, row := range rows {
		delete(lacking, catalog.DatasetName{Host: row.Host, Dataset: row.Dataset})
	}
	return lacking
}

// withoutNeedlessRows drops the datasets that are gone and had no night due, and the rows that call the others' hosts never seen.
func withoutNeedlessRows(rows []api.DatasetEvidence, gone map[catalog.DatasetName]bool) []api.DatasetEvidence {
	rows = slices.DeleteFunc(rows, func(row api.DatasetEvidence) bool {
		return row.Due == 0 && gone[catalog.DatasetName{Host: row.Host, Dataset: row.Dataset}]
	})
	seen := map[string]bool{}
	for _, row := range rows {
		seen[row.Host] = seen[row.Host] || row.Dataset != ""
	}
	return slices.DeleteFunc(rows, func(row api.DatasetEvidence) bool { return row.Dataset == "" && seen[row.Host] })
}

// backupTimes are the times of a dataset's snapshots since some date, in no order, and the last one before that date, or zero.
type backupTimes struct {
	since  []time.Time
	before time.Time
}

func (b backupTimes) all() []time.Time {
	if b.before.IsZero() {
		return b.since
	}
	return append(b.since, b.before)
}

// keptTimes returns the times of the snapshots that the site has not freed. It reads the whole catalog once, unless ctx ends.
func keptTimes(ctx context.Context, from time.Time, look func(func(kv.Reader))) map[catalog.DatasetName]backupTimes {
	var mu sync.Mutex
	kept := map[catalog.DatasetName]backupTimes{}
	note := func(name catalog.DatasetName, t time.Time) {
		mu.Lock()
		defer mu.Unlock()
		b := kept[name]
		if !t.Before(from) {
			b.since = append(b.since, t)
		} else if t.After(b.before) {
			b.before = t
		}
		kept[name] = b
	}
	var reading errgroup.Group
	reading.SetLimit(evidenceReaders)
	for first := 0; first <= math.MaxUint8 && ctx.Err() == nil; first++ {
		reading.Go(func() error {
			look(func(r kv.Reader) {
				for name, t := range catalog.Times(r, byte(first)) {
					note(name, t)
				}
			})
			return nil
		})
	}
	_ = reading.Wait() // No reader fails.
	return kept
}

// period is the time for which a dataset's nights are counted.
type period struct {
	from, to time.Time
	// lastDue is the latest usual time for which a backup can have been missed.
	lastDue time.Time
	// within is the greatest age of the last backup that is not late, or zero if none is expected.
	within time.Duration
}

// late reports whether a moment lies in a gap between some backups, which are in order, that was longer than allowed.
func (p period) late(times []time.Time, at float64) bool {
	next := sort.Search(len(times), func(i int) bool { return daysOf(times[i]) > at })
	switch next {
	case 0:
		return false
	case len(times):
		return p.lastDue.Add(grace).Sub(times[next-1]) >= p.within
	}
	return times[next].Sub(times[next-1]) > p.within+time.Hour // Of a freed snapshot only the hour is known.
}

// count returns how many nights were due and met. A night is the 24 hours around the dataset's usual time
// of day, so that no time zone matters, and no job runs at a night's edge. None is due before the first backup.
func (p period) count(times []time.Time) (due, met int) {
	times = slices.DeleteFunc(times, func(t time.Time) bool { return t.After(p.to.Add(time.Hour)) })
	if len(times) == 0 {
		return 0, 0
	}
	slices.SortFunc(times, time.Time.Compare)
	every := max(1, int(p.within/day))
	var x, y float64
	for _, t := range times {
		sin, cos := math.Sincos(2 * math.Pi * daysOf(t))
		x, y = x+cos, y+sin
	}
	usual := math.Atan2(y, x) / (2 * math.Pi)
	had, first, last := map[int]bool{}, math.MaxInt, math.MinInt
	begin, end := int(math.Ceil(daysOf(p.from)-usual)), int(math.Floor(daysOf(p.lastDue)-usual))
	for _, t := range times {
		night := int(math.Round(daysOf(t) - usual))
		if had[night], first = true, min(first, night); !t.Before(p.from) {
			begin, last = min(begin, night), max(last, night)
		}
	}
	for night, previous := first, first; night <= max(end, last); night++ {
		if !had[night] && (p.within == 0 || night-previous < every || night > end || !p.late(times, float64(night)+usual)) {
			continue
		}
		if previous = night; night >= begin {
			if due++; had[night] {
				met++
			}
		}
	}
	return due, met
}

// daysOf counts from 1970, and takes any earlier date as that.
func daysOf(t time.Time) float64 { return float64(max(0, t.Unix())) / day.Seconds() }
