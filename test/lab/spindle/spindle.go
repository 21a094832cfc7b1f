// Package spindle makes folders that behave as if each were on a spinning disk of its own.
//
// A spindle is ext4 on a loop device, whose image this process serves through FUSE, one request at
// a time and at a disk's pace. So it counts what reaches the device, the file system's journal and
// the kernel's read-ahead included, and needs nothing from the program under test. It needs root.
package spindle

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	fusefs "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/test/lab/proc"
)

// Spindle is a mounted disk. It is fast until Pace is called.
type Spindle struct {
	Dir     string // where it is mounted
	device  string
	image   *image
	unmount func() error
}

// New mounts a new disk of the given size at dir. Its image is an unnamed file beside that.
func New(ctx context.Context, dir string, size int64) (*Spindle, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(filepath.Dir(dir), "image-")
	if err != nil {
		return nil, err
	}
	defer os.Remove(file.Name())
	s := &Spindle{Dir: dir, image: &image{file: file, size: size}}
	if err = file.Truncate(size); err == nil {
		_, err = run(ctx, "mkfs.ext4", "-q", "-m0", "-b4096", "-Enodiscard,lazy_journal_init=1", file.Name())
	}
	if err == nil {
		err = s.mount(ctx)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("make a spindle, which needs root, FUSE and loop devices: %w", err), file.Close())
	}
	return s, nil
}

// mount leaves nothing that needs undoing but the mount at Dir: the loop device goes with that, and FUSE with the loop device.
func (s *Spindle) mount(ctx context.Context) (err error) {
	if s.unmount, err = proc.AtExit(`umount -l -- "$1"`, s.Dir); err != nil {
		return err
	}
	served := s.Dir + ".image"
	if err := os.Mkdir(served, 0o700); err != nil {
		return err
	}
	defer os.Remove(served)
	options := fuse.MountOptions{DirectMountStrict: true, MaxWrite: piece, DisableXAttrs: true, DisableSplice: true, Logger: log.New(io.Discard, "", 0)}
	root := &fusefs.Inode{}
	addImage := func(ctx context.Context) {
		root.AddChild("image", root.NewPersistentInode(ctx, s.image, fusefs.StableAttr{}), false)
	}
	if _, err := fusefs.Mount(served, root, &fusefs.Options{MountOptions: options, OnAdd: addImage}); err != nil {
		return err
	}
	defer unix.Unmount(served, unix.MNT_DETACH) //nolint:errcheck // the removal above then fails too, and the folder's janitor says so
	if _, err := run(ctx, "mount", "-t", "ext4", "-o", "loop,discard,noatime,noinit_itable", filepath.Join(served, "image"), s.Dir); err != nil {
		return err
	}
	if s.device, err = run(ctx, "findmnt", "-nro", "SOURCE", s.Dir); err != nil {
		return err
	}
	queue := filepath.Join("/sys/block", filepath.Base(s.device), "queue")
	for setting, value := range map[string]any{"max_sectors_kb": loopRequest >> 10, "scheduler": "mq-deadline", "read_ahead_kb": 128} {
		_ = os.WriteFile(filepath.Join(queue, setting), fmt.Append(nil, value), 0) // a kernel that refuses one only makes the disk slower
	}
	return nil
}

func run(ctx context.Context, program string, args ...string) (string, error) {
	r, err := proc.Here().Succeed(ctx, exec.Command(program, args...))
	return strings.TrimSpace(string(r.Stdout)), err
}

// Pace makes the disk take its time, or stop doing so. It counts its work either way.
func (s *Spindle) Pace(on bool) { s.image.paced.Store(on) }

// Crawl makes a paced disk take that many times as long, as a dying one does. With 1 it is well again.
func (s *Spindle) Crawl(factor int) { s.image.arm.Crawl(factor) }

// Work returns all that the disk has done.
func (s *Spindle) Work() Work { return s.image.arm.Work() }

// Used returns the bytes that the file system has given to files.
func (s *Spindle) Used() int64 {
	var stat unix.Statfs_t
	if unix.Statfs(s.Dir, &stat) != nil {
		return 0
	}
	return int64(stat.Blocks-stat.Bfree) * stat.Bsize
}

// Capacity returns the size of the file system, which is less than that of the disk.
func (s *Spindle) Capacity() (int64, error) {
	var stat unix.Statfs_t
	err := unix.Statfs(s.Dir, &stat)
	return int64(stat.Blocks) * stat.Bsize, err
}

// Chill writes out the disk's dirty pages, and drops its files and its metadata blocks from the page cache.
func (s *Spindle) Chill() error {
	err := filepath.WalkDir(s.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && path == s.Dir {
			err = withFile(path, unix.Syncfs)
		} else if err == nil && entry.Type().IsRegular() {
			err = withFile(path, uncache)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil // its owner is still running
		}
		return err
	})
	return errors.Join(err, withFile(s.device, uncache))
}

func uncache(fd int) error { return unix.Fadvise(fd, 0, 0, unix.FADV_DONTNEED) }

func withFile(path string, do func(fd int) error) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	return do(int(file.Fd()))
}

// Close unmounts the disk, and its contents are gone.
func (s *Spindle) Close() error {
	s.Pace(false)
	return errors.Join(s.unmount(), s.image.file.Close())
}

// An image is the one file of a FUSE file system.
type image struct {
	fusefs.Inode
	file  *os.File
	size  int64
	arm   Arm
	paced atomic.Bool
}

func (i *image) wait(until time.Time) {
	if i.paced.Load() {
		time.Sleep(time.Until(until))
		return
	}
	i.arm.Forget()
}

func (i *image) Getattr(_ context.Context, _ fusefs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Size = syscall.S_IFREG|0o600, uint64(i.size)
	out.SetTimeout(time.Hour)
	return 0
}

func (i *image) Open(context.Context, uint32) (fusefs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO, 0
}

func (i *image) Read(_ context.Context, _ fusefs.FileHandle, dest []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	defer i.wait(i.arm.Transfer(false, offset, int64(len(dest))))
	n, err := unix.Pread(int(i.file.Fd()), dest, offset)
	return fuse.ReadResultData(dest[:max(n, 0)]), fusefs.ToErrno(err)
}

func (i *image) Write(_ context.Context, _ fusefs.FileHandle, data []byte, offset int64) (uint32, syscall.Errno) {
	defer i.wait(i.arm.Transfer(true, offset, int64(len(data))))
	n, err := unix.Pwrite(int(i.file.Fd()), data, offset)
	return uint32(max(n, 0)), fusefs.ToErrno(err)
}

// Allocate gives back the memory of deleted files, or else the image would grow with all that was ever written. It is no work for the arm.
func (i *image) Allocate(_ context.Context, _ fusefs.FileHandle, offset, size uint64, mode uint32) syscall.Errno {
	return fusefs.ToErrno(unix.Fallocate(int(i.file.Fd()), mode, int64(offset), int64(size)))
}

func (i *image) Fsync(context.Context, fusefs.FileHandle, uint32) syscall.Errno {
	i.wait(i.arm.Flush())
	return 0
}
