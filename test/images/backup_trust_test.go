//go:build linux

package images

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
	other.quit()
	h.holds(h.backup("it is shared", v.flags...), "/vdb.raw", shared.want)
}
