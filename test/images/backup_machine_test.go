//go:build linux

package images

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"

	"github.com/meshvault/meshvault/test/harness"
)

// startMachine runs a QEMU, whose first disk is the node data of the device vda.
func (h *vmHost) startMachine(d *vmDisk, options string, more ...string) *vm {
	own := *h
	own.dir = shortDir(h.T)
	v := &vm{vmHost: &own, disks: []*vmDisk{d}, flags: []string{"--qemu", own.path("qmp"), "--scratch", own.path("scratch")}}
	h.must(os.Mkdir(v.path("scratch"), 0o700))
	v.qemu = daemon(h.T, v.path("own"), exec.Command("qemu-system-x86_64", append([]string{
		"-nodefaults", "-display", "none", "-m", "16",
		"-blockdev", "driver=qcow2,node-name=data,file.driver=file,file.filename=" + d.file + options, "-device", "virtio-blk-pci,drive=data,id=vda",
		"-chardev", v.socket("qmp"), "-mon", "qmp,mode=control", "-chardev", v.socket("own"), "-mon", "own,mode=control",
	}, more...)...))
	v.do("query-status", "") // It has opened its disks once it answers.
	return v
}

// do runs a command of the monitor that must succeed.
func (v *vm) do(command, format string, args ...any) {
	v.Helper()
	if reply := v.monitor(command, fmt.Sprintf(format, args...)); !strings.Contains(reply, `"return"`) {
		v.Fatalf("%s: %s", command, reply)
	}
}

func (v *vm) await(query, answer string) {
	v.Helper()
	harness.Eventually(v.T, answer, func() bool { return strings.Contains(v.monitor(query, ""), answer) })
}

func (v *vm) quit() {
	v.qemu.Signal(syscall.SIGTERM)
	<-v.qemu.Done()
}

// guestWrites writes through the device vda.
func (v *vm) guestWrites() {
	at, value := 512*v.rng.IntN(vmSize/512-8), 1+v.rng.IntN(255)
	v.do("human-monitor-command", `"command-line": "qemu-io -d /machine/peripheral/vda/virtio-backend \"write -P %d %d 4k\""`, value, at)
	copy(v.disks[0].want[at:], bytes.Repeat([]byte{byte(value)}, 4096))
}

func (v *vm) savesVDA(why string) {
	v.Helper()
	n := v.backup(why, v.flags...)
	if v.holds(n, "/vda.raw", v.disks[0].want); v.isTorn(n.ID) {
		v.Errorf("the disk is marked as torn: %s", n.said)
	}
}

// The locks are off, as they in effect are on a device that two hosts share.
func guestThatMigrates(h *vmHost) {
	d := h.newDisk("a", "qcow2")
	old := h.startMachine(d, ",file.locking=off")
	old.savesVDA("no bitmap")
	moved := h.startMachine(d, ",file.locking=off", "-incoming", "unix:"+h.path("migration"))
	h.fails("migrating", moved.flags...)
	old.do("migrate-set-capabilities", `"capabilities": [{"capability": "pause-before-switchover", "state": true}]`)
	slow := h.home.Command(h.env, append([]string{"backup", "--dataset", "slow", "--limit-upload", "1KiB"}, old.flags...)...)
	h.must(slow.Start())
	h.Cleanup(func() { _ = slow.Process.Kill() })
	old.await("query-block-exports", "meshvault")
	old.do("migrate", `"uri": "unix:%s"`, h.path("migration"))
	old.await("query-migrate", "pre-switchover")
	old.await("query-jobs", "[]")
	_ = slow.Process.Kill() // It may have ended.
	if slow.Wait() == nil {
		h.Error("a backup that gave way has succeeded")
	}
	h.fails("migrating", old.flags...)
	old.do("migrate-continue", `"state": "pre-switchover"`)
	moved.await("query-status", `"status": "running"`)
	old.await("query-status", "postmigrate")
	before := contentOf(h.T, d.file)
	h.fails("postmigrate", old.flags...)
	old.do("system_reset", "")
	old.await("query-status", "prelaunch")
	h.fails("migrated", old.flags...)
	if old.quit(); !bytes.Equal(contentOf(h.T, d.file), before) {
		h.Error("the QEMU that the guest has left has written to its disk")
	}
	moved.guestWrites()
	moved.savesVDA("no bitmap")
}

