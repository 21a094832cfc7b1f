package record

import (
	"testing"

	"github.com/meshvault/meshvault/internal/format/cursor/cursortest"
)

func TestWhatIsReadByHandIsWhatTheLibraryReads(t *testing.T) {
	library := cursortest.Codec{Marshal: encoding.Marshal, Unmarshal: decoding.Unmarshal}
	cursortest.Compare(t, library, (*Dot).ReadQuickly, (*Dot).WriteQuickly, nil)
	cursortest.Compare(t, library, (*ID).ReadQuickly, (*ID).WriteQuickly, nil)
	cursortest.Compare(t, library, (*snapshotMap).read, nil, func(m *snapshotMap) {
		m.Imported, m.ImportedAt, m.Annotations, m.Outlived = false, 0, nil, nil
	})
	cursortest.Compare(t, library, (*Verdict).ReadQuickly, nil, func(v *Verdict) { v.Keeps = nil })
	cursortest.Compare(t, library, (*Record).read, nil, func(r *Record) {
		r.Body = Body{Commit: r.Body.Commit, Listed: r.Body.Listed, Added: r.Body.Added, Ran: r.Body.Ran, Verdicts: r.Body.Verdicts}
		for i := range r.Body.Verdicts {
			r.Body.Verdicts[i].Verdict.Keeps = nil
		}
	})
}

func TestDatasetOfNeedsNeitherName(t *testing.T) {
	for _, s := range []Snapshot{{Host: "h", Dataset: "d"}, {Host: "h"}, {Dataset: "d"}, {}} {
		s.Origin, s.Order, s.Files = "site", 2, 1
		if host, dataset := DatasetOf(s.Encode()); host != s.Host || dataset != s.Dataset {
			t.Errorf("%q and %q are read as %q and %q", s.Host, s.Dataset, host, dataset)
		}
	}
}
