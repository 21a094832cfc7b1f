// Package browse looks inside snapshots without restoring them: it streams
// files and archives, reads parts of files, and searches.
package browse

import (
	"cmp"
	"context"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

// A stream keeps about 32 MiB on its way, which covers 250 ms at 1 Gbit/s.
const (
	streamBatches = 16
	batchBytes    = 2 << 20
	batchEvents   = 2048
)

// batch is consecutive events of a walk, each Data event with a single extent.
type batch struct {
	events []manifest.Event
	names  []chunk.Name
	bytes  uint64
	// data holds the chunks of names once fetched is closed.
	fetched chan struct{}
	data    [][]byte
}

// stream walks e and all below it. For each entry it calls enter, and writes a
// file's content to the writer that enter returns, unless that is nil. If wanted
// is not nil, it is asked about each entry first, and only what it accepts is fetched.
func stream(ctx context.Context, src chunk.Source, path string, e *manifest.Entry,
	wanted func(manifest.Event) (bool, error), enter func(*manifest.Path, *manifest.Entry) (io.Writer, error),
) error {
	group, ctx := errgroup.WithContext(ctx)
	batches := make(chan *batch, streamBatches)
	group.Go(func() error {
		defer close(batches)
		return plan(ctx, src, path, e, wanted, func(b *batch) error {
			select {
			case batches <- b:
			case <-ctx.Done():
				return ctx.Err()
			}
			group.Go(func() (err error) {
				if b.data, err = src.Get(ctx, b.names); err == nil {
					close(b.fetched)
				}
				return err
			})
			return nil
		})
	})
	group.Go(func() error {
		var w io.Writer
		for b := range batches {
			select {
			case <-b.fetched:
			case <-ctx.Done():
				return ctx.Err()
			}
			for _, ev := range b.events {
				var err error
				switch ev.Kind {
				case manifest.Enter:
					w, err = enter(ev.Path, ev.Entry)
				case manifest.Data:
					err = b.write(w, ev.Extents[0])
				default:
					err = ev.Err
				}
				if err != nil {
					return fmt.Errorf("%s: %w", ev.Path, err)
				}
			}
		}
		return nil
	})
	return group.Wait()
}

func plan(ctx context.Context, src chunk.Source, path string, e *manifest.Entry, wanted func(manifest.Event) (bool, error), send func(*batch) error) error {
	b := &batch{fetched: make(chan struct{})}
	add := func(ev manifest.Event) error {
		b.events = append(b.events, ev)
		if b.bytes < batchBytes && len(b.events) < batchEvents {
			return nil
		}
		full := b
		b = &batch{fetched: make(chan struct{})}
		return send(full)
	}
	fetching := true
	err := manifest.Walk(ctx, src, path, e, manifest.OpenAll, func(ev manifest.Event) (err error) {
		switch {
		case ev.Kind == manifest.Enter:
			if wanted != nil {
				fetching, err = wanted(ev)
			}
			b.bytes += uint64(ev.Entry.Bulk())
			return cmp.Or(err, add(ev))
		case ev.Kind == manifest.Fault:
			return add(ev)
		case !fetching:
			return nil
		}
		extents := ev.Extents
		for i, x := range extents {
			if !x.Hole() {
				b.names = append(b.names, x.Name)
				b.bytes += x.Size
			}
			ev.Extents = extents[i : i+1]
			if err := add(ev); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return send(b)
}

// write writes the batch's next extent, unless w is nil.
func (b *batch) write(w io.Writer, x manifest.Extent) error {
	var data []byte
	if !x.Hole() {
		data, b.data = b.data[0], b.data[1:]
	}
	var err error
	switch {
	case w == nil:
	case x.Hole():
		_, err = io.CopyN(w, zeros{}, int64(x.Size))
	case uint64(len(data)) != x.Size:
		err = &manifest.MissingError{Name: x.Name}
	default:
		_, err = w.Write(data)
	}
	return err
}

type zeros struct{}

func (zeros) Read(p []byte) (int, error) {
	clear(p)
	return len(p), nil
}

// WriteFile writes the content of the file e, which is at path.
func WriteFile(ctx context.Context, w io.Writer, src chunk.Source, path string, e *manifest.Entry) error {
	switch {
	case e.Omitted != "":
		return fmt.Errorf("%s was not backed up: %s", path, e.Omitted)
	case e.Type != manifest.File:
		return fmt.Errorf("%s is a %s, which has no content", path, e.Type)
	}
	return stream(ctx, src, path, e, nil, func(*manifest.Path, *manifest.Entry) (io.Writer, error) { return w, nil })
}
