package manifesttest

import (
	"fmt"
	"maps"
	"path"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

// WithDisplaced returns t with generations of displaced entries, each given by their old paths. A folder that they don't list is made up.
func (t Tree) WithDisplaced(generations ...Tree) Tree {
	const top = "/" + manifest.DisplacedName
	way := Item{Entry: manifest.Entry{Type: manifest.Dir, Mode: 0o700, Partial: true}}
	all := maps.Clone(t)
	all[top] = way.With(func(e *manifest.Entry) { e.Displaced, e.ModTime.Sec = true, 1 })
	for i, generation := range generations {
		for old, item := range generation {
			at := fmt.Sprint(top, "/", i+1, old)
			all[at] = item
			for dir := path.Dir(at); dir != top; dir = path.Dir(dir) {
				if _, listed := all[dir]; !listed {
					all[dir] = way
				}
			}
		}
	}
	return all
}