func diskKeepsItsName(h *vmHost) {
	d, other := h.newDisk("a", "qcow2"), h.newDisk("b", "raw")
	v := h.startMachine(d, "", "-blockdev", "driver=raw,node-name=other,file.driver=file,file.filename="+other.file, "-device", "virtio-blk-pci,drive=other")
	byNode := append(slices.Clone(v.flags), "--dataset", "chosen", "--qemu-disk", "data")
	night := func(why string) {
		h.Helper()
		v.guestWrites()
		n := h.backup(why, v.flags...)
		h.holds(n, "/vda.raw", d.want)
		h.holds(n, "/other.raw", other.want) // Its device has no ID.
	}
	h.holds(h.backup("no bitmap", byNode...), "/data.raw", d.want)
	for _, node := range []string{"data", "other"} {
		v.do("blockdev-snapshot-sync", `"node-name": %q, "snapshot-node-name": "%[1]s-top", "snapshot-file": %q`, node, h.path(node))
	}
	for _, why := range []string{"no bitmap", ""} {
		v.guestWrites()
		h.holds(h.backup(why, byNode...), "/data.raw", d.want)
		night(why)
	}
	v.do("drive-mirror", `"job-id": "move", "device": "data-top", "sync": "full", "format": "qcow2", "target": %q`, h.path("moved"))
	v.await("query-jobs", "ready")
	v.do("job-complete", `"id": "move"`)
	v.await("query-jobs", "[]")
	night("no bitmap")
	h.fails(`name one of ["other" "vda"]`, byNode...)
}

// Release 0.4 saved such a disk under the name of its node.
func diskThatWentByItsNode(h *vmHost) {
	v := h.startMachine(h.newDisk("a", "qcow2"), "")
	h.backup("no bitmap", append(v.flags, "--qemu-disk", "data")...)
	for _, why := range []string{"no bitmap", ""} {
		v.guestWrites()
		v.savesVDA(why)
		if said := harness.Exits(h.T, 1, h.home, h.env, "image", "restore", "latest:/data.raw", "--target", h.path("out")).Stderr; !bytes.Contains(said, []byte("symlink")) {
			h.Errorf("it said %q", said)
		}
	}
}

// A disk has no bitmap once QEMU has restarted.
func renamedDiskWithNoBitmap(h *vmHost) {
	v := h.startMachine(h.newDisk("a", "qcow2"), "")
	h.backup("no bitmap", append(v.flags, "--qemu-disk", "data")...)
	v.quit()
	v = h.startMachine(h.newDisk("b", "qcow2"), "")
	for night, why := range []string{"no bitmap", ""} {
		if said := h.backup(why, v.flags...).said; strings.Contains(said, "/data.raw is now saved as /vda.raw") != (night == 0) {
			h.Errorf("night %d said %q", night, said)
		}
		if said := harness.Exits(h.T, 1, h.home, h.env, "image", "restore", "latest:/data.raw", "--target", h.path("out")).Stderr; !bytes.Contains(said, []byte("symlink")) {
			h.Errorf("it said %q", said)
		}
	}
}

func nodeWithNoDevice(h *vmHost) {
	d, monitor := h.newDisk("a", "raw"), h.path("qmp")
	daemon(h.T, monitor, exec.Command("qemu-storage-daemon", "--blockdev", "driver=raw,node-name=data,file.driver=file,file.filename="+d.file,
		"--chardev", "socket,id=qmp,server=on,wait=off,path="+monitor, "--monitor", "chardev=qmp"))
	flags := []string{"--qemu", monitor, "--scratch", h.dir}
	h.fails("name one with --qemu-disk", flags...)
	h.holds(h.backup("no bitmap", append(flags, "--qemu-disk", "data")...), "/data.raw", d.want)
}

func diskThatBypassesQEMU(h *vmHost) {
	d := h.newDisk("a", "qcow2")
	daemon(h.T, h.path("vhost"), exec.Command("qemu-storage-daemon", "--blockdev", "null-co,node-name=b",
		"--export", "vhost-user-blk,id=b,node-name=b,writable=on,addr.type=unix,addr.path="+h.path("vhost")))
	v := h.startMachine(d, "", "-S", "-object", "memory-backend-memfd,id=ram,size=16M,share=on", "-machine", "memory-backend=ram",
		"-chardev", "socket,id=link,reconnect=1,path="+h.path("vhost"), "-device", "vhost-user-blk-pci,chardev=link,id=vdb")
	h.holds(h.partial("not saved: /vdb.raw", v.flags...), "/vda.raw", d.want)
	h.backup("", append(v.flags, "--qemu-disk", "vda")...)
	h.fails("vhost-user-blk", append(v.flags, "--qemu-disk", "vdb")...)
}

func templateOnADevice(h *vmHost) {
	template := h.newDisk("template", "raw")
	template.file = loopDevice(h.T, template.file)
	top := template.overlay("top")
	top.stoppedNight(reads)
	template.touch()
	top.stoppedNight(reads)
}

