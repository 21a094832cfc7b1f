package manifest

import (
	"context"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// Sources returns the paths at or below top that the tree at root holds whole: each is
// no Partial folder, but those between it and top are. They are the sources of the backup,
// except that a source from which something was left out gives what remains of it.
func Sources(ctx context.Context, src chunk.Source, root chunk.Name, top string) (paths []string, err error) {
	var add func(path string, e *Entry) error
	add = func(path string, e *Entry) error {
		if !e.Partial || e.IsEmptyDir() {
			paths = append(paths, path)
			return nil
		}
		for below, err := range Entries(ctx, src, e.Tree) {
			if err == nil && !below.Displaced {
				err = add(Join(path, below.Name), below)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
	e, err := Lookup(ctx, src, root, top)
	if err == nil {
		err = add(top, e)
	}
	return paths, err
}
