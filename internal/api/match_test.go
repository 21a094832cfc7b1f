package api_test

import (
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
)

func folder(partial bool, role manifest.Role) mt.Item {
	return mt.Dir().With(func(e *manifest.Entry) { e.Partial, e.Role = partial, role })
}

// hidden returns a snapshot whose record lists only "/".
func hidden(store chunk.Map, job record.Job, note string, tree mt.Tree) *record.Snapshot {
	return &record.Snapshot{
		Paths: [][]byte{[]byte("/")}, MadeBy: job, Root: tree.Build(store), Annotations: map[string]string{record.NoteAbridged: note},
	}
}

func TestAPathMatchesOnlyWhereItIsKnownToBeASource(t *testing.T) {
	store, central := chunk.Map{}, record.CentralJob("files")
	set := func(paths ...string) string { return record.SourceSetOf(paths).String() }
	job := func(paths ...string) record.Job { return record.JobOf(paths) }
	way, source := folder(true, manifest.LeadsToSource), folder(true, manifest.IsSource)
	marked := mt.Tree{"/srv": way, "/srv/pay": source, "/srv/pay/a": mt.File("a"), "/etc": folder(false, manifest.IsSource)}
	// Without marks, a source that has had a file left out looks like a folder that only leads to sources.
	unmarked := mt.Tree{"/srv": folder(true, 0), "/srv/pay": folder(true, 0), "/srv/pay/a": mt.File("a"), "/etc": mt.Dir()}
	nested := mt.Tree{"/etc": mt.Dir(), "/srv": folder(false, manifest.LeadsToSource), "/srv/pay": source, "/srv/pay/a": mt.File("a")}
	const yes, no, open = api.Yes, api.No, api.CantTell
	cases := []struct {
		name string
		s    *record.Snapshot
		// want is for each of paths.
		want [5]api.Match
	}{
		{"marks", hidden(store, central, set("/etc", "/srv/pay"), marked), [5]api.Match{no, no, yes, no, no}},
		{"the same job with other paths", hidden(store, central, set("/srv"), mt.Tree{"/srv": source, "/srv/pay": mt.Dir()}), [5]api.Match{no, yes, no, no, no}},
		{"a source that was excluded", hidden(store, central, set("/etc", "/srv/pay", "/tmp"), marked), [5]api.Match{no, no, yes, no, no}},
		{"a source in a source", hidden(store, central, set("/", "/srv/pay"), nested), [5]api.Match{yes, no, yes, no, no}},
		{"no marks, and the job's hash", hidden(store, job("/etc", "/srv/pay"), "", unmarked), [5]api.Match{no, no, yes, no, no}},
		{"no marks, and another hash", hidden(store, job("/etc", "/srv"), "", unmarked), [5]api.Match{no, yes, no, no, no}},
		{"no marks, and no hash", hidden(store, central, "true", unmarked), [5]api.Match{open, open, open, open, no}},
	}
	for i, path := range []string{"/", "/srv", "/srv/pay", "/srv/pay/a", "/home"} {
		among := &api.Matcher{LatestRequest: &api.LatestRequest{Paths: []string{path}}} // What it remembers of one must not answer for another.
		for _, c := range cases {
			if got, err := among.Look(t.Context(), store, c.s); got != c.want[i] || err != nil {
				t.Errorf("%s: %s gives %d, %v, and not %d", c.name, path, got, err, c.want[i])
			}
		}
	}
}

func TestAManifestThatCannotBeReadDecidesNothing(t *testing.T) {
	store := chunk.Map{}
	s := hidden(store, record.JobOf([]string{"/srv"}), "", mt.Tree{"/srv": mt.Dir()})
	among := &api.Matcher{LatestRequest: &api.LatestRequest{Paths: []string{"/etc"}}}
	if got, err := among.Look(t.Context(), chunk.Map{}, s); got != api.CantTell || err == nil {
		t.Errorf("without the manifest it gives %d, %v", got, err)
	}
	if got, err := among.Look(t.Context(), store, s); got != api.No || err != nil {
		t.Errorf("at a second site it gives %d, %v", got, err)
	}
}
