package api

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/format/sources"
)

// Match says whether a snapshot is among those that a request means.
type Match int

// The three answers. Nothing is ended or locked on CantTell, and nothing is left out in silence.
const (
	CantTell Match = iota
	No
	Yes
)

// ErrSourcesUnknown is why a manifest that was read has left a Match open.
var ErrSourcesUnknown = errors.New("it does not record which of its folders were sources")

// Undecided is the error for a snapshot whose Match stays CantTell.
func Undecided(info *SnapshotInfo, why error) error {
	return fmt.Errorf("can't tell whether snapshot %s of %s/%s matches --path: %s",
		info.ID.Short(), info.Snapshot.Host, info.Snapshot.Dataset, why.Error()) // The cause does not choose the exit code.
}

// Matcher is the one rule for which snapshots a request means. An abridged record may not say
// whether the request's paths are among its sources. Then the answer is CantTell until Look has read a manifest.
type Matcher struct {
	// The request may be replaced by one with the same Paths.
	*LatestRequest
	bySources map[record.SourceSet]Match
	byTree    map[tree]Match
}

// tree is all that Look goes by.
type tree struct {
	root chunk.Name
	set  record.SourceSet
}

// Match answers from the record, and from the manifests that have been read.
func (m *Matcher) Match(s *record.Snapshot) Match {
	rest, abridged := *m.LatestRequest, len(m.Paths) > 0 && s.Abridged()
	if abridged {
		rest.Paths = slices.DeleteFunc(slices.Clone(m.Paths), func(path string) bool { return Encloses(s, path) })
	}
	switch {
	case !rest.Matches(s):
		return No
	case !abridged || s.HasSources(m.Paths):
		return Yes
	}
	set, known := s.SourceSet()
	if match := m.bySources[set]; known && match != CantTell {
		return match
	}
	return m.byTree[tree{s.Root, set}]
}

// MayMatch reports whether a snapshot has not been ruled out.
func (m *Matcher) MayMatch(s *record.Snapshot) bool { return m.Match(s) != No }

// WouldLook reports whether Look has yet to try a manifest that may tell.
func (m *Matcher) WouldLook(s *record.Snapshot) bool {
	if m.Match(s) != CantTell {
		return false
	}
	set, _ := s.SourceSet()
	_, tried := m.byTree[tree{s.Root, set}]
	return !tried
}

// Look is Match, but reads the manifest if need be. With an error the answer is CantTell, and another source may do better.
func (m *Matcher) Look(ctx context.Context, src chunk.Source, s *record.Snapshot) (Match, error) {
	if match := m.Match(s); match != CantTell {
		return match, nil
	}
	if m.byTree == nil {
		m.byTree, m.bySources = map[tree]Match{}, map[record.SourceSet]Match{}
	}
	set, _ := s.SourceSet()
	match := CantTell
	list, err := sources.Of(ctx, src, s)
	switch {
	case err != nil:
	case !list.Exact:
		match, err = ruleOut(ctx, src, s.Root, m.Paths)
	case slices.ContainsFunc(m.Paths, func(path string) bool { return !slices.Contains(list.Paths, path) }):
		match = No
	default:
		match = Yes
	}
	m.byTree[tree{s.Root, set}] = match
	if list.Exact && s.HasSources(list.Paths) {
		m.bySources[set] = match
	}
	return match, err
}

// ruleOut says No if a tree has nothing at one of the paths.
func ruleOut(ctx context.Context, src chunk.Source, root chunk.Name, paths []string) (Match, error) {
	for _, path := range paths {
		if _, err := manifest.Lookup(ctx, src, root, path); errors.Is(err, manifest.ErrNotFound) {
			return No, nil
		} else if err != nil {
			return CantTell, err
		}
	}
	return CantTell, nil
}
