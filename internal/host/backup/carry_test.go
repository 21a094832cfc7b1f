//go:build linux

package backup_test

import (
	"bytes"
	"errors"
	"os"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/backup"
)

// newUserHost is newHostAlone for a process that can't read what modes forbid.
func newUserHost(t *testing.T) *host {
	if os.Geteuid() == 0 {
		t.Setenv("TMPDIR", "/var/tmp") // The usual one may be closed to other users.
		if err := syscall.Seteuid(65534); err != nil {
			t.Skip("there is no other user to be:", err)
		}
		t.Cleanup(func() { _ = syscall.Seteuid(0) })
	}
	return newHostAlone(t)
}

// lock makes files and folders unreadable, until the function that it returns is called, wherever they are by then.
func (h *host) lock(names ...string) (unlock func()) {
	var files []*os.File
	for _, name := range names {
		file, err := os.Open(h.path(name))
		h.must(errors.Join(err, file.Chmod(0)))
		h.Cleanup(func() { h.must(errors.Join(file.Chmod(0o700), file.Close())) })
		files = append(files, file)
	}
	return func() {
		for _, file := range files {
			h.must(file.Chmod(0o700))
		}
	}
}

// expectCarried checks that an entry is marked as last read by a backup.
func (h *host) expectCarried(name string, from *backup.Result) {
	h.Helper()
	want := manifest.TimeOf(from.Snapshot.Snapshot.Time)
	if e := h.entry(name); e.Carried == nil || e.Carried.LastRead != want || e.Carried.Why == "" || e.Omitted != "" {
		h.Errorf("%s is %+v with the mark %+v, and was read at %v", name, e, e.Carried, want)
	}
}

func (h *host) saveWith(omitted, dropped uint64) {
	h.Helper()
	if r := h.save().Snapshot.Snapshot; r.Omitted != omitted || r.Dropped != dropped {
		h.Errorf("%d omitted and %d dropped, want %d and %d, after %v", r.Omitted, r.Dropped, omitted, dropped, h.events)
	}
}

func (h *host) expectContent(name string, data []byte) {
	h.Helper()
	if !bytes.Equal(h.content(h.entry(name)), data) {
		h.Errorf("%s has other content", name)
	}
}

func TestWhatCannotBeReadIsCarriedUntilItCan(t *testing.T) {
	for _, dir := range []string{"", deep} {
		t.Run("", func(t *testing.T) {
			h := newUserHost(t)
			h.write(dir+"secret", noise(1, 1<<20))
			h.write(dir+"private/a", noise(2, 10))
			h.write(dir+"private/b", noise(3, 10))
			first := h.backup()
			unlockInner := h.lock(dir + "private/b")
			unlock := h.lock(dir+"secret", dir+"private")
			for range 2 {
				h.saveWith(2, 0)
				h.expectCarried(dir+"secret", first)
				h.expectCarried(dir+"private", first)
				h.expectContent(dir+"secret", noise(1, 1<<20))
				h.expectContent(dir+"private/a", noise(2, 10))
				h.loseCache()
			}
			unlock()
			h.saveWith(1, 0)
			h.expectCarried(dir+"private/b", first)
			unlockInner()
			h.backup()
			for name, e := range h.walk(h.entry(dir), "", map[string]*manifest.Entry{}) {
				if e.Carried != nil {
					t.Errorf("%s is still marked", name)
				}
			}
		})
	}
}

func TestAMissingSourceIsCarried(t *testing.T) {
	h := newHost(t)
	h.write("etc/hosts", noise(1, 10))
	h.write("disk/data/file", noise(2, 10))
	h.options.Sources = []backup.Source{{Path: h.path("etc")}, {Path: h.path("disk/data")}}
	first := h.save()
	h.must(os.RemoveAll(h.path("disk")))
	h.saveWith(1, 0)
	h.expectCarried("disk/data", first)
	h.expectContent("disk/data/file", noise(2, 10))

	h.options.Time = time.Unix(1e9, 0) // History must not get later files.
	if h.saveWith(1, 0); h.entry("disk/data").Omitted == "" {
		t.Errorf("the import has %+v", h.entry("disk/data"))
	}
}

func TestCarryingFollowsRenames(t *testing.T) {
	h := newUserHost(t)
	h.write("never/file")
	h.lock("never")
	h.write("sales/contracts/one", noise(1, 10))
	h.write("sales/prices", noise(2, 10))
	first := h.save()
	h.lock("sales/contracts", "sales/prices")
	h.saveWith(3, 0)
	h.must(os.Chtimes(h.path("sales/contracts"), time.Now(), time.Now()))
	h.rename("sales", "europe")
	h.saveWith(3, 0)
	h.rename("europe/contracts", "europe/signed")
	h.rename("europe/prices", "list")
	h.saveWith(3, 0)
	h.expectCarried("europe/signed", first)
	h.expectCarried("list", first)
	h.expectContent("europe/signed/one", noise(1, 10))
	h.expectContent("list", noise(2, 10))
}

