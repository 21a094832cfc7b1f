package content

import (
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
)

// reserveShare returns how much of a full site's reserve may be in use once it has stored an object. That is zero,
// except for what restic must write before it can delete anything. Indexes leave room for locks, and both leave most for collection.
func reserveShare(src *Source) float64 {
	switch bucket.ResticKind(src.At, src.Size) {
	case "lock":
		return 1.0 / 4
	case "index":
		return 1.0 / 8
	}
	return 0
}

// putInReserve stores blocks in the reserve, if the site is full and the object may use that.
func (w *writer) putInReserve(blocks []block.Block) (stored bool, _ error) {
	if w.share == 0 || rpc.CodeOf(w.chunks.Capacity.Room(w.ctx)) != rpc.Full {
		return false, nil
	}
	if err := w.reserving.Acquire(w.ctx, 1); err != nil {
		return false, err
	}
	defer w.reserving.Release(1)
	size := 0
	for _, b := range blocks {
		size += len(b.Encoded)
	}
	if !w.chunks.Capacity.LendsReserve(w.ctx, size, w.share) {
		return false, nil
	}
	return true, w.chunks.Writer.WriteReserved(w.ctx, blocks)
}
