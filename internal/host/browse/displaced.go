package browse

import (
	"context"
	"errors"
	"os"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
)

// DisplacedPrefix begins the name of each folder in which displaced entries are written out. A snapshot's short ID follows.
const DisplacedPrefix = manifest.DisplacedName + "-"

// Displaced is the folder that a restore or an archive of one path adds for the entries that were displaced at or below it.
type Displaced struct {
	// Entry admits only this process's user. It has a folder for each generation, which stands for the folder that is written.
	Entry *manifest.Entry
	// Source has the nodes of Entry, and all of the snapshot.
	Source chunk.Source
}

// DisplacedAt returns what the snapshot id, whose top node is root, has displaced at or below a path that holds e. That is nil for nothing.
func DisplacedAt(ctx context.Context, src chunk.Source, id record.ID, root chunk.Name, path string, e *manifest.Entry) (*Displaced, error) {
	stored, err := manifest.FindDisplaced(ctx, src, root)
	if stored == nil {
		return nil, err
	}
	made := manifest.NewOverlay(src)
	generations := manifest.NewDirBuilder(nil, made.Emit)
	for generation, err := range manifest.Entries(ctx, src, stored.Tree) {
		if err == nil {
			generation, err = narrowed(ctx, made, generation, path, e)
		}
		if err == nil {
			err = generations.Add(generation)
		}
		if err != nil && !errors.Is(err, manifest.ErrNotFound) {
			return nil, err
		}
	}
	folder := *stored
	if folder.Tree, err = generations.Finish(); err != nil || folder.IsEmptyDir() {
		return nil, err
	}
	folder.Name, folder.UID, folder.GID = DisplacedPrefix+id.Short(), uint32(max(0, os.Geteuid())), uint32(max(0, os.Getegid()))
	return &Displaced{&folder, made}, nil
}

// narrowed returns a generation with only what it has at a path, or ErrNotFound. That is the contents of a folder if e is
// one too, and else the entry under its name.
func narrowed(ctx context.Context, made *manifest.Overlay, generation *manifest.Entry, path string, e *manifest.Entry) (*manifest.Entry, error) {
	earlier, err := manifest.Lookup(ctx, made, generation.Tree, path)
	if err != nil {
		return nil, err
	}
	folder := *generation
	switch {
	case path == "/":
	case earlier.Type == manifest.Dir && e.Type == manifest.Dir:
		folder = *earlier
		folder.Name = generation.Name
	default:
		folder.Tree = chunk.Name{}
		folder.Tree, err = manifest.EditDir(ctx, made, &folder, []manifest.Edit{{Name: earlier.Name, Entry: earlier}}, made.Emit)
	}
	return &folder, err
}
