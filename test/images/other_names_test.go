//go:build linux

package images

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"strings"

	"github.com/meshvault/meshvault/internal/nbd"
	"github.com/meshvault/meshvault/test/harness"
)

func renamedQEMU(h *vmHost) {
	need(h.T, "qemu-system-x86_64")
	folder, monitor := shortDir(h.T), h.path("qmp")
	h.must(os.WriteFile(folder+"/disk", bytes.Repeat([]byte{7}, 1<<20), 0o600))
	id := h.backup("", folder).ID
	h.must(os.WriteFile(folder+"/disk", bytes.Repeat([]byte{8}, 2<<20), 0o600))
	daemon(h.T, monitor, exec.Command("qemu-system-x86_64", "-name", "web,process=vm-web", "-M", "none", "-nodefaults", "-display", "none",
		"-drive", "if=none,id=vda,format=raw,file="+folder+"/disk", "-qmp", "unix:"+monitor+",server=on,wait=off"))
	h.backup("no bitmap", "--qemu", monitor, "--scratch", h.dir) // QEMU has now opened the disk.
	restore := []string{"restore", id + ":" + folder, "--target", folder, "--overwrite", "always"}
	h.refuses("vm-web", restore...)

	if os.Getuid() != 0 {
		h.Skip("a container needs root")
	}
	h.refusesInAContainer(restore...)
}

func (h *vmHost) refusesInAContainer(args ...string) {
	h.Helper()
	plain := h.home.Command(h.env, args...)
	contained := exec.Command("unshare", append([]string{"--pid", "--fork", "--mount-proc", plain.Path}, plain.Args[1:]...)...)
	contained.Env = plain.Env
	if said, err := contained.CombinedOutput(); err == nil || !bytes.Contains(said, []byte("in use by")) {
		h.Errorf("in a container, %q said %q: %v", args, said, err)
	}
}

// On btrfs, /proc/locks and stat give different devices. Both subvolumes have a file with the same inode.
func guestOutsideTheContainer(h *vmHost) {
	need(h.T, "mkfs.btrfs")
	h.must(os.WriteFile(h.path("fs"), nil, 0o600))
	h.must(os.Truncate(h.path("fs"), 128<<20))
	tool(h.T, "mkfs.btrfs", "-q", h.path("fs"))
	tool(h.T, "mount", "--mkdir", loopDevice(h.T, h.path("fs")), h.path("m"))
	h.Cleanup(func() { h.must(exec.Command("umount", "--lazy", h.path("m")).Run()) })
	used, idle := h.path("m/used"), h.path("m/idle")
	tool(h.T, "btrfs", "subvolume", "create", used)
	h.must(os.WriteFile(used+"/disk", bytes.Repeat([]byte{7}, 1<<20), 0o600))
	id := h.backup("", used).ID
	h.must(os.WriteFile(used+"/disk", bytes.Repeat([]byte{8}, 2<<20), 0o600))
	tool(h.T, "btrfs", "subvolume", "snapshot", used, idle)
	daemon(h.T, h.path("live"), exec.Command("qemu-nbd", "--persistent", "-f", "raw", "--socket", h.path("live"), used+"/disk"))
	tool(h.T, "qemu-io", "-f", "raw", "-c", "read 0 512", nbd.SocketURI(h.path("live"), "")) // QEMU has now opened the disk.

	h.refusesInAContainer("restore", id+":"+used, "--target", used, "--overwrite", "always")
	h.refusesInAContainer("dump", id+":"+used+"/disk", "--target", used+"/disk")
	h.refusesInAContainer("image", "restore", id+":"+used+"/disk", "--target", used+"/disk")
	harness.Exits(h.T, 0, h.home, h.env, "restore", id+":"+used, "--target", idle, "--overwrite", "always")
}

