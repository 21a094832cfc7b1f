//go:build linux

package images

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/host/scan"
	"github.com/meshvault/meshvault/internal/nbd"
	"github.com/meshvault/meshvault/test/harness"
)

// A stopped machine's image is like any other file: it is read if it has changed, and never written to.
func stoppedMachine(h *vmHost) {
	d := h.newDisk("a", "qcow2")
	h.img("bitmap", "--add", d.file, "of another program")
	h.must(os.WriteFile(h.path("jobs.toml"), []byte("[[job]]\nname = 'vm'\nqcow2 = 'a.qcow2'\n"), 0o600))
	night := func(read bool, more ...string) {
		h.Helper()
		before := contentOf(h.T, d.file)
		h.holds(h.stoppedBackup(read, append(more, "--config", h.path("jobs.toml"))...), h.path("a.raw"), d.want)
		if !bytes.Equal(contentOf(h.T, d.file), before) {
			h.Fatal("the backup has written to the image")
		}
	}
	night(reads)
	night(skips)
	night(skips)
	night(reads, "--force")
	d.day()
	night(reads)

	// Neither a backup that fails nor a dry run makes the image count as saved.
	d.day()
	harness.Exits(h.T, 0, h.home, nil, "quota", "set", h.name, "--host", h.name, "--nightly", "1KiB")
	h.fails("quota", "--config", h.path("jobs.toml"))
	harness.Exits(h.T, 0, h.home, nil, "quota", "set", h.name, "--host", h.name, "--nightly", "1TiB")
	harness.Exits(h.T, 0, h.home, h.env, "backup", "--dry-run", "--config", h.path("jobs.toml"))
	night(reads)

	// QEMU crashes after a write.
	running := daemon(h.T, h.path("live"), exec.Command("qemu-nbd", "--persistent", "-f", "qcow2", "--socket", h.path("live"), d.file))
	guest, err := nbd.Dial(h.Context(), nbd.SocketURI(h.path("live"), ""))
	h.must(err)
	d.writeLive(guest, 3)
	h.must(guest.Flush())
	h.fails(`("qemu-nbd")`, "--config", h.path("jobs.toml"))
	running.Kill()
	night(reads)
	night(skips)

	d.touchPastQEMU()
	night(reads)

	h.img("bitmap", "--remove", d.file, "of another program")
	h.img("snapshot", "-c", "before", d.file)
	before := bytes.Clone(d.want)
	d.day()
	night(reads)
	h.img("snapshot", "-a", "before", d.file)
	d.want = before
	night(reads)
}

// Without --trust-times, an image is skipped only on a file system that is known to keep times.
func timesOfAStoppedImage(h *vmHost) {
	d := h.newDisk("a", "qcow2")
	h.img("create", "-f", "raw", h.path("lun"), "128M")
	device := loopDevice(h.T, h.path("lun"))
	tool(h.T, "mkfs.ext4", "-q", "-I", "256", device)
	for kind, read := range map[string]bool{"ext4": skips, "tmpfs": reads} {
		tool(h.T, "mount", "--mkdir", "-t", kind, device, h.path(kind))
		h.Cleanup(func() { _ = exec.Command("umount", "--lazy", h.path(kind)).Run() })
		tool(h.T, "cp", d.file, h.path(kind))
		time.Sleep(2 * scan.Tick)
		flags := []string{"--qcow2", h.path(kind + "/a.qcow2"), "--as", "disk"}
		h.backup("", flags...)
		n := h.backup("", flags...)
		if h.holds(n, "/disk", d.want); (n.Read >= cluster) != read {
			h.Errorf("on %s it has read %d bytes again", kind, n.Read)
		}
	}
}

// QEMU still reads an image that it has marked as corrupt, but no guest can start from it.
func corruptImage(h *vmHost) {
	const featuresAt, corruptBit = 79, 2
	d := h.newDisk("a", "qcow2")
	top := d.overlay("top")
	if n := h.backup("", "--qcow2", top.file, "--as", "disk"); strings.Contains(n.said, "as corrupt") {
		h.Errorf("it said %q", n.said)
	}
	image := contentOf(h.T, d.file)
	image[featuresAt] |= corruptBit
	h.must(os.WriteFile(d.file, image, 0o600))
	for _, file := range []string{d.file, top.file} {
		n := h.backup("", "--qcow2", file, "--as", "disk")
		if h.holds(n, "/disk", d.want); !strings.Contains(n.said, d.file+" as corrupt") {
			h.Errorf("it said %q", n.said)
		}
	}
}

// What a backup does with a stopped machine's image.
const reads, skips = true, false

func (h *vmHost) stoppedBackup(read bool, args ...string) nightly {
	h.Helper()
	time.Sleep(2 * scan.Tick) // A file that has only just changed is read again next time.
	n := h.backup("", append(args, "--trust-times")...)
	if (n.Read >= vmSize/2) != read || !read && n.Read >= cluster {
		h.Fatalf("it has read %d bytes", n.Read)
	}
	return n
}

// touchPastQEMU changes a byte of the guest's data in a qcow2 file, and keeps the file's time of modification.
func (d *vmDisk) touchPastQEMU() {
	const at = 20 << 20
	image := contentOf(d.T, d.file)
	info, err := os.Stat(d.file)
	d.must(err)
	image[bytes.Index(image, d.want[at:][:64])]++
	d.want[at]++
	d.must(errors.Join(os.WriteFile(d.file, image, 0o600), os.Chtimes(d.file, time.Time{}, info.ModTime())))
}

// A guest has written a qcow2 header at the start of its raw disk, which names a file of the host.
func formatsAreNeverGuessed(h *vmHost) {
	h.must(os.WriteFile(h.path("secret"), bytes.Repeat([]byte("secret, "), 1<<17), 0o600))
	h.img("create", "-f", "qcow2", "-F", "raw", "-b", h.path("secret"), h.path("guest.raw"))
	h.must(os.Truncate(h.path("guest.raw"), 1<<20))
	top := h.path("top.qcow2")
	h.img("create", "-f", "qcow2", "-F", "raw", "-b", h.path("guest.raw"), top)
	header, err := os.ReadFile(top)
	h.must(err)
	raw, err := os.ReadFile(h.path("guest.raw"))
	h.must(err)
	h.holds(h.backup("", "--qcow2", top, "--as", "disk"), "/disk", raw)

	const formatExtension = "\xe2\x79\x2a\xca" // QEMU wrote none before version 6.1, unless it was asked to.
	h.must(os.WriteFile(top, bytes.Replace(header, []byte(formatExtension), []byte("none"), 1), 0o600))
	h.fails("is not recorded", "--qcow2", top)
	h.fails("not in qcow2 format", "--qcow2", h.path("secret"))
	h.fails("only one of", "--qcow2", top, "--qemu", h.path("none"))
	h.fails("needs --as", "--nbd", "nbd+unix:///?socket="+h.path("none"))
	h.fails("no NBD server", "--nbd", "nbd+unix:///?socket="+h.path("none"), "--as", "disk")
	h.fails("no QEMU answers", "--qemu", h.path("none"))
}
