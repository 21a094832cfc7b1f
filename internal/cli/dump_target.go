package cli

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"

	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/host/localpath"
	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
)

// output gives write its destination, for at least size bytes. A plain file, also one behind a
// symlink, is replaced only once the new one is whole. A device, a pipe or an open descriptor is written in place.
func (r *dumpRun) output(size uint64, write func(io.Writer) error) error {
	buffered := func(w io.Writer) error {
		buffer := bufio.NewWriterSize(w, 64<<10)
		if err := write(buffer); err != nil {
			return err
		}
		return cmp.Or(buffer.Flush(), syncIfStored(w))
	}
	if r.target == "" {
		return buffered(r.stdout)
	}
	if f, err := openDescriptor(r.target); err != nil {
		return err
	} else if f != nil {
		if !isBlockDevice(r.target) {
			return cmp.Or(buffered(f), f.Close())
		}
		_ = f.Close() // A device is opened anew, to learn whether it is in use.
	}
	old, err := os.Stat(r.target)
	switch {
	case err != nil:
		if _, linkErr := os.Lstat(r.target); linkErr == nil {
			return err
		}
		return replaceFile(r.target, buffered)
	case isBlockDevice(r.target):
		return writeDevice(r.target, size, buffered)
	case r.isStdout(old):
		return buffered(r.stdout)
	case old.Mode().IsRegular():
		behind, err := filepath.EvalSymlinks(r.target)
		if err != nil {
			return err
		}
		return replaceFile(behind, buffered)
	}
	f, err := os.OpenFile(r.target, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	return cmp.Or(buffered(f), f.Close())
}

// syncIfStored waits for the disk if w is a plain file or a block device, as redirected output may be.
func syncIfStored(w io.Writer) error {
	if f, ok := w.(*os.File); ok {
		if info, err := f.Stat(); err == nil && info.Mode().Type()&^os.ModeDevice == 0 {
			return dirfs.SyncFile(f)
		}
	}
	return nil
}

func (r *dumpRun) isStdout(file fs.FileInfo) bool {
	out, ok := r.stdout.(*os.File)
	if !ok {
		return false
	}
	info, err := out.Stat()
	return err == nil && os.SameFile(info, file)
}

func isBlockDevice(path string) bool {
	info, err := os.Stat(path)
	return err == nil && info.Mode().Type() == os.ModeDevice
}

// replaceFile writes a file under another name, and gives it its own once it is whole. It waits until both are on the disk.
func replaceFile(path string, write func(io.Writer) error) error {
	folder := localpath.Beside(path, ".")
	f, err := os.CreateTemp(folder, ".meshvault-*.part")
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	defer os.Remove(f.Name())
	if err = write(f); err == nil {
		config.KeepAccess(f, path, 0o777)
	}
	if err := cmp.Or(err, f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := os.Rename(f.Name(), path); err != nil {
		return err
	}
	dir, err := dirfs.Open(folder)
	if errors.Is(err, fs.ErrPermission) {
		return nil // A folder that can't be read can't be synced.
	} else if err != nil {
		return err
	}
	defer dir.Close()
	return dir.Sync()
}

// writeDevice writes onto a block device that is large enough and not in use, and waits until the bytes are on it.
func writeDevice(path string, size uint64, write func(io.Writer) error) error {
	f, err := os.OpenFile(path, os.O_WRONLY|os.O_EXCL, 0) // which Linux refuses for one that is mounted
	if errors.Is(err, syscall.EBUSY) {
		return fmt.Errorf("%s is mounted or otherwise in use, so nothing was written", path)
	} else if err != nil {
		return err
	}
	defer f.Close()
	if room, err := f.Seek(0, io.SeekEnd); err == nil && room > 0 && uint64(room) < size {
		return fmt.Errorf("%s holds %d bytes and the file has %d, so nothing was written", path, room, size)
	}
	if _, err := f.Seek(0, io.SeekStart); err != nil {
		return err
	}
	return cmp.Or(write(f), f.Sync())
}
