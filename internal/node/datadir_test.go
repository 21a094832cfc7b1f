package node

import (
	"errors"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/meshvault/meshvault/internal/site/vfsutil"
)

func TestADiskThatIsMountedAtShardsStaysWhenTheRestIsSetAside(t *testing.T) {
	dir := t.TempDir()
	files := errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpRename && filepath.Base(op.Path) == "shards" {
			return syscall.EBUSY
		}
		return nil
	}))
	for _, name := range []string{"shards", consensusDir} {
		if err := files.MkdirAll(filepath.Join(dir, name), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	aside, err := setAside(files, dir)
	if moved, _ := files.List(aside); err != nil || !slices.Equal(slices.Sorted(slices.Values(moved)), []string{consensusDir, "shards.unlinked"}) {
		t.Fatalf("set aside %v (%v)", moved, err)
	}
}

func TestWhatAKilledNodeLeftInItsDataFolderOutlastsAPowerCut(t *testing.T) {
	files := vfs.NewCrashableMem()
	left := []string{"consensus/000004.log", "index/MANIFEST-000001", "shardmap/000007.sst", "set-aside-1/consensus/000004.log"}
	for _, name := range left {
		path := files.PathJoin("/srv/data", name)
		_ = files.MkdirAll(files.PathDir(path), 0o700) // Create fails if this has.
		f, err := files.Create(path, vfs.WriteCategoryUnspecified)
		if err != nil {
			t.Fatal(err)
		}
		if _, err := f.Write([]byte(name)); errors.Join(err, f.Close()) != nil {
			t.Fatal(err)
		}
	}
	if err := inheritDir(files, "/srv/data"); err != nil {
		t.Fatal(err)
	}
	after := files.CrashClone(vfs.CrashCloneCfg{})
	for _, name := range left {
		if text, err := vfsutil.ReadFile(after, files.PathJoin("/srv/data", name)); string(text) != name {
			t.Errorf("%s holds %q (%v)", name, text, err)
		}
	}
}
