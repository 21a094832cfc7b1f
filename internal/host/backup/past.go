package backup

import (
	"cmp"
	"context"
	"math/bits"
	"slices"
	"sync"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/cache"
	"github.com/meshvault/meshvault/internal/host/pool"
	"github.com/meshvault/meshvault/internal/host/scan"
)

// origin is the old version of a folder: its entry in the base, and its record
// in the cache. Either may be absent, and they need not be of the same snapshot.
type origin struct {
	entry  *manifest.Entry
	record cache.Ref
	// top is the entry's top node, if that is at hand.
	top []byte
	// onlyAlike says that the entry is another folder than this one, which it merely resembles.
	onlyAlike bool
	// lastRead is when the entry's own entries were last read, unless they say otherwise.
	lastRead manifest.Time
}

const (
	// The old entries of a large folder are decoded ahead, in up to oldBatches
	// batches of oldBatch bytes. With the nodes behind them, they take decodingCost.
	oldBatches, oldBatch, decodingCost = 16, 64 << 10, 6 << 20
	// entryCost is about what an entry takes in memory, besides its name and its Bulk.
	entryCost = 300
	// Any stretch may take shortStretch bytes, which is enough for some twenty names.
	shortStretch = 48 << 10
)

// past reads the old version of a folder, in step with its listing.
type past struct {
	nodes oldNodes
	// outline is nil if it is unknown, and then every node is sent.
	outline *manifest.Outline
	// ahead are the base's next entries, and more has the rest unless it is nil.
	ahead []*manifest.Entry
	more  chan []*manifest.Entry
	stop  context.CancelFunc
	loan  pool.Loan
	leaf  *oldLeaf
}

// oldLeaf is the reusable memory for the entries of a small folder.
type oldLeaf struct {
	entries  []manifest.Entry
	pointers []*manifest.Entry
}

var oldLeaves = sync.Pool{New: func() any { return new(oldLeaf) }}

func (p *pass) openPast(old origin) *past {
	h := &past{nodes: oldNodes{pass: p, site: p.site, record: p.last.Folder(old.record)}}
	if old.entry == nil {
		return h
	}
	if old.top == nil {
		if found, err := h.nodes.Get(p.ctx, []chunk.Name{old.entry.Tree}); err == nil {
			old.top = found[0]
		}
	}
	nodes := h.nodes
	nodes.top = chunk.Chunk{Name: old.entry.Tree, Data: old.top}
	h.outline, _ = manifest.ReadOutline(p.ctx, nodes, old.entry)
	h.leaf = oldLeaves.Get().(*oldLeaf)
	if entries, ok := manifest.SmallDir(p.ctx, nodes, old.top, h.leaf.entries); ok {
		h.ahead = h.leaf.pointers[:0]
		for i := range entries {
			lighten(&entries[i])
			h.ahead = append(h.ahead, &entries[i])
		}
		*h.leaf = oldLeaf{entries, h.ahead}
		return h
	}
	var ctx context.Context
	ctx, h.stop = context.WithCancel(p.ctx)
	if h.loan.From = &p.decoding; h.loan.Take(decodingCost) {
		h.more = make(chan []*manifest.Entry, oldBatches)
		go h.decode(ctx, manifest.Narrow(nodes), old.entry.Tree)
	} else {
		h.more = make(chan []*manifest.Entry)
		go h.decode(ctx, manifest.Narrowest(nodes), old.entry.Tree)
	}
	return h
}

// lighten drops what may be long in an old entry. Only a file's attributes are of
// any use, and long ones can be read from the file again.
func lighten(e *manifest.Entry) {
	if e.Target = ""; e.Type != manifest.File || e.Bulk() > maxHeldBulk {
		e.Xattrs = []manifest.Xattr{}
	}
}

// isLightened reports whether an old file may have had attributes that are not at hand.
func isLightened(e *manifest.Entry) bool { return e.Xattrs != nil && len(e.Xattrs) == 0 }

func costOf(e *manifest.Entry) int { return entryCost + len(e.Name) + e.Bulk() }

