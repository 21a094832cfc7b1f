//go:build unix

package restore

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

// fixture restores trees of the current user into one target.
type fixture struct {
	t        rapid.TB
	store    chunk.Map
	src      chunk.Source
	opts     Options
	outcomes map[Action][]string
}

func newFixture(t *testing.T) *fixture {
	f := &fixture{t: t, store: chunk.Map{}, opts: Options{Path: "/", Target: filepath.Join(t.TempDir(), "target"), Sources: []string{"/"}}}
	f.src = f.store
	t.Cleanup(f.unlockAll)
	return f
}

func (f *fixture) unlockAll() {
	_ = filepath.WalkDir(f.opts.Target, func(path string, d fs.DirEntry, _ error) error {
		if d != nil && d.IsDir() {
			_ = os.Chmod(path, 0o700)
		}
		return nil
	})
}

func (f *fixture) must(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

func (f *fixture) path(name string) string { return filepath.Join(f.opts.Target, name) }

// load makes tree the snapshot. Entries with no owner become the current user's.
func (f *fixture) load(tree mt.Tree) {
	owned := mt.Tree{}
	for path, item := range tree {
		owned[path] = item
		for dir := filepath.Dir(path); dir != "/"; dir = filepath.Dir(dir) {
			if _, ok := tree[dir]; !ok {
				owned[dir] = mt.Dir()
			}
		}
	}
	for path, item := range owned {
		if item.UID == 0 {
			item.UID, item.GID = uint32(os.Geteuid()), uint32(os.Getegid())
			owned[path] = item
		}
	}
	var err error
	f.opts.Entry, err = manifest.Lookup(context.Background(), f.store, owned.Build(f.store), f.opts.Path)
	f.must(err)
}

func (f *fixture) pass(ctx context.Context, do func(context.Context, chunk.Source, Options, *Tally) error) (Summary, error) {
	var tally Tally
	f.outcomes = map[Action][]string{}
	f.opts.Report = func(o Outcome) {
		f.outcomes[o.Action] = append(f.outcomes[o.Action], strings.TrimPrefix(o.Path(), f.opts.Target))
		if o.Err != nil {
			f.t.Logf("%s %s: %v", o.Action, o.Path(), o.Err)
		}
	}
	err := do(ctx, f.src, f.opts, &tally)
	return tally.Summary(), err
}

// run restores what was loaded, and expects exactly these paths to fail.
func (f *fixture) run(failures ...string) Summary {
	f.t.Helper()
	sum, err := f.pass(context.Background(), Run)
	f.must(err)
	f.expect(Failed, failures...)
	return sum
}

func (f *fixture) restore(tree mt.Tree, failures ...string) Summary {
	f.t.Helper()
	f.load(tree)
	return f.run(failures...)
}

func (f *fixture) expect(action Action, paths ...string) {
	f.t.Helper()
	if got := slices.Sorted(slices.Values(f.outcomes[action])); !slices.Equal(got, paths) {
		f.t.Fatalf("%s: got %q, want %q", action, got, paths)
	}
}

// contents describes everything but the folders in dir.
func (f *fixture) contents(dir string) map[string]string {
	found := map[string]string{}
	f.must(filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if err != nil || d.IsDir() {
			return err
		}
		text, err := os.Readlink(path)
		text = "-> " + text
		if d.Type().IsRegular() {
			var data []byte
			data, err = os.ReadFile(path)
			text = string(data)
		}
		found[strings.TrimPrefix(path, dir)] = text
		return err
	}))
	return found
}

// holds checks that the target has the files and symlinks of tree, and no others.
func (f *fixture) holds(tree mt.Tree) {
	f.t.Helper()
	want := map[string]string{}
	for path, item := range tree {
		switch item.Type {
		case manifest.Symlink:
			want[path] = "-> " + item.Target
		case manifest.File:
			want[path] = item.Text()
		}
	}
	if got := f.contents(f.opts.Target); !maps.Equal(got, want) {
		f.t.Fatalf("the target has %.40q, want %.40q", got, want)
	}
}

