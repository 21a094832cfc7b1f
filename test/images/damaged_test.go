//go:build linux

package images

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"os"
	"path/filepath"
	"testing"

	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/test/harness"
)

// withLostRefcounts makes a qcow2 image of a raw one, and zeroes a sector of its reference counts. It still reads as before.
func withLostRefcounts(t *testing.T, raw, path string) {
	tool(t, "qemu-img", "convert", "-f", "raw", "-O", "qcow2", raw, path)
	image := contentOf(t, path)
	table := binary.BigEndian.Uint64(image[48:])
	clear(image[binary.BigEndian.Uint64(image[table:]):][512:1024])
	harness.Check(t, os.WriteFile(path, image, 0o600))
}

func (d *savedDisk) testDamagedImages(t *testing.T) {
	dir := t.TempDir()
	raw, damaged, data := filepath.Join(dir, "good"), filepath.Join(dir, "damaged.qcow2"), sample.Noise(1, 32<<20)
	harness.Check(t, os.WriteFile(raw, append(data[:24<<20:24<<20], make([]byte, 8<<20)...), 0o600))
	withLostRefcounts(t, raw, damaged)
	before := contentOf(t, damaged)
	harness.Exits(t, 0, d.site, d.env, "backup", "--qcow2", damaged, "--as", "/damaged.raw", "--dataset", "damaged")
	if !bytes.Equal(contentOf(t, damaged), before) {
		t.Error("the backup has changed the damaged image")
	}
	harness.Exits(t, 0, d.site, d.env, "image", "restore", "latest:/damaged.raw", "--target", filepath.Join(dir, "saved"))
	if !bytes.Equal(contentOf(t, raw), contentOf(t, filepath.Join(dir, "saved"))) {
		t.Error("the snapshot has other bytes than the disk had")
	}

	withLostRefcounts(t, raw, damaged)
	harness.Check(t, os.WriteFile(raw, data, 0o600))
	harness.Exits(t, 0, d.site, d.env, "image", "restore", saveDisk(t, d.site, d.env, raw).name(), "--target", damaged)
	tool(t, "qemu-img", "compare", "-f", "raw", "-F", "qcow2", raw, damaged)
	tool(t, "qemu-img", "check", damaged)

	harness.Check(t, os.Truncate(damaged, 20<<20))
	harness.Exits(t, 0, d.site, d.env, "image", "restore", saveDisk(t, d.site, d.env, raw).name(), "--target", damaged)
	tool(t, "qemu-img", "compare", "-f", "raw", "-F", "qcow2", raw, damaged)
	tool(t, "qemu-img", "check", damaged)
}

// QEMU can neither read a compressed cluster that has lost its end, nor write a part of it.
func (d *savedDisk) testCutCompressedImages(t *testing.T) {
	dir := t.TempDir()
	raw, cut := filepath.Join(dir, "good"), filepath.Join(dir, "cut.qcow2")
	data := []byte(hex.EncodeToString(sample.Noise(1, 5<<20)))
	for at := 0; at < len(data); at += 32 << 10 {
		clear(data[at:][:8<<10])
	}
	for _, c := range []struct {
		options    string
		size, lost int
	}{
		{"compat=1.1", 9 << 20, 3 << 20},
		{"compat=0.10", 9<<20 + 50<<10, 4 << 10},
		{"compression_type=zstd,extended_l2=on", 9<<20 + 50_001, 4 << 10},
	} {
		harness.Check(t, os.WriteFile(raw, data[:c.size], 0o600))
		tool(t, "qemu-img", "convert", "-c", "-f", "raw", "-O", "qcow2", "-o", c.options, raw, cut)
		harness.Check(t, os.Truncate(cut, int64(len(bytes.TrimRight(contentOf(t, cut), "\x00"))-c.lost)))
		harness.Exits(t, 0, d.site, d.env, "image", "restore", saveDisk(t, d.site, d.env, raw).name(), "--target", cut)
		tool(t, "qemu-img", "compare", "-f", "raw", "-F", "qcow2", raw, cut)
		tool(t, "qemu-img", "check", cut)
	}
}

func (d *savedDisk) testOtherFormats(t *testing.T) {
	for _, format := range []string{"vmdk", "vdi", "vhdx", "vpc", "qed"} {
		target := filepath.Join(t.TempDir(), "disk")
		tool(t, "qemu-img", "create", "-f", format, target, "48M")
		d.refuses(t, "--format raw", "image", "restore", d.name(), "--target", target)
	}
}
