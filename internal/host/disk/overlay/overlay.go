// Package overlay makes a read-only disk writable, by keeping the writes in one sparse file.
// docs/formats/overlay.md has its layout:
//
//	| header | the state of each block | each block, at its offset in the disk | recent states |
//
// The file calls a block written only once the block is durable. So a power cut
// leaves each sector as it was at the last flush, or as a later write made it. The death of the server alone loses no write.
package overlay

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/meshvault/meshvault/internal/nbd"
)

// Overlay is an nbd.WritableDisk.
type Overlay struct {
	base nbd.Disk
	file file
	// start is where the first block is in the file.
	start int64
	// boot is from thisBoot.
	boot string

	// mu guards states, and is held while blocks are written. Nobody holds it while waiting for base, or for a sync.
	mu     sync.RWMutex
	states states

	flushing sync.Mutex
	// broken is why a flush failed. The system may have dropped what it could not write, so no later one can succeed.
	broken error
}

// Size returns the disk's length.
func (o *Overlay) Size() int64 { return o.base.Size() }

// ReadAt fills p.
func (o *Overlay) ReadAt(ctx context.Context, p []byte, offset int64) error {
	end := offset + int64(len(p))
	stretches := o.stretches(offset, end)
	from, to := end, offset // One read of base covers all that it has, to save round trips.
	for _, s := range stretches {
		if s.state == inBase {
			from, to = min(from, s.from), s.to
		}
	}
	if from < to {
		if err := o.base.ReadAt(ctx, p[from-offset:to-offset], from); err != nil {
			return err
		}
	}
	return o.cover(p, offset, slices.Values(stretches))
}

func (o *Overlay) stretches(from, to int64) []stretch {
	o.mu.RLock()
	defer o.mu.RUnlock()
	return slices.Collect(o.states.between(from, to))
}

// cover replaces the parts of p that are no longer in base.
func (o *Overlay) cover(p []byte, offset int64, stretches iter.Seq[stretch]) error {
	for s := range stretches {
		part := p[s.from-offset : s.to-offset]
		if s.state == zeroed {
			clear(part)
		}
		if s.state == written {
			if _, err := o.file.ReadAt(part, o.start+s.from); err != nil {
				return err
			}
		}
	}
	return nil
}

// Status returns where the disk has holes.
func (o *Overlay) Status(ctx context.Context, from, to int64) (list []nbd.Extent, err error) {
	const most = 1 << 30 // which bounds the list
	below, err := o.base.Status(ctx, from, min(to, from+most))
	for _, x := range below {
		for _, s := range o.stretches(x.Offset, x.Offset+x.Length) {
			flags := [...]uint32{inBase: x.Flags, written: 0, zeroed: nbd.Hole | nbd.Zero}[s.state]
			list = nbd.Append(list, nbd.Extent{Offset: s.from, Length: s.to - s.from, Flags: flags})
		}
	}
	return list, err
}

// WriteAt writes p.
func (o *Overlay) WriteAt(ctx context.Context, p []byte, offset int64) error {
	return o.outlast(o.write(ctx, p, offset))
}

func (o *Overlay) write(ctx context.Context, p []byte, offset int64) error {
	from, to := o.wholeBlocks(offset, offset+int64(len(p)))
	if err := cmp.Or(o.patch(ctx, p[:from-offset], offset), o.patch(ctx, p[to-offset:], to)); err != nil || from == to {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.put(p[from-offset:to-offset], from)
}

// Zero makes a stretch read as zeros, and frees its space.
func (o *Overlay) Zero(ctx context.Context, offset, length int64) error {
	return o.outlast(o.zero(ctx, offset, length))
}

func (o *Overlay) zero(ctx context.Context, offset, length int64) error {
	from, to := o.wholeBlocks(offset, offset+length)
	if err := cmp.Or(o.patch(ctx, make([]byte, from-offset), offset), o.patch(ctx, make([]byte, offset+length-to), to)); err != nil || from == to {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.putStretch(nil, stretch{from, to, zeroed})
}

// wholeBlocks narrows a stretch so that what it leaves on each side lies within one block.
func (*Overlay) wholeBlocks(offset, end int64) (from, to int64) {
	from = min((offset+blockSize-1)/blockSize*blockSize, end)
	return from, max(from, end/blockSize*blockSize)
}

// patch writes a part of one block.
func (o *Overlay) patch(ctx context.Context, p []byte, offset int64) error {
	if len(p) == 0 {
		return nil
	}
	from := offset / blockSize * blockSize
	block := make([]byte, min(blockSize, o.Size()-from))
	if err := o.ReadAt(ctx, block, from); err != nil {
		return err
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	// Another part may have been written meanwhile.
	if err := o.cover(block, from, o.states.between(from, from+int64(len(block)))); err != nil {
		return err
	}
	copy(block[offset-from:], p)
	return o.put(block, from)
}

// put writes whole blocks. The caller holds mu.
// It calls no block of zeros written, since that is how recoverBlocks knows a lost one.
func (o *Overlay) put(blocks []byte, offset int64) error {
	for _, s := range byContent(blocks, offset) {
		if err := o.putStretch(blocks[s.from-offset:s.to-offset], s); err != nil {
			return err
		}
	}
	return nil
}

// putStretch needs no data for a zeroed stretch. The caller holds mu.
func (o *Overlay) putStretch(data []byte, s stretch) (err error) {
	if s.state == written {
		_, err = o.file.WriteAt(data, o.start+s.from)
	}
	if err == nil {
		err = o.setStates(s.from, s.to, s.state)
	}
	if err == nil && s.state == zeroed {
		_ = o.file.Punch(o.start+s.from, s.to-s.from) // It only saves space.
	}
	return err
}

// Flush makes every write that has returned durable.
func (o *Overlay) Flush() error {
	o.flushing.Lock()
	defer o.flushing.Unlock()
	o.mu.Lock()
	pages := o.states.takeDirty()
	o.mu.Unlock()
	err := o.store(pages)
	if err != nil { // A full disk may have room later.
		o.mu.Lock()
		defer o.mu.Unlock()
		for n := range pages {
			o.states.dirty[n] = true
		}
	}
	return err
}

// store makes the blocks durable, and then the pages that name them.
func (o *Overlay) store(pages map[int64]*page) error {
	if err := o.sync(); err != nil || len(pages) == 0 {
		return err
	}
	for n, p := range pages {
		if _, err := o.file.WriteAt(p[:], pageAt(n)); err != nil {
			return err
		}
	}
	return o.sync()
}

func (o *Overlay) sync() error {
	if o.broken == nil {
		if err := o.file.Sync(); err != nil {
			o.broken = fmt.Errorf("the overlay may have lost writes since its last flush: %w", err)
			_, _ = o.file.WriteAt(make([]byte, headerSize), o.tail()) // The tail may name blocks that are gone.
		}
	}
	return o.broken
}

// Close flushes the overlay, drops its tail, and closes its file.
func (o *Overlay) Close() error {
	err := o.Flush()
	if err == nil {
		err = o.file.Truncate(o.closedLength())
	}
	return cmp.Or(err, o.file.Close())
}
