package manifest_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

// extent stands for one version of the chunk at some place. Versions share a Cut.
func extent(place, version int) manifest.Extent {
	return manifest.Extent{
		Name: chunk.Sum(fmt.Append(nil, place, version)),
		Size: uint64(40000 + place*7919%50000),
		Cut:  manifest.CutOf(fmt.Append(nil, place)),
	}
}

func run(from, n int) (parts []any) {
	for i := range n {
		parts = append(parts, extent(from+i, 0))
	}
	return parts
}

func diff(t rapid.TB, src chunk.Source, base, target chunk.Name) (items []manifest.Item) {
	err := manifest.Diff(background, src, base, target, func(it manifest.Item) error {
		items = append(items, it)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return items
}

// closure finds all of a tree's references without Diff.
func closure(t rapid.TB, store chunk.Map, root chunk.Name) map[manifest.Ref]bool {
	all := map[manifest.Ref]bool{}
	for todo := []manifest.Ref{{Name: root, Node: true}}; len(todo) > 0; todo = todo[1:] {
		if ref := todo[0]; !all[ref] && ref.Node {
			refs, err := manifest.Children(store[ref.Name])
			if err != nil {
				t.Fatal(err)
			}
			todo = append(todo, refs...)
		}
		all[todo[0]] = true
	}
	return all
}

// edit makes a few changes of the kinds that a day brings, in trees small and tall.
func edit(r *rand.Rand, old mt.Tree) mt.Tree {
	tree := maps.Clone(old)
	folder := func() string { return strings.Repeat(fmt.Sprintf("/d%d", r.IntN(3)), r.IntN(3)) }
	amount := func() int { return []int{0, 1, 3, 5, 200, 4000}[r.IntN(6)] }
	for range r.IntN(6) {
		paths := slices.Sorted(maps.Keys(tree))
		at := r.IntN(len(paths) + 1)
		some := paths[at:min(len(paths), at+amount())]
		switch r.IntN(6) {
		case 0:
			dir, first := folder(), r.IntN(5000)
			for i := range amount() {
				tree[fmt.Sprintf("%s/f%d", dir, first+i)] = mt.File(extent(first+i, r.IntN(2)))
			}
		case 1:
			tree[fmt.Sprintf("%s/big%d", folder(), r.IntN(3))] = mt.File(append(run(r.IntN(100), amount()), r.IntN(2))...)
		case 2:
			for _, path := range some {
				delete(tree, path)
			}
		case 3:
			for _, path := range some {
				tree[path+"x"] = tree[path]
				delete(tree, path)
			}
		case 4:
			for _, path := range some {
				tree[path] = tree[path].With(func(e *manifest.Entry) { e.ModTime.Sec++ })
			}
		case 5:
			for _, path := range paths {
				if parts := tree[path].Parts; len(parts) > 1 {
					i := r.IntN(len(parts))
					tree[path] = mt.File(slices.Concat(parts[:i], run(r.IntN(9000), amount()), parts[min(len(parts), i+amount()):])...)
				}
			}
		}
	}
	return tree
}

func versions(t *rapid.T) (was, now mt.Tree) {
	r := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
	was = edit(r, edit(r, mt.Tree{}))
	return was, edit(r, was)
}

func checkDiff(t rapid.TB, was, now mt.Tree) {
	store := chunk.Map{}
	base, target := was.Build(store), now.Build(store)
	inBase, inTarget := closure(t, store, base), closure(t, store, target)
	baseNames := map[chunk.Name]bool{}
	for ref := range inBase {
		baseNames[ref.Name] = true
	}
	items := diff(t, store, base, target)
	visited := map[manifest.Ref]bool{}
	for _, it := range items {
		visited[it.Ref] = true
		if !inTarget[it.Ref] || it.Absent || len(it.Like) > manifest.MaxLike {
			t.Fatalf("visited %+v", it)
		}
		for _, like := range it.Like {
			if !baseNames[like] {
				t.Fatalf("%+v is like something outside the base", it)
			}
		}
	}
	for ref := range inTarget {
		if !visited[ref] && !inBase[ref] {
			t.Fatalf("%+v is neither visited nor in the base", ref)
		}
	}
	if !reflect.DeepEqual(items, diff(t, store, base, target)) {
		t.Fatal("a second Diff differs")
	}
}

func TestEveryChunkIsVisitedOrInBase(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		was, now := versions(t)
		checkDiff(t, was, now)
	})
}

