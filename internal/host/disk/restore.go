package disk

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/browse"
	"github.com/meshvault/meshvault/internal/nbd"
)

const (
	// A restore works on restorePieces of pieceSize at once, which covers 250 ms at 1 Gbit/s.
	pieceSize, restorePieces = 4 << 20, 8
	// blockSize is the unit in which the target is written.
	blockSize    = 4096
	restoreCache = 32 << 20
)

// Tally counts a restore's bytes as it runs.
type Tally struct {
	// Done is how much of the image the target is known to have. Written and Zeroed had to be changed for that.
	Done, Written, Zeroed atomic.Uint64
}

// Restore makes a target hold the image, in place. It reads the target, fetches only the
// chunks that it lacks, and writes only the blocks that differ. If it returns nil, the target is durable.
func (i Image) Restore(ctx context.Context, src chunk.Source, target Target, tally *Tally) error {
	file, err := i.open(ctx, src, restoreCache)
	if err != nil {
		return err
	}
	to, err := target.open(ctx, file, i.isSliceOf(target.Name))
	if err != nil {
		return err
	}
	if err := cmp.Or((&restorer{file, to, tally}).run(ctx), to.Close()); err != nil {
		return fmt.Errorf("%s is only partly restored; run the command again to finish it: %w", target.Name, err)
	}
	return nil
}

type restorer struct {
	file   *browse.File
	target target
	*Tally
}

func (r *restorer) run(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(1 + restorePieces)
	group.Go(func() error {
		return r.plan(ctx, func(from, to uint64, spans []manifest.Span) {
			group.Go(func() error { return r.restore(ctx, from, to, spans) })
		})
	})
	if err := group.Wait(); err != nil {
		return err
	}
	return r.target.Flush() // even if nothing differed, since a run that was killed may have written it
}

// plan visits the pieces, but for those in which both sides are known to have only zeros.
func (r *restorer) plan(ctx context.Context, visit func(from, to uint64, spans []manifest.Span)) (err error) {
	size := r.file.Size()
	var spans []manifest.Span
	for at := uint64(0); at < size && ctx.Err() == nil; {
		to := min(at+pieceSize, size)
		if len(spans) == 0 || endOf(spans[len(spans)-1]) < to {
			if spans, err = r.file.Spans(ctx, at, at+browse.MaxStretch); err != nil {
				return err
			}
		}
		for endOf(spans[0]) <= at {
			spans = spans[1:]
		}
		if spans[0].Hole() {
			next, err := r.target.nextData(int64(at), int64(endOf(spans[0])))
			if err != nil {
				return err
			}
			if empty := (uint64(next) - at) / pieceSize * pieceSize; empty > 0 {
				r.Done.Add(empty)
				at += empty
				continue
			}
		}
		n := 1
		for endOf(spans[n-1]) < to {
			n++
		}
		visit(at, to, spans[:n])
		at = to
	}
	return context.Cause(ctx)
}

func endOf(s manifest.Span) uint64 { return s.Offset + s.Size }

// restore brings one piece up to date.
func (r *restorer) restore(ctx context.Context, from, to uint64, spans []manifest.Span) error {
	var loan buffer.Loan
	defer loan.End()
	// A chunk can only be compared whole, so those at the edges are read beyond the piece.
	first, last := from, to
	for _, s := range spans {
		if !s.Hole() {
			first, last = min(first, s.Offset), max(last, endOf(s))
		}
	}
	around := loan.Get(int(last - first))
	empty, err := r.read(around, int64(first))
	unreadable := errors.Is(err, nbd.ErrIO) // as a compressed cluster is that has lost its end
	if unreadable {
		empty = true
		clear(around)
	} else if err != nil {
		return err
	}
	var lacking []manifest.Span
	for _, s := range spans {
		if empty || s.Hole() || chunk.Sum(around[s.Offset-first:][:s.Size]) != s.Name {
			lacking = append(lacking, s)
		}
	}
	have, want := around[from-first:to-first], loan.Get(int(to-from))
	copy(want, have)
	if err := r.file.Fill(ctx, want, from, lacking); err != nil {
		return err
	}
	if unreadable { // To write a part of such a cluster, QEMU would have to read the rest.
		if err := r.target.Zero(int64(from), int64(to-from)); err != nil {
			return err
		}
	}
	if err := r.write(have, want, int64(from)); err != nil {
		return err
	}
	r.Done.Add(to - from)
	return nil
}

// read fills p from the target, and reports whether that has a hole there.
func (r *restorer) read(p []byte, offset int64) (empty bool, err error) {
	next, err := r.target.nextData(offset, offset+int64(len(p)))
	if err != nil {
		return false, err
	}
	clear(p[:next-offset])
	if p = p[next-offset:]; len(p) > 0 {
		_, err = r.target.ReadAt(p, next)
	}
	return len(p) == 0, err
}

// change is what a block of the target needs.
type change int

const (
	keep change = iota
	zero
	overwrite
)

var zeros [blockSize]byte

// changeOf looks at the first block of both.
func changeOf(have, want []byte) change {
	switch n := min(blockSize, len(want)); {
	case bytes.Equal(have[:n], want[:n]):
		return keep
	case bytes.Equal(zeros[:n], want[:n]):
		return zero
	}
	return overwrite
}

// write turns have, which the target has at offset, into want.
func (r *restorer) write(have, want []byte, offset int64) (err error) {
	for len(want) > 0 && err == nil {
		needed, n := changeOf(have, want), blockSize
		for n < len(want) && changeOf(have[n:], want[n:]) == needed {
			n += blockSize
		}
		n = min(n, len(want))
		if needed == zero {
			err = r.target.Zero(offset, int64(n))
			r.Zeroed.Add(uint64(n))
		}
		if needed == overwrite {
			_, err = r.target.WriteAt(want[:n], offset)
			r.Written.Add(uint64(n))
		}
		have, want, offset = have[n:], want[n:], offset+int64(n)
	}
	return err
}
