package manifest

import (
	"context"
	"errors"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// An entry is displaced if a backup saved it, and then found another file or folder under its name. The snapshot keeps
// such entries in one folder of its root, which is marked Displaced:
//
//	/meshvault-displaced/1/var/log/app.log
//
// The numbered folders are generations. Each stands for "/", and has made-up folders that lead to the displaced
// entries. A path that was displaced several times is in several generations, the earliest file first.

// DisplacedName is the name of that folder. If the host has such a name in its root, plus signs are added until it is free.
const DisplacedName = "meshvault-displaced"

// FindDisplaced returns the folder of displaced entries in the tree whose top node is root, or nil if it has none.
func FindDisplaced(ctx context.Context, src chunk.Source, root chunk.Name) (*Entry, error) {
	for name := DisplacedName; ; name += "+" {
		switch e, err := Find(ctx, src, Root(root), name); {
		case errors.Is(err, ErrNotFound):
			return nil, nil
		case err != nil || e.Displaced:
			return e, err
		}
	}
}

// DisplacedPaths returns where the tree at root keeps the displaced entries that had a path, the earliest first, as far as it can be read.
func DisplacedPaths(ctx context.Context, src chunk.Source, root chunk.Name, path string) (paths []string) {
	folder, _ := FindDisplaced(ctx, src, root)
	if folder == nil {
		return nil
	}
	for generation, err := range Entries(ctx, src, folder.Tree) {
		if err != nil {
			break
		}
		if _, err := Lookup(ctx, src, generation.Tree, path); err == nil {
			paths = append(paths, "/"+folder.Name+"/"+generation.Name+path)
		}
	}
	return paths
}

// AddDisplaced returns the top node of the tree at root once that has folder, which it marks and names, as its folder of displaced entries.
func AddDisplaced(ctx context.Context, src chunk.Source, root chunk.Name, folder Entry, emit Emit) (chunk.Name, error) {
	folder.Displaced = true
	for name := DisplacedName; ; name += "+" {
		switch _, err := Find(ctx, src, Root(root), name); {
		case errors.Is(err, ErrNotFound):
			return EditDir(ctx, src, Root(root), []Edit{{Name: name, Entry: &folder}}, emit)
		case err != nil:
			return root, err
		}
	}
}

// WithoutDisplaced returns the top node that the tree at root would have without displaced entries, and a source of that tree.
func WithoutDisplaced(ctx context.Context, src chunk.Source, root chunk.Name) (chunk.Name, chunk.Source, error) {
	folder, err := FindDisplaced(ctx, src, root)
	if folder == nil {
		return root, src, err
	}
	made := NewOverlay(src)
	root, err = EditDir(ctx, src, Root(root), []Edit{{Name: folder.Name}}, made.Emit)
	return root, made, err
}

// Overlay is a source of nodes that were made in memory, and of all that another source has.
type Overlay struct {
	made chunk.Map
	src  chunk.Source
}

// NewOverlay returns an Overlay that has no nodes of its own yet.
func NewOverlay(src chunk.Source) *Overlay { return &Overlay{chunk.Map{}, src} }

// Emit adds a node. It must not be called beside Get.
func (o *Overlay) Emit(n Node) error {
	o.made[n.Name] = n.Data
	return nil
}

// Get implements chunk.Source.
func (o *Overlay) Get(ctx context.Context, names []chunk.Name) (found [][]byte, err error) {
	var stored [][]byte
	if ask := slices.DeleteFunc(slices.Clone(names), func(name chunk.Name) bool { return o.made[name] != nil }); len(ask) > 0 {
		if stored, err = o.src.Get(ctx, ask); err != nil {
			return nil, err
		}
	}
	found = make([][]byte, len(names))
	for i, name := range names {
		if found[i] = o.made[name]; found[i] == nil {
			found[i], stored = stored[0], stored[1:]
		}
	}
	return found, nil
}
