package invariant

import (
	"fmt"
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
)

// UnsettledVerdict describes a snapshot that one of the named sites shows without a verdict, or with another than the rest. Otherwise it returns "".
func (w *Watcher) UnsettledVerdict(names []string) string {
	seen := map[record.ID]record.Verdict{}
	for _, s := range w.sites {
		for id, e := range s.snapshots {
			if !e.Visible() || !slices.Contains(names, s.name()) {
				continue
			}
			if e.Verdict.Pending() {
				return fmt.Sprintf("%s has no verdict on %s", s.name(), id.Short())
			}
			// As texts, since an empty list means what a nil one does.
			if other, known := seen[id]; known && fmt.Sprint(other) != fmt.Sprint(e.Verdict) {
				return fmt.Sprintf("the verdict on %s is %+v at %s, and %+v at another site", id.Short(), e.Verdict, s.name(), other)
			}
			seen[id] = e.Verdict
		}
	}
	return ""
}