// decode fills h.more, as far as the base can be read.
func (h *past) decode(ctx context.Context, src chunk.Source, tree chunk.Name) {
	defer close(h.more)
	defer h.loan.Return()
	var batch []*manifest.Entry
	size := 0
	for e, err := range manifest.Entries(ctx, src, tree) {
		if err != nil {
			break
		}
		lighten(e)
		batch = append(batch, e)
		if size += costOf(e); size > oldBatch {
			h.more <- batch
			batch, size = make([]*manifest.Entry, 0, len(batch)), 0
		}
	}
	h.more <- batch
}

// close ends the life of all old entries and items.
func (h *past) close() {
	if h.more != nil {
		for h.stop(); h.peek() != nil; {
			h.ahead = nil
		}
	}
	if h.leaf != nil {
		clear(h.leaf.entries)
		oldLeaves.Put(h.leaf)
	}
	h.nodes.record.Close()
}

// peek returns the next old entry, or nil at the end or where the rest can't be read.
func (h *past) peek() *manifest.Entry {
	if len(h.ahead) == 0 && h.more != nil {
		h.ahead = <-h.more // Only the last batch may be empty.
	}
	if len(h.ahead) == 0 {
		return nil
	}
	return h.ahead[0]
}

// stretch is a run of a folder's names with their past. A folder is saved a
// stretch at a time, which bounds memory, and most folders are one stretch.
type stretch struct {
	names []string
	// was[i] and item[i] are what the base and the cache have under names[i], or nil.
	was  []*manifest.Entry
	item []*cache.Item
	// goneDirs are the old folders whose names are no longer there.
	goneDirs []origin
	// tops has the top nodes of some of the old folders.
	tops chunk.Map

	// entries[i] is what becomes of names[i], once work is done.
	entries []saved
	work    sync.WaitGroup
	// filled[i] says that entries[i] is there already. It may be nil.
	filled []bool
	// loan covers all of this.
	loan pool.Loan

	mu       sync.Mutex
	likeness *manifest.Likeness
}

// nameCost is the most that a name takes in a stretch: its new entry, and its item in the cache.
func nameCost(name string) int { return 2*(entryCost+len(name)) + maxHeldBulk }

// nextLength returns how many names are worth taking from a listing for the next stretch.
func (p *pass) nextLength() int {
	if p.stretches.Has(stretchLength * nameCost("")) {
		return stretchLength
	}
	return taskLength
}

// stretch joins names with the old entries up to the last of them, or with all
// that are left if these are the folder's final names. It may take only the first names.
func (h *past) stretch(names []string, final bool) *stretch {
	s := &stretch{names: names, was: make([]*manifest.Entry, len(names)), item: make([]*cache.Item, len(names))}
	s.loan = pool.Loan{From: &h.nodes.pass.stretches, Free: shortStretch}
	old := make([]*manifest.Entry, 0, len(names))
	gone := 0
	// skip passes over the old entries before a name. A bounded number are kept as bases.
	skip := func(before func(*manifest.Entry) bool) {
		for e := h.peek(); e != nil && before(e); e = h.peek() {
			h.ahead = h.ahead[1:]
			if gone == stretchLength || !s.loan.Take(entryCost+len(e.Name)) {
				continue
			}
			e = &manifest.Entry{Name: e.Name, Type: e.Type, Content: e.Content} // so as not to keep its attributes
			old = append(old, e)
			gone++
			if e.Type == manifest.Dir {
				s.goneDirs = append(s.goneDirs, origin{entry: e, record: folderOf(h.nodes.record.Seek(e.Name))})
			}
		}
	}
	for i, name := range names {
		cost := nameCost(name)
		if e := h.peek(); e != nil { // That is the old entry with this name, or one much like it.
			cost += costOf(e)
		}
		if !s.loan.Take(cost) && i > 0 {
			s.names, s.was, s.item, final = names[:i], s.was[:i], s.item[:i], false
			break
		}
		skip(func(e *manifest.Entry) bool { return e.Name < name })
		if e := h.peek(); e != nil && e.Name == name {
			s.was[i] = e
			old = append(old, e)
			h.ahead = h.ahead[1:]
		}
		s.item[i] = h.nodes.record.Seek(name)
	}
	if final {
		skip(func(*manifest.Entry) bool { return gone < stretchLength })
	}
	s.entries = h.nodes.pass.entryPool.get(len(s.names))
	s.likeness = manifest.NewLikeness(old)
	h.nodes.prefetch(s)
	return s
}

