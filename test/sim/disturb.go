package sim

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/wait"
	"github.com/meshvault/meshvault/test/lab/checker"
	"github.com/meshvault/meshvault/test/lab/drill"
	"github.com/meshvault/meshvault/test/sim/network"
)

// allDisturbances lists the faults that may cost time, but never data.
func (h *hardware) allDisturbances() []drill.Disturbance {
	overtaken := drill.Disturbance{Name: "late-reliance", Effect: checker.Stalled, Run: atSite(h.lateReliance)}
	behind := drill.Disturbance{Name: "late-rebuild", Effect: checker.Stalled, Lasting: true, Run: atSite(h.lateRebuild)}
	unsynced := drill.Disturbance{Name: "kill-then-cut", Effect: checker.SiteDown, Run: atSite(h.killThenCut)}
	spoiled := drill.Disturbance{Name: "late-claims", Effect: checker.Stalled, Run: atSite(h.lateClaims)}
	return append(append(h.commonDisturbances(), h.greyDisturbances()...), overtaken, behind, unsynced, spoiled)
}

func (h *hardware) commonDisturbances() []drill.Disturbance {
	return []drill.Disturbance{
		{Name: "freeze", Effect: checker.NodeDown, Run: h.atNode(h.freeze)},
		{Name: "overtake", Effect: checker.Stalled, Run: atSite(h.overtake)},
		{Name: "lag", Effect: checker.Stalled, Run: atSite(h.lag)},
		{Name: "starve", Effect: checker.Stalled, Run: atSite(h.starve)},
		{Name: "hang", Effect: checker.Stalled, Lasting: true, Run: atSite(h.hang)},
		{Name: "keep-pending", Effect: checker.Stalled, Lasting: true, Run: atSite(h.keepPending)},
		{Name: "pause-host", Effect: checker.Stalled, Pause: h.pauseHost},
		{Name: "crash", Effect: checker.NodeDown, Run: h.atNode(h.crash)},
		{Name: "revoke-pins", Effect: checker.Stalled, Run: atSite(h.revokePins)},
		{Name: "cut-site", Effect: checker.LinkCut, Run: atSite(h.cutSite)},
		{Name: "late-messages", Effect: checker.NodeHurt, Run: h.atNode(h.lateMessages)},
		{Name: "flaky-network", Effect: checker.Stalled, Run: atSite(h.flakyNetwork)},
		{Name: "cut-node", Effect: checker.NodeHurt, Run: h.atNode(h.cutNode)},
		{Name: "slow-disk", Effect: checker.NodeHurt, Run: h.atNode(h.slowDisk)},
	}
}

// atSite returns the Run of a disturbance that concerns a whole site.
func atSite(disturb func(ctx context.Context, site int)) func(context.Context, int) (string, bool) {
	return func(ctx context.Context, site int) (string, bool) {
		disturb(ctx, site)
		return "", true
	}
}

// atNode returns the Run of a disturbance that strikes one node, just before that acts.
func (h *hardware) atNode(disturb func(context.Context, *program)) func(context.Context, int) (string, bool) {
	return func(ctx context.Context, site int) (string, bool) {
		node := h.aim(ctx, site)
		if node == nil {
			return "", false
		}
		disturb(ctx, node)
		return node.host.Address, true
	}
}

// crash cuts a node's power, whatever else is wrong with its site, and has it start again by itself.
func (h *hardware) crash(ctx context.Context, node *program) {
	start := node.service.crash()
	wait.Sleep(ctx, []time.Duration{0, rand.N(time.Second), aWhile()}[rand.N(3)])
	start()
}

// revokePins ends all of a site's pins a few times, as a leader whose clock runs fast would.
func (h *hardware) revokePins(ctx context.Context, site int) {
	for range 1 + rand.N(4) {
		node := h.aim(ctx, site)
		if node == nil || node.group == nil {
			return
		}
		node.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, time.Second)
			defer cancel()
			var pins []pin.Pin
			node.group.Look(func(r kv.Reader) { pins = pin.All(r) })
			_, _ = pin.End.Propose(ctx, node.group, &pins) // A fault may fail.
		})
	}
}

// cutSite cuts a site off from some or all of the others, one way or both.
func (h *hardware) cutSite(ctx context.Context, site int) {
	h.aim(ctx, site)
	others, ways := rand.Uint64()|rand.Uint64(), []int{1, 2, 3, 3}[rand.N(4)] // a bit for each site, and each for out and in
	defer h.network.Cut(func(from, to *network.Host) bool {
		return from.Site != to.Site && (ways&1 > 0 && from.Site == site && others>>to.Site&1 > 0 || ways&2 > 0 && to.Site == site && others>>from.Site&1 > 0)
	})()
	wait.Sleep(ctx, aWhile()+aWhile())
}

// lateMessages holds what a node sends in the moment after a decision. It arrives in
// the end, even if the node has long given up on it and said it again.
func (h *hardware) lateMessages(ctx context.Context, node *program) {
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
func (h *hardware) cutNode(ctx context.Context, node *program) {
	var others []string
	for _, other := range node.site.nodes {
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
func (h *hardware) slowDisk(ctx context.Context, node *program) {
	volume, slow := h.Volume(node.folders[rand.N(len(node.folders))]), 200*time.Millisecond+rand.N(4*time.Second)
	volume.ReadTime, volume.SyncTime = slow, slow
	wait.Sleep(ctx, aWhile())
	volume.ReadTime, volume.SyncTime = h.ReadTime, h.SyncTime
	wait.Sleep(ctx, slow)
}
