package manifest_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/sample"
)

func TestLookalikesAreNearInPlaceAndSize(t *testing.T) {
	seed := 0
	sized := func(size int) manifesttest.Item {
		seed++
		return manifesttest.File(string(sample.Noise(seed, size)))
	}
	old := manifesttest.Tree{
		"/z/office/budget.xlsx": sized(60_000), "/z/office/crew.xlsx": sized(80_100), "/z/office/old/fleet.xlsx": sized(79_800),
		"/z/office/ports.xlsx": sized(90_000), "/z/office/tiny.xlsx": sized(30_000), "/z/office/crew.pdf": sized(80_000),
	}
	for i := range 2000 {
		old[fmt.Sprintf("/archive/%d/notes.txt", i)] = sized(10)
	}
	for path, want := range map[string][]string{
		"/z/office/figures.xlsx":        {"crew.xlsx", "fleet.xlsx", "ports.xlsx"},
		"/z/sent/new/figures.xlsx":      {"crew.xlsx", "fleet.xlsx", "ports.xlsx"},
		"/z/office/Copy of budget.xlsx": {"budget.xlsx", "crew.xlsx", "fleet.xlsx"},
		"/z/office/figures.docx":        nil,
		"/z/office/ports.xlsx":          nil,
	} {
		store, now := chunk.Map{}, maps.Clone(old)
		now[path] = sized(80_000)
		counter := &manifesttest.Counter{Source: store}
		l := manifest.Lookalikes{Source: counter, Suits: func(*manifest.Entry) bool { return true }}
		var got []string
		if err := manifest.Diff(t.Context(), store, old.Build(store), now.Build(store), func(item manifest.Item) error {
			if !item.Node {
				for _, e := range l.For(t.Context(), item.File, 3) {
					got = append(got, e.Name)
				}
			}
			return nil
		}); err != nil {
			t.Fatal(err)
		}
		if !slices.Equal(got, want) {
			t.Errorf("%s may derive from %q, want %q", path, got, want)
		}
		if read := len(counter.Names); read > 20 {
			t.Errorf("the search for %s read %d nodes", path, read)
		}
	}
}
