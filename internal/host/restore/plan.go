package restore

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/browse"
	"github.com/meshvault/meshvault/internal/host/fetch"
	"github.com/meshvault/meshvault/internal/host/links"
	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
)

// Only fetchers of the workers hold file data at once. That makes 48 MiB, which covers
// a round trip of 250 ms at 1 Gbit/s. The other workers may be waiting for the disk.
const (
	fetchers = 24
	// While several links share the work, each needs a queue of its own.
	spreadFetchers = 40
	workers        = 2 * fetchers
	batchBytes     = 2 << 20
	batchItems     = 512
)

// folderWriters is how many workers make names in one folder at once. The kernel
// lets in one at a time, and more than a few only spin at its lock.
const folderWriters = 6

// batch is consecutive work whose chunks come in one request.
type batch struct {
	pieces []piece
	// bytes counts attributes as well as content.
	bytes, content uint64
	// lead.mu guards holders.
	holders fetch.Holders
	// folders counts those opened for this batch, which stay open until it is done.
	folders int
}

// turns returns what the batch must hold while it writes, if it is many new names in one folder.
func (b *batch) turns() semaphore {
	// A further name of a hard link waits for the first, which may be waiting for a turn.
	if len(b.pieces) < batchItems/2 || slices.ContainsFunc(b.pieces, func(p piece) bool {
		return p.item.link != nil || p.item.exists || !p.item.crowded || p.item.in != b.pieces[0].item.in
	}) {
		return nil
	}
	return b.pieces[0].item.in.turns
}

// piece is a stretch of a file's content, or the whole of anything else.
type piece struct {
	item *item
	// The extents, if any, cover the file from start up to end.
	start, end uint64
	extents    []manifest.Extent
}

// planner turns a walk into batches. It makes the folders itself, so that
// workers depend on each other only for hard links.
type planner struct {
	*restorer
	out *lead
	// open is sent on only to make room, so it has the last piece of current.
	open *batch
	// stack holds the folders that the walk is in, and one reference to each.
	stack []*folder
	// current is the entry that the walk is in, if it is no folder.
	current *item
	links   links.Table
	// maxOpen is how many folders and files a batch may keep open.
	maxOpen int
	// filled is the folder of the last item.
	filled *folder
}

func (r *restorer) plan(ctx context.Context, top *folder, out *lead) error {
	p := planner{
		restorer: r, out: out, open: &batch{}, stack: []*folder{top},
		// The batches may use half of the descriptors between them.
		maxOpen: max(1, dirfs.MaxOpen()/(2*workers)),
	}
	defer p.links.Close()
	err := p.walk(ctx, r.src, r.Path, r.Entry)
	if err == nil && r.Displaced != nil {
		err = p.planDisplaced(ctx)
	}
	if err != nil {
		r.abort(err) // before current is let go, or it would pass for complete
	}
	if p.current != nil {
		p.current.pending.Add(-1)
	}
	out.put(p.open)
	for _, f := range p.stack[1:] {
		r.release(f)
	}
	return err
}

func (p *planner) walk(ctx context.Context, src chunk.Source, path string, e *manifest.Entry) error {
	return walkAhead(ctx, src, path, e, p.choose, func(ev manifest.Event) { p.visit(ctx, ev) })
}

func (p *planner) visit(ctx context.Context, ev manifest.Event) {
	switch {
	case ev.Entry.Type == manifest.Dir:
		p.visitFolder(ctx, ev)
	case ev.Kind == manifest.Enter:
		p.enter(ctx, ev)
	case p.current == nil:
	case ev.Kind == manifest.Data && p.current.link == nil:
		p.addExtents(ev.Offset, ev.Extents)
	case ev.Kind == manifest.Fault:
		p.current.fail(ev.Err)
	case ev.Kind == manifest.Leave:
		p.current.pending.Add(-1) // never the last: a piece is still in p.open
		p.current = nil
		// Only now, because a file of one chunk must stay one piece.
		p.open.bytes += uint64(ev.Entry.Bulk())
	}
}

func (p *planner) visitFolder(ctx context.Context, ev manifest.Event) {
	last := len(p.stack) - 1
	isTop := ev.Entry == p.Entry
	switch {
	case ev.Kind == manifest.Fault:
		p.report(ev.Path, manifest.Dir, Failed, fmt.Errorf("some of its entries can't be read: %w", ev.Err))
	case ev.Kind == manifest.Enter:
		selected, below := p.selects(ev.Path, true)
		if selected && ev.Entry.Omitted != "" {
			p.report(ev.Path, manifest.Dir, Omitted, errors.New(ev.Entry.Omitted))
		} else if below && ev.Entry.Omitted != "" {
			p.report(ev.Path, manifest.Dir, Noted, fmt.Errorf("the backup could not read it, and it may have had files that match: %s", ev.Entry.Omitted))
		}
		carried, named := ev.Entry.Under(p.stack[last].carried).Carried, false
		if selected {
			named = p.nameCarried(ev)
		} else if below && ev.Entry.Carried != nil {
			p.report(ev.Path, manifest.Dir, Noted, errors.New(browse.DescribeCarry(carried)))
		}
		if isTop {
			p.stack[last].named = named
		} else {
			f := &folder{path: ev.Path, entry: p.withLocks(ev.Path, ev.Entry), carried: carried, named: named}
			f.refs.Store(1)
			p.stack = append(p.stack, f)
			if selected && !p.onlyLeadsToDisplaced(ev.Path, ev.Entry) {
				p.openUpTo(ctx, last+1)
			}
			if e := f.entry; e != nil && len(e.Xattrs) > 0 && e.Omitted == "" && isKnown(e) {
				f.entry = new(*e)
				f.entry.Xattrs = nil // They are set last, and the walk brings them again.
			}
		}
	case !isTop:
		f := p.stack[last]
		if f.entry != nil {
			f.entry = p.withLocks(ev.Path, ev.Entry)
		}
		if f.refs.Load() > 1 { // Its items keep it.
			p.open.bytes += uint64(ev.Entry.Bulk())
		}
		p.release(f)
		p.stack[last], p.stack = nil, p.stack[:last]
		if p.open.bytes >= batchBytes {
			p.send()
		}
	}
}

