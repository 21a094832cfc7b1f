// Package latest finds the newest snapshot of a dataset, or of many, by asking every
// site, since any of them may have one of which the others have not heard.
package latest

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
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/text"
)

// stragglerPatience is how long the other sites get to answer once one has. A site
// that is known to have a newer snapshot gets as long as any call does.
const stragglerPatience = 3 * time.Second

// overtakenRetries bounds the polls that are repeated, since a site that others count on may really have lost the snapshot.
const overtakenRetries = 3

// ErrNone is wrapped by the error for a request that no snapshot matches.
var ErrNone = errors.New("no such snapshot")

// reply is one site's answer to the question which snapshot is the latest.
type reply struct {
	site *client.Site
	// Both are nil until the site has answered or failed.
	*api.LatestResponse
	err error
}

// Others returns connections to the sites that some have named as members of the mesh, and that are not among them.
type Others func(asked []*client.Site) []*client.Site

// NoOthers keeps to the sites that were given.
func NoOthers([]*client.Site) []*client.Site { return nil }

// Find returns the newest snapshot, and the sites with the nearest that has it first. It refuses if the request could mean several histories. It tells
// notify what it chose and any warnings. With chosenSite, the user has named the only site.
func Find(ctx context.Context, sites []*client.Site, others Others, req api.LatestRequest, chosenSite bool, notify func(string, ...any)) (*api.SnapshotInfo, []*client.Site, error) {
	all := pollUntilAgreed(ctx, sites, req)
	for more := others(sites); len(more) > 0; more = others(sites) {
		sites = slices.Concat(sites, more)
		all = pollUntilAgreed(ctx, sites, req)
	}
	if ctx.Err() != nil {
		return nil, nil, context.Cause(ctx)
	}
	if err := all.checkRivals(&req); err != nil {
		return nil, nil, err
	}
	best, err := all.decide(chosenSite)
	if err != nil {
		return nil, nil, err
	}
	all.explain(best, notify)
	return best.Listed, all.nearestWith(best.Listed.ID), nil
}

// nearestWith returns the sites that list a snapshot, and then the others. Among those the nearest come first, unless
// it is about to drop its copy, and else the order stays.
func (all replies) nearestWith(id record.ID) []*client.Site {
	sites, cost := make([]*client.Site, len(all)), map[*client.Site]time.Duration{}
	for i, r := range all {
		sites[i], cost[r.site] = r.site, r.site.Distance()
		if r.LatestResponse == nil || r.Listed == nil || r.Listed.ID != id {
			cost[r.site] += time.Hour
		} else if r.Listed.Leaving {
			cost[r.site] += time.Minute
		}
	}
	slices.SortStableFunc(sites, func(a, b *client.Site) int { return cmp.Compare(cost[a], cost[b]) })
	return sites
}

func pollUntilAgreed(ctx context.Context, sites []*client.Site, req api.LatestRequest) replies {
	return askUntilAgreed(ctx, req, func(req *api.LatestRequest) replies { return pollFor(ctx, sites, req, nil) })
}

