package detect

import (
	"math/bits"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// withOldHistory translates what a record of version 2 or 3 says about its job's usual changes.
func withOldHistory(e catalog.Entry) catalog.Entry {
	old := e.Snapshot.Old()
	if old == nil {
		return e
	}
	var renewed []byte
	for i := range bits.Len64(old.Turnover) - 1 {
		percent := min(50, old.Churn/10) // It is in thousandths, and stays high for some backups after one replacement.
		if old.Turnover>>i&1 == 1 {
			percent = 100
		}
		renewed = append(renewed, byte(percent))
	}
	e.Verdict.Backups, e.Verdict.Renewed = uint32(len(renewed)), [units][]byte{renewed, renewed}
	return e
}

// oldMarks are the ways in which a record of versions 1 to 3 kept the snapshot before it.
var oldMarks = []struct {
	flaws record.Flaws
	on    func(*record.OldSnapshot) bool
}{
	{record.Shrunken, func(s *record.OldSnapshot) bool { return s.Shrunken }},
	{record.Rewritten, func(s *record.OldSnapshot) bool { return s.Rewritten }},
	{0, func(s *record.OldSnapshot) bool { return s.Unproven }},
	{0, func(s *record.OldSnapshot) bool { return s.Spoiling > 0 || s.Renewal.Unusual > 0 }},
}

// keptByOldRecord returns the last good snapshots before a record of versions 1 to 3, which does not name them itself.
func (f finder) keptByOldRecord(e *catalog.Entry) (keeps []record.Kept) {
	old := e.Snapshot.Old()
	for _, mark := range oldMarks {
		if old != nil && mark.on(old) {
			good := f.newestBefore(e, func(other *catalog.Entry) bool {
				was := other.Snapshot.Old()
				return (was == nil || !mark.on(was) && !was.Unproven) && other.Verdict.Flaws&^e.Verdict.Flaws == 0
			})
			keeps = append(keeps, record.Kept{ID: good.ID, Flaws: mark.flaws})
		}
	}
	return keeps
}