// big returns the parts of a file that takes several batches.
func big(seed string) (parts []any) {
	for i := range 100 {
		parts = append(parts, strings.Repeat(fmt.Sprintf("%s%07d", seed, i), 8<<10))
	}
	return parts
}

func linked(id uint64, names uint32, item mt.Item) mt.Item {
	return item.With(func(e *manifest.Entry) { e.Link, e.Links = id, names })
}

func TestAnyTreeOverAnyOther(t *testing.T) {
	base := t.TempDir()
	part := rapid.SampledFrom([]any{"aa", "bb", "\x00\x00", "c", 2, 5000})
	item := rapid.Custom(func(t *rapid.T) mt.Item {
		return rapid.SampledFrom([]mt.Item{
			mt.File(rapid.SliceOfN(part, 0, 7).Draw(t, "parts")...), linked(1, 9, mt.File("aa", "bb")), linked(2, 9, mt.File("aa", "bb")),
			mt.Symlink("a"), mt.Symlink(".."), mt.Dir(), mt.Dir().With(func(e *manifest.Entry) { e.Mode = 0o500 }),
		}).Draw(t, "item")
	})
	trees := rapid.Map(rapid.MapOf(rapid.StringMatching(`(/[ab]){1,3}`), item), func(m map[string]mt.Item) mt.Tree {
		maps.DeleteFunc(m, func(path string, _ mt.Item) bool { // nothing lies inside a file
			return slices.ContainsFunc([]string{path[:2], path[:min(4, len(path))]}, func(dir string) bool {
				above, ok := m[dir]
				return ok && dir != path && above.Type != manifest.Dir
			})
		})
		tree := mt.Tree{"/top": mt.Dir()}
		for path, item := range m {
			tree["/top"+path] = item
		}
		return tree
	})
	rapid.Check(t, func(t *rapid.T) {
		target, err := os.MkdirTemp(base, "")
		f := &fixture{t: t, store: chunk.Map{}, opts: Options{Path: "/", Target: target, Sources: []string{"/top"}, Delete: true}}
		f.must(err)
		defer f.unlockAll()
		f.src = f.store
		f.restore(trees.Draw(t, "before"))
		tree := trees.Draw(t, "after")
		f.restore(tree)
		f.holds(tree)
		for a, x := range tree {
			for b, y := range tree {
				if x.Link != 0 && y.Link != 0 && sameFile(f, a, b) != (x.Link == y.Link) {
					t.Fatalf("%s and %s: linked is %v", a, b, sameFile(f, a, b))
				}
			}
		}
		if sum := f.run(); sum.Files+sum.Dirs+sum.Deleted+sum.FetchedBytes > 0 {
			t.Fatalf("a second run did %+v", sum)
		}
	})
}

func sameFile(f *fixture, a, b string) bool {
	x, errA := os.Lstat(f.path(a))
	y, errB := os.Lstat(f.path(b))
	f.must(errors.Join(errA, errB))
	return os.SameFile(x, y)
}

func TestFolderThatSeveralWorkersShare(t *testing.T) {
	f, tree := newFixture(t), mt.Tree{}
	for i := range 4 * batchItems {
		tree[fmt.Sprint("/d/", i)] = mt.File([]any{fmt.Sprint(i), 1}[:i%3]...).With(func(e *manifest.Entry) { e.Mode = 0o400 })
	}
	f.restore(tree)
	f.holds(tree)
}

func TestOnlyWhatDiffersIsFetched(t *testing.T) {
	f := newFixture(t)
	parts := big("a")
	f.restore(mt.Tree{"/f": mt.File(parts...)})
	parts[70] = big("b")[70]
	tree := mt.Tree{"/f": mt.File(append(parts, "tail")...)}
	if sum := f.restore(tree); sum.FetchedBytes != 64<<10+4 {
		t.Errorf("fetched %d bytes", sum.FetchedBytes)
	}
	f.holds(tree)
}

