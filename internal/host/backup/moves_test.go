//go:build linux

package backup_test

import (
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// withShare returns a host that has another disk at z, or else another mount of the same.
func withShare(t *testing.T, flags uintptr) *host {
	h := newHost(t)
	h.must(os.Mkdir(h.path("z"), 0o755))
	if err := unix.Mount(h.path("z"), h.path("z"), "tmpfs", flags, "size=1m"); err != nil {
		t.Skip("a file system needs privileges:", err)
	}
	t.Cleanup(func() { h.must(unix.Unmount(h.path("z"), unix.MNT_DETACH)) })
	h.write("b", noise(1, 10))
	h.write("z/ledger", noise(2, 100))
	return h
}

// during runs change in the first pass, before that comes to z. It counts the passes.
func (h *host) during(change func()) (passes *int) {
	passes = new(int)
	h.afterReading("b", func() {
		if *passes++; *passes == 1 {
			change()
		}
	})
	return passes
}

func TestAFileThatIsEditedAfterAMoveBetweenDisksIsSaved(t *testing.T) {
	for name, c := range map[string]struct {
		flags    uintptr
		underWay bool
	}{"disk": {}, "bind mount": {flags: unix.MS_BIND}, "under way": {underWay: true}} {
		t.Run(name, func(t *testing.T) {
			h := withShare(t, c.flags)
			if c.underWay {
				h.write("a", noise(2, 100)[:10])
			}
			h.during(func() {
				h.moveByCopy("z/ledger", "a")
				time.Sleep(tick)
				h.write("a", noise(2, 110))
			})
			h.backup()
		})
	}
}

func TestANewFileCostsNoSecondPassIfNoOtherDiskChanges(t *testing.T) {
	h := withShare(t, 0)
	passes := h.during(func() {
		time.Sleep(tick)
		h.write("a", noise(3, 10))
	})
	if h.save(); *passes != 1 {
		t.Errorf("%d passes", *passes)
	}
}

func TestAPassForANewFileStillNoticesAMove(t *testing.T) {
	h, passes := withShare(t, 0), 0
	h.afterReading("b", func() {
		switch passes++; passes {
		case 1:
			h.write("new", nil)
			h.write("z/new", nil)
		case 2:
			h.moveByCopy("z/ledger", "a")
		}
	})
	if h.backup(); passes != 3 {
		t.Errorf("%d passes", passes)
	}
}
