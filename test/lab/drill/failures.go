package drill

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
	"github.com/meshvault/meshvault/test/lab/proc"
)

// Failures is the operation that has jobs fail, and reads the sites' reports. It is opt-in, like Buckets.
const Failures = "failures"

const failingDatasets = 6

// failer returns the actor of a dataset with two jobs. One keeps succeeding. The other fails once, and then may succeed.
func (w *workload) failer(t *tree, mends bool) actor {
	const job = "second"
	source, failed, shown := []string{t.dir, t.path("generation")}, false, false
	return actor{t.rng, 100 * time.Millisecond, time.Second, func(ctx context.Context) error {
		if err := t.stamp(); err != nil {
			return err
		}
		site, elsewhere, due := pick(t.rng, w.sites), pick(t.rng, w.sites), oneIn(t.rng, 4)
		w.writing.RLock()
		defer w.writing.RUnlock()
		switch {
		case due && !failed:
			failed = true
			w.do(ctx, request{
				Event: checker.Event{Kind: checker.Fail, Site: site, Host: t.host, Dataset: t.dataset, Target: job},
				args:  append([]string{"backup", "--host", t.host, "--dataset", t.dataset, "--exclude-file", t.path("missing")}, source...),
			})
		case due && shown && mends:
			w.backup(ctx, t, request{Event: checker.Event{Site: site, Target: job}, source: source})
		default:
			w.backup(ctx, t, request{Event: checker.Event{Site: site}})
		}
		shown = slices.Contains(w.report(ctx, elsewhere, t.host), t.dataset)
		return nil
	}}
}

// report returns those of a host's datasets that a site shows as failed.
func (c *client) report(ctx context.Context, site, host string) []string {
	return c.do(ctx, request{
		Event: checker.Event{Kind: checker.Report, Site: site, Host: host}, args: []string{"report"},
		parse: func(e *checker.Event, out proc.Result) error {
			findings, err := findingsOf(out, host)
			for _, dataset := range slices.Sorted(maps.Keys(findings)) {
				if slices.Contains(findings[dataset], "failed") {
					e.Listed = append(e.Listed, dataset)
				}
			}
			return err
		},
	}).Listed
}

// findingsOf returns what a complete report says of a host, by dataset.
func findingsOf(out proc.Result, host string) (map[string][]string, error) {
	var reply struct {
		Incomplete string
		Datasets   []struct {
			Host, Dataset string
			Findings      []string
		}
	}
	if err := decode(out, &reply); err != nil || reply.Incomplete != "" {
		return nil, errors.Join(err, errors.New(reply.Incomplete))
	}
	findings := map[string][]string{}
	for _, row := range reply.Datasets {
		if row.Host == host {
			findings[row.Dataset] = append(findings[row.Dataset], row.Findings...)
		}
	}
	return findings, nil
}

// reportFailed asks a site about each host whose job was made to fail.
func (c *client) reportFailed(ctx context.Context, site string) {
	asked := map[string]bool{}
	for _, e := range c.history.History().Events {
		if e.Kind == checker.Fail && !asked[e.Host] {
			asked[e.Host] = true
			c.report(ctx, site, e.Host)
		}
	}
}
