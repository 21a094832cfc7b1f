// Package retention expires snapshots by policy. Policies are settings of the
// catalog, so every site has them.
//
// A policy counts only snapshots that every keeper with room lists, and lets one give way
// only to a descendant that it keeps, so no policy can empty a dataset. The
// expiry names that successor, and the catalog holds each site to it.
// No policy thins a dataset below the floor, which floor.go defines. Only an age limit, in limits.go, is an exception.
package retention

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

// Config is what a node's retention is built from.
type Config struct {
	Catalog *catalog.Catalog
	// Group must know Commands.
	Group  *consensus.Group
	Gossip *gossip.Gossip
	// Nodes has the manifests of the site's snapshots.
	Nodes chunk.Source
	// AwaitVerdicts, if set, waits a few seconds at most for the verdicts that are pending.
	AwaitVerdicts func(context.Context)
	// Tick, if set, is expiry.Expiry.Tick.
	Tick func(context.Context) error
	// Witness is expiry.Expiry.Witness.
	Witness  func(context.Context) (*api.Kept, error)
	Register Register
	Mux      *rpc.Mux
	Log      *slog.Logger
}

// Retention is one node's part.
type Retention struct {
	config Config
	jobs   oldJobs
	alarms alarms
}

// New serves operators on config.Mux. Run applies the policies.
func New(config Config) *Retention {
	config.Log = cmp.Or(config.Log, slog.New(slog.DiscardHandler))
	t := &Retention{config: config}
	api.ListPolicies.Handle(config.Mux, t.list)
	api.SetPolicy.Handle(config.Mux, gossip.Changing(config.Gossip, gossip.WithCatalog(config.Gossip, t.set)))
	api.RemovePolicy.Handle(config.Mux, gossip.Changing(config.Gossip, gossip.WithCatalog(config.Gossip, t.remove)))
	api.SetPolicyZone.Handle(config.Mux, gossip.Changing(config.Gossip, gossip.WithCatalog(config.Gossip, t.setZone)))
	api.TurnFloorOn.Handle(config.Mux, gossip.Changing(config.Gossip, gossip.WithCatalog(config.Gossip, t.turnFloorOn)))
	api.TurnFloorOff.Handle(config.Mux, gossip.Changing(config.Gossip, gossip.WithCatalog(config.Gossip, t.turnFloorOff)))
	api.SetLongestLock.Handle(config.Mux, gossip.Changing(config.Gossip, gossip.WithCatalog(config.Gossip, t.setLongestLock)))
	api.HoldHosts.Handle(config.Mux, t.holdHosts)
	api.HostHolds.Handle(config.Mux, t.listHolds)
	api.RetireHosts.Handle(config.Mux, gossip.Changing(config.Gossip, gossip.WithCatalog(config.Gossip, t.retire)))
	api.PlanPolicies.Handle(config.Mux, gossip.WithCatalog(config.Gossip, t.afterVerdicts(t.preview)))
	api.ApplyPolicies.Handle(config.Mux, gossip.WithCatalog(config.Gossip, t.afterVerdicts(t.apply)))
	return t
}

// Commands returns what the site's Raft group must know to apply.
func Commands(c *catalog.Catalog) []consensus.AnyCommand {
	return []consensus.AnyCommand{
		thinCommand(c), resolveCommand(c), retireCommand(c),
	}
}

func thinCommand(c *catalog.Catalog) consensus.Command[catalog.Thinning, record.Vector] {
	return consensus.Command[catalog.Thinning, record.Vector]{
		Kind: "catalog.displace.2",
		Apply: func(tx kv.Tx, _ consensus.Position, t *catalog.Thinning) (*record.Vector, error) {
			logExpired := watchExpiries(c, tx, t)
			knew, err := c.Lives.Thin(tx, *t)
			if err == nil {
				err = logExpired()
			}
			return &knew, err
		},
	}
}

// page is about how many snapshots are judged under one view of the state.
const page = 2000

type planHandler = func(context.Context, *api.PlanRequest) (*api.PlanResponse, error)

