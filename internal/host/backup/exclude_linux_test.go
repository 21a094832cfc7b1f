package backup

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/scan"
)

func TestOneFileSystemEntersASubvolume(t *testing.T) {
	home := t.TempDir()
	if err := os.Mkdir(filepath.Join(home, "ann"), 0o755); err != nil {
		t.Fatal(err)
	}
	info := scan.Info{Type: manifest.Dir}
	dir, err := scan.Top().Open(home, false, &info)
	if err != nil {
		t.Fatal(err)
	}
	defer dir.Close()
	f := &folder{pass: &pass{Backup: &Backup{}}, dir: dir, device: info.Device}
	f.Exclude.OtherFileSystems = true
	at := &target{dir: dir, name: "ann"}
	if err := at.look(); err != nil {
		t.Fatal(err)
	}
	at.info.Device++ // That is all that tells a subvolume from a folder.
	if f.stopsAt(at) {
		t.Error("it stops where nothing is mounted")
	}
	at = &target{dir: dir, name: "/proc/sys"}
	if err := at.look(); err != nil || !f.stopsAt(at) {
		t.Errorf("it enters another file system (%v)", err)
	}
}
