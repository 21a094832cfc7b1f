package qemu

import (
	"bufio"
	"bytes"
	"compress/flate"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"math/bits"
	"os"
	"os/exec"
	"slices"

	"github.com/meshvault/meshvault/internal/host/disk/inuse"
	"github.com/meshvault/meshvault/internal/host/disk/rawfile"
)

const sector = 512

var errCutShort = errors.New("has lost its end; to save what is left, back up a copy that qemu-img convert has made")

// checkWhole fails if an image of the chain is shorter than its tables say. QEMU reads zeros there, and reports no error.
func (i *imageInfo) checkWhole(ctx context.Context) error {
	for _, layer := range i.layers() {
		size, local := sizeOf(layer.Filename)
		if !local || !slices.Contains([]string{"qcow2", "qcow", "vmdk", "vdi", "parallels", "qed", "vpc", "vhdx"}, layer.Format) {
			continue
		}
		alone := File{Path: layer.Filename, Format: layer.Format, Backing: &File{}}
		// QEMU maps no offsets of a VHDX image. It finds a sector missing, but not part of one.
		if layer.Format == "qcow" && qcowTablesReachPast(layer.Filename, size) || layer.Format == "vhdx" && size%sector != 0 {
			return fmt.Errorf("%s %w", layer.Filename, errCutShort)
		}
		if layer.Format == "qcow2" {
			// Other damage leaves the guest's bytes readable.
			said, _ := exec.CommandContext(ctx, "qemu-img", "check", "-q", "-f", alone.Format, "--", alone.name()).CombinedOutput()
			if bytes.Contains(said, []byte("exceeding the end of the file")) || layer.tablesReachPast(size) {
				return fmt.Errorf("%s %w", layer.Filename, errCutShort)
			}
			// That check ignores a data file, and passes a file that ends within a cluster, since compressed data may.
			if layer.holder() == layer.Filename && size%layer.Cluster == 0 {
				continue
			}
		}
		parts := layer.Specific.Data.Extents
		if len(parts) == 0 {
			parts = []part{{layer.holder(), layer.Size}}
		}
		if err := alone.checkDataWithin(ctx, parts); err != nil {
			return err
		}
	}
	return nil
}

// sizeOf reports false for all but a plain file or a block device.
func sizeOf(path string) (int64, bool) {
	if !isPlainFile(path) && !rawfile.IsDevice(path) {
		return 0, false
	}
	file, err := os.Open(path)
	if err != nil {
		return 0, false
	}
	defer file.Close()
	size, err := file.Seek(0, io.SeekEnd)
	return size, err == nil && (size > 0 || isPlainFile(path)) // macOS tells no device's size.
}

// checkDataWithin fails if the image maps a guest's bytes beyond the end of their part. Tables that can't be read fail the backup's own reads.
func (f File) checkDataWithin(ctx context.Context, parts []part) error {
	cmd := exec.CommandContext(ctx, "qemu-img", "map", "--output=json", "-f", f.Format, "--", f.name())
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return err
	}
	defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }()
	extents, end := json.NewDecoder(out), parts[0].Size
	size, local := sizeOf(parts[0].Filename)
	for _, err := extents.Token(); err == nil && extents.More(); {
		var x struct {
			Offset        *int64
			Start, Length int64
			Data          bool
		}
		for err = extents.Decode(&x); x.Start >= end && len(parts) > 1; end += parts[0].Size {
			parts = parts[1:]
			size, local = sizeOf(parts[0].Filename)
		}
		if local && x.Data && x.Offset != nil && *x.Offset+min(x.Length, end-x.Start) > size {
			return fmt.Errorf("%s %w", parts[0].Filename, errCutShort)
		}
	}
	return nil
}

