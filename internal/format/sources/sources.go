// Package sources says which paths a snapshot has saved, also if its record is abridged.
package sources

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
)

// List is what is known of a snapshot's sources.
type List struct {
	Paths []string
	// Exact says that Paths are all the sources that the snapshot has anything of. Otherwise they are
	// what it holds whole, and any folder above or below them may be a source too.
	Exact bool
}

// Of returns a snapshot's sources. It reads the manifest only if the record is abridged.
func Of(ctx context.Context, src chunk.Source, s *record.Snapshot) (list List, err error) {
	if !s.Abridged() {
		for _, path := range s.Paths {
			list.Paths = append(list.Paths, string(path))
		}
		return List{list.Paths, true}, nil
	}
	marked, complete, err := manifest.MarkedSources(ctx, src, s.Root)
	switch withRoot := slices.Concat([]string{"/"}, marked); {
	case err != nil:
		return List{}, err
	case s.HasSources(marked):
		return List{marked, true}, nil
	case s.HasSources(withRoot):
		return List{withRoot, true}, nil
	case s.MarksSources() && complete: // An exclusion has left nothing of some source.
		return List{marked, true}, nil
	}
	top := "/"
	if len(s.Paths) > 0 {
		top = string(s.Paths[0])
	}
	whole, err := manifest.Sources(ctx, src, s.Root, top)
	if _, known := s.SourceSet(); err == nil && known {
		for guess := range guesses(top, whole) {
			if s.HasSources(guess) {
				return List{guess, true}, nil
			}
		}
	}
	return List{Paths: whole}, err
}