func folderOf(item *cache.Item) cache.Ref {
	if item == nil {
		return 0
	}
	return item.Folder
}

func (s *stretch) match(e *manifest.Entry) *manifest.Entry {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.likeness.Match(e)
}

// moved returns what the cache knows of the file or folder with this ID, if it
// was somewhere else than under item's name and the base has its content.
func (p *pass) moved(item *cache.Item, id uint64) *cache.Item {
	if !p.lastIsBase || p.IgnoreInode || item != nil && item.ID == id {
		return nil
	}
	return p.last.Find(id)
}

// oldFolder chooses the old version of the folder names[i]: the same folder
// wherever it was, else the one with its name or a like name, else the only one
// that has gone.
func (f *folder) oldFolder(s *stretch, i int, info *scan.Info) origin {
	// Without a birth time, an ID may as well be that of a file on another file system.
	sure := info.BirthTime != manifest.Time{}
	if it := f.moved(s.item[i], info.ID()); it != nil && it.Folder != 0 && sure {
		return origin{entry: manifest.Root(it.Tree), record: it.Folder, lastRead: cmp.Or(noteOf(it).carriedSince, f.baseTime)}
	}
	if was := s.was[i]; was != nil && was.Type == manifest.Dir {
		return origin{entry: was, record: folderOf(s.item[i]), top: s.tops[was.Tree], onlyAlike: f.old.onlyAlike, lastRead: f.old.lastReadOf(was)}
	}
	old := s.likeFolder(i)
	old.onlyAlike = true
	if f.IgnoreInode || !sure {
		old.record = 0 // Nothing would tell its files from these, so none may pass for unchanged.
	}
	return old
}

// likeFolder returns the old folder with a name like names[i], or else the only one that has gone.
func (s *stretch) likeFolder(i int) origin {
	like := s.match(&manifest.Entry{Name: s.names[i], Type: manifest.Dir})
	if like == nil {
		if len(s.goneDirs) == 1 {
			return s.goneDirs[0]
		}
		return origin{record: folderOf(s.item[i])}
	}
	if at, ok := slices.BinarySearch(s.names, like.Name); ok {
		return origin{entry: like, record: folderOf(s.item[at])}
	}
	return s.goneDirs[slices.IndexFunc(s.goneDirs, func(o origin) bool { return o.entry == like })]
}

// oldFile chooses the old file to align names[i] with, given as much of its new
// content as is known. Evidence in the content counts most. Then comes the same
// file under its old name, which is what finds a short log after its rotation.
func (p *pass) oldFile(s *stretch, i int, id uint64, now manifest.Content) *manifest.Entry {
	like := s.match(&manifest.Entry{Name: s.names[i], Type: manifest.File, Content: now})
	if like != nil && like.Equal(now) {
		return like
	}
	if it := p.moved(s.item[i], id); it != nil && it.Folder == 0 && it.Size > 0 && (like == nil || !sameStart(like.Content, now)) {
		return &manifest.Entry{Type: manifest.File, Content: it.Content}
	}
	return like
}

func sameStart(a, b manifest.Content) bool {
	head := func(c manifest.Content) uint32 {
		if len(c.Extents) > 0 {
			return c.Extents[0].Cut
		}
		return c.Head
	}
	return head(a) != 0 && head(a) == head(b)
}

// entryPool keeps the entries of finished stretches for later ones, by size. Memory
// that a process touches for the first time costs it more than the work done in it.
type entryPool [stretchBits + 1]sync.Pool

func (s *entryPool) get(n int) []saved {
	class := bits.Len(uint(max(n, 1) - 1))
	if used, ok := s[class].Get().(*[]saved); ok {
		return (*used)[:n]
	}
	return make([]saved, n, 1<<class)
}

func (s *entryPool) put(entries []saved) {
	clear(entries)
	s[bits.Len(uint(cap(entries)-1))].Put(&entries)
}
