//go:build linux

package backup_test

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/host/backup"
	"github.com/meshvault/meshvault/internal/host/filter"
)

// mountNew mounts a file system at a new folder, until the test ends.
func (h *host) mountNew(name, kind, options string) {
	h.must(os.MkdirAll(h.path(name), 0o755))
	if err := unix.Mount(kind, h.path(name), kind, 0, options); err != nil {
		h.Skip("a file system needs privileges:", err)
	}
	h.Cleanup(func() { h.must(unix.Unmount(h.path(name), unix.MNT_DETACH)) })
}

// mountFUSE shows an empty folder at a name, through FUSE.
func (h *host) mountFUSE(name string) {
	h.must(os.Mkdir(h.path(name), 0o755))
	root, err := fs.NewLoopbackRoot(h.TempDir())
	h.must(err)
	server, err := fs.Mount(h.path(name), root, &fs.Options{MountOptions: fuse.MountOptions{DirectMount: true}})
	if err != nil {
		h.Skip("it needs FUSE:", err)
	}
	h.Cleanup(func() { h.must(server.Unmount()) })
}

func TestTimesAreTrustedOnlyWhereTheyAreKnownToShowEveryEdit(t *testing.T) {
	for name, mount := range map[string]func(h *host){
		"tmpfs": func(h *host) { h.mountNew("m", "tmpfs", "") },
		"FUSE":  func(h *host) { h.mountFUSE("m") },
		"overlay": func(h *host) {
			h.mountNew("m", "overlay", fmt.Sprintf("lowerdir=%s,upperdir=%s,workdir=%s", h.TempDir(), h.TempDir(), h.TempDir()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHostAlone(t) // A process that serves FUSE to itself must start no other.
			mount(h)
			h.write("on the disk", noise(1, 100))
			h.write("m/file", noise(2, 10))
			for trust, want := range map[bool]uint64{false: 10, true: 0} {
				h.options.TrustTimes = trust
				h.backup()
				if read := h.backup().Read.Load(); read != want {
					t.Errorf("%d bytes were read, where trust was %v", read, trust)
				}
			}
		})
	}
}

func TestFoldersWhoseListingsMayBeCachedArePartial(t *testing.T) {
	h := newHostAlone(t)
	h.mountFUSE("m")
	h.write("m/a", noise(1, 10))
	h.write("m/b", noise(2, 10))
	h.write("m/y", noise(3, 20))
	h.write("m/z/thesis", noise(4, 10))
	h.during("m/b", func() { h.rename("m/y", "m/a"); h.rename("m/z", "m/final") })
	if h.backup(); !h.entry("m").Partial || !h.entry("m/final").Partial || h.entry("").Partial {
		t.Errorf("the folders are %+v, %+v and %+v", h.entry(""), h.entry("m"), h.entry("m/final"))
	}
}

func TestKernelFileSystemsAreSavedEmpty(t *testing.T) {
	h := newHost(t)
	h.write("jail/conf")
	h.mountNew("jail/pts", "devpts", "newinstance")
	for range 2 {
		if h.save(); !h.entry("jail/pts").Partial {
			t.Errorf("the mount point is %+v", h.entry("jail/pts"))
		}
		h.expect("jail jail/conf jail/pts")
		h.options.Sources = append(h.options.Sources, backup.Source{Path: h.path("jail/pts")})
	}
}

func TestABackupMovesNoAccessTime(t *testing.T) {
	h, then := newHost(t), time.Now().Add(-72*time.Hour)
	h.write("mail/box", noise(1, 10))
	names := []string{"", "mail", "mail/box"}
	for _, name := range names {
		h.must(os.Chtimes(h.path(name), then, time.Time{}))
	}
	_, err := filter.Glob("", h.path("*/*"))
	h.must(err)
	h.save()
	for _, name := range names {
		var st unix.Stat_t
		if h.must(unix.Stat(h.path(name), &st)); st.Atim.Nano() != then.UnixNano() {
			t.Errorf("%q now counts as read", name)
		}
	}
}