// btrfs gives its mounts made-up device numbers. A mount that has been detached stands for one in another namespace.
func mountedDataFile(h *vmHost) {
	need(h.T, "mkfs.btrfs")
	h.img("create", "-f", "raw", h.path("lun"), "128M")
	device, image := loopDevice(h.T, h.path("lun")), h.path("a.qcow2")
	h.img("create", "-f", "qcow2", "-o", "data_file_raw=on,data_file="+device, image, "128M")
	tool(h.T, "mkfs.btrfs", "-q", device)
	from := h.backup("", "--qcow2", image, "--as", "disk").ID + ":/disk"
	tool(h.T, "mount", "--mkdir", device, h.path("m"))
	h.Cleanup(func() { _ = exec.Command("umount", "--lazy", h.path("m")).Run() })
	h.fails("mounted at "+h.path("m"), "--qcow2", image)
	h.refuses("mounted at "+h.path("m"), "image", "restore", from, "--target", image, "--replace")

	open, err := os.Open(h.path("m"))
	h.must(err)
	defer open.Close()
	tool(h.T, "umount", "--lazy", h.path("m"))
	h.refuses("mounted or otherwise in use", "image", "restore", from, "--target", image, "--replace")
}

func imageWithADataFile(h *vmHost) {
	image, data := h.path("a.qcow2"), h.path("a.data")
	h.img("create", "-f", "qcow2", "-o", "data_file_raw=on,data_file="+data, image, "16M")
	tool(h.T, "qemu-io", "-f", "qcow2", "-c", "write 0 16M", image)
	from := h.backup("", "--qcow2", image, "--as", "disk").ID + ":/disk"

	h.must(os.Truncate(data, 4<<20))
	h.fails("a.data has lost its end", "--qcow2", image)

	h.must(os.Truncate(data, 16<<20))
	loop := loopDevice(h.T, data)
	h.refuses(loop, "image", "restore", from, "--target", image)
	h.fails(loop, "--qcow2", image)
}

func guestThatWritesAHeader(h *vmHost) {
	guest, image := h.path("guest"), h.path("web.img")
	h.img("create", "-f", "qcow2", guest, "4M")
	h.must(os.Truncate(guest, 4<<20))
	h.img("convert", "-f", "raw", "-O", "qcow2", guest, image)
	from := h.backup("", "--qcow2", image, "--as", "disk").ID + ":/disk"
	h.refuses("--format qcow2", "image", "restore", from, "--target", image)
	h.restore(from, image, contentOf(h.T, guest), "--format", "qcow2")

	h.must(os.WriteFile(image, []byte("LUKS\xba\xbe\x00\x01"), 0o600))
	h.refuses("a LUKS image", "image", "restore", from, "--target", image)
}

func imageThatHasLostItsBitmaps(h *vmHost) {
	d := h.newDisk("a", "qcow2")
	from := h.backup("", "--qcow2", d.file, "--as", "disk").ID + ":/disk"
	h.img("bitmap", "--add", d.file, "at the end")
	h.must(os.Truncate(d.file, 10<<20))
	h.restore(from, d.file, d.want)
	h.holds(h.backup("", "--qcow2", d.file, "--as", "disk"), "/disk", d.want)
}

const otherDomain = `<domain type="qemu"><name>other</name><memory unit="MiB">32</memory><os><type arch="x86_64">hvm</type></os><devices>%s</devices></domain>`

func diskThatTwoDomainsShare(h *vmHost) {
	d := h.newDomain("qcow2", "raw")
	d.redefine("vdb", "<shareable/>")
	h.must(os.Chmod(d.disks[1].file, 0o666))
	disk := fmt.Sprintf(`<disk type="file"><driver name="qemu" type="raw"/><source file=%q/><target dev="vda"/><shareable/></disk>`, d.disks[1].file)
	h.must(os.WriteFile(h.path("other.xml"), fmt.Appendf(nil, otherDomain, disk), 0o600))
	d.virsh("create", h.path("other.xml"))
	h.holds(h.partial("not saved: /vdb.raw", d.flags...), "/vda.raw", d.disks[0].want)
	d.virsh("start", "web")
	h.holds(h.partial("not saved: /vdb.raw", d.flags...), "/vda.raw", d.disks[0].want)
	d.virsh("destroy", "other")
	h.holds(h.backup("shared", d.flags...), "/vdb.raw", d.disks[1].want)
}

