package inuse

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"
)

// newFile returns one that is open only for reading.
func newFile(t *testing.T, size int64) *os.File {
	t.Helper()
	path := filepath.Join(t.TempDir(), "disk")
	syscall.ForkLock.RLock() // No child may inherit the writer.
	err := os.WriteFile(path, make([]byte, size), 0o600)
	syscall.ForkLock.RUnlock()
	if err != nil {
		t.Fatal(err)
	}
	return open(t, path, os.O_RDONLY)
}

func open(t *testing.T, path string, flag int) *os.File {
	t.Helper()
	f, err := os.OpenFile(path, flag, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = f.Close() })
	return f
}

func checkDetached(f *os.File) error {
	o, _ := objectAt(f.Name())
	return CheckDetached(f, o.device, o.inode, 1)
}

func TestQEMUsLocksAreToldFromThoseOfDatabases(t *testing.T) {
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
		f := newFile(t, 1)
		locked := open(t, f.Name(), os.O_RDONLY)
		if err := unix.FcntlFlock(locked.Fd(), c.command, &unix.Flock_t{Type: unix.F_RDLCK, Start: c.start, Len: c.length}); err != nil {
			t.Fatal(err)
		}
		if err := checkDetached(f); (err != nil) != c.guest {
			t.Errorf("with the lock of %s, the error is %v", name, err)
		}
	}
}

// Each user comes just after a check that found none, to a file of one byte.
func TestEachCallerMindsItsUsers(t *testing.T) {
	process := func(t *testing.T, f *os.File) {
		cmd := exec.Command("sleep", "600")
		if cmd.ExtraFiles = []*os.File{f}; cmd.Start() != nil {
			t.Fatal("it has not started")
		}
		t.Cleanup(func() { _, _ = cmd.Process.Kill(), cmd.Wait() })
	}
	// A descriptor that lies in a socket is in no process, like that of one in another container.
	unseen := func(t *testing.T, f *os.File) {
		pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
		if err != nil || unix.Sendmsg(pair[0], []byte{0}, unix.UnixRights(int(f.Fd())), nil, 0) != nil {
			t.Fatal("it was not sent")
		}
		t.Cleanup(func() { _, _ = unix.Close(pair[0]), unix.Close(pair[1]) })
	}
	// A program may close a file once it has mapped it.
	mapping := func(protection int) func(*testing.T, *os.File) {
		return func(t *testing.T, f *os.File) {
			memory, err := unix.Mmap(int(f.Fd()), 0, 1, protection, unix.MAP_SHARED)
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { _ = unix.Munmap(memory) })
		}
	}
	unseenBesideReader := func(t *testing.T, f *os.File) {
		unseen(t, f)
		reader := open(t, f.Name(), os.O_RDONLY)
		defer reader.Close()
		mapping(unix.PROT_READ)(t, reader)
	}
	overlay := func(t *testing.T, f *os.File) {
		if err := unix.FcntlFlock(f.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_WRLCK}); err != nil {
			t.Fatal(err)
		}
		held, _ := unix.FcntlInt(f.Fd(), unix.F_DUPFD_CLOEXEC, 0)
		t.Cleanup(func() { _ = unix.Close(held) })
		process(t, f)
	}
	detached := func(path string) error {
		f := open(t, path, os.O_RDONLY)
		defer f.Close()
		return checkDetached(f)
	}
	callers := []func(string) error{CheckWriters, Check, ProveReplaceable, ProveWritable, detached}
	for name, c := range map[string]struct {
		use            func(*testing.T, *os.File)
		flag           int
		refused, named string
	}{
		"a reader":         {process, os.O_RDONLY, "...x.", `("sleep")`},
		"an unseen reader": {unseen, os.O_RDONLY, "...x.", unseenProgram},
		"a writer":         {process, os.O_WRONLY, "xxxx.", `("sleep")`},
		"an unseen writer": {unseen, os.O_RDWR, "xxxxx", unseenProgram},
		"an overlay":       {overlay, os.O_RDWR, "xxxxx", "process"},

		"a writer's mapping":                         {mapping(unix.PROT_READ | unix.PROT_WRITE), os.O_RDWR, "xxxx.", "in use"},
		"an unseen writer beside a reader's mapping": {unseenBesideReader, os.O_RDWR, "xxxxx", unseenProgram},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFile(t, 1)
			if !isLocal(f) {
				t.Skip("it needs a local file system")
			}
			_ = f.Close()
			for i, caller := range callers {
				if err := caller(f.Name()); err != nil {
					t.Errorf("caller %d refuses an idle file: %v", i, err)
				}
			}
			f = open(t, f.Name(), c.flag)
			c.use(t, f)
			_ = f.Close()
			for i, caller := range callers {
				if err := caller(f.Name()); (err != nil) != (c.refused[i] == 'x') || err != nil && !strings.Contains(err.Error(), c.named) {
					t.Errorf("caller %d gets %v", i, err)
				}
			}
		})
	}
}