func TestARenameThatCannotBeFollowedCountsAsDropped(t *testing.T) {
	h := newUserHost(t)
	h.write("sales/contracts/one", noise(1, 10))
	h.backup()
	h.lock("sales/contracts")
	h.rename("sales", "europe")
	h.loseCache()
	h.saveWith(1, 1)
	h.saveWith(1, 0)
}

func TestNothingIsCarriedFromAFolderThatIsOnlyAlike(t *testing.T) {
	h := newUserHost(t)
	h.write("day-1/secret", noise(1, 10))
	h.backup()
	h.write("day-2/secret", noise(2, 10))
	h.lock("day-2/secret")
	if h.saveWith(1, 0); h.entry("day-2/secret").Omitted == "" {
		t.Errorf("the snapshot has %+v", h.entry("day-2/secret"))
	}
}

func TestWhatTheSiteHasLostIsNotCarried(t *testing.T) {
	h := newUserHost(t)
	h.write("damaged/file", noise(1, 10))
	h.write("sound/file", noise(2, 10))
	first := h.backup()
	delete(h.site.chunks, h.entry("damaged/file").Extents[0].Name)
	h.lock("damaged", "sound")
	h.saveWith(2, 1)
	h.expectCarried("sound", first)
	h.expect("damaged sound sound/file")
}

func TestAFileThatIsCarriedIntoANewFolderKeepsItsAge(t *testing.T) {
	h := newUserHost(t)
	h.write("ledger", []byte("march"))
	first := h.backup()
	h.write("new/other")
	h.rename("ledger", "new/ledger")
	h.write("new/ledger", []byte("april"))
	edited := first.Snapshot.Snapshot.Time.Add(time.Hour)
	h.must(os.Chtimes(h.path("new/ledger"), edited, edited))
	h.lock("new/ledger")
	h.saveWith(1, 0)
	h.expectCarried("new/ledger", first)
	if h.entry("new/ledger").ModTime.Time().Equal(edited) {
		t.Error("the old content has the time of the edit, so a later restore would take it for up to date")
	}
}

func TestWhatIsExcludedIsNotCarried(t *testing.T) {
	h := newHost(t)
	for _, name := range []string{"etc/hosts", "disk/kept", "disk/sub/secret.key", "disk/sub/kept", "disk/cache/file", "cache/file"} {
		h.write(name, noise(1, 10))
	}
	h.write("disk/large", noise(2, 1000))
	h.options.Sources = []backup.Source{{Path: h.path("etc")}, {Path: h.path("disk")}, {Path: h.path("cache")}}
	first := h.save()
	h.must(errors.Join(os.RemoveAll(h.path("disk")), os.RemoveAll(h.path("cache"))))
	h.must(errors.Join(h.options.Exclude.Patterns.Add("*.key", false), h.options.Exclude.Patterns.Add("cache/", false)))
	h.options.Exclude.LargerThan = 100
	for range 2 {
		h.saveWith(2, 0)
		h.expect("cache disk disk/kept disk/sub disk/sub/kept etc etc/hosts")
		h.expectCarried("disk", first)
		if !h.entry("disk").Partial || !h.entry("disk/sub").Partial {
			t.Error("a folder passes for complete")
		}
	}
}

func TestARecoveryKitIsCarriedOnlyIfItIsNamed(t *testing.T) {
	const whole = "home home/kit home/kit/admin.profile home/kit/recovery home/kit/recovery/root.pem"
	for _, c := range []struct{ source, locked, want string }{
		{"", "home", "home home/kit home/root.pem"},
		{"home", "home", "home home/kit home/root.pem"},
		{"", "home/kit/recovery", "home home/kit home/kit/admin.profile home/kit/recovery home/root.pem"},
		{"home/kit", "home/kit", whole},
		{"home/kit", "home/kit/recovery", whole},
		{"home/kit", "home/kit/recovery/root.pem", whole},
	} {
		t.Run(c.source+" "+c.locked, func(t *testing.T) {
			h := newUserHost(t)
			key := h.rootKey()
			h.write("home/kit/recovery/root.pem", key)
			h.write("home/kit/admin.profile", noise(1, 10))
			h.write("home/root.pem", noise(2, 10))
			h.options.Sources = []backup.Source{{Path: h.dir}, {Path: h.path("home/kit")}}
			h.backup()
			h.options.Sources = []backup.Source{{Path: h.path(c.source)}, {Path: h.TempDir()}}
			h.lock(c.locked)
			h.saveWith(1, 0)
			if h.expect(c.want); c.want == whole {
				h.expectContent("home/kit/recovery/root.pem", key)
			}
		})
	}
}

