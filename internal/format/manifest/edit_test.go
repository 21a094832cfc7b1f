package manifest_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

// nodeStore counts what an edit reads and writes. It keeps no node that is said to be held.
type nodeStore struct {
	mt.Counter
	nodes                  chunk.Map
	written, bytes, unlike int
}

func newNodeStore() *nodeStore {
	nodes := chunk.Map{}
	return &nodeStore{Counter: mt.Counter{Source: nodes}, nodes: nodes}
}

func (s *nodeStore) emit(n manifest.Node) error {
	if !n.Held {
		s.nodes[n.Name] = n.Data
	}
	return s.count(n)
}

func (s *nodeStore) count(n manifest.Node) error {
	if !n.Held {
		s.written, s.bytes = s.written+1, s.bytes+len(n.Data)
		if len(n.Like) == 0 {
			s.unlike++
		}
	}
	return nil
}

func (s *nodeStore) reset() { s.Calls, s.Names, s.written, s.bytes, s.unlike = 0, nil, 0, 0, 0 }

func discard(manifest.Node) error { return nil }

func ok[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func buildList(b *manifest.DirBuilder, entries map[string]*manifest.Entry) chunk.Name {
	for _, edit := range sortedEdits(entries) {
		e := *edit.Entry
		e.Name = edit.Name
		ok(0, b.Add(&e))
	}
	return ok(b.Finish())
}

func sortedEdits(entries map[string]*manifest.Entry) (edits []manifest.Edit) {
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		edits = append(edits, manifest.Edit{Name: name, Entry: entries[name]})
	}
	return edits
}

// anySize is as often below ten as in the thousands.
func anySize(random *rand.Rand, bits int) int { return random.IntN(1 << random.IntN(bits+1)) }

// editAtRandom puts and deletes runs of names, and compares each result with a full build.
func editAtRandom(t *testing.T, builder func(*manifest.Outline, manifest.Emit) *manifest.DirBuilder, nameOf func(string) string) {
	t.Helper()
	for seed := range uint64(24) {
		random, store, model := rand.New(rand.NewPCG(seed, 1)), newNodeStore(), map[string]*manifest.Entry{}
		dir := manifest.Root(buildList(builder(nil, store.emit), nil))
		// Long names make a tree of four levels out of few entries.
		const names = 2048
		padding := strings.Repeat("x", int(seed%3)*500)
		for round := range 20 {
			edits := map[string]*manifest.Entry{}
			for range random.IntN(4) {
				from, count := random.IntN(names), anySize(random, 11)
				if round%5 == 4 { // Hardly any are left out, at one end or the other.
					from, count = anySize(random, 5)*random.IntN(2), names-anySize(random, 5)
				}
				e := []*manifest.Entry{nil, nil, {Type: manifest.File, UID: random.Uint32()}, {Type: manifest.File, Extra: "\x40\x01x"}}[random.IntN(4)]
				if e != nil && count < 4 {
					e.Xattrs = []manifest.Xattr{{Name: "user.x", Value: strings.Repeat("v", anySize(random, 16))}}
				}
				for i := from; i <= min(names, from+count); i++ {
					edits[nameOf(fmt.Sprintf("%05d%s", i, padding))] = e
				}
			}
			maps.Copy(model, edits)
			maps.DeleteFunc(model, func(_ string, e *manifest.Entry) bool { return e == nil })
			dir.Tree = ok(manifest.EditDir(background, store, dir, sortedEdits(edits), store.emit))
			if dir.Tree != buildList(builder(nil, store.mustHave(t)), model) {
				t.Fatalf("seed %d, round %d: differs from a full build", seed, round)
			}
		}
	}
}

func (s *nodeStore) mustHave(t *testing.T) manifest.Emit {
	return func(n manifest.Node) error {
		if s.nodes[n.Name] == nil && !t.Failed() {
			t.Errorf("a full build has a node of level %d that the edit never wrote", n.Data[2])
		}
		return nil
	}
}

func TestEditDirEqualsAFullBuild(t *testing.T) {
	editAtRandom(t, manifest.NewDirBuilder, func(name string) string { return name })
}

func TestEditDirDownToItsLastEntries(t *testing.T) {
	all := map[string]*manifest.Entry{}
	for size := range 300 {
		all[fmt.Sprintf("%01000d", size)] = &manifest.Entry{Type: manifest.FIFO}
		store, edits := newNodeStore(), sortedEdits(all)
		dir := manifest.Root(buildList(manifest.NewDirBuilder(nil, store.emit), all))
		want := buildList(manifest.NewDirBuilder(nil, discard), map[string]*manifest.Entry{edits[size].Name: edits[size].Entry})
		for i := range edits {
			edits[i].Entry = nil
		}
		if ok(manifest.EditDir(background, store, dir, edits[:size], discard)) != want {
			t.Fatalf("deleting the first %d differs from a full build", size)
		}
	}
}

func yielding(extents ...manifest.Extent) func(func(manifest.Extent, error) bool) {
	return func(yield func(manifest.Extent, error) bool) {
		for _, x := range extents {
			if !yield(x, nil) {
				return
			}
		}
	}
}

