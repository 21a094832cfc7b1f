//go:build linux

package images

import (
	"errors"
	"net"
	"os"
	"strings"
	"sync"
	"time"

	"github.com/meshvault/meshvault/test/harness"
)

// The backup is killed, and its guard finds a monitor that hangs up, which is to it as one that times out.
func monitorThatDoesNotAnswer(h *vmHost) {
	v := h.startMachine(h.newDisk("a", "qcow2"), "")
	v.startAgent()
	for _, folderIsLost := range []bool{false, true} {
		thawing, proceed := make(chan struct{}), make(chan struct{})
		v.atThaw(sync.OnceFunc(func() {
			close(thawing)
			<-proceed
		}))
		cmd := h.home.Command(h.env, append([]string{"backup"}, v.flags...)...)
		h.must(cmd.Start())
		<-thawing
		h.must(os.Rename(v.path("qmp"), v.path("aside")))
		deaf, err := net.ListenUnix("unix", &net.UnixAddr{Name: v.path("qmp")})
		h.must(err)
		deaf.SetUnlinkOnClose(false)
		h.must(errors.Join(deaf.SetDeadline(time.Now().Add(harness.Patience)), cmd.Process.Kill()))
		_ = cmd.Wait()
		close(proceed)
		guard, err := deaf.Accept()
		if h.must(err); folderIsLost {
			h.must(errors.Join(os.RemoveAll(v.path("scratch")), os.Mkdir(v.path("scratch"), 0o700)))
		}
		h.must(errors.Join(os.Rename(v.path("aside"), v.path("qmp")), guard.Close(), deaf.Close()))
		if !folderIsLost {
			harness.Eventually(h.T, "the guard's clean-up", func() bool { return v.isClean(0) })
		}
	}
	if v.savesVDA("no bitmap"); !v.isClean(1) {
		h.Error("it has not cleaned up")
	}
}

func agentThatRefuses(h *vmHost) {
	v := h.newVM().startDaemon()
	v.refusing.Store(true)
	v.night("no bitmap")
	v.night("")

	// It freezes the guest, and then refuses for a while.
	v.refusing.Store(false)
	v.onAgent.Store(new(func(frozen bool) { v.refusing.Store(frozen) }))
	h.fails("may still be frozen", v.flags...)
	if n := h.backup("", v.flags...); !strings.Contains(n.said, "may still be frozen") {
		h.Errorf("it said %q", n.said)
	}
	v.refusing.Store(false)
	harness.Eventually(h.T, "the guard's thaw", func() bool { return v.isClean(2) })
}

func agentThatRefusesLibvirt(h *vmHost) {
	d := h.newDomain("qcow2")
	d.playAgent()
	d.virsh("start", "web")
	h.must(os.Mkdir(h.path("refusing"), 0o700))
	d.night("no bitmap", 1)
	d.night("", 1)

	// It freezes the guest, and then refuses for a while.
	h.must(os.Remove(h.path("refusing")))
	if d.atBegin(func(*os.Process) { h.must(os.Mkdir(h.path("refusing"), 0o700)) }) == nil {
		h.Error("a backup that left the guest frozen has succeeded")
	}
	if n := h.backup("", d.flags...); !strings.Contains(n.said, "may still be frozen") {
		h.Errorf("it said %q", n.said)
	}
	h.must(os.Remove(h.path("refusing")))
	harness.Eventually(h.T, "the guard's thaw", d.isClean)
}
