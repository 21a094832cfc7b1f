package report

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/admin/access"
	"github.com/meshvault/meshvault/internal/admin/jobs"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

// dues says how often each dataset is due, for the morning report and for the evidence.
type dues struct {
	expected expectations
	book     *jobs.Book
	// clocks has the Lamport clock of each expectation, by name.
	clocks map[string]uint64
}

func loadDues(r kv.Reader, expected expectations, book *jobs.Book) dues {
	d := dues{expected, book, map[string]uint64{}}
	for _, v := range settings.Assigned(r, expectTopic) {
		for _, c := range v.Changes {
			d.clocks[v.Name] = max(d.clocks[v.Name], c.Clock)
		}
	}
	return d
}

// of returns what is expected of a dataset, given the first expectation that matches it. Within is zero if no age is late.
// An expectation can ask less than a job's schedule only if it is later than both the job's last change and the host's enrolment.
func (d dues) of(r kv.Reader, name catalog.DatasetName, e api.Expectation) api.Expectation {
	job := d.book.Job(name.Host, name.Dataset)
	if job == nil {
		return e
	}
	scheduled := api.Expectation{Within: job.LateAfter()}
	runs := job.Period() > 0 && !job.Paused
	// A job that was written off by its name, as when it was removed, is due again as soon as it runs.
	if writesOff := func(e api.Expectation) bool { return e.Never && e.Datasets == name.Dataset }; runs && writesOff(e) {
		e = slices.DeleteFunc(slices.Clone(d.expected), writesOff).of(name.Host, name.Dataset)
	}
	if e.Hosts == "" || runs && leeway(e) > scheduled.Within && d.outdated(r, name, e) {
		return scheduled
	}
	return e
}

func (d dues) outdated(r kv.Reader, name catalog.DatasetName, e api.Expectation) bool {
	return d.clocks[nameOf(e)] <= max(jobs.ChangeClock(r, name.Dataset), access.ClaimClock(r, name.Host))
}

// within returns the greatest age of a dataset's last backup that is not late, or zero if none is expected.
func (d dues) within(r kv.Reader, name catalog.DatasetName) time.Duration {
	return d.of(r, name, d.expected.of(name.Host, name.Dataset)).Within
}
