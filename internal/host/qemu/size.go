package qemu

import (
	"cmp"
	"context"
	"io"
	"path/filepath"
	"strconv"

	"github.com/meshvault/meshvault/internal/host/disk/rawfile"
)

// SetSize gives the disk that size, in whole sectors. If the file is missing or empty, it makes a disk of zeros. It fails if the file is in use.
func (f File) SetSize(ctx context.Context, size int64) error {
	file, err := rawfile.Open(f.Path) // qemu-img would make one that everybody can read.
	if err != nil {
		return err
	}
	length, err := file.Seek(0, io.SeekEnd)
	if err := cmp.Or(err, file.Close()); err != nil {
		return err
	}
	path, err := filepath.Abs(f.Path)
	if err != nil {
		return err
	}
	args := []string{"resize", "--shrink"}
	if length == 0 {
		args = []string{"create"}
	} else if _, err := inspect(ctx, path, f.Format); err != nil {
		return err
	}
	return change(append(args, "-q", "-f", f.Format, path, strconv.FormatInt((size+511)/512*512, 10))...)
}
