package image

import (
	"context"
	"io"
	"iter"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/upload"
)

// workers is how many ranges are read at once.
const workers = 12

// Update makes a disk's content from an old version, against which its list of changes counts.
// It holds some 60 bytes for each changed range, and otherwise a fixed amount.
type Update struct {
	*Disk
	Old *manifest.Entry
	// Nodes has those of Old. Each on the way to a change is asked for three times.
	Nodes chunk.Source
	// Emit takes the new nodes.
	Emit manifest.Emit
	// Cut cuts data into chunks, passes them to pick in order, and uploads what that returns. It is called concurrently.
	Cut func(data io.Reader, pick func(chunks []chunk.Chunk, last bool) []upload.Piece) error
	// Verified counts the bytes that are read besides.
	Verified *atomic.Uint64
}

// Run returns the new content. If it fails with an UnlistedError, it has uploaded nothing.
func (u *Update) Run(ctx context.Context) (content manifest.Content, err error) {
	dirty, err := u.dirty()
	if err != nil {
		return content, err
	}
	wide, err := widen(ctx, u.Nodes, u.Old, dirty)
	if err != nil {
		return content, err
	}
	if err := u.verify(ctx, wide); err != nil {
		return content, err
	}

	work, ctx := errgroup.WithContext(ctx)
	queue := make(chan *rewrite, workers)
	work.Go(func() error { return u.start(ctx, wide, work, queue) })
	work.Go(func() (err error) {
		splices, next := make([]manifest.Splice, len(wide)), nextRewritten(ctx, queue)
		for i, r := range wide {
			splices[i] = manifest.Splice{From: r.From, To: r.To, With: next}
		}
		content, err = manifest.EditFile(ctx, u.Nodes, u.Old.Content, splices, u.Emit)
		return err
	})
	err = work.Wait()
	return content, err
}

// start starts the rewrite of each range as the queue has room for it.
func (u *Update) start(ctx context.Context, wide ranges, work *errgroup.Group, queue chan<- *rewrite) error {
	var old []manifest.Span
	for span, err := range wide.extentsOf(ctx, u.Nodes, u.Old) {
		if err != nil {
			return err
		}
		if !span.Hole() {
			old = append(old, span)
		}
		for ; len(wide) > 0 && wide[0].To <= rangeOf(span).To; wide, old = wide[1:], nil {
			r, w := wide[0], &rewrite{update: u, at: wide[0].From, old: old, done: make(chan struct{})}
			select {
			case queue <- w:
			case <-ctx.Done():
				return context.Cause(ctx)
			}
			work.Go(func() error {
				err := u.Copy(r, w)
				if err == nil {
					close(w.done)
				}
				return err
			})
		}
	}
	return nil
}

// nextRewritten yields, each time that it is used, the extents of the next rewrite.
func nextRewritten(ctx context.Context, queue <-chan *rewrite) iter.Seq2[manifest.Extent, error] {
	return func(yield func(manifest.Extent, error) bool) {
		w := &rewrite{}
		select {
		case w = <-queue:
		case <-ctx.Done():
		}
		select {
		case <-w.done:
			for _, x := range w.extents {
				if !yield(x, nil) {
					return
				}
			}
		case <-ctx.Done():
			yield(manifest.Extent{}, context.Cause(ctx))
		}
	}
}

// rewrite is the Sink for one range.
type rewrite struct {
	update *Update
	// extents end at the offset at. They are all there once done is closed.
	extents []manifest.Extent
	at      uint64
	done    chan struct{}
	// old are the range's old chunks, less some that lie before at.
	old []manifest.Span
}

func (w *rewrite) Hole(size uint64) {
	w.extents, w.at = append(w.extents, manifest.Extent{Size: size}), w.at+size
}

func (w *rewrite) Data(r io.Reader) error { return w.update.Cut(r, w.pick) }

// pick returns the chunks that are new. Nothing moves on a disk, so each is like the old ones at its offset.
func (w *rewrite) pick(chunks []chunk.Chunk, _ bool) (pieces []upload.Piece) {
	for _, c := range chunks {
		for len(w.old) > 0 && rangeOf(w.old[0]).To <= w.at {
			w.old = w.old[1:]
		}
		x := manifest.Extent{Name: c.Name, Size: uint64(len(c.Data)), Cut: manifest.CutOf(c.Data)}
		w.extents, w.at = append(w.extents, x), w.at+x.Size
		piece, held := upload.Piece{Chunk: c}, false
		for _, old := range w.old[:min(len(w.old), manifest.MaxLike)] {
			if old.Offset < w.at {
				piece.Like, held = append(piece.Like, old.Name), held || old.Name == c.Name
				piece.Edit = api.Stretch{Path: []byte(w.update.Path), Offset: w.old[0].Offset, Length: rangeOf(old).To - w.old[0].Offset}
			}
		}
		if !held {
			pieces = append(pieces, piece)
		}
	}
	return pieces
}