// afterVerdicts lets a plan that is asked for just after a backup count that backup, and one with a limit go by the exact time.
func (t *Retention) afterVerdicts(handle planHandler) planHandler {
	return func(ctx context.Context, req *api.PlanRequest) (*api.PlanResponse, error) {
		if t.config.AwaitVerdicts != nil && req.After == [2]string{} {
			t.config.AwaitVerdicts(ctx)
		}
		if req.After == [2]string{} && t.hasLimits(req) {
			t.tick(ctx)
		}
		return handle(ctx, req)
	}
}

func (t *Retention) hasLimits(req *api.PlanRequest) (has bool) {
	t.config.Group.Look(func(r kv.Reader) {
		all, err := stored(r)
		has = err == nil && slices.ContainsFunc(all.Policies, func(p api.Policy) bool { return p.DeleteAfterSeconds > 0 })
		for range kv.Prefix(r, []byte(heardPrefix)) {
			has = true
			break
		}
	})
	return has || req.With != nil && req.With.Policy.DeleteAfterSeconds > 0
}

func (t *Retention) preview(ctx context.Context, req *api.PlanRequest) (*api.PlanResponse, error) {
	resp, _, err := t.plan(ctx, req, scope{over: t.config.Catalog.Snapshots.Datasets}, true)
	return resp, err
}

func (t *Retention) apply(ctx context.Context, req *api.PlanRequest) (*api.PlanResponse, error) {
	if req.With != nil || req.Without != "" || req.Retiring != nil {
		return nil, rpc.Errorf(rpc.Invalid, "only the policies that have been set can be applied")
	}
	return t.applyTo(ctx, req, scope{over: t.config.Catalog.Snapshots.Datasets})
}

func (t *Retention) applyTo(ctx context.Context, req *api.PlanRequest, in scope) (*api.PlanResponse, error) {
	var resp *api.PlanResponse
	err := t.config.Group.Decide(ctx, func(ctx context.Context) (err error) {
		if err := t.config.Group.Read(ctx, t.mayApply); err != nil {
			return err
		}
		for {
			if resp, err = t.thin(ctx, req, in); rpc.CodeOf(err) != rpc.Overtaken {
				return err
			}
		}
	})
	return resp, err
}

// thin plans the next page of datasets, and expires what does not stay.
func (t *Retention) thin(ctx context.Context, req *api.PlanRequest, in scope) (*api.PlanResponse, error) {
	resp, due, err := t.plan(ctx, req, in, false)
	if err != nil {
		return resp, err
	}
	return resp, consensus.InParts(ctx, t.config.Group, thinning, due.going, func(ctx context.Context, part []*candidate) error {
		decision := thinningOf(part, due.knew)
		if t.config.Group.Format() >= 6 {
			decision.Date = clock.Now().Unix()
		}
		recorded, err := thinCommand(t.config.Catalog).Propose(ctx, t.config.Group, &decision)
		if err == nil {
			due.knew = *recorded
		}
		return err
	})
}

// thinning paces the expiries of a policy. Each entry has a whole vector, so none is very small.
var thinning = &consensus.Bulk{Least: 100, Most: 200}

// expiries are the snapshots that a plan lets go, in order, and the records that it knew.
type expiries struct {
	going []*candidate
	knew  record.Vector
}

// mayApply refuses at a site whose policies may long have been replaced: one
// that is rebuilding, or may yet learn that it was rolled back. A full site that
// lacks only data has the policies, and its rebuild may not end until they have made room.
func (t *Retention) mayApply(r kv.Reader) error {
	c := t.config.Catalog
	progress := rebuild.StatusOf(c.Mesh, r)
	if lacksRoom := progress.Stage == rebuild.Fetching && catalog.IsFull(r, c.Site); progress.Stage != rebuild.Whole && !lacksRoom {
		return progress.Refusal()
	}
	if sites := c.Mesh.Unsynced(r); len(sites) > 0 {
		return rpc.Errorf(rpc.Rebuilding, "site %s has not heard from %s since it last started, so its policies may be out of date; "+
			"wait for that, or use another site", c.Site, strings.Join(sites, ", "))
	}
	return nil
}

