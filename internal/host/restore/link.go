package restore

import (
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"io/fs"
	"os"
	"slices"
	"sync"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/links"
	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
)

// claims has the target's files of several names that an item has taken for its own.
// Another item may be a different file of the snapshot, and must not take the same.
type claims struct {
	mu    sync.Mutex
	table links.Table
}

var claimSeed = maphash.MakeSeed()

// take reports whether the file was free. If in doubt it wasn't, and is written anew.
func (c *claims) take(id dirfs.FileID) bool {
	free, _ := c.takeKey(maphash.Comparable(claimSeed, id))
	return free
}

func (c *claims) takeKey(key uint64) (free bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	first, taken, err := c.table.Join(manifest.NewPath("/"), &manifest.Entry{Link: key | 1})
	if err != nil || taken {
		return false, err
	}
	first.Finish("")
	return true, nil
}

// withoutParted returns a file's entry as it is once the Parted names are files of their own.
func (r *restorer) withoutParted(path *manifest.Path, e *manifest.Entry) *manifest.Entry {
	parted := r.Parted[e.Link]
	if len(parted) == 0 {
		return e
	}
	e = new(*e)
	if slices.Contains(parted, path.String()) {
		e.Link, e.Links = 0, 0
	} else {
		e.Links -= min(uint32(len(parted)), e.Links-1)
	}
	return e
}

// joinLinks finds the first name of the item's file. Later names wait for it,
// which can't deadlock: its pieces all come before theirs.
func (p *planner) joinLinks(it *item) {
	if p.isKeptApart(it) {
		return
	}
	switch first, earlier, err := p.links.Join(it.path, it.Entry); {
	case err != nil:
		p.abort(err)
	case earlier:
		it.link = first
	default:
		it.leads = first
	}
}

// placeLink makes the item another name of its first name's file, or else a file of its own.
func (w *worker) placeLink(ctx context.Context, it *item) (Action, error) {
	first := Action(it.link.Outcome())
	if first == Restored || first == Updated || first == Unchanged || first == Kept && it.Type == manifest.File {
		var action Action
		var err error
		if first == Kept {
			err = w.checkKept(ctx, it)
		}
		if err == nil {
			action, err = w.link(it)
		}
		if err == nil && (!w.verifying || action == Unchanged) {
			w.tally.bytes.Add(it.Size)
			return action, nil
		}
		w.report(it.path, it.Type, Inexact, fmt.Errorf("it is a copy of %s, not a hard link: %w", w.local(it.link.Path), err))
	}
	return w.placeAlone(ctx, it)
}

// link is linkOnce, also where a finished folder above the first name keeps its owner out.
func (r *restorer) link(it *item) (Action, error) {
	r.modes.RLock()
	action, err := r.linkOnce(it)
	r.modes.RUnlock()
	if !errors.Is(err, fs.ErrPermission) || r.owners.root || !r.mayUnlock() {
		return action, err
	}
	r.modes.Lock()
	defer r.modes.Unlock()
	var way []*manifest.Path
	for at := it.link.Path.Dir(); at.Depth() > r.base.Depth(); at = at.Dir() {
		way = append(way, at)
	}
	for _, at := range slices.Backward(way) {
		parent, err := r.openParent(at)
		if err != nil {
			return Failed, err
		}
		if relock := r.unlock(parent.Named(at.Name())); relock != nil {
			defer parent.Close()
			defer relock()
		} else {
			parent.Close()
		}
	}
	return r.linkOnce(it)
}

func (r *restorer) linkOnce(it *item) (Action, error) {
	if r.DryRun && Action(it.link.Outcome()) != Unchanged {
		return created(it.exists), nil
	}
	from := it.in.dir
	if it.link.Path.Dir() != it.path.Dir() {
		var err error
		if from, err = r.openParent(it.link.Path); err != nil {
			return Failed, err
		}
		defer from.Close()
	}
	name := it.link.Path.Name()
	if it.exists {
		if first, err := from.Lstat(name); err == nil && first.ID == it.old.ID && first.ID != (dirfs.FileID{}) {
			return Unchanged, nil
		}
	}
	if r.DryRun {
		return created(it.exists), nil
	}
	if err := it.in.dir.Link(from, name, it.temp); err != nil {
		return Failed, err
	}
	return created(it.exists), r.install(it)
}

// placeAlone restores a later name from its own content, one batch after another.
func (w *worker) placeAlone(ctx context.Context, name *item) (Action, error) {
	it := &item{Entry: name.Entry, path: name.path, in: name.in, temp: name.temp}
	w.examine(it)
	it.lifted |= name.lifted
	defer func() { name.lifted = it.lifted }()
	p, size := piece{item: it}, uint64(0)
	var open *os.File // A file of one write can't be opened again.
	write := func() {
		defer w.fetching.acquire()()
		for _, got := range w.gather(ctx, []piece{p}) {
			if f := w.write(it, got); f != nil {
				if open != nil {
					it.close(open)
				}
				open = f
			}
		}
		p, size = piece{item: it, start: p.end, end: p.end}, 0
	}
	for span, err := range manifest.Extents(ctx, w.src, it.Entry, 0, it.Size) {
		if err != nil {
			it.fail(err)
			break
		}
		p.extents = append(p.extents, span.Extent)
		p.end = span.Offset + span.Size
		size += span.Size
		if size >= batchBytes {
			write()
		}
	}
	write()
	return w.place(ctx, it, open)
}
