package statefile

import (
	"context"
	"io"
)

// span is some frames in a row.
type span struct {
	file       *End
	start, end int64
}

// run is sound frames of a base. It has every row from its first key to its last, where nil is the very start or end.
type run struct {
	span
	first, last []byte
}

// write is the sound frames of one Append: the last change to each row between two states.
type write struct {
	span
	// from is nil in the first write of a file of release 0.4, which starts from that file's base.
	from *Position
	to   Stamp
}

// survey is what is sound in one file.
type survey struct {
	*End
	runs []run
	// base is nil if nothing says where the base is.
	base    *Position
	writes  []write
	damaged bool
}

func surveyOf(ctx context.Context, e *End) (*survey, error) {
	s := &survey{End: e}
	return s, e.reading(func(file *io.SectionReader) error {
		// before is the frame before this one, and pending the write that it left open. Damage clears both.
		var before *frame
		var pending *write
		for at := int64(0); at < e.length && ctx.Err() == nil; {
			f, next, err := e.sealer.open(file, at)
			if err != nil {
				s.damaged, before, pending, at = true, nil, nil, at+pageSize
				continue
			}
			here, afterBase := span{e, at, next}, before != nil && before.Base
			switch {
			case f.Base:
				s.addToBase(f, here, afterBase)
			case afterBase:
				s.runs[len(s.runs)-1].last, pending = nil, &write{span: here, from: f.From}
			case f.From != nil:
				pending = &write{span: here, from: f.From}
			case before != nil && before.Stamp != nil:
				pending = &write{span: here, from: new(before.Stamp.Position())}
			}
			if f.Stamp != nil && pending != nil {
				pending.end, pending.to = next, *f.Stamp
				s.writes, pending = append(s.writes, *pending), nil
			}
			before, at = &f, next
		}
		return ctx.Err()
	})
}

func (s *survey) addToBase(f frame, here span, continues bool) {
	if !continues {
		r := run{span: here, first: []byte{0xff}} // No key is that high, so an empty frame after damage covers nothing.
		if here.start == 0 {
			r.first = nil
		} else if len(f.Rows) > 0 {
			r.first = f.Rows[0].Key
		}
		s.runs = append(s.runs, r)
	}
	r := &s.runs[len(s.runs)-1]
	if r.end, r.last, s.base = here.end, nil, f.From; len(f.Rows) > 0 && !f.EndsBase {
		r.last = f.Rows[len(f.Rows)-1].Key
	}
}
