//go:build linux

package backup_test

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/backup"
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

// during runs change once, when the file name has been read. The later entries of its folder wait for that.
func (h *host) during(name string, change func()) { h.afterReading(name, sync.OnceFunc(change)) }

// duringSecondLook runs walk once the walk has read the file trigger, and secondLook when the
// second look has listed the folder dir, but not yet the folders above that.
func (h *host) duringSecondLook(trigger, dir string, walk, secondLook func()) {
	h.during(trigger, func() { h.write(dir + "/arrival"); walk() })
	h.during(dir+"/arrival", secondLook)
}

// expectSomewhere checks that a file of the snapshot begins with data. It may be displaced.
func (h *host) expectSomewhere(data []byte) {
	h.Helper()
	entries := h.walk(h.entry(""), "", map[string]*manifest.Entry{})
	maps.Copy(entries, h.displaced())
	for _, e := range entries {
		if e.Type == manifest.File && bytes.HasPrefix(h.content(e), data) {
			return
		}
	}
	h.Errorf("%q is in none of %q", data, slices.Sorted(maps.Keys(entries)))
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
			h.during("b", func() {
				h.moveByCopy("z/ledger", "a")
				time.Sleep(tick)
				h.write("a", noise(2, 110))
			})
			h.backup()
		})
	}
}

func TestTheSecondLookReadsOnlyWhatTheSnapshotLacks(t *testing.T) {
	for name, prepare := range map[string]func(h *host){
		"cache":            func(*host) {},
		"no cache":         func(h *host) { h.options.Cache = nil },
		"unwritable cache": func(h *host) { h.must(os.RemoveAll(h.options.Cache.Dir())) },
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			prepare(h)
			h.write("a.log", noise(1, 1000))
			h.write("b", noise(2, 100))
			staged := h.TempDir() + "/upload"
			h.must(os.WriteFile(staged, noise(3, 10), 0o600))
			h.during("b", func() {
				h.must(os.Rename(staged, h.path("an upload")))
				h.write("a.log", noise(1, 1001))
			})
			if result := h.save(); result.Read.Load() != 1110 || result.Omitted.Load() != 0 || h.entry("").Partial {
				t.Errorf("%d bytes were read, and %d items omitted from %+v", result.Read.Load(), result.Omitted.Load(), h.entry(""))
			}
			h.expect("a.log an upload b")
		})
	}
}

func TestTheNextBackupKnowsWhatTheSecondLookAdded(t *testing.T) {
	h := newHost(t)
	h.write("deep/a", noise(1, 10))
	h.write("deep/z/thesis", noise(2, 10))
	h.during("deep/a", func() { h.rename("deep/z", "deep/y") })
	h.backup()
	if read := h.backup().Read.Load(); read != 0 || h.site.reads != 0 {
		t.Errorf("%d bytes were read, and the site was asked %d times", read, h.site.reads)
	}
}

func TestAFolderThatMovesBehindTheWalkIsNotReadAgain(t *testing.T) {
	h := newHost(t)
	h.write("z/thesis", noise(1, 1000))
	h.backup()
	h.write("a", noise(2, 10))
	h.during("a", func() { h.rename("z", "y") })
	if read := h.backup().Read.Load(); read != 10 {
		t.Errorf("%d bytes were read", read)
	}
}

func TestANameThatHoldsAnotherFileIsReadAgain(t *testing.T) {
	for name, create := range map[string]func(h *host){
		"file":    func(h *host) { h.write("a", noise(1, 20)) },
		"folder":  func(h *host) { h.write("a/inner/file", noise(1, 20)) },
		"symlink": func(h *host) { h.must(os.Symlink("b", h.path("a"))) },
		"source": func(h *host) {
			h.write("a", noise(1, 20))
			h.options.Sources = append(h.options.Sources, backup.Source{Path: h.path("a")})
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			create(h)
			h.write("b", noise(2, 10))
			h.write("z", noise(3, 20))
			move := sync.OnceFunc(func() { h.must(os.RemoveAll(h.path("a"))); h.rename("z", "a") })
			read := make(chan struct{})
			h.during("a/inner/file", func() { close(read) })
			h.during("b", func() {
				if name == "folder" { // Another worker has it.
					<-read
				}
				move()
			})
			h.backup()
		})
	}
}

func TestTheSecondLookRemovesNothing(t *testing.T) {
	h := newHost(t)
	h.write("b", []byte("moves during the second look"))
	h.write("c", []byte("is deleted"))
	h.write("d/trigger")
	h.duringSecondLook("d/trigger", "d", func() { h.must(os.Remove(h.path("c"))) }, func() { h.rename("b", "d/b") })
	h.save()
	h.expect("b c d d/arrival d/b d/trigger")
}

func TestAFileThatIsRotatedDuringTheSecondLookStaysInTheSnapshot(t *testing.T) {
	for _, to := range []string{"old/new name", "old/trigger"} {
		t.Run(to, func(t *testing.T) {
			h := newHost(t)
			h.write("log", []byte("yesterday"))
			h.write("old/trigger")
			h.duringSecondLook("old/trigger", "old", func() { h.write("busy") }, func() {
				h.rename("log", to)
				h.rename("busy", "log")
			})
			h.save()
			h.expectSomewhere([]byte("yesterday"))
		})
	}
}

