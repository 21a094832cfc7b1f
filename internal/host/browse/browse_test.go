package browse

import (
	"archive/tar"
	"archive/zip"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"reflect"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/host/fetch"
)

// large is a file of 8 MiB with holes.
func large() mt.Item {
	var parts []any
	for i := range 256 {
		parts = append(parts, strings.Repeat(fmt.Sprintf("%08d", i), 4<<10), i%3*100)
	}
	return mt.File(parts...)
}

func stored(t *testing.T, file mt.Item) (chunk.Map, *manifest.Entry) {
	store := chunk.Map{}
	e, err := manifest.Lookup(t.Context(), store, mt.Tree{"/f": file}.Build(store), "/f")
	if err != nil {
		t.Fatal(err)
	}
	return store, e
}

func TestWriteFileIsExactOrFails(t *testing.T) {
	store, e := stored(t, large())
	var out bytes.Buffer
	if err := WriteFile(t.Context(), &out, store, "/f", e); err != nil || out.String() != large().Text() {
		t.Fatalf("%d bytes, %v", out.Len(), err)
	}
	delete(store, chunk.Sum([]byte(large().Parts[400].(string))))
	out.Reset()
	err := WriteFile(t.Context(), &out, store, "/f", e)
	if _, missing := errors.AsType[*manifest.MissingError](err); !missing || !strings.HasPrefix(large().Text(), out.String()) {
		t.Fatalf("%d bytes, %v", out.Len(), err)
	}
	if err := WriteFile(t.Context(), &out, store, "/f", &manifest.Entry{Type: manifest.File, Omitted: "locked"}); err == nil {
		t.Fatal("an omitted file passes for an empty one")
	}
}

func TestReadAtAnywhere(t *testing.T) {
	store, e := stored(t, large())
	want := large().Text()
	file := OpenFile(t.Context(), fetch.NewCache(1<<20).Over(t.Context(), store), "/f", e, &Window{})
	rapid.Check(t, func(t *rapid.T) {
		offset, p := rapid.IntRange(0, len(want)+10).Draw(t, "offset"), bytes.Repeat([]byte{1}, rapid.IntRange(0, 200000).Draw(t, "size"))
		n, err := file.ReadAt(t.Context(), p, uint64(offset))
		if err != nil || string(p[:n]) != want[min(offset, len(want)):min(offset+len(p), len(want))] {
			t.Fatalf("%d bytes, %v", n, err)
		}
	})
}

func TestSmallReadFetchesOneChunk(t *testing.T) {
	store, e := stored(t, large())
	src := &mt.Counter{Source: store}
	if _, err := OpenFile(t.Context(), src, "/f", e, &Window{}).ReadAt(t.Context(), make([]byte, 10), 5<<20); err != nil || len(src.Names) != 3 {
		t.Fatalf("fetched %d nodes and chunks, %v", len(src.Names), err)
	}
}

func sample() (a Archive, leftOut *[]string) {
	hard := mt.File("x", 2).With(func(e *manifest.Entry) {
		e.Link, e.Links, e.Mode, e.ModTime.Nsec, e.Xattrs = 1, 2, 0o4711, 5, []manifest.Xattr{{Name: "user.a=b", Value: "\x00"}}
	})
	store := chunk.Map{}
	root := mt.Tree{
		"/d/a\xff": hard, "/d/b": hard, "/d/l": mt.Symlink("b"), "/d/s": {Entry: manifest.Entry{Type: manifest.Socket}},
		"/d/o": mt.File().With(func(e *manifest.Entry) { e.Omitted = "locked" }), "/z": mt.File("z"),
	}.Build(store)
	leftOut = new([]string)
	return Archive{Source: store, Path: "/", Entry: manifest.Root(root), LeftOut: func(path, _ string) { *leftOut = append(*leftOut, path) }}, leftOut
}

