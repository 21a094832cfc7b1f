package stripe

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/domain"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
)

// A site's room is what it can place with two spares, and so that it outlasts a rack or a machine. See journal/room.md.

// thirdBelow is the fullness from which a site runs low on room, and so gives no pack a third parity shard.
const thirdBelow = 0.8

// DataShards returns the number of data shards that suits a site of this many
// nodes: three copies on three, 4+2 on six, and beyond that a width that leaves
// one node for a third parity shard, or else free for repairs.
func DataShards(nodes int) int {
	return min(max(nodes-domain.Outlasts(nodes), 1), pack.MaxData)
}

// Room is the nodes that could hold a pack.
type Room struct {
	// Now take a shard now.
	Now []*roster.Node
	// Away are expected back, and were not full when they last reported.
	Away []*roster.Node
	// gone have been down or without a disk for long. They were not full either.
	gone   []*roster.Node
	layout domain.Layout
	// Shard is about the size of one.
	Shard uint32
	// Fullness is the share of the nodes' room that is used.
	Fullness float64
}

// RoomFor returns the room for a pack of the given size.
func RoomFor(v *roster.View, size uint32, reserve bool) Room {
	room := Room{layout: v.Layout, Shard: size / uint32(min(DataShards(len(v.Nodes)), v.Layout.MostData(), packtable.MostData(size)))}
	var used, free int64
	for _, n := range v.Nodes {
		switch {
		case n.Takes(room.Shard, reserve):
			room.Now = append(room.Now, n)
		case n.Draining || lacksRoom(n, room.Shard, reserve):
		case n.Expected():
			room.Away = append(room.Away, n)
		default:
			room.gone = append(room.gone, n)
		}
		if n.ReportsRoom() {
			used, free = used+n.Report.Space.Used, free+n.Report.Space.Free
		}
	}
	room.Fullness = float64(used) / float64(max(used+free, 1))
	return room
}

// roomKnown reports whether a node's last report tells how much it will take. That holds while it is down too.
func roomKnown(n *roster.Node) bool {
	space := n.Report.Space
	return !n.Draining && space.Failure == "" && (n.Report.Booted != 0 || space.Used+space.Free > 0)
}

func lacksRoom(n *roster.Node, shard uint32, reserve bool) bool {
	return roomKnown(n) && !n.Report.Space.Takes(shard, reserve)
}

// Sparing returns the room in which some nodes get no shard now, as if they were away.
func (r Room) Sparing(spared func(*roster.Node) bool) Room {
	all := r.Now
	r.Now, r.Away = nil, slices.Clone(r.Away)
	for _, n := range all {
		if spared(n) {
			r.Away = append(r.Away, n)
		} else {
			r.Now = append(r.Now, n)
		}
	}
	return r
}

// SufficesWithout reports whether the site would still take data if some nodes were full.
func (r Room) SufficesWithout(full []*roster.Node) bool {
	r.Now = slices.DeleteFunc(slices.Clone(r.Now), func(n *roster.Node) bool { return slices.Contains(full, n) })
	return r.suffices()
}

// Soon counts the nodes that take a shard now, or will once they are back.
func (r Room) Soon() int { return len(r.Now) + len(r.Away) }

// widest returns the most data shards with which a pack outlasts a rack or a machine, once all nodes are back.
func (r Room) widest() int {
	return domain.MostDataOn(r.layout, slices.Concat(r.Now, r.Away, r.gone), (*roster.Node).Place)
}

// suffices reports whether a pack of some width gets two spares and outlasts a rack or a machine, once all nodes are back.
func (r Room) suffices() bool { return r.Soon()+len(r.gone) > pack.Spares && r.widest() >= 1 }

// Ideal returns the number of data shards that suits a pack which is worth at most most, on so many nodes.
func (r Room) Ideal(nodes, most int) int { return min(DataShards(nodes), max(r.widest(), 1), most) }

// Third reports whether a new pack gets a third parity shard. With that it keeps a spare while
// two nodes are down, so that no commit has to wait for its repair. See journal/third-parity.md.
func (r Room) Third() bool { return domain.Outlasts(r.Soon()) > pack.Spares && r.Fullness < thirdBelow }

// Data returns the number of data shards for a pack that is worth at most
// most. With nodes away, the pack keeps the site's width as long as it gets one
// spare, since filling its gap later is cheaper than coding it anew.
func (r Room) Data(most int) int { return min(r.Ideal(r.Soon(), most), len(r.Now)-1) }
