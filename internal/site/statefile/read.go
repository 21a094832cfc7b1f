package statefile

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Copy is a state that one file holds whole, or several between them.
type Copy struct {
	Stamp
	// Path is that of the file with the stamp.
	Path string
	// Later, if set, is a newer state that some file holds or may hold beyond damage.
	Later *Stamp
	// Faults are the damaged files that were met.
	Faults []error

	parts []part
}

// Newest is NewestOf for the files in some folders.
func Newest(ctx context.Context, fs vfs.FS, dirs []string, secret [32]byte) (*Copy, error) {
	files, unlisted := FilesIn(fs, dirs)
	c, err := NewestOf(ctx, files, secret, Stamp{})
	if c == nil {
		return nil, errors.Join(err, unlisted)
	}
	return c, nil
}

// NewestOf returns the newest state that some files hold. Unless after is zero, it looks only for later states of that lineage. With none
// it returns nil, and why it could not read the files that there are, if any. Unless files are damaged, it reads all of only one.
func NewestOf(ctx context.Context, files []File, secret [32]byte, after Stamp) (*Copy, error) {
	var ends []*End
	var faults []error
	for _, f := range files {
		if e, err := ReadEnd(ctx, f, secret); err != nil {
			faults = append(faults, err)
		} else if ends = append(ends, e); e.Site != ends[0].Site {
			return nil, fmt.Errorf("the disks are of two sites, %s and %s", ends[0].Site, e.Site)
		}
	}
	ends = slices.DeleteFunc(ends, func(e *End) bool { return after.Index > 0 && (e.Lineage != after.Lineage || e.Compare(after) <= 0) })
	slices.SortStableFunc(ends, func(a, b *End) int { return b.Compare(a.Stamp) })
	var best *Copy
	lineages := map[uint64][]*survey{}
	for i := 0; i < len(ends) && (best == nil || best.Compare(ends[0].Stamp) < 0); i++ {
		s, err := surveyOf(ctx, ends[i])
		if ctx.Err() != nil {
			return nil, ctx.Err()
		}
		if err != nil {
			faults = append(faults, err)
		} else if s.damaged {
			faults = append(faults, fmt.Errorf("%s is damaged", s.Path))
		}
		lineages[s.Lineage] = append(lineages[s.Lineage], s)
		if c := assemble(lineages[s.Lineage]); c != nil && (best == nil || c.Compare(best.Stamp) > 0) {
			best = c
		}
	}
	if best == nil {
		return nil, errors.Join(faults...)
	}
	best.Faults = faults
	for _, e := range slices.Backward(ends) {
		claim := e.Stamp
		if e.Torn {
			claim.Index++
		}
		if claim.Compare(best.Stamp) > 0 {
			best.Later = &claim
		}
	}
	return best, nil
}

// Rows calls each with the rows whose keys have a prefix, in order. It holds their changes in memory, and one frame of the base.
func (c *Copy) Rows(ctx context.Context, prefix string, each func(key, value []byte) error) error {
	return c.RowsOf(ctx, []string{prefix}, each)
}

// RowsOf is Rows for any of several prefixes.
func (c *Copy) RowsOf(ctx context.Context, prefixes []string, each func(key, value []byte) error) error {
	wanted := func(key []byte) bool {
		return slices.ContainsFunc(prefixes, func(prefix string) bool { return bytes.HasPrefix(key, []byte(prefix)) })
	}
	for _, p := range c.parts {
		if err := p.rows(ctx, func(key []byte) bool { return wanted(key) && p.holds(key) }, each); err != nil {
			return err
		}
	}
	return nil
}

func (p part) rows(ctx context.Context, wanted func(key []byte) bool, each func(key, value []byte) error) error {
	changed := map[string]Row{}
	for _, write := range p.writes {
		err := write.rows(ctx, wanted, func(r Row) error {
			changed[string(r.Key)] = r
			return nil
		})
		if err != nil {
			return err
		}
	}
	keys := slices.Sorted(maps.Keys(changed))
	// passChanges yields the changed rows before a key, or all with none.
	passChanges := func(before []byte) error {
		for ; len(keys) > 0 && (before == nil || keys[0] < string(before)); keys = keys[1:] {
			if r := changed[keys[0]]; !r.Deleted {
				if err := each(r.Key, r.Value); err != nil {
					return err
				}
			}
		}
		return nil
	}
	err := p.base.rows(ctx, wanted, func(r Row) error {
		if err := passChanges(r.Key); err != nil || len(keys) > 0 && keys[0] == string(r.Key) {
			return err
		}
		return each(r.Key, r.Value)
	})
	if err != nil {
		return err
	}
	return passChanges(nil)
}

func (s span) rows(ctx context.Context, wanted func(key []byte) bool, each func(Row) error) error {
	return s.file.reading(func(file *io.SectionReader) error {
		for at := s.start; at < s.end; {
			f, next, err := s.file.sealer.open(file, at)
			if err = errors.Join(err, ctx.Err()); err != nil {
				return err
			}
			for _, r := range f.Rows {
				if wanted(r.Key) {
					if err := each(r); err != nil {
						return err
					}
				}
			}
			at = next
		}
		return nil
	})
}
