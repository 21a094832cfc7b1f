package restore

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/fetch"
	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
)

// worker does one batch at a time.
type worker struct {
	*restorer
	batches *lead
	// fetching is held along with file data.
	fetching semaphore
	// widen makes fetching admit spreadFetchers.
	widen func()
	// buf holds one chunk's worth of an existing file.
	buf []byte
	// claimed are the chunks of its batch that other workers take from it, until they are in the Stock.
	claimed []*patch
}

// patch is a chunk to be written.
type patch struct {
	manifest.Span
	data []byte
	// fetched says that data came from a site.
	fetched bool
}

// semaphore has an element for each holder. A nil one admits all.
type semaphore chan struct{}

func (s semaphore) acquire() (release func()) {
	if s == nil {
		return func() {}
	}
	s <- struct{}{}
	return func() { <-s }
}

// withhold takes n places until the first call of release.
func (s semaphore) withhold(n int) (release func()) {
	for range n {
		s <- struct{}{}
	}
	return sync.OnceFunc(func() {
		for range n {
			<-s
		}
	})
}

// openItem is an item whose pieces are all done, with its temporary file if that is open.
type openItem struct {
	*item
	file *os.File
}

// run takes a batch only once it may fetch, so that the lead counts from the requests on their way.
func (w *worker) run(ctx context.Context) {
	for {
		if w.Spread != nil && w.Spread() {
			w.widen()
		}
		release := w.fetching.acquire()
		b := w.batches.take()
		if b == nil {
			release()
			return
		}
		waiting := w.writeBatch(ctx, b)
		release()
		w.finishBatch(ctx, b, waiting)
		w.stockBatch(ctx, b)
	}
}

func (w *worker) finishBatch(ctx context.Context, b *batch, waiting []openItem) {
	flushComplete(waiting)
	defer b.turns().acquire()()
	for _, it := range waiting {
		w.finish(ctx, it.item, it.file)
	}
}

// writeBatch returns the items that it can't finish yet: files wait for a flush, and hard links for their first name.
func (w *worker) writeBatch(ctx context.Context, b *batch) (waiting []openItem) {
	gathered := w.gather(fetch.From(ctx, w.batches.holdersOf(b)), b.pieces)
	defer b.turns().acquire()()
	for i, patches := range gathered {
		it := b.pieces[i].item
		var f *os.File
		if ctx.Err() == nil {
			f = w.write(it, patches)
		}
		if p := b.pieces[i]; f != nil && it.isLarge() {
			dirfs.StartSync(f, int64(p.start), int64(p.end-p.start))
		}
		switch {
		case it.pending.Add(-1) > 0:
			if f != nil {
				it.close(f)
			}
		case it.link != nil:
			waiting = append(waiting, openItem{it, nil})
		case ctx.Err() == nil && !w.DryRun && it.in.on.flushesAll && len(b.pieces) > fewFiles && it.isNewFile():
			waiting = append(waiting, openItem{it, w.completeTemp(it, f)})
		default:
			w.finish(ctx, it, f)
		}
	}
	return waiting
}

// gather returns, for each piece, the chunks of it that the target lacks.
func (w *worker) gather(ctx context.Context, pieces []piece) [][]patch {
	patches := make([][]patch, len(pieces))
	var lacking []*patch
	for i, p := range pieces {
		if ctx.Err() == nil && w.examine(p.item) {
			patches[i] = w.compare(ctx, p)
		}
		for j := range patches[i] {
			lacking = append(lacking, &patches[i][j])
		}
	}
	if err := w.obtain(ctx, slices.DeleteFunc(lacking, func(p *patch) bool { return p.data != nil })); err != nil {
		w.abort(err)
		return patches
	}
	for _, p := range pieces {
		w.tally.bytes.Add(p.end - p.start)
	}
	return patches
}

// fetch asks the sites for those patches that have no data.
func (w *worker) fetch(ctx context.Context, patches []*patch) error {
	names := make([]chunk.Name, 0, len(patches))
	var bytes uint64
	for _, p := range patches {
		if p.data == nil {
			names, bytes = append(names, p.Name), bytes+p.Size
		}
	}
	w.tally.fetched.Add(bytes)
	if len(names) == 0 || w.DryRun {
		return nil
	}
	data, err := w.src.Get(ctx, names)
	if err != nil {
		return err
	}
	w.batches.advance(ctx, bytes)
	for _, p := range patches {
		if p.data == nil {
			p.data, p.fetched, data = data[0], data[0] != nil, data[1:]
		}
	}
	return nil
}

// finish places an item whose pieces are all done. f is its temporary file, or nil.
func (w *worker) finish(ctx context.Context, it *item, f *os.File) {
	it.survey.close()
	action, err := w.place(ctx, it, f)
	if (action == Restored || action == Updated) && it.Type == manifest.File && !w.DryRun {
		it.in.disinherit(it.Entry)
	}
	if action == Failed {
		_ = setFlags(it.in.dir.Named(it.Name), it.lifted) // The failure is what matters.
	} else if it.Flags != 0 && it.Type == manifest.File && action != Kept && !w.DryRun {
		err = firstFailure(err, w.flagFile(it))
	}
	if !w.DryRun {
		it.in.on.syncItem(it, action)
	}
	if ctx.Err() == nil || err == nil {
		w.conclude(it.path, it.Type, action, err)
	}
	if err == nil && it.Changed && action != Kept {
		w.report(it.path, it.Type, Unsteady, nil)
	}
	if it.leads != nil {
		it.leads.Finish(string(action))
	}
	it.in.unfinished.Done()
	w.release(it.in)
}

func (w *worker) place(ctx context.Context, it *item, f *os.File) (Action, error) {
	// Once the restore is aborted, some piece may have been passed over.
	if err := ctx.Err(); err != nil && !it.complete {
		it.fail(err)
	}
	if !w.DryRun && it.isNewFile() && !it.complete {
		if f = w.completeTemp(it, f); it.complete {
			it.unsynced = notOnDisk(dirfs.SyncFile(f))
		}
	}
	switch {
	case it.unsynced != nil:
		it.close(f)
		if it.begun {
			_ = it.in.dir.Remove(it.temp) // The next restore would find its content in the cache, and resume.
		}
		return Failed, it.unsynced
	case it.err != nil:
		if f != nil {
			it.close(f)
		}
		if it.begun {
			return Failed, fmt.Errorf("%w; what could be restored is in %s", it.err, it.temp)
		}
		return Failed, it.err
	case it.kept:
		return Kept, nil
	case it.link != nil:
		return w.placeLink(ctx, it)
	case it.Type != manifest.File:
		return w.placeSpecial(it)
	}
	return w.placeFile(it, f)
}
