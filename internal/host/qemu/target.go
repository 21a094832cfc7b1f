package qemu

import (
	"cmp"
	"context"
	"errors"
	"io"
	"path/filepath"
	"strconv"

	"github.com/meshvault/meshvault/internal/host/disk/rawfile"
)

// Qcow2Magic begins a qcow2 image.
const Qcow2Magic = "QFI\xfb"

// allocationDepth is the NBD context whose flags are zero where no image of the chain has the bytes.
const allocationDepth = "qemu:allocation-depth"

// ServeTarget serves the qcow2 image in a file or a device for a restore, with that size in whole sectors.
// It makes the image if the file is missing or empty, or if the device has none. It fails if either is in use.
func ServeTarget(ctx context.Context, path string, size int64) (*Served, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	f, size := File{Path: path, Format: "qcow2", Writable: true}, (size+511)/512*512
	if err := f.createIfBlank(size); err != nil {
		return nil, err
	}
	info, err := inspect(ctx, f)
	if err == nil { // The restore then compares every byte.
		err = f.check("-r", "all")
	}
	if err == nil && info.Size != size {
		err = f.resize(info, size)
	}
	if err != nil {
		return nil, err
	}
	served, err := serve(ctx, f)
	if err == nil && info.Specific.Data.Compat != "0.10" { // which has no mark for zeros
		if err := served.markZeros(); err != nil {
			return nil, errors.Join(err, served.Close())
		}
	}
	return served, err
}

func (f File) createIfBlank(size int64) (err error) {
	var file rawfile.File
	device := rawfile.IsDevice(f.Path)
	if device {
		file, err = rawfile.OpenDevice(f.Path, 0)
	} else {
		file, err = rawfile.Open(f.Path) // qemu-img would make one that everybody can read.
	}
	if err != nil {
		return err
	}
	start, err := io.ReadAll(io.LimitReader(file, int64(len(Qcow2Magic))))
	if err := cmp.Or(err, file.Close()); err != nil || string(start) == Qcow2Magic || len(start) > 0 && !device {
		return err
	}
	if err := f.run([]string{"create", "-q"}, strconv.FormatInt(size, 10)); err != nil || device {
		return err
	}
	return rawfile.SyncName(f.Path)
}

// resize first removes Meshvault's bitmaps. They would not mark what is cut off, and after a crash QEMU refuses to resize them.
func (f File) resize(info *imageInfo, size int64) error {
	for _, b := range info.Specific.Data.Bitmaps {
		if isOurBitmap(b.Name) {
			if err := f.editBitmap(b.Name, "--remove"); err != nil {
				return err
			}
		}
	}
	return f.change([]string{"resize", "-q", "--shrink"}, strconv.FormatInt(size, 10))
}

// markZeros makes the image say that it has zeros where it says nothing. A machine's definition
// may name a backing file that the header does not, and the guest would read that file there.
func (s *Served) markZeros() error {
	const step = 1 << 30
	for x, err := range s.Status(allocationDepth, 0, s.Size()) {
		for at, end := x.Offset, x.Offset+x.Length; err == nil && x.Flags == 0 && at < end; at += step {
			err = s.Zero(at, min(step, end-at))
		}
		if err != nil {
			return err
		}
	}
	return nil
}
