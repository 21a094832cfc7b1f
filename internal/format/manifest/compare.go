package manifest

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// Change is a path at which two trees differ. The side that lacks it is nil.
type Change struct {
	Path     *Path
	Old, New *Entry
}

// Compare visits, depth first and in order of name, every entry that differs in
// any way at or below top. That includes each directory above a difference,
// and everything inside one that was added or removed. It looks only inside the
// directories that into accepts, or all if into is nil.
// Where Diff finds chunks, Compare finds paths; it reads no lists of extents.
// A folder of displaced entries below top counts as absent, since the host did not have it.
//
// It asks oldSrc only for nodes of the old tree, and newSrc only for the new one's.
func Compare(ctx context.Context, oldSrc, newSrc chunk.Source, top Change, into func(dir *Path) bool, visit func(Change) error) error {
	return CompareAll(ctx, oldSrc, newSrc, top, into, func(c Change) error {
		if c.Path != top.Path && c.IsOfDisplaced() {
			return nil
		}
		return visit(c)
	})
}

// IsOfDisplaced reports whether c is about a folder of displaced entries.
func (c Change) IsOfDisplaced() bool { return isDisplaced(c.Old) || isDisplaced(c.New) }

func isDisplaced(e *Entry) bool { return e != nil && e.Displaced }

// CompareAll is Compare, but also visits a folder of displaced entries that has changed. It does not look inside that.
func CompareAll(ctx context.Context, oldSrc, newSrc chunk.Source, top Change, into func(dir *Path) bool, visit func(Change) error) error {
	c := &comparison{sources: [2]chunk.Source{oldSrc, newSrc}, side: map[chunk.Name]int{}, into: into}
	return traverse(ctx, c, stretch{comparison: c}.entries(nil, top), visit)
}

type comparison struct {
	sources [2]chunk.Source
	// side says which of the sources has a node.
	side map[chunk.Name]int
	into func(dir *Path) bool
}

// Get asks both sources at once.
func (c *comparison) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	var wanted [2][]chunk.Name
	var got [2][][]byte
	for _, name := range names {
		wanted[c.side[name]] = append(wanted[c.side[name]], name)
	}
	group, ctx := errgroup.WithContext(ctx)
	for side, src := range c.sources {
		group.Go(func() (err error) {
			if len(wanted[side]) > 0 {
				got[side], err = src.Get(ctx, wanted[side])
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	data := make([][]byte, len(names))
	for i, name := range names {
		side := c.side[name]
		data[i], got[side] = got[side][0], got[side][1:]
	}
	return data, nil
}

// entries appends the steps for a name in s.
func (s stretch) entries(steps []step[Change], c Change) []step[Change] {
	sameData := c.Old != nil && c.New != nil && c.Old.SameData(c.New)
	if sameData && c.Old.SameMetadata(c.New) && c.Old.Omitted == c.New.Omitted && c.Old.Carried.equal(c.New.Carried) {
		return steps
	}
	steps = append(steps, step[Change]{result: c})
	if was, now := dirParts(c.Old), dirParts(c.New); !sameData && len(was)+len(now) > 0 && (s.into == nil || s.into(c.Path)) {
		steps = append(steps, stretch{comparison: s.comparison, path: c.Path, depth: s.depth + 1}.comparing(was, now))
	}
	return steps
}

// keeping returns c with only those sides that are folders of displaced entries, or only those that are not.
func (c Change) keeping(displaced bool) Change {
	if isDisplaced(c.Old) != displaced {
		c.Old = nil
	}
	if isDisplaced(c.New) != displaced {
		c.New = nil
	}
	return c
}

func dirParts(e *Entry) []part {
	if e == nil || e.Type != Dir {
		return nil
	}
	return e.parts()
}

// stretch is the names of one directory from one up to another, which is
// excluded, or empty for no limit.
type stretch struct {
	*comparison
	path     *Path
	depth    int
	from, to string
}

func (s stretch) overlaps(first, last string) bool {
	return last >= s.from && (s.to == "" || first < s.to)
}

func (s stretch) comparing(was, now []part) step[Change] {
	for side, run := range [][]part{was, now} {
		for _, p := range run {
			s.side[p.Name] = side
		}
	}
	return step[Change]{task: &task[Change]{need: unloaded(was, now), large: countLarge(was, now), run: func(data [][]byte) (steps []step[Change], _ error) {
		if s.depth > MaxDepth+1 {
			return nil, errTooDeep()
		}
		strict := func(_ part, err error) error { return err }
		was, data, err := loadParts(was, data, strict)
		if err != nil {
			return nil, err
		}
		now, _, err := loadParts(now, data, strict)
		if err != nil {
			return nil, err
		}
		if height(was, now) > 0 {
			return s.split(descend(was, now)), nil
		}
		outside := func(e *Entry) bool { return !s.overlaps(e.Name, e.Name) }
		for old, e := range joinByName(slices.DeleteFunc(entriesOf(was), outside), slices.DeleteFunc(entriesOf(now), outside)) {
			named := e
			if e == nil {
				named = old
			}
			c := Change{s.path.Child(named.Name), old, e}
			if c.IsOfDisplaced() {
				steps = append(steps, step[Change]{result: c.keeping(true)})
				if c = c.keeping(false); c.Old == nil && c.New == nil {
					continue
				}
			}
			steps = s.entries(steps, c)
		}
		return steps, nil
	}}}
}

// split cuts s so that each piece has about a window of nodes, both sides counted.
func (s stretch) split(was, now []part) (steps []step[Change]) {
	var starts []string
	for _, p := range slices.Concat(was, now) {
		if p.first > s.from && s.overlaps(p.first, p.first) {
			starts = append(starts, p.first)
		}
	}
	slices.Sort(starts)
	piece, window := s, windowFor(was, now)
	for i := window; ; i += window {
		piece.to = s.to
		if i < len(starts) {
			piece.to = starts[i]
		}
		steps = append(steps, piece.comparing(piece.within(was), piece.within(now)))
		if i >= len(starts) {
			return steps
		}
		piece.from = piece.to
	}
}

func (s stretch) within(run []part) (inside []part) {
	for _, p := range run {
		if s.overlaps(p.first, p.last) {
			inside = append(inside, p)
		}
	}
	return inside
}
