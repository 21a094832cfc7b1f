package disk

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"os"
	"strings"

	"github.com/meshvault/meshvault/internal/host/browse"
	"github.com/meshvault/meshvault/internal/host/disk/inuse"
	"github.com/meshvault/meshvault/internal/host/disk/rawfile"
	"github.com/meshvault/meshvault/internal/host/qemu"
	"github.com/meshvault/meshvault/internal/nbd"
)

// target is where a restore writes. It is safe for concurrent use.
type target interface {
	io.ReaderAt
	io.WriterAt
	io.Closer
	// Zero makes a stretch of at most pieceSize read as zeros.
	Zero(offset, length int64) error
	Flush() error
	// nextData returns the first offset between two that may not read as zero, or else to.
	nextData(from, to int64) (int64, error)
}

// Target names where a restore writes.
type Target struct {
	// Name is that of a file or a device, or an NBD URI.
	Name string
	// Format is raw or qcow2, or empty to go by the name.
	Format string
	// Offset is where the disk begins in a raw file or device.
	Offset uint64
	// Replace is as for rawfile.Consent.
	Replace bool
}

// isSliceOf reports whether the disk was a slice, and a target can be what it was cut from: a device, or a file that reaches to the slice's end.
func (i Image) isSliceOf(name string) bool {
	note := i.Entry.DiskNote()
	info, err := os.Stat(name)
	return note.SliceSize > 0 && err == nil && (rawfile.IsDevice(name) || uint64(info.Size()) >= note.SliceOffset+note.SliceSize)
}

// OffsetIn returns where the disk belongs in a target. It fails if the disk would reach past its slice, as that of a thin image may.
func (i Image) OffsetIn(name string) (uint64, error) {
	switch note := i.Entry.DiskNote(); {
	case !i.isSliceOf(name):
		return 0, nil
	case i.Entry.Size > note.SliceSize:
		return 0, fmt.Errorf("that disk is larger than its slice, which held an image in %d bytes from byte %d on, so nothing was written; "+
			"serve that image with qemu-nbd and restore to its URI, or give --offset if all of %s is for this disk", note.SliceSize, note.SliceOffset, name)
	default:
		return note.SliceOffset, nil
	}
}

// open opens the target with room for file. It makes a file that is missing, and gives a file that size unless the disk is a slice of it.
func (t Target) open(ctx context.Context, file *browse.File, slice bool) (_ target, err error) {
	name, size := t.Name, int64(file.Size())
	isURI := strings.Contains(name, "://")
	if !isURI && (name == "-" || strings.HasPrefix(name, "nbd:") || strings.HasPrefix(name, "nbd+unix:")) {
		return nil, fmt.Errorf("--target %s: name an export as in nbd+unix:///?socket=FILE, or a file as ./%[1]s; dump writes to standard output", name)
	}
	if t.Offset > math.MaxInt64-file.Size() {
		return nil, fmt.Errorf("--offset %d is too large", t.Offset)
	}
	if t.Format == "" && !isURI {
		if t.Format, err = formatByName(ctx, name, int64(t.Offset), file); err != nil {
			return nil, err
		}
	}
	switch {
	case t.Format != "qcow2" && t.Format != "raw" && t.Format != "":
		return nil, fmt.Errorf("--format %s: choose raw or qcow2", t.Format)
	case t.Format == "qcow2" && isURI:
		return nil, fmt.Errorf("only a file or a device can hold qcow2, and %s is neither", name)
	case t.Offset > 0 && (t.Format == "qcow2" || isURI):
		return nil, fmt.Errorf("only a raw file or device can be written from byte %d; serve that part with qemu-nbd and restore to its URI, or give --offset 0", t.Offset)
	case t.Format == "qcow2":
		return openQcow2(ctx, name, t.Replace, file)
	case isURI:
		return openExport(ctx, name, t.Replace, size)
	}
	return t.openRaw(size, slice || t.Offset > 0)
}

func (t Target) openRaw(size int64, slice bool) (target, error) {
	offset := int64(t.Offset)
	if err := rawfile.CheckWritable(t.Name, offset, size, t.Replace); err != nil {
		return nil, err
	}
	if rawfile.IsDevice(t.Name) {
		f, err := rawfile.OpenDevice(t.Name, uint64(offset+size))
		if err != nil && offset > 0 {
			err = fmt.Errorf("%w; the disk would begin at byte %d, unless you give --offset 0", err, offset)
		}
		return raw{f, offset}, err
	}
	f, err := rawfile.Open(t.Name)
	if err != nil {
		return nil, err
	}
	length, err := f.Seek(0, io.SeekEnd)
	if err == nil && (!slice || length < offset+size) {
		err = f.Truncate(offset + size)
	}
	if err = cmp.Or(err, rawfile.SyncName(t.Name)); err != nil {
		_ = f.Close()
	}
	return raw{f, offset}, err
}

