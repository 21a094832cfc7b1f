package manifest_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

func TestTheRootIsDescribedAlthoughItsDisplacedEntriesComeFirst(t *testing.T) {
	want := &manifest.Entry{Mode: 0o1751, UID: 7, User: "seven", ModTime: manifest.Time{Sec: 9}, Xattrs: []manifest.Xattr{{Name: "user.a", Value: strings.Repeat("b", 60_000)}}}
	top, err := manifest.EncodeTop(want)
	if err != nil {
		t.Fatal(err)
	}
	store := chunk.Map{}
	root := mt.Tree{"/var": mt.Dir().With(func(e *manifest.Entry) { e.Top = top })}.WithDisplaced(mt.Tree{"/var": mt.File("old")}).Build(store)
	if got, err := manifest.DescribeRoot(t.Context(), store, manifest.Root(root)); err != nil || !got.SameMetadata(want) || got.Tree != root {
		t.Errorf("the root is %.200v: %v", got, err)
	}
}

func TestDisplacedEntriesAreNoChangeAndNoSource(t *testing.T) {
	store, tree := chunk.Map{}, mt.Tree{"/var/log": mt.File("new")}
	plain, both := tree.Build(store), tree.WithDisplaced(mt.Tree{"/var/log": mt.File("old")}).Build(store)
	own := mt.Tree{"/var/log": mt.File("new"), "/meshvault-displaced": mt.File("the host's")}.Build(store)
	for _, c := range []struct {
		was, now chunk.Name
		want     []string
	}{{plain, both, []string{"/"}}, {both, plain, []string{"/"}}, {both, own, []string{"/", "/meshvault-displaced"}}} {
		var got []string
		top := manifest.Change{Path: manifest.NewPath("/"), Old: manifest.Root(c.was), New: manifest.Root(c.now)}
		err := manifest.Compare(t.Context(), store, store, top, nil, func(c manifest.Change) error { got = append(got, c.Path.String()); return nil })
		if err != nil || !slices.Equal(got, c.want) {
			t.Errorf("the changes are %q, want %q: %v", got, c.want, err)
		}
	}
	if sources, err := manifest.Sources(t.Context(), store, both, "/"); err != nil || !slices.Equal(sources, []string{"/var"}) {
		t.Errorf("the sources are %q: %v", sources, err)
	}
	for root, want := range map[chunk.Name]chunk.Name{plain: plain, both: plain, own: own} {
		if got, _, err := manifest.WithoutDisplaced(t.Context(), store, root); err != nil || got != want {
			t.Errorf("without displaced entries, %v is %v, want %v: %v", root, got, want, err)
		}
	}
}
