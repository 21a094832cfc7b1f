package manifest

import (
	"cmp"
	"context"
	"path"
	"slices"
	"sort"
	"strings"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

const (
	// The search for a file may read a node for each bytesPerNode of it, nodesAtOnce at a time.
	bytesPerNode, nodesAtOnce = 4 << 10, 64
	// A Lookalikes starts afresh once it knows mostKnown files or nodes.
	mostKnown = 1 << 15
	// Of the mostCompared files that are nearest in size, those come first whose names the new one contains.
	mostCompared = 512
)

// Lookalikes proposes old files from which a new one may derive, where no name tells: a document that was saved under
// a new name, or a layer that is named by its hash. They have its extension and nearly its size, and only their
// content can tell more. It reads the base's folders outwards from the file's, as far as the file's size pays for.
//
// Its files must come from one Diff, in order. It is not safe for concurrent use.
type Lookalikes struct {
	// Source has the base's nodes. One that can't be read is passed over.
	Source chunk.Source
	// Suits reports whether a file is of a kind that is worth the search.
	Suits func(*Entry) bool

	// byExtension has the old files so far, by size.
	byExtension map[string][]*Entry
	files       int
	// pending are the nodes to read, the nearest last.
	pending []child
	read    map[chunk.Name]bool
}

// For returns up to so many old files, the likeliest first. It has none for a file whose old version has its very path.
func (l *Lookalikes) For(ctx context.Context, file *Versions, most int) []*Entry {
	if !l.Suits(file.Entry) || file.keptItsPath() {
		return nil
	}
	if l.read == nil || max(l.files, len(l.read), len(l.pending)) >= mostKnown {
		l.byExtension, l.files, l.pending, l.read = map[string][]*Entry{}, 0, nil, map[chunk.Name]bool{}
	}
	first := len(l.pending)
	for folder := file.Folder; folder != nil; folder = folder.Folder {
		if len(folder.Old) > 0 && !folder.Old[0].Tree.IsZero() && !l.read[folder.Old[0].Tree] {
			l.pending = append(l.pending, folder.Old[0].top())
		}
	}
	slices.Reverse(l.pending[first:])
	l.explore(ctx, file.Name, int(min(file.Size/bytesPerNode, mostKnown)))

	near := nearestInSize(l.byExtension[extensionOf(file.Name)], file.Size)
	near = slices.DeleteFunc(near, func(e *Entry) bool {
		return slices.ContainsFunc(file.Old, func(old *Entry) bool { return old.SameData(e) })
	})
	var named, others []*Entry
	for _, e := range near {
		if stem := strings.TrimSuffix(path.Base(e.Name), path.Ext(e.Name)); strings.Contains(path.Base(file.Name), stem) && len(named) < most/2 {
			named = append(named, e)
		} else {
			others = append(others, e)
		}
	}
	return append(named, others...)[:min(len(near), most)]
}

func (v *Versions) keptItsPath() bool {
	for ; v != nil; v = v.Folder {
		if len(v.Old) == 0 || v.Old[0].Name != v.Name {
			return false
		}
	}
	return true
}

func extensionOf(name string) string { return strings.ToLower(path.Ext(name)) }

// explore reads up to so many nodes. In a long directory it begins around a name.
func (l *Lookalikes) explore(ctx context.Context, name string, nodes int) {
	for width := 1; nodes > 0 && len(l.pending) > 0 && l.files < mostKnown; width = min(2*width, nodesAtOnce) {
		var batch []child
		var names []chunk.Name
		for len(l.pending) > 0 && len(batch) < min(width, nodes) {
			c := l.pending[len(l.pending)-1]
			if l.pending = l.pending[:len(l.pending)-1]; !l.read[c.Name] {
				batch, names, l.read[c.Name] = append(batch, c), append(names, c.Name), true
			}
		}
		nodes -= len(batch)
		data, err := fetch(ctx, l.Source, names)
		if err != nil {
			return
		}
		for i, c := range slices.Backward(batch) {
			if n, err := c.load(data[i]); err == nil {
				l.take(n, name)
			}
		}
	}
}

func (l *Lookalikes) take(n *node, near string) {
	if n.kind == kindKeys {
		near = BeforeKey(near)
	}
	at := len(n.children) - len(n.childrenFrom(near))
	for distance := len(n.children); distance > 0; distance-- {
		for _, i := range [...]int{at - distance, at + distance - 1} {
			if i >= 0 && i < len(n.children) {
				l.pending = append(l.pending, n.children[i])
			}
		}
	}
	for i := range n.entries {
		if e := &n.entries[i]; e.Type == Dir && !e.Tree.IsZero() {
			l.pending = append(l.pending, e.top())
		} else if e.Type == File {
			l.add(e, n.kind == kindKeys)
		}
	}
}

func (l *Lookalikes) add(e *Entry, isObject bool) {
	name := e.Name
	if isObject {
		name = keyOf(e)
	}
	old := &Entry{Name: strings.Clone(name), Type: File, Content: e.Content} // A pointer would keep all of e's node.
	if !l.Suits(old) {
		return
	}
	old.Extents = slices.Clone(old.Extents)
	files := l.byExtension[extensionOf(name)]
	at, _ := slices.BinarySearchFunc(files, old, func(a, b *Entry) int {
		return cmp.Or(cmp.Compare(a.Size, b.Size), a.identity().Compare(b.identity()))
	})
	if at == len(files) || !files[at].SameData(old) {
		l.byExtension[extensionOf(name)] = slices.Insert(files, at, old)
		l.files++
	}
}

// nearestInSize returns those of the files, which ascend in size, that are within a factor of two. The nearest come first.
func nearestInSize(files []*Entry, size uint64) (near []*Entry) {
	above := sort.Search(len(files), func(i int) bool { return files[i].Size >= size })
	for below := above - 1; len(near) < mostCompared; {
		smaller, larger := below >= 0 && files[below].Size >= size/2, above < len(files) && files[above].Size/2 <= size
		switch {
		case smaller && (!larger || size-files[below].Size <= files[above].Size-size):
			near, below = append(near, files[below]), below-1
		case larger:
			near, above = append(near, files[above]), above+1
		default:
			return near
		}
	}
	return near
}
