//go:build linux

package images

import (
	"fmt"
	"os"
	"os/exec"
	"strings"

	"github.com/meshvault/meshvault/internal/sample"
)

// touch changes one sector, outside the first parts that backups verify.
func (d *vmDisk) touch() { d.write(guestWrite{at: 5 << 20, data: sample.Noise(d.rng.Uint64(), 512)}) }

// overlay returns an empty image that is backed by d, and shares what a guest should read in it.
func (d *vmDisk) overlay(name string) *vmDisk {
	top := &vmDisk{d.vmHost, d.path(name + ".qcow2"), "qcow2", d.want}
	d.img("create", "-f", "qcow2", "-F", d.format, "-b", d.file, top.file)
	return top
}

func (d *vmDisk) stoppedNight(read bool) {
	d.Helper()
	d.holds(d.stoppedBackup(read, "--qcow2", d.file, "--as", "disk"), "/disk", d.want)
}

func changesBelowTheImage(h *vmHost) {
	template := h.newDisk("template", "raw")
	top := template.overlay("middle").overlay("top")
	top.stoppedNight(reads)
	top.stoppedNight(skips)
	template.touch()
	top.stoppedNight(reads)
	top.stoppedNight(skips)

	other := template.overlay("other")
	other.touch()
	h.img("rebase", "-u", "-F", "qcow2", "-b", other.file, top.file)
	top.stoppedNight(reads)

	// Such a data file is there for other programs to use.
	wrapper, data := &vmDisk{h, h.path("wrapper.qcow2"), "qcow2", top.want}, &vmDisk{h, h.path("data"), "raw", top.want}
	h.img("convert", "-O", "qcow2", "-o", "data_file_raw=on,data_file="+data.file, top.file, wrapper.file)
	wrapper.stoppedNight(reads)
	wrapper.stoppedNight(skips)
	data.touch()
	wrapper.stoppedNight(reads)
}

// boot starts a machine with the drives NAME.qcow2, which it knows only by relative names.
func (h *vmHost) boot(drives ...string) *vm {
	v := &vm{vmHost: h, flags: []string{"--qemu", h.path("qmp"), "--scratch", h.dir}}
	cmd := exec.Command("qemu-system-x86_64", "-S", "-display", "none", "-nodefaults", "-qmp", "unix:qmp,server=on,wait=off", "-qmp", "unix:own,server=on,wait=off")
	for _, name := range drives {
		cmd.Args = append(cmd.Args, "-drive", fmt.Sprintf("if=virtio,id=%s,format=qcow2,file=%[1]s.qcow2", name))
	}
	cmd.Dir = h.dir
	v.qemu = daemon(h.T, h.path("own"), cmd)
	v.do("query-status", "")
	return v
}

func runningMachinesTemplate(h *vmHost) {
	template := h.newDisk("template", "qcow2")
	h.img("create", "-f", "qcow2", "-F", "qcow2", "-b", "template.qcow2", h.path("top.qcow2"))
	v := h.boot("top")
	h.backup("no bitmap", v.flags...)
	h.backup("", v.flags...)
	template.touchPastQEMU()
	h.holds(h.backup("backing file", v.flags...), "/top.raw", template.want)
}

func bitmapLastsForOneRun(h *vmHost) {
	d := h.newDisk("a", "qcow2")
	for range 2 {
		v := h.startMachine(d, "")
		v.savesVDA("no bitmap from this run")
		v.guestWrites()
		v.savesVDA("")

		// No bitmap marks what going back to an internal snapshot changes, so Meshvault relies on QEMU to refuse that.
		v.do("human-monitor-command", `"command-line": "savevm before"`)
		if reply := v.monitor("human-monitor-command", `"command-line": "loadvm before"`); !strings.Contains(reply, "dirty bitmaps") {
			h.Errorf("QEMU went back to a snapshot behind the bitmap's back: %s", reply)
		}
		v.do("human-monitor-command", `"command-line": "delvm before"`)
		if v.quit(); strings.Contains(string(h.img("info", d.file)), "meshvault") {
			h.Error("a bitmap is left in the image")
		}
		d.touchPastQEMU()
	}
}

// One disk is left out for a night, and so has the bitmap of an earlier snapshot.
func disksWithDifferentBases(h *vmHost) {
	a, b, c := h.newDisk("a", "qcow2"), h.newDisk("b", "qcow2"), h.newDisk("c", "qcow2")
	v := h.boot("a", "b", "c")
	h.backup("no bitmap", v.flags...)
	h.backup("", append(v.flags, "--qemu-disk", "b,c")...)
	last := h.backup("other disks", v.flags...)
	if strings.Count(last.said, wholeDisk) != 1 {
		h.Errorf("it said %q", last.said)
	}
	for path, d := range map[string]*vmDisk{"/a.raw": a, "/b.raw": b, "/c.raw": c} {
		h.holds(last, path, d.want)
	}
}

func shrunkAndGrownAgain(h *vmHost) {
	const end = 28<<20 - cluster // of the data that is left
	d := h.newDisk("shrunk", "qcow2")
	v := h.startMachine(d, "")
	v.savesVDA("no bitmap")
	for _, size := range []int{end, vmSize} {
		v.do("block_resize", `"node-name": "data", "size": %d`, size)
	}
	clear(d.want[end:])
	v.savesVDA("misses a change")
}

// One byte changes behind the guest's back, and each backup builds on the one before with no cache.
func changeThatOnlyAVerificationFinds(h *vmHost) {
	d := h.newDisk("verified", "qcow2")
	v := h.startMachine(d, "")
	v.savesVDA("no bitmap")
	d.touchPastQEMU()
	for range 20 * 30 / 32 { // The byte is 20 MiB into a disk of 32.
		h.must(os.RemoveAll(h.path("cache")))
		if n := h.backup("", v.flags...); n.WrongBitmap || n.Read > vmSize/30+1<<20 {
			h.Fatalf("it has read %d bytes, and said %q", n.Read, n.said)
		}
	}
	n := h.backup("misses a change", v.flags...)
	if h.holds(n, "/vda.raw", d.want); !n.WrongBitmap {
		h.Error("there is no finding")
	}
}
