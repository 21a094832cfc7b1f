package restore

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

// Lack has the entries of an older snapshot that a newer one of the same command lacks. A folder comes before what it holds.
type Lack struct {
	// Deleted were surely gone by then. Unsure may have been left out.
	Deleted, Unsure []manifest.Change
	// Unseen says that some of Unsure lie where the newer one has not looked: outside its sources, or on a disk that it missed.
	Unseen bool
}

// Lacks compares l with an older snapshot of the same command.
func (l *Layer) Lacks(ctx context.Context, older *Layer) (lack Lack, err error) {
	// folder describes one around the entry. lists says that l would have the entry, had it been there.
	type folder struct {
		view  View
		lists bool
	}
	top := manifest.Change{Path: manifest.NewPath("/"), Old: manifest.Root(older.snapshot.Root), New: manifest.Root(l.snapshot.Root)}
	open := []folder{{}}
	// A source that l lacks has gone from the host only if the same wildcards would have matched it.
	wouldMatch := l.snapshot.Wording() == older.snapshot.Wording() && l.snapshot.HasSources(l.sources)
	err = manifest.Compare(ctx, older.src, l.src, top, nil, func(c manifest.Change) error {
		depth := c.Path.Depth()
		f := open[depth]
		if c.New != nil {
			if depth > 0 {
				f.view = l.Sees(ctx, older, c, f.view)
			}
			f.lists = f.view.Sight == Seen && c.New.Omitted == "" && (wouldMatch && l.OnlyLeads(c) || l.HasAllOf(c.New))
		} else if at := c.Path.String(); f.lists && !c.Old.Mount && !l.Names(at) && !l.above[at] {
			lack.Deleted = append(lack.Deleted, c)
		} else {
			f.lists, lack.Unsure = false, append(lack.Unsure, c)
			lack.Unseen = lack.Unseen || !l.set.covers(c.Path) || f.view.Sight != Seen
		}
		open = append(open[:depth+1], f)
		return nil
	})
	return lack, err
}
