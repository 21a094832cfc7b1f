//go:build linux

package images

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"syscall"

	"github.com/meshvault/meshvault/test/harness"
)

// libvirtdScript runs the system's libvirtd in namespaces that hide the host's own, with a user for QEMU.
// $1 is a folder for its socket. It is restarted unless $1/down exists. QEMU ends with the script.
// libvirt has its defaults for QEMU, but leaves the host's cgroups and its limit on core dumps alone.
const libvirtdScript = `
mount -t proc proc /proc
hostname "${1##*/}"
for dir in /run /var/lib /var/log /var/cache /etc/libvirt /sys/fs/cgroup; do mount -t tmpfs -o mode=755 none $dir; done
{ cat /etc/passwd; echo libvirt-qemu:x:64055:64055::/:/bin/false; } >/run/passwd
{ cat /etc/group; echo libvirt-qemu:x:64055:; } >/run/group
mount --bind /run/passwd /etc/passwd
mount --bind /run/group /etc/group
printf '%s\n' "unix_sock_dir=\"$1\"" 'auth_unix_rw="none"' "host_uuid=\"$(cat /proc/sys/kernel/random/uuid)\"" >/etc/libvirt/libvirtd.conf
printf '%s\n' 'cgroup_controllers=[]' 'max_core=0' >/etc/libvirt/qemu.conf
mkdir /var/log/libvirt
virtlogd --daemon
while libvirtd || :; do while [ -d "$1/down" ]; do sleep 0.01; done; done`

// startLibvirtd returns its URI.
func (h *vmHost) startLibvirtd(dir string) string {
	cmd := exec.Command("sh", "-ec", libvirtdScript, "sh", dir)
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWPID | syscall.CLONE_NEWNET | syscall.CLONE_NEWUTS, Unshareflags: syscall.CLONE_NEWNS}
	daemon(h.T, dir+"/libvirt-sock", cmd)
	return "qemu:///system?socket=" + dir + "/libvirt-sock"
}

// domain is a vm that libvirt runs, with the disks vda and vdb.
type domain struct {
	*vm
	uri string
}

// newDomain defines one, and does not start it.
func (h *vmHost) newDomain(formats ...string) *domain {
	need(h.T, "libvirtd", "virsh")
	if os.Getuid() != 0 {
		h.Skip("it needs root")
	}
	// QEMU's user must reach all files. The folder's name needs escapes in XML.
	h.must(os.Chmod(h.dir, 0o777))
	d := &domain{vm: &vm{vmHost: h}, uri: h.startLibvirtd(h.dir)}
	h.must(os.Mkdir(d.scratch(), 0o755))
	d.flags, h.env = []string{"--libvirt", "web", "--scratch", d.scratch()}, append(h.env, "LIBVIRT_DEFAULT_URI="+d.uri)
	text := `<domain type="qemu"><name>web</name><memory unit="MiB">32</memory><iothreads>1</iothreads><features><acpi/></features><os><type arch="x86_64">hvm</type></os><devices>
		<disk type="file" device="cdrom"><target dev="hdc"/></disk>`
	for i, format := range formats {
		name := fmt.Sprintf("vd%c", 'a'+i)
		d.disks = append(d.disks, h.newDisk(name, format))
		text += fmt.Sprintf(`<disk type="file"><driver name="qemu" type=%q iothread="1"/><source file=%q/><target dev=%q/></disk>`, format, d.disks[i].file, name)
	}
	h.must(os.WriteFile(h.path("web.xml"), []byte(text+"</devices></domain>"), 0o600))
	d.virsh("define", h.path("web.xml"))
	return d
}

func (d *domain) scratch() string { return d.path(`a&"b`) }

func (d *domain) virsh(args ...string) string {
	d.Helper()
	return string(tool(d.T, "virsh", append([]string{"--quiet", "--connect", d.uri}, args...)...))
}

// day writes to each disk as its guest would.
func (d *domain) day() {
	for i := range d.disks {
		d.guestWrite(i, cluster+512*d.rng.IntN((vmSize-2*cluster)/512), 4096, byte(1+d.rng.IntN(255)))
	}
}

func (d *domain) guestWrite(disk, at, length int, value byte) {
	d.guestIO(disk, fmt.Sprintf("write -P %d %d %d", value, at, length))
	copy(d.disks[disk].want[at:], bytes.Repeat([]byte{value}, length))
}

func (d *domain) guestIO(disk int, command string) {
	d.virsh("qemu-monitor-command", "web", "--hmp", fmt.Sprintf(`qemu-io -d /machine/peripheral/virtio-disk%d/virtio-backend %q`, disk, command))
}