func TestUnreadIsEqualOnlyIfTheSameWasOmittedAndCarried(t *testing.T) {
	h := newUserHost(t)
	h.write("books/ledger", noise(1, 10))
	h.write("key", noise(2, 10))
	h.write("never", noise(3, 10))
	h.lock("never")
	seen := map[uint64]bool{0: true, h.save().Snapshot.Snapshot.Unread: true}
	for i, edited := range []string{"other", "books/ledger", "key"} {
		h.write(edited, noise(4, 10))
		h.save()
		unlock := h.lock("books", "key")
		unread := h.save().Snapshot.Snapshot.Unread
		h.write("other", noise(i, 20))
		h.loseCache()
		if again := h.save().Snapshot.Snapshot; seen[unread] || again.Unread != unread || again.Dropped > 0 {
			t.Errorf("after an edit of %s: %d, and then %+v, after %v", edited, unread, again, seen)
		}
		seen[unread] = true
		unlock()
	}
}

func TestANewFileDoesNotGetTheContentOfADeletedOneWithItsName(t *testing.T) {
	for _, deleted := range []string{"home/report", "home"} {
		t.Run(deleted, func(t *testing.T) {
			h := newUserHost(t)
			for _, name := range []string{"other", "home/other", "home/report"} {
				h.write(name, []byte("first"))
			}
			h.save()
			h.must(os.RemoveAll(h.path(deleted)))
			h.save()
			time.Sleep(2 * tick)
			h.write("home/report", []byte("second"))
			h.lock("home/report")
			for range 2 {
				if h.saveWith(1, 0); h.entry("home/report").Carried != nil {
					t.Errorf("the snapshot has %q", h.content(h.entry("home/report")))
				}
			}
		})
	}
}

func TestTheNewestSavedVersionIsCarriedWhateverTheBase(t *testing.T) {
	for name, mislead := range map[string]func(h *host, saveNewest func()){
		"a stale cache": func(h *host, saveNewest func()) {
			stale := h.options.Cache
			h.options.Cache = nil
			saveNewest()
			h.options.Cache = stale
		},
		"new paths, and another job": func(h *host, saveNewest func()) {
			saveNewest()
			home := h.options.Sources
			h.options.Sources = []backup.Source{{Path: h.path("etc")}}
			h.save()
			h.options.Sources = []backup.Source{home[0], {Path: h.TempDir()}}
		},
		"a night without the disk": func(h *host, saveNewest func()) {
			saveNewest()
			h.rename("home", "unmounted")
			h.must(os.Mkdir(h.path("home"), 0o755))
			h.save()
			h.must(os.Remove(h.path("home")))
			h.rename("unmounted", "home")
		},
		"the same, and the file is then replaced": func(h *host, saveNewest func()) {
			saveNewest()
			h.rename("home", "unmounted")
			h.must(os.Mkdir(h.path("home"), 0o755))
			h.save()
			h.must(os.Remove(h.path("home")))
			h.rename("unmounted", "home")
			time.Sleep(2 * tick)
			h.write("next")
			h.rename("next", "home/thesis")
		},
		"a night at a site that lagged": func(h *host, saveNewest func()) {
			saveNewest()
			late := h.site.snapshots[1]
			h.site.snapshots = h.site.snapshots[:1]
			unlock := h.lock("home/thesis", "home/private")
			h.save()
			unlock()
			h.site.snapshots = slices.Insert(h.site.snapshots, 1, late)
		},
	} {
		t.Run(name, func(t *testing.T) {
			h := newUserHost(t)
			h.options.Sources = []backup.Source{{Path: h.path("home")}}
			for _, name := range []string{"etc/hosts", "home/thesis", "home/private/same", "home/private/deep/edited", "home/private/deep/a.key"} {
				h.write(name, noise(1, 10))
			}
			h.save()
			h.write("home/thesis", noise(2, 5<<20))
			h.write("home/private/deep/edited", noise(3, 10))
			var newest *backup.Result
			mislead(h, func() { newest = h.save() })
			h.lock("home/thesis", "home/private")
			h.must(h.options.Exclude.Patterns.Add("*.key", false))
			for range 2 {
				h.saveWith(2, 0)
				h.expectCarried("home/thesis", newest)
				h.expectCarried("home/private", newest)
				h.expect("home home/private home/private/deep home/private/deep/edited home/private/same home/thesis")
				h.expectContent("home/thesis", noise(2, 5<<20))
				h.expectContent("home/private/deep/edited", noise(3, 10))
			}
			if len(h.sent("home/thesis")) > 0 {
				t.Error("what the base has was sent again")
			}
		})
	}
}

func TestALossThatCannotBeCarriedCountsOnce(t *testing.T) {
	h := newUserHost(t)
	h.write("ledger", noise(1, 10))
	h.backup()
	delete(h.site.chunks, h.entry("ledger").Extents[0].Name)
	away := h.TempDir() + "/ledger"
	h.must(os.Rename(h.path("ledger"), away))
	h.backup()
	h.must(os.Rename(away, h.path("ledger")))
	h.lock("ledger")
	h.saveWith(1, 1)
	h.saveWith(1, 0)
}
