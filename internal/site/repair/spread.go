package repair

import (
	"fmt"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/domain"
	"github.com/meshvault/meshvault/internal/site/index/partition"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
)

// excess is domain.Layout.Excess for a pack on some nodes.
func (s *assessment) excess(holders []uint64, more ...uint64) int {
	if s.Layout.Flat() {
		return 0
	}
	return s.Layout.Excess(s.places(slices.Concat(holders, more)))
}

func (s *assessment) places(holders []uint64) (places []domain.Place) {
	for _, id := range holders {
		places = append(places, s.Node(id).Place())
	}
	return places
}

// wellSpread is domain.Layout.Outlasts for a pack on its holders and some targets.
func (s *assessment) wellSpread(data int, holders []uint64, targets ...*roster.Node) bool {
	if s.Layout.Flat() {
		return true
	}
	places := s.places(holders)
	for _, n := range targets {
		places = append(places, n.Place())
	}
	return s.Layout.Outlasts(places, data)
}

// leastCrowding returns those of the nodes that add the least excess to holders, in their order.
func (s *assessment) leastCrowding(holders []uint64, nodes []*roster.Node) (best []*roster.Node) {
	var least int
	for _, n := range nodes {
		switch excess := s.excess(holders, n.ID); {
		case best == nil || excess < least:
			best, least = []*roster.Node{n}, excess
		case excess == least:
			best = append(best, n)
		}
	}
	return best
}

// unbunch moves one shard out of a rack or machine that has too many, if another has room.
// That can wait only if the pack would outlast them all the same.
func (s *assessment) unbunch(p plan, free []*roster.Node) (plan, bool) {
	excess := s.excess(p.kept)
	for i := 0; i < len(p.kept) && excess > 0; i++ {
		others := slices.Delete(slices.Clone(p.kept), i, i+1)
		if targets := s.leastCrowding(others, free); len(targets) > 0 && s.excess(others, targets[0].ID) < excess {
			if s.wellSpread(p.data, p.kept) {
				p.urgency = bunched
			}
			p.kept, p.targets = others, targets[:1]
			return p, true
		}
	}
	return p, false
}

// fatal returns the domains of a level that the site can't do without: some pack, or part of
// the index, or the voters' majority would go with them. shared says that any has several nodes.
func (s *assessment) fatal(level domain.Level) (fatal []string, shared bool) {
	members := map[string][]*roster.Node{}
	for _, n := range s.Nodes {
		if name := n.Place()[level]; level != domain.Rack || n.Rack != "" {
			members[name] = append(members[name], n)
			shared = shared || len(members[name]) > 1
		}
	}
	if !shared {
		return nil, false
	}
	for name, lost := range members {
		if !s.outlasts(lost) {
			fatal = append(fatal, name)
		}
	}
	slices.Sort(fatal)
	return fatal, true
}

func (s *assessment) outlasts(lost []*roster.Node) bool {
	left := func(n *roster.Node) bool { return n.Counts(0) && !slices.Contains(lost, n) }
	var indexed partition.Set
	votes := 0
	for _, n := range s.Nodes {
		if left(n) {
			indexed = indexed.Union(n.Report.Whole)
		}
		if n.Voter && left(n) {
			votes++
		} else if n.Voter {
			votes--
		}
	}
	return votes > 0 && indexed.Len() == partition.Count &&
		!slices.ContainsFunc(s.groups, func(g packtable.Group) bool { return len(s.holders(g.Shape, left)) < g.Shape.Data })
}

// survives says in plain words what the site can lose now.
func (s *assessment) survives(spares int) string {
	text := [pack.Spares + 1]string{
		"Data may be lost with the next node or disk.",
		"No data is lost with any one node or disk.",
		"No data is lost with any two nodes or disks.",
	}[max(spares, 0)]
	for _, level := range []domain.Level{domain.Rack, domain.Machine} {
		switch fatal, shared := s.fatal(level); {
		case !shared:
		case len(fatal) == 0:
			text += fmt.Sprintf(" The site survives the loss of any one %s.", level)
		default:
			text += fmt.Sprintf(" The site does NOT survive the loss of %s %s.", level, strings.Join(fatal, " or "))
		}
	}
	return text
}
