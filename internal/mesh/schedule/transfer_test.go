package schedule

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
)

// A host that loses the reply to a commit, and moves to another site, makes two snapshots under one key.
func TestTwoSnapshotsOfOneBackupAreBothFetched(t *testing.T) {
	s, now := New(1), time.Unix(1e9, 0)
	key, dataset := record.Key{1}, Dataset{Host: "h", Name: "d"}
	s.Pending(now,
		Snapshot{ID: record.ID{1}, Backup: key, Dataset: dataset, Order: 1},
		Snapshot{ID: record.ID{2}, Backup: key, Dataset: dataset, Order: 2, Ahead: true})
	checked := map[record.ID]bool{}
	for range 10 {
		now = now.Add(time.Second)
		s.Tick(now)
		for next := s.NextCheck(); next != nil; next = s.NextCheck() {
			checked[next.ID] = true
			s.Checked(now, next, Result{Outcome: Over})
		}
	}
	if left := s.Status(); len(checked) != 2 || left.Fresh+left.Backlog > 0 {
		t.Errorf("%d were checked, and what is left is %+v", len(checked), left)
	}
}
