package sim

import (
	"context"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/wait"
	"github.com/meshvault/meshvault/test/sim/network"
)

// Aim waits for the moment of the drill's next fault.
func (h *hardware) Aim(ctx context.Context, site int) string {
	if !h.deposes {
		return h.sniper.Aim(ctx, site)
	}
	h.depose(ctx, site)
	return ""
}

// depose cuts a site's leader off from its followers just as it proposes an operator's record.
// It returns while that is on the leader's disk, and before the next leader has replaced it.
func (h *hardware) depose(ctx context.Context, site int) {
	caught := h.hold(ctx, site, time.Until(h.loadEnds), func(p *program, at *tally) bool {
		if at.Effect != "Propose" || !strings.HasSuffix(at.File, "expiry/snapshots.go") || p.group == nil {
			return false
		}
		leader, known := p.group.Leader()
		return known && leader.Name == p.name
	})
	if caught == nil {
		return
	}
	leader := caught.node.host
	time.AfterFunc(3*time.Second, h.network.Cut(func(from, to *network.Host) bool { return from == leader && to != leader && to.Site == site }))
	caught.release()
	wait.Sleep(ctx, 100*time.Millisecond)
}

// lateRebuild has each site fetch no snapshots for ten seconds after its disks were replaced, although it takes records.
func (h *hardware) lateRebuild(ctx context.Context, _ int) {
	for site := range h.sites {
		defer h.lay(site, func(p *program, at *tally) {
			if left := time.Until(h.replaced[p.folders[0]].Add(10 * time.Second)); at.activity == "replicate" && at.own() && left > 0 {
				wait.Sleep(ctx, left)
			}
		})()
	}
	wait.Sleep(ctx, time.Until(h.loadEnds))
}
