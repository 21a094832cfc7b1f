// Package fleetrestore restores the newest snapshots of many hosts. The jobs of a dataset go into one folder, as layers.
package fleetrestore

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/choose"
	"github.com/meshvault/meshvault/internal/host/fetch"
	"github.com/meshvault/meshvault/internal/host/latest"
	"github.com/meshvault/meshvault/internal/host/restore"
	"github.com/meshvault/meshvault/internal/text"
)

// The states of a restored job, from the gravest down.
const (
	Failed = "failed"
	Stale  = "stale"
	// Doubtful is a snapshot that is partial, shrunken, rewritten, suspect or not yet compared.
	Doubtful = "doubtful"
	Restored = "restored"
)

// Restore is one restore of many hosts.
type Restore struct {
	// Fleet is what latest.FindFleet found for Among and Hosts.
	Fleet *latest.Fleet
	Among api.LatestRequest
	Hosts []string
	// Target gets a folder HOST/DATASET for each dataset.
	Target string
	// Parallel is how many datasets are restored at once.
	Parallel                             int
	DryRun, Delete, TrustMounts, Replace bool
	// Within is the greatest age that is not stale.
	Within config.Duration
	// Notify gets the warnings.
	Notify func(format string, args ...any)
	// Write restores one snapshot from its root.
	Write func(context.Context, *choose.Chosen, *manifest.Entry, restore.Options) (restore.Result, error)

	stock       *restore.Stock
	links       fetch.Links
	done        atomic.Int64
	missedNewer atomic.Bool
	// asOf is the time by which a snapshot's age is judged. goesBack says that the operator chose it.
	asOf     time.Time
	goesBack bool
}

// Outcome is what became of one job of a host.
type Outcome struct {
	Host    string `json:"host"`
	Dataset string `json:"dataset"`
	State   string `json:"state"`
	Reason  string `json:"reason,omitempty"`
	// The rest is empty if no snapshot could be had.
	Time   time.Time `json:"time,omitzero"`
	Target string    `json:"target,omitempty"`
	*restore.Result
}

// Run returns an outcome for every job, and for what was asked for and has no snapshot. It fails only if ctx ends.
func (r *Restore) Run(ctx context.Context) ([]Outcome, error) {
	r.asOf, r.goesBack = cmp.Or(r.Among.Before, time.Now()), !r.Among.Before.IsZero() || r.Fleet.LastGood
	r.stock = restore.NewStock()
	defer r.stock.Close()
	outcomes := make([][]Outcome, len(r.Fleet.Jobs))
	var group errgroup.Group
	group.SetLimit(r.Parallel)
	// The jobs of one dataset share the folders above their sources, and so take turns.
	for first, end := range r.Fleet.Datasets() {
		group.Go(func() error {
			outcomes[first] = r.restoreDataset(ctx, r.Fleet.Jobs[first:end])
			r.done.Add(int64(end - first))
			return context.Cause(ctx)
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return append(slices.Concat(outcomes...), r.unrestorable(r.Fleet.Report(ctx))...), nil
}

// Done returns how many of the fleet's jobs Run has dealt with so far.
func (r *Restore) Done() int64 { return r.done.Load() }

// MissedNewer reports whether some job's newest snapshot has turned out to be out of reach.
func (r *Restore) MissedNewer() bool { return r.missedNewer.Load() }

func (r *Restore) warn(err error) { r.Notify("warning: %v", err) }

// unrestorable names what was asked for and has no snapshot. Of a pattern's hosts, those are the ones that the morning check misses.
func (r *Restore) unrestorable(report []api.DatasetReport) (outcomes []Outcome) {
	for _, job := range r.Fleet.Idle {
		r.warn(latest.Stopped(&job, "not restored"))
	}
	named := map[string]bool{}
	for i, job := range r.Fleet.Later {
		s, when := &job.Snapshot, text.Time(r.Among.Before)
		if r.Fleet.Has(s.Host, s.Dataset) {
			r.warn(fmt.Errorf("host %s, dataset %s: the job that saves %q has no snapshot from before %s", s.Host, s.Dataset, s.Paths, when))
			continue
		}
		if last := &r.Fleet.Later[max(i-1, 0)].Snapshot; i > 0 && last.Host == s.Host && last.Dataset == s.Dataset {
			continue
		}
		reason := fmt.Sprintf("it has no snapshot from before %s, unless undelete brings one back from the trash", when)
		outcomes, named[s.Host] = append(outcomes, Outcome{Host: s.Host, Dataset: s.Dataset, State: Failed, Reason: reason}), true
	}
	absent, buckets := r.Fleet.Absent(report, r.Hosts)
	for _, row := range buckets {
		r.warn(fmt.Errorf("host %s has the bucket %s, which is not restored here; restore it with the program that wrote it", row.Host, row.Dataset))
	}
	for _, a := range append(absent, r.Fleet.Undecided...) {
		outcomes, named[a.Host] = append(outcomes, Outcome{Host: a.Host, Dataset: a.Dataset, State: Failed, Reason: a.Reason}), true
	}
	for _, pattern := range r.Fleet.Unmatched {
		if !named[pattern] {
			outcomes = append(outcomes, Outcome{Host: pattern, State: Failed, Reason: "no reachable site knows of such a snapshot"})
		}
	}
	return outcomes
}
