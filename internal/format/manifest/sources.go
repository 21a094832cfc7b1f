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

// Role says what an entry is to the sources of its backup. It is zero for one that only lies in a source.
type Role uint8

// The values are part of the format. A source may also lead to another.
const (
	IsSource Role = 1 << iota
	LeadsToSource
)

// MarkedSources returns the entries whose Role is that of a source. "/" has no entry, and is never among them.
// complete says that the tree has nothing outside those, so that no mark can be missing.
func MarkedSources(ctx context.Context, src chunk.Source, root chunk.Name) (paths []string, complete bool, err error) {
	complete = true
	var search func(folder string, tree chunk.Name, inSource bool) error
	search = func(folder string, tree chunk.Name, inSource bool) error {
		for e, err := range Entries(ctx, src, tree) {
			if err != nil {
				return err
			}
			isSource := e.Role&IsSource != 0
			if isSource {
				paths = append(paths, Join(folder, e.Name))
			}
			complete = complete && (inSource || e.Role != 0 || e.Displaced)
			if e.Role&LeadsToSource == 0 || e.Type != Dir {
				continue
			}
			if err := search(Join(folder, e.Name), e.Tree, inSource || isSource); err != nil {
				return err
			}
		}
		return nil
	}
	err = search("/", root, false)
	return paths, complete, err
}
