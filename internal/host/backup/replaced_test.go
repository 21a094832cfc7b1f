//go:build linux

package backup_test

import (
	"errors"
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
			h.afterReading("site/pages/a", sync.OnceFunc(func() {
				before, err := os.Stat(h.path("site"))
				h.must(errors.Join(err, os.RemoveAll(filepath.Join(h.deploy(), c.deleted))))
				if c.source == "site/pages" { // A folder that only leads to a source is described once.
					h.must(os.Chtimes(h.path("site"), time.Time{}, before.ModTime()))
				}
			}))
			h.backup()
		})
	}
}

func TestAFolderThatIsSwappedDuringItsWalkIsSavedWholeAndNotMixed(t *testing.T) {
	for name, c := range map[string]struct{ before, change, displaced string }{
		"the old one is deleted":               {"true", "fill next new; rm -r m; mv next m", ""},
		"only a subfolder is emptied":          {"true", "fill next new; mv m ../last; mv next m; rm ../last/z/toc", ""},
		"the new one was saved under its name": {"fill b new", "rm -r m; mv b m", ""},
		"the old one leaves the sources whole": {"true", "fill next new; mv m ../last; mv next m", " 1/m/z/toc=old"},
	} {
		withHost(t, name, func(h *host) {
			const fill = "fill() { put $1/a/accounts $2; put $1/z/toc $2; }; "
			h.sh(fill + "fill m old; " + c.before)
			h.midway(fill + c.change)
			h.saveWith(0, 0)
			h.expectContent("m/a/accounts", []byte("new"))
			h.expectContent("m/z/toc", []byte("new"))
			h.expectDisplaced("1/m/a/accounts=old 1/m/trigger=" + c.displaced)
		})
	}
}

func TestAFolderThatIsBegunAnewDuringItsWalkKeepsWhatWasRead(t *testing.T) {
	const read, all = "1/m/a/accounts=whole 1/m/trigger=", "1/m/a/accounts=whole 1/m/trigger= 1/m/z/toc=whole"
	for change, displaced := range map[string]string{"rm -r m": read, "mv m ../last; rm -r ../last": read, "put m/lock; mv m ../last": all, "put m/lock; mv m b": all} {
		withHost(t, change, func(h *host) {
			h.sh("put m/a/accounts whole; put m/z/toc whole")
			h.midway(change + "; put m/a/accounts half")
			h.saveWith(0, 0)
			h.compare()
			h.expectDisplaced(displaced)
		})
	}
}

func TestAScratchFolderThatIsBegunAnewRaisesNoAlarm(t *testing.T) {
	h := newHost(t)
	h.sh("mkdir z")
	h.midway("put z/work/a; put z/work/b")
	h.during("z/work/a", func() { h.sh("rm -r z/work; put z/work/a") })
	h.saveWith(0, 0)
}

func TestSourcesInAFolderThatIsSwappedBetweenThemAreOfOneVersion(t *testing.T) {
	for _, end := range []string{"true", "rm -r ../last"} {
		withHost(t, end, func(h *host) {
			const fill = "fill() { put $1/a/accounts $2; put $1/b $2; put $1/m/trigger; put $1/z/toc $2; }; "
			h.sh(fill + "fill dump old")
			h.options.Sources, h.adjust = nil, (*backup.Backup).UseOneWorker
			for _, name := range []string{"a", "b", "m", "z"} {
				h.options.Sources = append(h.options.Sources, backup.Source{Path: h.path("dump/" + name)})
			}
			h.during("dump/m/trigger", func() { time.Sleep(tick); h.sh(fill + "fill next new; mv dump ../last; mv next dump; " + end) })
			h.saveWith(0, 0)
			h.expectDisplaced("1/dump/a/accounts=old 1/dump/b=old 1/dump/m/trigger=")
			for _, name := range []string{"a/accounts", "b", "z/toc"} {
				h.expectContent("dump/"+name, []byte("new"))
			}
		})
	}
}

func TestAFolderThatKeepsBeingReplacedIsPartial(t *testing.T) {
	h := newHost(t)
	h.deploy()
	h.afterReading("site/pages/a", func() { h.must(os.RemoveAll(h.deploy())) })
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