// nameCarried tells the user if a selected entry is carried, unless they were told of its folder. It reports whether it is.
func (p *planner) nameCarried(ev manifest.Event) bool {
	in := p.stack[len(p.stack)-1]
	mark := ev.Entry.Under(in.carried).Carried
	if mark != nil && (mark != in.carried || !in.named) {
		p.report(ev.Path, ev.Entry.Type, Carried, errors.New(browse.DescribeCarry(mark)))
	}
	return mark != nil
}

// openUpTo opens stack[i] and the folders above it, which wait until something
// in them is selected, and reports whether that worked.
func (p *planner) openUpTo(ctx context.Context, i int) bool {
	f := p.stack[i]
	if !f.opened {
		f.opened = true
		f.broken = !p.openUpTo(ctx, i-1) || !p.openIn(ctx, p.stack[i-1], f)
		p.open.folders++
	}
	return !f.broken
}

func (p *planner) openIn(ctx context.Context, parent, f *folder) bool {
	err := p.admit(parent, f.entry.Name)
	if err == nil {
		err = p.openFolder(ctx, parent, f)
	}
	if err == nil && f.entry != nil && f.entry.Displaced && !p.DryRun {
		_ = p.dress(f) // It may have been there, and open to others. A failure is reported when the folder is finished.
	}
	if errors.Is(err, errYields) {
		p.report(f.path, manifest.Dir, Kept, nil)
	} else if err != nil {
		p.conclude(f.path, manifest.Dir, Failed, fmt.Errorf("nothing in this folder is restored: %w", err))
	}
	return err == nil
}

func (p *planner) enter(ctx context.Context, ev manifest.Event) {
	last := len(p.stack) - 1
	e := ev.Entry.Under(p.stack[last].carried)
	if e.Omitted != "" {
		p.report(ev.Path, e.Type, Omitted, errors.New(e.Omitted))
		return
	}
	p.nameCarried(ev)
	if !p.openUpTo(ctx, last) {
		return
	}
	if err := p.admit(p.stack[last], e.Name); err != nil {
		p.report(ev.Path, e.Type, Failed, err)
		return
	}
	p.fill(p.stack[last])
	it := &item{Entry: p.withoutParted(ev.Path, e), path: ev.Path, in: p.stack[last]}
	it.temp = it.in.names.otherTemp(e)
	it.in.refs.Add(1)
	it.in.unfinished.Add(1)
	it.in.items++
	if it.crowded = it.in.items > batchItems; it.crowded && it.in.turns == nil {
		it.in.turns = make(semaphore, folderWriters)
	}
	it.pending.Store(1) // the planner's, until the walk leaves the entry
	p.joinLinks(it)
	p.current = it
	// A backup begins a block with each folder, and a site hands out a block as it is only if all of it is wanted.
	if p.isFull(1) || it.in.items == 1 && p.isFull(2) {
		p.send()
	}
	p.addPiece(0)
}

// isFull reports whether so many times the open batch would fill one.
func (p *planner) isFull(times int) bool {
	b := p.open
	return uint64(times)*b.bytes >= batchBytes || times*len(b.pieces) >= batchItems || times*(b.folders+len(b.pieces)) > p.maxOpen
}

// fill comes before an item is put into f. A symlink or a bind mount can make two folders of the
// snapshot one in the target. Their items may share temporary names, so the earlier ones finish first.
func (p *planner) fill(f *folder) {
	if p.filled == f || f.id == (dirfs.FileID{}) {
		return
	}
	p.filled = f
	if earlier, ok := p.filling.Swap(f.id, f); ok && earlier != f {
		p.send()
		earlier.(*folder).unfinished.Wait()
	}
}

func (p *planner) send() {
	p.out.put(p.open)
	p.open = &batch{}
}

func (p *planner) addPiece(offset uint64) {
	p.current.pending.Add(1)
	p.open.pieces = append(p.open.pieces, piece{item: p.current, start: offset, end: offset})
}

func (p *planner) addExtents(offset uint64, extents []manifest.Extent) {
	for _, x := range extents {
		if p.open.bytes >= batchBytes {
			p.send()
			p.addPiece(offset)
		}
		// A gap follows a node that could not be read.
		if p.open.pieces[len(p.open.pieces)-1].end != offset {
			p.addPiece(offset)
		}
		last := &p.open.pieces[len(p.open.pieces)-1]
		offset += x.Size
		last.extents = append(last.extents, x)
		last.end = offset
		if !x.Hole() {
			p.open.bytes += x.Size
			p.open.content += x.Size
		}
	}
}