func TestAFolderThatIsRotatedDuringTheSecondLookStaysInTheSnapshot(t *testing.T) {
	h := newHost(t)
	h.write("archive/trigger")
	h.write("current/deep/ledger", []byte("yesterday"))
	h.write("next/deep/ledger", []byte("today"))
	h.adjust = (*backup.Backup).UseOneWorker
	h.duringSecondLook("archive/trigger", "archive", func() {}, func() {
		h.rename("current", "archive/last")
		h.rename("next", "current")
	})
	h.save()
	h.expectSomewhere([]byte("yesterday"))
	h.expectSomewhere([]byte("today"))
}

func TestAFileThatIsMadeDuringTheSecondLookDropsNothing(t *testing.T) {
	for name, c := range map[string]struct {
		rotated, files string
	}{
		"within the sources": {"old/log", "busy= log=today old/arrival= old/log=yesterday old/trigger="},
		"out of the sources": {"../outside", "busy= log=today old/arrival= old/trigger="},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			h.write("log", []byte("yesterday"))
			h.write("old/trigger")
			h.duringSecondLook("old/trigger", "old", func() { h.write("busy") }, func() {
				h.rename("log", c.rotated)
				time.Sleep(tick)
				h.write("log", []byte("today"))
			})
			h.save()
			h.expectFiles(c.files)
			h.expectDisplaced("1/log=yesterday")
		})
	}
}

func TestAnUnmountDuringTheBackupReplacesNothing(t *testing.T) {
	h := newHost(t)
	h.write("disk/ledger", []byte("under the mount point"))
	if err := unix.Mount("", h.path("disk"), "tmpfs", 0, "size=1m"); err != nil {
		t.Skip("a file system needs privileges:", err)
	}
	unmount := sync.OnceFunc(func() { h.must(unix.Unmount(h.path("disk"), unix.MNT_DETACH)) })
	defer unmount()
	h.write("disk/ledger", []byte("on the disk"))
	h.during("disk/ledger", unmount)
	h.save()
	h.expectSomewhere([]byte("on the disk"))
}

// Files move at random whenever the backup has read one, in the walk and in the second look.
func TestEveryFileThatMovesOnceIsSaved(t *testing.T) {
	for seed := range uint64(20) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h, random := withShare(t, 0), rand.New(rand.NewPCG(seed, 0))
			folders := []string{"", "a/", "a/deep/", "m/", "z/", "z/deep/"}
			var files []string
			for i := range 30 {
				files = append(files, fmt.Sprintf("%sfile %d.", folders[i%len(folders)], i))
				h.write(files[i], []byte(files[i]))
			}
			var mu sync.Mutex
			unmoved := random.Perm(len(files))
			h.options.Notify = func(backup.Event) {
				mu.Lock()
				defer mu.Unlock()
				if len(unmoved) == 0 || random.IntN(4) == 0 {
					return
				}
				from, to := files[unmoved[0]], fmt.Sprint(folders[random.IntN(len(folders))], "came ", len(unmoved))
				unmoved = unmoved[1:]
				h.must(exec.CommandContext(h.Context(), "mv", h.path(from), h.path(to)).Run())
				if random.IntN(2) == 0 {
					h.must(exec.CommandContext(h.Context(), "truncate", "--size=+5", h.path(to)).Run())
				}
			}
			if omitted := h.save().Omitted.Load(); omitted != 0 {
				t.Errorf("%d omitted", omitted)
			}
			for _, file := range files {
				h.expectSomewhere([]byte(file))
			}
		})
	}
}

// Files and folders move once each, most of them during the second look and onto a name that another has left.
func TestNothingIsLostInAChainOfRenames(t *testing.T) {
	for seed := range seeds(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			h, random := newHost(t), rand.New(rand.NewPCG(seed, 0))
			h.adjust = (*backup.Backup).UseOneWorker
			pick := func(among ...string) string { return among[random.IntN(len(among))] }
			folders := []string{"", "a/", "a/deep/", "m/", "z/", "z/deep/"}
			for _, folder := range folders {
				h.write(folder + "last")
			}
			var names, free []string
			for i := range 14 {
				names = append(names, fmt.Sprintf("%s%s%d.", pick(folders...), pick("b", "k"), i))
				h.write(names[i]+pick("", "/file", "/sub", "/sub/file"), []byte(names[i]))
			}
			unmoved, lookingAgain := names, false
			h.options.Notify = func(e backup.Event) {
				if lookingAgain = lookingAgain || e.Path == h.path("z/last"); !lookingAgain && random.IntN(10) > 0 {
					return
				}
				for range min(len(unmoved), 1+random.IntN(3)) {
					to := fmt.Sprint(pick(folders...), "came ", len(unmoved))
					if len(free) > 0 && random.IntN(4) > 0 {
						to, free = free[0], free[1:]
					}
					h.rename(unmoved[0], to)
					free, unmoved = append(free, unmoved[0]), unmoved[1:]
				}
			}
			h.saveWith(0, 0)
			for _, name := range names {
				h.expectSomewhere([]byte(name))
			}
		})
	}
}
