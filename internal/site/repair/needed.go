package repair

import (
	"context"
	"slices"
	"sync"

	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

// A node repairs so many bytes of packs at once for its hosts' commits, and for snapshots from other sites.
const hostsWindow, copiesWindow = stripe.StretchPacks * store.PackSize, 2 * store.PackSize

// AddSpares repairs ahead of their turn those of the packs that have no spare and can be read. Failures are left for the caller's
// check to find. If a host waits for the packs, the repair of all others gives way on every node. It is safe for concurrent use.
func (r *Repair) AddSpares(ctx context.Context, packs []packtable.Number, hostWaits bool) {
	window := r.forCopies
	if hostWaits && len(packs) > 0 {
		window = r.forHosts
		r.store.HostsWaiting.Add(1)
		defer r.store.HostsWaiting.Add(-1)
	}
	var repairs sync.WaitGroup
	defer repairs.Wait()
	for _, n := range slices.Sorted(slices.Values(packs)) { // Neighbours share their seeks.
		p := r.store.Table.Pack(n)
		if p == nil {
			continue
		}
		weight := min(max(int64(p.Size), leastWeight), store.PackSize)
		if window.Acquire(ctx, weight) != nil {
			return
		}
		repairs.Go(func() {
			defer window.Release(weight)
			r.addSpare(ctx, n, hostWaits)
		})
	}
}

func (r *Repair) addSpare(ctx context.Context, n packtable.Number, hostWaits bool) {
	v, old := r.store.Roster.View(), r.store.Table.Pack(n)
	if old == nil || v.Spares(old) != 0 {
		return
	}
	s := r.assess(v)
	s.blip = 0 // A commit is waiting, so no node that is down is expected back in a moment.
	s.yields = s.yields && !hostWaits
	_, _ = r.consider(ctx, s, old, 0)
}

// hostsWait reports whether a host's commit waits for repairs at some node.
func hostsWait(v *roster.View) bool {
	return slices.ContainsFunc(v.Nodes, func(n *roster.Node) bool { return n.Up && n.Report.HostsWait })
}
