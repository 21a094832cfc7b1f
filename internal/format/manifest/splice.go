package manifest

import (
	"context"
	"iter"
	"sort"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// Splice replaces the bytes of a file from one offset up to another by extents of any total size.
// One that ends at the file's end can shorten or lengthen the file.
type Splice struct {
	// From and To are offsets in the old file. Each lies between two extents or in a hole.
	From, To uint64
	// With yields the new extents when their turn comes. It is nil if there are none.
	With iter.Seq2[Extent, error]
}

// EditFile returns the Content that a file has after the splices, which must be in order and must not overlap.
//
// The result is what a FileBuilder makes of the edited list, at the cost that EditDir has. It holds no list of extents.
func EditFile(ctx context.Context, src chunk.Source, old Content, splices []Splice, emit Emit) (Content, error) {
	end := uint64(0)
	for _, s := range splices {
		if s.From < end || s.To < s.From || s.To > old.Size {
			return Content{}, invalidf("a splice from %d to %d is out of order, or outside a file of %d bytes", s.From, s.To, old.Size)
		}
		end = s.To
	}
	f := &fileEdit{b: NewFileBuilder(nil, emit), splices: splices}
	f.b.head = old.Head // It stays if the first node is kept.
	var err error
	if old.Tree.IsZero() {
		err = f.leaf(&node{extents: old.Extents}, placed{final: true})
	} else {
		err = rewrite(ctx, src, (&Entry{Type: File, Content: old}).top(), &f.b.tree, f)
	}
	if err != nil {
		return Content{}, err
	}
	return f.b.Finish()
}

type fileEdit struct {
	b       *FileBuilder
	splices []Splice
	// applied counts the splices whose extents have been added.
	applied int
	// offset is how much of the old file has been copied or replaced.
	offset uint64
}

func (f *fileEdit) done() bool { return f.applied == len(f.splices) }

func (f *fileEdit) flush() (bool, error) {
	err := f.b.endHole()
	return len(f.b.inline) == 0, err
}

// touches counts a splice that only adjoins the node, since a hole on either side of its edge may have to merge.
func (f *fileEdit) touches(c, _ placed) bool {
	s, ok := f.reaching(c.offset)
	return ok && s.From <= c.offset+c.Size
}

func (f *fileEdit) drops(c placed) bool {
	s, ok := f.reaching(c.offset + c.Size)
	return ok && s.From <= c.offset && !c.final
}

// reaching returns the first splice that ends at offset or later.
func (f *fileEdit) reaching(offset uint64) (Splice, bool) {
	i := sort.Search(len(f.splices), func(i int) bool { return f.splices[i].To >= offset })
	if i == len(f.splices) {
		return Splice{}, false
	}
	return f.splices[i], true
}

func (f *fileEdit) leaf(n *node, at placed) error {
	end := at.offset
	f.offset = max(f.offset, end)
	for _, x := range n.extents {
		end += x.Size
		for !f.done() && f.splices[f.applied].From < end {
			if err := f.copy(x, f.splices[f.applied].From); err != nil {
				return err
			}
			if err := f.apply(); err != nil {
				return err
			}
		}
		if err := f.copy(x, end); err != nil {
			return err
		}
	}
	for at.final && !f.done() {
		if err := f.apply(); err != nil {
			return err
		}
	}
	return nil
}

// copy adds the old bytes up to an offset, which all lie in x.
func (f *fileEdit) copy(x Extent, to uint64) error {
	if to <= f.offset {
		return nil
	}
	if !x.Hole() && to-f.offset != x.Size {
		return invalidf("a splice leaves only bytes %d to %d of a chunk", f.offset, to)
	}
	x.Size, f.offset = to-f.offset, to
	return f.b.Add(x)
}

// apply adds the extents of the next splice.
func (f *fileEdit) apply() error {
	s := f.splices[f.applied]
	f.applied, f.offset = f.applied+1, max(f.offset, s.To)
	if s.With == nil {
		return nil
	}
	for x, err := range s.With {
		if err == nil {
			err = f.b.Add(x)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
