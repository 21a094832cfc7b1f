package restore

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

// Deleted returns the entries of an older snapshot of the same command that were surely deleted before l was made.
// A folder comes before what it holds. It also reports whether those include all that l lacks outside its own sources,
// which is what a wildcard no longer matches.
func (l *Layer) Deleted(ctx context.Context, older *Layer) (gone []manifest.Change, allUnmatched bool, err error) {
	// folder describes one around the entry. lists says that l would have the entry, had it been there.
	type folder struct {
		view  View
		lists bool
	}
	top := manifest.Change{Path: manifest.NewPath("/"), Old: manifest.Root(older.snapshot.Root), New: manifest.Root(l.snapshot.Root)}
	open, allUnmatched := []folder{{}}, true
	err = manifest.Compare(ctx, older.src, l.src, top, nil, func(c manifest.Change) error {
		depth := c.Path.Depth()
		f := open[depth]
		if c.New != nil {
			if depth > 0 {
				f.view = l.Sees(ctx, older, c, f.view)
			}
			f.lists = f.view.Sight == Seen && c.New.Omitted == "" && (l.OnlyLeads(c) || l.HasAllOf(c.New))
		} else if at := c.Path.String(); f.lists && !c.Old.Mount && !l.Names(at) && !l.above[at] {
			gone = append(gone, c)
		} else {
			f.lists, allUnmatched = false, allUnmatched && l.set.covers(c.Path)
		}
		open = append(open[:depth+1], f)
		return nil
	})
	return gone, allUnmatched, err
}
