// Package domain knows which of a site's nodes may fail together: those in one
// rack, and those on one machine. It does no I/O.
package domain

import (
	"cmp"
	"maps"
	"net"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/format/pack"
)

// Level is a kind of failure domain.
type Level int

// The levels, from the widest.
const (
	Rack Level = iota
	Machine
	levels
)

// least is the fewest domains with which a site can outlast one: its voters need a majority.
const least = 3

func (l Level) String() string { return [...]string{"rack", "machine"}[l] }

// Place is the domains that a node is in.
type Place [levels]string

// Of returns the place of a node. One without a rack has its machine for one.
func Of(rack, addr string) Place {
	host, _, _ := net.SplitHostPort(strings.ToLower(addr))
	return Place{Rack: cmp.Or(rack, host), Machine: host}
}

// Layout is how a site's nodes lie. The zero value is a site with no domains to speak of.
type Layout struct {
	// counted is the levels that have enough domains to spread over, and some with several nodes.
	counted []Level
	// width is the most shards that fit with no more in any domain than every pack can spare.
	width int
}

// LayoutOf returns the layout of a site's nodes.
func LayoutOf(nodes []Place) (l Layout) {
	for level := range levels {
		if sizes := count(nodes, level); len(sizes) >= least && len(sizes) < len(nodes) {
			width := widthOf(sizes)
			l.counted, l.width = append(l.counted, level), min(cmp.Or(l.width, width), width)
		}
	}
	return l
}

func widthOf(sizes map[string]int) (width int) {
	for _, size := range sizes {
		width += min(size, pack.Spares)
	}
	return width
}

func count(nodes []Place, level Level) map[string]int {
	sizes := map[string]int{}
	for _, p := range nodes {
		sizes[p[level]]++
	}
	return sizes
}

// Flat reports whether no level counts.
func (l Layout) Flat() bool { return len(l.counted) == 0 }

// MostData returns the most data shards with which a pack outlasts any one domain.
func (l Layout) MostData() int {
	if l.width == 0 {
		return pack.MaxData
	}
	return l.width - pack.Spares
}

// MostDataOn is l.MostData for a pack that may use only some of the nodes. Below one, no pack on them outlasts any one domain.
func MostDataOn[T any](l Layout, nodes []T, place func(T) Place) int {
	most := l.MostData()
	for _, level := range l.counted {
		sizes := map[string]int{}
		for _, n := range nodes {
			sizes[place(n)[level]]++
		}
		most = min(most, widthOf(sizes)-pack.Spares)
	}
	return most
}

// Outlasts reports whether a pack with so many data shards can be read without any one domain that counts.
func (l Layout) Outlasts(holders []Place, data int) bool {
	for _, level := range l.counted {
		for _, size := range count(holders, level) {
			if len(holders)-size < data {
				return false
			}
		}
	}
	return true
}

// Excess weighs the shards that holders have in some domain beyond two. A fourth weighs more than a
// third, so a pack with three parity shards and the least excess outlasts a domain if one with two would.
func (l Layout) Excess(holders []Place) (excess int) {
	for _, level := range l.counted {
		for _, size := range count(holders, level) {
			beyond := max(size-pack.Spares, 0)
			excess += beyond * beyond
		}
	}
	return excess
}

// Domain returns a node's domain at the widest level that counts, or "" if none does.
func (l Layout) Domain(p Place) string {
	if l.Flat() {
		return ""
	}
	return p[l.counted[0]]
}

// Shares returns how often, from 0 to 1, each of the candidates is among n that Spread chooses from them in random order.
func Shares[T comparable](candidates []T, n int, place func(T) Place) map[T]float64 {
	shares := map[T]float64{}
	var divide func([]T, float64, Level)
	divide = func(among []T, shards float64, level Level) {
		if level == levels || len(among) == 1 {
			for _, c := range among {
				shares[c] = shards / float64(len(among))
			}
			return
		}
		members := map[string][]T{}
		for _, c := range among {
			name := place(c)[level]
			members[name] = append(members[name], c)
		}
		// Each domain gets an equal part, and the larger ones what the smaller have no nodes for.
		domains := slices.SortedFunc(maps.Values(members), func(a, b []T) int { return len(a) - len(b) })
		for i, inside := range domains {
			part := min(shards/float64(len(domains)-i), float64(len(inside)))
			divide(inside, part, level+1)
			shards -= part
		}
	}
	divide(candidates, float64(n), Rack)
	return shares
}

// Alternate returns the nodes in an order in which the domains of the widest level that counts take turns.
func Alternate[T any](l Layout, nodes []T, place func(T) Place) []T {
	if l.Flat() {
		return slices.Clone(nodes)
	}
	turns, seen := make([][]T, len(nodes)), map[string]int{}
	for _, n := range nodes {
		name := l.Domain(place(n))
		turns[seen[name]] = append(turns[seen[name]], n)
		seen[name]++
	}
	return slices.Concat(turns...)
}

// Spread returns up to n of the candidates. Each is the first of those in the rack,
// and then on the machine, that has the fewest so far.
func Spread[T any](candidates []T, n int, place func(T) Place) (chosen []T) {
	candidates = slices.Clone(candidates)
	var taken []Place
	for len(chosen) < n && len(candidates) > 0 {
		best, fewest := 0, [levels]int{n}
		for i := 0; i < len(candidates) && fewest != [levels]int{}; i++ {
			var beside [levels]int
			p := place(candidates[i])
			for _, other := range taken {
				for level := range levels {
					if other[level] == p[level] {
						beside[level]++
					}
				}
			}
			if slices.Compare(beside[:], fewest[:]) < 0 {
				best, fewest = i, beside
			}
		}
		chosen, taken = append(chosen, candidates[best]), append(taken, place(candidates[best]))
		candidates = slices.Delete(candidates, best, best+1)
	}
	return chosen
}
