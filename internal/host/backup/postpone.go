package backup

import (
	"context"
	"fmt"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/host/failover"
)

// postponement takes a backup past a site at which its commit would wait for repairs. Another site gets the backup only
// if it begins it on as new a base, so that the host sends no more than it would have. Each site is postponed at most once.
type postponement struct {
	sites map[string]bool
	// order is that of the base at the first such site. A site that can't read its base, or rely on it for a stream, offers none, and then any base is better.
	order uint64
}

// begin opens the backup at a site, or returns a failover.PostponedError.
func (b *Backup) begin(ctx context.Context, site *client.Site, req *api.BeginRequest) (*api.BeginResponse, error) {
	if b.Profile != nil {
		req.Shunned = b.Profile.Credentials.Shunned()
	}
	begun, err := client.Call(ctx, site, api.Begin, req)
	if err == nil {
		if b.Profile != nil {
			failover.RememberRevoked(b.Profile, begun.Notices)
		}
		b.Fence.Learn(begun.Fence)
		if outside := b.Fence.Check(site.Name); outside != nil { // The site has lost the rule.
			site.Unpin(ctx, req.Key)
			return nil, outside
		}
	}
	if b.DryRun || !b.committing.IsZero() || ctx.Err() != nil { // A site that got a commit may have saved it.
		return begun, err
	}
	why := b.postponed.judge(ctx, site, begun, err)
	if why == nil {
		return begun, err
	}
	if err == nil {
		site.Unpin(ctx, req.Key)
	}
	return nil, failover.PostponedError{Why: why}
}

// judge returns the reason to postpone a site that has answered thus, or nil.
func (p *postponement) judge(ctx context.Context, site *client.Site, begun *api.BeginResponse, err error) (why error) {
	repairing := fmt.Errorf("site %s must repair this host's data before it confirms a backup", site.Name)
	switch {
	case p.sites[site.Name]:
		return nil
	case p.sites == nil:
		if err != nil || !begun.Repairing || len(site.AbleFallbacks(ctx)) == 0 {
			return nil
		}
		if why, p.sites = repairing, map[string]bool{}; begun.Base != nil {
			p.order = begun.Base.Snapshot.Order
		}
	case err != nil:
		why = err
	case begun.Repairing:
		why = repairing
	case begun.Base == nil || begun.Base.Snapshot.Order < p.order:
		why = fmt.Errorf("site %s does not have the last snapshot yet", site.Name)
	default:
		return nil
	}
	p.sites[site.Name] = true
	return why
}