// plan judges the next page of datasets.
func (t *Retention) plan(ctx context.Context, req *api.PlanRequest, in scope, withCost bool) (resp *api.PlanResponse, due expiries, err error) {
	c := t.config.Catalog
	err = t.withPlanner(ctx, req, func(r kv.Reader, p *planner) {
		resp, due = &api.PlanResponse{}, expiries{}
		if len(p.policies) == 0 {
			return
		}
		var going []*candidate
		added, histories := map[string]map[record.ID]uint64{}, c.Snapshots.Histories(r)
		after := catalog.DatasetName{Host: cmp.Or(req.After[0], req.Host), Dataset: req.After[1]}
		for name := range in.over(r, after) {
			if req.Host != "" && name.Host != req.Host {
				break
			}
			if req.Dataset != "" && name.Dataset != req.Dataset || p.leavesOut(name.Host) {
				continue
			}
			covering := p.covering(name)
			thins := len(covering) > 0 && in.thinsAt(c.Site, p.placed, name.Host)
			if p.limits, p.soonest = p.limitsOf(r, name), 0; !thins && p.limits.none() {
				continue
			}
			jobs := p.planJobs(covering, p.byJob(histories.Whole(name))...)
			if !withCost {
				t.alarms.set(name, p.soonest)
			}
			leaveThinning(jobs, thins)
			for _, d := range p.decisions(jobs) {
				resp.Verdicts = append(resp.Verdicts, d.Verdict)
			}
			if withCost {
				if added[name.Host] == nil {
					added[name.Host] = addedBy(r, name.Host)
				}
				p.addCosts(resp, covering, jobs, added[name.Host])
			}
			going = append(going, slices.DeleteFunc(slices.Concat(jobs...), func(c *candidate) bool { return c.Expired() || c.kept() })...)
			if len(resp.Verdicts) >= page {
				resp.Next = [2]string{name.Host, name.Dataset}
				break
			}
		}
		slices.Reverse(going) // The oldest go first, so that no batch counts on a snapshot of an earlier one.
		if len(going) > 0 {
			due = expiries{going, ledger.Vector(r)}
		}
	})
	return resp, due, err
}

// addCosts adds what the floor keeps of a dataset's planned jobs, and what their expiries free.
func (p *planner) addCosts(resp *api.PlanResponse, covering []*policy, jobs [][]*candidate, added map[record.ID]uint64) {
	for _, series := range jobs {
		if len(covering) > 0 {
			resp.Floor.Add(p.floorCost(covering, series, added))
		}
		resp.ExpiringBytes += expiringBytes(series, added)
	}
}

func thinningOf(going []*candidate, knew record.Vector) catalog.Thinning {
	t := catalog.Thinning{Knew: knew}
	for _, c := range going {
		if c.past != nil {
			t.Past = append(t.Past, catalog.Past{ID: c.ID, Age: uint32(min(max(c.age, time.Second), api.MaxLock) / time.Second)})
		}
		if c.ends {
			t.Ended = append(t.Ended, c.ID)
			continue
		}
		t.Displaced = append(t.Displaced, catalog.Displacement{ID: c.ID, Successor: c.successor.ID})
		t.Kept = append(t.Kept, c.neighbours...)
	}
	slices.SortFunc(t.Kept, record.ID.Compare)
	t.Kept = slices.Compact(t.Kept)
	return t
}

// withPlanner calls judge, and calls it again if the manifests had more to tell.
func (t *Retention) withPlanner(ctx context.Context, req *api.PlanRequest, judge func(kv.Reader, *planner)) error {
	now, err := t.meshTime(ctx)
	if err != nil {
		return err
	}
	var unread [][]catalog.Entry
	try := func(r kv.Reader) error {
		p, err := t.planner(r, req, now)
		if err == nil {
			p.jobs = &t.jobs
			judge(r, p)
			unread = p.unread
		}
		return err
	}
	if err := t.config.Group.Read(ctx, try); err != nil || len(unread) == 0 {
		return err
	}
	t.jobs.read(ctx, t.config.Nodes, unread)
	return t.config.Group.Read(ctx, try)
}

// meshTime returns the date by the middle one of the clocks of the sites in
// contact, or by the earlier of the middle two.
func (t *Retention) meshTime(ctx context.Context) (time.Time, error) {
	contacts, err := t.config.Gossip.LeaderContacts(ctx)
	ahead := []time.Duration{0}
	for _, contact := range contacts {
		if contact.Up {
			ahead = append(ahead, contact.ClockAhead)
		}
	}
	slices.Sort(ahead)
	return clock.Now().Add(ahead[(len(ahead)-1)/2]), err
}
