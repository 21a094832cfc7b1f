package backup

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/host/filter"
)

// A wildcard can't tell a path that was deleted from one whose disk is not mounted. The base can, since it marks mount points.
// Such a path stays a source, so that it is named and carried forward. Any other job would get a new identity, and so keep its last snapshot.

// errUnmounted is stored with the carried entry, by which the next backup knows it.
var errUnmounted = gapError{record.GapDisk, "its disk is not mounted; mount it, or exclude this path"}

// addUnmounted arranges the sources anew, with those that the Wildcards miss for lack of a disk.
func (b *Backup) addUnmounted(ctx context.Context, site *client.Site, base *api.SnapshotInfo) (err error) {
	b.sources = b.found
	wildcards := b.storedWildcards()
	missing := b.missingFromCopies(wildcards)
	if len(wildcards) > 0 && base != nil && base.Snapshot.Job() == b.job() &&
		(base.Snapshot.Abridged() || base.Snapshot.SourcesHash() != chunk.Name(record.SourceSetOf(b.found.paths))) {
		nodes := site.Source(base.ID)
		for _, w := range wildcards {
			search := unmountedSearch{nodes: nodes, mapping: w.mapping}
			top := oldWay{entry: manifest.Root(base.Snapshot.Root), path: "/", place: b.found.root}
			if err := search.walk(ctx, top, filter.Components(w.pattern)); errors.Is(err, client.ErrUnreachable) {
				return err
			} else if err != nil { // A damaged snapshot must not stop the next.
				b.Notify(Event{Kind: Notice, Text: fmt.Sprintf("the last snapshot does not tell whether a disk under %s is missing: %v", w.pattern, err)})
			}
			missing = append(missing, search.sources...)
		}
	}
	if len(missing) > 0 {
		b.sources, err = arrange(slices.Concat(b.found.all, missing))
	}
	return err
}

// unmountedSearch finds what one wildcard found for the base on a disk that is away.
type unmountedSearch struct {
	nodes   chunk.Source
	mapping mapping
	sources []Source
}

// oldWay is an entry of the base, and how it was reached.
type oldWay struct {
	entry *manifest.Entry
	path  string
	// place is nil unless it is or leads to a source that was found tonight.
	place *place
	// mounts are the paths on the way that the base marks as mount points.
	mounts []string
}

// walk matches the rest of a pattern below an entry of the base.
func (s *unmountedSearch) walk(ctx context.Context, at oldWay, pattern []string) error {
	switch {
	case at.place.covers(pattern):
		return nil
	case len(pattern) == 0 || len(pattern) == 1 && pattern[0] == "**":
		if at.isUnmounted(s.mapping) {
			s.sources = append(s.sources, s.mapping.missingSource(filepath.FromSlash(at.path), errUnmounted))
		}
		return nil
	case at.entry.Type != manifest.Dir:
		return nil
	}
	rest := pattern[1:]
	if pattern[0] == "**" {
		if err := s.walk(ctx, at, rest); err != nil {
			return err
		}
		rest = pattern
	}
	for e, err := range manifest.Entries(ctx, s.nodes, at.entry.Tree) {
		if err != nil {
			return err
		}
		if e.Displaced || !glob.Match(pattern[0], e.Name) {
			continue
		}
		child := oldWay{new(*e), path.Join(at.path, e.Name), at.place.child(e.Name), at.mounts}
		if e.Mount {
			child.mounts = append(slices.Clip(at.mounts), child.path)
		}
		if err := s.walk(ctx, child, rest); err != nil {
			return err
		}
	}
	return nil
}

// covers reports whether all that a pattern can match below p, which may be nil, lies in one source.
func (p *place) covers(pattern []string) bool {
	if p == nil || p.source != nil {
		return p != nil
	}
	return len(pattern) > 0 && !glob.HasMeta(pattern[0]) && p.child(pattern[0]).covers(pattern[1:])
}

// isUnmounted reports whether the entry is missing from this host together with its disk.
func (at oldWay) isUnmounted(m mapping) bool {
	if _, err := os.Stat(m.readAt(at.path)); err == nil { // A symlink stays when the disk behind it goes.
		return false
	}
	// A mark is of the live folder or of its copy.
	mounted := func(point string) bool { return entersDisk(point) || entersDisk(m.readAt(point)) }
	if slices.ContainsFunc(at.mounts, func(point string) bool { return !mounted(point) }) {
		return true
	}
	// If it was missing then too, the base has no mark for its disk. It was deleted if a disk has come and it has not.
	if carried := at.entry.Carried; at.entry.Omitted != errUnmounted.text && (carried == nil || carried.Why != errUnmounted.text) {
		return false
	}
	for dir := at.path; dir != "/"; dir = path.Dir(dir) {
		if entersDisk(m.readAt(dir)) && filepath.FromSlash(dir) != m.to && !slices.Contains(at.mounts, dir) {
			return false
		}
	}
	return true
}
