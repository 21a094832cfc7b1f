//go:build linux

package backup_test

import (
	"errors"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/host/backup"
)

// afterReading runs change each time that a new file has been read. The later entries of its folder wait for that.
func (h *host) afterReading(name string, change func()) {
	record := h.options.Notify
	h.options.Notify = func(e backup.Event) {
		record(e)
		if e.Kind == backup.New && e.Path == h.path(name) {
			change()
		}
	}
}

func (h *host) reported(kind backup.EventKind, name string) bool {
	return slices.ContainsFunc(h.events, func(e backup.Event) bool { return e.Kind == kind && e.Path == h.path(name) })
}

// tick is longer than one of the clock by which files are dated.
const tick = 30 * time.Millisecond

// moveByCopy does what mv does between disks.
func (h *host) moveByCopy(from, to string) {
	h.must(exec.CommandContext(h.Context(), "cp", "-a", h.path(from), h.path(to)).Run())
	h.must(os.RemoveAll(h.path(from)))
}

func TestAMoveThatWasUnderWayIsSavedWhole(t *testing.T) {
	h := newHost(t)
	h.write("z/image", noise(1, 1000))
	time.Sleep(tick)
	h.write("a", noise(1, 1000)[:10])
	h.afterReading("a", sync.OnceFunc(func() { h.moveByCopy("z/image", "a") }))
	h.backup()
}

func TestWhatIsMovedDuringABackupIsSaved(t *testing.T) {
	for name, move := range map[string]func(h *host){
		"renamed folder":        func(h *host) { h.rename("z", "y") },
		"renamed file":          func(h *host) { h.rename("log", "log.1") },
		"rotated file":          func(h *host) { h.rename("log", "log.1"); h.write("log", nil) },
		"out of a later folder": func(h *host) { h.rename("z/deep/thesis", "thesis") },
		"into a new folder":     func(h *host) { h.write("new/file", nil); h.rename("z/deep", "new/deep") },
		"as between disks":      func(h *host) { h.moveByCopy("z/deep", "deep") },
		"edited, and then as between disks": func(h *host) {
			time.Sleep(tick)
			h.write("z/deep/thesis", noise(4, 10))
			time.Sleep(tick)
			h.moveByCopy("z/deep/thesis", "thesis")
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			h.write("a", noise(1, 10))
			h.write("log", noise(2, 10))
			h.write("z/deep/thesis", noise(3, 10))
			h.afterReading("a", sync.OnceFunc(func() { move(h) }))
			if result := h.backup(); result.Omitted.Load() != 0 {
				t.Errorf("%d omitted", result.Omitted.Load())
			}
		})
	}
}

func TestAFolderInWhichSomethingMovesAgainIsPartial(t *testing.T) {
	h := newHost(t)
	h.write("a", noise(1, 10))
	h.write("z/thesis", noise(2, 10))
	h.duringSecondLook("a", "", func() { h.rename("z", "y") }, func() { h.rename("y", "x") })
	if h.save(); !h.entry("").Partial {
		t.Errorf("a restore with --delete would remove what %+v lacks", h.entry(""))
	}
}

func TestChangesThatHideNothingAreNoAlarm(t *testing.T) {
	h := newHost(t)
	for _, name := range []string{"a", "b", "c", "d", "e.o", "z/file"} {
		h.write(name, noise(1, 10))
	}
	h.must(h.options.Exclude.Patterns.Add("*.o", false))
	passes := 0
	h.afterReading("b", func() {
		passes++
		h.rename("a", "saved already")
		h.rename("c", "z/still to come")
		h.rename("e.o", "f.o")
		h.must(os.Remove(h.path("d")))
	})
	if result := h.save(); passes != 1 || result.Omitted.Load() != 0 || h.entry("z").Partial {
		t.Errorf("%d passes, %d omitted", passes, result.Omitted.Load())
	}
	h.expect("a b saved already z z/file z/still to come")
}

