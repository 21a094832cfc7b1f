package browse

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/host/fetch"
)

// tally counts the requests for files' chunks, and those chunks.
type tally struct {
	chunk.Map
	requests, chunks atomic.Int64
}

func (c *tally) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	if !manifest.LooksLikeNode(c.Map[names[0]]) {
		c.requests.Add(1)
		c.chunks.Add(int64(len(names)))
	}
	return c.Map.Get(ctx, names)
}

// sweptTree returns 4,000 files in folders of 50, and their paths in the order of a walk.
func sweptTree(store chunk.Map, content string) (root *manifest.Entry, sorted []string) {
	tree := mt.Tree{}
	for i := range 4000 {
		tree[fmt.Sprintf("/%d/%02d/%d", i/1000, i/50%20, i)] = mt.File(fmt.Sprint(content, i))
	}
	return manifest.Root(tree.Build(store)), slices.SortedFunc(maps.Keys(tree), func(a, b string) int {
		return slices.Compare(strings.Split(a, "/"), strings.Split(b, "/"))
	})
}

// open tells s of a path, and lets all that this fetches arrive.
func open(ctx context.Context, s *Sweep, store chunk.Map, at string) (e *manifest.Entry, foreseen []string) {
	folder, _ := manifest.Lookup(ctx, store, s.Root.Tree, path.Dir(at))
	e, _ = manifest.Find(ctx, store, folder, path.Base(at))
	defer synctest.Wait()
	return e, s.Opened(ctx, at, folder, e)
}

func TestSweepSavesRequestsAndFetchesLittleInVain(t *testing.T) {
	store := chunk.Map{}
	root, sorted := sweptTree(store, "content ")
	var sparse []string
	for i := 0; i < len(sorted); i += 10 {
		sparse = append(sparse, sorted[i])
	}
	random := rand.New(rand.NewPCG(1, 1))
	shuffled := func(run int) (paths []string) {
		for part := range slices.Chunk(slices.Clone(sorted), run) {
			random.Shuffle(len(part), func(i, j int) { part[i], part[j] = part[j], part[i] })
			paths = append(paths, part...)
		}
		return paths
	}
	for name, c := range map[string]struct {
		paths            []string
		requests, chunks int64
		// asked is how many of the paths may go unforeseen.
		asked int
	}{
		"in order":              {sorted, 80, 4000, 120},
		"a tenth in order":      {sorted[1000:1400], 50, 810, 30},
		"every tenth":           {sparse, 400, 4 * 400, 400},
		"a few":                 {sorted[:sweepAfter-1], sweepAfter - 1, sweepAfter - 1, sweepAfter - 1},
		"each folder at random": {shuffled(50), 400, 4000, 4000},
		"here and there":        {shuffled(4000)[:200], 210, 600, 200},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			site := &tally{Map: store}
			s := &Sweep{Src: fetch.NewCache(96<<20).Over(ctx, site), Root: root, Type: manifest.File, Window: &Window{}}
			asked, foreseen := 0, map[string]bool{}
			for _, at := range c.paths {
				if foreseen[at] {
					delete(foreseen, at)
					continue
				}
				asked++
				e, next := open(ctx, s, store, at)
				for _, name := range next {
					foreseen[path.Join(path.Dir(at), name)] = true
				}
				if _, err := OpenFile(ctx, s.Src, "", e, s.Window).ReadAt(ctx, make([]byte, 100), 0); err != nil {
					t.Fatal(err)
				}
			}
			if requests, chunks := site.requests.Load(), site.chunks.Load(); requests > c.requests || chunks > c.chunks {
				t.Errorf("%s: %d requests for %d chunks, want at most %d and %d", name, requests, chunks, c.requests, c.chunks)
			}
			if asked > c.asked || len(foreseen) > 0 {
				t.Errorf("%s: %d files were not foreseen, want at most %d, and %d were in vain", name, asked, c.asked, len(foreseen))
			}
		})
	}
}

func TestManySweepsShareOneWindow(t *testing.T) {
	const readers, read = maxWalks + 4, 1000
	store := chunk.Map{}
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		site, window := &tally{Map: store}, &Window{}
		src := fetch.NewCache(96<<20).Over(ctx, site)
		var sweeps []*Sweep
		var paths []string
		for i := range readers {
			s := &Sweep{Src: src, Type: manifest.File, Window: window}
			s.Root, paths = sweptTree(store, fmt.Sprint("tree ", i, " file "))
			sweeps = append(sweeps, s)
		}
		next := make([]int, readers)
		for at := range read {
			for i, s := range sweeps {
				if next[i] == at {
					_, foreseen := open(ctx, s, store, paths[at])
					next[i] += 1 + len(foreseen)
				}
			}
		}
		// Alone, each would be as far ahead as it has come.
		if ahead := site.chunks.Load() - readers*read; ahead > maxAhead/entryCost || window.walks != maxWalks {
			t.Errorf("%d files are fetched ahead, by %d walks", ahead, window.walks)
		}
		cancel()
		synctest.Wait()
		if window.walks != 0 {
			t.Errorf("%d walks keep their places", window.walks)
		}
	})
}
