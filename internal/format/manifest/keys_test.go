package manifest_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

func checkKeyNames(t *testing.T, a, versionA, b, versionB string) {
	t.Helper()
	name := manifest.KeyName(a, versionA)
	if key, version, ok := manifest.ParseKeyName(name); !ok || key != a || version != versionA {
		t.Fatalf("%q, %q comes back as %q, %q", a, versionA, key, version)
	}
	if strings.ContainsAny(name, "/\x00") || strings.Trim(name, ". ") == "" {
		t.Fatalf("%q is no harmless name", name)
	}
	if cmp.Compare(name, manifest.KeyName(b, versionB)) != cmp.Or(cmp.Compare(a, b), cmp.Compare(versionA, versionB)) ||
		(name > manifest.BeforeKey(b)) != (a >= b) || (name > manifest.AfterKey(b)) != (a > b) ||
		(name > manifest.AfterPrefix(b)) != (a > b && !strings.HasPrefix(a, b)) ||
		strings.HasPrefix(name, manifest.BeforeKey(b)) != strings.HasPrefix(a, b) {
		t.Fatalf("%q, %q is out of order beside %q, %q", a, versionA, b, versionB)
	}
}

func TestKeyNamesAreHarmlessAndSortAsKeysDo(t *testing.T) {
	letters := []string{"", "\x00", " ", "#", "$", "%", "-", ".", "/", "0", "_", "\xff"}
	random := rand.New(rand.NewPCG(1, 4))
	word := func() (s string) {
		for range random.IntN(4) {
			s += letters[random.IntN(len(letters))]
		}
		return s
	}
	for range 100_000 {
		checkKeyNames(t, word(), word(), word(), word())
	}
}

func FuzzKeyName(f *testing.F) {
	f.Add("a", "\xff", "a/b", "")
	f.Add("..", "", "....._a$Pb#7", "")
	f.Fuzz(func(t *testing.T, a, versionA, b, versionB string) {
		if len(a) <= manifest.MaxKey && len(versionA) <= manifest.MaxKeyVersion {
			checkKeyNames(t, a, versionA, b, versionB)
		}
		if _, _, ok := manifest.ParseKeyName(b); ok && (strings.ContainsAny(b, "/\x00") || strings.Trim(b, ".") == "") {
			t.Fatalf("%q passes for the name of a key", b)
		}
	})
}

func TestEditOfAKeyListEqualsAFullBuild(t *testing.T) {
	editAtRandom(t, manifest.NewKeyListBuilder, func(name string) string { return manifest.KeyName("../"+name[:4]+name[5:], name[4:5]) })
}

func object(name string) *manifest.Entry {
	x := manifest.Extent{Name: chunk.Sum([]byte(name)), Size: 1}
	return &manifest.Entry{Name: name, Type: manifest.File, Object: "etag", Content: manifest.Content{Size: 1, Extents: []manifest.Extent{x}}}
}

// keyList has two versions of each key.
func keyList(store *nodeStore, format string, keys int) *manifest.Entry {
	b := manifest.NewKeyListBuilder(nil, store.emit)
	for i := range 2 * keys {
		ok(0, b.Add(object(manifest.KeyName(fmt.Sprintf(format, i/2000, i/2%1000), fmt.Sprint(i%2)))))
	}
	defer store.reset()
	return manifest.Root(ok(b.Finish()))
}

func TestSeekingAKeyCostsTheDepthOfItsList(t *testing.T) {
	store := newNodeStore()
	list := keyList(store, "%02d/%03d", 50_000)
	if got := list.Tree.String()[:16]; got != "56c9cc0c3761a331" {
		t.Errorf("the list is named %s, and so shares no nodes with those that are stored", got)
	}
	depth := int(store.nodes[list.Tree][2]) + 1
	for from, want := range map[string]string{
		manifest.BeforeKey("25/500"):    manifest.KeyName("25/500", "0"),
		manifest.KeyName("25/500", "0"): manifest.KeyName("25/500", "1"),
		manifest.AfterKey("25/500"):     manifest.KeyName("25/501", "0"),
		manifest.AfterPrefix("25/"):     manifest.KeyName("26/000", "0"),
	} {
		store.reset()
		if page := ok(manifest.Page(background, store, list, from, 1)); page[0].Name != want || page[0].Object != "etag" || len(store.Names) != depth {
			t.Errorf("want %q: got %+v from %d nodes", want, page, len(store.Names))
		}
	}
	listed := 0
	for page := []manifest.Entry{{}}; len(page) > 0; listed += len(page) {
		page = ok(manifest.Page(background, store, list, page[len(page)-1].Name, 1000))
	}
	if listed != 100_000 || len(store.Names) > len(store.nodes)+101*depth {
		t.Errorf("listed %d from %d nodes", listed, len(store.Names))
	}
}

func TestAPutAmongLongKeysIsLocalAndDiffFindsIt(t *testing.T) {
	store, format := newNodeStore(), "%02d/%03d/"+strings.Repeat("x", 900)
	list := keyList(store, format, 10_000)
	put := object(manifest.KeyName(fmt.Sprintf(format, 0, 7), "2"))
	top := ok(manifest.EditDir(background, store, list, []manifest.Edit{{Name: put.Name, Entry: put}}, store.emit))
	if store.written > len(store.nodes)/50 {
		t.Errorf("it wrote %d of %d nodes", store.written, len(store.nodes))
	}
	var nodes int
	var data []chunk.Name
	ok(0, manifest.Diff(background, store, list.Tree, top, func(item manifest.Item) error {
		if item.Node {
			nodes++
		} else {
			data = append(data, item.Name)
		}
		return nil
	}))
	if nodes != store.written || !slices.Equal(data, []chunk.Name{put.Extents[0].Name}) {
		t.Errorf("Diff found %d nodes of %d, and %d chunks of 1", nodes, store.written, len(data))
	}
}
