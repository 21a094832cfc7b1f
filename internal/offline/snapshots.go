package offline

import (
	"cmp"
	"maps"
	"slices"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// snapshots are those that the folders record.
type snapshots struct {
	// all has each dataset's together, oldest first.
	all  []*catalog.Entry
	byID map[record.ID]*catalog.Entry
	// heads has those of each host.
	heads map[string][]*catalog.Entry
}

// snapshotsOf takes the last visible entry of each snapshot, or else its first.
func snapshotsOf(entries []*catalog.Entry) snapshots {
	s := snapshots{byID: map[record.ID]*catalog.Entry{}, heads: map[string][]*catalog.Entry{}}
	for _, e := range entries {
		if s.byID[e.ID] == nil || e.Visible() {
			s.byID[e.ID] = e
		}
	}
	s.all = slices.SortedFunc(maps.Values(s.byID), func(a, b *catalog.Entry) int {
		return cmp.Or(cmp.Compare(a.Snapshot.Host, b.Snapshot.Host), cmp.Compare(a.Snapshot.Dataset, b.Snapshot.Dataset), byAge(a, b))
	})
	for _, e := range s.all {
		if e.Head {
			s.heads[e.Snapshot.Host] = append(s.heads[e.Snapshot.Host], e)
		}
	}
	return s
}

func newSnapshots(entries []catalog.Entry) snapshots {
	each := make([]*catalog.Entry, len(entries))
	for i := range entries {
		each[i] = &entries[i]
	}
	return snapshotsOf(each)
}

func byAge(a, b *catalog.Entry) int {
	return cmp.Or(a.Snapshot.Compare(&b.Snapshot), a.ID.Compare(b.ID))
}

// siblings returns the heads that were made apart from e. An archive knows of none.
func (s snapshots) siblings(e *catalog.Entry) (ids []record.ID) {
	lookup := func(id record.ID) catalog.Entry { return *cmp.Or(s.byID[id], &catalog.Entry{}) }
	for _, head := range s.heads[e.Snapshot.Host] {
		if e.Head && head.Snapshot.Dataset == e.Snapshot.Dataset && catalog.Apart(e, head, lookup) {
			ids = append(ids, head.ID)
		}
	}
	return ids
}

// describe names no site, since none is known to have the snapshot now.
func (s snapshots) describe(e *catalog.Entry) api.SnapshotInfo {
	return api.SnapshotInfo{
		ID: e.ID, Snapshot: e.Snapshot, Verdict: e.Verdict, Held: e.Held, LockedUntil: e.LockedUntil, Head: e.Head, Sibling: len(s.siblings(e)) > 0,
	}
}
