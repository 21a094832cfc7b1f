package disk

import (
	"bytes"
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

const pageSize = 4 << 10

// inode is a file or a folder, as it is now and as it was last synced.
type inode struct {
	// A folder has these.
	entries, syncedEntries map[string]*inode

	// A page is nil if it holds zeros. Only a dirty one is changed in place, so copies share the rest.
	pages, syncedPages [][]byte
	size, syncedSize   int64
	dirty              map[int]bool
	// bad holds the pages that read as EIO until they are written again.
	bad map[int]bool
	// holes holds the pages that take no space.
	holes map[int]bool
	// allocated is the space that Preallocate has taken.
	allocated int64
	modified  time.Time
	links     int
}

func newFolder() *inode {
	return &inode{entries: map[string]*inode{}, syncedEntries: map[string]*inode{}, links: 1}
}

func (n *inode) isFolder() bool { return n.entries != nil }

func pagesFor(size int64) int { return int((size + pageSize - 1) / pageSize) }

// space returns what the inode and all below it take up.
func (n *inode) space() int64 {
	total := int64(pagesFor(max(n.size, n.allocated))-len(n.holes)) * pageSize
	for _, child := range n.entries {
		total += child.space()
	}
	return total
}

// read fills p, which must end inside the file. It stops at a bad page.
func (n *inode) read(p []byte, at int64) (done int) {
	for done < len(p) {
		i, offset := int(at/pageSize), int(at%pageSize)
		if n.bad[i] {
			break
		}
		part := p[done:min(len(p), done+pageSize-offset)]
		if n.pages[i] == nil {
			clear(part)
		} else {
			copy(part, n.pages[i][offset:])
		}
		done, at = done+len(part), at+int64(len(part))
	}
	return done
}

func (n *inode) write(p []byte, at int64) {
	n.resize(max(n.size, at+int64(len(p))))
	for len(p) > 0 {
		copied := copy(n.dirtyPage(int(at / pageSize))[at%pageSize:], p)
		p, at = p[copied:], at+int64(copied)
	}
}

func (n *inode) dirtyPage(i int) []byte {
	if !n.dirty[i] {
		page := make([]byte, pageSize)
		copy(page, n.pages[i])
		if n.dirty == nil {
			n.dirty = map[int]bool{}
		}
		n.pages[i], n.dirty[i] = page, true
		delete(n.bad, i)
		delete(n.holes, i)
	}
	return n.pages[i]
}

func (n *inode) resize(size int64) {
	if size < n.size {
		// What is cut off is gone at once, as a journal may have it.
		if size%pageSize != 0 {
			clear(n.dirtyPage(int(size / pageSize))[size%pageSize:])
		}
		maps.DeleteFunc(n.dirty, func(i int, _ bool) bool { return i >= pagesFor(size) })
		maps.DeleteFunc(n.holes, func(i int, _ bool) bool { return i >= pagesFor(size) })
		n.syncedSize = min(n.syncedSize, size)
		n.syncedPages = resized(n.syncedPages, n.syncedSize)
	}
	n.pages, n.size, n.modified = resized(n.pages, size), size, time.Now()
}

func resized(pages [][]byte, size int64) [][]byte {
	if extra := pagesFor(size) - len(pages); extra >= 0 {
		return append(pages, make([][]byte, extra)...)
	}
	return slices.Delete(pages, pagesFor(size), len(pages))
}

// punch turns whole pages into a hole. That reaches the disk at once, which is the worst case.
func (n *inode) punch(from, to int) {
	if n.holes == nil {
		n.holes = map[int]bool{}
	}
	for i := from; i < min(to, len(n.pages)); i++ {
		n.pages[i], n.holes[i] = nil, true
		if i < len(n.syncedPages) {
			n.syncedPages[i] = nil
		}
		delete(n.dirty, i)
		delete(n.bad, i)
	}
	n.modified = time.Now()
}

func (n *inode) sync() {
	if n.isFolder() {
		n.syncedEntries = maps.Clone(n.entries)
		return
	}
	n.syncedPages, n.syncedSize = resized(n.syncedPages, n.size), n.size
	for i := range n.dirty {
		n.syncedPages[i] = n.pages[i]
	}
	n.dirty = nil
}

// survivor returns a copy of what would be on the disk after a power cut. Each
// folder's and each page's unsynced changes survive with the given chance.
func (n *inode) survivor(chance float64) *inode {
	lucky := func() bool { return chance == 1 || chance > 0 && rand.Float64() < chance }
	if n.isFolder() {
		folder, entries := newFolder(), n.syncedEntries
		if lucky() {
			entries = n.entries
		}
		for _, name := range slices.Sorted(maps.Keys(entries)) {
			folder.entries[name] = entries[name].survivor(chance)
		}
		folder.sync()
		return folder
	}
	file := &inode{size: n.syncedSize, allocated: n.allocated, modified: n.modified, bad: maps.Clone(n.bad), holes: maps.Clone(n.holes), links: 1}
	if lucky() {
		file.size = n.size
	}
	maps.DeleteFunc(file.holes, func(i int, _ bool) bool { return i >= pagesFor(file.size) })
	file.pages = resized(slices.Clone(n.syncedPages), file.size)
	for _, i := range slices.Sorted(maps.Keys(n.dirty)) {
		if i < len(file.pages) && lucky() {
			file.pages[i] = bytes.Clone(n.pages[i])
		}
	}
	file.syncedPages, file.syncedSize = slices.Clone(file.pages), file.size
	return file
}
