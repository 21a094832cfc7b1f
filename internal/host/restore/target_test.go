//go:build unix

package restore

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

func TestNothingIsWrittenOutsideTheTarget(t *testing.T) {
	f, outside := newFixture(t), t.TempDir()
	secret := filepath.Join(outside, "secret")
	tree := mt.Tree{"/dir/secret": mt.File("new"), "/file": mt.File("new"), "/hard": mt.File("new"), "/twin": mt.File("old"), "/w": mt.File("new")}
	f.load(tree)
	w, err := manifest.Find(t.Context(), f.store, f.opts.Entry, "w")
	f.must(errors.Join(err,
		os.WriteFile(secret, []byte("old"), 0o600), os.Mkdir(f.opts.Target, 0o755),
		os.Symlink(outside, f.path("dir")), os.Symlink(secret, f.path("file")), os.Symlink(secret, f.path(tempName(w))),
		os.Link(secret, f.path("hard")), os.Link(secret, f.path("twin")),
	))
	f.run()
	f.holds(tree)
	info, err := os.Stat(secret)
	f.must(err)
	if got := f.contents(outside); len(got) != 1 || got["/secret"] != "old" || info.Mode() != 0o600 {
		t.Errorf("outside is %q, mode %v", got, info.Mode())
	}
}

func TestDeleteStaysInsideWhatWasBackedUp(t *testing.T) {
	f, outside := newFixture(t), t.TempDir()
	x := mt.File("x")
	protected := mt.Tree{
		"/beside": x, "/home/other/f": x, "/home/me/f": x, "/home/me/mnt/f": x, "/home/me/locked/f": x,
		"/home/me/unreadable": x, "/home/me/cache/keep.me": x,
	}
	before := mt.Tree{"/home/me/stray": x, "/home/me/cache/f": x, "/home/me/old/deep/f": x, "/home/me/out": mt.Symlink(outside)}
	for path, item := range protected {
		before[path] = item
	}
	f.restore(before)
	f.must(errors.Join(os.WriteFile(filepath.Join(outside, "f"), nil, 0o644), f.opts.Filter.Exclude.Add("*.me", false)))

	f.opts.Delete, f.opts.Sources = true, []string{"/home/me"}
	omit := func(e *manifest.Entry) { e.Omitted = "permission denied" }
	f.restore(mt.Tree{
		"/home/me/f": x, "/home/me/mnt": mt.Dir().With(func(e *manifest.Entry) { e.Partial = true }),
		"/home/me/locked": mt.Dir().With(omit), "/home/me/unreadable": mt.File().With(omit),
	})
	f.holds(protected)
	if len(f.contents(outside)) != 1 {
		t.Error("a symlink was followed")
	}
}

func TestDeleteSaysOnceThatItLeavesFilesInPartialFolders(t *testing.T) {
	f, x := newFixture(t), mt.File("x")
	partial := mt.Dir().With(func(e *manifest.Entry) { e.Partial = true })
	tree := mt.Tree{"/d/a": partial, "/d/a/f": x, "/d/b": partial, "/d/b/f": x, "/d/c": partial, "/d/c/f": x}
	strays := mt.Tree{"/d/b/stray": x, "/d/c/stray": x}
	f.restore(tree)
	f.restore(strays)
	f.opts.Delete = true
	f.restore(tree)
	f.expect(Noted, "/d/b")
	f.expect(Deleted)
}

func TestFolderInAFilesPlaceGoesOnlyWithDelete(t *testing.T) {
	f := newFixture(t)
	before, after := mt.Tree{"/d/x/precious": mt.File("x")}, mt.Tree{"/d/x": mt.File("file")}
	f.restore(before)
	f.restore(after, "/d/x")
	f.holds(before)
	f.opts.Delete = true
	f.run()
	f.holds(after)
}

func TestOnlyAnEmptyTargetTakesTheFoldersMode(t *testing.T) {
	for _, empty := range []bool{true, false} {
		f := newFixture(t)
		f.must(os.Mkdir(f.opts.Target, 0o755))
		if !empty {
			f.must(os.WriteFile(f.path("other"), nil, 0o644))
		}
		f.opts.Path = "/private"
		f.restore(mt.Tree{"/private": mt.Dir().With(func(e *manifest.Entry) { e.Mode = 0o710 }), "/private/f": mt.File()})
		if info, _ := os.Stat(f.opts.Target); (info.Mode().Perm() == 0o710) != empty {
			t.Errorf("empty: %v, mode %v", empty, info.Mode())
		}
	}
}

