package restore

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/filter"
)

// landing is an entry of the snapshot, and where it really goes, in names as resolve gives them.
type landing struct {
	path  *manifest.Path
	entry *manifest.Entry
	place []string
	// recorded means that the backup went through the same symlink.
	recorded bool
}

// land notes where a symlink takes a folder. It fails if the snapshot has other data for that place.
func (r *restorer) land(ctx context.Context, l landing) error {
	if r.landings == nil {
		top := landing{path: r.base, entry: r.Entry, recorded: true}
		if r.inPlace {
			target, err := filepath.EvalSymlinks(r.base.String())
			if err != nil {
				return err
			}
			top.place = filter.Components(target)
		}
		r.landings = []landing{top}
	}
	for _, earlier := range r.landings {
		if earlier.path.String() == l.path.String() {
			return nil // An earlier pass has been here.
		}
		// What was one folder at the backup differs only by when it was read.
		if !l.recorded || !earlier.recorded {
			if err := r.checkOverlap(ctx, earlier, l); err != nil {
				return err
			}
		}
	}
	r.landings = append(r.landings, l)
	return nil
}

// checkOverlap fails if a and b would put different data under one name.
func (r *restorer) checkOverlap(ctx context.Context, a, b landing) error {
	if len(a.place) > len(b.place) {
		a, b = b, a
	}
	if !slices.Equal(a.place, b.place[:len(a.place)]) {
		return nil
	}
	bothFolders := a.entry.Type == manifest.Dir && b.entry.Type == manifest.Dir
	switch {
	case r.choose(a.path, a.entry) == manifest.Skip && a.entry != r.Entry, r.choose(b.path, b.entry) == manifest.Skip:
		return nil
	case len(a.place) < len(b.place) && a.entry.Type == manifest.Dir:
		return r.checkChild(ctx, a, b.place[len(a.place)], new(manifest.Finger), b)
	case a.entry.SameData(b.entry):
		return nil
	case !bothFolders:
		return fmt.Errorf("%s and %s, which differ, would become one", r.local(a.path), r.local(b.path))
	}
	var finger manifest.Finger
	for e, err := range manifest.Entries(ctx, r.src, b.entry.Tree) {
		if err == nil {
			err = r.checkChild(ctx, a, e.Name, &finger, b.child(e))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// checkChild is checkOverlap for what the folder a has under a name, if anything.
func (r *restorer) checkChild(ctx context.Context, a landing, name string, finger *manifest.Finger, b landing) error {
	e, err := finger.Find(ctx, r.src, a.entry, name)
	if errors.Is(err, manifest.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	return r.checkOverlap(ctx, a.child(e), b)
}

func (l landing) child(e *manifest.Entry) landing {
	return landing{path: l.path.Child(e.Name), entry: e, place: append(slices.Clip(l.place), e.Name)}
}
