//go:build linux

package images

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/meshvault/meshvault/test/harness"
)

// disksInUse tries each writer on each name of storage that has a user.
func disksInUse(h *vmHost) {
	need(h.T, "mke2fs", "addpart")
	d := h.newDomain()
	small := h.path("small")
	h.must(os.WriteFile(small, bytes.Repeat([]byte{7}, 1<<20), 0o600))
	id := h.backup("", small).ID
	refused := func(user, behind string, names ...string) {
		h.Helper()
		before := contentOf(h.T, behind)
		for _, name := range names {
			for _, writer := range [][]string{
				{"image", "restore", id + ":" + small, "--format", "raw", "--target", name},
				{"image", "restore", id + ":" + small, "--format", "qcow2", "--target", name},
				{"dump", id, small, "--target", name},
				{"backup", "--qcow2", name},
			} {
				if r := harness.Run(h.T, h.home, h.env, writer...); r.Exit != 1 || !bytes.Contains(r.Stderr, []byte(user)) {
					h.Errorf("%q exits %d, and should name %s: %s", writer, r.Exit, user, r.Stderr)
				}
			}
		}
		if !bytes.Equal(contentOf(h.T, behind), before) {
			h.Errorf("%s has changed under %s", behind, user)
		}
	}
	volume := func(name string) string {
		h.img("create", "-f", "qcow2", h.path(name), "1M")
		h.must(os.Truncate(h.path(name), 4<<20))
		return h.path(name)
	}

	// libvirt gives the guest a /dev of its own.
	device := h.deviceOn(volume("guest"), "device")
	d.virsh("attach-disk", "web", device, "vda", "--config", "--sourcetype", "block", "--driver", "qemu", "--subdriver", "qcow2")
	d.virsh("start", "web", "--paused")
	refused("qemu-system", h.path("guest"), device, strings.Fields(string(tool(h.T, "losetup", "-n", "-O", "NAME", "-j", h.path("guest"))))[0], h.path("guest"))

	tool(h.T, "mke2fs", "-q", h.path("mounted"), "4M")
	h.must(errors.Join(os.Mkdir(h.path("mnt"), 0o700), os.Link(h.path("mounted"), h.path("link"))))
	loop := loopDevice(h.T, h.path("mounted"))
	h.must(syscall.Mount(loop, h.path("mnt"), "ext4", syscall.MS_RDONLY, ""))
	h.Cleanup(func() { _ = syscall.Unmount(h.path("mnt"), syscall.MNT_DETACH) })
	refused(h.path("mnt"), h.path("mounted"), h.path("mounted"), h.path("link"), loop)

	for _, name := range []string{"guest", "mounted"} {
		other, before := shortDir(h.T), contentOf(h.T, h.path(name))
		tool(h.T, "cp", small, filepath.Join(other, name))
		r := harness.Run(h.T, h.home, h.env, "restore", h.backup("", other).ID+":"+other, "--target", h.dir, "--overwrite", "always")
		if r.Exit == 0 || !bytes.Contains(r.Stderr, []byte("in use by")) || !bytes.Equal(contentOf(h.T, h.path(name)), before) {
			h.Errorf("a restore of files over %s exits %d: %s", name, r.Exit, r.Stderr)
		}
	}

	folder := shortDir(h.T)
	tool(h.T, "cp", small, folder)
	older := h.backup("", folder).ID
	tool(h.T, "cp", small, folder+"/newer")
	exportOf(h.T, "raw", folder+"/newer")
	if r := harness.Run(h.T, h.home, h.env, "restore", older+":"+folder, "--target", folder, "--delete"); !bytes.Contains(r.Stderr, []byte("in use by")) {
		h.Errorf("--delete exits %d: %s", r.Exit, r.Stderr)
	}
	contentOf(h.T, folder+"/newer")

	lower := loopDevice(h.T, volume("stacked"))
	refused(loopDevice(h.T, lower), h.path("stacked"), lower)

	whole := loopDevice(h.T, "--partscan", volume("parted"))
	partition := func(n int) string {
		tool(h.T, "addpart", whole, fmt.Sprint(n), fmt.Sprint(2048*n), "2048")
		number := strings.TrimSpace(string(contentOf(h.T, fmt.Sprintf("/sys/class/block/%sp%d/dev", filepath.Base(whole), n))))
		node := h.path(fmt.Sprint("partition", n))
		tool(h.T, "mknod", append([]string{node, "b"}, strings.Split(number, ":")...)...)
		return node
	}
	used, free := partition(1), partition(2)
	exportOf(h.T, "raw", used)
	refused("qemu-nbd", h.path("parted"), whole, h.path("parted"))
	harness.Exits(h.T, 0, h.home, h.env, "dump", id, small, "--target", free)
}

// restore restores a disk, and checks what QEMU then reads in the qcow2 image.
func (h *vmHost) restore(from, target string, want []byte, args ...string) {
	h.Helper()
	harness.Exits(h.T, 0, h.home, h.env, append([]string{"image", "restore", from, "--target", target}, args...)...)
	h.img("convert", "-f", "qcow2", target, h.path("restored"))
	if !bytes.Equal(contentOf(h.T, h.path("restored")), want) {
		h.Errorf("%s has other bytes", target)
	}
}

func qcow2OnADevice(h *vmHost) {
	d := h.newDisk("a", "qcow2")
	h.must(errors.Join(os.Truncate(d.file, 2*vmSize), os.WriteFile(h.path("blank"), bytes.Repeat([]byte{1}, 2*vmSize), 0o600)))
	device, before := loopDevice(h.T, d.file), contentOf(h.T, d.file)
	from := h.backup("it is a device", "--qcow2", device, "--as", "disk").ID + ":/disk"
	if !bytes.Equal(contentOf(h.T, d.file), before) {
		h.Error("the backup has written to the device")
	}
	tool(h.T, "qemu-io", "-f", "qcow2", "-c", "write 0 1M", device)
	if said := harness.Exits(h.T, 1, h.home, h.env, "image", "restore", from, "--target", device).Stderr; !bytes.Contains(said, []byte("--format qcow2")) {
		h.Errorf("it said %q", said)
	}
	h.restore(from, device, d.want, "--format", "qcow2")
	h.restore(from, loopDevice(h.T, h.path("blank")), d.want, "--format", "qcow2")
}

func restoreAfterACrash(h *vmHost) {
	d := h.newDisk("a", "qcow2")
	for _, size := range []int{2 * vmSize, vmSize} {
		from := h.backup("no bitmap", "--qcow2", d.file, "--as", "disk").ID + ":/disk"
		h.img("resize", d.file, fmt.Sprint(size))
		uri, crash := exportOf(h.T, "qcow2", d.file)
		scribble(h.T, uri)
		crash()
		h.restore(from, d.file, d.want)
	}
}