func TestNamesOfOneFileInTheTargetPartIfTheSnapshotHasTwo(t *testing.T) {
	f, file := newFixture(t), mt.File("same")
	f.restore(mt.Tree{"/a": linked(1, 2, file), "/b": linked(1, 2, file)})
	f.restore(mt.Tree{"/a": linked(1, 2, file), "/b": linked(2, 2, file), "/c": linked(1, 2, file), "/d": linked(2, 2, file)})
	if sameFile(f, "/a", "/b") || !sameFile(f, "/a", "/c") || !sameFile(f, "/b", "/d") {
		t.Error("a and c should be one file, and b and d another")
	}
}

func TestOneNameOfAHardLinkHasItsContent(t *testing.T) {
	file := linked(7, 3, mt.File(big("a")...))
	tree := mt.Tree{"/a/1": file, "/b/2": file, "/b/3": file}

	f := newFixture(t)
	f.must(f.opts.Filter.Include.Add("3", false))
	f.restore(tree)
	f.holds(mt.Tree{"/b/3": file})

	// Nor is a name linked to a first one that was kept with other content.
	f = newFixture(t)
	f.restore(mt.Tree{"/a/1": mt.File("mine")})
	f.opts.Overwrite = Never
	f.restore(tree)
	f.holds(mt.Tree{"/a/1": mt.File("mine"), "/b/2": file, "/b/3": file})
}

func TestPathsLongerThanTheSystemTakes(t *testing.T) {
	f := newFixture(t)
	deep := strings.Repeat("/"+strings.Repeat("n", 255), 40)
	file := linked(1, 2, mt.File("x"))
	f.restore(mt.Tree{deep + "/" + strings.Repeat("f", 255): file, deep + "/s": mt.Symlink("x"), "/z": file})
	f.expect(Inexact)
	if sum := f.run(); sum.Unchanged != 43 {
		t.Errorf("a second run did %+v", sum)
	}
}

func TestDeleteInAFolderOfManyNames(t *testing.T) {
	f, all, some := newFixture(t), mt.Tree{}, mt.Tree{}
	for i := range 2500 {
		name := fmt.Sprint("/d/", i)
		all[name] = mt.File()
		if i%3 == 0 {
			some[name] = mt.File()
		}
	}
	f.restore(all)
	f.opts.Delete, f.opts.Sources = true, []string{"/"}
	if sum := f.restore(some); sum.Deleted != uint64(len(all)-len(some)) || sum.Files != 0 {
		t.Errorf("%+v", sum)
	}
	f.holds(some)
}

func TestAResumedRestoreStillGivesTheTargetTheFoldersMetadata(t *testing.T) {
	f := newFixture(t)
	f.opts.Path = "/shop"
	f.load(mt.Tree{
		"/shop":      mt.Dir().With(func(e *manifest.Entry) { e.Mode = 0o555 }),
		"/shop/big":  mt.File(big("a")...),
		"/shop/also": mt.Dir(),
	})
	cut := errors.New("the link is down")
	src := &failing{Source: f.store, stop: func() error { return cut }}
	src.left.Store(70)
	f.src = src
	if _, err := f.pass(t.Context(), Run); !errors.Is(err, cut) {
		t.Fatalf("got %v", err)
	}
	f.must(os.Chmod(f.opts.Target, 0o755)) // as it is if the restore was killed
	f.src = f.store
	f.run()
	info, err := os.Stat(f.opts.Target)
	f.must(err)
	if info.Mode().Perm() != 0o555 || !info.ModTime().Equal(f.opts.Entry.ModTime.Time()) {
		t.Errorf("the target has mode %v and time %v", info.Mode(), info.ModTime())
	}
	if names, err := os.ReadDir(f.opts.Target); err != nil || len(names) != 2 {
		t.Errorf("the target holds %v: %v", names, err)
	}
}

func TestVerifyReadsWhatItsOwnerMayNot(t *testing.T) {
	f, closed := newFixture(t), func(e *manifest.Entry) { e.Mode = 0 }
	twin := mt.File("hashes").With(func(e *manifest.Entry) { e.Mode, e.Link, e.Links = 0, 1, 2 })
	f.restore(mt.Tree{"/closed": mt.Dir().With(closed), "/closed/first": twin, "/second": twin, "/shadow": mt.File(big("a")...).With(closed)})
	_, err := f.pass(t.Context(), Verify)
	f.must(err)
	f.expect(Failed)
	for _, name := range []string{"closed", "second", "shadow"} {
		if info, err := os.Stat(f.path(name)); err != nil || info.Mode().Perm() != 0 {
			t.Errorf("%s is left as %v: %v", name, info, err)
		}
	}
}
