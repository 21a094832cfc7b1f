//go:build linux

package scan

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestAListingOnBtrfsHasTheNamesThatKeepBeingReplaced(t *testing.T) {
	path, image := t.TempDir(), filepath.Join(t.TempDir(), "image")
	script := `truncate -s 128M "$0" && PATH=$PATH:/usr/sbin mkfs.btrfs -q "$0" && mount -o loop "$0" "$1"`
	if out, err := exec.CommandContext(t.Context(), "sh", "-c", script, image, path).CombinedOutput(); err != nil {
		t.Skipf("it needs root and btrfs: %s", out)
	}
	defer func() { must(t, unix.Unmount(path, unix.MNT_DETACH)) }()
	const files, busy = 500, 3
	replace := func(i int) error {
		return errors.Join(os.WriteFile(path+"/new", nil, 0o600), os.Rename(path+"/new", fmt.Sprint(path, "/", i)))
	}
	for i := range files {
		must(t, replace(i))
	}
	var done atomic.Bool
	var writer sync.WaitGroup
	defer writer.Wait()
	defer done.Store(true)
	for round := range 200 {
		since := time.Now()
		dir, err := Top().Open(path, false, &Info{Type: manifest.Dir})
		must(t, err)
		if round == 0 { // This one is sure to come between the opening and the listing.
			must(t, replace(busy))
			writer.Go(func() {
				for i := 0; !done.Load(); i++ {
					if err := replace(i % busy); err != nil {
						t.Error(err)
						return
					}
				}
			})
		}
		list := new(Lister).List(dir, since)
		names := slices.DeleteFunc(list.Next(2*files), func(name string) bool { return name == "new" })
		must(t, list.Close())
		if dir.Close(); len(names) != files {
			t.Fatalf("listing %d has %d names", round, len(names))
		}
	}
}

func TestTheMountTableIsReadOnceForAllMounts(t *testing.T) {
	path := t.TempDir()
	if err := unix.Mount("", path, "tmpfs", 0, ""); err != nil {
		t.Skip("a file system needs privileges:", err)
	}
	defer func() { must(t, unix.Unmount(path, unix.MNT_DETACH)) }()
	bind := func(i int) string {
		at := fmt.Sprint(path, "/", i)
		must(t, errors.Join(os.Mkdir(at, 0o700), unix.Mount(at, at, "", unix.MS_BIND, "")))
		return at
	}
	bytesRead := func() int {
		n, err := strconv.Atoi(fieldsAfter("/proc/self/io", "rchar:")[0])
		must(t, err)
		return n
	}
	var table MountTable
	check := func(at string) {
		if got := table.Subtree(at); got != "./"+filepath.Base(at) {
			t.Errorf("%s shows %q", at, got)
		}
	}
	var points []string
	for i := range 200 {
		points = append(points, bind(i))
	}
	text, err := os.ReadFile("/proc/self/mountinfo")
	must(t, err)
	before := bytesRead()
	for _, at := range points {
		check(at)
	}
	check(bind(len(points)))
	if read := bytesRead() - before; read > 20*len(text) {
		t.Errorf("%d bytes were read, of a table of %d", read, len(text))
	}
}
