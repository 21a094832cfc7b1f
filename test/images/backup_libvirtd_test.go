//go:build linux

package images

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/test/harness"
)

// besideLibvirtd returns a path in the folder of its socket.
func (d *domain) besideLibvirtd(name string) string {
	_, socket, _ := strings.Cut(d.uri, "socket=")
	return filepath.Join(filepath.Dir(socket), name)
}

// killLibvirtd ends the process behind the test's own socket, and keeps it down.
func (d *domain) killLibvirtd() {
	d.must(os.Mkdir(d.besideLibvirtd("down"), 0o700))
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: d.besideLibvirtd("libvirt-sock")})
	d.must(err)
	defer conn.Close()
	file, err := conn.File()
	d.must(err)
	defer file.Close()
	peer, err := syscall.GetsockoptUcred(int(file.Fd()), syscall.SOL_SOCKET, syscall.SO_PEERCRED)
	d.must(err)
	d.must(syscall.Kill(int(peer.Pid), syscall.SIGKILL))
}

func libvirtdGoesAway(h *vmHost) {
	d := h.newDomain("qcow2")
	d.playAgent()
	d.virsh("start", "web")
	d.night("no bitmap", 1)
	if d.atBegin(func(*os.Process) { d.killLibvirtd() }) == nil || !d.exists("frozen") {
		h.Error("the backup did not need libvirtd")
	}
	h.must(os.Remove(h.path("down")))
	harness.Eventually(h.T, "the guard's clean-up", d.isClean)
	d.day()
	d.night("", 1)
}

func (h *vmHost) showsAsFailed() bool {
	var report api.ReportResponse
	h.must(json.Unmarshal(harness.Run(h.T, h.home, nil, "report", "--all").Stdout, &report))
	for _, row := range report.Datasets {
		if row.Host == h.name && slices.Contains(row.Findings, api.Failed) {
			return true
		}
	}
	return false
}

func jobOfAnotherProgram(h *vmHost) {
	d := h.newDomain("qcow2")
	d.playAgent()
	d.virsh("start", "web")
	d.virsh("checkpoint-create-as", "web", "theirs")
	h.must(os.WriteFile(h.path("job.xml"), fmt.Appendf(nil, `<domainbackup mode="pull"><server transport="unix" socket=%q/></domainbackup>`, h.path("theirs")), 0o600))
	d.virsh("backup-begin", "web", h.path("job.xml"))
	h.fails("another job", d.flags...)
	if d.exists("froze") || !strings.Contains(d.virsh("domjobinfo", "web"), "Backup") {
		h.Error("it has frozen the guest, or ended that job")
	}
	h.backup("", h.path("job.xml"))
	harness.Eventually(h.T, "the failure", h.showsAsFailed)

	d.virsh("domjobabort", "web")
	harness.Eventually(h.T, "the job's end", d.isClean)
	d.night("no bitmap", 2)
	harness.Eventually(h.T, "the failure's end", func() bool { return !h.showsAsFailed() })
}

// The domain runs only while its disk is open, so libvirt calls it stopped before and after.
func stoppedDomainIsWrittenTo(h *vmHost) {
	d := h.newDomain("raw")
	d.playAgent()
	cmd := h.home.Command(append(slices.Clone(h.env), "STOP_AFTER=dumpxml"), append([]string{"backup"}, d.flags...)...)
	h.must(cmd.Start())
	for _, step := range []string{"the first look", "the definition", "the last look"} {
		harness.Eventually(h.T, step, func() bool { return d.exists("stopped") })
		if step == "the last look" {
			d.virsh("start", "web")
			d.day()
			d.virsh("destroy", "web", "--graceful")
		}
		h.must(os.Remove(h.path("stopped")))
	}
	if cmd.Wait() == nil {
		h.Error("it has saved a disk that changed while it was open")
	}
	d.stoppedNight(reads)
}

// A device shows no trace of a domain that ran during the read, so it is read only through QEMU.
func stoppedDomainHasADevice(h *vmHost) {
	d := h.newDomain("raw")
	disk := h.newDisk("vdb", "raw")
	h.deviceOn(disk.file, "device")
	d.disks = append(d.disks, disk)
	d.virsh("attach-disk", "web", h.path("device"), "vdb", "--config", "--sourcetype", "block", "--driver", "qemu", "--subdriver", "raw")
	h.holds(h.partial("vdb is no plain file", d.flags...), "/vda.raw", d.disks[0].want)
	d.virsh("start", "web", "--paused")
	d.night("qcow2", 0)
}

