package qemu

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"

	"github.com/meshvault/meshvault/internal/host/disk/inuse"
	"github.com/meshvault/meshvault/internal/host/disk/rawfile"
	"github.com/meshvault/meshvault/internal/nbd"
)

// Qcow2Magic begins a qcow2 image.
const Qcow2Magic = "QFI\xfb"

// allocationDepth is the NBD context whose flags are zero where no image of the chain has the bytes.
const allocationDepth = "qemu:allocation-depth"

// ServeTarget serves the qcow2 image in a file or a device for a restore, with that size in whole sectors.
// It makes the image if the file is missing or empty, or if the device has none. replace is as for rawfile.Consent.
// data returns how many bytes the disk's data takes in clusters of some size.
func ServeTarget(ctx context.Context, path string, replace bool, exact int64, data func(cluster uint64) (uint64, error)) (*Served, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	f, size := File{Path: path, Format: "qcow2", Writable: true}, (exact+511)/512*512
	const tables = 16 << 20 // With a 64th of the size, this is more than an image takes besides its data.
	if err := rawfile.CheckWritable(path, 0, size+size/64+tables, replace); err != nil {
		return nil, err
	}
	blank, err := f.isBlank()
	if err == nil && blank {
		if err = f.checkRoom(ctx, size, data); err == nil {
			err = f.create(size)
		}
	}
	if err != nil {
		return nil, err
	}
	info, err := inspect(ctx, f)
	if err != nil && bitmapsRefused.MatchString(err.Error()) && new(imageInfo).read(ctx, f) != nil { // A backing file is not ours to mend.
		if err = f.dropBitmaps(); err == nil {
			info, err = inspect(ctx, f)
		}
	}
	if err == nil && info.holder() != path {
		err = rawfile.CheckWritable(info.holder(), 0, size, replace)
	}
	if err == nil {
		err = checkUnclaimed(info.holder())
	}
	if err == nil && info.Size < size && info.Backing == nil {
		err = f.checkRoom(ctx, size, data)
	}
	if err == nil { // The restore then compares every byte.
		err = f.repair(info)
	}
	if err == nil && info.Size != size {
		err = f.resize(info, size)
	}
	if err != nil {
		return nil, err
	}
	served, err := serve(ctx, f)
	if err != nil {
		return nil, err
	}
	served.restored = info.files()
	served.ReadInOnePart()
	if info.Specific.Data.Compat != "0.10" { // which has no mark for zeros
		err = served.markZeros()
	}
	if err == nil && exact < size {
		err = served.zeroFrom(exact, info.Cluster)
	}
	if err != nil {
		return nil, errors.Join(err, served.Close())
	}
	return served, nil
}

// checkUnclaimed has the kernel say whether a device is claimed, as by a mount in another namespace.
func checkUnclaimed(path string) error {
	if !rawfile.IsDevice(path) {
		return nil
	}
	device, err := rawfile.OpenDevice(path, 0)
	if err != nil {
		return err
	}
	return device.Close()
}

// isBlank makes a file that is missing.
func (f File) isBlank() (_ bool, err error) {
	var file rawfile.File
	device := rawfile.IsDevice(f.Path)
	if device {
		file, err = rawfile.OpenDevice(f.Path, 0)
	} else {
		file, err = rawfile.Open(f.Path) // qemu-img would make one that everybody can read.
	}
	if err != nil {
		return false, err
	}
	start, err := io.ReadAll(io.LimitReader(file, int64(len(Qcow2Magic))))
	return len(start) == 0 || device && string(start) != Qcow2Magic, cmp.Or(err, file.Close())
}

// checkRoom fails for a device that can't hold the disk's data and all of the image's tables.
func (f File) checkRoom(ctx context.Context, size int64, data func(cluster uint64) (uint64, error)) error {
	const defaultCluster = 64 << 10
	if !rawfile.IsDevice(f.Path) {
		return nil
	}
	var device imageInfo
	var tables struct{ Required uint64 }
	out, err := output(exec.CommandContext(ctx, "qemu-img", "measure", "--output=json", "-O", f.Format, "--size", strconv.FormatInt(size, 10)))
	if err := cmp.Or(err, json.Unmarshal(out, &tables), device.read(ctx, File{Path: f.Path, Format: "raw"})); err != nil {
		return err
	}
	need, err := data(defaultCluster)
	if need += tables.Required; err == nil && need > uint64(device.Size) {
		err = fmt.Errorf("%s holds %d bytes and the image needs %d, so nothing was written", f.Path, device.Size, need)
	}
	return err
}

func (f File) create(size int64) error {
	if err := f.run([]string{"create", "-q"}, strconv.FormatInt(size, 10)); err != nil || rawfile.IsDevice(f.Path) {
		return err
	}
	return rawfile.SyncName(f.Path)
}

// bitmapsRefused matches how QEMU refuses an image whose list of bitmaps is damaged. That list is often at the file's end.
var bitmapsRefused = regexp.MustCompile(`: (Bitmap '.*' doesn't satisfy|Broken bitmap directory|(More|Less) bitmaps found|Bitmap extra data)`)

// dropBitmaps clears the header's bit that vouches for the bitmaps, as qcow2 asks of a writer that ignores them.
func (f File) dropBitmaps() error {
	const versionAt, autoclearAt, bitmapsBit = 7, 95, 1
	if err := inuse.Check(f.Path); err != nil {
		return err
	}
	file, err := os.OpenFile(f.Path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	header := make([]byte, autoclearAt+1)
	if _, err = file.ReadAt(header, 0); err == nil && header[versionAt] == 3 {
		_, err = file.WriteAt([]byte{header[autoclearAt] &^ bitmapsBit}, autoclearAt)
	}
	return cmp.Or(err, file.Close())
}

// repair mends an image's reference counts. QEMU counts no cluster past the file's end, so a file that was cut short first gets a hole there.
func (f File) repair(info *imageInfo) error {
	if err := info.pad(); err != nil {
		return err
	}
	err := f.check("-r", "all")
	if file, failure := os.Stat(f.Path); errors.Is(err, errDamaged) && failure == nil && file.Mode().IsRegular() {
		if err = os.Truncate(f.Path, file.Size()+info.Size); err == nil {
			err = f.check("-r", "all")
		}
	}
	if errors.Is(err, errDamaged) {
		return fmt.Errorf("%s is damaged beyond repair; restore into a new file or an empty device", f.Path)
	}
	return err
}

// resize first removes Meshvault's bitmaps. They would not mark what is cut off, and after a crash QEMU refuses to resize them.
func (f File) resize(info *imageInfo, size int64) error {
	for _, b := range info.Specific.Data.Bitmaps {
		if isOurBitmap(b.Name) {
			if err := f.change([]string{"bitmap", "--remove"}, b.Name); err != nil {
				return err
			}
		}
	}
	return f.change([]string{"resize", "-q", "--shrink"}, strconv.FormatInt(size, 10))
}

// zeroFrom zeroes the end of the last sector. If QEMU can't read that cluster, all of it goes.
func (s *Served) zeroFrom(offset, cluster int64) error {
	_, err := s.WriteAt(make([]byte, s.Size()-offset), offset)
	if errors.Is(err, nbd.ErrIO) {
		offset -= offset % cluster
		return s.Zero(offset, s.Size()-offset)
	}
	return err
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