func checkCompare(t rapid.TB, was, now mt.Tree) {
	var want, got []string
	for path := range maps.Keys(was) {
		if _, kept := now[path]; !kept {
			want = append(want, path)
		}
	}
	for path, item := range now {
		withoutEmptyHoles := func(it mt.Item) mt.Item {
			return mt.Item{Entry: it.Entry, Parts: append([]any{}, slices.DeleteFunc(slices.Clone(it.Parts), func(p any) bool { return p == 0 })...)}
		}
		if old, ok := was[path]; !ok || !reflect.DeepEqual(withoutEmptyHoles(old), withoutEmptyHoles(item)) {
			want = append(want, path)
		}
	}
	oldStore, store := chunk.Map{}, chunk.Map{}
	top := manifest.Change{Path: manifest.NewPath("/"), Old: manifest.Root(was.Build(oldStore)), New: manifest.Root(now.Build(store))}
	err := manifest.Compare(background, oldStore, store, top, nil, func(c manifest.Change) error {
		if c.Old != nil && c.Old.Type == manifest.File || c.New != nil && c.New.Type == manifest.File {
			got = append(got, c.Path.String())
		}
		return nil
	})
	slices.Sort(want)
	if err != nil || !slices.Equal(got, want) {
		t.Fatalf("got %d paths, want %d: %v", len(got), len(want), err)
	}
}

func TestCompareFindsExactlyTheChangedPaths(t *testing.T) {
	t.Parallel()
	rapid.Check(t, func(t *rapid.T) {
		was, now := versions(t)
		checkCompare(t, was, now)
	})
}

func TestChangesLargerThanAWindow(t *testing.T) {
	t.Parallel()
	const n = 120000 // some 1,500 leaves
	was, now := mt.Tree{}, mt.Tree{}
	var edited []any
	for i := range n {
		was[fmt.Sprintf("/f%06d", i)] = mt.File(extent(n+i, 0))
		now[fmt.Sprintf("/f%06d", i+i%2*n)] = mt.File(extent(n+i, i%3))
		edited = append(edited, extent(i, i%2))
	}
	was["/z"], now["/z"] = mt.File(run(0, n)...), mt.File(edited...)
	checkDiff(t, was, now)
	checkCompare(t, was, now)

	store := chunk.Map{}
	items := diff(t, store, mt.Tree{"/z": was["/z"]}.Build(store), mt.Tree{"/z": now["/z"]}.Build(store))
	for i, it := range data(items) {
		if want := extent(2*i+1, 0).Name; !slices.Equal(it.Like, []chunk.Name{want}) {
			t.Fatalf("edit %d is like %v, want %v", i, it.Like, want)
		}
	}
}

func data(items []manifest.Item) []manifest.Item {
	return slices.DeleteFunc(slices.Clone(items), func(it manifest.Item) bool { return it.Node })
}

func TestOneChangeInAHugeFolderIsCheap(t *testing.T) {
	t.Parallel()
	tree := mt.Tree{}
	for i := range 50000 {
		tree[fmt.Sprintf("/mail/%d", i)] = mt.File(extent(i, 0))
	}
	store := chunk.Map{}
	base := tree.Build(store)
	tree["/mail/31337"] = mt.File(extent(31337, 1))
	src := &mt.Counter{Source: store}
	items := diff(t, src, base, tree.Build(store))

	size := 0
	for _, it := range items {
		size += len(store[it.Name])
		if len(it.Like) != 1 {
			t.Errorf("%+v should be like one old chunk", it)
		}
	}
	if len(items) != 5 || src.Calls != 4 || len(src.Names) != 8 || size > 32<<10 {
		t.Errorf("%d items of %d bytes, from %d nodes in %d reads", len(items), size, len(src.Names), src.Calls)
	}
}

