package drill

import (
	"context"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"

	"github.com/meshvault/meshvault/test/lab/proc"
)

// Links are the links between the sites, which are known by their index.
type Links interface {
	Cut(a, b int)
	CutOneWay(from, to int)
	Partition(side ...int)
	Heal()
}

// Disks are the nodes' folders.
type Disks interface {
	RemoveAll(path string) error
	Mkdir(dir string) error
	Rename(from, to string) error
	Copy(from, to string) error
	Files(dir string) []File
	Truncate(path string, size int64) error
	// Flip changes one bit.
	Flip(path string, at int64) error
}

// File is a regular file.
type File struct {
	Path string
	// Space is what it takes on the disk, which is less than its Size if it has holes.
	Size, Space int64
}

type realDisks struct{}

func (realDisks) RemoveAll(path string) error            { return os.RemoveAll(path) }
func (realDisks) Mkdir(dir string) error                 { return os.Mkdir(dir, 0o700) }
func (realDisks) Rename(from, to string) error           { return os.Rename(from, to) }
func (realDisks) Truncate(path string, size int64) error { return os.Truncate(path, size) }

func (realDisks) Copy(from, to string) error {
	_, err := proc.Here().Succeed(context.Background(), exec.Command("cp", "-a", "--", from+"/.", to))
	return err
}

func (realDisks) Files(dir string) (files []File) {
	_ = filepath.WalkDir(dir, func(path string, d fs.DirEntry, err error) error {
		if err == nil && d.Type().IsRegular() {
			if info, err := d.Info(); err == nil {
				files = append(files, File{path, info.Size(), 512 * info.Sys().(*syscall.Stat_t).Blocks})
			}
		}
		return nil
	})
	return files
}

func (realDisks) Flip(path string, at int64) error {
	if err := os.Chmod(path, 0o600); err != nil {
		return err
	}
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	var b [1]byte
	if _, err = file.ReadAt(b[:], at); err == nil {
		_, err = file.WriteAt([]byte{b[0] ^ 0x10}, at)
	}
	return errors.Join(err, file.Close())
}