func (d *domain) isClean() bool {
	files, err := os.ReadDir(d.scratch())
	d.must(err)
	return len(files) == 0 && !d.exists("frozen") && (!strings.Contains(d.virsh("list", "--name"), "web") || strings.Contains(d.virsh("domjobinfo", "web"), "None"))
}

// night checks a backup, which must leave so many checkpoints.
func (d *domain) night(why string, checkpoints int) nightly {
	d.Helper()
	n := d.backup(why, d.flags...)
	for i, disk := range d.disks {
		d.holds(n, fmt.Sprintf("/vd%c.raw", 'a'+i), disk.want)
	}
	left := strings.Fields(d.virsh("checkpoint-list", "web", "--name"))
	if !d.isClean() || len(left) != checkpoints || strings.Contains(n.said, "warning") || why == "" && n.Read > vmSize/4 {
		d.Fatalf("it read %d bytes, left the checkpoints %q, and said %q", n.Read, left, n.said)
	}
	return n
}

func (d *domain) stoppedNight(read bool) nightly {
	d.Helper()
	n := d.stoppedBackup(read, d.flags...)
	for i, disk := range d.disks {
		d.holds(n, "/"+target(i)+".raw", disk.want)
	}
	if !d.isClean() || strings.Contains(n.said, "warning") {
		d.Fatalf("it has not cleaned up, or said %q", n.said)
	}
	return n
}

// libvirt forgets the checkpoints of a transient domain when that stops, and leaves their bitmaps in the image.
func transientDomain(h *vmHost) {
	d := h.newDomain("qcow2")
	file := d.disks[0].file
	h.img("bitmap", "--add", file, "of another program")
	h.must(os.WriteFile(h.path("web.xml"), []byte(d.virsh("dumpxml", "web")), 0o600))
	d.virsh("undefine", "web")
	for _, crashes := range []bool{false, true, false, false} {
		d.virsh("create", h.path("web.xml"))
		d.day()
		if crashes { // before a backup, so that the last run's bitmap is left inconsistent
			d.crash()
			continue
		}
		d.night("no bitmap", 1)
		d.virsh("destroy", "web", "--graceful")
		if info := h.img("info", file); bytes.Count(info, []byte("name: meshvault")) != 1 || !bytes.Contains(info, []byte("another program")) {
			h.Fatalf("it should have one bitmap of the job:\n%s", info)
		}
	}
	h.img("bitmap", "--remove", file, "of another program")
	h.img("resize", file, "+1M")
}

func (d *domain) crash() {
	for i := range d.disks {
		d.guestIO(i, "flush")
	}
	pid, err := strconv.Atoi(strings.TrimSpace(string(tool(d.T, "pgrep", "--full", "--", "-uuid "+strings.TrimSpace(d.virsh("domuuid", "web"))))))
	d.must(err)
	d.must(syscall.Kill(pid, syscall.SIGKILL))
	harness.Eventually(d.T, "the domain's end", func() bool { return !strings.Contains(d.virsh("list", "--name"), "web") })
}

func libvirtNights(h *vmHost) {
	d := h.newDomain("qcow2", "qcow2")
	d.virsh("start", "web")
	d.night("no bitmap", 2)
	d.day()
	n := d.night("", 2)
	h.holds(n, "/domain.xml", []byte(d.virsh("dumpxml", "web", "--inactive", "--security-info")))
	h.fails(`no disk called "sda"`, append(d.flags, "--qemu-disk", "sda")...)
	h.fails(`takes "1" for the domain "web"`, "--libvirt", "1", "--scratch", d.scratch())

	// The checkpoints outlast a stop, and even a saved state, but count only within one run of QEMU.
	d.day()
	d.virsh("destroy", "web", "--graceful")
	d.stoppedNight(reads)
	d.stoppedNight(skips)
	d.disks[0].touchPastQEMU()
	d.virsh("start", "web")
	d.night("no bitmap from this run", 2)
	d.day()
	d.night("", 2)
	d.virsh("managedsave", "web")
	d.disks[1].touchPastQEMU()
	d.virsh("start", "web")
	d.night("no bitmap from this run", 2)
	d.day()
	d.virsh("destroy", "web", "--graceful")

	// The manual's steps bring it back from a snapshot. Its checkpoints then have no bitmaps.
	n = d.stoppedNight(reads)
	for i, disk := range d.disks {
		h.must(os.Remove(disk.file))
		harness.Exits(h.T, 0, h.home, h.env, "image", "restore", fmt.Sprintf("%s:/vd%c.raw", n.ID, 'a'+i), "--target", disk.file)
	}
	h.must(os.WriteFile(h.path("web.xml"), h.saved(n, "/domain.xml"), 0o600))
	d.virsh("define", h.path("web.xml"))
	d.virsh("start", "web")
	d.day()
	d.night("no bitmap", 2)
	d.day()
	d.night("", 2)
}

