// Package manifesttest builds manifest trees in memory for tests.
package manifesttest

import (
	"context"
	"maps"
	"os"
	"slices"
	"strings"
	"sync"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

// Tree maps absolute paths to what is there. Directories on the way are implied.
type Tree map[string]Item

// Item is an entry, without its Name and Content, and what a file consists of.
type Item struct {
	manifest.Entry
	// Parts are a file's extents: a string is one chunk, an int a hole, and an
	// Extent is taken as it is, with no chunk stored.
	Parts []any
}

// File returns a plain file.
func File(parts ...any) Item {
	return Item{Entry: manifest.Entry{Type: manifest.File, Mode: 0o644, ModTime: manifest.Time{Sec: 1e9}}, Parts: parts}
}

// Dir returns a plain directory.
func Dir() Item {
	return Item{Entry: manifest.Entry{Type: manifest.Dir, Mode: 0o755, ModTime: manifest.Time{Sec: 1e9}}}
}

// Symlink returns a symbolic link.
func Symlink(target string) Item {
	return Item{Entry: manifest.Entry{Type: manifest.Symlink, Mode: 0o777, ModTime: manifest.Time{Sec: 1e9}, Target: target}}
}

// With returns the item after edit has changed its entry.
func (it Item) With(edit func(*manifest.Entry)) Item {
	edit(&it.Entry)
	return it
}

// Text returns a file's content.
func (it Item) Text() string {
	var text strings.Builder
	for _, part := range it.Parts {
		if hole, ok := part.(int); ok {
			part = string(make([]byte, hole))
		}
		text.WriteString(part.(string))
	}
	return text.String()
}

// Build stores the tree's chunks and nodes in store and returns its root.
// It panics if the tree is not valid.
func (t Tree) Build(store chunk.Map) chunk.Name {
	emit := emitTo(store)
	folders := map[string]Tree{}
	for path, item := range t {
		name, rest, deeper := strings.Cut(path[1:], "/")
		if folders[name] == nil {
			folders[name] = Tree{}
		}
		if deeper {
			folders[name]["/"+rest] = item
		}
	}
	dir := manifest.NewDirBuilder(nil, emit)
	for _, name := range slices.Sorted(maps.Keys(folders)) {
		item, explicit := t["/"+name]
		if !explicit {
			item = Dir()
		}
		item.Name = name
		if item.Type == manifest.Dir {
			item.Tree = folders[name].Build(store)
		} else {
			item.Content = content(store, item.Parts, emit)
		}
		must(dir.Add(&item.Entry))
	}
	root, err := dir.Finish()
	must(err)
	return root
}

// KeyList stores a list that has one version of each key, with this content, and returns its top node.
func KeyList(store chunk.Map, objects map[string]string) chunk.Name {
	emit := emitTo(store)
	list := manifest.NewKeyListBuilder(nil, emit)
	for _, key := range slices.Sorted(maps.Keys(objects)) {
		e := File().Entry
		e.Name, e.Object, e.Content = manifest.KeyName(key, "1"), "etag", content(store, []any{objects[key]}, emit)
		e.UID, e.GID = uint32(os.Geteuid()), uint32(os.Getegid())
		must(list.Add(&e))
	}
	top, err := list.Finish()
	must(err)
	return top
}

func emitTo(store chunk.Map) manifest.Emit {
	return func(n manifest.Node) error {
		store[n.Name] = n.Data
		return nil
	}
}

func content(store chunk.Map, parts []any, emit manifest.Emit) manifest.Content {
	file := manifest.NewFileBuilder(nil, emit)
	for _, part := range parts {
		switch part := part.(type) {
		case string:
			data := []byte(part)
			must(file.Add(manifest.Extent{Name: store.Add(data), Size: uint64(len(data)), Cut: manifest.CutOf(data)}))
		case int:
			must(file.Add(manifest.Extent{Size: uint64(part)}))
		case manifest.Extent:
			must(file.Add(part))
		default:
			panic("a part is a string, an int or an Extent")
		}
	}
	c, err := file.Finish()
	must(err)
	return c
}

func must(err error) {
	if err != nil {
		panic(err)
	}
}

// Counter is a source that records what it is asked for.
type Counter struct {
	chunk.Source
	mu sync.Mutex
	// Calls and Names may be read while no Get runs.
	Calls int
	Names []chunk.Name
}

// Get implements chunk.Source.
func (c *Counter) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	c.mu.Lock()
	c.Calls++
	c.Names = append(c.Names, names...)
	c.mu.Unlock()
	return c.Source.Get(ctx, names)
}
