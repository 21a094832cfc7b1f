//go:build linux

package images

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/meshvault/meshvault/internal/nbd"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/proc"
)

// vm is a running QEMU with two disks. Meshvault has one of its monitors, and the test another.
type vm struct {
	*vmHost
	disks  []*vmDisk
	guests []*nbd.Client
	qemu   *proc.Process
	// flags back it up.
	flags []string
	// frozen is the guest's state. onAgent, if set, runs just after a command has changed that.
	frozen  atomic.Bool
	onAgent atomic.Pointer[func(frozen bool)]
	// refusing makes the agent refuse to freeze and to thaw.
	refusing atomic.Bool
}

func (h *vmHost) newVM() *vm {
	h.must(os.MkdirAll(h.path("scratch"), 0o700))
	return &vm{
		vmHost: h, disks: []*vmDisk{h.newDisk("a", "qcow2"), h.newDisk("b", "raw")},
		flags: []string{"--qemu", h.path("qmp"), "--scratch", h.path("scratch")},
	}
}

func (v *vm) socket(name string) string {
	return fmt.Sprintf("socket,id=%s,path=%s,server=on,wait=off", name, v.path(name))
}

// startDaemon runs qemu-storage-daemon, whose guest is the test. The ID of an export is neither its NBD name nor that of its node.
func (v *vm) startDaemon(args ...string) *vm {
	args = append(args, "--nbd-server", "addr.type=unix,addr.path="+v.path("nbd"))
	for i, d := range v.disks {
		args = append(args, "--blockdev", fmt.Sprintf("node-name=n%d,driver=%s,discard=unmap,file.driver=file,file.filename=%s", i, d.format, d.file),
			"--export", fmt.Sprintf("type=nbd,id=d%d,name=e%[1]d,node-name=n%[1]d,writable=on", i))
	}
	args = append(args, "--chardev", v.socket("qmp"), "--monitor", "chardev=qmp", "--chardev", v.socket("own"), "--monitor", "chardev=own")
	v.qemu = daemon(v.T, v.path("own"), exec.Command("qemu-storage-daemon", args...))
	for i := range v.disks {
		guest, err := nbd.Dial(v.Context(), nbd.SocketURI(v.path("nbd"), fmt.Sprint("e", i)))
		v.must(err)
		v.guests = append(v.guests, guest)
	}
	v.flags = append(v.flags, "--qemu-nbd", v.path("nbd"))
	v.startAgent()
	return v
}

func (v *vm) startAgent() {
	v.flags = append(v.flags, "--guest-agent", v.path("agent"))
	listener, err := net.Listen("unix", v.path("agent"))
	v.must(err)
	v.Cleanup(func() { _ = listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			v.beAgent(conn)
		}
	}()
}

func (v *vm) beAgent(conn net.Conn) {
	defer conn.Close()
	for lines := bufio.NewScanner(conn); lines.Scan(); {
		var request struct {
			Execute string
			ID      uint64
		}
		_ = json.Unmarshal(bytes.TrimPrefix(lines.Bytes(), []byte{0xff}), &request)
		var result any = map[bool]string{true: "frozen", false: "thawed"}[v.frozen.Load()]
		if request.Execute != "guest-fsfreeze-status" {
			if v.refusing.Load() {
				_ = json.NewEncoder(conn).Encode(map[string]any{"error": map[string]string{"desc": "disabled"}, "id": request.ID})
				continue
			}
			v.frozen.Store(request.Execute != "guest-fsfreeze-thaw")
			if result = 1; v.onAgent.Load() != nil {
				(*v.onAgent.Load())(v.frozen.Load())
			}
		}
		_ = json.NewEncoder(conn).Encode(map[string]any{"return": result, "id": request.ID})
	}
}

// atThaw calls f after the view's moment, and before the backup reads anything.
func (v *vm) atThaw(f func()) {
	v.onAgent.Store(new(func(frozen bool) {
		if !frozen {
			f()
		}
	}))
}

// monitor runs a command, and returns its reply.
func (v *vm) monitor(command, arguments string) string {
	conn, err := net.Dial("unix", v.path("own"))
	v.must(err)
	defer conn.Close()
	fmt.Fprintf(conn, `{"execute": "qmp_capabilities"} {"execute": %q, "arguments": {%s}, "id": "mine"}`, command, arguments)
	for in := bufio.NewReader(conn); ; {
		line, err := in.ReadString('\n')
		if v.must(err); strings.Contains(line, `"mine"`) {
			return line
		}
	}
}

