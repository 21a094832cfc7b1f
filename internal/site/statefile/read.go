package statefile

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Copy is a state that a file holds whole.
type Copy struct {
	Stamp
	Path string
	// Later, if set, is a newer state that some file holds beyond damage, and none holds whole.
	Later *Stamp

	fs     vfs.FS
	sealer sealer
	// The base ends at base, and the stamp's frame at end.
	base, end int64
}

// Newest returns the newest state that the files in some folders hold whole. With none it returns nil, and why it
// could not read the files that there are, if any. Unless files are damaged, it reads all of only one.
func Newest(ctx context.Context, fs vfs.FS, dirs []string, secret [32]byte) (*Copy, error) {
	return NewestAfter(ctx, fs, dirs, secret, Stamp{})
}

// NewestAfter is Newest among the later states of one lineage, unless after is zero. Of other files it reads only the ends.
func NewestAfter(ctx context.Context, fs vfs.FS, dirs []string, secret [32]byte, after Stamp) (*Copy, error) {
	var claims []*Copy
	var unread error
	for _, dir := range dirs {
		names, err := fs.List(dir)
		unread = errors.Join(unread, err)
		for _, name := range slices.Sorted(slices.Values(names)) {
			if !strings.HasSuffix(name, suffix) {
				continue
			}
			c := &Copy{fs: fs, Path: fs.PathJoin(dir, name)}
			if err := c.reading(func(f vfs.File) error { return c.readLastStamp(ctx, f, secret) }); err != nil {
				unread = errors.Join(unread, err)
			} else if claims = append(claims, c); c.Site != claims[0].Site {
				return nil, fmt.Errorf("the disks are of two sites, %s and %s", claims[0].Site, c.Site)
			}
		}
	}
	claims = slices.DeleteFunc(claims, func(c *Copy) bool { return after.Index > 0 && (c.Lineage != after.Lineage || c.Compare(after) <= 0) })
	if len(claims) == 0 {
		return nil, unread
	}
	slices.SortStableFunc(claims, func(a, b *Copy) int { return b.Compare(a.Stamp) })
	var best *Copy
	latest := claims[0].Stamp
	for _, c := range claims {
		if best != nil && c.Compare(best.Stamp) <= 0 {
			break
		}
		if err := c.reading(func(f vfs.File) error { return c.verify(ctx, f) }); ctx.Err() != nil {
			return nil, ctx.Err()
		} else if err != nil {
			unread = errors.Join(unread, err)
		} else if best == nil || c.Compare(best.Stamp) > 0 {
			best = c
		}
	}
	if best == nil {
		return nil, unread
	}
	if latest.Compare(best.Stamp) > 0 {
		best.Later = &latest
	}
	return best, nil
}

func (c *Copy) reading(read func(vfs.File) error) error {
	f, err := c.fs.Open(c.Path)
	if err != nil {
		return err
	}
	defer f.Close()
	if err := read(f); err != nil {
		return fmt.Errorf("%s: %w", c.Path, err)
	}
	return nil
}

// readLastStamp looks back from the file's end, and takes the first stamp that it can read.
func (c *Copy) readLastStamp(ctx context.Context, file vfs.File, secret [32]byte) error {
	id, _, err := readHeader(file, 0)
	if err != nil {
		return err
	}
	c.sealer = newSealer(secret, id)
	if _, _, err := c.sealer.open(file, 0); err != nil {
		return err
	}
	info, err := file.Stat()
	if err != nil {
		return err
	}
	for at := roundUp(info.Size()) - pageSize; at > 0 && ctx.Err() == nil; at -= pageSize {
		if f, next, err := c.sealer.open(file, at); err == nil && f.Stamp != nil {
			c.Stamp, c.end = *f.Stamp, next
			return nil
		}
	}
	return errors.Join(ctx.Err(), errDamaged)
}

// verify reads the file from its start, and goes back to the last stamp before any damage.
func (c *Copy) verify(ctx context.Context, file vfs.File) error {
	claimed := c.end
	c.end = 0
	for at := int64(0); at < claimed && ctx.Err() == nil; {
		f, next, err := c.sealer.open(file, at)
		switch {
		case err != nil && c.end == 0:
			return err
		case err != nil:
			return nil
		case f.Base:
			c.base = next
		case f.Stamp != nil:
			c.Stamp, c.end = *f.Stamp, next
		}
		at = next
	}
	return nil
}

// Rows calls each with the rows whose keys have a prefix, in order. It holds their changes in memory, and one frame of the base.
func (c *Copy) Rows(ctx context.Context, prefix string, each func(key, value []byte) error) error {
	return c.reading(func(file vfs.File) error {
		changed := map[string]Row{}
		err := c.rowsBetween(ctx, file, c.base, c.end, prefix, func(r Row) error {
			changed[string(r.Key)] = r
			return nil
		})
		if err != nil {
			return err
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
		err = c.rowsBetween(ctx, file, 0, c.base, prefix, func(r Row) error {
			if err := passChanges(r.Key); err != nil || len(keys) > 0 && keys[0] == string(r.Key) {
				return err
			}
			return each(r.Key, r.Value)
		})
		if err != nil {
			return err
		}
		return passChanges(nil)
	})
}

func (c *Copy) rowsBetween(ctx context.Context, file vfs.File, at, end int64, prefix string, each func(Row) error) error {
	for at < end {
		f, next, err := c.sealer.open(file, at)
		if err = errors.Join(err, ctx.Err()); err != nil {
			return err
		}
		for _, r := range f.Rows {
			if bytes.HasPrefix(r.Key, []byte(prefix)) {
				if err := each(r); err != nil {
					return err
				}
			}
		}
		at = next
	}
	return nil
}
