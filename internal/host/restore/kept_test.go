//go:build unix

package restore

import (
	"context"
	"io/fs"
	"os"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/manifest"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
)

func (f *fixture) stat(name string) fs.FileInfo {
	f.t.Helper()
	info, err := os.Lstat(f.path(name))
	f.must(err)
	return info
}

func folderOfMode(mode uint32) mt.Item {
	return mt.Dir().With(func(e *manifest.Entry) { e.Mode = mode })
}

func TestKeptFilesAreNotExposedByTheirFolder(t *testing.T) {
	for _, c := range []struct {
		policy           Overwrite
		had, saved, want uint32
		warned           []string
	}{
		{Never, 0o700, 0o755, 0o700, []string{"/d"}},
		{IfNewer, 0o700, 0o755, 0o700, []string{"/d"}},
		{Never, 0o750, 0o711, 0o710, []string{"/d"}},
		{Never, 0o750, 0o700, 0o700, nil},
		{Never, 0o755, 0o770, 0o770, nil},
		{Always, 0o700, 0o755, 0o755, nil},
	} {
		f := newFixture(t)
		f.restore(mt.Tree{"/d": folderOfMode(c.had), "/d/secret": mt.File("new")})
		f.must(os.Chtimes(f.path("d"), time.Time{}, time.Unix(1e8, 0))) // An edit of a file does not move its folder's time.
		f.opts.Overwrite, f.opts.DryRun = c.policy, true
		f.restore(mt.Tree{"/d": folderOfMode(c.saved), "/d/secret": mt.File("old"), "/d/lost": mt.File("x")})
		f.expect(Inexact, c.warned...)
		f.opts.DryRun = false
		f.run()
		f.expect(Inexact, c.warned...)
		f.expect(Restored, "/d/lost")
		if got := uint32(f.stat("d").Mode().Perm()); got != c.want {
			t.Errorf("%s: %o under a snapshot's %o became %o", c.policy, c.had, c.saved, got)
		}
	}
}

func TestAFolderThatAKilledRestoreMadeGetsItsMode(t *testing.T) {
	f := newFixture(t)
	f.restore(mt.Tree{"/first": mt.File("x")})
	target, err := dirfs.Open(f.opts.Target)
	f.must(err)
	defer target.Close()
	f.must(target.Mkdir("d"))
	f.must(os.WriteFile(f.path("d/file"), []byte("x"), 0o600))
	f.opts.Overwrite = Never
	f.restore(mt.Tree{"/d": folderOfMode(0o755), "/d/file": mt.File("x")})
	if got := f.stat("d").Mode(); got != fs.ModeDir|0o755 {
		t.Errorf("its mode is %v", got)
	}
}

func TestTwoUsersPrivateFilesAreNotMerged(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("needs root")
	}
	of := func(uid uint32) mt.Item { return folderOfMode(0o700).With(func(e *manifest.Entry) { e.UID = uid }) }
	f := newFixture(t)
	f.restore(mt.Tree{"/home": of(1001), "/home/new": mt.File("x")})
	f.opts.Overwrite = Never
	f.restore(mt.Tree{"/home": of(1002), "/home/old": mt.File("y")}, "/home")
	f.expect(Restored)
}

func TestAKeptNameDoesNotSplitAFilesOtherNames(t *testing.T) {
	linked := mt.File("saved").With(func(e *manifest.Entry) { e.Link, e.Links = 7, 3 })
	for kept, joined := range map[string]bool{"saved": true, "edited since": false} {
		f := newFixture(t)
		f.restore(mt.Tree{"/a": mt.File("saved")})
		if !joined {
			f.must(os.WriteFile(f.path("a"), []byte(kept), 0o600))
		}
		f.opts.Overwrite = Never
		f.restore(mt.Tree{"/a": linked, "/b": linked, "/d/c": linked})
		f.expect(Inexact)
		if a, b, c := f.stat("a"), f.stat("b"), f.stat("d/c"); !os.SameFile(b, c) || os.SameFile(a, b) != joined {
			t.Errorf("%s: a is b: %v, b is c: %v", kept, os.SameFile(a, b), os.SameFile(b, c))
		}
		if got := f.contents(f.opts.Target); got["/a"] != kept || got["/b"] != "saved" {
			t.Errorf("got %v", got)
		}
		_, err := f.pass(context.Background(), Verify)
		f.must(err)
		f.expect(Failed)
	}
}

func TestAKeptNameThatOnlyLooksRightGetsNoFurtherName(t *testing.T) {
	linked := mt.File("saved").With(func(e *manifest.Entry) { e.Link, e.Links = 7, 2 })
	f := newFixture(t)
	f.restore(mt.Tree{"/a": mt.File("other")})
	f.opts.Overwrite = Never
	f.restore(mt.Tree{"/a": linked, "/b": linked})
	f.expect(Inexact, "/b")
	if got := f.contents(f.opts.Target); got["/a"] != "other" || got["/b"] != "saved" {
		t.Errorf("got %v", got)
	}
}

func TestAMirroredTargetThatKeepsFilesStaysClosed(t *testing.T) {
	f := newFixture(t)
	f.opts.Path = "/d"
	f.restore(mt.Tree{"/d": folderOfMode(0o700), "/d/secret": mt.File("new")})
	f.opts.Overwrite, f.opts.Delete = Never, true
	f.restore(mt.Tree{"/d": folderOfMode(0o755), "/d/secret": mt.File("old")})
	if got := f.stat("").Mode().Perm(); got != 0o700 {
		t.Errorf("its mode is %v", got)
	}
}

func TestVerifyFailsOnlyWhatTheRestoreWrote(t *testing.T) {
	for _, policy := range []Overwrite{Never, IfNewer} {
		f := newFixture(t)
		f.restore(mt.Tree{"/kept": mt.File("saved"), "/longer": mt.File("saved"), "/written": mt.File("saved")})
		edit := func(name, text string) {
			saved := f.stat(name).ModTime()
			f.must(os.WriteFile(f.path(name), []byte(text), 0o600))
			f.must(os.Chtimes(f.path(name), saved, saved))
		}
		edit("kept", "other")
		edit("longer", "another")
		f.must(os.Remove(f.path("written")))
		f.opts.Overwrite, f.opts.Spared = policy, new(Spared)
		f.run()
		edit("written", "wrong")
		_, err := f.pass(t.Context(), Verify)
		f.must(err)
		f.expect(Failed, "/written")
		f.expect(Noted, "/kept", "/longer")
	}
}