// formatByName never goes by content, which a guest may have written. It fails if content speaks against the name.
func formatByName(ctx context.Context, name string, offset int64, file *browse.File) (string, error) {
	saved, old := make([]byte, blockSize), make([]byte, blockSize)
	if _, err := file.ReadAt(ctx, saved, 0); err != nil {
		return "", err
	}
	if strings.HasSuffix(name, ".qcow2") {
		if containerOf(saved) == "qcow2" {
			return "", fmt.Errorf("the saved file looks like a qcow2 file itself; give --format raw to copy it to %s as it is, or --format qcow2 to wrap it", name)
		}
		return "qcow2", nil
	}
	if info, err := os.Stat(name); err == nil && info.Mode().IsRegular() || rawfile.IsDevice(name) {
		f, err := os.Open(name)
		if err != nil {
			return "", err
		}
		defer f.Close()
		_, _ = f.ReadAt(old, offset) // A shorter file is no qcow2.
	}
	const qcow2SizeAt = 24
	format := containerOf(old)
	wraps := format == "qcow2" && binary.BigEndian.Uint64(old[qcow2SizeAt:]) == file.Size()
	switch {
	case format == "", bytes.Equal(old, saved) && !wraps: // The target is a copy, and its header stays as it is.
		return "raw", nil
	case format == containerOf(saved) && !wraps:
		return "", fmt.Errorf("%s and the saved file look like different %s images; give --format raw only if the saved one was backed up as a plain file, or the target is a raw disk", name, format)
	case format == "qcow2":
		return "", fmt.Errorf("%s looks like a qcow2 image; give --format qcow2 to restore into it, or --format raw to overwrite it", name)
	default:
		return "", fmt.Errorf("%s looks like a %s image; serve it with qemu-nbd and restore to that URI, or give --format raw to overwrite it", name, format)
	}
}

// containerOf returns the format of an image that begins so, or "" if it may be raw.
func containerOf(start []byte) string {
	for _, c := range []struct {
		at            int
		magic, format string
	}{
		{0, qemu.Qcow2Magic, "qcow2"}, {0, "KDMV", "VMDK"}, {0, "# Disk DescriptorFile", "VMDK"}, {0, "vhdxfile", "VHDX"},
		{0, "conectix", "VHD"}, {0, "QED\x00", "QED"}, {64, "\x7f\x10\xda\xbe", "VDI"},
		{0, "LUKS\xba\xbe", "LUKS"}, {0, "WithoutFreeSpace", "Parallels"}, {0, "WithouFreSpacExt", "Parallels"},
	} {
		if strings.HasPrefix(string(start[c.at:]), c.magic) {
			return c.format
		}
	}
	return ""
}

// raw is a file or a device from the offset start on.
type raw struct {
	file  rawfile.File
	start int64
}

func (r raw) ReadAt(p []byte, offset int64) (int, error)  { return r.file.ReadAt(p, r.start+offset) }
func (r raw) WriteAt(p []byte, offset int64) (int, error) { return r.file.WriteAt(p, r.start+offset) }
func (r raw) Flush() error                                { return r.file.Sync() }
func (r raw) Close() error                                { return r.file.Finish() }

func (r raw) nextData(from, to int64) (int64, error) {
	return min(r.file.NextData(r.start+from)-r.start, to), nil
}

func (r raw) Zero(offset, length int64) (err error) {
	if r.file.Punch(r.start+offset, length) != nil {
		_, err = r.WriteAt(make([]byte, length), offset)
	}
	return err
}

type export struct {
	*nbd.Client
	close func() error
}

func (e export) Close() error { return e.close() }

func (e export) nextData(from, to int64) (int64, error) {
	if !e.Has(nbd.Allocation) {
		return from, nil
	}
	for x, err := range e.Status(nbd.Allocation, from, to) {
		if err != nil || x.Flags&nbd.Zero == 0 {
			return x.Offset, err
		}
	}
	return to, nil
}

func openExport(ctx context.Context, uri string, replace bool, size int64) (target, error) {
	c, err := nbd.Dial(ctx, uri, nbd.Allocation)
	switch {
	case err != nil:
		return nil, err
	case c.ReadOnly():
		err = fmt.Errorf("%s is read-only", uri)
	case c.Size() < size:
		err = fmt.Errorf("%s holds %d bytes and the file has %d, so nothing was written", uri, c.Size(), size)
	default:
		e, unproven := export{c, c.Close}, fmt.Errorf("%w, since it is an export", inuse.ErrUnproven)
		if err = rawfile.Consent(uri, unproven, replace, func() (bool, error) { return rawfile.HoldsData(c, 0, size, e.nextData) }); err == nil {
			return e, nil
		}
	}
	_ = c.Close()
	return nil, err
}

func openQcow2(ctx context.Context, path string, replace bool, file *browse.File) (target, error) {
	served, err := qemu.ServeTarget(ctx, path, replace, int64(file.Size()), func(cluster uint64) (uint64, error) { return allocated(ctx, file, cluster) })
	if err != nil {
		return nil, err
	}
	return export{served.Client, served.Close}, nil
}

// allocated returns the size of a file without its holes, in whole clusters.
func allocated(ctx context.Context, file *browse.File, cluster uint64) (total uint64, _ error) {
	for at, counted := uint64(0), uint64(0); at < file.Size(); {
		spans, err := file.Spans(ctx, at, at+browse.MaxStretch)
		if err != nil {
			return 0, err
		}
		for _, s := range spans {
			if at = endOf(s); !s.Hole() {
				end := (at + cluster - 1) / cluster * cluster
				total, counted = total+end-max(counted, s.Offset/cluster*cluster), end
			}
		}
	}
	return total, nil
}
