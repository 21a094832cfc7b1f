package node

import (
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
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
