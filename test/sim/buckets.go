package sim

import (
	"context"
	"net"
	"slices"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
)

// bucketActivities are as activities, but only the worlds that have a bucket focus on them.
var bucketActivities = []string{"buckets", "content", "across"}

// buckets has every site write to one bucket, while packs are collected, leaders change and sites are cut off.
func buckets(d dice, p *Plan) {
	small(d, p, pick(d, 1, 1, 2, 2, 2, 3))
	p.Bucket, p.Hosts, p.Trash = true, 1, []time.Duration{pick(d, 0, time.Second)}
	p.Focus = pick(d, []string{"buckets"}, []string{"buckets"}, []string{"buckets", "across"}, []string{"collect"})
	p.Operations, p.Moves = []string{"gc", "check", "status"}, []string{"status"}
	p.Faults = d.some(15, "kill", "power-cut", "power-cut-site", "rot", "empty-disk", "old-disk", "cut")
	p.Faults = append(p.Faults, d.some(10, "roll-back", "destroy-site")...)
	p.Disturbances = append(d.some(30, "crash", "freeze", "lag", "revoke-pins", "starve", "cut-site", "cut-node", "late-messages", "flaky-network"), "overtake")
}

// bucketLoss has operators run `bucket accept-loss` while nodes, disks and sites are only away.
func bucketLoss(d dice, p *Plan) {
	buckets(d, p)
	p.Sites, p.Disks, p.AcceptLoss = pick(d, 1, 2), pick(d, 0, 2), true
	p.Faults = append(d.some(25, "kill", "rot", "empty-disk", "cut"), "absent-disks")
}

// Dial is part of drill.Simulator.
func (h *hardware) Dial(ctx context.Context, kind, address string) (net.Conn, error) {
	if kind == "unix" {
		return h.sockets.Host(0).Dial(ctx, h.sockets.address(address))
	}
	at := slices.IndexFunc(h.sites, func(s *site) bool {
		return slices.ContainsFunc(s.nodes, func(p *program) bool { return p.host.Address == address })
	})
	return h.network.Host(max(at, 0)).Dial(ctx, address)
}

// Violate is part of drill.Simulator.
func (h *hardware) Violate(promise checker.Promise, detail string) {
	h.watcher.Violate(promise, "in the bucket, %s", detail)
}
