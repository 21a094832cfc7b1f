package drill

import (
	"context"
	"errors"
	"slices"
	"time"

	"meshvault/internal/lab/checker"
	"meshvault/internal/lab/mesh"
)

// insist repeats an administrator's command until the site takes it.
func (l *lane) insist(ctx context.Context, site *mesh.Site, args ...string) (err error) {
	l.eventually(ctx, func() bool {
		err = site.Ask(ctx, nil, args...)
		return err == nil
	})
	return err
}

// throttle caps what a site sends and receives so low that transfers queue up, and lifts the cap.
func (l *lane) throttle(ctx context.Context) error {
	at := pick(l.rng, l.mesh.Sites)
	return l.take(ctx, step{
		Event:  wholeSite(checker.LinkCut),
		hold:   l.outage() + 3*time.Second,
		strike: func() error { return l.insist(ctx, at, "limit", "set", l.site.Name, "1Mbit") },
		undo:   func() error { return l.insist(ctx, at, "limit", "remove", l.site.Name) },
	})
}

// retire has the other sites go on without this one, and so free what it has not
// released, and then take it back. Mostly it is cut off meanwhile, and goes on unaware.
func (l *lane) retire(ctx context.Context) error {
	others := slices.DeleteFunc(slices.Clone(l.mesh.Sites), func(s *mesh.Site) bool { return s == l.site })
	judge, sponsor, unaware := pick(l.rng, others), pick(l.rng, others), !oneIn(l.rng, 3) && l.network != nil
	return l.take(ctx, step{
		Event: wholeSite(checker.Retired),
		hold:  l.outage() + 3*trash,
		strike: func() error {
			if unaware {
				l.network.Partition(l.site.Index)
			}
			return l.insist(ctx, judge, "site", "retire", l.site.Name, "--force")
		},
		undo: func() error {
			if unaware {
				l.network.Heal()
			}
			if err := l.awaitStanding(ctx, true); err != nil {
				return err
			}
			return errors.Join(l.insist(ctx, sponsor, "site", "add", l.site.Name, "--kit", l.mesh.Kit), l.awaitStanding(ctx, false))
		},
	})
}

// awaitStanding waits until every site knows whether this lane's is retired.
func (l *lane) awaitStanding(ctx context.Context, retired bool) error {
	type member struct {
		Name    string
		Retired bool
	}
	for _, site := range l.mesh.Sites {
		if !l.eventually(ctx, func() bool {
			var known struct{ Sites []member }
			return site.Ask(ctx, &known, "site", "list") == nil && slices.Contains(known.Sites, member{l.site.Name, retired})
		}) {
			return errors.New(site.Name + " has not heard of the change")
		}
	}
	return nil
}
