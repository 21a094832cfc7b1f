package stripe

import (
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/domain"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
)

const (
	// Up to allNodes, a pack with two parity shards uses all of a site's nodes.
	allNodes = 6
	// thirdBelow is the fullness from which a site runs low on room, and so gives no pack a third parity shard.
	thirdBelow = 0.8
)

// DataShards returns the number of data shards that suits a site of this many
// nodes: three copies on three, 4+2 on six, and beyond that a width that leaves
// one node for a third parity shard, or else free for repairs.
func DataShards(nodes int) int {
	if nodes <= allNodes {
		return max(nodes-pack.Spares, 1)
	}
	return min(nodes-pack.Spares-1, pack.MaxData)
}

// Room is the nodes that could hold a pack.
type Room struct {
	// Now take a shard now.
	Now []*roster.Node
	// Soon counts those, and the nodes that are away but expected back.
	Soon int
	// Widest is the most data shards with which a pack outlasts a rack or a machine.
	Widest int
	// Shard is about the size of one.
	Shard uint32
	// Fullness is the share of the nodes' room that is used.
	Fullness float64
}

// RoomFor returns the room for a pack of the given size.
func RoomFor(v *roster.View, size uint32, reserve bool) Room {
	need := size / uint32(min(DataShards(len(v.Nodes)), v.Layout.MostData(), packtable.MostData(size)))
	room := Room{Widest: v.Layout.MostData(), Shard: need, Now: v.Where(func(n *roster.Node) bool { return n.Takes(need, reserve) })}
	room.Soon = len(room.Now) + len(v.Where((*roster.Node).Expected))
	var used, free int64
	for _, n := range v.Nodes {
		if n.ReportsRoom() {
			used, free = used+n.Report.Space.Used, free+n.Report.Space.Free
		}
	}
	room.Fullness = float64(used) / float64(max(used+free, 1))
	return room
}

// Third reports whether a new pack gets a third parity shard. With that it keeps a spare while
// two nodes are down, so that no commit has to wait for its repair. See journal/third-parity.md.
func (r Room) Third() bool { return r.Soon > allNodes && r.Fullness < thirdBelow }

// Data returns the number of data shards for a pack that is worth at most
// most. With nodes away, the pack keeps the site's width as long as it gets one
// spare, since filling its gap later is cheaper than coding it anew.
func (r Room) Data(most int) int { return min(DataShards(r.Soon), r.Widest, most, len(r.Now)-1) }

// Place chooses a code and a node for each shard, or nil where there are too
// few. It passes over the nodes in refused. The ring that it scatters over is all
// members, so that one that is away changes only the shapes that it was in.
func (s *Stripes) Place(v *roster.View, size uint32, reserve bool, refused map[uint64]error) (pack.Code, []*roster.Node, error) {
	room := RoomFor(v, size, reserve)
	before := len(room.Now)
	room.Now = slices.DeleteFunc(room.Now, func(n *roster.Node) bool { return refused[n.ID] != nil })
	room.Soon -= before - len(room.Now)
	if brisk := slices.DeleteFunc(slices.Clone(room.Now), func(n *roster.Node) bool { return s.stalled.Has(n.ID) }); len(brisk) >= 2 {
		room.Now = brisk
	}
	code := pack.Code{Size: size, Data: room.Data(packtable.MostData(size))}
	// A node that is away, has no disk or is overrun will get its shard later. One that is full of shards will not, so the pack would keep one spare for good.
	full := v.Where(func(n *roster.Node) bool {
		return !reserve && n.ReportsRoom() && !n.Takes(room.Shard, false) && !n.Report.Space.Overrun
	})
	gone := v.Where(func(n *roster.Node) bool { return (n.Gone || n.Diskless) && !n.Draining })
	if code.Data < 1 && slices.ContainsFunc(v.Nodes, func(n *roster.Node) bool { return !n.Up && s.group.Impaired(n.Member) != "" }) {
		return code, nil, rpc.Errorf(rpc.Unavailable, "the site needs an impaired node, which has yet to return")
	}
	if code.Data < 1 || len(full) > 0 && room.Soon+len(gone) < 1+pack.Spares {
		return code, nil, noRoom(v, room, refused)
	}
	first := rand.IntN(len(v.Nodes))
	var quick, slow []*roster.Node
	for _, distance := range scatter(len(v.Nodes)) {
		switch n := v.Nodes[(first+distance)%len(v.Nodes)]; {
		case !slices.Contains(room.Now, n):
		case s.slowWriters.Has(n.ID):
			slow = append(slow, n)
		default:
			quick = append(quick, n)
		}
	}
	nodes := make([]*roster.Node, pack.Width(code.Data, room.Third()))
	copy(nodes, domain.Spread(append(quick, slow...), len(nodes), (*roster.Node).Place))
	return code, nodes, nil
}

// LacksDisks reports whether so many nodes have no working disk that no amount of free space would help.
func LacksDisks(v *roster.View) bool {
	failed := func(n *roster.Node) bool { return n.Up && !n.Draining && n.Report.Space.Failure != "" }
	return len(v.Where((*roster.Node).ReportsRoom)) < 2 && slices.ContainsFunc(v.Nodes, failed)
}

// noRoom explains why too few nodes take data.
func noRoom(v *roster.View, room Room, refused map[uint64]error) error {
	var reasons []string
	for _, n := range v.Nodes {
		switch {
		case slices.Contains(room.Now, n) || n.Draining || !n.Up || n.Report.Booted == 0:
		case n.Report.Space.Failure != "":
			reasons = append(reasons, n.Name+" has a failing disk ("+n.Report.Space.Failure+")")
		case refused[n.ID] != nil:
			reasons = append(reasons, refused[n.ID].Error())
		default:
			reasons = append(reasons, n.Name+" is full")
		}
	}
	if len(reasons) == 0 {
		return rpc.Errorf(rpc.Unavailable, "fewer than two of the site's nodes are up, so nothing can be stored safely")
	}
	if LacksDisks(v) { // The code sends a host on to another site.
		return rpc.Errorf(rpc.Full, "too few of the site's nodes have a working disk: %s; bring the disks back, or replace them", strings.Join(reasons, ", "))
	}
	return rpc.Errorf(rpc.Full, "the site has no room for more data: %s; add or replace nodes, or raise capacity in node.toml if that is the limit; "+
		"gc frees what interrupted backups left, but a forgotten snapshot only after every site's trash period", strings.Join(reasons, ", "))
}