func randomChunk(random *rand.Rand, size uint64) manifest.Extent {
	cut := random.Uint32()
	return manifest.Extent{Name: chunk.Name{1, byte(cut), byte(cut >> 8), byte(cut >> 16), byte(cut >> 24)}, Size: size, Cut: cut}
}

func TestEditFileEqualsAFullBuild(t *testing.T) {
	for seed := range uint64(30) {
		random, store := rand.New(rand.NewPCG(seed, 2)), newNodeStore()
		// The model has an extent for each byte, so that splices begin and end inside the merged holes.
		var model []manifest.Extent
		var content manifest.Content
		for round := range 40 {
			var offsets []int
			for range 2 * anySize(random, 5) {
				near := min(len(model), anySize(random, 7))
				offsets = append(offsets, []int{near, len(model) - near, random.IntN(len(model) + 1), random.IntN(len(model) + 1)}[random.IntN(4)])
			}
			slices.Sort(offsets)
			var splices []manifest.Splice
			var next []manifest.Extent
			end := 0
			for pair := range slices.Chunk(offsets, 2) {
				from, to, with := pair[0], pair[1], make([]manifest.Extent, anySize(random, 2+int(seed%3)*6))
				if round%4 > 0 {
					to = min(to, from+anySize(random, 3))
				}
				for i := range with {
					if with[i] = (manifest.Extent{Size: 1}); random.IntN(2) == 0 {
						with[i] = randomChunk(random, 1)
						with[i].Cut >>= seed % 5 / 4 * 32 // With no boundaries, nodes end by size, and some on a hole.
					}
				}
				splices = append(splices, manifest.Splice{From: uint64(from), To: uint64(to), With: yielding(with...)})
				next, end = append(append(next, model[end:from]...), with...), to
			}
			model = slices.Concat(next, model[end:])
			content = ok(manifest.EditFile(background, store, content, splices, store.emit))
			full := manifest.NewFileBuilder(nil, store.mustHave(t))
			for _, x := range model {
				ok(0, full.Add(x))
			}
			if want := ok(full.Finish()); !content.Equal(want) || content.Head != want.Head {
				t.Fatalf("seed %d, round %d: got %v, and a full build %v", seed, round, content, want)
			}
			if len(model) == 1 {
				model[0].Cut = 0 // An only extent is stored without it.
			}
		}
	}
}

func TestEditFileAtEveryEdgeOfALeaf(t *testing.T) {
	random, store := rand.New(rand.NewPCG(1, 7)), newNodeStore()
	build := func(extents []manifest.Extent) manifest.Content {
		b := manifest.NewFileBuilder(nil, store.emit)
		for _, x := range extents {
			ok(0, b.Add(x))
		}
		return ok(b.Finish())
	}
	var list []manifest.Extent
	for i := range 600 {
		x := randomChunk(random, 1)
		if i < 381 { // The first leaf ends by its size, on the hole after these.
			x.Cut = 0
		}
		list = append(list, x, manifest.Extent{Size: 1 << 40})
	}
	old, offset, hole := build(list), uint64(0), manifest.Extent{Size: 1}
	for i, x := range list {
		edit := func(s manifest.Splice) manifest.Content {
			return ok(manifest.EditFile(background, store, old, []manifest.Splice{s}, discard))
		}
		if !edit(manifest.Splice{To: offset}).Equal(build(list[i:])) {
			t.Fatalf("deleting the first %d extents differs from a full build", i)
		}
		if !edit(manifest.Splice{From: offset, To: offset, With: yielding(hole)}).Equal(build(slices.Insert(slices.Clone(list), i, hole))) {
			t.Fatalf("a hole before extent %d differs from a full build", i)
		}
		offset += x.Size
	}
}

func TestEditsCostWhatTheyChange(t *testing.T) {
	const items, edits = 200_000, 200
	random, store := rand.New(rand.NewPCG(1, 3)), newNodeStore()
	dir, file := manifest.NewDirBuilder(nil, store.emit), manifest.NewFileBuilder(nil, store.emit)
	for i := range items {
		ok(0, errors.Join(dir.Add(&manifest.Entry{Name: fmt.Sprintf("%07d", 2*i), Type: manifest.FIFO}), file.Add(randomChunk(random, 1))))
	}
	root, content := manifest.Root(ok(dir.Finish())), ok(file.Finish())
	editDir := func(name int, e *manifest.Entry) {
		ok(manifest.EditDir(background, store, root, []manifest.Edit{{Name: fmt.Sprintf("%07d", name), Entry: e}}, store.emit))
	}
	editFile := func(from, to int) {
		splice := manifest.Splice{From: uint64(from), To: uint64(to), With: yielding(randomChunk(random, 1))}
		ok(manifest.EditFile(background, store, content, []manifest.Splice{splice}, store.emit))
	}
	// Both trees have three levels, and about 2,500 nodes.
	for name, c := range map[string]struct {
		edit          func(at int)
		read, written int
	}{
		"change an entry":  {func(at int) { editDir(2*at, &manifest.Entry{Type: manifest.Socket}) }, 3, 3},
		"add an entry":     {func(at int) { editDir(2*at+1, &manifest.Entry{Type: manifest.FIFO}) }, 4, 4},
		"delete an entry":  {func(at int) { editDir(2*at, nil) }, 4, 4},
		"delete nothing":   {func(at int) { editDir(2*at+1, nil) }, 3, 0},
		"change an extent": {func(at int) { editFile(at, at+1) }, 4, 4},
		"insert an extent": {func(at int) { editFile(at, at) }, 4, 4},
		"truncate":         {func(at int) { editFile(at, items) }, 6, 4},
	} {
		store.reset()
		for range edits {
			c.edit(random.IntN(items))
		}
		if len(store.Names) > c.read*edits || store.written > c.written*edits || store.unlike > store.written/50 {
			t.Errorf("%s, %d times: read %d nodes and wrote %d, of which %d name no old one", name, edits, len(store.Names), store.written, store.unlike)
		}
	}
}