func TestEditThroughAMappingThatStaysOpen(t *testing.T) {
	h := newHost(t)
	h.write("db", make([]byte, 8192))
	file, err := os.OpenFile(h.path("db"), os.O_RDWR, 0)
	h.must(err)
	defer file.Close()
	mapped, err := unix.Mmap(int(file.Fd()), 0, 8192, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	h.must(err)
	defer func() { h.must(unix.Munmap(mapped)) }()
	for _, text := range []string{"monday", "tuesday"} {
		copy(mapped, text)
		h.backup()
	}
}

// stalledMemory returns zeros that can't be read until release is called. touched waits until something tries.
//
//nolint:gosec // the ioctls take addresses
func (h *host) stalledMemory(size int) (memory []byte, touched, release func()) {
	const ioctlAPI, ioctlRegister, version, modeMissing = 0xc018aa3f, 0xc020aa00, 0xaa, 1
	fd, _, errno := unix.Syscall(unix.SYS_USERFAULTFD, unix.O_CLOEXEC, 0, 0)
	if errno != 0 {
		h.Skip("it needs root, and userfaultfd:", errno)
	}
	release = sync.OnceFunc(func() { _ = unix.Close(int(fd)) })
	memory, err := unix.Mmap(-1, 0, size, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
	h.must(err)
	h.Cleanup(func() { release(); _ = unix.Munmap(memory) })
	ioctl := func(request uintptr, words [4]uint64) {
		if _, _, errno := unix.Syscall(unix.SYS_IOCTL, fd, request, uintptr(unsafe.Pointer(&words))); errno != 0 {
			h.Fatal(errno)
		}
	}
	ioctl(ioctlAPI, [4]uint64{version})
	ioctl(ioctlRegister, [4]uint64{uint64(uintptr(unsafe.Pointer(&memory[0]))), uint64(size), modeMissing})
	return memory, func() { _, _ = unix.Read(int(fd), make([]byte, 32)) }, release
}

func TestFileReadDuringASlowWriteIsReadAgain(t *testing.T) {
	h := newHost(t)
	h.write("table", noise(1, 64<<10))
	file, err := os.OpenFile(h.path("table"), os.O_WRONLY, 0)
	h.must(err)
	defer file.Close()
	zeros, touched, release := h.stalledMemory(64 << 10)
	written := make(chan error)
	go func() {
		_, err := file.Write(zeros)
		written <- err
	}()
	touched()
	defer time.AfterFunc(5*time.Second, release).Stop() // On some file systems the backup waits for the write.
	h.save()
	release()
	h.must(<-written)
	h.backup()
}

func TestPathNamedTwiceIsFollowedIfEitherMentionSaysSo(t *testing.T) {
	h := newHost(t)
	h.write("release/data", noise(1, 10))
	h.must(os.Symlink("release", h.path("current")))
	for _, first := range []bool{true, false} {
		h.options.Sources = []backup.Source{{Path: h.path("current"), Follow: first}, {Path: h.path("current"), Follow: !first}}
		h.save()
		h.expect("current current/data")
	}
}

func TestResultDescribesTheTryThatWasSaved(t *testing.T) {
	h := newHost(t)
	h.write("a", noise(1, 10))
	h.options.Sources = []backup.Source{{Path: h.path("a")}, {Path: h.path("late")}}
	h.loseFirstCommitReply()
	job, err := backup.Prepare(h.options)
	h.must(err)
	if _, err := h.site.run(h.Context(), job); err == nil {
		t.Fatal("the first try was confirmed")
	}
	h.write("late", noise(2, 10))
	result, err := h.site.run(h.Context(), job)
	h.must(err)
	if result.Omitted.Load() != 1 || result.Files.Load() != 1 || result.Bytes.Load() != 10 {
		t.Errorf("%d files and %d omitted describe %+v", result.Files.Load(), result.Omitted.Load(), result.Snapshot.Snapshot)
	}
}

func TestSourceThatHidesPartOfAnotherIsReported(t *testing.T) {
	h := newHost(t)
	h.write("one/p/hidden", nil)
	h.write("two/p/shown", nil)
	h.must(os.Mkdir(h.path("one/mount point"), 0o755))
	h.options.Sources = []backup.Source{
		{Path: h.path("one"), As: h.path("srv")},
		{Path: h.path("two/p"), As: h.path("srv/p")},
		{Path: h.path("two"), As: h.path("srv/mount point")},
	}
	if result := h.save(); result.Omitted.Load() != 1 || !h.reported(backup.Omitted, "srv/p") {
		t.Errorf("%d omitted, after %v", result.Omitted.Load(), h.events)
	}
	h.options.Sources = []backup.Source{{Path: h.path("one")}, {Path: h.path("two/p"), As: h.path("one/p")}}
	h.must(errors.Join(os.Mkdir(h.path("one/p/lost+found"), 0o700), os.Mkdir(h.path("two/p/lost+found"), 0o700)))
	if result := h.save(); result.Omitted.Load() != 1 || !h.reported(backup.Omitted, "one/p") {
		t.Errorf("%d omitted, after %v", result.Omitted.Load(), h.events)
	}
	h.options.Started = time.Now()
	h.write("one/p/hidden", []byte("written to since"))
	if result := h.save(); result.Omitted.Load() != 1 {
		t.Errorf("%d omitted, after %v", result.Omitted.Load(), h.events)
	}
	// A frozen copy is meant to take the place of the live folder. It lacks what has come since it was made.
	h.options.Started = time.Now().Add(-time.Hour)
	if result := h.save(); result.Omitted.Load() != 0 {
		t.Errorf("%d omitted, after %v", result.Omitted.Load(), h.events)
	}
	h.options.Started = time.Time{}
	h.write("two/p/hidden", nil)
	if result := h.save(); result.Omitted.Load() != 0 {
		t.Errorf("%d omitted, after %v", result.Omitted.Load(), h.events)
	}
}

func TestFolderWithAMarkerIsNamed(t *testing.T) {
	h := newHost(t)
	h.write("thesis/.nobackup", nil)
	h.options.Exclude.Markers = []backup.Marker{{Name: ".nobackup"}}
	if h.save(); !h.reported(backup.Excluded, "thesis/*") {
		t.Errorf("the events are %v", h.events)
	}
}
