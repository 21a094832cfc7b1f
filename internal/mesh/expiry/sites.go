package expiry

import (
	"context"
	"slices"
	"strings"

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
	api.DeclareNew.Handle(mux, func(ctx context.Context, req *rpc.Empty) (*rpc.Empty, error) {
		return e.commands.fresh.Propose(ctx, e.config.Group, req)
	})
	api.Lost.Handle(mux, e.lost)
}

func (e *Expiry) listSites(ctx context.Context, _ *rpc.Empty) (*api.SitesResponse, error) {
	contacts, err := e.config.Gossip.LeaderContacts(ctx)
	if err != nil {
		return nil, err
	}
	c := e.config.Catalog
	resp := &api.SitesResponse{Site: c.Site}
	return resp, e.config.Group.Read(ctx, func(r kv.Reader) error {
		resp.Unsynced = append([]string{}, c.Unsynced(r)...)
		holdbacks := e.Holdbacks(r)
		for _, m := range c.Sites(r) {
			site := api.MeshSite{
				Name: m.Name, Nodes: m.Nodes, Retired: m.Retired, Unacknowledged: m.Unacknowledged,
				InContact: m.Name == c.Site, HoldsBack: api.Holdback{Site: m.Name},
			}
			for _, contact := range contacts {
				if contact.Site == m.Name {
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
		names = e.config.Catalog.MemberNames(r)
		return nil
	})
	return names, err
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
	members = slices.DeleteFunc(members, func(name string) bool { return !slices.Contains(req.Sites, name) })
	if alive := e.catchUp(ctx, members); len(alive) > 0 && !req.Force {
		return rpc.Errorf(rpc.Conflict, "%s still answers, so it is not gone: "+
			"let the other sites copy its snapshots and stop it, or add --force", strings.Join(alive, ", "))
	}
	e.awaitSync(ctx, len(members))
	_, err = e.commands.retire.Propose(ctx, e.config.Group, &req.Sites)
	return err
}

func (e *Expiry) lost(ctx context.Context, req *api.LostRequest) (*api.LostResponse, error) {
	if err := e.config.Gossip.AwaitCatalog(ctx); err != nil {
		return nil, err
	}
	resp := &api.LostResponse{}
	return resp, e.config.Group.Read(ctx, func(r kv.Reader) error {
		for entry := range e.config.Catalog.Pending(r, req.After) {
			if !entry.Lost() {
				continue
			}
			resp.Snapshots = append(resp.Snapshots, api.BriefOf(entry.ID, &entry.Snapshot))
			if len(resp.Snapshots) == page {
				resp.Next = entry.Seq
				return nil
			}
		}
		return nil
	})
}
