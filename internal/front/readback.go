package front

import (
	"context"
	"errors"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/store"
)

// A snapshot of at most this size is read before it is confirmed.
const readBackBytes, readBackFiles = 32 << 20, 4096

var errTooLarge = errors.New("the snapshot is too large to read back")

// readBack reads a small snapshot whole, which finds even the damage that came to a
// disk without a write. The silent rot of larger ones is left to parity and the
// scrub: a site can't read all that it holds every night.
//
// Unless lastOld is zero it leaves out the later packs. Whatever went into those, also the bases of patches, was read just now.
func (f *front) readBack(ctx context.Context, s record.Snapshot, lastOld packtable.Number) {
	if s.Bytes > readBackBytes || s.Files > readBackFiles {
		return
	}
	ctx = store.Expecting(ctx, s.Root)
	var names []chunk.Name
	var size uint64
	err := manifest.Diff(ctx, f.Store.Nodes(), chunk.Name{}, s.Root, func(item manifest.Item) error {
		// The record's figures are the host's word, and don't count folders.
		names = append(names, item.Name)
		size += item.Size
		if len(names) > 4*readBackFiles || size > 2*readBackBytes {
			return errTooLarge
		}
		return nil
	})
	if err == nil && lastOld > 0 {
		names, err = f.inOldPacks(ctx, names, lastOld)
	}
	if err == nil {
		_ = f.Store.ReadBack(ctx, names) // Nodes that are out of reach are the gate's to judge.
	}
}

func (f *front) inOldPacks(ctx context.Context, names []chunk.Name, last packtable.Number) (old []chunk.Name, err error) {
	presence, err := f.Store.Have(ctx, names, 0)
	for i, p := range presence {
		if p.Pack <= last {
			old = append(old, names[i])
		}
	}
	return old, err
}
