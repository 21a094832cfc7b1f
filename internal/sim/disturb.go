package sim

import (
	"context"
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/lab/drill"
	"github.com/meshvault/meshvault/internal/sim/network"
	"github.com/meshvault/meshvault/internal/sim/point"
	"github.com/meshvault/meshvault/internal/wait"
)

// allDisturbances lists the faults that may cost time, but never data.
func (h *hardware) allDisturbances() []drill.Disturbance {
	return []drill.Disturbance{
		{Name: "freeze", Run: h.freeze},
		{Name: "overtake", Run: h.overtake},
		{Name: "lag", Run: h.lag},
		{Name: "late-messages", Run: h.lateMessages},
		{Name: "flaky-network", Run: h.flakyNetwork},
		{Name: "cut-node", Run: h.cutNode},
		{Name: "slow-disk", Run: h.slowDisk},
	}
}

// aWhile is mostly longer than an election, and at times longer than a node keeps its vote, or a pin lasts.
func aWhile() time.Duration {
	return time.Second + rand.N(time.Duration([]int{2, 2, 4, 4, 8, 8, 20, 45}[rand.N(8)])*time.Second)
}

// freeze stops a node just before it acts.
func (h *hardware) freeze(ctx context.Context, site int) {
	if node, _ := h.aim(ctx, site); node != nil {
		node.Stop()
		defer node.Continue()
		wait.Sleep(ctx, aWhile())
	}
}

// overtake stops a node just before it proposes, and continues it when another node is in the
// middle of the same kind of work. That one then waits a moment, so that the stale act lands.
func (h *hardware) overtake(ctx context.Context, site int) {
	node, at := h.await(ctx, site, 2*aimFor, func(_ *program, at *point.Point) bool { return at.Effect == "Propose" && h.hits(at, 4) })
	if node == nil {
		return
	}
	folder, passes := path.Dir(at.File), at.Passes
	node.Stop()
	wait.Sleep(ctx, time.Second)
	// It passes over some of the successor's steps, each counted once however often it repeats.
	skip, passed := rand.N(12), map[*point.Point]bool{}
	successor, _ := h.await(ctx, site, 15*time.Second, func(_ *program, here *point.Point) bool {
		if path.Dir(here.File) != folder || here.Passes > 30*passes || passed[here] {
			return false
		}
		passed[here] = true
		return len(passed) > skip
	})
	node.Continue()
	if successor != nil {
		successor.Stop()
		defer successor.Continue()
		wait.Sleep(ctx, rand.N(500*time.Millisecond))
	}
}

// lag holds up single goroutines just before they act, while the rest of their node goes on.
func (h *hardware) lag(ctx context.Context, site int) {
	until := time.Now().Add(aWhile() + 3*time.Second)
	defer h.lay(site, func(node *program, at *point.Point) {
		if h.hits(at, 3) {
			delay := min(aWhile(), time.Until(until))
			h.say("%s lags %v at %v", node.name, delay.Round(time.Millisecond), at)
			time.Sleep(delay)
		}
	})()
	wait.Sleep(ctx, time.Until(until))
}

// lateMessages holds what a node sends in the moment after a decision. It arrives in
// the end, even if the node has long given up on it and said it again.
func (h *hardware) lateMessages(ctx context.Context, site int) {
	node, _ := h.aim(ctx, site)
	if node == nil {
		return
	}
	delay := aWhile()
	end := h.network.Trouble(func(from, _ *network.Host) (time.Duration, bool) {
		if from == node.host && rand.N(4) > 0 {
			return delay, false
		}
		return 0, false
	})
	wait.Sleep(ctx, time.Millisecond+rand.N(50*time.Millisecond))
	end()
	wait.Sleep(ctx, delay)
}

// flakyNetwork stalls and breaks a site's connections, so that messages are late, lost, or sent twice.
func (h *hardware) flakyNetwork(ctx context.Context, site int) {
	until, oneIn := time.Now().Add(aWhile()+2*time.Second), []int{10, 50, 300}[rand.N(3)]
	defer h.network.Trouble(func(from, to *network.Host) (time.Duration, bool) {
		if from.Site != site || to.Site != site || rand.N(oneIn) > 0 {
			return 0, false
		}
		return min(rand.N(3*time.Second), time.Until(until)), rand.N(2) == 0
	})()
	wait.Sleep(ctx, time.Until(until))
}

// cutNode cuts a node off from some or all of its site's others, one way or both. Hosts still reach it.
func (h *hardware) cutNode(ctx context.Context, site int) {
	node, _ := h.aim(ctx, site)
	if node == nil {
		return
	}
	var others []string
	for _, other := range h.sites[site].nodes {
		if other != node && rand.N(5) > 0 {
			others = append(others, other.host.Address)
		}
	}
	ways := 1 + rand.N(3) // a bit each for out and in
	defer h.network.Cut(func(from, to *network.Host) bool {
		return ways&1 > 0 && from.Address == node.host.Address && slices.Contains(others, to.Address) ||
			ways&2 > 0 && to.Address == node.host.Address && slices.Contains(others, from.Address)
	})()
	wait.Sleep(ctx, aWhile())
}

// slowDisk has one of a node's disks take seconds for a read or a sync.
func (h *hardware) slowDisk(ctx context.Context, site int) {
	node, _ := h.aim(ctx, site)
	if node == nil {
		return
	}
	volume, slow := h.Volume(node.folders[rand.N(len(node.folders))]), 200*time.Millisecond+rand.N(4*time.Second)
	volume.ReadTime, volume.SyncTime = slow, slow
	wait.Sleep(ctx, aWhile())
	volume.ReadTime, volume.SyncTime = h.ReadTime, h.SyncTime
	wait.Sleep(ctx, slow)
}