func BenchmarkCheckDetached(b *testing.B) {
	for name, flag := range map[string]int{"idle": os.O_RDONLY, "written": os.O_RDWR} {
		b.Run(name, func(b *testing.B) {
			f, err := os.OpenFile(b.TempDir()+"/file", flag|os.O_CREATE, 0o600)
			if err != nil || os.Truncate(f.Name(), 1) != nil {
				b.Fatal(err)
			}
			defer f.Close()
			for o, _ := objectAt(f.Name()); b.Loop(); {
				if err := CheckDetached(f, o.device, o.inode, 1); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func TestWithoutProcLocksStillShow(t *testing.T) {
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

func TestALeaseDoesNotProveAnExportedDiskIdle(t *testing.T) {
	f, other := newFile(t, leastRawDisk), newFile(t, leastRawDisk)
	alias := filepath.Join(t.TempDir(), "virtual machines")
	table := "# Path Client(Flags) # IPs\n/\t*(ro,v4root,fsid=0)\n" + strings.ReplaceAll(alias, " ", `\040`) + "\t10.0.0.0/8(rw,sync)\n"
	defer func(usual string) { exportsTable = usual }(exportsTable)
	exportsTable = filepath.Join(t.TempDir(), "exports")
	if err := errors.Join(os.Symlink(filepath.Dir(f.Name()), alias), os.WriteFile(exportsTable, []byte(table), 0o600)); err != nil {
		t.Fatal(err)
	}
	for file, want := range map[*os.File]error{f: ErrUnproven, other: nil} {
		o, _ := objectAt(file.Name())
		detached := CheckDetached(file, o.device, o.inode, leastRawDisk)
		_ = file.Close()
		for _, err := range []error{detached, ProveWritable(file.Name()), ProveReplaceable(file.Name())} {
			if !errors.Is(err, want) {
				t.Errorf("%s: got %v, want %v", file.Name(), err, want)
			}
		}
	}
}

func TestRootWithoutTheRightToLeasesAsksAsTheOwner(t *testing.T) {
	f := newFile(t, leastRawDisk)
	if os.Geteuid() != 0 || f.Chown(999, 999) != nil {
		t.Skip("it needs root")
	}
	runtime.LockOSThread() // The thread ends with the test.
	header, sets := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}, [2]unix.CapUserData{}
	err := unix.Capget(&header, &sets[0])
	sets[0].Effective &^= 1 << unix.CAP_LEASE
	sets[0].Permitted &^= 1 << unix.CAP_LEASE
	if err := errors.Join(err, unix.Capset(&header, &sets[0])); err != nil {
		t.Fatal(err)
	}
	o, _ := objectAt(f.Name())
	if err := CheckDetached(f, o.device, o.inode, leastRawDisk); err != nil {
		t.Error(err)
	}
	if held, _ := unix.FcntlInt(f.Fd(), unix.F_GETLEASE, 0); held != unix.F_UNLCK {
		t.Error("the lease is still held")
	}
}
