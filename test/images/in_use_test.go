//go:build linux

package images

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	fusefs "github.com/hanwen/go-fuse/v2/fs"

	"github.com/meshvault/meshvault/internal/sample"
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
				{"image", "restore", id + ":" + small, "--format", "raw", "--replace", "--target", name},
				{"image", "restore", id + ":" + small, "--format", "qcow2", "--replace", "--target", name},
				{"dump", id, small, "--replace", "--target", name},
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
	from := h.backup("", "--qcow2", device, "--as", "disk").ID + ":/disk"
	if !bytes.Equal(contentOf(h.T, d.file), before) {
		h.Error("the backup has written to the device")
	}
	tool(h.T, "qemu-io", "-f", "qcow2", "-c", "write 0 1M", device)
	if said := harness.Exits(h.T, 1, h.home, h.env, "image", "restore", from, "--target", device).Stderr; !bytes.Contains(said, []byte("--format qcow2")) {
		h.Errorf("it said %q", said)
	}
	h.restore(from, device, d.want, "--format", "qcow2", "--replace")
	h.restore(from, loopDevice(h.T, h.path("blank")), d.want, "--format", "qcow2", "--replace")
}

func restoreAfterACrash(h *vmHost) {
	d := h.newDisk("a", "qcow2")
	for _, size := range []int{2 * vmSize, vmSize} {
		from := h.backup("", "--qcow2", d.file, "--as", "disk").ID + ":/disk"
		h.img("resize", d.file, fmt.Sprint(size))
		h.img("bitmap", "--add", d.file, fmt.Sprint("meshvault_", size)) // as libvirt leaves it
		uri, crash := exportOf(h.T, "qcow2", d.file)
		scribble(h.T, uri)
		crash()
		h.restore(from, d.file, d.want)
	}
}

// A QEMU that takes no locks shows, in another container, only to the kernel.
func guestWithoutLocks(h *vmHost) {
	if os.Getuid() != 0 {
		h.Skip("a container needs root")
	}
	folder := shortDir(h.T)
	disk, live := folder+"/disk", bytes.Repeat([]byte{8}, 4096)
	h.must(os.WriteFile(disk, bytes.Repeat([]byte{7}, 4096), 0o600))
	id := h.backup("", folder).ID
	h.must(os.WriteFile(disk, live, 0o600))
	v := h.startMachine(h.newDisk("a", "qcow2"), "", "-drive", "if=virtio,format=raw,file.locking=off,file="+disk)
	writers := [][]string{
		{"restore", id + ":" + folder, "--target", folder, "--overwrite", "always"},
		{"dump", id, disk, "--target", disk, "--replace"},
		{"image", "restore", id + ":" + disk, "--target", disk, "--replace"},
	}
	for _, writer := range writers {
		h.refusesInAContainer(writer...)
		h.refuses("qemu-system", writer...)
	}
	if v.quit(); !bytes.Equal(contentOf(h.T, disk), live) {
		h.Error("the guest has lost its disk")
	}
	for _, writer := range writers {
		harness.Exits(h.T, 0, h.home, h.env, writer...)
	}
}

// FUSE stands for a file server: the kernel can't know who else has its files open.
func targetWithoutProof(h *vmHost) {
	need(h.T, "fusermount3")
	server := h.path("server")
	h.must(errors.Join(os.Mkdir(server, 0o700), os.Mkdir(h.path("share"), 0o700)))
	root, err := fusefs.NewLoopbackRoot(server)
	h.must(err)
	if _, err := fusefs.Mount(h.path("share"), root, nil); err != nil {
		h.Skip("it needs FUSE:", err)
	}
	h.Cleanup(func() { _ = exec.Command("fusermount3", "-uz", h.path("share")).Run() })

	folder, want := shortDir(h.T), sample.Noise(1, 1<<20)
	h.must(os.WriteFile(folder+"/disk", want, 0o600))
	id := h.backup("", folder).ID
	from := id + ":" + folder + "/disk"
	for i, c := range []struct {
		kind   string
		writer []string
	}{
		{"share", []string{"dump", from}}, {"share", []string{"image", "restore", from}},
		{"device", []string{"dump", from}}, {"device", []string{"image", "restore", from}}, {"export", []string{"image", "restore", from}},
	} {
		for _, last := range []byte{0, 1} {
			name, old := fmt.Sprint(i, last), append(make([]byte, len(want)-1), last)
			behind, target := filepath.Join(server, name), filepath.Join(h.path("share"), name)
			h.must(os.WriteFile(behind, old, 0o600))
			switch c.kind {
			case "device":
				target = loopDevice(h.T, behind)
			case "export":
				target, _ = exportOf(h.T, "raw", behind)
			}
			writer := slices.Concat(c.writer, []string{"--target", target})
			if last != 0 {
				if h.refuses("give --replace", writer...); !bytes.Equal(contentOf(h.T, behind), old) {
					h.Errorf("%q has written", writer)
				}
				writer = append(writer, "--replace")
			}
			if harness.Exits(h.T, 0, h.home, h.env, writer...); !bytes.Equal(contentOf(h.T, behind), want) {
				h.Errorf("%q has left other bytes", writer)
			}
		}
	}

	image := h.path("share/a.qcow2")
	h.restore(from, image, want)
	h.refuses("give --replace", "image", "restore", from, "--target", image)
	h.restore(from, image, want, "--replace")

	h.must(os.WriteFile(server+"/disk", make([]byte, 1<<20), 0o600))
	exportOf(h.T, "raw", h.path("share/disk"))
	h.refuses("qemu-nbd", "image", "restore", from, "--target", h.path("share/disk"), "--replace")
	h.refuses("qemu-nbd", "dump", from, "--target", h.path("share/disk"), "--replace")
	h.refuses("qemu-nbd", "restore", id+":"+folder, "--target", h.path("share"), "--overwrite", "always")
}
