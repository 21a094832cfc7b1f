//go:build linux

package images

import (
	"bytes"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/meshvault/meshvault/internal/nbd"
	"github.com/meshvault/meshvault/test/harness"
)

type restoredBytes struct {
	Written int `json:"bytes_written"`
	Zeroed  int `json:"bytes_zeroed"`
}

// What a restore changes in an empty target, and after scribble: the blocks that those writes touch.
var allData, scribbled = restoredBytes{16 << 20, 0}, restoredBytes{(18 + 257) * 4096, 4096}

func (d *savedDisk) restores(t *testing.T, want restoredBytes, target string, args ...string) {
	t.Helper()
	if got := ask[restoredBytes](t, d.site, d.env, append([]string{"image", "restore", d.name(), "--target", target}, args...)...); got != want {
		t.Errorf("the restore to %s changed %+v, not %+v", target, got, want)
	}
}

// exportOf serves a file with qemu-nbd.
func exportOf(t *testing.T, format, path string, args ...string) (uri string, stop func()) {
	t.Helper()
	socket := filepath.Join(shortDir(t), "s")
	p := daemon(t, socket, exec.Command("qemu-nbd", append(args, "--persistent", "--shared=4", "--format", format, "--socket", socket, path)...))
	uri = nbd.SocketURI(socket, "")
	client, err := nbd.Dial(t.Context(), uri) // qemu-nbd listens before it opens the file.
	harness.Check(t, err)
	harness.Check(t, client.Close())
	return uri, p.Kill
}

func (d *savedDisk) testRestoreToFiles(t *testing.T) {
	dir := t.TempDir()
	for _, format := range []string{"raw", "qcow2"} {
		target := filepath.Join(dir, "a:b,c."+format)
		d.restores(t, allData, target)
		tool(t, "qemu-img", "compare", "-f", "raw", "-F", format, d.path, target)
		var stat syscall.Stat_t
		if harness.Check(t, syscall.Stat(target, &stat)); stat.Blocks*512 > 18<<20 || stat.Mode&0o077 != 0 {
			t.Errorf("%s takes %d bytes, and has the mode %o", target, stat.Blocks*512, stat.Mode)
		}
		uri, stop := exportOf(t, format, target)
		scribble(t, uri)
		d.refuses(t, "in use", "image", "restore", d.name(), "--target", target)
		stop()
		d.restores(t, scribbled, target)
		tool(t, "qemu-img", "resize", "-f", format, target, "1G")
		d.restores(t, restoredBytes{}, target)
		tool(t, "qemu-img", "convert", "-f", format, target, filepath.Join(dir, "copy"))
		if !bytes.Equal(contentOf(t, filepath.Join(dir, "copy")), contentOf(t, d.path)) {
			t.Errorf("%s has other bytes", target)
		}
	}
	misnamed := filepath.Join(dir, "disk.img")
	harness.Check(t, os.Rename(filepath.Join(dir, "a:b,c.qcow2"), misnamed))
	d.refuses(t, "--format", "image", "restore", d.name(), "--target", misnamed)
	d.restores(t, restoredBytes{}, misnamed, "--format", "qcow2")
	tool(t, "qemu-img", "check", "-f", "qcow2", misnamed)
	d.refuses(t, "--format", "image", "restore", saveDisk(t, d.site, d.env, misnamed).name(), "--target", filepath.Join(dir, "nested.qcow2"))
}

func (d *savedDisk) testRestoreToExport(t *testing.T) {
	target := sparseDisk(t, 1)
	uri, stop := exportOf(t, "raw", target)
	scribble(t, uri)
	d.restores(t, scribbled, uri, "--replace")
	stop()
	sameRawDisks(t, d.path, target)
	for why, option := range map[string]string{"read-only": "--read-only", "nothing was written": "--offset=512"} {
		uri, stop = exportOf(t, "raw", target, option)
		d.refuses(t, why, "image", "restore", d.name(), "--target", uri)
		stop()
	}
}

func (d *savedDisk) testRestoreToDevice(t *testing.T) {
	device := func(size int) (device, behind string) {
		behind = filepath.Join(t.TempDir(), "device")
		harness.Check(t, os.WriteFile(behind, bytes.Repeat([]byte{1}, size), 0o600))
		return loopDevice(t, behind), behind
	}
	small, _ := device(1 << 20)
	d.refuses(t, "and the file has", "image", "restore", d.name(), "--target", small, "--replace")
	large, behind := device(49 << 20)
	claim, err := os.OpenFile(large, os.O_RDONLY|os.O_EXCL, 0) // as a mount does
	harness.Check(t, err)
	d.refuses(t, "in use", "image", "restore", d.name(), "--target", large, "--replace")
	harness.Check(t, claim.Close())
	_, stop := exportOf(t, "raw", large)
	d.refuses(t, "in use", "image", "restore", d.name(), "--target", large, "--replace")
	stop()
	d.restores(t, restoredBytes{16 << 20, 32 << 20}, large, "--replace")
	if !bytes.Equal(contentOf(t, behind), append(contentOf(t, d.path), bytes.Repeat([]byte{1}, 1<<20)...)) {
		t.Error("the device has other bytes")
	}
}

// testOneFile follows docs/images.md.
func (d *savedDisk) testOneFile(t *testing.T) {
	need(t, "mke2fs", "debugfs", "fusermount3")
	files, dir, mounted := t.TempDir(), t.TempDir(), t.TempDir()
	want := contentOf(t, d.path)[:1<<20]
	harness.Check(t, os.WriteFile(filepath.Join(files, "letter"), want, 0o600))
	image := filepath.Join(dir, "partitioned")
	tool(t, "mke2fs", "-q", "-t", "ext4", "-E", "offset=1048576", "-d", files, image, "32M")
	guest := saveDisk(t, d.site, d.env, image)
	d.untilReady(t, "mount", mounted)
	if got := tool(t, "debugfs", "-R", "cat /letter", filepath.Join(mounted, "ids", guest.id, image)+"?offset=1048576"); !bytes.Equal(got, want) {
		t.Errorf("debugfs got %d other bytes", len(got))
	}
}
