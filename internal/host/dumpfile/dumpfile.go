// Package dumpfile writes a dump to a file, a device or a pipe.
package dumpfile

import (
	"bufio"
	"cmp"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/host/disk/inuse"
	"github.com/meshvault/meshvault/internal/host/disk/rawfile"
	"github.com/meshvault/meshvault/internal/host/localpath"
	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
)

// Write gives write the target, or stdout if that is empty, for at least size bytes. A plain file, also one behind a
// symlink, is replaced only once the new one is whole. A device, a pipe or an open descriptor is written in place.
// replace is as for rawfile.Consent.
func Write(target string, replace bool, stdout io.Writer, size uint64, write func(io.Writer) error) error {
	buffered := func(w io.Writer) error {
		buffer := bufio.NewWriterSize(w, 64<<10)
		if err := write(buffer); err != nil {
			return err
		}
		return cmp.Or(buffer.Flush(), syncIfStored(w))
	}
	if target == "" {
		return buffered(stdout)
	}
	if f, err := openDescriptor(target); err != nil {
		return err
	} else if f != nil {
		if !rawfile.IsDevice(target) {
			return cmp.Or(buffered(f), f.Close())
		}
		_ = f.Close() // A device is opened anew, to learn whether it is in use.
	}
	old, err := os.Stat(target)
	switch {
	case err != nil:
		if _, linkErr := os.Lstat(target); linkErr == nil {
			return err
		}
		return replaceFile(target, replace, buffered)
	case rawfile.IsDevice(target):
		return writeDevice(target, replace, size, buffered)
	case isStdout(stdout, old):
		return buffered(stdout)
	case old.Mode().IsRegular():
		behind, err := filepath.EvalSymlinks(target)
		if err != nil {
			return err
		}
		if err := rawfile.CheckReplaceable(behind, replace); err != nil {
			return err
		}
		return replaceFile(behind, replace, buffered)
	}
	f, err := os.OpenFile(target, os.O_WRONLY, 0)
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

func isStdout(stdout io.Writer, file fs.FileInfo) bool {
	out, ok := stdout.(*os.File)
	if !ok {
		return false
	}
	info, err := out.Stat()
	return err == nil && os.SameFile(info, file)
}

// replaceFile writes a file under another name, and gives it its own once it is whole. It waits until both are on the disk.
func replaceFile(path string, replace bool, write func(io.Writer) error) error {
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
	if err := inuse.Rename(f.Name(), path, func() error { return rawfile.CheckReplaceable(path, replace) }); err != nil {
		return err
	}
	return rawfile.SyncName(path)
}

// writeDevice writes onto a block device that is large enough and not in use, and waits until the bytes are on it.
func writeDevice(path string, replace bool, size uint64, write func(io.Writer) error) error {
	if err := rawfile.CheckWritable(path, 0, int64(size), replace); err != nil {
		return err
	}
	f, err := rawfile.OpenDevice(path, size)
	if err != nil {
		return err
	}
	return cmp.Or(write(f.File), f.Sync(), f.Finish())
}
