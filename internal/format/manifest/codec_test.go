package manifest

import (
	"bytes"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

func named(s string) chunk.Name { return chunk.Sum([]byte(s)) }

// samples has every type, and every optional field that the first release wrote.
var samples = []Entry{
	{Name: "a\xff\n", Type: File, Mode: 0o4755, UID: 1 << 31, GID: 7, User: "u", Group: "g", ModTime: Time{-1 << 40, 999999999}},
	{Name: "b", Type: File, Link: 9, Links: 2, Changed: true, Content: Content{Size: 3, Extents: []Extent{{Name: named("b"), Size: 3}}}},
	{Name: "c", Type: File, Content: Content{Size: 1<<50 + 5, Extents: []Extent{{Size: 1 << 50}, {named("c"), 5, 77}}}},
	{Name: "d", Type: File, Content: Content{Size: 1 << 30, Tree: named("d"), Head: 5}},
	{Name: "e", Type: Dir, Partial: true, Xattrs: []Xattr{{"user.a", ""}, {"user.b", "\x00"}}, Content: Content{Tree: named("e")}},
	{Name: "f", Type: Symlink, Target: "../\xfe"},
	{Name: "g", Type: CharDevice, Major: 1, Minor: 3},
	{Name: "h", Type: BlockDevice, Major: 259, Minor: 1 << 19},
	{Name: "i", Type: FIFO},
	{Name: "j", Type: Socket},
	{Name: "k", Omitted: "permission denied"},
}

// rawDir encodes a leaf with no checks.
func rawDir(entries ...Entry) []byte {
	return (&node{child: child{kind: kindDir}, entries: entries}).encode()
}

func rawKeys(entries ...Entry) []byte {
	return (&node{child: child{kind: kindKeys}, entries: entries}).encode()
}

func (n *node) encode() []byte {
	b := []byte{n.kind.firstVersion(), byte(n.kind), byte(n.level)}
	for i := range n.entries {
		b = appendToLeaf(b, &n.entries[i])
	}
	for _, x := range n.extents {
		b = appendExtent(b, x)
	}
	for _, c := range n.children {
		b = appendChild(b, n.kind, c)
	}
	return b
}

func TestEntriesRoundTrip(t *testing.T) {
	all := append(slices.Clone(samples), Entry{Name: "l", Type: Dir, Flags: 0x800010, Via: "../disk", Mount: true, Content: Content{Tree: named("l")}},
		Entry{Name: "m", Type: Dir, Mount: true, Subtree: "/app", Content: Content{Tree: named("m")}})
	n, err := decodeNode(rawDir(all...))
	if err != nil || !reflect.DeepEqual(n.entries, all) {
		t.Fatalf("got %+v, %v", n, err)
	}
}

// Stored trees are named by these bytes, and later backups share nodes with
// them only while the encoding and the split points stay as they are.
func TestGoldenNames(t *testing.T) {
	discard := func(Node) error { return nil }
	dir, file := NewDirBuilder(nil, discard), NewFileBuilder(nil, discard)
	for i := range 20000 {
		data := fmt.Append(nil, i)
		if err := errors.Join(
			dir.Add(&Entry{Name: fmt.Sprintf("%06d", i), Type: FIFO}),
			file.Add(Extent{chunk.Sum(data), uint64(len(data)), CutOf(data)}),
		); err != nil {
			t.Fatal(err)
		}
	}
	top, _ := dir.Finish()
	content, _ := file.Finish()
	got := fmt.Sprintf("%.16s %.16s %.16s", chunk.Sum(rawDir(samples...)), top, content.Tree)
	if want := "8030492119590d49 c1794d6b46e7cd30 a890cc293c396b16"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestRefusedEntryLeavesBuilderUsable(t *testing.T) {
	var last Node
	b := NewDirBuilder(nil, func(n Node) error { last = n; return nil })
	huge := Entry{Name: "a", Type: FIFO, Xattrs: []Xattr{{"user.x", strings.Repeat("x", chunk.MaxSize)}}}
	if err := b.Add(&huge); !errors.Is(err, ErrTooLarge) {
		t.Fatalf("huge entry: %v", err)
	}
	if err := b.Add(&samples[1]); err != nil {
		t.Fatal(err)
	}
	if err := b.Add(&samples[0]); !errors.Is(err, ErrInvalid) {
		t.Fatalf("entry out of order: %v", err)
	}
	if _, err := b.Finish(); err != nil || !bytes.Equal(last.Data, rawDir(samples[1])) {
		t.Fatalf("got %q, %v", last.Data, err)
	}
}

func TestDiffRefusesWhatCannotBeRestored(t *testing.T) {
	store := chunk.Map{}
	fifo := func(name string) Entry { return Entry{Name: name, Type: FIFO} }
	dir := func(tree chunk.Name) []byte { return rawDir(Entry{Name: "d", Type: Dir, Content: Content{Tree: tree}}) }
	file := func(c Content) []byte { return rawDir(Entry{Name: "f", Type: File, Content: c}) }
	inner := func(level int8, children ...child) []byte {
		return (&node{child: child{kind: kindDir, level: level}, children: children}).encode()
	}
	leaf := func(first, last string, holds ...Entry) child {
		return child{Extent: Extent{Name: store.Add(rawDir(holds...))}, first: first, last: last}
	}
	extents := store.Add((&node{child: child{kind: kindExtents}, extents: []Extent{{named("x"), 10, 1}}}).encode())
	deep := rawDir()
	for range MaxDepth + 1 {
		deep = dir(store.Add(deep))
	}

	for name, root := range map[string][]byte{
		"not a node":              []byte("plain data"),
		"a later version":         {3, 'd', 0},
		"a needless version":      {2, 'd', 0},
		"cut short":               rawDir(fifo("a"))[:6],
		"dot dot":                 rawDir(fifo("..")),
		"a slash":                 rawDir(fifo("a/b")),
		"a NUL":                   rawDir(fifo("a\x00")),
		"a slash in a key list":   rawKeys(Entry{Name: "../a#", Type: File}),
		"dot dot in a key list":   rawKeys(Entry{Name: "..", Type: File}),
		"a symlink as an object":  rawKeys(Entry{Name: "a#", Type: Symlink, Target: "/"}),
		"too long a key":          rawKeys(Entry{Name: KeyName(strings.Repeat("k", MaxKey+1), ""), Type: File}),
		"a key list of version 1": {version1, 'k', 0},
		"keys in a directory":     inner(1, child{Extent: Extent{Name: store.Add(rawKeys(Entry{Name: "a#", Type: File}))}, first: "a#", last: "a#"}),
		"a name twice":            rawDir(fifo("a"), fifo("a")),
		"names out of order":      rawDir(fifo("b"), fifo("a")),
		"overlapping leaves":      inner(1, leaf("a", "b", fifo("a"), fifo("b")), leaf("b", "b", fifo("b"))),
		"a leaf outside its span": inner(1, leaf("a", "a", fifo("a"), fifo("b")), leaf("b", "b", fifo("b"))),
		"a skipped level":         inner(2, leaf("a", "a", fifo("a"))),
		"an empty inner node":     inner(1),
		"extents as a directory":  dir(extents),
		"a directory as extents":  file(Content{Size: 10, Tree: store.Add(rawDir())}),
		"a wrong size":            file(Content{Size: 11, Tree: extents}),
		"an oversized chunk":      file(Content{Size: chunk.MaxSize + 1, Extents: []Extent{{Name: named("x")}}}),
		"an overflowing size":     file(Content{Extents: []Extent{{Size: 1 << 62}, {Size: 1 << 62}}}),
		"too deep":                deep,
	} {
		if err := Diff(t.Context(), store, chunk.Name{}, store.Add(root), func(Item) error { return nil }); !errors.Is(err, ErrInvalid) {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestDiffEntersARepeatedSubtreeOnce(t *testing.T) {
	store := chunk.Map{}
	tree := store.Add(rawDir())
	for range 100 { // 2^100 paths
		twin := Entry{Name: "a", Type: Dir, Content: Content{Tree: tree}}
		other := twin
		other.Name = "b"
		tree = store.Add(rawDir(twin, other))
	}
	visits := 0
	if err := Diff(t.Context(), store, chunk.Name{}, tree, func(Item) error { visits++; return nil }); err != nil || visits != 101 {
		t.Fatalf("%d visits, %v", visits, err)
	}
}

// Whatever decodes must encode to the same bytes, or one tree could have two names.
func FuzzDecodeNode(f *testing.F) {
	f.Add(rawDir(samples...))
	f.Add(rawKeys(Entry{Name: KeyName("../a\x00", "1"), Type: File, Object: "etag"}))
	f.Add(rawDir(taggedSamples...))
	f.Add((&node{child: child{kind: kindExtents}, extents: samples[2].Extents}).encode())
	f.Add((&node{child: child{kind: kindDir, level: 1}, children: []child{{Extent: Extent{Name: named("a")}, first: "a", last: "b"}}}).encode())
	f.Fuzz(func(t *testing.T, data []byte) {
		if n, err := decodeNode(data); err == nil && !bytes.Equal(n.encode(), data) {
			t.Fatalf("%x encodes as %x", data, n.encode())
		}
	})
}
