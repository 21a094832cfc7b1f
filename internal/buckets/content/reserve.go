package content

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/wait"
)

// reservePatience is how long an object waits for a collection to give the reserve back. Most clients wait for a minute.
const reservePatience = 20 * time.Second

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
func (w *writer) putInReserve(blocks []block.Block) (stored bool, err error) {
	if w.share == 0 || rpc.CodeOf(w.chunks.Capacity.Room(w.ctx)) != rpc.Full {
		return false, nil
	}
	patience, cancel := context.WithTimeout(w.ctx, reservePatience)
	defer cancel()
	for w.chunks.Capacity.AwaitReserve(patience, sizeOf(blocks), w.share) {
		if stored, err = w.tryReserve(blocks); stored || err != nil || !wait.Sleep(patience, time.Second/10) {
			break
		}
	}
	if !stored && err == nil && patience.Err() != nil {
		err = rpc.Errorf(rpc.Unavailable, "the site is full, and a collection is using its reserve")
	}
	return stored, err
}

// tryReserve stores nothing if another object or a collection has just taken the room.
func (w *writer) tryReserve(blocks []block.Block) (stored bool, _ error) {
	if err := w.reserving.Acquire(w.ctx, 1); err != nil {
		return false, err
	}
	defer w.reserving.Release(1)
	if !w.chunks.Capacity.LendsReserve(w.ctx, sizeOf(blocks), w.share) {
		return false, nil
	}
	if err := w.chunks.Writer.WriteReserved(w.ctx, blocks); rpc.CodeOf(err) != rpc.Full || w.chunks.Capacity.LacksDisks() {
		return err == nil, err
	}
	return false, nil
}
