package seed

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/fxamacker/cbor/v2"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/scratch"
)

// oldChunks says where an archive's trailers place each chunk. An export builds on one only once it has read it there.
type oldChunks struct {
	archive *Archive
	db      *scratch.DB
	paths   []string
	warned  map[int]bool
	// lastSound spares the many small chunks of one block a read each.
	lastSound oldFrame
	buf       []byte
}

// oldFrame is a block in a pack, which begins at Start in one of the paths.
type oldFrame struct {
	_     struct{} `cbor:",toarray"`
	Path  int
	Pack  pack.ID
	Start int64
	Frame pack.Range
}

func (o *oldChunks) enter(at Stored, entries []pack.Entry) error {
	if len(o.paths) == 0 || o.paths[len(o.paths)-1] != string(at.Path) {
		o.paths = append(o.paths, string(at.Path))
	}
	for _, e := range entries {
		place, err := cbor.Marshal(oldFrame{Path: len(o.paths) - 1, Pack: at.ID, Start: at.Start, Frame: e.Frame})
		if err == nil {
			err = o.db.Merge(keyOf(e.Name), place, pebble.NoSync)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// sound reports whether some copy of a chunk is as it was sealed.
func (o *oldChunks) sound(ctx context.Context, name chunk.Name) (bool, error) {
	places, value, err := o.db.Get(keyOf(name))
	if errors.Is(err, pebble.ErrNotFound) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer value.Close()
	for len(places) > 0 && ctx.Err() == nil {
		var at oldFrame
		if places, err = cbor.UnmarshalFirst(places, &at); err != nil {
			return false, err
		}
		if at == o.lastSound || o.open(at) == nil {
			o.lastSound = at
			return true, nil
		}
		if !o.warned[at.Path] {
			o.warned[at.Path] = true
			o.archive.warn(fmt.Errorf("%s is damaged; these snapshots do without that part, and check --from names any others that need it", o.paths[at.Path]))
		}
	}
	return false, context.Cause(ctx)
}

func (o *oldChunks) open(at oldFrame) error {
	f, err := os.Open(o.paths[at.Path])
	if err != nil {
		return err
	}
	defer f.Close()
	o.buf = slices.Grow(o.buf[:0], int(at.Frame.Length))[:at.Frame.Length]
	if _, err := f.ReadAt(o.buf, at.Start+int64(at.Frame.Offset)); err != nil {
		return err
	}
	_, err = o.archive.Cipher(at.Pack).Open(o.buf, at.Frame.Offset)
	return err
}
