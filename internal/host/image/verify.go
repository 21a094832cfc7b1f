package image

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

const (
	// turns is how many updates in a row verify the whole disk.
	turns = 30
	// verifyBatch is about how much one worker reads at once.
	verifyBatch = 1 << 20
)

// UnlistedError says that a disk has changed where its list of changes says that it has not.
type UnlistedError struct{ Range }

func (e UnlistedError) Error() string {
	return fmt.Sprintf("its bitmap misses a change between bytes %d and %d, so the snapshots since its last full read may be wrong", e.From, e.To)
}

// partToVerify returns the thirtieth that follows the one which the old version's backup has verified.
func (u *Update) partToVerify() Range {
	size, turn := u.Old.Size, u.Old.DiskNote().Turn%turns
	part := size/turns + 1
	return Range{min(size, turn*part), min(size, (turn+1)*part)}
}

// verify compares the next part of the disk, and the end of its data, with the old version. It leaves out the ranges that will be read anyway.
func (u *Update) verify(ctx context.Context, wide ranges) error {
	last, err := u.lastData(ctx, wide)
	if err != nil {
		return err
	}
	work, ctx := errgroup.WithContext(ctx)
	work.SetLimit(1 + workers)
	work.Go(func() error {
		var batch []manifest.Span
		flush := func() {
			if chunks := batch; len(chunks) > 0 {
				work.Go(func() error { return u.compare(chunks) })
			}
			batch = nil
		}
		gaps := wide.gapsIn(u.partToVerify())
		for span, err := range gaps.extentsOf(ctx, u.Nodes, u.Old) {
			switch r := rangeOf(span); {
			case err != nil || ctx.Err() != nil:
				return cmp.Or(err, context.Cause(ctx))
			case span.Hole():
				i, j := gaps.touching(r)
				for _, gap := range gaps[i:j] {
					work.Go(func() error {
						return u.Copy(Range{max(gap.From, r.From), min(gap.To, r.To)}, &oldHole{u, ctx, max(gap.From, r.From)})
					})
				}
			default:
				if len(batch) > 0 && (rangeOf(batch[len(batch)-1]).To != r.From || r.To-batch[0].Offset > verifyBatch) {
					flush()
				}
				batch = append(batch, span)
			}
		}
		flush()
		if last.Size == 0 {
			return nil
		}
		return u.compare([]manifest.Span{last})
	})
	return work.Wait()
}

// gapsIn returns the parts of a range that overlap none of them.
func (all ranges) gapsIn(r Range) (gaps ranges) {
	i, j := all.touching(r)
	for _, taken := range all[i:max(i, j)] {
		if r.From < taken.From {
			gaps = append(gaps, Range{r.From, taken.From})
		}
		r.From = taken.To
	}
	if r.From < r.To {
		gaps = append(gaps, r)
	}
	return gaps
}

// compare takes old chunks that follow each other.
func (u *Update) compare(chunks []manifest.Span) error {
	var loan buffer.Loan
	defer loan.End()
	from := chunks[0].Offset
	data := loan.Get(int(rangeOf(chunks[len(chunks)-1]).To - from))
	if _, err := u.ReadAt(data, int64(from)); err != nil {
		return err
	}
	u.Verified.Add(uint64(len(data)))
	for _, old := range chunks {
		if chunk.Sum(data[old.Offset-from:][:old.Size]) != old.Name {
			return UnlistedError{rangeOf(old)}
		}
	}
	return nil
}

// oldHole is the Sink for a range that must still have only zeros.
type oldHole struct {
	update *Update
	ctx    context.Context
	at     uint64
}

func (h *oldHole) Hole(size uint64) { h.at += size }

func (h *oldHole) Data(r io.Reader) error {
	var loan buffer.Loan
	defer loan.End()
	_, err := io.CopyBuffer(h, r, loan.Get(verifyBatch))
	return err
}

func (h *oldHole) Write(p []byte) (int, error) {
	h.update.Verified.Add(uint64(len(p)))
	if bytes.Count(p, []byte{0}) < len(p) {
		return 0, UnlistedError{Range{h.at, h.at + uint64(len(p))}}
	}
	h.at += uint64(len(p))
	return len(p), context.Cause(h.ctx)
}

// lastData returns the last old chunk that lies outside the ranges, or an empty span. Shrinking a disk and
// growing it again marks nothing, and turns its end into a hole. So if that chunk is intact, none before it was cut off.
func (u *Update) lastData(ctx context.Context, wide ranges) (manifest.Span, error) {
	const step = 4 << 20
	for to := u.Old.Size; to > 0; {
		var spans []manifest.Span
		from := to - min(to, step)
		for span, err := range manifest.Extents(ctx, u.Nodes, u.Old, from, to) {
			if err != nil {
				return manifest.Span{}, err
			}
			spans, from = append(spans, span), min(from, span.Offset)
		}
		for _, span := range slices.Backward(spans) {
			if i, j := wide.touching(rangeOf(span)); i == j && !span.Hole() && !u.provesNothing(span) {
				return span, nil
			}
		}
		to = from
	}
	return manifest.Span{}, nil
}

// provesNothing reports whether an old chunk was all zeros, and now ends in a hole.
func (u *Update) provesNothing(old manifest.Span) bool {
	for _, err := range u.holes(Range{rangeOf(old).To - 1, rangeOf(old).To}) {
		return err == nil && chunk.Sum(make([]byte, old.Size)) == old.Name
	}
	return false
}