func overlayInUse(h *vmHost) {
	folder := shortDir(h.T)
	h.must(os.WriteFile(folder+"/disk", bytes.Repeat([]byte{7}, 1<<20), 0o600))
	id := h.backup("", folder).ID
	saveDisk(h.T, h.home, h.env, folder+"/disk").serve(h.T, h.path("socket"), "--overlay", folder+"/overlay")
	h.refuses("in use by", "restore", id+":"+folder, "--target", folder, "--delete")
	contentOf(h.T, folder+"/overlay")
}

func diskFromTheCommandLine(h *vmHost) {
	d, extra := h.newDomain("qcow2"), h.newDisk("extra", "qcow2")
	plain := d.virsh("dumpxml", "web")
	define := func(options string) {
		added := fmt.Sprintf(`<commandline xmlns="http://libvirt.org/schemas/domain/qemu/1.0">
			<arg value="-drive"/><arg value="if=none,format=qcow2,file=%s%s"/></commandline></domain>`, extra.file, options)
		h.must(os.WriteFile(h.path("web.xml"), []byte(strings.Replace(plain, "</domain>", added, 1)), 0o600))
		d.virsh("define", h.path("web.xml"))
	}
	define(",readonly=on")
	h.backup("", d.flags...)
	define("")
	h.holds(h.partial("<qemu:commandline>", d.flags...), "/vda.raw", d.disks[0].want)
}

func restoreOfAnImageIsRepeated(h *vmHost) {
	d, target := h.newDisk("a", "qcow2"), h.path("copy")
	from := h.backup("", d.file).ID + ":" + d.file
	h.must(os.WriteFile(target, contentOf(h.T, d.file)[:1<<20], 0o600))
	harness.Exits(h.T, 0, h.home, h.env, "image", "restore", from, "--target", target)
	sameRawDisks(h.T, d.file, target)
}

func imageCutWithinACluster(h *vmHost) {
	image := h.path("a.qcow2")
	h.img("create", "-f", "qcow2", image, "64M")
	tool(h.T, "qemu-io", "-f", "qcow2", "-c", "write 60M 4k", image)
	whole := contentOf(h.T, image) // It ends with a table and a cluster of data.
	n := h.backup("", "--qcow2", image, "--as", "disk")
	for _, lost := range []int{32 << 10, 124 << 10} {
		h.must(os.WriteFile(image, whole[:len(whole)-lost], 0o600))
		h.fails("has lost its end", "--qcow2", image)
		h.restore(n.ID+":/disk", image, h.saved(n, "/disk"))
		h.backup("", "--qcow2", image)
	}

	h.must(os.WriteFile(image, whole, 0o600))
	h.img("resize", image, "2G") // That moves the L1 table to the end.
	h.must(os.Truncate(image, int64(len(whole))))
	h.fails("has lost its end", "--qcow2", image)
	h.restore(n.ID+":/disk", image, h.saved(n, "/disk"))
	h.backup("", "--qcow2", image)

	h.img("create", "-f", "qcow2", image, "2G") // It ends with its L1 table.
	h.backup("", "--qcow2", image)
}

func deviceThatTwoDomainsShare(h *vmHost) {
	d := h.newDomain("qcow2")
	disk := fmt.Sprintf(`<disk type="block"><driver name="qemu" type="raw"/><source dev=%q/><target dev="vdb"/><shareable/></disk>`,
		h.deviceOn(h.newDisk("shared", "raw").file, "device"))
	h.must(os.WriteFile(h.path("disk.xml"), []byte(disk), 0o600))
	h.must(os.WriteFile(h.path("other.xml"), fmt.Appendf(nil, otherDomain, disk), 0o600))
	d.virsh("attach-device", "web", h.path("disk.xml"), "--config")
	d.virsh("create", h.path("other.xml"))
	d.virsh("start", "web")
	h.holds(h.partial("not saved: /vdb.raw", d.flags...), "/vda.raw", d.disks[0].want)
}
