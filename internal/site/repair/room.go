package repair

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
)

// allowance says which room the new shards of a pack may take.
type allowance int

const (
	// freeRoom is all that backups may use.
	freeRoom allowance = iota
	// standInRoom leaves backups the last of it. It is for shards that stand in for those of a
	// node that is away, which take more space than those did and may soon not be needed. It is also for a third spare
	// without which the pack still outlasts any rack or machine.
	standInRoom
	// reserveRoom includes the reserve. It is for shards that are lost, whose space is free or soon will be.
	reserveRoom
)

// allowanceFor returns the room for repairing packs of a shape, of which the given holders stay.
func (s *assessment) allowanceFor(shape packtable.Shape, p plan) allowance {
	away := slices.ContainsFunc(s.members(shape), func(id uint64) bool { return !s.Node(id).Up && !slices.Contains(p.kept, id) })
	switch lost := len(shape.Holders) < shape.Width(); {
	case p.urgency == exposed && (lost || !away || s.blip == 0): // or a commit is waiting for it
		return reserveRoom
	case away || shape.Third && len(p.kept) == shape.Data+pack.Spares && s.wellSpread(shape.Data, p.kept):
		return standInRoom
	case lost && len(p.kept) == len(shape.Holders):
		return reserveRoom
	}
	return freeRoom
}

// affordableSpares returns the most spares, from one to three, that all packs can be given on the nodes that take shards now.
// Repair begins no spare that it could finish only by filling the site: a site with one spare takes the night's
// backups, and a full one doesn't. It leaves the room that is kept for the site's own hosts, and a twentieth for copies.
func (s *assessment) affordableSpares() int {
	nodes := s.Where((*roster.Node).ReportsRoom)
	var room uint64
	for _, n := range nodes {
		size := uint64(n.Report.Space.Used + n.Report.Space.Free)
		room += size - shard.Kept(size) - size/20
	}
	spares := pack.MaxSpares
	for spares > 1 && s.roomFor(spares, len(nodes)) > room {
		spares--
	}
	return spares
}

// roomFor returns the bytes that all packs take on so many nodes, once repair has given them that many spares. It takes no shard from a pack that has more.
func (s *assessment) roomFor(spares, nodes int) (bytes uint64) {
	for _, g := range s.groups {
		data, width := codeOn(g.Shape, spares, nodes)
		bytes += g.Bytes / uint64(data) * uint64(max(width, len(s.holders(g.Shape, func(n *roster.Node) bool { return n != nil && n.ReportsRoom() }))))
	}
	return bytes
}

// codeOn returns how packs of a shape are coded on so many nodes, once they have that many spares.
func codeOn(shape packtable.Shape, spares, nodes int) (data, width int) {
	if shape.Data+min(spares, pack.Spares) > nodes {
		return max(nodes-spares, 1), nodes
	}
	return shape.Data, min(shape.Width(), shape.Data+spares, nodes)
}

// gapsToFill returns for how many of its gaps a pack gets a shard. While nodes are down, stand-ins give it no more spares than are affordable.
func (s *assessment) gapsToFill(shape packtable.Shape, p plan, gaps int) int {
	if p.urgency != exposed && p.allowance != standInRoom || !slices.ContainsFunc(s.Nodes, func(n *roster.Node) bool { return !n.Up }) {
		return gaps
	}
	leaving := s.holders(shape, func(n *roster.Node) bool { return n != nil && n.Up && n.Draining })
	return min(gaps, max(shape.Data+s.affordable()-len(p.kept), len(leaving)))
}

func (a allowance) handling() shard.Handling {
	return shard.Handling{Reserve: a == reserveRoom, StandIn: a == standInRoom, Background: true}
}
