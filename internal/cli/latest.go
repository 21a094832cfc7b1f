package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
)

// stragglerPatience is how long the other sites get to answer once one has. A site
// that is known to have a newer snapshot gets as long as any call does.
const stragglerPatience = 3 * time.Second

// overtakenRetries bounds the polls that are repeated, since a site that others count on may really have lost the snapshot.
const overtakenRetries = 3

// opinion is one site's answer to the question which snapshot is the latest.
type opinion struct {
	site *client.Site
	// Both are nil until the site has answered or failed.
	*api.LatestResponse
	err error
}

// findLatest asks every site, since any of them may have a snapshot of which the
// others have not heard. It returns the newest, and the sites with one that has it first.
func (a *app) findLatest(ctx context.Context, req api.LatestRequest) (*api.SnapshotInfo, []*client.Site, error) {
	sites, err := a.sites()
	if err != nil {
		return nil, nil, err
	}
	opinions := pollUntilAgreed(ctx, sites, req)
	if ctx.Err() != nil {
		return nil, nil, context.Cause(ctx)
	}
	best, err := opinions.decide(a.siteName != "")
	if err != nil {
		return nil, nil, err
	}
	a.explainLatest(best, opinions)
	i := slices.Index(sites, best.site)
	return best.Listed, slices.Concat(sites[i:], sites[:i]), nil
}

func pollUntilAgreed(ctx context.Context, sites []*client.Site, req api.LatestRequest) opinions {
	return askUntilAgreed(ctx, req, func(req *api.LatestRequest) opinions { return poll(ctx, sites, req) })
}

// askUntilAgreed asks again for as long as one site offers what another has in its trash,
// and a few times if a backup seems to have ended between the answers of two sites.
func askUntilAgreed(ctx context.Context, req api.LatestRequest, ask func(*api.LatestRequest) opinions) opinions {
	for retries := overtakenRetries; ; {
		all := ask(&req)
		forgotten := all.forgotten()
		switch {
		case ctx.Err() != nil:
			return all
		case len(forgotten) > 0:
			req.Except = append(slices.Clip(req.Except), forgotten...)
		case retries > 0 && all.overtaken():
			retries--
		default:
			return all
		}
	}
}

// opinions are in the order of the profile's sites.
type opinions []*opinion

func poll(ctx context.Context, sites []*client.Site, req *api.LatestRequest) opinions {
	ctx, cancel := context.WithCancel(ctx)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	all, answers := make(opinions, len(sites)), make(chan *opinion, len(sites))
	for i, site := range sites {
		all[i] = &opinion{site: site}
		calls.Go(func() {
			resp, err := site.Latest(ctx, req)
			answers <- &opinion{site, resp, err}
		})
	}
	var patience <-chan time.Time
	for waiting, late := len(sites), false; waiting > 0 && (!late || all.awaitsBetter()); {
		select {
		case answer := <-answers:
			all[slices.Index(sites, answer.site)] = answer
			waiting--
			if patience == nil && answer.err == nil {
				patience = time.After(stragglerPatience)
			}
		case <-patience:
			late = true
		}
	}
	return all
}

// awaitsBetter reports whether the answers so far can't settle the question, and one to come may.
func (all opinions) awaitsBetter() bool {
	best, pending := all.newest()
	if pending != nil {
		return slices.ContainsFunc(all, func(o *opinion) bool {
			return o.LatestResponse == nil && o.err == nil && slices.Contains(pending.Sites, o.site.Name)
		})
	}
	return best == nil || !slices.ContainsFunc(all.answered(), func(o *opinion) bool { return o.Rebuilding == "" })
}

func (all opinions) answered() opinions {
	return slices.DeleteFunc(slices.Clone(all), func(o *opinion) bool { return o.LatestResponse == nil })
}

// newest returns the first site that lists the newest snapshot that can be had,
// and any newer one that a site knows of. Either may be nil.
func (all opinions) newest() (best *opinion, pending *api.SnapshotInfo) {
	for _, o := range all.answered() {
		if o.Listed != nil && (best == nil || o.Listed.Compare(best.Listed) > 0) {
			best = o
		}
		if o.Pending != nil && (pending == nil || o.Pending.Compare(pending) > 0) {
			pending = o.Pending
		}
	}
	if best != nil && pending != nil && pending.Compare(best.Listed) <= 0 {
		return best, nil
	}
	return best, pending
}

