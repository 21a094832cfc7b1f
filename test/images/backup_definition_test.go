//go:build linux

package images

import (
	"bytes"
	"fmt"
	"os"

	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/test/harness"
)

// guestReads checks a disk of the running domain by a copy that libvirt makes.
func (d *domain) guestReads(target string, want []byte) {
	d.Helper()
	d.virsh("blockcopy", "web", target, d.path("seen"), "--format", "raw", "--transient-job", "--wait", "--finish")
	if !bytes.Equal(contentOf(d.T, d.path("seen")), want) {
		d.Errorf("the guest reads other bytes in %s", target)
	}
	d.must(os.Remove(d.path("seen")))
}

// bringBack follows docs/images.md.
func (d *domain) bringBack(n nightly) {
	d.Helper()
	d.virsh("undefine", "web", "--checkpoints-metadata")
	for i, disk := range d.disks {
		d.restore(fmt.Sprintf("%s:/vd%c.raw", n.ID, 'a'+i), disk.file, disk.want)
	}
	d.must(os.WriteFile(d.path("web.xml"), d.saved(n, "/domain.xml"), 0o600))
	d.virsh("define", d.path("web.xml"))
	d.virsh("start", "web")
	for i, disk := range d.disks {
		d.guestReads(fmt.Sprintf("vd%c", 'a'+i), disk.want)
	}
}

// The header of the active image names no backing file.
func chainOfTheDefinition(h *vmHost) {
	d := h.newDomain("qcow2")
	base, top := *d.disks[0], d.disks[0]
	top.file = h.path("top.qcow2")
	h.img("create", "-f", "qcow2", top.file, fmt.Sprint(vmSize))
	d.virsh("start", "web")
	d.virsh("snapshot-create-as", "web", "--disk-only", "--no-metadata", "--reuse-external", "--diskspec", "vda,file="+top.file)
	d.guestWrite(0, 1<<20, 1<<20, 0)
	d.virsh("destroy", "web", "--graceful")
	d.stoppedNight(reads)
	d.stoppedNight(skips)
	base.touch()
	n := d.stoppedNight(reads)

	// The image is lost, and the definition still has its chain.
	h.must(os.Remove(top.file))
	h.restore(n.ID+":/vda.raw", top.file, top.want)
	d.virsh("start", "web")
	d.guestReads("vda", top.want)
}

func domainComesBackWithItsDisks(h *vmHost) {
	d := h.newDomain("qcow2")
	base := d.disks[0].file
	d.disks[0].file, d.disks = h.path("top.qcow2"), append(d.disks, h.newDisk("vdb", "qcow2"))
	d.virsh("start", "web")
	d.virsh("snapshot-create-as", "web", "--disk-only", "--no-metadata", "--diskspec", "vda,file="+d.disks[0].file)
	d.virsh("attach-disk", "web", d.disks[1].file, "vdb", "--subdriver", "qcow2")
	d.virsh("attach-disk", "web", h.path("not yet there"), "vdc", "--config", "--sourcetype", "file")
	d.guestWrite(0, 1<<20, 1<<20, 0)
	d.night("no bitmap", 2)
	d.day()
	n := d.night("", 2)
	for _, lost := range [][]string{nil, {base, d.disks[0].file, d.disks[1].file}} {
		d.virsh("destroy", "web", "--graceful")
		for _, file := range lost {
			h.must(os.Remove(file))
		}
		d.bringBack(n)
	}
}

func stoppedDomainHasOtherStorage(h *vmHost) {
	d := h.newDomain()
	d.disks = append(d.disks, h.newDisk("vda", "qcow2"))
	attach := func(device string) {
		h.must(os.WriteFile(h.path("device.xml"), []byte(device), 0o600))
		d.virsh("attach-device", "web", h.path("device.xml"), "--config")
	}
	d.virsh("pool-create-as", "images", "dir", "--target", h.dir)
	attach(`<disk type="volume"><driver name="qemu" type="qcow2"/><source pool="images" volume="vda.qcow2"/><target dev="vda"/></disk>`)
	d.stoppedNight(reads)
	attach(`<hostdev mode="subsystem" type="scsi"><source><adapter name="scsi_host99"/><address bus="0" target="0" unit="0"/></source></hostdev>`)
	h.backup("", append(d.flags, "--qemu-disk", "vda")...)
	h.partial("not saved: /hostdev0.raw", d.flags...)
}

