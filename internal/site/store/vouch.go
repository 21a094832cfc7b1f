package store

import (
	"slices"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
)

// mostPairs bounds the packs times the hosts that Vouch tells apart. Beyond it, every host is taken to use a pack that is short of shards.
const mostPairs = 1 << 16

// Vouch fails if a listed snapshot of one of the hosts may need data that the site can't answer for: what is
// away, what is on disks that have yet to be checked, or what is lost and awaits its audit. A node that is
// merely down counts as it last reported. The picture of the nodes must be no later than the state.
func Vouch(r kv.Reader, v *roster.View, hosts []string) error {
	groups := packtable.Groups(r)
	checking := slices.ContainsFunc(v.Nodes, func(n *roster.Node) bool { return n.Up && !n.Report.Counted })
	// The picture of a node that has just started lacks members, which says nothing of their disks.
	checking = checking || slices.ContainsFunc(consensus.MembersOf(r), func(m consensus.Member) bool { return v.Node(m.ID) == nil })
	unreadable, packs := shortOfShards(v, groups)
	for _, host := range hosts {
		user := packtable.HostOf(host)
		if mayHaveLost(r, user) {
			return rpc.Errorf(rpc.Unavailable, "data is lost, and the site is finding out which snapshots of %s need it", host)
		}
		if packs*uint64(len(hosts)) <= mostPairs && !slices.ContainsFunc(unreadable, func(shape packtable.Shape) bool { return usesShape(r, user, shape) }) {
			continue
		}
		if why := Halt(v, groups); why != "" && !checking && !packtable.LossAccepted(r) {
			return rpc.Errorf(rpc.DisksAway, "the site can't tell which snapshots of %s it can restore: %s", host, why)
		}
		return rpc.Errorf(rpc.Unavailable, "too few nodes have checked their disks and found the data of %s; see `meshvault status`", host)
	}
	return nil
}

// shortOfShards returns the shapes of which the nodes have not found enough shards, and counts their packs.
func shortOfShards(v *roster.View, groups []packtable.Group) (shapes []packtable.Shape, packs uint64) {
	// The shards of disks that are back can be read long before the table counts them again.
	returned := slices.ContainsFunc(v.Nodes, func(n *roster.Node) bool { return n.Report.Readmitting }) && len(disksMissed(v)) == 0
	for _, g := range groups {
		found := 0
		for _, id := range g.Shape.Holders {
			if n := v.Node(id); n != nil && n.Report.Counted {
				found++
			}
		}
		if found < g.Shape.Data && (!returned || !v.Beyond(g.Shape)) {
			shapes, packs = append(shapes, g.Shape), packs+g.Packs
		}
	}
	return shapes, packs
}

// mayHaveLost reports whether damage that awaits its audit may have hit a host.
func mayHaveLost(r kv.Reader, user packtable.Host) bool {
	for d := range packtable.Damaged(r) {
		if !d.Tracked || packtable.UsesAny(r, user) {
			return true
		}
	}
	return false
}
