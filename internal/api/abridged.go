package api

import (
	"context"
	"errors"
	"path"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
)

// Lists chooses snapshots by a request. An abridged record does not say whether its job
// names the request's paths, so it is taken to, until Check has found otherwise.
type Lists struct {
	*LatestRequest
	names map[record.Job]bool
}

// Matches is that of the request, as far as is known.
func (l *Lists) Matches(s *record.Snapshot) bool {
	req := *l.LatestRequest
	if len(req.Paths) > 0 && s.Abridged() {
		if names, known := l.names[s.Job()]; known && !names {
			return false
		}
		req.Paths = slices.DeleteFunc(slices.Clone(req.Paths), func(path string) bool { return Overlaps(s, path) })
	}
	return req.Matches(s)
}

// Check reads the manifest of a snapshot that Matches, if need be, and reports whether it still does.
func (l *Lists) Check(ctx context.Context, src chunk.Source, s *record.Snapshot) (bool, error) {
	if len(l.Paths) == 0 || !s.Abridged() {
		return true, nil
	}
	if names, known := l.names[s.Job()]; known {
		return names, nil
	}
	names, err := hasSources(ctx, src, s, l.Paths)
	if err != nil {
		return false, err
	}
	if l.names == nil {
		l.names = map[record.Job]bool{}
	}
	l.names[s.Job()] = names
	return names, nil
}

// hasSources reports whether an abridged snapshot's manifest holds each path, in a folder that it does not hold whole.
func hasSources(ctx context.Context, src chunk.Source, s *record.Snapshot, sources []string) (bool, error) {
	for _, source := range sources {
		dir, err := manifest.Lookup(ctx, src, s.Root, path.Dir(source))
		var e *manifest.Entry
		if err == nil {
			e, err = manifest.Find(ctx, src, dir, path.Base(source))
		}
		if err != nil && !errors.Is(err, manifest.ErrNotFound) {
			return false, err
		}
		if err != nil || !dir.Partial || len(source) < len(s.Paths[0]) {
			return false, nil
		}
		if e.Partial && !e.IsEmptyDir() {
			if leads, err := onlyLeads(ctx, src, s); leads || err != nil {
				return false, err
			}
		}
	}
	return true, nil
}

// onlyLeads reports whether the Partial folders of s are known to lie above its sources. They may instead
// be sources from which something was left out, but then what s holds whole is not the job's list.
func onlyLeads(ctx context.Context, src chunk.Source, s *record.Snapshot) (bool, error) {
	whole, err := manifest.Sources(ctx, src, s.Root, string(s.Paths[0]))
	return record.JobOf(whole) == s.Job(), err
}
