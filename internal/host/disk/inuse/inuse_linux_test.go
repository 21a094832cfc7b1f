package inuse

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func newFile(t *testing.T, size int64) *os.File {
	t.Helper()
	f, err := os.Create(filepath.Join(t.TempDir(), "disk"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = f.Close() })
	if err := f.Truncate(size); err != nil {
		t.Fatal(err)
	}
	return f
}

// checkAfterASurvey goes by a survey that has found these users, and that does not grow old.
func checkAfterASurvey(f *os.File, size uint64, users map[[2]uint64]string) error {
	o, _ := objectAt(f.Name())
	disks := Disks{taken: time.Now().Add(time.Hour), users: users}
	return disks.Check(o.device, o.inode, size, func() (*os.File, error) { return os.Open(f.Name()) })
}

func TestAGuestThatHasComeSinceTheSurveyIsFound(t *testing.T) {
	for name, c := range map[string]struct {
		command       int
		start, length int64
		guest         bool
	}{
		"a writing QEMU":       {unix.F_OFD_SETLK, 100, 2, true},
		"a denying QEMU":       {unix.F_OFD_SETLK, 203, 1, true},
		"SQLite's index":       {unix.F_OFD_SETLK, 128, 1, false},
		"a process's record":   {unix.F_SETLK, 200, 1, false},
		"the rest of the file": {unix.F_OFD_SETLK, 100, 0, false},
		"the whole file":       {unix.F_OFD_SETLK, 0, 0, false},
	} {
		f := newFile(t, smallDisk)
		if err := unix.FcntlFlock(f.Fd(), c.command, &unix.Flock_t{Type: unix.F_RDLCK, Start: c.start, Len: c.length}); err != nil {
			t.Fatal(err)
		}
		if err := checkAfterASurvey(f, smallDisk, nil); (err != nil) != c.guest {
			t.Errorf("with the lock of %s, the error is %v", name, err)
		}
	}
}

// A loop device takes no lock, and shows only in a survey.
func TestALargeDiskGetsASurveyOfItsOwn(t *testing.T) {
	f := newFile(t, 1)
	o, _ := objectAt(f.Name())
	outdated := map[[2]uint64]string{{o.device, o.inode}: "a user who has left"}
	if checkAfterASurvey(f, largeDisk-1, outdated) == nil {
		t.Error("a smaller file has cost a survey")
	}
	if err := checkAfterASurvey(f, largeDisk, outdated); err != nil {
		t.Error(err)
	}
}

func TestWithoutProcOnlyLocksShow(t *testing.T) {
	f, done := newFile(t, 1), make(chan error)
	go func() {
		runtime.LockOSThread() // The thread has a root of its own, and so must end with this goroutine.
		err := unix.Unshare(unix.CLONE_FS)
		if err == nil {
			err = unix.Chroot(filepath.Dir(f.Name()))
		}
		if err == nil {
			if err := Check("/disk"); err != nil {
				t.Error(err)
			}
			err = unix.FcntlFlock(f.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: writeLock, Len: 1})
			if Check("/disk") == nil {
				t.Error("a locked disk counts as free")
			}
		}
		done <- err
	}()
	if err := <-done; errors.Is(err, fs.ErrPermission) {
		t.Skip("it needs root")
	} else if err != nil {
		t.Fatal(err)
	}
}

// Meshvault locks the whole of an overlay. That shows only in a survey, as a loop device does.
func TestKnownBugASmallDisksNewUserIsMissedUnlessItLocksAsQEMUDoes(t *testing.T) {
	f := newFile(t, smallDisk)
	if err := unix.FcntlFlock(f.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
		t.Fatal(err)
	}
	if checkAfterASurvey(f, largeDisk, nil) == nil {
		t.Error("a large disk's user is missed too")
	}
	if err := checkAfterASurvey(f, largeDisk-1, nil); err != nil {
		t.Errorf("the bug is gone, so delete this test and the known issue: %v", err)
	}
}
