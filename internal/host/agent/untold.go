package agent

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/failover"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// maxUntold bounds state.Untold.
	maxUntold = 64
	// tellPatience is how long one report may take.
	tellPatience = 15 * time.Second
)

// untold is a failure that no site has taken yet.
type untold struct {
	api.FailureRequest
	Ended time.Time
	// Again says that the run is repeated, so that only the last such failure of its job is worth keeping.
	Again bool
}

// keepFailure has a failure told to a site, as soon as one answers. The caller holds the lock.
func (a *agent) keepFailure(job string, outcome Outcome) {
	f := untold{Ended: clock.Now().Round(0), Again: outcome.Again}
	f.Cause, f.Message = api.CauseOther, api.FailureMessage(outcome.Message)
	if outcome.Failure != nil {
		f.FailureRequest = *outcome.Failure
	}
	f.Dataset, f.Job, f.Key = job, record.CentralJob(job), cmp.Or(f.Key, record.NewKey())
	kept := slices.DeleteFunc(a.state.Untold, func(old untold) bool { return old.Again && f.Again && old.Dataset == job })
	kept = append(kept, f)
	a.state.Untold = kept[max(0, len(kept)-maxUntold):]
	a.state.save()
	wait.Wake(a.failed)
}

// keepTelling hands over the failures, until ctx ends.
func (a *agent) keepTelling(ctx context.Context) {
	for pause := firstRest; ctx.Err() == nil; {
		if a.tellFailures(ctx) {
			pause = firstRest
			wait.Nap(ctx, time.Hour, a.failed)
		} else {
			wait.Nap(ctx, jittered(pause), a.failed)
			pause = min(2*pause, awayStay)
		}
	}
}

// tellFailures reports whether none is left.
func (a *agent) tellFailures(ctx context.Context) bool {
	a.mu.Lock()
	all := slices.Clone(a.state.Untold)
	a.mu.Unlock()
	for _, f := range all {
		if err := a.Tell(ctx, f.FailureRequest, max(0, clock.Now().Sub(f.Ended))); err != nil && rpc.CodeOf(err) != rpc.Invalid {
			return false
		}
		a.mu.Lock()
		a.state.Untold = slices.DeleteFunc(a.state.Untold, func(other untold) bool { return other.Key == f.Key })
		a.state.save()
		a.mu.Unlock()
	}
	return true
}

// tellSite tells the first site that answers of a failure that was so long ago.
func (a *agent) tellSite(ctx context.Context, req api.FailureRequest, ago time.Duration) error {
	profile, err := a.Profile()
	if err != nil {
		return err
	}
	sites, err := profile.Choose(a.Site)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, tellPatience)
	defer cancel()
	req.Host, req.Ago = profile.Credentials.Identity().Name, ago
	return failover.ReportFailure(ctx, profile, sites, &req)
}