func TestEditTreeEqualsAFullBuild(t *testing.T) {
	link, private := mt.Symlink("x"), mt.Dir().With(func(e *manifest.Entry) { e.Mode = 0o700 })
	store := newNodeStore()
	root := mt.Tree{"/a/b/old": link, "/a/b/kept": link, "/a.b/gone/x": link, "/\xff/x": link, "/z/untouched": link}.Build(store.nodes)
	want := mt.Tree{
		"/a": private, "/a/b/new": link, "/a/b/kept": link, "/a.b": mt.Dir(), "/\xff/x": link, "/\xff/y": link, "/z/untouched": link,
		"/n": private, "/n/empty": private, "/n/x": link,
	}.Build(chunk.Map{})
	got, err := manifest.EditTree(background, store, root, []manifest.Edit{
		{Name: "/n/x", Entry: &link.Entry}, {Name: "/a.b/gone"}, {Name: "/a/b/new", Entry: &link.Entry}, {Name: "/n", Entry: &private.Entry}, {Name: "/n/empty", Entry: &private.Entry},
		{Name: "a/b/old"}, {Name: "/\xff/y", Entry: &link.Entry}, {Name: "/never/was"}, {Name: "/a/b/kept/x"},
		{Name: "/a", Entry: new(private.With(func(e *manifest.Entry) { e.Tree = ok(manifest.Lookup(background, store, root, "/a")).Tree }).Entry)},
	}, store.emit)
	if err != nil || got != want {
		t.Fatalf("differs from a full build: %v", err)
	}
	if slices.Contains(store.Names, ok(manifest.Lookup(background, store.nodes, root, "/z")).Tree) {
		t.Error("it read a directory that no edit is in")
	}
}

func TestEditsThatAreRefused(t *testing.T) {
	store, fifo := chunk.Map{}, &manifest.Entry{Type: manifest.FIFO}
	root := mt.Tree{"/f": mt.File("abc", 10, "def")}.Build(store)
	tree := func(edits ...manifest.Edit) error {
		_, err := manifest.EditTree(background, store, root, edits, discard)
		return err
	}
	file := func(splices ...manifest.Splice) error {
		_, err := manifest.EditFile(background, store, ok(manifest.Lookup(background, store, root, "/f")).Content, splices, discard)
		return err
	}
	_, unsorted := manifest.EditDir(background, store, manifest.Root(root), []manifest.Edit{{Name: "b"}, {Name: "a"}}, discard)
	for name, c := range map[string]struct{ got, want error }{
		"unsorted edits":      {unsorted, manifest.ErrInvalid},
		"a path twice":        {tree(manifest.Edit{Name: "/a", Entry: fifo}, manifest.Edit{Name: "a/"}), manifest.ErrInvalid},
		"the root":            {tree(manifest.Edit{Name: "/", Entry: fifo}), manifest.ErrInvalid},
		"dot dot":             {tree(manifest.Edit{Name: "/..", Entry: fifo}), manifest.ErrInvalid},
		"no directory":        {tree(manifest.Edit{Name: "/a/b", Entry: fifo}), manifest.ErrNotFound},
		"below a file":        {tree(manifest.Edit{Name: "/f/b", Entry: fifo}), manifest.ErrNotFound},
		"from inside a chunk": {file(manifest.Splice{From: 1, To: 3}), manifest.ErrInvalid},
		"to inside a chunk":   {file(manifest.Splice{From: 5, To: 14}), manifest.ErrInvalid},
		"past the end":        {file(manifest.Splice{From: 16, To: 17}), manifest.ErrInvalid},
		"overlapping splices": {file(manifest.Splice{From: 3, To: 6}, manifest.Splice{From: 5, To: 7}), manifest.ErrInvalid},
	} {
		if !errors.Is(c.got, c.want) {
			t.Errorf("%s: %v", name, c.got)
		}
	}
	_, err := manifest.EditTree(background, chunk.Map{}, root, []manifest.Edit{{Name: "/a", Entry: fifo}}, discard)
	if _, missing := errors.AsType[*manifest.MissingError](err); !missing {
		t.Errorf("a missing node: %v", err)
	}
}