// virshScript is the real virsh, which is $VIRSH, but it plays the guest's agent and its pause over a full disk, and waits after the command $STOP_AFTER.
const virshScript = `#!/bin/sh -e
dir=${0%/*}
case $2 in
dumpxml) $VIRSH "$@" | sed 's|</devices>|<channel><target name="org.qemu.guest_agent.0" state="connected"/></channel>&|' ;;
domstate) if [ -d $dir/stalled ]; then echo 'paused (I/O error)'; else $VIRSH "$@"; fi ;;
resume) rmdir $dir/stalled ;;
domtime) [ ! -d $dir/frozen ] ;;
domfsfreeze) [ ! -d $dir/refusing ]; mkdir $dir/frozen; touch $dir/froze ;;
domfsthaw) $VIRSH list; [ ! -d $dir/refusing ]; rm -rf $dir/frozen ;;
*) $VIRSH "$@" ;;
esac
if [ $2 = "$STOP_AFTER" ]; then
	mkdir $dir/stopped
	while [ -d $dir/stopped ]; do sleep 0.01; done
fi`

func (d *domain) playAgent() {
	virsh, err := exec.LookPath("virsh")
	d.must(err)
	tool(d.T, "sh", "-c", `printf %s "$1" >"$2" && chmod +x "$2"`, "sh", virshScript, d.path("virsh")) // A file that this process has had open may be busy.
	d.env = append(d.env, "VIRSH="+virsh, "PATH="+d.dir+":"+os.Getenv("PATH"))
}

func (d *domain) exists(name string) bool {
	_, err := os.Stat(d.path(name))
	return err == nil
}

// atBegin runs a backup that waits just after the view's moment while do runs. It returns the backup's error.
func (d *domain) atBegin(do func(backup *os.Process)) error {
	cmd := d.home.Command(append(slices.Clone(d.env), "STOP_AFTER=backup-begin"), append([]string{"backup"}, d.flags...)...)
	d.must(cmd.Start())
	harness.Eventually(d.T, "the job", func() bool { return d.exists("stopped") })
	script := "/proc/" + strings.TrimSpace(string(tool(d.T, "pgrep", "--parent", fmt.Sprint(cmd.Process.Pid), "--full", "backup-begin"))) + "/fd/3"
	if !d.exists("frozen") {
		d.Error("the guest is not frozen")
	}
	do(cmd.Process)
	d.must(os.Remove(d.path("stopped")))
	harness.Eventually(d.T, "the script's end", func() bool { _, err := os.Lstat(script); return err != nil })
	return cmd.Wait()
}

func libvirtFaults(h *vmHost) {
	d := h.newDomain("qcow2", "raw")
	d.playAgent()
	d.virsh("start", "web")
	d.night("no bitmap", 1)
	night := func() {
		h.Helper()
		if d.day(); strings.Contains(d.night("only in qcow2", 1).said, "vda") {
			h.Error("it has read all of the qcow2 disk")
		}
	}

	before := [][]byte{slices.Clone(d.disks[0].want), slices.Clone(d.disks[1].want)}
	h.must(d.atBegin(func(*os.Process) {
		d.day()
		h.fails("another backup of the domain is running", d.flags...)
	}))
	for i, want := range before {
		if got, err := h.home.Command(h.env, "dump", "latest", fmt.Sprintf("/vd%c.raw", 'a'+i)).Output(); err != nil || !bytes.Equal(got, want) {
			h.Errorf("disk %d is not as it was when the backup began: %v", i, err)
		}
	}
	night()

	if d.atBegin(func(*os.Process) { d.virsh("domjobabort", "web") }) == nil {
		h.Error("a backup whose job was aborted has succeeded")
	}
	night()

	if d.atBegin(func(*os.Process) {
		h.must(os.Mkdir(h.path("stalled"), 0o700))
		harness.Eventually(h.T, "the guest to run on", func() bool { return !d.exists("stalled") })
	}) == nil {
		h.Error("a backup that gave way has succeeded")
	}

	_ = d.atBegin(func(backup *os.Process) { h.must(backup.Kill()) })
	harness.Eventually(h.T, "the guard's clean-up", d.isClean)
	night()

	_ = d.atBegin(func(backup *os.Process) {
		var guard int
		_, err := fmt.Sscan(string(tool(h.T, "pgrep", "--parent", fmt.Sprint(backup.Pid), "--full", "guard-qemu")), &guard)
		h.must(err)
		h.must(syscall.Kill(guard, syscall.SIGKILL))
		h.must(backup.Kill())
	})
	night()

	h.must(os.Mkdir(h.path("frozen"), 0o700))
	if h.backup("only in qcow2", d.flags...); !d.exists("frozen") {
		h.Error("it has ended somebody else's freeze")
	}
}
