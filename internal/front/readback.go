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

const (
	// The nodes check a snapshot of at most this size on their disks before it is confirmed.
	inspectedBytes, inspectedFiles = 1 << 30, 1 << 16
	// One of at most this size is also read and authenticated.
	readBackBytes, readBackFiles = 32 << 20, 4096
)

var errTooLarge = errors.New("the snapshot is too large to read back")

// readBack looks under a snapshot for the damage that came to a disk without a write, and fails unless all
// of it has a spare, or is known to lack one. The silent rot of large ones is left to parity and the
// scrub: a site can't read all that it holds every night.
//
// Unless lastOld is zero it leaves out the later packs, which were written just now.
func (f *front) readBack(ctx context.Context, s record.Snapshot, lastOld packtable.Number) error {
	if s.Bytes > inspectedBytes || s.Files > inspectedFiles {
		return nil
	}
	ctx = store.Expecting(ctx, s.Root)
	var names []chunk.Name
	var size uint64
	err := manifest.Diff(ctx, f.Store.Nodes(), chunk.Name{}, s.Root, func(item manifest.Item) error {
		// The record's figures are the host's word, and don't count folders.
		names = append(names, item.Name)
		size += item.Size
		if len(names) > 4*inspectedFiles || size > 2*inspectedBytes {
			return errTooLarge
		}
		return nil
	})
	if errors.Is(err, errTooLarge) {
		return nil
	} else if err != nil {
		return err
	}
	if len(names) <= 4*readBackFiles && size <= 2*readBackBytes && s.Bytes <= readBackBytes {
		f.authenticate(ctx, names, lastOld)
	}
	return f.Store.Inspect(ctx, names, lastOld)
}

// authenticate finds the bytes that were wrong before they were summed, which no node can tell by itself.
func (f *front) authenticate(ctx context.Context, names []chunk.Name, lastOld packtable.Number) {
	var err error
	if lastOld > 0 {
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
