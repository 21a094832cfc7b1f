package store

import (
	"slices"

	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
)

// mostWeak is the number of packs without a spare beyond which every host is taken to use one.
const mostWeak = 4096

// SoundFor is Sound for the packs that one host's snapshots use, as of a state:
// a listed snapshot of that host is then whole, and would survive the loss of a node.
func (s *Store) SoundFor(r kv.Reader, host string) bool {
	summary, user := packtable.Summarize(r), packtable.HostOf(host)
	if summary.Unaudited > 0 && (len(packtable.Misses(r)) > 0 || mayHaveLost(r, user)) {
		return false
	}
	weak := uint64(0)
	for _, g := range s.weakGroups(r, summary) {
		weak += g.Packs
		if weak > mostWeak || usesShape(r, user, g.Shape) {
			return false
		}
	}
	return true
}

// usesShape reports whether a host uses a pack of that shape, or one that depends on such.
func usesShape(r kv.Reader, user packtable.Host, shape packtable.Shape) bool {
	for n := range packtable.WithShape(r, shape, 0) {
		if packtable.Uses(r, user, n) {
			return true
		}
		for dependent := range packtable.Dependents(r, n) {
			if packtable.Uses(r, user, dependent) {
				return true
			}
		}
	}
	return false
}

// shapeList is the shapes that the table had when it last regrouped.
type shapeList struct {
	regrouped consensus.Position
	groups    []packtable.Group
}

// weakGroups returns the groups whose packs have no spare on the nodes that are up.
func (s *Store) weakGroups(r kv.Reader, summary packtable.Summary) []packtable.Group {
	shapes := s.shapes.Load()
	if shapes == nil || shapes.regrouped != summary.Regrouped {
		shapes = &shapeList{regrouped: summary.Regrouped, groups: packtable.Groups(r)}
		s.shapes.Store(shapes)
	}
	v := s.Roster.View()
	strong := func(g packtable.Group) bool { return v.ShapeSpares(g.Shape) >= 1 }
	if !slices.ContainsFunc(shapes.groups, func(g packtable.Group) bool { return !strong(g) }) {
		return nil
	}
	return slices.DeleteFunc(packtable.Groups(r), strong) // The counts in the list are old.
}

// Sound reports whether every pack has a spare on the nodes that are up, and no
// damage awaits its audit. Its cost does not grow with the store.
func (s *Store) Sound() (sound bool) {
	s.Group.Look(func(r kv.Reader) {
		summary := packtable.Summarize(r)
		sound = summary.Unaudited == 0 && len(s.weakGroups(r, summary)) == 0
	})
	return sound
}
