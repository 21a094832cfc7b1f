package front

import (
	"context"
	"path"
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// routine is what shows that a file which does not compress has given way in the job's ordinary course.
type routine struct {
	// rotates means that the job usually replaces such files, and has replaced no more than usual.
	rotates bool
	third   thirdTree
}

// routineOf returns that for the comparison of s with an intact snapshot.
func routineOf(s *record.Snapshot, p past, intact *catalog.Entry) routine {
	return routine{rotates: s.Renewal.Unusual == 0 && s.Renewal.Usual != record.Volume{}, third: p.third(intact)}
}

// covers reports whether the file is of those that the job rotates.
func (r routine) covers(first fate) bool { return r.rotates && first.isDense() }

// thirdTree is that of a snapshot between two that are compared, or else just before them. Its root is zero if there is none.
type thirdTree struct{ root chunk.Name }

// third returns that for the comparison with old.
func (p *past) third(old *catalog.Entry) thirdTree {
	e := p.recent[0]
	if e.ID == old.ID {
		e = p.earlier
	}
	if e == nil || e.Snapshot.Rewritten {
		return thirdTree{}
	}
	return thirdTree{e.Snapshot.Root}
}

// isRenewed reports whether a file has had a third content under its name, like a dump. Ransomware replaces it once.
// If that can't be read, it has not.
func (f *front) isRenewed(ctx context.Context, was *manifest.Versions, now *manifest.Entry, third thirdTree) bool {
	if third.root.IsZero() {
		return false
	}
	name := ""
	for at := was; at != nil; at = at.Folder {
		name = path.Join(at.Name, name)
	}
	other, err := manifest.Lookup(ctx, f.Store.Nodes(), third.root, name)
	return err == nil && other.Type == manifest.File && !sameContent(other, was.Entry) && !sameContent(other, now)
}

func sameContent(a, b *manifest.Entry) bool {
	return a.Tree == b.Tree && slices.Equal(a.Extents, b.Extents)
}
