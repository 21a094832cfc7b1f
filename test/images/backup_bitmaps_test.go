//go:build linux

package images

import (
	"fmt"
	"os/exec"
	"strings"
	"syscall"

	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/test/harness"
)

// touch changes too little for a random sample to find.
func (d *vmDisk) touch() { d.write(guestWrite{at: 5 << 20, data: sample.Noise(d.rng.Uint64(), 512)}) }

// overlay returns an empty image that is backed by d, and shares what a guest should read in it.
func (d *vmDisk) overlay(name string) *vmDisk {
	top := &vmDisk{d.vmHost, d.path(name + ".qcow2"), "qcow2", d.want}
	d.img("create", "-f", "qcow2", "-F", d.format, "-b", d.file, top.file)
	return top
}

func (d *vmDisk) stoppedNight(why string) {
	d.Helper()
	d.holds(d.backup(why, "--qcow2", d.file, "--as", "disk"), "/disk", d.want)
}

func changesBelowTheImage(h *vmHost) {
	template := h.newDisk("template", "raw")
	top := template.overlay("middle").overlay("top")
	top.stoppedNight("no bitmap")
	top.stoppedNight("")
	template.touch()
	top.stoppedNight("backing file")
	top.stoppedNight("")

	other := template.overlay("other")
	other.touch()
	h.img("rebase", "-u", "-F", "qcow2", "-b", other.file, top.file)
	top.stoppedNight("backing file")

	// Such a data file is there for other programs to use.
	wrapper, data := &vmDisk{h, h.path("wrapper.qcow2"), "qcow2", top.want}, &vmDisk{h, h.path("data"), "raw", top.want}
	h.img("convert", "-O", "qcow2", "-o", "data_file_raw=on,data_file="+data.file, top.file, wrapper.file)
	wrapper.stoppedNight("no bitmap")
	data.touch()
	wrapper.stoppedNight("no bitmap")
}

// bootedNight starts a machine with the drives NAME.qcow2, which it knows only by relative names, saves it, and stops it.
func (h *vmHost) bootedNight(why string, drives ...string) nightly {
	h.Helper()
	cmd := exec.Command("qemu-system-x86_64", "-S", "-display", "none", "-nodefaults", "-qmp", "unix:qmp,server=on,wait=off")
	for _, name := range drives {
		cmd.Args = append(cmd.Args, "-drive", fmt.Sprintf("if=virtio,id=%s,format=qcow2,file=%[1]s.qcow2", name))
	}
	cmd.Dir = h.dir
	machine := daemon(h.T, h.path("qmp"), cmd)
	saved := h.backup(why, "--qemu", h.path("qmp"), "--scratch", h.dir)
	h.must(cmd.Process.Signal(syscall.SIGTERM))
	harness.Eventually(h.T, "QEMU has stored its bitmaps", func() bool { return !machine.Running() })
	return saved
}

func runningMachinesTemplate(h *vmHost) {
	template := h.newDisk("template", "qcow2")
	h.img("create", "-f", "qcow2", "-F", "qcow2", "-b", "template.qcow2", h.path("top.qcow2"))
	h.bootedNight("no bitmap", "top")
	h.bootedNight("", "top")
	template.touch()
	h.holds(h.bootedNight("backing file", "top"), "/top.raw", template.want)
}

// One disk is put back from a copy, with the bitmap that it had then.
func disksWithDifferentBases(h *vmHost) {
	a, b, c := h.newDisk("a", "qcow2"), h.newDisk("b", "qcow2"), h.newDisk("c", "qcow2")
	h.bootedNight("no bitmap", "a", "b", "c")
	tool(h.T, "cp", a.file, h.path("copy"))
	h.bootedNight("", "a", "b", "c")
	tool(h.T, "cp", h.path("copy"), a.file)
	last := h.bootedNight("other disks", "a", "b", "c")
	if strings.Count(last.said, wholeDisk) != 1 {
		h.Errorf("it said %q", last.said)
	}
	for path, d := range map[string]*vmDisk{"/a.raw": a, "/b.raw": b, "/c.raw": c} {
		h.holds(last, path, d.want)
	}
}

func shrunkAndGrownAgain(h *vmHost) {
	const end = 28<<20 - cluster // of the data that is left
	d := h.newDisk("a", "qcow2")
	d.stoppedNight("no bitmap")
	h.img("resize", "--shrink", d.file, fmt.Sprint(end))
	h.img("resize", d.file, fmt.Sprint(vmSize))
	clear(d.want[end:])
	d.stoppedNight("misses a change")
}
