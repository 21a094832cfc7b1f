//go:build linux

package backup_test

import (
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/host/backup"
)

// deploy swaps a new version of the folder "site" in, and returns where the old one is.
func (h *host) deploy() string {
	time.Sleep(tick)
	other := filepath.Join(h.TempDir(), "site")
	h.must(os.MkdirAll(filepath.Join(other, "pages"), 0o755))
	for _, name := range []string{"a", "b", "c"} {
		h.must(os.WriteFile(filepath.Join(other, "pages", name), []byte(other), 0o644))
	}
	h.must(os.MkdirAll(h.path("site"), 0o755))
	h.must(unix.Renameat2(unix.AT_FDCWD, other, unix.AT_FDCWD, h.path("site"), unix.RENAME_EXCHANGE))
	return other
}

func TestAFolderThatIsReplacedIsSavedWhole(t *testing.T) {
	for name, c := range map[string]struct{ source, deleted string }{
		"inside a source":      {"", ""},
		"a source":             {"site", ""},
		"above a source":       {"site/pages", ""},
		"not yet deleted much": {"", "pages/b"},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			h.deploy()
			h.options.Sources = []backup.Source{{Path: h.path(c.source)}}
			before, err := os.ReadFile(h.path("site/pages/a"))
			h.must(err)
			h.during("site/pages/a", func() { h.must(os.RemoveAll(filepath.Join(h.deploy(), c.deleted))) })
			h.saveWith(0, 0)
			h.expect("site site/pages site/pages/a site/pages/b site/pages/c")
			after, err := os.ReadFile(h.path("site/pages/a"))
			h.must(err)
			// What the walk has read stays, and the rest comes from the new folder.
			h.expectContent("site/pages/a", before)
			h.expectContent("site/pages/b", after)
			h.expectContent("site/pages/c", map[bool][]byte{false: before, true: after}[c.deleted == ""])
			h.backup()
		})
	}
}

func TestAFolderThatKeepsBeingReplacedIsPartial(t *testing.T) {
	h := newHost(t)
	h.deploy()
	for _, page := range []string{"a", "b", "c"} {
		h.afterReading("site/pages/"+page, func() { h.must(os.RemoveAll(h.deploy())) })
	}
	if h.save(); !h.entry("site/pages").Partial || !h.reported(backup.Vanished, "site/pages/b") {
		t.Errorf("a restore with --delete would remove what %+v lacks, after %v", h.entry("site/pages"), h.events)
	}
}

func TestAFolderThatIsRenamedAndReplacedIsSavedUnderBothNames(t *testing.T) {
	h := newHost(t)
	h.deploy()
	h.during("site/pages/a", func() {
		h.rename("site", "old")
		h.deploy()
		h.must(os.Chmod(h.path("site"), 0o700))
	})
	h.backup()
}

func TestLinksInARenamedFolderKeepTheirAttributes(t *testing.T) {
	h := newHost(t)
	h.write("current/a", noise(1, 8<<10))
	h.must(os.Link(h.path("current/a"), h.path("current/b")))
	h.must(unix.Setxattr(h.path("current/a"), "user.note", []byte("kept"), 0))
	h.afterReading("current/a", sync.OnceFunc(func() { h.rename("current", "done") }))
	h.save()
	if a, b := h.entry("current/a").Xattrs, h.entry("current/b").Xattrs; len(a) == 0 || !slices.Equal(a, b) {
		t.Errorf("one name has %v, and the other %v", a, b)
	}
}
