package invariant

import (
	"testing"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

func TestAnAddedSiteMayUndeleteOnlyWhatWasReleasedBeforeItJoined(t *testing.T) {
	snapshot := record.Snapshot{Host: "web", Order: 1}
	id, born := snapshot.ID(), record.Dot{Log: 1, Seq: 1}
	release, join := record.Body{Release: []record.Dot{born}}, record.Body{Join: &record.Join{Site: record.Site{Name: "b"}}}
	for name, c := range map[string]struct {
		written         []record.Body
		listed, allowed bool
	}{
		"released before":            {[]record.Body{release, join}, true, true},
		"released after":             {[]record.Body{join, release}, true, false},
		"a founder":                  {[]record.Body{release}, true, false},
		"released before, not whole": {[]record.Body{release, join}, false, false},
	} {
		w := New([]string{"a", "b"}, nil)
		a, b := w.sites[0], w.sites[1]
		for i, body := range append([]record.Body{{Commit: snapshot.Encode()}}, c.written...) {
			at := record.Dot{Log: born.Log, Seq: born.Seq + uint64(i)}
			a.vector = record.Vector{at.Log: at.Seq}
			w.noteRecord(a, &record.Record{At: at, Body: body})
		}
		a.freed[id] = true
		b.vector, b.members, b.synced = a.vector, map[string]bool{"a": true, "b": true}, true
		b.snapshots = map[record.ID]*catalog.Entry{id: {ID: id, Snapshot: snapshot, State: catalog.StateOf(c.listed, false)}}
		w.judgeRevival(b, id, record.Dot{Log: 2, Seq: 1})
		if allowed := len(w.Violations) == 0; allowed != c.allowed {
			t.Errorf("%s: the undelete is allowed: %t", name, allowed)
		}
	}
}
