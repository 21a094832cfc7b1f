package restore

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
)

var guestsData = strings.Repeat("g", 1<<20)

func TestADiskKeepsItsNameIfAGuestComesJustBeforeTheRename(t *testing.T) {
	f := newFixture(t)
	f.restore(mt.Tree{"/vda": mt.File(guestsData[1:], "g"), "/new": mt.File("restored")})
	dir, err := dirfs.Open(f.opts.Target)
	f.must(err)
	defer dir.Close()
	old, err := dir.Lstat("vda")
	f.must(err)
	var guest *os.File
	err = Detach(dir, "vda", old, true, func() (err error) {
		guest, err = os.OpenFile(f.path("vda"), os.O_RDWR, 0)
		f.must(err)
		f.must(unix.FcntlFlock(guest.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: 100, Len: 2})) // as QEMU does
		return dir.Rename("new", "vda")
	})
	defer guest.Close()
	if left := f.contents(f.opts.Target); err == nil || len(left) != 1 || checkNamed(dir, "vda", guest) != nil {
		t.Errorf("the error is %v, and the folder has %d names", err, len(left))
	}
}

func TestADiskOnAFileServerGoesOnlyWithReplace(t *testing.T) {
	f, served := newFixture(t), t.TempDir()
	root, err := fs.NewLoopbackRoot(served)
	f.must(err)
	f.must(os.Mkdir(f.opts.Target, 0o755))
	server, err := fs.Mount(f.opts.Target, root, &fs.Options{MountOptions: fuse.MountOptions{DirectMount: true}})
	if err != nil {
		t.Skip("it needs FUSE:", err)
	}
	defer func() { f.must(server.Unmount()) }()
	for name, data := range map[string]string{"vda": guestsData, "vdb": "QFI\xfb and tables", "page": guestsData[:4096], "log": guestsData + "\n"} {
		f.must(os.WriteFile(filepath.Join(served, name), []byte(data), 0o644))
	}
	tree := mt.Tree{"/vda": mt.File("a"), "/vdb": mt.File("b"), "/page": mt.File("c"), "/log": mt.File("d")}
	for _, f.opts.DryRun = range []bool{true, false} {
		f.restore(tree, "/vda", "/vdb")
	}
	if data, _ := os.ReadFile(filepath.Join(served, "vda")); string(data) != guestsData {
		t.Error("the disk was replaced")
	}
	f.opts.Replace = true
	f.restore(tree)
	f.holds(tree)
}
