package cache

import (
	"fmt"
	"os"
	"reflect"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
)

func open(t *testing.T) *Cache {
	c, err := Open(t.TempDir(), "host", "../dataset")
	if err != nil {
		t.Fatal(err)
	}
	return c
}

func item(i int) Item {
	it := Item{Name: fmt.Sprintf("%05d\xff", i), ID: uint64(i) * 7919, Stamp: uint64(i)}
	name := chunk.Sum([]byte(it.Name))
	switch i % 3 {
	case 0:
		it.Content = manifest.Content{Size: 1 << 40, Tree: name, Head: 7}
	case 1:
		it.Content = manifest.Content{Size: 9, Extents: []manifest.Extent{{Size: 4}, {Name: name, Size: 5, Cut: 6}}}
	case 2:
		it.Tree, it.Folder = name, Ref(i)
	}
	if i%2 == 0 {
		it.Note = "a note"
	}
	return it
}

func TestStateRoundTrip(t *testing.T) {
	c, node := open(t), chunk.New([]byte("node"))
	draft := c.Draft()
	folder := draft.Folder()
	folder.AddNode(node)
	for i := range 3000 {
		folder.Add(new(item(i)))
	}
	if err := draft.Save(record.ID{1}, folder.Finish(), []string{"/a"}); err != nil {
		t.Fatal(err)
	}
	state := c.Load([]string{"/other"})
	defer state.Close()
	root := state.Folder(state.Root)
	if state.Snapshot != (record.ID{1}) || string(root.Node(node.Name)) != "node" || root.Node(chunk.Name{}) != nil || state.Find(1) != nil {
		t.Fatalf("%+v", state)
	}
	for i := 0; i < 3000; i += 101 {
		want := item(i)
		if root.Seek(want.Name[:5]) != nil || !reflect.DeepEqual(root.Seek(want.Name), &want) || !reflect.DeepEqual(state.Find(want.ID), &want) {
			t.Fatalf("item %d differs", i)
		}
	}
}

func TestADraftIsReadBackFromBoundedMemoryIfItsDiskFails(t *testing.T) {
	draft := open(t).Draft()
	defer draft.Discard()
	folder := draft.Folder()
	for i := range 9000 {
		if i == 4000 { // From now on the file can only be read.
			writable := draft.store.file
			draft.store.file, _ = os.Open(writable.Name())
			_ = writable.Close()
		}
		folder.Add(new(item(i)))
	}
	ref := folder.Finish()
	state, err := draft.Written()
	if err != nil || len(draft.store.held) == 0 {
		t.Fatalf("%d parts are in memory, %v", len(draft.store.held), err)
	}
	items := state.Folder(ref)
	for i := range 9000 {
		if want := item(i); !reflect.DeepEqual(items.Seek(want.Name), &want) {
			t.Fatalf("item %d differs", i)
		}
	}
	for range maxHeld >> 20 {
		draft.Folder().AddNode(chunk.Chunk{Data: make([]byte, 1<<20)})
	}
	if _, err := draft.Written(); err == nil || len(draft.store.held) > 0 || draft.Save(record.ID{}, ref, nil) == nil {
		t.Errorf("%d parts are still in memory, %v", len(draft.store.held), err)
	}
}

func TestOldStatesAndDraftsAreRemoved(t *testing.T) {
	c := open(t)
	for i := range 10 {
		draft := c.Draft()
		if err := draft.Save(record.ID{}, 0, []string{fmt.Sprint(i)}); err != nil {
			t.Fatal(err)
		}
	}
	c.Draft().Discard()
	if entries, _ := os.ReadDir(c.Dir()); len(entries) != keptStates {
		t.Errorf("%d files", len(entries))
	}
}

func TestJournalSurvivesATornEnd(t *testing.T) {
	c := open(t)
	receipt := func(b byte) api.Receipt { return api.Receipt{Names: []chunk.Name{{b}}, MAC: [32]byte{b}} }
	c.AddReceipt(receipt(1))
	c.AddReceipt(receipt(2))
	info, _ := os.Stat(c.journal())
	if err := os.Truncate(c.journal(), info.Size()-3); err != nil {
		t.Fatal(err)
	}
	if got := slices.Collect(c.Receipts()); len(got) != 1 {
		t.Fatal(got)
	}
	c.AddReceipt(receipt(3))
	if got := slices.Collect(c.Receipts()); !reflect.DeepEqual(got, []api.Receipt{receipt(1), receipt(3)}) {
		t.Error(got)
	}
}

func FuzzPage(f *testing.F) {
	f.Add(appendItem(appendItem(appendItem(nil, new(item(0))), new(item(1))), new(item(2))))
	f.Fuzz(func(t *testing.T, page []byte) {
		for _, it := range decodePage(page, nil) {
			if again := decodePage(appendItem(nil, &it), nil); len(again) != 1 || !again[0].Equal(it.Content) {
				t.Errorf("%+v became %+v", it, again)
			}
		}
	})
}
