package inherit

import (
	"errors"
	"io"
	"maps"
	"path"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// unsynced returns what a killed process has left: some files, each of which holds its own path.
func unsynced(t *testing.T, paths ...string) *vfs.MemFS {
	files := vfs.NewCrashableMem()
	for _, name := range paths {
		if err := files.MkdirAll(path.Dir(name), 0o700); err != nil {
			t.Fatal(err)
		}
		f, err := files.Create(name, vfs.WriteCategoryUnspecified)
		if err == nil {
			_, err = f.Write([]byte(name))
			err = errors.Join(err, f.Close())
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	return files
}

func TestATreeAndItsNameOutlastAPowerCut(t *testing.T) {
	kept := map[string]bool{"/a/b/tree/file": true, "/a/b/tree/c/d/file": true, "/a/b/tree/other/file": false, "/a/beside": false}
	files := unsynced(t, slices.Collect(maps.Keys(kept))...)
	if err := Tree(files, "/a/b/tree", func(name string) bool { return path.Base(name) == "other" }); err != nil {
		t.Fatal(err)
	}
	left := files.CrashClone(vfs.CrashCloneCfg{})
	for name, want := range kept {
		var text []byte
		if f, err := left.Open(name); err == nil {
			text, _ = io.ReadAll(f)
		}
		if (string(text) == name) != want {
			t.Errorf("%s holds %q", name, text)
		}
	}
}

func TestOnlyWhatLeavesAReadableFileInDoubtIsAnError(t *testing.T) {
	for _, c := range []struct {
		op    errorfs.OpKind
		fault error
		fails bool
	}{
		{errorfs.OpFileSync, syscall.EIO, true}, {errorfs.OpFileSync, syscall.ENOSPC, true}, {errorfs.OpOpen, syscall.EMFILE, true},
		{errorfs.OpFileSync, syscall.EROFS, false}, {errorfs.OpOpen, syscall.EIO, false}, {errorfs.OpOpenDir, syscall.EACCES, false},
	} {
		files := errorfs.Wrap(unsynced(t, "/tree/file"), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == c.op {
				return c.fault
			}
			return nil
		}))
		if err := Tree(files, "/tree", func(string) bool { return false }); (err != nil) != c.fails {
			t.Errorf("%v at %v gives %v", c.fault, c.op, err)
		}
	}
}
