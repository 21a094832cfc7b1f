//go:build unix

package restore

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

func TestSymlinkJoinsNoFoldersThatDiffer(t *testing.T) {
	for other, failures := range map[string][]string{"/usr/lib/app": {"/lib"}, "/opt/app": {"/opt"}, "/usr/lib/other": nil} {
		f := newFixture(t)
		f.must(errors.Join(os.MkdirAll(f.path("usr/lib"), 0o755), os.Symlink("usr/lib", f.path("lib")), os.Symlink("usr/lib", f.path("opt"))))
		f.opts.Sources = []string{"/lib/app", other}
		f.restore(mt.Tree{"/lib/app/conf": mt.File("same"), other + "/conf": mt.File("differs")}, failures...)
	}
}

func TestSymlinkInPlaceOfASourceIsNotReplaced(t *testing.T) {
	f := newFixture(t)
	f.must(errors.Join(os.MkdirAll(f.path("disk"), 0o755), os.Symlink("disk", f.path("www"))))
	f.opts.Path, f.opts.Sources = f.opts.Target, []string{f.path("www")}
	f.restore(mt.Tree{f.path("www/page"): mt.File("x")}, "/www")
	f.holds(mt.Tree{"/www": mt.Symlink("disk")})
}

func TestSnapshotThatHoldsATemporaryName(t *testing.T) {
	for _, name := range []string{"#before", "later"} {
		f, file := newFixture(t), mt.File(big("a")...)
		f.load(mt.Tree{"/" + name: file})
		e, err := manifest.Find(t.Context(), f.store, f.opts.Entry, name)
		f.must(err)
		tree := mt.Tree{"/" + name: file, "/" + tempName(e): mt.File(big("b")...).With(func(e *manifest.Entry) { e.Mode = 0o600 })}
		for range 2 {
			f.restore(tree)
			f.holds(tree)
		}
	}
}

func TestMadeUpFolderHasItsModeFromTheStart(t *testing.T) {
	f := newFixture(t)
	f.load(mt.Tree{"/srv": mt.Dir().With(func(e *manifest.Entry) { e.Mode, e.Partial, e.ModTime = 0o755, true, manifest.Time{} }), "/srv/f": mt.File("x")})
	var mode os.FileMode
	f.src = onContent{f.store, "x", func() {
		if info, err := os.Stat(f.path("srv")); err == nil {
			mode = info.Mode().Perm()
		}
	}}
	if f.run(); mode != 0o755 {
		t.Errorf("a kill would leave it %v", mode)
	}
}

func TestUnreadFolderGivesNobodyMore(t *testing.T) {
	f := newFixture(t)
	f.must(os.MkdirAll(f.path("there"), 0o700))
	unread := mt.Dir().With(func(e *manifest.Entry) { e.Mode, e.Omitted = 0o770, "permission denied" })
	f.restore(mt.Tree{"/there": unread, "/new": unread})
	for _, name := range []string{"there", "new"} {
		if info, err := os.Stat(f.path(name)); err != nil || info.Mode().Perm() != 0o700 {
			t.Errorf("%s: %v, %v", name, info, err)
		}
	}
}

func TestManyHardLinksBehindASymlink(t *testing.T) {
	// The table of links goes to disk after 50,000.
	f, tree := newFixture(t), mt.Tree{"/store": mt.Dir().With(func(e *manifest.Entry) { e.Via = "disk" }), "/z": linked(1, 2, mt.File())}
	for i := 1; i <= 50_100; i++ {
		tree[fmt.Sprintf("/store/%d/%d", i/1000, i)] = linked(uint64(i), 2, mt.File())
	}
	f.must(errors.Join(os.MkdirAll(f.path("disk"), 0o755), os.Symlink("disk", f.path("store"))))
	f.restore(tree)
	if !sameFile(f, "/z", "/disk/0/1") {
		t.Error("the second name is a file of its own")
	}
}

func TestDryRunNamesChangesOfMode(t *testing.T) {
	f := newFixture(t)
	f.restore(mt.Tree{"/d/key": mt.File("x"), "/d/same": mt.File("x")})
	f.must(errors.Join(os.Chmod(f.path("d"), 0o700), os.Chmod(f.path("d/key"), 0o600)))
	f.opts.DryRun = true
	f.run()
	f.expect("metadata", "/d", "/d/key")
}

// onContent calls do when a chunk with that content is asked for.
type onContent struct {
	chunk.Map
	content string
	do      func()
}

func (s onContent) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	if slices.Contains(names, chunk.Sum([]byte(s.content))) {
		s.do()
	}
	return s.Map.Get(ctx, names)
}
