package cli

import (
	"context"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/rpc"
)

// listAt runs do, which reads the catalog, at the first site that has no
// Caveat. If there is none, it uses one that has, and says so.
func (a *app) listAt(ctx context.Context, do func(*client.Site) error) error {
	return a.preferComplete(func(site *client.Site, complete bool) error {
		if complete {
			if err := checkComplete(ctx, site); err != nil {
				return err
			}
		}
		return do(site)
	})
}

// checkComplete fails as Rebuilding if the site is.
func checkComplete(ctx context.Context, site *client.Site) error {
	caveat, err := client.Call(ctx, site, api.Completeness, &api.CompletenessRequest{Placed: true})
	if err == nil && caveat.Rebuilding != "" {
		return rpc.Errorf(rpc.Rebuilding, "%s", caveat.Rebuilding)
	}
	return err
}

// preferComplete is listAt for a do that itself fails as Rebuilding if it is to be complete and can't be.
func (a *app) preferComplete(do func(site *client.Site, complete bool) error) error {
	var rebuilding *client.Site
	err := a.atSite(func(site *client.Site) error {
		err := do(site, true)
		if rebuilding == nil && rpc.CodeOf(err) == rpc.Rebuilding {
			rebuilding = site
		}
		return err
	})
	if rebuilding == nil || rpc.CodeOf(err) != rpc.Rebuilding {
		return err
	}
	a.warnIncomplete(err.Error())
	return do(rebuilding, false)
}

func (a *app) warnIncomplete(why string) {
	a.messages.Printf("warning: the answer may be incomplete, since %s", why)
}

// ask is call for a method that reads the catalog.
func ask[Req, Resp any](ctx context.Context, a *app, method rpc.Method[Req, Resp], req *Req) (resp *Resp, err error) {
	err = a.listAt(ctx, func(site *client.Site) (err error) {
		resp, err = client.Call(ctx, site, method, req)
		return err
	})
	return resp, err
}

// callWarning is call for work on one site's own data. It returns that site's name, and warns if it is rebuilding.
func callWarning[Req, Resp any](ctx context.Context, a *app, method rpc.Method[Req, Resp], req *Req) (resp *Resp, name string, err error) {
	err = a.atSite(func(site *client.Site) error {
		caveat, err := client.Call(ctx, site, api.Completeness, &api.CompletenessRequest{Placed: true})
		if err != nil {
			return err
		}
		if caveat.Rebuilding != "" {
			a.warnIncomplete(caveat.Rebuilding)
		}
		name = site.Name
		resp, err = client.Call(ctx, site, method, req)
		return err
	})
	return resp, name, err
}