func TestRoundTripsFollowDepthNotWidth(t *testing.T) {
	tree := mt.Tree{}
	for i := range 900 {
		tree[fmt.Sprintf("/%d/%d/f", i/30, i)] = mt.File(extent(i, 0))
	}
	store := chunk.Map{}
	src := &mt.Counter{Source: store}
	if items := diff(t, src, chunk.Name{}, tree.Build(store)); len(data(items)) != 900 || src.Calls != 3 {
		t.Errorf("%d chunks in %d reads", len(data(items)), src.Calls)
	}
}

func TestAbsentNodeIsReportedAndTheRestVisited(t *testing.T) {
	store := chunk.Map{}
	lost := mt.Tree{"/f": mt.File("lost")}.Build(store)
	root := mt.Tree{"/a/f": mt.File("lost"), "/b/f": mt.File("kept")}.Build(store)
	delete(store, lost)
	items := diff(t, store, chunk.Sum([]byte("a base that is gone")), root)
	if len(items) != 4 || items[1].Name != lost || !items[1].Absent || items[3].Name != chunk.Sum([]byte("kept")) {
		t.Errorf("got %+v", items)
	}
}

func TestDiffFindsTheOldFileUnderAnotherName(t *testing.T) {
	// Each case edits the chunk at place 3 and nothing else.
	old, other := mt.File(run(0, 10)...), mt.File(run(100, 10)...)
	edited := mt.File(slices.Concat(run(0, 3), []any{extent(3, 1)}, run(4, 6))...)
	small, smallEdited := mt.File(extent(3, 0)), mt.File(extent(3, 1))
	for name, c := range map[string][2]mt.Tree{
		"rotated log":      {{"/log": old, "/log.1": other}, {"/log.1": edited, "/log.2": other}},
		"renamed folder":   {{"/work/f": small}, {"/done/f": smallEdited}},
		"versioned folder": {{"/app-1.9/lib.so.4": small, "/doc/x": other}, {"/app-1.10/lib.so.5": smallEdited}},
		"hashed name":      {{"/main.3fa9c01b.js": small, "/vendor.js": other}, {"/main.b77e2d90.js": smallEdited}},
		"weekday":          {{"/dump-Mon.sql": small}, {"/dump-Mon.sql": small, "/dump-Tue.sql": smallEdited}},
		"dated dump": {
			{"/db1-2027-01-09.sql": mt.File(extent(50, 0)), "/db2-2027-01-08.sql": mt.File(extent(51, 0)), "/db2-2027-01-09.sql": small},
			{"/db2-2027-01-09.sql": small, "/db2-2027-01-10.sql": smallEdited},
		},
	} {
		store := chunk.Map{}
		got := data(diff(t, store, c[0].Build(store), c[1].Build(store)))
		if len(got) != 1 || !slices.Equal(got[0].Like, []chunk.Name{extent(3, 0).Name}) {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

func TestRenamedSubtreeIsNotRead(t *testing.T) {
	store := chunk.Map{}
	big := mt.File(run(0, 500)...)
	base := mt.Tree{"/a/x/f": big, "/c/y": big, "/g": big}.Build(store)
	src := &mt.Counter{Source: store}
	if items := diff(t, src, base, mt.Tree{"/b/x/f": big, "/d/y": big, "/h": big}.Build(store)); len(items) != 1 || len(src.Names) != 2 {
		t.Errorf("%d items from %d nodes", len(items), len(src.Names))
	}
}

func BenchmarkDiff(b *testing.B) {
	was, now := mt.Tree{}, mt.Tree{}
	for i := range 300000 {
		path := fmt.Sprintf("/%d/%d/file%d.txt", i/3000, i/30, i)
		was[path], now[path] = mt.File(extent(i, 0)), mt.File(extent(i, min(1, i%100)^1))
	}
	store := chunk.Map{}
	target := now.Build(store)
	for name, base := range map[string]chunk.Name{"no base": {}, "1% changed": was.Build(store)} {
		b.Run(name, func(b *testing.B) {
			src := &mt.Counter{Source: store}
			for b.Loop() {
				diff(b, src, base, target)
			}
			b.ReportMetric(float64(src.Calls)/float64(b.N), "reads/op")
		})
	}
}
