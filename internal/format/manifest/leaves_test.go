package manifest_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

// relatedFolders returns two versions of a folder whose names form series, and whose files share contents and heads.
func relatedFolders(r *rand.Rand, entries int) (was, now mt.Tree) {
	name := func() string {
		shape := []string{"/dump-%d.sql", "/dump-%d.sql.gz", "/%07x0.mail", "/log.%d", "/dir%d/file", "/only%d"}[r.IntN(6)]
		return fmt.Sprintf(shape, r.IntN(entries))
	}
	file := func() mt.Item {
		if r.IntN(3) == 0 {
			return mt.File(extent(r.IntN(entries), r.IntN(2)), extent(r.IntN(entries), r.IntN(2)))
		}
		return mt.File(fmt.Sprint("text ", r.IntN(entries)))
	}
	was, now = mt.Tree{}, mt.Tree{}
	for range entries {
		path, old := name(), file()
		was[path], now[path] = old, old
	}
	for range 1 + r.IntN(min(entries/8+2, 40)) {
		now[name()] = file()
		delete(now, name())
	}
	return was, now
}

type differ func(context.Context, chunk.Source, chunk.Name, chunk.Name, func(manifest.Item) error) error

// checkShortcut compares all that Diff tells with what it would if it decoded every entry.
func checkShortcut(t rapid.TB, store chunk.Map, base, target chunk.Name) {
	tell := func(diff differ) string {
		var told bytes.Buffer
		err := diff(background, store, base, target, func(it manifest.Item) error {
			fmt.Fprintln(&told, it.Ref, it.Like, it.Absent, it.Edited, it.Offset)
			if it.File != nil {
				for _, e := range append([]*manifest.Entry{it.File.Entry}, it.File.Old...) {
					fmt.Fprintln(&told, *e)
				}
			}
			return nil
		})
		return fmt.Sprint(&told, errors.Is(err, manifest.ErrInvalid), err)
	}
	if got, want := tell(manifest.Diff), tell(manifest.DiffDecodingAll); got != want {
		t.Fatalf("the diff is\n%s\nwant\n%s", got, want)
	}
}

func TestSkippingUnchangedEntriesChangesNoResult(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		r := rand.New(rand.NewPCG(rapid.Uint64().Draw(t, "seed"), 0))
		was, now := relatedFolders(r, rapid.SampledFrom([]int{3, 20, 20, 150, 150, 600, 8 * 256}).Draw(t, "entries"))
		store := chunk.Map{}
		checkShortcut(t, store, was.Build(store), now.Build(store))
	})
}

// FuzzChangedLeaf replaces a stretch of a leaf by another of its stretches, and some bytes.
func FuzzChangedLeaf(f *testing.F) {
	r := rand.New(rand.NewPCG(1, 2))
	was, _ := relatedFolders(r, 12)
	store := chunk.Map{}
	base := was.Build(store)
	leaf := store[base]
	for range 300 {
		at := r.UintN(uint(len(leaf)))
		f.Add(at, uint(1), uint(0), uint(0), []byte{byte(r.Uint32())})
		f.Add(at, uint(0), at+r.UintN(2)*r.UintN(200), r.UintN(200), []byte{})
	}
	f.Fuzz(func(t *testing.T, at, cut, from, n uint, extra []byte) {
		size := uint(len(leaf))
		at, from = at%size, from%size
		changed := bytes.Join([][]byte{leaf[:at], leaf[from:min(size, from+n%size)], extra, leaf[min(size, at+cut%size):]}, nil)
		checkShortcut(t, store, base, store.Add(changed))
	})
}
