package restore

import (
	"strings"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

// sourceSet holds the paths that were backed up.
type sourceSet struct {
	paths map[string]bool
	// depth is that of the deepest, below which no path need be written out.
	depth int
}

func newSourceSet(paths []string) sourceSet {
	s := sourceSet{paths: map[string]bool{}}
	for _, path := range paths {
		s.paths[path], s.depth = true, max(s.depth, strings.Count(path, "/"))
	}
	return s
}

func (s sourceSet) has(path *manifest.Path) bool {
	return path.Depth() <= s.depth && s.paths[path.String()]
}

// covers reports whether path is a source, or lies inside one.
func (s sourceSet) covers(path *manifest.Path) bool {
	for ; path != nil; path = path.Dir() {
		if s.has(path) {
			return true
		}
	}
	return false
}

// leadsTo reports whether path lies above a source, and is in none.
func (s sourceSet) leadsTo(path *manifest.Path) bool {
	return path.Depth() < s.depth && !s.covers(path)
}

func isAtOrBelow(path, dir string) bool {
	return strings.HasPrefix(path+"/", strings.TrimSuffix(dir, "/")+"/")
}