func domainsTemplateIsWritten(h *vmHost) {
	d, template := h.newDomain(), h.oldTemplate()
	d.disks = append(d.disks, template.overlay("top"))
	d.virsh("attach-disk", "web", d.disks[0].file, "vda", "--config", "--driver", "qemu", "--subdriver", "qcow2")
	d.playAgent()
	d.virsh("start", "web")
	h.must(d.atBegin(func(*os.Process) { h.must(template.writePastQEMU()) }))
	if !h.isTorn(ask[[]nightly](h.T, h.home, h.env, "snapshots")[0].ID) {
		h.Error("a disk that changed while it was read is not marked as torn")
	}
	d.disks[0].want[0] = 1
	if h.isTorn(d.night("a backing file has changed", 1).ID) {
		h.Error("the next snapshot is torn too")
	}
}

// The second drive is empty.
func floppy(h *vmHost) {
	d, want := h.newDomain("qcow2"), sample.Noise(1, 1440<<10)
	h.must(os.WriteFile(h.path("floppy"), want, 0o600))
	drives := fmt.Sprintf(`<disk type="file" device="floppy"><source file=%q/><target dev="fda"/></disk>
		<disk type="file" device="floppy"><target dev="fdb"/></disk></devices>`, h.path("floppy"))
	h.must(os.WriteFile(h.path("web.xml"), []byte(strings.Replace(d.virsh("dumpxml", "web"), "</devices>", drives, 1)), 0o600))
	d.virsh("define", h.path("web.xml"))
	h.holds(h.backup("", d.flags...), "/fda.raw", want)
	d.virsh("start", "web")
	h.holds(h.backup("bitmap", d.flags...), "/fda.raw", want)

	// An optional floppy in a pool is a disk only if it is there.
	d.virsh("destroy", "web")
	d.virsh("pool-create-as", "images", "dir", "--target", h.dir)
	d.virsh("detach-disk", "web", "fdb", "--config")
	plain := d.virsh("dumpxml", "web")
	for _, c := range []struct {
		pool, volume, policy string
		exit                 int
	}{{"images", "floppy", "optional", 0}, {"images", "gone", "optional", 0}, {"gone", "floppy", "optional", 3}, {"images", "gone", "mandatory", 3}} {
		drive := fmt.Sprintf(`<disk type="volume" device="floppy"><driver name="qemu" type="raw"/><source pool=%q volume=%q startupPolicy=%q/><target dev="fdb"/></disk>`, c.pool, c.volume, c.policy)
		h.must(os.WriteFile(h.path("web.xml"), []byte(strings.Replace(plain, "</devices>", drive+"</devices>", 1)), 0o600))
		d.virsh("define", h.path("web.xml"))
		var n nightly
		h.must(json.Unmarshal(harness.Exits(h.T, c.exit, h.home, h.env, append([]string{"backup", "--wait-for", "all"}, d.flags...)...).LastLine(), &n))
		if c.pool == "images" && c.volume == "floppy" {
			h.holds(n, "/fdb.raw", want)
		}
	}
}

func centralJobUnderLibvirt(h *vmHost) {
	d := h.newDomain("qcow2")
	d.playAgent()
	d.virsh("start", "web")
	agent, err := h.home.Place.Start(h.home.Command(append(slices.Clone(h.env), "XDG_STATE_HOME="+h.path("state")), "agent"))
	h.must(err)
	defer agent.Kill()
	harness.Exits(h.T, 0, h.home, nil, "job", "set", "vm", "--host", h.name, "--libvirt", "web")
	for night := range 2 {
		d.day()
		var runs []struct {
			Snapshot string
			Progress struct{ Bytes int }
		}
		h.must(json.Unmarshal(harness.Exits(h.T, 0, h.home, nil, "job", "run", "vm", "--host", h.name, "--wait").LastLine(), &runs))
		harness.Eventually(h.T, "the copy", func() bool { return len(ask[[]nightly](h.T, h.away, h.env, "snapshots")) > night })
		h.holds(nightly{ID: runs[0].Snapshot}, "/vda.raw", d.disks[0].want)
		if runs[0].Progress.Bytes == 0 || !d.isClean() {
			h.Errorf("it shows no progress, or has not cleaned up: %+v", runs)
		}
	}
}