func TestTar(t *testing.T) {
	a, leftOut := sample()
	var out bytes.Buffer
	if err := a.WriteTar(t.Context(), &out); err != nil {
		t.Fatal(err)
	}
	var got []string
	for r := tar.NewReader(&out); ; {
		h, err := r.Next()
		if err != nil {
			break
		}
		data, _ := io.ReadAll(r)
		got = append(got, fmt.Sprintf("%c %s %o %d %s|%s|%s", h.Typeflag, h.Name, h.Mode, h.ModTime.Nanosecond(), data, h.Linkname, h.PAXRecords["SCHILY.xattr.user.a%3Db"]))
	}
	want := []string{"5 d/ 755 0 ||", "0 d/a\xff 4711 5 x\x00\x00||\x00", "1 d/b 4711 5 |d/a\xff|\x00", "2 d/l 777 0 |b|", "0 z 644 0 z||"}
	if !slices.Equal(got, want) || !slices.Equal(*leftOut, []string{"/d/o", "/d/s"}) {
		t.Errorf("got %q, left out %q", got, *leftOut)
	}
}

func TestZip(t *testing.T) {
	a, _ := sample()
	var out bytes.Buffer
	if err := a.WriteZip(t.Context(), &out); err != nil {
		t.Fatal(err)
	}
	r, err := zip.NewReader(bytes.NewReader(out.Bytes()), int64(out.Len()))
	if err != nil {
		t.Fatal(err)
	}
	if data, err := fs.ReadFile(r, "d/b"); string(data) != "x\x00\x00" || len(r.File) != 5 {
		t.Errorf("%d entries, %q, %v", len(r.File), data, err)
	}
}

func TestFinderReadsOnlyWhatChangedAndMayMatch(t *testing.T) {
	tree := mt.Tree{"/var/a.pdf": mt.File("v")}
	for i := range 100 {
		tree[fmt.Sprintf("/home/%d/notes", i)] = mt.File(fmt.Sprint(i))
	}
	var finder Finder
	if err := finder.Filter.Include.Add("/home/**/*.pdf", false); err != nil {
		t.Fatal(err)
	}
	src := &mt.Counter{Source: chunk.Map{}}
	search := func(nodes int, want map[string]uint64) {
		t.Helper()
		src.Names = nil
		got := map[string]uint64{}
		err := finder.Search(t.Context(), src, tree.Build(src.Source.(chunk.Map)), func(m Match) error {
			got[m.Path] = m.Size
			return nil
		})
		if err != nil || !reflect.DeepEqual(got, want) || len(src.Names) > nodes {
			t.Fatalf("got %v from %d nodes, %v", got, len(src.Names), err)
		}
	}
	tree["/home/1/a.pdf"], tree["/home/2/b.pdf"] = mt.File("1"), mt.File("1")
	search(105, map[string]uint64{"/home/1/a.pdf": 1, "/home/2/b.pdf": 1})
	search(0, map[string]uint64{"/home/1/a.pdf": 1, "/home/2/b.pdf": 1})
	tree["/home/1/a.pdf"] = mt.File("22")
	search(8, map[string]uint64{"/home/1/a.pdf": 2, "/home/2/b.pdf": 1})
	delete(tree, "/home/2/b.pdf")
	search(8, map[string]uint64{"/home/1/a.pdf": 2})
}

func TestFinderStreamsMoreMatchesThanItRemembers(t *testing.T) {
	store, tree := chunk.Map{}, mt.Tree{}
	for i := range maxKept + 100 {
		tree[fmt.Sprintf("/%d/f%d", i/1000, i)] = mt.File()
	}
	var finder Finder
	if err := finder.Filter.Include.Add("f*", false); err != nil {
		t.Fatal(err)
	}
	for _, tree := range []mt.Tree{{"/a.b/f": mt.File(), "/a/f": mt.File()}, tree, {"/f": mt.File()}} {
		var paths []string
		err := finder.Search(t.Context(), store, tree.Build(store), func(m Match) error {
			paths = append(paths, m.Path)
			return nil
		})
		if err != nil || len(paths) != len(tree) || !slices.IsSortedFunc(paths, walkOrder) || len(finder.matches) > maxKept {
			t.Fatalf("%d of %d matches, of which it keeps %d: %v", len(paths), len(tree), len(finder.matches), err)
		}
	}
}
