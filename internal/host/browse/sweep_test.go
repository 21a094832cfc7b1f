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

	"meshvault/internal/format/chunk"
	"meshvault/internal/format/manifest"
	mt "meshvault/internal/format/manifest/manifesttest"
	"meshvault/internal/host/fetch"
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

func TestSweepSavesRequestsAndFetchesLittleInVain(t *testing.T) {
	tree := mt.Tree{}
	for i := range 4000 {
		tree[fmt.Sprintf("/%d/%02d/%d", i/1000, i/50%20, i)] = mt.File(fmt.Sprint("content ", i))
	}
	store := chunk.Map{}
	root := manifest.Root(tree.Build(store))
	sorted := slices.SortedFunc(maps.Keys(tree), func(a, b string) int {
		return slices.Compare(strings.Split(a, "/"), strings.Split(b, "/"))
	})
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
	}{
		"in order":              {sorted, 80, 4000},
		"a tenth in order":      {sorted[1000:1400], 50, 810},
		"a few":                 {sorted[:sweepAfter-1], sweepAfter - 1, sweepAfter - 1},
		"each folder at random": {shuffled(50), 400, 4000},
		"here and there":        {shuffled(4000)[:200], 210, 600},
	} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			site := &tally{Map: store}
			s := &Sweep{Src: fetch.NewCache(96<<20).Over(ctx, site), Root: root, Type: manifest.File}
			for _, at := range c.paths {
				folder, _ := manifest.Lookup(ctx, store, root.Tree, path.Dir(at))
				e, _ := manifest.Find(ctx, store, folder, path.Base(at))
				s.Opened(ctx, at, folder, e)
				synctest.Wait()
				if _, err := OpenFile(ctx, s.Src, e).ReadAt(ctx, make([]byte, 100), 0); err != nil {
					t.Fatal(err)
				}
			}
			if requests, chunks := site.requests.Load(), site.chunks.Load(); requests > c.requests || chunks > c.chunks {
				t.Errorf("%s: %d requests for %d chunks, want at most %d and %d", name, requests, chunks, c.requests, c.chunks)
			}
		})
	}
}