// failing gives out a number of chunks and then calls stop.
type failing struct {
	chunk.Source
	left atomic.Int64
	stop func() error
}

func (s *failing) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	if s.left.Add(-int64(len(names))) < 0 {
		return nil, s.stop()
	}
	return s.Source.Get(ctx, names)
}

func TestInterruptedRestoreLeavesNoWrongFileAndResumes(t *testing.T) {
	f := newFixture(t)
	f.opts.Overwrite = Never // which would keep a partial file under its own name
	tree := mt.Tree{"/big": mt.File(big("a")...)}
	f.load(tree)
	cut := errors.New("the link is down")
	src := &failing{Source: f.store}
	src.left.Store(70)
	src.stop = func() error {
		for !strings.Contains(fmt.Sprint(f.contents(f.opts.Target)), "a00") {
			time.Sleep(time.Millisecond) // until another batch has written
		}
		return cut
	}
	f.src = src
	if _, err := f.pass(t.Context(), Run); !errors.Is(err, cut) {
		t.Fatalf("got %v", err)
	}
	if _, err := os.Stat(f.path("big")); !errors.Is(err, fs.ErrNotExist) {
		t.Fatalf("a partial file has its own name: %v", err)
	}
	f.src = f.store
	if sum := f.run(); sum.FetchedBytes >= sum.Bytes {
		t.Errorf("the second run started over: %+v", sum)
	}
	f.holds(tree)
}

func TestMissingChunkCostsOnlyItsFiles(t *testing.T) {
	f := newFixture(t)
	f.restore(mt.Tree{"/small": mt.File("precious")})
	parts := big("a")
	tree := mt.Tree{"/big": mt.File(parts...), "/small": mt.File("lost"), "/z/fine": mt.File("fine")}
	f.load(tree)
	lost := []string{parts[50].(string), "lost"}
	for _, data := range lost {
		delete(f.store, chunk.Sum([]byte(data)))
	}
	f.run("/big", "/small")
	if got := f.contents(f.opts.Target); got["/z/fine"] != "fine" || got["/small"] != "precious" || got["/big"] != "" {
		t.Fatalf("the target has %.20q", got)
	}

	for _, data := range lost {
		f.store.Add([]byte(data))
	}
	if sum := f.run(); sum.FetchedBytes != 64<<10+4 {
		t.Errorf("after the repair, fetched %d bytes", sum.FetchedBytes)
	}
	f.holds(tree)
}

func TestMissingNodeCostsOnlyWhatIsBelowIt(t *testing.T) {
	f := newFixture(t)
	f.opts.Delete = true
	f.restore(mt.Tree{"/d/mine": mt.File("mine")})
	f.load(mt.Tree{"/big": mt.File(big("a")...), "/d/x": mt.File(), "/z": mt.File("z")})
	for _, name := range []string{"big", "d"} {
		e, err := manifest.Find(t.Context(), f.store, f.opts.Entry, name)
		f.must(err)
		delete(f.store, e.Tree)
	}
	f.run("/big", "/d")
	f.holds(mt.Tree{"/d/mine": mt.File("mine"), "/z": mt.File("z")})
}

func TestOverwritePolicies(t *testing.T) {
	at := func(sec int64, text string) mt.Item {
		return mt.File(text).With(func(e *manifest.Entry) { e.ModTime.Sec = sec })
	}
	for policy, want := range map[Overwrite][]string{
		Always: {"/newer", "/older", "/same"}, IfChanged: {"/newer", "/older"}, IfNewer: {"/newer"}, Never: nil,
	} {
		f := newFixture(t)
		f.restore(mt.Tree{"/newer": at(5, "old"), "/older": at(5, "old"), "/same": at(5, "old")})
		f.opts.Overwrite = policy
		f.restore(mt.Tree{"/added": at(5, "new"), "/newer": at(6, "new"), "/older": at(4, "new"), "/same": at(5, "new")})
		f.expect(Updated, want...)
		for path, text := range f.contents(f.opts.Target) {
			if (text == "new") != (path == "/added" || slices.Contains(want, path)) {
				t.Errorf("%s: %s has %q", policy, path, text)
			}
		}
	}
}

