package browse

import (
	"context"
	"errors"
	"maps"
	"path"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/filter"
)

// maxKept bounds the matches that a Finder remembers, to about 40 MB, and
// maxKeptText their paths and attributes.
const (
	maxKept     = 1 << 16
	maxKeptText = 32 << 20
)

var errTooMany = errors.New("too many matches to remember")

// Match is an entry and its path.
type Match struct {
	Path string
	*manifest.Entry
}

// Finder searches one snapshot after another. It reads only where each differs
// from the one before, so a dataset's history costs little more than one night.
// Once it has met more matches than it can remember, it reads each one whole.
type Finder struct {
	Filter filter.Selection

	// matches are those in root, the last tree searched, which src holds.
	root    *manifest.Entry
	src     chunk.Source
	matches map[string]*manifest.Entry
	// text counts the bytes of their paths and attributes.
	text    int
	swamped bool
	// carried has the marks of that tree's folders, by path.
	carried map[string]*manifest.Carry
	// displaced is that tree's folder of displaced entries, or nil.
	displaced *manifest.Entry
}

// Search visits what the filter selects in a tree, in the order of manifest.Walk. Then it visits the displaced
// entries that the filter selects by their old paths, and gives each the path that it has in the tree.
func (f *Finder) Search(ctx context.Context, src chunk.Source, tree chunk.Name, visit func(Match) error) error {
	if err := f.search(ctx, src, manifest.Root(tree), visit); err != nil || f.displaced == nil {
		return err
	}
	for generation, err := range manifest.Entries(ctx, src, f.displaced.Tree) {
		if err != nil {
			return err
		}
		once := &Finder{Filter: f.Filter, swamped: true}
		if err := once.search(ctx, src, generation, func(m Match) error {
			if m.IsMadeUp() {
				return nil
			}
			m.Path = "/" + f.displaced.Name + "/" + generation.Name + m.Path
			return visit(m)
		}); err != nil {
			return err
		}
	}
	return nil
}

func (f *Finder) search(ctx context.Context, src chunk.Source, root *manifest.Entry, visit func(Match) error) error {
	if !f.swamped {
		err := f.update(ctx, src, root)
		if f.swamped = errors.Is(err, errTooMany); !f.swamped {
			for _, path := range slices.SortedFunc(maps.Keys(f.matches), walkOrder) {
				if err == nil {
					err = visit(f.match(path, f.matches[path]))
				}
			}
			return err
		}
	}
	return f.compare(ctx, src, root, func(path *manifest.Path, match *manifest.Entry) error {
		if match == nil {
			return nil
		}
		return visit(f.match(path.String(), match))
	})
}

// match gives an entry the mark of the nearest carried folder above it.
func (f *Finder) match(at string, e *manifest.Entry) Match {
	for dir := at; len(f.carried) > 0 && dir != "/"; dir = path.Dir(dir) {
		e = e.Under(f.carried[dir])
	}
	return Match{at, e}
}

// update makes f.matches those of root. After a failure there are none.
func (f *Finder) update(ctx context.Context, src chunk.Source, root *manifest.Entry) error {
	if f.root == nil {
		f.matches, f.text = map[string]*manifest.Entry{}, 0
	}
	err := f.compare(ctx, src, root, func(at *manifest.Path, match *manifest.Entry) error {
		if match == nil && len(f.matches) == 0 {
			return nil
		}
		path := at.String()
		if old := f.matches[path]; old != nil {
			f.text -= len(path) + old.XattrSize()
			delete(f.matches, path)
		}
		if match != nil {
			f.text += len(path) + match.XattrSize()
			f.matches[path] = new(*match) // a copy, so as not to keep its whole node alive
		}
		if len(f.matches) > maxKept || f.text > maxKeptText {
			return errTooMany
		}
		return nil
	})
	f.root, f.src = root, src
	if err != nil {
		f.root, f.matches = nil, nil
	}
	return err
}

// compare visits each path at which root differs from f.root, with its new entry if that matches.
func (f *Finder) compare(ctx context.Context, src chunk.Source, root *manifest.Entry, visit func(*manifest.Path, *manifest.Entry) error) error {
	if f.root == nil {
		f.carried, f.displaced = map[string]*manifest.Carry{}, nil
	}
	selector := f.Filter.Below(0)
	mayMatch := func(dir *manifest.Path) bool {
		_, below := selector.Select(dir, true)
		return below
	}
	return manifest.CompareAll(ctx, f.src, src, manifest.Change{Path: manifest.NewPath("/"), Old: f.root, New: root}, mayMatch, func(c manifest.Change) error {
		if c.IsOfDisplaced() {
			if c.New != nil || f.displaced != nil && f.displaced.Name == c.Old.Name {
				f.displaced = c.New
			}
			return nil
		}
		if c.New != nil && c.New.Carried != nil && c.New.Type == manifest.Dir {
			f.carried[c.Path.String()] = c.New.Carried
		} else if c.Old != nil && c.Old.Carried != nil {
			delete(f.carried, c.Path.String())
		}
		if selected, _ := selector.Select(c.Path, c.New != nil && c.New.Type == manifest.Dir); !selected || c.New == root {
			return visit(c.Path, nil)
		}
		return visit(c.Path, c.New)
	})
}

// walkOrder compares paths name by name: a slash comes before any other byte.
func walkOrder(a, b string) int {
	i := 0
	for i < min(len(a), len(b)) && a[i] == b[i] {
		i++
	}
	switch {
	case i == len(a) || i == len(b):
		return len(a) - len(b)
	case a[i] == '/':
		return -1
	case b[i] == '/':
		return 1
	}
	return int(a[i]) - int(b[i])
}
