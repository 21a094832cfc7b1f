package stripe

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/domain"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
)

// Place chooses a code and a node for each shard, or nil where there are too
// few. It passes over the nodes in refused. The ring that it scatters over is all
// members, so that one that is away changes only the shapes that it was in.
func (s *Stripes) Place(v *roster.View, size uint32, reserve bool, refused map[uint64]error) (pack.Code, []*roster.Node, error) {
	room := RoomFor(v, size, reserve)
	room.Now = slices.DeleteFunc(room.Now, func(n *roster.Node) bool { return refused[n.ID] != nil })
	if brisk := room.Sparing(func(n *roster.Node) bool { return s.stalled.Has(n.ID) }); len(brisk.Now) >= 2 {
		room = brisk
	}
	code := pack.Code{Size: size, Data: room.Data(packtable.MostData(size))}
	// A node that is away, has no disk or is overrun will get its shard later. One that is full of shards
	// will not, so the pack would keep one spare, or stay in one rack, for good.
	full := v.Where(func(n *roster.Node) bool {
		return !reserve && lacksRoom(n, room.Shard, false) && !n.Report.Space.Overrun && n.Report.Space.Free < shard.FileSize(room.Shard)
	})
	if code.Data < 1 && slices.ContainsFunc(v.Nodes, func(n *roster.Node) bool { return !n.Up && s.group.Impaired(n.Member) != "" }) {
		return code, nil, rpc.Errorf(rpc.Unavailable, "the site needs an impaired node, which has yet to return")
	}
	if code.Data < 1 {
		return code, nil, noRoom(v, room, refused, nil)
	}
	if len(full) > 0 && !room.suffices() {
		return code, nil, noRoom(v, room, refused, full)
	}
	// With a rack's nodes side by side, the one at its edge would come first from most starts, and fill first.
	ring, first := domain.Alternate(v.Layout, v.Nodes, (*roster.Node).Place), rand.IntN(len(v.Nodes))
	var quick, slow []*roster.Node
	for _, distance := range scatter(len(v.Nodes)) {
		switch n := ring[(first+distance)%len(ring)]; {
		case !slices.Contains(room.Now, n):
		case s.slowWriters.Has(n.ID):
			slow = append(slow, n)
		default:
			quick = append(quick, n)
		}
	}
	nodes := make([]*roster.Node, pack.Width(code.Data, room.Third()))
	placed := copy(nodes, domain.Spread(append(quick, slow...), len(nodes), (*roster.Node).Place))
	// A full data folder stops a site from growing its index. Where the others let it go on, the pack must not lack a spare for that.
	copy(nodes[placed:], v.Where(func(n *roster.Node) bool {
		return n.ReportsRoom() && refused[n.ID] == nil && !n.Takes(room.Shard, reserve) && n.Report.Space.Fits(room.Shard, reserve)
	}))
	return code, nodes, nil
}

// ErrNoDisks tells a site that LacksDisks from one that is full. Both refuse with rpc.Full.
var ErrNoDisks = errors.New("too few of the site's nodes have a working disk")

// LacksDisks reports whether so many nodes have no working disk that no amount of free space would help.
func LacksDisks(v *roster.View) bool {
	failed := func(n *roster.Node) bool { return n.Up && !n.Draining && n.Report.Space.Failure != "" }
	return len(v.Where((*roster.Node).ReportsRoom)) < 2 && slices.ContainsFunc(v.Nodes, failed)
}

// noRoom explains why too few nodes take data. It names those in full even if they are away.
func noRoom(v *roster.View, room Room, refused map[uint64]error, full []*roster.Node) error {
	var reasons, folders []string
	for _, n := range v.Nodes {
		switch {
		case slices.Contains(full, n):
			reasons = append(reasons, n.Name+" is full")
		case slices.Contains(room.Now, n) || n.Draining || !n.Up || n.Report.Booted == 0:
		case n.Report.Space.Failure != "":
			reasons = append(reasons, n.Name+" has a failing disk ("+n.Report.Space.Failure+")")
		case n.Report.Space.Folder.Full():
			folders = append(folders, n.Name)
		case refused[n.ID] != nil:
			reasons = append(reasons, refused[n.ID].Error())
		default:
			reasons = append(reasons, n.Name+" is full")
		}
	}
	if len(folders) > 0 {
		reasons = append(reasons, "the data folder is full on "+strings.Join(folders, ", "))
		return rpc.Errorf(rpc.Full, "the site takes no more data: %s; free some space there, or move the folders to larger file systems", strings.Join(reasons, ", "))
	}
	if len(reasons) == 0 {
		return rpc.Errorf(rpc.Unavailable, "fewer than two of the site's nodes are up, so nothing can be stored safely")
	}
	if LacksDisks(v) { // The code sends a host on to another site.
		return rpc.Errorf(rpc.Full, "%w: %s; bring the disks back, or replace them", ErrNoDisks, strings.Join(reasons, ", "))
	}
	return rpc.Errorf(rpc.Full, "the site has no room for more data: %s; add or replace nodes, or raise capacity in node.toml if that is the limit; "+
		"gc frees what interrupted backups left, but a forgotten snapshot only after every site's trash period", strings.Join(reasons, ", "))
}
