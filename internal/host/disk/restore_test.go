package disk

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func imageOf(t *testing.T, file mt.Item) (Image, chunk.Map) {
	t.Helper()
	store := chunk.Map{}
	e, err := manifest.Lookup(t.Context(), store, mt.Tree{"/disk": file}.Build(store), "/disk")
	must(t, err)
	return Image{Path: "/disk", Entry: e}, store
}

func TestARestoreFetchesAndWritesOnlyWhatDiffers(t *testing.T) {
	target := filepath.Join(t.TempDir(), "disk") // Each seed starts from the image of the last.
	for seed := range uint64(8) {
		r := rand.New(rand.NewPCG(seed, 0))
		var parts []any
		for i := range 12 {
			parts = append(parts, strings.Repeat(fmt.Sprint(100+i), 1+r.IntN(300000)))
			if r.IntN(3) == 0 {
				parts = append(parts, 1+r.IntN(2*pieceSize))
			}
		}
		image, store := imageOf(t, mt.File(parts...))
		want := []byte(mt.File(parts...).Text())
		restore := func() (chunks int, written uint64) {
			src, tally := &mt.Counter{Source: store}, &Tally{}
			must(t, image.Restore(t.Context(), src, Target{Name: target, Format: "raw"}, tally))
			got, err := os.ReadFile(target)
			if must(t, err); !bytes.Equal(got, want) || tally.Done.Load() != uint64(len(want)) {
				t.Fatalf("seed %d: the target differs, with %d of %d bytes done", seed, tally.Done.Load(), len(want))
			}
			data := slices.DeleteFunc(src.Names, func(name chunk.Name) bool { return manifest.LooksLikeNode(store[name]) })
			return len(data), tally.Written.Load() + tally.Zeroed.Load()
		}
		restore()
		damaged := slices.Clone(want)
		damaged[r.IntN(len(want))]++
		must(t, os.WriteFile(target, damaged, 0o600))
		if chunks, written := restore(); chunks > 1 || written > blockSize {
			t.Errorf("seed %d: one wrong byte cost %d chunks, and a write of %d bytes", seed, chunks, written)
		}
	}
}

func TestARestoreThatLacksAChunkSaysSo(t *testing.T) {
	image, store := imageOf(t, mt.File("first", 1<<40, "last"))
	delete(store, chunk.Sum([]byte("last")))
	if err := image.Restore(t.Context(), store, Target{Name: filepath.Join(t.TempDir(), "disk")}, &Tally{}); err == nil || !strings.Contains(err.Error(), "only partly") {
		t.Errorf("the error is %v", err)
	}
}

// unflushable is a target that can't make anything durable.
type unflushable struct{ target }

func (unflushable) Flush() error { return os.ErrInvalid }

func TestARestoreFailsUnlessItIsDurable(t *testing.T) {
	image, store := imageOf(t, mt.File("content"))
	file, err := image.open(t.Context(), store, restoreCache)
	must(t, err)
	to, err := Target{Name: filepath.Join(t.TempDir(), "disk")}.open(t.Context(), file, false)
	must(t, err)
	defer to.Close()
	for run := range 2 { // The second writes nothing.
		if (&restorer{file, unflushable{to}, &Tally{}}).run(t.Context()) == nil {
			t.Errorf("run %d succeeded", run)
		}
	}
}
