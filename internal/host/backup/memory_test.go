//go:build linux

package backup_test

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/backup"
)

func liveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // for the pools
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// heapAtRest waits for the other workers to stop, since what they allocate during a collection counts as live.
func heapAtRest() int64 {
	last := liveHeap()
	for steady := 0; steady < 3; steady++ {
		now := liveHeap()
		if max(now-last, last-now) > 1<<20 {
			steady = 0
		}
		last = now
	}
	return last
}

// heldAtTheBottom nests folders, which fill has filled, and returns the megabytes that
// a second backup holds when it has come to the innermost, so that all are open.
func heldAtTheBottom(t *testing.T, depth int, fill func(h *host, dir string)) (held int64) {
	h, dir := newHostAlone(t), ""
	for range depth {
		dir += "!/"
		h.write(dir + "seed")
		fill(h, dir)
	}
	h.options.Notify = nil
	h.save()
	h.write(dir + "!/bottom")
	before := liveHeap()
	h.options.Notify = func(e backup.Event) {
		if strings.HasSuffix(e.Path, "/bottom") {
			held = heapAtRest() - before
		}
	}
	h.backup()
	if held == 0 {
		t.Fatal("the backup did not report the innermost file")
	}
	t.Logf("%d MB", held>>20)
	return held >> 20
}

func TestOpenFoldersHoldNoLongTargets(t *testing.T) {
	target := strings.Repeat("x", 4000)
	held := heldAtTheBottom(t, 20, func(h *host, dir string) {
		h.must(os.Symlink(target, h.path(dir+"0")))
		for i := 1; i < 1000; i++ {
			h.must(os.Link(h.path(dir+"0"), h.path(fmt.Sprint(dir, i))))
		}
	})
	if held > 80 { // the budgets of the open folders together
		t.Errorf("the open folders hold %d MB", held)
	}
}

func TestWideFoldersShareTheirMemory(t *testing.T) {
	held := heldAtTheBottom(t, 24, func(h *host, dir string) {
		for i := range 8000 {
			h.must(os.Link(h.path(dir+"seed"), h.path(fmt.Sprintf("%s%0240d", dir, i))))
		}
	})
	if held > 110 {
		t.Errorf("the open folders hold %d MB", held)
	}
}

func TestLongAttributesOfAnUnchangedFileAreKept(t *testing.T) {
	h, long := newHost(t), strings.Repeat("x", 2000)
	h.write("file", noise(1, 1000))
	h.must(unix.Setxattr(h.path("file"), "user.long", []byte(long), 0))
	h.backup()
	read := h.backup().Read.Load()
	if e := h.entry("file"); read != 0 || !slices.Contains(e.Xattrs, manifest.Xattr{Name: "user.long", Value: long}) {
		t.Errorf("%d bytes were read, and the attributes are %v", read, e.Xattrs)
	}
}
