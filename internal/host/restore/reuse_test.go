//go:build unix

package restore

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/sample"
)

// cut returns a file whose chunks are a backup's.
func cut(data []byte) mt.Item {
	chunks, _ := chunk.Split(data, true)
	var parts []any
	for _, c := range chunks {
		parts = append(parts, string(c))
	}
	return mt.File(parts...)
}

func (f *fixture) expectContent(name string, want []byte) {
	f.t.Helper()
	if got, err := os.ReadFile(f.path(name)); err != nil || !bytes.Equal(got, want) {
		f.t.Errorf("%s has %d bytes that are not the %d expected: %v", name, len(got), len(want), err)
	}
}

func TestWhatHasShiftedInTheOldFileIsNotFetched(t *testing.T) {
	const mb = 1 << 20
	data := sample.Noise(1, 2*sectionSize+3*mb)
	for name, old := range map[string][]byte{
		"a byte was inserted": slices.Concat(data[:100], []byte("x"), data[100:]),
		"a byte was removed":  slices.Concat(data[:5*mb], data[5*mb+1:]),
		"both":                slices.Concat([]byte("x"), data[:len(data)-1]),
		"much was inserted":   slices.Concat(data[:mb], sample.Noise(2, 9*mb), data[mb:]),
		"halves were swapped": slices.Concat(data[20*mb:], data[:20*mb]),
	} {
		f := newFixture(t)
		f.must(os.Mkdir(f.opts.Target, 0o700))
		f.must(os.WriteFile(f.path("dump"), old, 0o600))
		if sum := f.restore(mt.Tree{"/dump": cut(data)}); sum.FetchedBytes > mb {
			t.Errorf("%s: fetched %d bytes", name, sum.FetchedBytes)
		}
		f.expectContent("dump", data)
	}
}

func TestAShiftedFileStaysIfTheRestoreLacksAChunk(t *testing.T) {
	data, f := sample.Noise(1, 3<<20), newFixture(t)
	old := data[1:]
	f.must(os.Mkdir(f.opts.Target, 0o700))
	f.must(os.WriteFile(f.path("dump"), old, 0o600))
	f.load(mt.Tree{"/dump": cut(data)})
	chunks, _ := chunk.Split(data, true)
	delete(f.store, chunk.Sum(chunks[0]))
	f.run("/dump")
	f.expectContent("dump", old)
}

// equalHosts returns hosts that share a stock, a large file and many small ones, and the size of those.
func equalHosts(t *testing.T, n int) (hosts []*fixture, files map[string][]byte, size uint64) {
	files, tree := map[string][]byte{"large": sample.Noise(1, 9<<20)}, mt.Tree{}
	for i := range 700 {
		files[fmt.Sprint("a/b/", i)] = fmt.Appendf(nil, "%900d", i)
	}
	for name, data := range files {
		tree["/"+name], size = cut(data), size+uint64(len(data))
	}
	tree["/twin"], files["twin"] = tree["/large"], files["large"]
	stock := NewStock()
	t.Cleanup(stock.Close)
	for range n {
		f := newFixture(t)
		f.opts.Stock = stock
		f.load(tree)
		hosts = append(hosts, f)
	}
	return hosts, files, size
}

func TestEqualHostsFetchOneCopy(t *testing.T) {
	hosts, files, size := equalHosts(t, 4)
	fetched := make([]uint64, len(hosts))
	var together sync.WaitGroup
	for i, f := range hosts[:3] {
		together.Go(func() { fetched[i] = f.run().FetchedBytes })
	}
	together.Wait()
	if fetched[3] = hosts[3].run().FetchedBytes; fetched[0]+fetched[1]+fetched[2] != size || fetched[3] != 0 {
		t.Errorf("fetched %v of %d", fetched, size)
	}
	for _, f := range hosts {
		for name, data := range files {
			f.expectContent(name, data)
		}
	}
}

