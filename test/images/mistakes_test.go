//go:build linux

package images

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"github.com/meshvault/meshvault/test/harness"
)

// refuses runs a command in the host's folder. It must fail with a message.
func (h *vmHost) refuses(message string, args ...string) {
	h.Helper()
	cmd := h.home.Command(h.env, args...)
	cmd.Dir = h.dir
	if said, err := cmd.CombinedOutput(); err == nil || !strings.Contains(string(said), message) {
		h.Errorf("%q should fail with %q, but said %.300q: %v", args, message, said, err)
	}
}

func twoDatasetsWithOnePath(h *vmHost) {
	web, mail, out := h.newDisk("web", "qcow2"), h.newDisk("mail", "qcow2"), h.path("out")
	restore := []string{"image", "restore", "latest:/vda.raw", "--target", out}
	for _, dataset := range []string{"web", "web-again"} {
		h.backup("", "--dataset", dataset, "--qcow2", web.file, "--as", "vda.raw")
		harness.Exits(h.T, 0, h.home, h.env, restore...)
		h.backup("", "--dataset", dataset, "--stdin-from-command", "--", "echo", dataset)
	}
	h.backup("", "--dataset", "mail", "--qcow2", mail.file, "--as", "vda.raw")
	h.refuses("of dataset web", restore...)
	h.refuses("--dataset", "dump", "latest", "/stdin")
	harness.Exits(h.T, 0, h.home, h.env, append(restore, "--dataset", "web")...)
	if !bytes.Equal(contentOf(h.T, out), web.want) {
		h.Error("the target has other bytes")
	}
	private := h.path("shop.db")
	for _, dataset := range []string{"nightly", "hourly"} {
		h.must(os.WriteFile(private, []byte(dataset), 0o600))
		h.backup("", "--dataset", dataset, private)
	}
	harness.Exits(h.T, 0, h.home, h.env, "dump", "latest", private, "--target", h.path("dumped"))
	if got, err := os.ReadFile(h.path("dumped")); string(got) != "hourly" {
		h.Errorf("the latest version of a real file is %q (%v)", got, err)
	}
}

func emptyValues(h *vmHost) {
	config := h.path("backup.toml")
	h.must(os.WriteFile(config, fmt.Appendf(nil, "paths = [%q]\nqemu = ''", config), 0o600))
	h.fails("--qemu is empty", "--config", config)
	for _, flag := range []string{"--qcow2", "--qemu", "--libvirt", "--nbd"} {
		h.fails(flag+" is empty", flag, "", config)
	}
	h.backup("", config)
	h.refuses("--before is empty", "ls", "latest", "--before", "")
}

func truncatedImage(h *vmHost) {
	d := h.newDisk("a", "qcow2")
	top := d.overlay("top")
	whole, err := os.Stat(d.file)
	h.must(err)
	for _, size := range []int64{whole.Size() - 1, 10 << 20} {
		h.must(os.Truncate(d.file, size))
		h.fails("a.qcow2 has lost its end", "--qcow2", d.file)
		h.fails("a.qcow2 has lost its end", "--qcow2", top.file)
	}
}

func nodeOfAFile(h *vmHost) {
	d, monitor := h.newDisk("a", "qcow2"), h.path("qmp")
	daemon(h.T, monitor, exec.Command("qemu-storage-daemon", "--blockdev", "driver=file,node-name=file,filename="+d.file,
		"--blockdev", "driver=qcow2,node-name=data,file=file", "--chardev", "socket,id=qmp,server=on,wait=off,path="+monitor, "--monitor", "chardev=qmp"))
	h.holds(h.backup("no bitmap", "--qemu", monitor, "--scratch", h.dir, "--qemu-disk", "file"), "/file.raw", d.want)
}

func oddTargets(h *vmHost) {
	short := h.backup("", "--stdin-from-command", "--", "echo", "odd").ID + ":/stdin"
	for _, target := range []string{"-", "nbd:unix:socket"} {
		h.refuses("nbd+unix://", "image", "restore", short, "--target", target)
	}

	d := h.newDisk("a", "qcow2")
	whole := h.backup("", "--qcow2", d.file, "--as", "disk").ID + ":/disk"
	d.write(guestWrite{data: bytes.Repeat([]byte{1}, 512)})
	harness.Exits(h.T, 0, h.home, h.env, "image", "restore", short, "--target", d.file)
	h.img("convert", "-f", "qcow2", d.file, h.path("sector"))
	if got := bytes.TrimRight(contentOf(h.T, h.path("sector")), "\x00"); string(got) != "odd\n" {
		h.Errorf("the sector has %.20q", got)
	}

	// The disk has 24 MiB of data.
	for exit, size := range []int{25 << 20, 24 << 20} {
		file, old := h.path(fmt.Sprint(size)), bytes.Repeat([]byte{1}, size)
		h.must(os.WriteFile(file, old, 0o600))
		harness.Exits(h.T, exit, h.home, h.env, "image", "restore", whole, "--format", "qcow2", "--replace", "--target", loopDevice(h.T, file))
		if exit != 0 && !bytes.Equal(contentOf(h.T, file), old) {
			h.Error("it has written to a device that is too small")
		}
	}
}
