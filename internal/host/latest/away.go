package latest

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/wait"
)

// probeEvery is how often a site that has been given up is tried again. A restore of many hosts lasts hours.
const probeEvery = 5 * time.Second

// awaitReturn asks a site again once it answers. No host waits for that.
func (f *Fleet) awaitReturn(ctx context.Context, site *client.Site) {
	for wait.Sleep(ctx, probeEvery) {
		if _, err := client.Call(ctx, site, api.Completeness, &api.CompletenessRequest{Placed: true}); err == nil {
			f.mu.Lock()
			defer f.mu.Unlock()
			if !slices.Contains(f.sites, site) {
				f.sites = append(slices.Clip(f.sites), site)
			}
			return
		} else if !errors.Is(err, client.ErrUnreachable) {
			return
		}
	}
}
