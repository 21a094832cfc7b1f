package drill

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// insist repeats an administrator's command until the site takes it.
func (l *lane) insist(ctx context.Context, site *mesh.Site, args ...string) (err error) {
	l.eventually(ctx, func() bool {
		err = site.Ask(ctx, nil, args...)
		if err != nil && strings.Contains(err.Error(), "no such limit") {
			err = nil // A try whose answer was lost has removed it.
		}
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
	apart, hesitation := l.site, time.Duration(0)
	if l.Simulator != nil { // It may as well be the operator's own site that is cut off.
		apart, hesitation = pick(l.rng, []*mesh.Site{l.site, judge}), l.outage()
	}
	return l.take(ctx, step{
		Event: wholeSite(checker.Retired),
		hold:  l.outage() + 3*trash,
		strike: func() error {
			if unaware {
				l.network.Partition(apart.Index)
				sleep(ctx, hesitation)
			}
			args := []string{"site", "retire", l.site.Name, "--force"}
			if unaware && apart == judge && judge.Ask(ctx, nil, args...) != nil {
				l.network.Heal() // It may first have to hear from a third.
			}
			return l.insistOnRetiring(ctx, judge, args)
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

// insistOnRetiring has a site retire this lane's. The one with the longest trash period
// can't be retired while it answers, so if the refusal says so, its nodes stop meanwhile.
func (l *lane) insistOnRetiring(ctx context.Context, judge *mesh.Site, args []string) (err error) {
	mustStop := false
	l.eventually(ctx, func() bool {
		err = judge.Ask(ctx, nil, args...)
		mustStop = err != nil && strings.Contains(err.Error(), "stop its nodes before you retire it")
		return err == nil || mustStop
	})
	if !mustStop {
		return err
	}
	if err := l.checkAlive(l.site.Nodes...); err != nil {
		return err
	}
	each(l.site.Nodes, (*mesh.Node).Kill)
	return errors.Join(l.insist(ctx, judge, args...), l.start(l.site.Nodes...))
}

// awaitStanding waits until known.
func (l *lane) awaitStanding(ctx context.Context, retired bool) error {
	if !l.eventually(ctx, func() bool { return l.known(ctx, retired) }) {
		return errors.New("not every site has heard of the change")
	}
	return nil
}

// known reports whether every site has this lane's as retired, or else as a member.
func (l *lane) known(ctx context.Context, retired bool) bool {
	type member struct {
		Name    string
		Retired bool
	}
	return !slices.ContainsFunc(l.mesh.Sites, func(site *mesh.Site) bool {
		var reply struct{ Sites []member }
		return site.Ask(ctx, &reply, "site", "list") != nil || !slices.Contains(reply.Sites, member{l.site.Name, retired})
	})
}

// addSite keeps the last site out of the mesh for the first third of the load.
const addSite = "add-site"

// newcomer returns the actor that adds this lane's site, amid the others' faults.
// Until then the site counts as retired: nothing waits for it, and it serves nobody.
func (l *lane) newcomer() actor {
	absence := &checker.Event{Kind: checker.Fault, Fault: addSite, Site: l.site.Name, Effect: checker.Retired}
	l.history.Begin(absence)
	l.unborn.Store(absence)
	rng := l.stream(newcomerStream)
	l.addAgain = func(ctx context.Context, site string) {
		l.kit.Lock()
		defer l.kit.Unlock()
		// If it fails, the site asks again.
		_ = pick(rng, l.mesh.Sites[:l.site.Index]).Ask(ctx, nil, "site", "add", site, "--kit", l.mesh.Kit)
	}
	return actor{rng, l.Duration / 3, l.Duration/3 + time.Millisecond, func(ctx context.Context) error {
		if l.unborn.Load() == nil {
			return nil
		}
		l.say("%s %s", addSite, l.site.Name)
		args := []string{"site", "add", l.site.Name, "--kit", l.mesh.Kit, "--trash", l.trashAt(l.site.Index)}
		for _, node := range l.site.Nodes {
			args = append(args, node.Address)
		}
		// It is asked for until all know of it, since a sponsor may be wiped before it has told another.
		var err error
		if !l.eventually(ctx, func() bool {
			l.kit.Lock()
			defer l.kit.Unlock()
			if err = pick(rng, l.mesh.Sites[:l.site.Index]).Ask(ctx, nil, args...); err == nil {
				err = l.start(l.site.Nodes...)
			}
			return err == nil && l.known(ctx, false)
		}) {
			return errors.Join(errors.New("not every site knows of "+l.site.Name), err)
		}
		defer l.unborn.Store(nil)
		return l.endFault(ctx, absence, l.Settle, l.site.Name)
	}}
}