// tablesReachPast reports whether a qcow2 image of that size lacks part of a table, which QEMU always writes whole, or of a compressed cluster.
func (i *imageInfo) tablesReachPast(size int64) bool {
	const offsetBits = 1<<56 - 1<<9
	file, err := os.Open(i.Filename)
	if err != nil {
		return false
	}
	defer file.Close()
	var header struct {
		_       [36]byte
		Entries uint32
		L1      int64
	}
	if binary.Read(file, binary.BigEndian, &header) != nil {
		return false
	}
	if header.L1+8*int64(header.Entries) > size {
		return true
	}
	l1, l2 := bufio.NewReader(io.NewSectionReader(file, header.L1, 8*int64(header.Entries))), make([]byte, i.Cluster)
	for entry := int64(0); binary.Read(l1, binary.BigEndian, &entry) == nil; {
		at := entry & offsetBits
		if at == 0 {
			continue
		}
		if at+i.Cluster > size {
			return true
		}
		if _, err := file.ReadAt(l2, at); err == nil && i.namesACutCluster(l2, file, size) {
			return true
		}
	}
	return false
}

// qcowTablesReachPast is tablesReachPast for version 1 of the format. QEMU has opened the image, so its header is sane.
func qcowTablesReachPast(path string, size int64) bool {
	file, err := os.Open(path)
	if err != nil {
		return false
	}
	defer file.Close()
	var header struct {
		_                   [24]byte
		Size                int64
		ClusterBits, L2Bits uint8
		_                   [6]byte
		L1                  int64
	}
	if binary.Read(file, binary.BigEndian, &header) != nil {
		return false
	}
	entries := (header.Size-1)>>(header.ClusterBits+header.L2Bits) + 1
	l1, l2 := bufio.NewReader(io.NewSectionReader(file, header.L1, 8*entries)), make([]byte, 8<<header.L2Bits)
	offsetWidth := 63 - header.ClusterBits
	for at := int64(0); binary.Read(l1, binary.BigEndian, &at) == nil; {
		if at == 0 {
			continue
		}
		if at+int64(len(l2)) > size {
			return true
		}
		if _, err := file.ReadAt(l2, at); err != nil {
			continue
		}
		for entry := range slices.Chunk(l2, 8) { // The top bit marks a compressed cluster, and the next ones have its length.
			if e := int64(binary.BigEndian.Uint64(entry)); e < 0 && e&(1<<offsetWidth-1)+e&math.MaxInt64>>offsetWidth > size {
				return true
			}
		}
	}
	return header.L1+8*entries > size
}

// namesACutCluster reports whether an L2 table has a compressed cluster that needs bytes past the end. Deflate may
// take QEMU's zeros there for data, where zstd fails. The table gives only a bound, so such a cluster is unpacked.
func (i *imageInfo) namesACutCluster(l2 []byte, file io.ReaderAt, size int64) bool {
	const compressed = 1 << 62
	width, offsetWidth := 8, 62-(bits.TrailingZeros64(uint64(i.Cluster))-8)
	if i.Specific.Data.Subclusters {
		width = 16
	}
	for entry := range slices.Chunk(l2, width) {
		e := int64(binary.BigEndian.Uint64(entry))
		at, moreSectors := e&(1<<offsetWidth-1), e&(compressed-1)>>offsetWidth
		if e&compressed == 0 || i.Specific.Data.Compression == "zstd" || (at/sector+1+moreSectors)*sector <= size {
			continue
		}
		if _, err := io.CopyN(io.Discard, flate.NewReader(io.NewSectionReader(file, at, max(0, size-at))), i.Cluster); err != nil {
			return true
		}
	}
	return false
}

// pad stores as a hole the zeros that QEMU reads past the end of a cut image, so that checkWhole passes it after a restore.
func (i *imageInfo) pad() error {
	for _, path := range slices.Compact([]string{i.Filename, i.holder()}) {
		file, err := os.Stat(path)
		if err != nil || !file.Mode().IsRegular() {
			continue
		}
		size := (file.Size() + i.Cluster - 1) / i.Cluster * i.Cluster
		if path != i.Filename {
			size = i.Size
		}
		if err = inuse.Check(path); err == nil && size > file.Size() {
			err = os.Truncate(path, size)
		}
		if err != nil {
			return err
		}
	}
	return nil
}