// askUntilAgreed asks again for as long as one site offers what another has in its trash,
// and a few times if a backup seems to have ended between the answers of two sites.
func askUntilAgreed(ctx context.Context, req api.LatestRequest, ask func(*api.LatestRequest) replies) replies {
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

// replies are in the order of the profile's sites.
type replies []*reply

// pollFor asks the sites. known, unless it is nil, is a snapshot that the caller has heard of.
func pollFor(ctx context.Context, sites []*client.Site, req *api.LatestRequest, known *api.SnapshotInfo) replies {
	ctx, cancel := context.WithCancel(ctx)
	var calls sync.WaitGroup
	defer calls.Wait()
	defer cancel()
	all, arrived := make(replies, len(sites)), make(chan *reply, len(sites))
	for i, site := range sites {
		all[i] = &reply{site: site}
		calls.Go(func() {
			resp, err := site.Latest(ctx, req)
			if err == nil {
				site.SetMesh(resp.Sites)
			}
			arrived <- &reply{site, resp, err}
		})
	}
	var patience <-chan time.Time
	for waiting, late := len(sites), false; waiting > 0 && (!late || all.awaitsBetter(req, known)); {
		select {
		case r := <-arrived:
			all[slices.Index(sites, r.site)] = r
			waiting--
			late = late || all.lackOnlyRetired()
			if patience == nil && r.err == nil {
				patience = time.After(stragglerPatience)
			}
		case <-patience:
			late = true
		}
	}
	all.dropGuesses(req)
	return all
}

// dropGuesses takes out the snapshots that a site has offered for a request's paths without being able to read their
// manifests, where a site that can has answered. One that keeps none of a host would otherwise offer another job's for ever.
func (all replies) dropGuesses(req *api.LatestRequest) {
	for _, r := range all.answered() {
		if p := r.Pending; p != nil && (&api.Matcher{LatestRequest: req}).Match(&p.Snapshot) == api.CantTell &&
			slices.ContainsFunc(all.answered(), func(other *reply) bool { return other.Rebuilding == "" && slices.Contains(p.Sites, other.site.Name) }) {
			r.Pending = nil
		}
	}
}

// lackOnlyRetired reports whether all sites that have yet to answer have left the mesh.
func (all replies) lackOnlyRetired() bool {
	return !slices.ContainsFunc(all, func(r *reply) bool { return r.LatestResponse == nil && r.err == nil && !all.callRetired(r.site) })
}

func (all replies) callRetired(site *client.Site) bool {
	var witnesses []*client.Site
	for _, r := range all.answered() {
		witnesses = append(witnesses, r.site)
	}
	return IsRetired(site, witnesses)
}

// IsRetired reports whether some of the witnesses have called a site retired, and none a member. Profiles still name such a site.
func IsRetired(site *client.Site, witnesses []*client.Site) (retired bool) {
	for _, witness := range witnesses {
		for _, named := range witness.Mesh() {
			if named.Name == site.Name && !named.Retired {
				return false
			}
			retired = retired || named.Name == site.Name
		}
	}
	return retired
}

// awaitsBetter reports whether the answers so far can't settle the question, and one to come may.
func (all replies) awaitsBetter(req *api.LatestRequest, known *api.SnapshotInfo) bool {
	best, pending := all.newest()
	if known != nil && best != nil && pending == nil && known.Compare(best.Listed) > 0 {
		pending = known
	}
	if pending != nil {
		return slices.ContainsFunc(all, func(r *reply) bool {
			return r.LatestResponse == nil && r.err == nil && slices.Contains(pending.Sites, r.site.Name)
		})
	}
	return best == nil && !req.SecondLook() || !slices.ContainsFunc(all.answered(), func(r *reply) bool { return r.Rebuilding == "" })
}

// lackHolderOf reports whether a site that had a snapshot has given no answer.
func (all replies) lackHolderOf(s *api.SnapshotInfo) bool {
	return slices.ContainsFunc(all, func(r *reply) bool { return r.LatestResponse == nil && slices.Contains(s.Sites, r.site.Name) })
}

func (all replies) answered() replies {
	return slices.DeleteFunc(slices.Clone(all), func(r *reply) bool { return r.LatestResponse == nil })
}

// relevant returns the answers, without those that are astray unless all are.
func (all replies) relevant() replies {
	onTrack := slices.ContainsFunc(all.answered(), func(r *reply) bool { return !r.Astray && (r.Listed != nil || r.Pending != nil) })
	return slices.DeleteFunc(all.answered(), func(r *reply) bool { return r.Astray && onTrack })
}

// newest returns the first site that lists the newest snapshot that can be had,
// and any newer one that a site knows of. Either may be nil.
func (all replies) newest() (best *reply, pending *api.SnapshotInfo) {
	for _, r := range all.relevant() {
		if r.Listed != nil && (best == nil || r.Listed.Compare(best.Listed) > 0) {
			best = r
		}
		if r.Pending != nil && (pending == nil || r.Pending.Compare(pending) > 0) {
			pending = r.Pending
		}
	}
	if best != nil && pending != nil && pending.Compare(best.Listed) <= 0 {
		return best, nil
	}
	return best, pending
}

// overtaken reports whether a site has answered without a snapshot that another knows it to list.
func (all replies) overtaken() bool {
	_, pending := all.newest()
	return pending != nil && slices.ContainsFunc(all.answered(), func(r *reply) bool { return slices.Contains(pending.Sites, r.site.Name) })
}

// forgotten returns the snapshots in one site's trash, if another has yet to hear of that and offers one.
func (all replies) forgotten() []record.ID {
	best, pending := all.newest()
	if pending != nil && all.expired(pending.ID) {
		return []record.ID{pending.ID}
	}
	if best != nil && all.expired(best.Listed.ID) {
		return []record.ID{best.Listed.ID}
	}
	return nil
}

// expired reports whether each life of a snapshot has expired at some site.
func (all replies) expired(id record.ID) bool {
	lives := map[record.Dot]bool{}
	for _, r := range all.answered() {
		for _, l := range r.Lives {
			if l.Of == id {
				lives[l.Born] = lives[l.Born] || l.Expired
			}
		}
	}
	for _, expired := range lives {
		if !expired {
			return false
		}
	}
	return len(lives) > 0
}

// decide returns the site whose snapshot is the latest. If the user chose the
// one site, its own newest will do, unless it is rebuilding.
func (all replies) decide(chosenSite bool) (*reply, error) {
	answered := all.answered()
	for _, r := range all {
		if r.LatestResponse != nil && r.Rebuilding == "" {
			break // It would have served the command by itself.
		}
		if rpc.CodeOf(r.err) == rpc.Denied || len(answered) == 0 && !errors.Is(r.err, client.ErrUnreachable) {
			return nil, r.err
		}
	}
	if len(answered) == 0 {
		return nil, all[len(all)-1].err
	}
	best, pending := all.newest()
	first := answered[0]
	switch {
	case !slices.ContainsFunc(answered, func(r *reply) bool { return !r.Stale }):
		return nil, fmt.Errorf("%s, so it can't tell which snapshot is the latest; wait for that, or use another site", first.Rebuilding)
	case pending != nil && (best == nil || !chosenSite || pending.Elsewhere || best.Rebuilding != ""):
		return nil, outOfReach(pending, best)
	case best == nil && first.Rebuilding != "":
		return nil, fmt.Errorf("%s, and lists %w yet", first.Rebuilding, ErrNone)
	case best == nil:
		return nil, fmt.Errorf("site %s lists %w; `meshvault snapshots` shows what it has", first.site.Name, ErrNone)
	case best.Listed.Undecided:
		return nil, fmt.Errorf("%w; name a snapshot by its ID", api.Undecided(best.Listed, api.ErrSourcesUnknown))
	}
	return best, nil
}

func outOfReach(latest *api.SnapshotInfo, best *reply) error {
	where := "no site has the whole of it"
	if len(latest.Sites) > 0 {
		where = "it is whole only at " + strings.Join(latest.Sites, ", ")
	}
	instead := "no older one can be had either"
	if best != nil {
		instead = fmt.Sprintf("the newest that can be had is %s of %s, at %s: name it by its ID",
			best.Listed.ID.Short(), text.Time(best.Listed.Snapshot.Time), best.site.Name)
	}
	return fmt.Errorf("the latest snapshot is %s of %s, but %s; %s", latest.ID.Short(), text.Time(latest.Snapshot.Time), where, instead)
}

func (all replies) explain(best *reply, notify func(string, ...any)) {
	s := &best.Listed.Snapshot
	notify("latest at %s is %s: host %s, dataset %s, made at %s on %s",
		best.site.Name, best.Listed.ID.Short(), s.Host, s.Dataset, s.Origin, text.Time(s.Time))
	for _, id := range best.Siblings {
		notify("warning: it has a sibling, %s, made while sites were apart; diff shows how they differ", id.Short())
	}
	if _, pending := all.newest(); pending != nil {
		notify("warning: %s is newer, but has not fully reached %s; leave out --site to get it from another site",
			pending.ID.Short(), best.site.Name)
	}
	for _, r := range all {
		switch {
		case r.LatestResponse == nil && all.callRetired(r.site):
		case r.LatestResponse == nil:
			notify("warning: site %s may have a newer one: %v", r.site.Name, cmp.Or(r.err, errors.New("it did not answer")))
		case r.Rebuilding != "" && r == best:
			notify("warning: the answer may be incomplete, since %s", r.Rebuilding)
		}
	}
	if doubt := Doubt(best.Listed); doubt != "" {
		notify("warning: %s", doubt)
		for _, id := range best.Listed.Verdict.LastGood() {
			notify("%s is the last snapshot from before that change, and may be the one that you want", id.Short())
		}
	}
}