// Only QEMU's options name the template, and each change keeps its time of modification.
func templatesUnderARunningGuest(h *vmHost) {
	template := h.newDisk("template", "qcow2")
	top := &vmDisk{h, h.path("top"), "qcow2", template.want}
	h.img("create", "-f", "qcow2", top.file, fmt.Sprint(vmSize))
	start := func() *vm {
		return h.startMachine(top, ",backing.driver=qcow2,backing.file.driver=file,backing.file.filename="+template.file)
	}
	v := start()
	v.savesVDA("no bitmap")
	for i, program := range []string{"mv", "cp"} {
		v.savesVDA("")
		patched := &vmDisk{h, h.path("patched"), "qcow2", top.want}
		tool(h.T, "cp", template.file, patched.file)
		tool(h.T, "touch", "-r", template.file, h.path("time"))
		patched.write(guestWrite{at: (15 + i) << 20, data: []byte("in a hole")})
		tool(h.T, program, patched.file, template.file)
		tool(h.T, "touch", "-r", h.path("time"), template.file)
		h.backup("backing file", v.flags...)
		v.quit()
		v = start()
		v.savesVDA("no bitmap")
	}
}

// oldTemplate returns a raw disk whose time of modification any write changes.
func (h *vmHost) oldTemplate() *vmDisk {
	template := h.newDisk("template", "raw")
	tool(h.T, "touch", "-d", "yesterday", template.file)
	return template
}

// writePastQEMU changes the first byte of a raw disk.
func (d *vmDisk) writePastQEMU() error {
	f, err := os.OpenFile(d.file, os.O_WRONLY, 0)
	if err == nil {
		_, err = f.Write([]byte{1})
		err = errors.Join(err, f.Close())
	}
	return err
}

// QEMU goes on reading a file that another has replaced.
func templateIsWrittenMeanwhile(h *vmHost) {
	template := h.oldTemplate()
	v := h.startMachine(template.overlay("top"), "")
	v.startAgent()
	meanwhile := func(do func() error) {
		v.atThaw(func() {
			if err := do(); err != nil {
				h.Error(err)
			}
		})
	}
	meanwhile(template.writePastQEMU)
	if !h.isTorn(h.backup("no bitmap", v.flags...).ID) {
		h.Error("the disk is not marked as torn")
	}
	v.disks[0].want[0] = 1
	h.must(os.WriteFile(h.path("newer"), nil, 0o600))
	meanwhile(func() error { return os.Rename(h.path("newer"), template.file) })
	v.savesVDA("a backing file has changed")
}

// QEMU reads the file that had the name when it started.
func newTemplateIsWrittenMeanwhile(h *vmHost) {
	template := h.oldTemplate()
	v := h.startMachine(template.overlay("top"), "")
	v.startAgent()
	h.must(os.Rename(template.file, h.path("aside")))
	h.must(os.WriteFile(template.file, nil, 0o600))
	v.atThaw(func() {
		if err := template.writePastQEMU(); err != nil {
			h.Error(err)
		}
	})
	v.savesVDA("that now have those names")
	template.file = h.path("aside")
	if !h.isTorn(h.backup("that now have those names", v.flags...).ID) {
		h.Error("a write to the file that QEMU reads does not mark the disk as torn")
	}
}

// The job is over, and the node read-only again, before the backup reads anything. Nothing tells its writes from those of another program.
func streamIntoABackingFile(h *vmHost) {
	base := &vmDisk{h, h.path("base.qcow2"), "qcow2", make([]byte, vmSize)}
	h.img("create", "-f", base.format, base.file, fmt.Sprint(vmSize))
	base.write(guestWrite{at: cluster, data: []byte("streamed")})
	middle := base.overlay("middle")
	tool(h.T, "touch", "-d", "yesterday", middle.file)
	v := h.startMachine(middle.overlay("top"), ",backing.driver=qcow2,backing.node-name=middle,backing.file.driver=file,backing.file.filename="+middle.file)
	v.startAgent()
	v.atThaw(func() {
		if reply := v.monitor("block-stream", `"job-id": "shorten", "device": "middle"`); strings.Contains(reply, `"error"`) {
			h.Error(reply)
		}
		harness.Eventually(h.T, "the stream's end", func() bool { return !strings.Contains(v.monitor("query-jobs", ""), "shorten") })
	})
	n := h.backup("no bitmap", v.flags...)
	if h.holds(n, "/vda.raw", base.want); !h.isTorn(n.ID) {
		h.Error("the disk is not marked as torn")
	}
}
