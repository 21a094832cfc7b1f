package qemu

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"

	"github.com/meshvault/meshvault/internal/host/disk/inuse"
)

var errCutShort = errors.New("has lost its end; to save what is left, back up a copy that qemu-img convert has made")

// checkWhole fails if a qcow2 file of the chain is shorter than its tables say. QEMU reads zeros there, and reports no error.
func (i *imageInfo) checkWhole(ctx context.Context) error {
	for _, layer := range i.layers() {
		if layer.Format != "qcow2" || !isPlainFile(layer.Filename) {
			continue
		}
		alone := File{Path: layer.Filename, Format: layer.Format, Backing: &File{}}
		// Other damage leaves the guest's bytes readable.
		said, _ := exec.CommandContext(ctx, "qemu-img", "check", "-q", "-f", alone.Format, "--", alone.name()).CombinedOutput()
		if bytes.Contains(said, []byte("exceeding the end of the file")) || layer.endsWithinATable() {
			return fmt.Errorf("%s %w", layer.Filename, errCutShort)
		}
		// That check ignores a data file, and passes a file that ends within a cluster, since compressed data may.
		file, err := os.Stat(layer.holder())
		if err != nil || !file.Mode().IsRegular() || layer.holder() == layer.Filename && file.Size()%layer.Cluster == 0 {
			continue
		}
		if err := alone.checkDataWithin(ctx, layer.holder(), file.Size()); err != nil {
			return err
		}
	}
	return nil
}

// checkDataWithin fails if the image maps a guest's bytes beyond the size of their holder. Tables that can't be read fail the backup's own reads.
func (f File) checkDataWithin(ctx context.Context, holder string, size int64) error {
	cmd := exec.CommandContext(ctx, "qemu-img", "map", "--output=json", "-f", f.Format, "--", f.name())
	out, err := cmd.StdoutPipe()
	if err == nil {
		err = cmd.Start()
	}
	if err != nil {
		return err
	}
	defer func() { _, _ = cmd.Process.Kill(), cmd.Wait() }()
	extents := json.NewDecoder(out)
	for _, err := extents.Token(); err == nil && extents.More(); {
		var x struct {
			Offset *int64
			Length int64
			Data   bool
		}
		if err = extents.Decode(&x); x.Data && x.Offset != nil && *x.Offset+x.Length > size {
			return fmt.Errorf("%s %w", holder, errCutShort)
		}
	}
	return nil
}

// endsWithinATable reports whether the file lacks part of its L1 table, or ends within an L2 table. QEMU always writes those whole.
func (i *imageInfo) endsWithinATable() bool {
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
	info, err := file.Stat()
	if err != nil || binary.Read(file, binary.BigEndian, &header) != nil {
		return false
	}
	if cut := header.L1+8*int64(header.Entries) > info.Size(); cut || info.Size()%i.Cluster == 0 {
		return cut
	}
	table := bufio.NewReader(io.NewSectionReader(file, header.L1, 8*int64(header.Entries)))
	for entry := int64(0); binary.Read(table, binary.BigEndian, &entry) == nil; {
		if at := entry & offsetBits; at != 0 && at+i.Cluster > info.Size() {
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
