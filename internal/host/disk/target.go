package disk

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/meshvault/meshvault/internal/host/browse"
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

// openTarget opens a file, a device or an NBD URI, with room for file. It makes a file that is missing, and gives a file that size.
func openTarget(ctx context.Context, name, format string, file *browse.File) (target, error) {
	size := int64(file.Size())
	isURI := strings.Contains(name, "://")
	if !isURI && (name == "-" || strings.HasPrefix(name, "nbd:") || strings.HasPrefix(name, "nbd+unix:")) {
		return nil, fmt.Errorf("--target %s: name an export as in nbd+unix:///?socket=FILE, or a file as ./%[1]s; dump writes to standard output", name)
	}
	if format == "" && !isURI {
		var err error
		if format, err = formatByName(ctx, name, file); err != nil {
			return nil, err
		}
	}
	switch {
	case format == "qcow2" && isURI:
		return nil, fmt.Errorf("only a file or a device can hold qcow2, and %s is neither", name)
	case format == "qcow2":
		return openQcow2(ctx, name, file)
	case format != "raw" && format != "":
		return nil, fmt.Errorf("--format %s: choose raw or qcow2", format)
	case isURI:
		return openExport(ctx, name, size)
	case rawfile.IsDevice(name):
		f, err := rawfile.OpenDevice(name, file.Size())
		return raw{f}, err
	}
	f, err := rawfile.Open(name)
	if err != nil {
		return nil, err
	}
	if err = cmp.Or(f.Truncate(size), rawfile.SyncName(name)); err != nil {
		_ = f.Close()
	}
	return raw{f}, err
}

// formatByName never goes by content, which a guest may have written. It fails if content speaks against the name.
func formatByName(ctx context.Context, name string, file *browse.File) (string, error) {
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
		_, _ = f.ReadAt(old, 0) // A shorter file is no qcow2.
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

type raw struct{ rawfile.File }

func (r raw) nextData(from, to int64) (int64, error) { return min(r.NextData(from), to), nil }

func (r raw) Zero(offset, length int64) (err error) {
	if r.Punch(offset, length) != nil {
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

func openExport(ctx context.Context, uri string, size int64) (target, error) {
	c, err := nbd.Dial(ctx, uri, nbd.Allocation)
	switch {
	case err != nil:
		return nil, err
	case c.ReadOnly():
		err = fmt.Errorf("%s is read-only", uri)
	case c.Size() < size:
		err = fmt.Errorf("%s holds %d bytes and the file has %d, so nothing was written", uri, c.Size(), size)
	default:
		return export{c, c.Close}, nil
	}
	_ = c.Close()
	return nil, err
}

func openQcow2(ctx context.Context, path string, file *browse.File) (target, error) {
	served, err := qemu.ServeTarget(ctx, path, int64(file.Size()), func(cluster uint64) (uint64, error) { return allocated(ctx, file, cluster) })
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