// isClean reports whether nothing of a backup is left, but so many confirmed bitmaps.
func (v *vm) isClean(bitmaps int) bool {
	state := v.monitor("query-named-block-nodes", `"flat": true`) + v.monitor("query-jobs", "") + v.monitor("query-block-exports", "")
	files, err := os.ReadDir(v.path("scratch"))
	v.must(err)
	return len(files) == 0 && !v.frozen.Load() && !strings.Contains(state, `"meshvault-`) && strings.Count(state, `"meshvault/`) == bitmaps
}

// night backs up disks that nobody writes to.
func (v *vm) night(why string) {
	v.Helper()
	v.onAgent.Store(nil)
	n := v.backup(why, v.flags...)
	for i, d := range v.disks {
		v.holds(n, fmt.Sprintf("/d%d.raw", i), d.want)
	}
	if !v.isClean(2) {
		v.Fatalf("it has not cleaned up, and said %q", n.said)
	}
}

func (d *vmDisk) writeLive(guest *nbd.Client, writes int) {
	for range writes {
		w := randomWrite(d.rng)
		if copy(d.want[w.at:], w.data); w.to(guest) != nil {
			d.Error("a guest's write failed")
			return
		}
	}
}

func (v *vm) writeAll(writes int) {
	for i, d := range v.disks {
		d.writeLive(v.guests[i], writes)
	}
}

// The guest writes to its disks in turn, and notes in the first how far it is. A snapshot must be of one moment.
func writesDuringTheBackup(h *vmHost) {
	v := h.newVM().startDaemon()
	for _, why := range []string{"no bitmap", "", "", ""} {
		var writes []guestWrite
		var count atomic.Int64
		var stop atomic.Bool
		done := make(chan struct{})
		go func() {
			defer close(done)
			for n := 0; !stop.Load(); n++ {
				w := randomWrite(h.rng)
				if n%4 == 0 {
					w = guestWrite{data: binary.BigEndian.AppendUint64(nil, uint64(n))}
				}
				if writes = append(writes, w); w.to(v.guests[n%2]) != nil {
					h.Error("a guest's write failed")
				}
				count.Add(1)
				time.Sleep(200 * time.Microsecond)
			}
		}()
		awaitWrites := func() {
			goal := count.Load() + 50
			harness.Eventually(h.T, "writes", func() bool { return count.Load() > goal })
		}
		awaitWrites()
		v.atThaw(awaitWrites)
		n := func() nightly {
			defer func() { stop.Store(true); <-done }()
			return h.backup(why, v.flags...)
		}()
		a, b := h.saved(n, "/d0.raw"), h.saved(n, "/d1.raw")
		noted, found := int(binary.BigEndian.Uint64(a)), false
		for i, w := range writes {
			copy(v.disks[i%2].want[w.at:], w.data)
			found = found || i >= noted && i < noted+4 && bytes.Equal(a, v.disks[0].want) && bytes.Equal(b, v.disks[1].want)
		}
		if !found || noted > len(writes)-50 || !v.isClean(2) {
			h.Fatalf("the snapshot should be as the disks were at write %d of %d (%v), and nothing be left: %s", noted, len(writes), found, n.said)
		}
	}
}

