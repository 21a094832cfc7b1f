package manifest_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

var background = context.Background()

func TestLookupAndEntriesInATallDirectory(t *testing.T) {
	tree := mt.Tree{}
	for i := range 20000 {
		tree[fmt.Sprintf("/d/%05d", 2*i)] = mt.File(i + 1)
	}
	store := chunk.Map{}
	root := tree.Build(store)
	for i := 0; i < 41000; i += 37 {
		e, err := manifest.Lookup(background, store, root, fmt.Sprintf("/d//%05d/", i))
		if exists := i%2 == 0 && i < 40000; exists && (err != nil || e.Size != uint64(i/2+1)) || !exists && !errors.Is(err, manifest.ErrNotFound) {
			t.Fatalf("%d: %+v, %v", i, e, err)
		}
	}
	dir, _ := manifest.Lookup(background, store, root, "/d")
	count := uint64(0)
	for e, err := range manifest.Entries(background, store, dir.Tree) {
		count++
		if err != nil || e.Size != count {
			t.Fatalf("entry %d: %+v, %v", count, e, err)
		}
	}
	if count != 20000 {
		t.Fatalf("%d entries", count)
	}
}

func TestSmallDirGivesAllEntriesOrNone(t *testing.T) {
	var reuse []manifest.Entry
	for _, files := range []int{100, 3, 150, 60, 2000, 120} {
		tree, store := mt.Tree{}, chunk.Map{}
		for i := range files {
			tree[fmt.Sprintf("/%05d", i)] = mt.File(i + 1)
		}
		top := store[tree.Build(store)]
		entries, ok := manifest.SmallDir(background, store, top, reuse)
		if ok != (files < 2000) || ok && len(entries) != files {
			t.Fatalf("%d files gave %d entries, and %t", files, len(entries), ok)
		}
		for i, e := range entries {
			if e.Name != fmt.Sprintf("%05d", i) || e.Size != uint64(i+1) {
				t.Fatalf("entry %d of %d is %+v", i, files, e)
			}
		}
		if _, ok := manifest.SmallDir(background, chunk.Map{}, top, nil); ok && files >= 120 {
			t.Errorf("%d files were listed without their leaves", files)
		}
		reuse = entries
	}
}

func lookupFile(t *testing.T, store chunk.Map, parts ...any) *manifest.Entry {
	e, err := manifest.Lookup(background, store, mt.Tree{"/f": mt.File(parts...)}.Build(store), "/f")
	if err != nil {
		t.Fatal(err)
	}
	return e
}

func TestExtentsReadsOnlyItsRange(t *testing.T) {
	store := chunk.Map{}
	file := lookupFile(t, store, run(0, 20000)...)
	offset := uint64(0)
	for i := range 12345 {
		offset += extent(i, 0).Size
	}
	src := &mt.Counter{Source: store}
	var got []manifest.Span
	for span, err := range manifest.Extents(background, src, file, offset+1, offset+extent(12345, 0).Size) {
		got = append(got, span)
		if err != nil {
			t.Fatal(err)
		}
	}
	if want := (manifest.Span{Offset: offset, Extent: extent(12345, 0)}); len(got) != 1 || got[0] != want || len(src.Names) != 3 {
		t.Errorf("got %+v from %d nodes", got, len(src.Names))
	}
}

func TestWalkCarriesOnPastAMissingNode(t *testing.T) {
	store := chunk.Map{}
	root := mt.Tree{"/a/lost": mt.File(), "/b/f": mt.File("x", 5, 5), "/c/hidden": mt.File(), "/d": mt.File()}.Build(store)
	delete(store, mt.Tree{"/lost": mt.File()}.Build(store))
	choices := map[string]manifest.Choice{"/": manifest.Open, "/a": manifest.Open, "/b": manifest.Open, "/b/f": manifest.Open, "/c": manifest.Show}
	var got []string
	err := manifest.Walk(background, store, "/", manifest.Root(root),
		func(path *manifest.Path, _ *manifest.Entry) manifest.Choice { return choices[path.String()] },
		func(ev manifest.Event) error {
			got = append(got, []string{"+", fmt.Sprint(len(ev.Extents)), "!", "-"}[ev.Kind]+ev.Path.String())
			return nil
		})
	if want := []string{"+/", "+/a", "!/a", "-/a", "+/b", "+/b/f", "2/b/f", "-/b/f", "-/b", "+/c", "-/c", "-/"}; err != nil || !slices.Equal(got, want) {
		t.Errorf("got %v, %v", got, err)
	}
}

func TestBuilderNamesTheNodesThatItReplaces(t *testing.T) {
	store := chunk.Map{}
	outline, err := manifest.ReadOutline(background, store, lookupFile(t, store, run(0, 20000)...))
	if err != nil {
		t.Fatal(err)
	}
	fresh := 0
	b := manifest.NewFileBuilder(outline, func(n manifest.Node) error {
		if n.Held != (store[n.Name] != nil) || !n.Held && (len(n.Like) != 1 || len(store[n.Like[0]]) != len(n.Data)) {
			t.Errorf("node held: %v, like %v", n.Held, n.Like)
		}
		if !n.Held {
			fresh++
		}
		return nil
	})
	for i := range 20000 {
		version := 0
		if i == 777 {
			version = 1
		}
		if err := b.Add(extent(i, version)); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := b.Finish(); err != nil || fresh != 3 {
		t.Errorf("%d new nodes, %v", fresh, err)
	}
}

func TestReadAheadHasWhatTheReaderWillAskForAndNoMore(t *testing.T) {
	store := chunk.Map{}
	root := mt.Tree{"/a/b/big": mt.File(run(0, 5)...), "/a/b/c/f": mt.File("f"), "/other/g": mt.File("g")}.Build(store)
	for depth, want := range []int{manifest.DepthEntry: 2, manifest.DepthFolders: 4, manifest.DepthExtents: 5} {
		if nodes, err := manifest.ReadAhead(background, store, root, "/a/b", manifest.Depth(depth), 1<<20); err != nil || len(nodes) != want {
			t.Errorf("depth %d: %d nodes, %v", depth, len(nodes), err)
		}
	}
	if nodes, err := manifest.ReadAhead(background, store, root, "/", manifest.DepthExtents, 150); err != nil || len(nodes) != 1 {
		t.Errorf("with little room: %d nodes, %v", len(nodes), err)
	}
}

func TestAFingerReadsLittleForNeighboursAndKeepsFoldersApart(t *testing.T) {
	tree := mt.Tree{"/e/00000": mt.File(7)}
	for i := range 5000 {
		tree[fmt.Sprintf("/d/%05d", i)] = mt.File(i + 1)
	}
	store := chunk.Map{}
	root := tree.Build(store)
	d, _ := manifest.Lookup(background, store, root, "/d")
	e, _ := manifest.Lookup(background, store, root, "/e")
	var finger manifest.Finger
	src := &mt.Counter{Source: store}
	for i := 4999; i >= 0; i-- {
		if found, err := finger.Find(background, src, d, fmt.Sprintf("%05d", i)); err != nil || found.Size != uint64(i+1) {
			t.Fatalf("%d: %+v, %v", i, found, err)
		}
	}
	if src.Calls > 500 {
		t.Errorf("it read %d nodes", src.Calls)
	}
	if found, err := finger.Find(background, src, e, "00000"); err != nil || found.Size != 7 {
		t.Errorf("in another folder: %+v, %v", found, err)
	}
}
