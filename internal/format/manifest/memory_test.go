package manifest_test

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

// readers read a whole tree, each in its way, and call visit for each result.
func readers(src chunk.Source, root chunk.Name, visit func()) map[string]func() error {
	return map[string]func() error{
		"Walk": func() error {
			return manifest.Walk(background, src, "/", manifest.Root(root), manifest.OpenAll, func(manifest.Event) error { visit(); return nil })
		},
		"Compare": func() error {
			top := manifest.Change{Path: manifest.NewPath("/"), New: manifest.Root(root)}
			return manifest.Compare(background, src, src, top, nil, func(manifest.Change) error { visit(); return nil })
		},
		"Diff": func() error {
			return manifest.Diff(background, src, chunk.Name{}, root, func(manifest.Item) error { visit(); return nil })
		},
	}
}

func TestADeepTreeTakesMemoryByItsNames(t *testing.T) {
	store := chunk.Map{}
	root := mt.Tree{strings.Repeat("/"+strings.Repeat("n", 255), 1000): mt.File("x")}.Build(store)
	for name, read := range readers(store, root, func() {}) {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		err := read()
		runtime.ReadMemStats(&after)
		if allocated := after.TotalAlloc - before.TotalAlloc; err != nil || allocated > 16<<20 { // The paths make 128 MB.
			t.Errorf("%s allocated %d bytes (%v)", name, allocated, err)
		}
	}
}

// largestGet notes the most bytes that one call returned.
type largestGet struct {
	chunk.Source
	size int
}

func (l *largestGet) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	nodes, err := l.Source.Get(ctx, names)
	size := 0
	for _, node := range nodes {
		size += len(node)
	}
	l.size = max(l.size, size)
	return nodes, err
}

func TestLongAttributesMakeRoundsShorter(t *testing.T) {
	tree, store := mt.Tree{}, chunk.Map{}
	attrs := []manifest.Xattr{{Name: "user.long", Value: strings.Repeat("x", 64<<10)}}
	for i := range 1000 {
		tree[fmt.Sprint("/", i)] = mt.File().With(func(e *manifest.Entry) { e.Xattrs = attrs })
	}
	src, results := &largestGet{Source: store}, 0
	for name, read := range readers(src, tree.Build(store), func() { results++ }) {
		src.size, results = 0, 0
		if err := read(); err != nil || results < 1000 || src.size > 16<<20 {
			t.Errorf("%s read %d bytes at once, for %d results (%v)", name, src.size, results, err)
		}
	}
}

func heap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestEntriesThatWaitInAWalkHoldFewAttributes(t *testing.T) {
	tree, store := mt.Tree{}, chunk.Map{}
	attrs := []manifest.Xattr{{Name: "user.long", Value: strings.Repeat("x", 512<<10)}}
	long := func(e *manifest.Entry) { e.Xattrs = attrs }
	for depth := 1; depth <= 100; depth++ { // They make 100 MB.
		tree[strings.Repeat("/a", depth)] = mt.Dir().With(long)
		tree[strings.Repeat("/a", depth)+"/z"] = mt.File("x").With(long)
	}
	root := tree.Build(store)
	before, held, events := heap(), int64(0), 0
	err := manifest.Walk(background, store, "/", manifest.Root(root), manifest.OpenAll, func(ev manifest.Event) error {
		if ev.Entry.Type == manifest.File && held == 0 {
			held = heap() - before
		}
		if slices.Equal(ev.Entry.Xattrs, attrs) {
			events++
		}
		return nil
	})
	if err != nil || events != 500 || held > 60<<20 {
		t.Errorf("at the deepest file the walk holds %d bytes, and %d events had their attributes (%v)", held, events, err)
	}
}

func TestABuilderLetsGoOfALongEntry(t *testing.T) {
	e := &manifest.Entry{Name: "a", Type: manifest.FIFO, Xattrs: []manifest.Xattr{{Name: "user.long", Value: strings.Repeat("x", 512<<10)}}}
	builders, before := make([]*manifest.DirBuilder, 100), heap()
	for i := range builders {
		builders[i] = manifest.NewDirBuilder(nil, func(manifest.Node) error { return nil })
		if err := builders[i].Add(e); err != nil {
			t.Fatal(err)
		}
	}
	if held := heap() - before; held > 20<<20 {
		t.Errorf("%d builders hold %d bytes", len(builders), held)
	}
	runtime.KeepAlive(builders)
}

func TestFilesThatWaitInADiffHoldNoAttributes(t *testing.T) {
	tree, store := mt.Tree{}, chunk.Map{}
	attrs := []manifest.Xattr{{Name: "user.long", Value: strings.Repeat("x", 512<<10)}}
	for depth := range 200 { // The files make 100 MB, and each waits for all below it.
		tree[strings.Repeat("/a", depth)+"/z"] = mt.File("x").With(func(e *manifest.Entry) { e.Xattrs = attrs })
	}
	root := tree.Build(store)
	before, held := heap(), int64(0)
	err := manifest.Diff(background, store, chunk.Name{}, root, func(item manifest.Item) error {
		if !item.Node && held == 0 {
			held = heap() - before
		}
		return nil
	})
	if err != nil || held == 0 || held > 40<<20 {
		t.Errorf("at the deepest file, the diff holds %d bytes (%v)", held, err)
	}
}
