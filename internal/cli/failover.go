package cli

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/wait"
)

const (
	// A site that failed more than staleAfter ago may well be back.
	staleAfter = 3 * time.Second
	// A site that served for fruitfulAfter before it failed shows that going round is worth it.
	fruitfulAfter = time.Minute
	// The pause between rounds grows from firstRest to longestRest.
	firstRest, longestRest = 2 * time.Second, time.Minute
)

// tour takes a command round the profile's sites, in order, until one serves it.
// Sites that could not be reached get a second try once the others have failed.
type tour struct {
	*app
	// declined is the class of refusal that another site may not share. Retired and Rebuilding always are.
	declined rpc.Code
	// persist is how long to go on with further rounds.
	persist time.Duration

	visits map[string]visit
	// since is when the trouble began, or when a site last failed after fruitful work.
	since time.Time
	// refusal is the first of its kind, and last is the latest failure of any.
	refusal, last error
}

// finalError ends a tour whatever its cause: the command can't be made again.
type finalError struct{ error }

func (e finalError) Unwrap() error { return e.error }

// visit is how a site last failed.
type visit struct {
	err   error
	ended time.Time
}

// atSite runs do at the first site that can be reached.
func (a *app) atSite(do func(*client.Site) error) error {
	return tour{app: a}.run(context.Background(), func(sites []*client.Site) error { return do(sites[0]) })
}

// run calls do with the site to try, followed by all the others. If none serves,
// a site's own refusal says more than another's silence, and is the error.
func (t tour) run(ctx context.Context, do func(sites []*client.Site) error) error {
	t.visits, t.since = map[string]visit{}, time.Now()
	for rest := firstRest; ; rest = min(2*rest, longestRest) {
		if ended, err := t.round(do, func(visit) bool { return true }); ended {
			return err
		}
		left := t.persist - time.Since(t.since)
		if left <= 0 {
			break
		}
		pause := min(rest/2+rand.N(rest), left) // spread out, since a whole fleet is in the same trouble
		t.messages.Printf("%v; trying again in %s", t.last, ui.Elapsed(pause))
		t.last = nil
		if !wait.Sleep(ctx, pause) {
			return context.Cause(ctx)
		}
	}
	for {
		since := t.since
		if ended, err := t.round(do, visit.worthAnother); ended {
			return err
		}
		if t.since.Equal(since) {
			return cmp.Or(t.refusal, t.last)
		}
	}
}

// round tries the chosen sites, and reports whether one gave a final answer.
func (t *tour) round(do func([]*client.Site) error, chosen func(visit) bool) (ended bool, err error) {
	sites, err := t.sites()
	if err != nil {
		return true, err
	}
	for i, site := range sites {
		if !chosen(t.visits[site.Name]) {
			continue
		}
		if t.last != nil && rpc.CodeOf(t.last) != rpc.NotFound {
			t.messages.Printf("%v; trying %s", t.last, site.Name)
		}
		began := time.Now()
		// Sites that were passed over come last, since they may be dead.
		err := do(slices.Concat(sites[i:], sites[:i]))
		_, final := errors.AsType[finalError](err)
		switch code := rpc.CodeOf(err); {
		case final:
			return true, err
		case errors.Is(err, client.ErrUnreachable):
			if site.LastServed().Sub(began) > fruitfulAfter {
				t.since = time.Now()
			}
		case err != nil && (code == rpc.Retired || code == rpc.Rebuilding || code == t.declined):
			t.refusal = cmp.Or(t.refusal, err)
		default:
			return true, err
		}
		t.last, t.visits[site.Name] = err, visit{err, time.Now()}
	}
	return false, nil
}

// worthAnother reports whether the site may have come back, or was only serving a crowd.
func (v visit) worthAnother() bool {
	return errors.Is(v.err, client.ErrUnreachable) && time.Since(v.ended) > staleAfter || errors.Is(v.err, client.ErrCrowded)
}