// overtaken reports whether a site has answered without a snapshot that another knows it to list.
func (all opinions) overtaken() bool {
	_, pending := all.newest()
	return pending != nil && slices.ContainsFunc(all.answered(), func(o *opinion) bool { return slices.Contains(pending.Sites, o.site.Name) })
}

// forgotten returns the snapshots in one site's trash, if another has yet to hear of that and offers one.
func (all opinions) forgotten() []record.ID {
	best, pending := all.newest()
	for _, o := range all.answered() {
		if pending != nil && slices.Contains(o.Trashed, pending.ID) {
			return []record.ID{pending.ID}
		}
		if best != nil && !best.Revived && slices.Contains(o.Trashed, best.Listed.ID) {
			return []record.ID{best.Listed.ID}
		}
	}
	return nil
}

// decide returns the site whose snapshot is the latest. If the user chose the
// one site, its own newest will do, unless it is rebuilding.
func (all opinions) decide(chosenSite bool) (*opinion, error) {
	answered := all.answered()
	for _, o := range all {
		if o.LatestResponse != nil && o.Rebuilding == "" {
			break // It would have served the command by itself.
		}
		if rpc.CodeOf(o.err) == rpc.Denied || len(answered) == 0 && !errors.Is(o.err, client.ErrUnreachable) {
			return nil, o.err
		}
	}
	if len(answered) == 0 {
		return nil, all[len(all)-1].err
	}
	best, pending := all.newest()
	first := answered[0]
	switch {
	case !slices.ContainsFunc(answered, func(o *opinion) bool { return !o.Stale }):
		return nil, fmt.Errorf("%s, so it can't tell which snapshot is the latest; wait for that, or use another site", first.Rebuilding)
	case pending != nil && (best == nil || !chosenSite || best.Rebuilding != ""):
		return nil, outOfReach(pending, best)
	case best == nil && first.Rebuilding != "":
		return nil, fmt.Errorf("%s, and lists no such snapshot yet", first.Rebuilding)
	case best == nil:
		return nil, fmt.Errorf("site %s lists no such snapshot; `meshvault snapshots` shows what it has", first.site.Name)
	}
	return best, nil
}

func outOfReach(latest *api.SnapshotInfo, best *opinion) error {
	where := "no site has the whole of it"
	if len(latest.Sites) > 0 {
		where = "it is whole only at " + strings.Join(latest.Sites, ", ")
	}
	instead := "no older one can be had either"
	if best != nil {
		instead = fmt.Sprintf("the newest that can be had is %s of %s, at %s: name it by its ID",
			best.Listed.ID.Short(), ui.Time(best.Listed.Snapshot.Time), best.site.Name)
	}
	return fmt.Errorf("the latest snapshot is %s of %s, but %s; %s", latest.ID.Short(), ui.Time(latest.Snapshot.Time), where, instead)
}

func (a *app) explainLatest(best *opinion, all opinions) {
	s := &best.Listed.Snapshot
	a.messages.Printf("latest at %s is %s: host %s, dataset %s, made at %s on %s",
		best.site.Name, best.Listed.ID.Short(), s.Host, s.Dataset, s.Origin, ui.Time(s.Time))
	for _, id := range best.Siblings {
		a.messages.Printf("warning: it has a sibling, %s, made while sites were apart; diff shows how they differ", id.Short())
	}
	if _, pending := all.newest(); pending != nil {
		a.messages.Printf("warning: %s is newer, but has not fully reached %s; leave out --site to get it from another site",
			pending.ID.Short(), best.site.Name)
	}
	for _, o := range all {
		switch {
		case o.LatestResponse == nil:
			a.messages.Printf("warning: site %s may have a newer one: %v", o.site.Name, cmp.Or(o.err, errors.New("it did not answer")))
		case o.Rebuilding != "" && o == best:
			a.warnIncomplete(o.Rebuilding)
		}
	}
	if s.Shrunken {
		a.messages.Printf("warning: it is far smaller than the snapshot before it")
	}
	if s.Rewritten {
		a.messages.Printf("warning: nearly all of its content was suddenly rewritten, as by ransomware; an earlier snapshot may be the one that you want")
	}
}
