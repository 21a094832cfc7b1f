package filter

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

// Selection chooses paths of a snapshot. The zero value chooses all.
type Selection struct {
	// Include, unless empty, limits the choice to what it matches.
	Include Patterns
	// Exclude takes away what it matches, with everything below.
	Exclude Patterns
}

// Selector applies a Selection to the paths of a walk. It remembers the folders above
// the last one, so a path costs one step however deep it lies. It is not safe for concurrent use.
type Selector struct {
	*Selection
	skip int
	// way has the root of the patterns, and the folders from there down.
	way []position
}

type position struct {
	path             *manifest.Path
	include, exclude Cursor
}

// Below returns a Selector that matches paths without their first skip names.
func (s *Selection) Below(skip int) *Selector {
	return &Selector{Selection: s, skip: skip, way: []position{{include: s.Include.Root(), exclude: s.Exclude.Root()}}}
}

// Select reports whether a path is chosen, and whether anything below it could be.
func (s *Selector) Select(path *manifest.Path, isFolder bool) (selected, below bool) {
	if s.Include.Empty() && s.Exclude.Empty() {
		return true, true
	}
	at := s.moveTo(path)
	if isFolder {
		at.include, at.exclude = at.include.AsFolder(), at.exclude.AsFolder()
	}
	at.include.markUsed()
	selected = s.Include.Empty() || at.include.Matched()
	below = selected || at.include.MayMatchBelow()
	if at.exclude.Matched() {
		return false, below && at.exclude.CancelledBelow()
	}
	return selected, below
}

func (s *Selector) moveTo(path *manifest.Path) position {
	var missing []*manifest.Path
	level := max(0, path.Depth()-s.skip)
	for ; level > 0 && (level >= len(s.way) || s.way[level].path != path); level-- {
		missing, path = append(missing, path), path.Dir()
	}
	s.way = s.way[:level+1]
	for _, p := range slices.Backward(missing) {
		above := s.way[len(s.way)-1]
		s.way = append(s.way, position{p, above.include.Child(p.Name()), above.exclude.Child(p.Name())})
	}
	return s.way[len(s.way)-1]
}
