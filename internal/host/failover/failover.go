// Package failover tries a command at one site after another, and remembers where
// each site's nodes have moved to.
package failover

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/text"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// StaleAfter is how long after its failure a site may well be back.
	StaleAfter = 3 * time.Second
	// A site that served for fruitfulAfter before it failed shows that going round is worth it.
	fruitfulAfter = time.Minute
	// The pause between rounds grows from firstRest to longestRest.
	firstRest, longestRest = 2 * time.Second, time.Minute
)

// Runner tries a command at the profile's sites, in order, until one serves it.
// Sites that could not be reached get a second try once the others have failed.
type Runner struct {
	// Sites returns new connections to the sites, for each round.
	Sites func() ([]*client.Site, error)
	// Notify tells the user of each move to another site.
	Notify func(format string, args ...any)
	// Declined is the class of refusal that another site may not share. Retired, Rebuilding and Elsewhere always are.
	Declined rpc.Code
	// RetryFor is how long to go on with further rounds.
	RetryFor time.Duration
}

// attempts is the state of one Run.
type attempts struct {
	Runner
	failures map[string]failure
	// since is when the trouble began, or when a site last failed after fruitful work.
	since time.Time
	// refusal is the first of its kind, and last is the latest failure of any.
	refusal, last error
	// elsewhere is a refusal that only points to other sites, and so says less than their silence.
	elsewhere, silence error
}

// FinalError ends a Run whatever its cause: the command can't be made again.
type FinalError struct{ Err error }

func (e FinalError) Error() string { return e.Err.Error() }

func (e FinalError) Unwrap() error { return e.Err }

// PostponedError has a site tried again after all the others. It must not come twice from one site.
type PostponedError struct{ Why error }

func (e PostponedError) Error() string { return e.Why.Error() }

// failure is how a site last failed.
type failure struct {
	err   error
	ended time.Time
}

// Run calls do with the site to try, followed by all the others. If none serves,
// a site's own refusal says more than another's silence, and is the error.
func (r Runner) Run(ctx context.Context, do func(sites []*client.Site) error) error {
	a := attempts{Runner: r, failures: map[string]failure{}, since: time.Now()}
	for rest := firstRest; ; rest = min(2*rest, longestRest) {
		if ended, err := a.round(do, func(failure) bool { return true }); ended {
			return err
		}
		left := a.RetryFor - time.Since(a.since)
		if left <= 0 {
			break
		}
		pause := min(rest/2+rand.N(rest), left) // spread out, since a whole fleet is in the same trouble
		a.Notify("%v; trying again in %s", a.last, text.Elapsed(pause))
		a.last = nil
		if !wait.Sleep(ctx, pause) {
			return context.Cause(ctx)
		}
	}
	for {
		since := a.since
		if ended, err := a.round(do, failure.worthAnother); ended {
			return err
		}
		if a.since.Equal(since) {
			if a.elsewhere != nil && a.silence != nil {
				a.last = fmt.Errorf("%v, and %w", a.elsewhere, a.silence) //nolint:errorlint // Only the silence gives the exit code.
			}
			return cmp.Or(a.refusal, a.last)
		}
	}
}

// round tries the chosen sites, and reports whether one gave a final answer.
func (a *attempts) round(do func([]*client.Site) error, chosen func(failure) bool) (ended bool, err error) {
	sites, err := a.Sites()
	if err != nil {
		return true, err
	}
	for due := slices.Clone(sites); len(due) > 0; due = due[1:] {
		site, i := due[0], slices.Index(sites, due[0])
		if !chosen(a.failures[site.Name]) {
			continue
		}
		if a.last != nil && rpc.CodeOf(a.last) != rpc.NotFound {
			a.Notify("%v; trying %s", a.last, site.Name)
		}
		began := time.Now()
		// Sites that were passed over come last, since they may be dead.
		err := do(slices.Concat(sites[i:], sites[:i]))
		if errors.As(err, new(PostponedError)) {
			a.last, due = err, append(due, site)
			continue
		}
		_, final := errors.AsType[FinalError](err)
		switch code := rpc.CodeOf(err); {
		case final:
			return true, err
		case errors.Is(err, client.ErrUnreachable):
			if a.silence = err; site.LastServed().Sub(began) > fruitfulAfter {
				a.since = time.Now()
			}
		case err != nil && (code == rpc.Retired || code == rpc.Rebuilding || code == rpc.Elsewhere || code == a.Declined):
			if code == rpc.Elsewhere {
				a.elsewhere = err
			} else {
				a.refusal = cmp.Or(a.refusal, err)
			}
		default:
			return true, err
		}
		a.last, a.failures[site.Name] = err, failure{err, time.Now()}
	}
	return false, nil
}

// worthAnother reports whether the site may have come back, or was only serving a crowd.
func (f failure) worthAnother() bool {
	return errors.Is(f.err, client.ErrUnreachable) && time.Since(f.ended) > StaleAfter || errors.Is(f.err, client.ErrCrowded)
}