func TestDryRunForetellsAndChangesNothing(t *testing.T) {
	f := newFixture(t)
	before := mt.Tree{"/d/edit": mt.File("1"), "/d/same": mt.File("1"), "/d/stray/x": mt.File(), "/d/turn": mt.File()}
	f.opts.Delete, f.opts.DryRun = true, true
	f.restore(before)
	if _, err := os.Stat(f.opts.Target); err == nil {
		t.Fatal("the target was made")
	}
	f.opts.DryRun = false
	f.run()

	f.opts.DryRun = true
	foretold := f.restore(mt.Tree{
		"/d/edit": mt.File("2"), "/d/same": mt.File("1"), "/d/turn/s": mt.Symlink("x"),
		"/d/l1": linked(1, 2, mt.File("l")), "/d/l2": linked(1, 2, mt.File("l")),
	})
	f.holds(before)
	f.opts.DryRun = false
	if done := f.run(); done != foretold {
		t.Errorf("foretold %+v, did %+v", foretold, done)
	}
}

func TestVerifyFindsWhatChangedSince(t *testing.T) {
	f := newFixture(t)
	f.opts.Overwrite = IfChanged
	tree := mt.Tree{"/fine": mt.File("x"), "/gone": mt.File("x"), "/hole": mt.File("x", 9), "/link": mt.Symlink("x"), "/rot": mt.File("x")}
	f.restore(tree)
	f.must(errors.Join(
		os.Remove(f.path("gone")), os.WriteFile(f.path("hole"), []byte("x\x00\x00\x00!\x00\x00\x00\x00\x00"), 0o644),
		os.Remove(f.path("link")), os.Symlink("y", f.path("link")),
		os.WriteFile(f.path("rot"), []byte("y"), 0o644), os.Chtimes(f.path("rot"), tree["/rot"].ModTime.Time(), tree["/rot"].ModTime.Time()),
	))
	_, err := f.pass(t.Context(), Verify)
	f.must(err)
	f.expect(Failed, "/gone", "/hole", "/link", "/rot")
}

func TestSubtreesFilesAndPatterns(t *testing.T) {
	x := mt.File("x")
	tree := mt.Tree{"/srv/a/1.pdf": x, "/srv/a/2.txt": x, "/srv/b/3.txt": x, "/srv/tmp/4.pdf": x, "/var/5.pdf": x}

	f := newFixture(t)
	f.opts.Path = "/srv"
	f.must(errors.Join(f.opts.Filter.Include.Add("*.pdf", false), f.opts.Filter.Exclude.Add("/tmp", false)))
	f.restore(tree)
	f.holds(mt.Tree{"/a/1.pdf": x})
	f.expect(Restored, "/a", "/a/1.pdf") // and no folder that has nothing selected

	f = newFixture(t)
	f.opts.Path = "/srv/b/3.txt"
	f.restore(tree)
	f.holds(mt.Tree{"/3.txt": x})
}

func TestOmissionsAreNamedAndNotMadeEmpty(t *testing.T) {
	f := newFixture(t)
	f.restore(mt.Tree{
		"/busy":   mt.File("x").With(func(e *manifest.Entry) { e.Changed = true }),
		"/locked": mt.File().With(func(e *manifest.Entry) { e.Omitted = "permission denied" }),
	})
	f.expect(Omitted, "/locked")
	f.expect(Unsteady, "/busy")
	f.holds(mt.Tree{"/busy": mt.File("x")})
}
