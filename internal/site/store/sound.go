package store

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
)

// SoundFor is Sound for the packs that one host's snapshots use, as of a state:
// a listed snapshot of that host is then whole, and would survive the loss of a node.
func (h *Health) SoundFor(r kv.Reader, host string) bool {
	summary, user := packtable.Summarize(r), packtable.HostOf(host)
	if summary.Unaudited > 0 && (len(packtable.Misses(r)) > 0 || mayHaveLost(r, user)) {
		return false
	}
	return !usesAny(r, user, h.weakGroups(r, h.roster.View()))
}

// HaveSpares reports whether some packs, and all that a host uses unless that is "", have a spare on the nodes that are up in v.
func (h *Health) HaveSpares(r kv.Reader, v *roster.View, host string, packs []packtable.Number) bool {
	weak := h.weakGroups(r, v)
	if len(weak) == 0 {
		return true
	}
	l := located{packs: map[packtable.Number]*packtable.Pack{}}
	for _, n := range packs {
		l.load(r, n)
	}
	for _, p := range l.packs {
		if p != nil && v.Spares(p) < 1 {
			return false
		}
	}
	return host == "" || !usesAny(r, packtable.HostOf(host), weak)
}

// ReadableFor reports whether enough nodes and disks are there to read every pack that a host's snapshots use.
func (h *Health) ReadableFor(ctx context.Context, host string) (readable bool) {
	judge := func(v *roster.View) bool {
		h.group.Look(func(r kv.Reader) {
			readable = !usesAny(r, packtable.HostOf(host), h.unreadableGroups(r, v))
		})
		return readable
	}
	return judge(h.roster.View()) || judge(h.Steady(ctx, judge))
}

// shortRepair is the bytes of packs that a site repairs in about a second.
const shortRepair = 4 * PackSize

// LongRepairFor reports whether a host uses packs without a spare, while the site has more of those than it can repair in a moment.
func (h *Health) LongRepairFor(ctx context.Context, host string) (long bool) {
	judge := func(v *roster.View) bool {
		h.group.Look(func(r kv.Reader) {
			weak, bytes := h.weakGroups(r, v), uint64(0)
			for _, g := range weak {
				bytes += g.Bytes
			}
			long = bytes > shortRepair && usesAny(r, packtable.HostOf(host), weak)
		})
		return long
	}
	return judge(h.roster.View()) && judge(h.Steady(ctx, func(v *roster.View) bool { return !judge(v) }))
}

// Readable reports whether enough nodes and disks are there to read every pack, and no
// damage awaits its audit. Otherwise the site may list snapshots that it has lost.
func (h *Health) Readable() (readable bool) {
	v := h.roster.View()
	h.group.Look(func(r kv.Reader) {
		readable = packtable.Summarize(r).Unaudited == 0 && len(h.unreadableGroups(r, v)) == 0
	})
	return readable
}

// unreadableGroups returns the groups that have too few good shards on the nodes that are up.
func (h *Health) unreadableGroups(r kv.Reader, v *roster.View) []packtable.Group {
	return slices.DeleteFunc(h.weakGroups(r, v), func(g packtable.Group) bool {
		down := slices.DeleteFunc(slices.Clone(g.Shape.Holders), func(id uint64) bool { return v.Node(id) != nil && v.Node(id).Up })
		return len(g.Shape.Holders)-len(down) >= g.Shape.Data
	})
}

// shapeList is the shapes that the table had when it last regrouped.
type shapeList struct {
	regrouped consensus.Position
	groups    []packtable.Group
}

// weakGroups returns the groups whose packs have no spare on the nodes that are up.
func (h *Health) weakGroups(r kv.Reader, v *roster.View) []packtable.Group {
	return h.groupsBelow(r, v, 1)
}

// groupsBelow returns those whose packs have fewer than so many.
func (h *Health) groupsBelow(r kv.Reader, v *roster.View, spares int) []packtable.Group {
	shapes, summary := h.shapes.Load(), packtable.Summarize(r)
	if shapes == nil || shapes.regrouped != summary.Regrouped {
		shapes = &shapeList{regrouped: summary.Regrouped, groups: packtable.Groups(r)}
		h.shapes.Store(shapes)
	}
	strong := func(g packtable.Group) bool { return v.ShapeSpares(g.Shape) >= spares }
	if !slices.ContainsFunc(shapes.groups, func(g packtable.Group) bool { return !strong(g) }) {
		return nil
	}
	return slices.DeleteFunc(packtable.Groups(r), strong) // The counts in the list are old.
}

// Sound reports whether every pack has a spare on the nodes that are up, and no
// damage awaits its audit. Its cost does not grow with the store.
func (h *Health) Sound() (sound bool) {
	h.group.Look(func(r kv.Reader) {
		summary := packtable.Summarize(r)
		sound = summary.Unaudited == 0 && len(h.weakGroups(r, h.roster.View())) == 0
	})
	return sound
}

// AllDurable reports whether each of the packs is Durable in a state.
func (h *Health) AllDurable(r kv.Reader, packs []packtable.Number) bool {
	v, l := h.roster.View(), located{packs: map[packtable.Number]*packtable.Pack{}}
	return !slices.ContainsFunc(packs, func(n packtable.Number) bool { return stateOf(v, l.load(r, n), l.packs) != Durable })
}
