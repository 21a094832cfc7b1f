package store

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
)

const (
	// mostSearched is the number of packs beyond which a host whose own can't be listed is taken to use one.
	mostSearched = 4096
	// anyPack stands for that one.
	anyPack packtable.Number = 0
	// sortUsersEvery paces the sorting of a table that an earlier release wrote.
	sortUsersEvery = 250 * time.Millisecond
)

// WeakFor returns the packs without a spare that a host's snapshots may need.
// It returns none if they have more than limit bytes, or if one can't be read.
func (h *Health) WeakFor(r kv.Reader, host string, limit uint64) map[packtable.Number]bool {
	v, weak, bytes := h.roster.View(), map[packtable.Number]bool{}, uint64(0)
	for n := range usedAmong(r, packtable.HostOf(host), h.weakGroups(r, v)) {
		if weak[n] {
			continue
		}
		p := packtable.Get(r, n)
		if p == nil || v.Spares(p) < 0 || bytes+uint64(p.Size) > limit {
			return nil
		}
		weak[n], bytes = true, bytes+uint64(p.Size)
	}
	return weak
}

// usesAny reports whether a host may use a pack of one of the groups.
func usesAny(r kv.Reader, user packtable.Host, groups []packtable.Group) bool {
	return yieldsAny(usedAmong(r, user, groups))
}

// usesShape reports whether a host uses a pack of that shape, or one that depends on such.
func usesShape(r kv.Reader, user packtable.Host, shape packtable.Shape) bool {
	return yieldsAny(searchGroups(r, user, []packtable.Group{{Shape: shape}}))
}

func yieldsAny(packs iter.Seq[packtable.Number]) bool {
	for range packs {
		return true
	}
	return false
}

// usedAmong yields the groups' packs that a host uses, or on which one that it uses depends. Some may come twice.
// It goes through the host's packs or through the groups', whichever are fewer.
func usedAmong(r kv.Reader, user packtable.Host, groups []packtable.Group) iter.Seq[packtable.Number] {
	count := packtable.CountPacks(groups)
	if count == 0 {
		return searchGroups(r, user, nil)
	}
	used := packtable.UsedBy(r, user)
	if used == nil && count > mostSearched {
		return slices.Values([]packtable.Number{anyPack})
	} else if used == nil {
		return searchGroups(r, user, groups)
	}
	var own []packtable.Number
	for n := range used {
		if own = append(own, n); uint64(len(own)) > count {
			return searchGroups(r, user, groups)
		}
	}
	return searchPacks(r, own, groups)
}

func searchGroups(r kv.Reader, user packtable.Host, groups []packtable.Group) iter.Seq[packtable.Number] {
	uses := func(n packtable.Number) bool { return packtable.Uses(r, user, n) }
	return func(yield func(packtable.Number) bool) {
		for _, g := range groups {
			for n := range packtable.WithShape(r, g.Shape, 0) {
				if (uses(n) || slices.ContainsFunc(slices.Collect(packtable.Dependents(r, n)), uses)) && !yield(n) {
					return
				}
			}
		}
	}
}

func searchPacks(r kv.Reader, own []packtable.Number, groups []packtable.Group) iter.Seq[packtable.Number] {
	return func(yield func(packtable.Number) bool) {
		shapes, seen := map[string]bool{}, map[packtable.Number]bool{}
		for _, g := range groups {
			shapes[g.Shape.String()] = true
		}
		var visit func(n packtable.Number) (ended bool)
		visit = func(n packtable.Number) bool {
			if seen[n] {
				return false
			}
			seen[n] = true
			p := packtable.Get(r, n)
			return p != nil && (shapes[p.Shape().String()] && !yield(n) ||
				slices.ContainsFunc(p.Dependencies, func(d packtable.Dependency) bool { return visit(d.Pack) }))
		}
		_ = slices.ContainsFunc(own, visit)
	}
}

// sortUsers has the leader sort the table's users by host, once there are any.
func (tb *Table) sortUsers(ctx context.Context) {
	for sorted := false; !sorted && tb.group.Rest(ctx, sortUsersEvery); {
		var tracking bool
		tb.group.Look(func(r kv.Reader) { sorted, tracking = packtable.UsersSorted(r), packtable.Tracking(r) })
		if tracking && !sorted {
			_, _ = packtable.SortUsers.Propose(ctx, tb.group, &rpc.Empty{}) // or next time
		}
	}
}