// The slice holds a qcow2 image, whose disk is larger than the slice. Then the image's header is wiped.
func thinImageInASlice(h *vmHost) {
	const size = 1 << 20
	d := h.newDomain()
	h.img("create", "-f", "qcow2", h.path("thin"), "4M")
	var disks []string
	for i := range 2 {
		whole := sample.Noise(1, 8<<20)
		clear(whole[i*size:][:size])
		copy(whole[i*size:], contentOf(h.T, h.path("thin")))
		disks = append(disks, h.path(target(i)))
		h.must(os.WriteFile(disks[i], whole, 0o600))
		h.must(os.WriteFile(h.path("disk.xml"), fmt.Appendf(nil, `<disk type="file"><driver name="qemu" type="qcow2"/><source file=%q>
			<slices><slice type="storage" offset="%d" size="%d"/></slices></source><backingStore/><target dev=%q/></disk>`, disks[i], i*size, size, target(i)), 0o600))
		d.virsh("attach-device", "web", h.path("disk.xml"), "--config")
	}
	d.virsh("start", "web")
	n := h.backup("reading", d.flags...)
	d.virsh("destroy", "web", "--graceful")
	for i, file := range disks {
		from, wiped := n.ID+":/"+target(i)+".raw", contentOf(h.T, file)
		clear(wiped[i*size:][:size])
		h.must(os.WriteFile(file, wiped, 0o600))
		device := loopDevice(h.T, file)
		h.refuses("nothing was written", "dump", from, "--replace", "--target", device)
		h.refuses("larger than its slice", "image", "restore", from, "--replace", "--target", device)
		h.must(os.WriteFile(file+"2", wiped, 0o600))
		h.refuses("larger than its slice", "image", "restore", from, "--target", file+"2")
		if !bytes.Equal(contentOf(h.T, device), wiped) || !bytes.Equal(contentOf(h.T, file+"2"), wiped) {
			h.Error("the bytes beside the slice have changed")
		}
		h.restore(from, file+".qcow2", make([]byte, 4<<20))
		harness.Exits(h.T, 0, h.home, h.env, "image", "restore", from, "--target", file+"2", "--offset", "0")
		if !bytes.HasPrefix(contentOf(h.T, file+"2"), make([]byte, 4<<20)) {
			h.Error("with --offset 0, the file has other bytes")
		}
	}
}

// The guest's disk is the middle of a device, or of a file.
func slicedDevice(h *vmHost) {
	const offset, size = 1 << 20, 4 << 20
	d, whole := h.newDomain(), sample.Noise(1, 6<<20)
	h.must(os.WriteFile(h.path("lun"), whole, 0o600))
	device, want := h.deviceOn(h.path("lun"), "device"), whole[offset:][:size]
	disk := fmt.Sprintf(`<disk type="block"><driver name="qemu" type="raw"/><source dev=%q><slices><slice type="storage" offset="%d" size="%d"/></slices></source>
		<target dev="vda"/></disk>`, device, offset, size)
	h.must(os.WriteFile(h.path("disk.xml"), []byte(disk), 0o600))
	d.virsh("attach-device", "web", h.path("disk.xml"), "--config")
	d.virsh("start", "web")
	n := h.backup("only in qcow2", d.flags...)
	d.guestIO(0, "write -P 7 0 2M")
	d.virsh("destroy", "web", "--graceful")
	h.must(os.WriteFile(h.path("copy"), contentOf(h.T, device), 0o600))

	restore := []string{"image", "restore", n.ID + ":/vda.raw", "--replace", "--target"}
	h.refuses("began at byte 1048576", "dump", n.ID, "/vda.raw", "--replace", "--target", device)
	h.refuses("qemu-nbd", append(restore, device, "--format", "qcow2")...)
	for target, want := range map[string][]byte{device: whole, h.path("copy"): whole, h.path("plain"): want} {
		for range 2 {
			if harness.Exits(h.T, 0, h.home, h.env, append(restore, target)...); !bytes.Equal(contentOf(h.T, target), want) {
				h.Errorf("%s has other bytes", target)
			}
		}
	}
	h.must(os.WriteFile(h.path("web.xml"), h.saved(n, "/domain.xml"), 0o600))
	d.virsh("define", h.path("web.xml"))
	d.virsh("start", "web")
	d.guestReads("vda", want)

	h.must(os.WriteFile(h.path("exact"), make([]byte, size), 0o600))
	exact := loopDevice(h.T, h.path("exact"))
	h.refuses("--offset 0", append(restore, exact)...)
	if harness.Exits(h.T, 0, h.home, h.env, append(restore, exact, "--offset", "0")...); !bytes.Equal(contentOf(h.T, exact), want) {
		h.Error("with --offset 0, the device has other bytes")
	}
}