func machineWithDrives(h *vmHost) {
	v := h.newVM()
	h.must(os.WriteFile(h.path("cd"), make([]byte, 1<<20), 0o600))
	start := func() {
		v.qemu = daemon(h.T, h.path("own"), exec.Command("qemu-system-x86_64", "-S", "-nodefaults", "-display", "none", "-m", "16",
			"-drive", "if=none,id=d0,format=qcow2,file="+v.disks[0].file, "-object", "iothread,id=io",
			"-device", "virtio-scsi,iothread=io", "-device", "scsi-hd,drive=d0",
			"-drive", "if=ide,id=d1,format=raw,file="+v.disks[1].file, "-drive", "media=cdrom,format=raw,file="+h.path("cd"),
			"-chardev", v.socket("qmp"), "-mon", "qmp,mode=control", "-chardev", v.socket("own"), "-mon", "own,mode=control"))
	}
	day := func() {
		for i, d := range v.disks {
			at, value := 512*h.rng.IntN(vmSize/512-8), 1+h.rng.IntN(255)
			v.monitor("human-monitor-command", fmt.Sprintf(`"command-line": "qemu-io d%d \"write -P %d %d 4k\""`, i, value, at))
			copy(d.want[at:], bytes.Repeat([]byte{byte(value)}, 4096))
		}
	}
	start()
	v.night("no bitmap")
	day()
	v.night("")
	h.must(os.WriteFile(h.path("definition"), []byte("two disks"), 0o600))
	n := h.backup("", append(v.flags, h.path("definition"))...)
	h.holds(n, h.path("definition"), []byte("two disks"))
	h.holds(n, "/d0.raw", v.disks[0].want)
	h.fails(`no disk called "vda"`, append(v.flags, "--qemu-disk", "vda")...)

	// No bitmap counts after a restart.
	day()
	v.qemu.Signal(syscall.SIGTERM)
	<-v.qemu.Done()
	start()
	day()
	if n := h.backup("no bitmap", v.flags...); strings.Count(n.said, wholeDisk) != 2 {
		h.Errorf("it said %q", n.said)
	}
	v.night("")
}

func killedWhileFrozen(h *vmHost) {
	v := h.newVM().startDaemon()
	v.night("no bitmap")
	for _, how := range []string{"interrupted", "killed", "killed with its guard"} {
		v.writeAll(10)
		frozen, proceed := make(chan struct{}), make(chan struct{})
		v.onAgent.Store(new(func(now bool) {
			if now {
				close(frozen)
				<-proceed
			}
		}))
		cmd := h.home.Command(h.env, append([]string{"backup"}, v.flags...)...)
		h.must(cmd.Start())
		<-frozen
		if how == "killed with its guard" {
			var guard int
			_, err := fmt.Sscan(string(tool(h.T, "pgrep", "--parent", fmt.Sprint(cmd.Process.Pid))), &guard)
			h.must(err)
			h.must(syscall.Kill(guard, syscall.SIGKILL))
		}
		h.must(cmd.Process.Signal(map[bool]os.Signal{true: os.Interrupt, false: os.Kill}[how == "interrupted"]))
		if how == "interrupted" {
			close(proceed)
		}
		if _ = cmd.Wait(); how != "interrupted" {
			close(proceed)
		}
		if how != "killed with its guard" {
			harness.Eventually(h.T, "the clean-up after a backup that was "+how, func() bool { return v.isClean(2) })
		}
		v.writeAll(10)
		v.night("")
	}

	v.frozen.Store(true)
	if h.backup("", v.flags...); !v.frozen.Load() {
		h.Error("it has ended somebody else's freeze")
	}
}

func viewThatBreaks(h *vmHost) {
	v := h.newVM().startDaemon()
	h.fails("--qemu-nbd", slices.Delete(slices.Clone(v.flags), 4, 6)...)
	v.night("no bitmap")
	v.writeAll(10)
	v.atThaw(func() {
		v.monitor("job-cancel", regexp.MustCompile(`"id": "meshvault-[^"]*"`).FindString(v.monitor("query-jobs", "")))
	})
	h.fails("was cancelled", v.flags...)
	v.writeAll(10)
	v.night("")
}

func fullScratch(h *vmHost) {
	v := h.newVM().startDaemon()
	v.night("no bitmap")
	if err := syscall.Mount("tmpfs", h.path("scratch"), "tmpfs", 0, "size=2m"); err != nil {
		h.Skip("it needs root:", err)
	}
	h.Cleanup(func() { _ = syscall.Unmount(h.path("scratch"), syscall.MNT_DETACH) })
	v.atThaw(func() { v.writeAll(500) })
	h.fails("more room", v.flags...)
	v.night("")
}

func daemonWithThreads(h *vmHost) {
	v := h.newVM().startDaemon("--object", "iothread,id=io")
	v.monitor("x-blockdev-set-iothread", `"node-name": "n0", "iothread": "io", "force": true`)
	if result := harness.Run(h.T, h.home, h.env, append([]string{"backup"}, v.flags...)...); result.Exit != 0 && !bytes.Contains(result.Stderr, []byte("upgrade it")) {
		h.Errorf("it said %q", result.Stderr)
	}
	if v.monitor("query-jobs", ""); !v.qemu.Running() {
		h.Error("the daemon has crashed")
	}
}