func TestTheStockIsNotTrusted(t *testing.T) {
	for name, meddle := range map[string]func(*fixture) error{
		"changed": func(f *fixture) error { return os.WriteFile(f.path("a/b/7"), fmt.Appendf(nil, "%900d", 8), 0o600) },
		"removed": func(f *fixture) error { return os.RemoveAll(f.opts.Target) },
		"behind a symlink": func(f *fixture) error {
			f.must(os.Rename(f.path("a"), f.path("c")))
			return os.Symlink("c", f.path("a"))
		},
	} {
		hosts, files, _ := equalHosts(t, 3)
		hosts[0].run()
		hosts[0].must(meddle(hosts[0]))
		if second, third := hosts[1].run().FetchedBytes, hosts[2].run().FetchedBytes; second == 0 || third != 0 {
			t.Errorf("%s: the next hosts fetched %d and %d bytes", name, second, third)
		}
		for name, data := range files {
			hosts[1].expectContent(name, data)
		}
	}
}

func TestAHostThatWasRestoredBeforeSuppliesTheNext(t *testing.T) {
	hosts, _, _ := equalHosts(t, 2)
	stock := hosts[0].opts.Stock
	hosts[0].opts.Stock = nil
	hosts[0].run()
	hosts[0].opts.Stock = stock
	if sum := hosts[0].run().FetchedBytes + hosts[1].run().FetchedBytes; sum != 0 {
		t.Errorf("fetched %d bytes", sum)
	}
}

// sourceFunc is a chunk.Source.
type sourceFunc func(context.Context, []chunk.Name) ([][]byte, error)

func (f sourceFunc) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	return f(ctx, names)
}

func TestAHostFetchesWhatAnotherFailedToGet(t *testing.T) {
	hosts, _, _ := equalHosts(t, 2)
	shared, own := []byte("shared"), []byte("own")
	hosts[0].load(mt.Tree{"/f": cut(shared)})
	hosts[1].load(mt.Tree{"/f": cut(shared), "/g": cut(own)})
	claimed, waiting := make(chan struct{}), make(chan struct{})
	hosts[0].src = sourceFunc(func(ctx context.Context, names []chunk.Name) ([][]byte, error) {
		if names[0] != chunk.Sum(shared) {
			return hosts[0].store.Get(ctx, names)
		}
		close(claimed)
		<-waiting
		return nil, os.ErrDeadlineExceeded
	})
	hosts[1].src = sourceFunc(func(ctx context.Context, names []chunk.Name) ([][]byte, error) {
		if slices.Equal(names, []chunk.Name{chunk.Sum(own)}) {
			close(waiting)
		}
		return hosts[1].store.Get(ctx, names)
	})
	var first sync.WaitGroup
	first.Go(func() {
		if _, err := hosts[0].pass(t.Context(), Run); err == nil {
			t.Error("the first host did not fail")
		}
	})
	<-claimed
	hosts[1].run()
	first.Wait()
	hosts[1].expectContent("f", shared)
}

func TestPlacesOutgrowTheirMemory(t *testing.T) {
	const n = 20_000
	name := func(i int) chunk.Name { return chunk.Sum(fmt.Append(nil, i)) }
	for temp, least := range map[string]int{t.TempDir(): n - n/1000, "/no/such/folder": 90} {
		t.Setenv("TMPDIR", temp)
		table, found := newPlaces(100), 0
		for i := range 2 * n {
			table.put(name(i%n), place{uint64(i), 7})
		}
		for i := range 2 * n {
			if at, ok := table.get(name(i)); ok && at != (place{uint64(i + n), 7}) {
				t.Fatalf("chunk %d is at %v", i, at)
			} else if ok {
				found++
			}
		}
		if table.close(); found < least {
			t.Errorf("with %s it kept %d", temp, found)
		}
	}
}

func TestASmallFileReplacesOneThatAppearsMeanwhile(t *testing.T) {
	f, tree, last := newFixture(t), mt.Tree{}, fmt.Sprint("d/z", batchItems)
	for i := range 2 * batchItems { // So the last begins without a name.
		tree[fmt.Sprint("/d/", i)] = mt.File()
	}
	tree["/"+last] = mt.File("restored")
	f.src = sourceFunc(func(ctx context.Context, names []chunk.Name) ([][]byte, error) {
		if slices.Contains(names, chunk.Sum([]byte("restored"))) {
			f.must(os.WriteFile(f.path(last), []byte("another"), 0o600))
		}
		return f.store.Get(ctx, names)
	})
	f.restore(tree)
	f.expectContent(last, []byte("restored"))
}
