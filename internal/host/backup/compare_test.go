//go:build linux

package backup_test

import (
	"os"
	"sync"
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/host/backup"
)

// mapped returns the bytes of a file through a shared mapping, and the open file.
func (h *host) mapped(path string, size int) ([]byte, *os.File) {
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	h.must(err)
	data, err := unix.Mmap(int(file.Fd()), 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	h.must(err)
	h.Cleanup(func() { h.must(unix.Munmap(data)); h.must(file.Close()) })
	return data, file
}

// mountServer shows a new folder at "m" through FUSE, with the kernel's caches on, and returns the folder.
func (h *host) mountServer(attributesLast time.Duration) string {
	behind := h.TempDir()
	h.must(os.Mkdir(h.path("m"), 0o755))
	root, err := fs.NewLoopbackRoot(behind)
	h.must(err)
	server, err := fs.Mount(h.path("m"), root, &fs.Options{AttrTimeout: &attributesLast, MountOptions: fuse.MountOptions{
		DirectMount: true, ExplicitDataCacheControl: true, DisabledCapabilities: fuse.CAP_PASSTHROUGH,
	}})
	if err != nil {
		h.Skip("it needs FUSE:", err)
	}
	h.Cleanup(func() { h.must(server.Unmount()) })
	return behind
}

func TestAnEditThatTheTimesHideIsSavedWholeOrNamed(t *testing.T) {
	const size = 96 << 20 // The first upload then comes before the end of the file is read.
	data := noise(1, size)
	throughMapping := func(h *host) func(byte) {
		h.write("m/db", data)
		db, _ := h.mapped(h.path("m/db"), size)
		return func(version byte) { db[0], db[size-1] = version, version }
	}
	onServer := func(h *host, attributesLast time.Duration) func(byte) {
		file, err := os.Create(h.mountServer(attributesLast) + "/db")
		h.must(err)
		h.Cleanup(func() { h.must(file.Close()) })
		write := func(data []byte, offset int64) { _, err := file.WriteAt(data, offset); h.must(err) }
		write(data, 0)
		return func(version byte) { write([]byte{version}, 0); write([]byte{version}, size-1) }
	}
	for name, prepare := range map[string]func(h *host) (commit func(version byte)){
		"tmpfs": func(h *host) func(byte) { h.mountNew("m", "tmpfs", ""); return throughMapping(h) },
		"overlay": func(h *host) func(byte) {
			h.mountNew("m", "overlay", "lowerdir="+h.TempDir()+",upperdir="+h.TempDir()+",workdir="+h.TempDir()+",volatile")
			return throughMapping(h)
		},
		"a server whose times are cached": func(h *host) func(byte) { return onServer(h, time.Hour) },
		"a server whose pages are cached": func(h *host) func(byte) { return onServer(h, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHostAlone(t)
			commit := prepare(h)
			for _, allowance := range []int64{size, 0} {
				commit(1)
				h.site = newSite(t, "hamburg")
				edit := sync.OnceFunc(func() { commit(2) })
				h.site.before = func(req any) error {
					if _, ok := req.(*api.UploadRequest); ok {
						edit()
					}
					return nil
				}
				h.adjust = func(b *backup.Backup) { b.RereadAtMost(allowance) }
				h.save()
				saved, named := h.content(h.entry("m/db")), h.reported(backup.Changed, "m/db")
				if named != (allowance == 0) || !named && saved[0] != saved[size-1] {
					t.Errorf("with %d bytes to read again, the copy begins in version %d and ends in %d, and named is %v", allowance, saved[0], saved[size-1], named)
				}
			}
		})
	}
}

func TestAnEditOfAMappedPageThatTheDiskWasWritingIsSaved(t *testing.T) {
	h := newHostAlone(t)
	// The disk is a file on another. While that one is frozen, no write ends.
	h.mountDisk("outer", "ext4")
	h.Cleanup(func() { _ = unix.Unmount(h.path("disk"), unix.MNT_DETACH) })
	h.sh("truncate -s 32M outer/image; mkfs.ext4 -q -b 4096 -E lazy_itable_init=0 outer/image; mkdir disk; mount -o loop outer/image disk")
	h.write("disk/table", make([]byte, 8192))
	h.options.Sources = []backup.Source{{Path: h.path("disk/table")}}
	table, file := h.mapped(h.path("disk/table"), 8192)
	h.must(file.Sync())
	copy(table, "monday")
	h.sh("fsfreeze -f outer")
	thaw := sync.OnceFunc(func() { h.sh("fsfreeze -u outer") })
	defer thaw()
	h.must(unix.SyncFileRange(int(file.Fd()), 0, 0, unix.SYNC_FILE_RANGE_WRITE))
	copy(table, "midday")
	h.save()
	thaw()
	copy(table, "latest")
	h.save()
	h.expectContent("disk/table", table)
}
