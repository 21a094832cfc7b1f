//go:build linux

package images

import (
	"fmt"
	"os/exec"
	"syscall"
)

func rawDataFileUnderLibvirt(h *vmHost) {
	d := h.newDomain("qcow2")
	disk := d.disks[0]
	data := &vmDisk{h, h.path("data"), "raw", disk.want}
	h.img("convert", "-O", "qcow2", "-o", "data_file_raw=on,data_file="+data.file, disk.file, h.path("wrapper"))
	tool(h.T, "mv", h.path("wrapper"), disk.file)
	tool(h.T, "chmod", "a+rw", data.file)
	for range 2 {
		data.touch()
		d.virsh("start", "web")
		d.night("raw data file", 0)
		d.virsh("destroy", "web", "--graceful")
	}
}

// startSharing runs a QEMU with a disk of its own, and one that it shares as vdb.
func (h *vmHost) startSharing(name string, shared *vmDisk) *vm {
	return h.startMachine(h.newDisk(name, "qcow2"), "", "-blockdev", "driver=raw,node-name=both,file.driver=file,file.filename="+shared.file,
		"-device", "virtio-blk-pci,drive=both,id=vdb,share-rw=on")
}

func diskThatTwoGuestsShare(h *vmHost) {
	shared := h.newDisk("shared", "raw")
	v := h.startSharing("a", shared)
	h.backup("no bitmap", v.flags...)
	other := h.startSharing("b", shared)
	other.do("human-monitor-command", `"command-line": "qemu-io -d /machine/peripheral/vdb/virtio-backend \"write -z 1M 512\""`)
	clear(shared.want[1<<20:][:512])
	h.holds(h.partial("not saved: /vdb.raw", v.flags...), "/vda.raw", v.disks[0].want)
	other.quit()
	h.holds(h.backup("it is shared", v.flags...), "/vdb.raw", shared.want)
}

// -daemonize leaves the folder that relative names start from, and -snapshot deletes its overlay.
func filesThatQEMUNamesOddly(h *vmHost) {
	template := h.newDisk("template", "qcow2")
	for _, option := range []string{"daemonize", "snapshot"} {
		h.img("create", "-f", "qcow2", "-F", "qcow2", "-b", "template.qcow2", h.path(option))
		monitor, pid := h.path(option+".qmp"), 0
		cmd := exec.Command("qemu-system-x86_64", "-S", "-display", "none", "-nodefaults", "-qmp", "unix:"+monitor+",server=on,wait=off",
			"-drive", "if=virtio,id=vda,format=qcow2,file="+option, "-pidfile", h.path(option+".pid"), "-daemonize", "-"+option)
		cmd.Dir = h.dir
		h.must(cmd.Run())
		_, err := fmt.Sscan(string(contentOf(h.T, h.path(option+".pid"))), &pid)
		h.must(err)
		h.Cleanup(func() { _ = syscall.Kill(pid, syscall.SIGKILL) })
		for _, why := range []string{"no bitmap", "", "a backing file has changed"} {
			h.holds(h.backup(why, "--qemu", monitor, "--scratch", h.dir, "--dataset", option), "/vda.raw", template.want)
			if why == "" {
				tool(h.T, "touch", template.file)
			}
		}
	}
}

func transientDisk(h *vmHost) {
	d := h.newDomain("qcow2", "qcow2")
	d.redefine("vdb", "<transient/>")
	d.virsh("start", "web")
	d.day()
	h.holds(h.partial("not saved: /vdb.raw", d.flags...), "/vda.raw", d.disks[0].want)
}
