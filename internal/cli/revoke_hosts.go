package cli

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/text"
	"github.com/meshvault/meshvault/internal/trust"
)

// revokingAtOnce is how many hosts are being revoked at a time.
const revokingAtOnce = 16

// revokeHosts revokes every credential and bucket key of some hosts, at one site. A host that the caller may not revoke stops no other.
func (a *app) revokeHosts(ctx context.Context, hosts []string) ([]api.Credential, error) {
	revoked, refusals := make([][]api.Credential, len(hosts)), make([]error, len(hosts))
	refusedAs := func(code rpc.Code) (names []string, last error) {
		for i, refusal := range refusals {
			if refusal != nil && rpc.CodeOf(refusal) == code {
				names, last = append(names, hosts[i]), refusal
			}
		}
		return names, last
	}
	err := a.atSite(func(site *client.Site) error {
		calls, callsCtx := errgroup.WithContext(ctx)
		calls.SetLimit(revokingAtOnce)
		for i, host := range hosts {
			calls.Go(func() error {
				resp, err := client.Call(callsCtx, site, api.Revoke, &api.RevokeRequest{Role: trust.Host, Name: host})
				refusals[i] = err
				if err == nil {
					revoked[i] = resp.Revoked
				} else if code := rpc.CodeOf(err); code != rpc.NotFound && code != rpc.Denied {
					return err
				}
				return nil
			})
		}
		if err := calls.Wait(); err != nil {
			return err
		}
		unknown, _ := refusedAs(rpc.NotFound)
		return checkListed(ctx, site, unknown)
	})
	if err != nil {
		return nil, fmt.Errorf("only some of the hosts may be revoked by now, so run this again: %w", err)
	}
	if denied, why := refusedAs(rpc.Denied); why != nil {
		return nil, fmt.Errorf("revoked %s, but not %s: %w", text.Count(len(hosts)-len(denied), "host"), nameHosts(denied, false), why)
	}
	return slices.Concat(revoked...), nil
}

// checkListed makes sure that a site which has no credential of some hosts knows them, so that only administrators have backed them up.
// Their names may come from another site.
func checkListed(ctx context.Context, site *client.Site, hosts []string) error {
	if len(hosts) == 0 {
		return nil
	}
	resp, err := client.Call(ctx, site, api.ListHosts, &api.HostsRequest{})
	if err != nil {
		return err
	}
	listed := map[string]bool{}
	for _, host := range resp.Hosts {
		listed[host.Name] = true
	}
	if hosts = slices.DeleteFunc(hosts, func(host string) bool { return listed[host] }); len(hosts) > 0 {
		return fmt.Errorf("site %s has not heard of %s", site.Name, nameHosts(hosts, false))
	}
	return nil
}
