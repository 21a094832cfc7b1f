//go:build linux

package images

import (
	"bytes"
	"os"
	"os/exec"

	"github.com/meshvault/meshvault/internal/nbd"
	"github.com/meshvault/meshvault/test/harness"
)

func stoppedMachine(h *vmHost) {
	d := h.newDisk("a", "qcow2")
	h.img("bitmap", "--add", d.file, "of another program")
	h.must(os.WriteFile(h.path("jobs.toml"), []byte("[[job]]\nname = 'vm'\nqcow2 = 'a.qcow2'\n"), 0o600))
	night := func(why string, bitmaps int) {
		h.Helper()
		h.holds(h.backup(why, "--config", h.path("jobs.toml")), h.path("a.raw"), d.want)
		if info := h.img("info", d.file); bytes.Count(info, []byte("name: meshvault/")) != bitmaps || !bytes.Contains(info, []byte("another program")) {
			h.Fatalf("it should leave %d bitmaps:\n%s", bitmaps, info)
		}
	}
	night("no bitmap", 1)
	d.day()
	night("", 1)

	// Neither a backup that fails nor a dry run uses the bitmap up.
	d.day()
	harness.Exits(h.T, 0, h.home, nil, "quota", "set", h.name, "--host", h.name, "--nightly", "1KiB")
	h.fails("quota", "--config", h.path("jobs.toml"))
	harness.Exits(h.T, 0, h.home, nil, "quota", "set", h.name, "--host", h.name, "--nightly", "1TiB")
	harness.Exits(h.T, 0, h.home, h.env, "backup", "--dry-run", "--config", h.path("jobs.toml"))
	d.day()
	night("", 1)

	// QEMU crashes after a write, and so never stores its bitmap.
	running := daemon(h.T, h.path("live"), exec.Command("qemu-nbd", "--persistent", "-f", "qcow2", "--socket", h.path("live"), d.file))
	guest, err := nbd.Dial(h.Context(), nbd.SocketURI(h.path("live"), ""))
	h.must(err)
	d.writeLive(guest, 3)
	h.must(guest.Flush())
	h.fails(`("qemu-nbd")`, "--config", h.path("jobs.toml"))
	running.Kill()
	night("inconsistent", 1)
	d.day()
	night("", 1)

	// No bitmap marks what going back to an internal snapshot changes, so Meshvault relies on QEMU to refuse that.
	h.img("snapshot", "-c", "before", d.file)
	d.day()
	night("", 1)
	h.img("bitmap", "--remove", d.file, "of another program")
	if exec.Command("qemu-img", "snapshot", "-a", "before", d.file).Run() == nil {
		h.Error("QEMU went back to a snapshot behind the bitmap's back")
	}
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
	h.holds(h.backup("no bitmap", "--qcow2", top, "--as", "disk"), "/disk", raw)

	const formatExtension = "\xe2\x79\x2a\xca" // QEMU wrote none before version 6.1, unless it was asked to.
	h.must(os.WriteFile(top, bytes.Replace(header, []byte(formatExtension), []byte("none"), 1), 0o600))
	h.fails("is not recorded", "--qcow2", top)
	h.fails("not in qcow2 format", "--qcow2", h.path("secret"))
	h.fails("only one of", "--qcow2", top, "--qemu", h.path("none"))
	h.fails("needs --as", "--nbd", "nbd+unix:///?socket="+h.path("none"))
	h.fails("no NBD server", "--nbd", "nbd+unix:///?socket="+h.path("none"), "--as", "disk")
	h.fails("no QEMU answers", "--qemu", h.path("none"))
}
