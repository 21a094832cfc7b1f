package report

import (
	"testing"

	"github.com/meshvault/meshvault/internal/format/record"
)

func TestVerdictsThatAwaitAnUpgradeArePending(t *testing.T) {
	s := newSite(t, "a", "b") // Site b has not said that it knows format 5.
	imported := record.Snapshot{Imported: true}
	after := func(id record.ID) record.Verdict { return record.Verdict{Judged: true, Compared: []record.ID{id}} }

	newer := s.commitAs("ordered", 10*day, imported, after(s.commit("ordered", 20*day, imported)))
	s.commitAs("ordered", 0, record.Snapshot{}, after(newer))

	newer = s.commit("reversed", 10*day, imported)
	s.commit("reversed", 20*day, imported)
	s.commitAs("reversed", 0, record.Snapshot{}, after(newer))
	s.shows("reversed[verdict_pending one_site] ordered[one_site]")
}
