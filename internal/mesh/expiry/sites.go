package expiry

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
)

func (e *Expiry) serveSites() {
	mux := e.config.Mux
	api.ListSites.Handle(mux, e.listSites)
	api.AddSite.Handle(mux, e.addSite)
	api.RetireSites.Handle(mux, e.retireSites)
	api.DeclareNew.Handle(mux, e.declareNew)
	api.Lost.Handle(mux, e.lost)
	askUnexplained.Handle(mux, e.serveUnexplained)
	trashPeriod.Handle(mux, func(context.Context, *rpc.Empty) (*time.Duration, error) { return &e.config.Trash, nil })
	askOutlook.Handle(mux, e.outlook)
}

func (e *Expiry) listSites(ctx context.Context, _ *rpc.Empty) (*api.SitesResponse, error) {
	contacts, err := e.config.Gossip.LeaderContacts(ctx)
	if err != nil {
		return nil, err
	}
	c := e.config.Catalog
	resp := &api.SitesResponse{Site: c.Site}
	return resp, e.config.Group.Read(ctx, func(r kv.Reader) error {
		resp.Unsynced = append([]string{}, c.Mesh.Unsynced(r)...)
		holdbacks := e.Holdbacks(r)
		for _, m := range c.Mesh.Sites(r) {
			site := api.MeshSite{
				Name: m.Name, Nodes: m.Nodes, Retired: m.Retired, Unacknowledged: m.Unacknowledged,
				InContact: m.Name == c.Site, HoldsBack: api.Holdback{Site: m.Name},
			}
			for _, contact := range contacts {
				if contact.Site == m.Name {
					if !m.Retired { // A retired site is running while any node answers.
						contact = contact.Serving()
					}
					site.InContact, site.Since, site.Problem = contact.Up, contact.Since, contact.Problem
				}
			}
			for _, held := range holdbacks {
				if held.Site == m.Name {
					site.HoldsBack = held
				}
			}
			resp.Sites = append(resp.Sites, site)
		}
		return nil
	})
}

// members returns the names of the mesh's members, as of no earlier than the call.
func (e *Expiry) members(ctx context.Context) (names []string, err error) {
	err = e.config.Group.Read(ctx, func(r kv.Reader) error {
		names = e.config.Catalog.Mesh.MemberNames(r) //nolint:forbidigo // every member witnesses and releases
		return nil
	})
	return names, err
}

// others returns the names of all other sites, retired or not.
func (e *Expiry) others() (names []string) {
	e.config.Group.Look(func(r kv.Reader) {
		for _, m := range e.config.Catalog.Mesh.Sites(r) {
			if m.Name != e.config.Catalog.Site {
				names = append(names, m.Name)
			}
		}
	})
	return names
}

// declareNew refuses until a site that was added has the catalog of another, since its sponsor has run.
func (e *Expiry) declareNew(ctx context.Context, req *rpc.Empty) (*rpc.Empty, error) {
	if err := e.config.Gossip.Start(ctx); err != nil { // Before that, there is no wait for the command to end.
		return nil, err
	}
	if e.config.Catalog.Mesh.WasAdded() {
		if err := e.config.Gossip.AwaitCatalog(ctx); err != nil {
			return nil, err
		}
	}
	return e.commands.fresh.Propose(ctx, e.config.Group, req)
}

func (e *Expiry) addSite(ctx context.Context, site *record.Site) (*rpc.Empty, error) {
	if err := e.config.Gossip.AwaitCatalog(ctx); err != nil {
		return nil, err
	}
	e.awaitSync(ctx, 0)
	return nil, e.config.Group.Decide(ctx, func(ctx context.Context) error {
		_, err := e.commands.join.Propose(ctx, e.config.Group, site)
		return err
	})
}

func (e *Expiry) retireSites(ctx context.Context, req *api.RetireRequest) (*rpc.Empty, error) {
	return nil, e.config.Group.Decide(ctx, func(ctx context.Context) error { return e.retire(ctx, req) })
}

func (e *Expiry) retire(ctx context.Context, req *api.RetireRequest) error {
	members, err := e.members(ctx)
	if err != nil {
		return err
	}
	if slices.Contains(req.Sites, e.config.Catalog.Site) {
		members = nil // The command refuses that.
	}
	members = slices.DeleteFunc(members, func(name string) bool { return !slices.Contains(req.Sites, name) })
	if alive := e.catchUp(ctx, members); len(alive) > 0 && !req.Force {
		return errStillAnswers(alive)
	}
	e.awaitSync(ctx, len(members))
	running := askEach(ctx, e, members, trashPeriod)
	if err := ctx.Err(); err != nil { // Then silence says nothing of the sites.
		return err
	}
	if len(running) > 0 && !req.Force {
		return errStillAnswers(slices.Sorted(maps.Keys(running)))
	}
	silent := slices.DeleteFunc(members, func(site string) bool { _, answered := running[site]; return answered })
	if err := e.requireStopped(ctx, silent, req.Force); err != nil {
		return err
	}
	if len(running) > 0 {
		return e.retireRunning(ctx, req.Sites, running)
	}
	_, err = e.commands.retire.Propose(ctx, e.config.Group, &req.Sites)
	return err
}

func errStillAnswers(sites []string) error {
	return rpc.Errorf(rpc.Conflict, "%s still answers, so it is not gone: "+
		"let the other sites copy its snapshots and stop it, or add --force", strings.Join(sites, ", "))
}

// requireStopped refuses sites that have not told this one their trash periods, unless every site
// that answers says that it does not hear them. Force changes only the advice.
func (e *Expiry) requireStopped(ctx context.Context, sites []string, force bool) error {
	if len(sites) == 0 {
		return nil
	}
	survey, err := e.config.Gossip.Survey(ctx, sites)
	switch {
	case err != nil:
		return err
	case len(survey.Running) > 0 && !force:
		return errStillAnswers(survey.Running)
	case len(survey.Running) > 0:
		return rpc.Errorf(rpc.Conflict, "%s is running, but has not told %s whether it keeps its trash the longest; "+
			"stop its nodes, or use --site with a site that reaches it", strings.Join(survey.Running, ", "), e.config.Catalog.Site)
	case len(survey.Unasked) > 0:
		return rpc.Errorf(rpc.Conflict, "%s is running, but can't be asked whether it still hears %s: "+
			"use --site with a site that reaches it, or stop its nodes for the moment", strings.Join(survey.Unasked, ", "), strings.Join(sites, ", "))
	}
	return nil
}
