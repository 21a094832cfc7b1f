package repair

import (
	"context"
	"fmt"
	"slices"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/text"
)

// CheckDrain refuses the drain of a node that is up, if that would fill the nodes that stay.
func (r *Repair) CheckDrain(ctx context.Context, id uint64) error {
	v := r.store.Roster.Refresh(ctx)
	leaver := v.Node(id)
	if leaver == nil || !leaver.Up || leaver.Draining {
		return nil
	}
	nodes, draining := slices.Clone(v.Nodes), *leaver
	draining.Draining = true
	nodes[slices.Index(nodes, leaver)] = &draining
	if s := r.assess(roster.NewView(v.Self, nodes)); s.load[id] > 0 && s.drainLacks() > 0 {
		return rpc.Errorf(rpc.Conflict, "%s can't be drained: %s", leaver.Name, s.noRoomToDrain())
	}
	return nil
}

func (s *assessment) noRoomToDrain() string {
	return fmt.Sprintf("the nodes that stay need about %s more room for the site's data with its parity; first run gc, or add a node or disks",
		text.Bytes(int64(s.drainLacks())))
}

// roomLackedByDrain returns how much more room the nodes that stay need for all packs with two spares, beside what is kept for backups.
// A site that has used that already may still swap nodes, if it gets no fuller. While a node's room is unknown, nothing is known to be lacking.
func (s *assessment) roomLackedByDrain() uint64 {
	staying := s.Where(func(n *roster.Node) bool { return n.Stays() && !n.Diskless })
	if len(staying) <= pack.Spares {
		return 0
	}
	var sizes []uint64
	var fullness []float64
	for _, n := range staying {
		own := uint64(n.Report.Space.Used + n.Report.Space.Free)
		if own == 0 && n.Expected() {
			return 0
		}
		sizes = append(sizes, own)
		fullness = append(fullness, float64(n.Report.Space.Used)/float64(max(own, 1)))
	}
	slices.Sort(fullness)
	var room, oneShardEach uint64 // However large a node is, it holds no more than that.
	for _, g := range s.groups {
		data, _ := codeOn(g.Shape, pack.Spares, len(staying))
		oneShardEach += g.Bytes / uint64(data)
	}
	for _, size := range sizes {
		room += min(max(size-shard.Kept(size), uint64(fullness[len(fullness)/2]*float64(size))), oneShardEach)
	}
	return max(s.roomFor(pack.Spares, len(staying)), room) - room
}

// waitsForRoom reports whether packs of a shape lack nothing, and would move only for a drain that does not fit.
func (s *assessment) waitsForRoom(shape packtable.Shape) bool {
	draining := s.holders(shape, func(n *roster.Node) bool { return n != nil && n.Up && n.Draining })
	return len(draining) > 0 && s.ShapeSpares(shape) >= pack.Spares && s.drainLacks() > 0
}

// DrainWaits reports whether a drain has stopped, because the site has since stored more than fits on the nodes that stay.
func (r *Repair) DrainWaits() bool { return r.assess(r.store.Roster.View()).drainWaits() }

func (s *assessment) drainWaits() bool {
	return slices.ContainsFunc(s.groups, func(g packtable.Group) bool { return s.waitsForRoom(g.Shape) })
}
