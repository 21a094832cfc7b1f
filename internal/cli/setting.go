package cli

import (
	"context"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
)

// changeSetting is call for a change of a setting. No copy of it that a site comes to late undoes a newer change.
func changeSetting[Req any, P api.Changing[Req]](ctx context.Context, a *app, method rpc.Method[Req, rpc.Empty], req Req) error {
	return changeSettingBy[Req, P](ctx, a, req, func(site *client.Site, req *Req) error {
		_, err := client.Call(ctx, site, method, req)
		return err
	})
}

// changeSettingBy is changeSetting for a change that is not sent with the profile's credentials.
func changeSettingBy[Req any, P api.Changing[Req]](ctx context.Context, a *app, req Req, send func(*client.Site, *Req) error) error {
	var tried []record.Key
	return a.atSite(func(site *client.Site) error {
		key, earlier := record.NewKey(), tried
		tried = append(tried, key)
		for {
			seen, err := client.Call(ctx, site, api.BeginChange, &rpc.Empty{})
			if err != nil {
				return err
			}
			next := req // An earlier attempt may still be reading its own.
			P(&next).AsChange().Try = &api.Try{Key: key, Seen: *seen, Earlier: earlier}
			if err := send(site, &next); rpc.CodeOf(err) != rpc.Overtaken {
				return err
			}
		}
	})
}
