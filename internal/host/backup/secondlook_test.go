//go:build linux

package backup_test

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/backup"
	"github.com/meshvault/meshvault/internal/host/cache"
)

// sh runs a script in the host's folder. In it, `put PATH TEXT` writes a file.
func (h *host) sh(script string) {
	h.Helper()
	cmd := exec.CommandContext(h.Context(), "sh", "-ec", `put() { mkdir -p "$(dirname "$1")"; printf %s "$2" >"$1"; }; `+script)
	cmd.Dir = h.dir
	if out, err := cmd.CombinedOutput(); err != nil {
		h.Errorf("%s: %v: %s", script, err, out)
	}
}

// midway runs a script once the walk has passed the names before "m", and has reached none after it.
func (h *host) midway(script string) {
	h.adjust = (*backup.Backup).UseOneWorker
	h.write("m/trigger")
	h.during("m/trigger", func() { time.Sleep(tick); h.sh(script) })
}

// withHost runs a test on a host of its own.
func withHost(t *testing.T, name string, test func(*host)) {
	t.Run(name, func(t *testing.T) { test(newHost(t)) })
}

// mountDisk mounts a new disk of a kind at a name.
func (h *host) mountDisk(name, kind string) {
	image := filepath.Join(h.TempDir(), "image")
	const script = `mkdir -p "$1" && truncate -s 128M "$0" && mkfs.$2 -q "$0" && mount -o loop "$0" "$1"`
	if out, err := exec.CommandContext(h.Context(), "sh", "-c", script, image, h.path(name), kind).CombinedOutput(); err != nil {
		h.Skipf("a disk needs privileges: %s", out)
	}
	h.Cleanup(func() { _ = unix.Unmount(h.path(name), unix.MNT_DETACH) }) // The test may have done so.
}

func TestTheSecondLookKeepsWhatWasSavedAndAddsWhatWasMissed(t *testing.T) {
	// The snapshot must have want, all that the walk had read before the change, and under its name all that the sources have after it.
	// Each change also touches a folder ahead of the walk, as on any live server.
	for name, c := range map[string]struct {
		before, change string
		want           []string
	}{
		"a log is rotated to an excluded name": {
			"put a/log day", "mv a/log a/log.old; put a/log", []string{"day"}},
		"a folder leaves the sources, and a symlink stays": {
			"put a/data/file work", "mv a/data ../outside; ln -s ../../outside a/data", []string{"work"}},
		"a folder leaves the sources, and is made anew": {
			"put a/data/file work", "mv a/data ../outside; put a/data/file new", []string{"work"}},
		"a saved file takes the name": {
			"put a/dump first; put b/next second", "mv a/dump ../outside; mv b/next a/dump", []string{"first", "second"}},
		"a saved folder takes the name": {
			"put a/now/f first; put a/next/f second", "mv a/now ../outside; mv a/next a/now", []string{"first", "second"}},
		"a missed file starts a long chain": {
			"for i in 1 2 3 4 5 6 7 8; do put a/$i f$i; done; put z/0 f0",
			"for i in 8 7 6 5 4 3 2 1; do mv a/$i a/$((i+1)); done; mv z/0 a/1", []string{"f0", "f1", "f2", "f3", "f4", "f5", "f6", "f7", "f8"}},
		"a missed log is compressed onto the first name of a chain": {
			"put a/1 tue; put a/2 mon; put z/log wed", "mv a/2 a/3; mv a/1 a/2; cp z/log a/1; rm z/log", []string{"mon", "tue", "wed"}},
		"the same, and the oldest log is deleted": {
			"put a/1 tue; put a/2 mon; put a/3 sun; put z/log wed", "mv a/2 a/3; mv a/1 a/2; cp -p z/log a/1; rm z/log", []string{"mon", "tue", "wed"}},
		"the same, and the oldest log is now excluded": {
			"put a/1 tue; put a/2 mon; put z/log wed", "mv a/2 a/2.old; mv a/1 a/2; cp -p z/log a/1", []string{"mon", "tue", "wed"}},
		"a new log starts a chain that leaves the sources": {
			"put a/1 tue; put a/2 mon", "mv a/2 ../outside; mv a/1 a/2; put a/1 wed", []string{"mon", "tue"}},
		"a missed file takes the name of one that is now excluded": {
			"put a/dump first; put z/next second", "mv a/dump a/dump.old; mv z/next a/dump", []string{"first"}},
		"a missed file takes the name of one that has left the sources": {
			"put a/dump first; put z/next second", "mv a/dump ../outside; mv z/next a/dump", []string{"first"}},
		"the same, and it is rewritten": {
			"put a/dump first; put z/next second", "mv a/dump ../outside; mv z/next a/dump; sed -i 1amore a/dump", []string{"first"}},
		"the same with folders": {
			"put a/now/f first; put z/next/f second", "mv a/now ../outside; mv z/next a/now", []string{"first"}},
		"the same, and the missed folder has a further file, and another second look follows": {
			"put a/now/f first; put z/next/f second; put z/next/g; put b/1; put z/1", "mv a/now ../outside; mv z/next a/now; mv z/1 b", []string{"first"}},
		"a missed file takes the name of one that has left and been deleted": {
			"put a/dump first; put z/next second", "mv a/dump ../outside; mv z/next a/dump; rm ../outside", []string{"second"}},
		"a missed file and a saved one change places": {
			"put a/f first; put z/f second", "mv a/f f; mv z/f a/f; mv f z/f", []string{"first", "second"}},
		"a missed folder and a saved one change places": {
			"put a/d/sub/f first; put z/d/sub/f second", "mv a/d d; mv z/d a/d; mv d z/d", []string{"first", "second"}},
		"a missed file replaces a saved one, and is rewritten": {
			"put a/f first; put z/next second", "mv z/next a/f; sed -i 1amore a/f", []string{"second"}},
		"a missed file is packed into a new version of a saved one": {
			"put a/packed old; put z/loose new", "cat z/loose a/packed >a/tmp; mv a/tmp a/packed; rm z/loose", []string{"newold"}},
		"a rotation keeps only one log": {
			"put a/1 tue; put z/log wed", "mv a/1 a/2; cp -p z/log a/1; rm z/log a/2; put z/log", []string{"wed"}},
		"a log is compressed to an excluded name, and the next is begun": {
			"put a/log day", "mv a/log a/log.1; cp -p a/log.1 a/log.old; rm a/log.1; put a/log next", []string{"day"}},
		"a saved folder is replaced by one with old files and new": {
			"put a/d/1 one; put a/d/2 two; put z/d/1 three", "put z/d/2 four; rm -r a/d; mv z/d a/d", []string{"three", "four"}},
		"a log is copied away and deleted, and the next is given its mode": {
			"put a/log day", "cp a/log ../outside; rm a/log; put a/log next; sleep .05; chmod 600 a/log", []string{"day"}},
		"a saved folder is deleted, and half of it is written anew": {
			"put a/d/1 one; put a/d/2 two; put a/d/3 three; put z/old copy",
			"rm -r a/d; put a/d/tmp new; sleep .05; mv a/d/tmp a/d/1; cp -p z/old a/d/2; put a/d/3", []string{"one", "two", "three"}},
		"the same, with only new files": {
			"put a/d/1 one; put a/d/2 two", "rm -r a/d; put a/d/tmp new; sleep .05; mv a/d/tmp a/d/1; put a/d/2 new", []string{"one", "two"}},
		"the same, with a further file, and another second look follows": {
			"put a/d/1 one; put z/old copy; put b/1; put z/1", "rm -r a/d; put a/d/2; cp -p z/old a/d/1; mv z/1 b", []string{"one"}},
		"a log moves to another disk, and a missed file takes its name": {
			"put a/log day; put z/next older", "cp -p a/log ../outside; rm a/log; mv z/next a/log", []string{"older"}},
		"the same with a new file, which is rewritten": {
			"put a/log day", "rm a/log; put z/tmp new; mv z/tmp a/log; sed -i s/x/y/ a/log", []string{"new"}},
		"a missed file is edited, and takes a deleted one's name": {
			"put a/f first; put z/f second", "sed -i s/x/y/ z/f; rm a/f; mv z/f a/f", []string{"second"}},
		"a missed folder is edited, and takes a deleted one's name": {
			"put a/d/f first; put z/d/f second", "sed -i s/x/y/ z/d/f; rm -r a/d; mv z/d a/d", []string{"second"}},
		"a missed file is edited, and takes the name of one that has left": {
			"put a/f first; put z/f second", "sed -i s/x/y/ z/f; mv a/f ../outside; mv z/f a/f", []string{"first"}},
		"a missed folder is copied in place of a deleted one": {
			"put a/d/f first; put z/d/f second", "rm -r a/d; cp -a z/d a/d; rm -r z/d", []string{"first"}},
		"a missed file replaces a saved one, and an editor writes it": {
			"put a/f first; put z/f second", "mv z/f a/f; mv a/f a/f~; cat a/f~ >a/f; rm a/f~", []string{"second"}},
		"a missed file is packed into a saved one, which is deleted first": {
			"put a/f old; put z/f new", "cat z/f a/f >a/tmp; rm a/f z/f; mv a/tmp a/f", []string{"newold"}},
		"logs are rotated into another folder": {
			"put a/1 tue; put a/2 mon; put z/log wed", "rm a/2; mv a/1 a/2; mv z/log a/1; put z/log", []string{"tue", "wed"}},
		"the same, keeping one": {
			"put a/1 tue; put z/log wed", "mv a/1 a/2; mv z/log a/1; put z/log; rm a/2", []string{"wed"}},
		"temporary files from another folder replace a saved one": {
			"put a/f first", "put z/tmp second; mv z/tmp a/f; put z/tmp third; mv z/tmp a/f", []string{"third"}},
		"a folder moves to another disk, and a symlink is renamed into place": {
			"put a/d/f day", "cp -a a/d ../outside; rm -r a/d; ln -s ../../outside a/tmp; mv a/tmp a/d", []string{"day"}},
		"a missed folder takes the name of one that was deleted in a new folder": {
			"put a/d/sub/f first; put z/d/sub/f second", "mkdir a/trash; mv a/d a/trash; rm -r a/trash; mv z/d a/d", []string{"second"}},
		"a missed file does": {
			"put a/d/sub/f first; put z/f second", "mkdir a/trash; mv a/d a/trash; rm -r a/trash; mv z/f a/d", []string{"second"}},
		"a missed file takes the name of one that has left, and is replaced by a copy": {
			"put a/f first; put z/f second", "mv a/f ../outside; mv z/f a/f; cp -p a/f ../copy; rm a/f; cp -p ../copy a/f", []string{"first"}},
		"a missed file takes the name of a hard link that has left the sources": {
			"put a/1 first; ln a/1 a/2; put z/next second; sleep .05", "mv a/1 ../outside; mv z/next a/1", []string{"first", "second"}},
		"missed files take the names of all its links": {
			"put a/1 first; ln a/1 a/2; put z/1; put z/2; sleep .05", "mv a/1 a/2 ..; mv z/1 z/2 a", []string{"first"}},
		"a missed file takes the name of a folder that has moved and lost files": {
			"put a/d/1 one; put a/d/2; put a/d/sub/3; put z/f late", "mv a/d z; mv z/f a/d; rm z/d/2; sed -i 1d z/d/sub/3", []string{"one", "late"}},
		"a missed folder does": {
			"put a/d/1 one; put a/d/2; put z/e/2 late", "mv a/d z; mv z/e a/d; rm z/d/2", []string{"one", "late"}},
		"a file of the moved folder is now excluded instead": {
			"put a/d/1 one; put z/f late", "mv a/d z; mv z/f a/d; mv z/d/1 z/d/1.old", []string{"one"}},
		"a folder replaces a marked one": {
			"put a/.nobackup; put z/results/final work", "rm -r a; mv z/results a", []string{"work"}},
		"a marker is removed": {
			"put a/.nobackup; put z/final work", "rm a/.nobackup; mv z/final a", []string{"work"}},
	} {
		withHost(t, name, func(h *host) {
			h.options.Exclude.Markers = []backup.Marker{{Name: ".nobackup"}}
			h.must(h.options.Exclude.Patterns.Add("*.old", false))
			h.sh("mkdir z; " + c.before)
			read := h.textsBefore("m")
			h.midway("put z/lock; rm z/lock; " + c.change)
			h.saveWith(0, 0)
			for _, text := range slices.AppendSeq(c.want, maps.Values(read)) {
				h.expectSomewhere([]byte(text))
			}
			for name := range h.textsBefore("~") {
				h.expectNewest(name)
			}
		})
	}
}

// textsBefore returns, by name, those of the files whose paths come before a name, and that no pattern *.old excludes.
func (h *host) textsBefore(name string) map[string]string {
	texts := map[string]string{}
	h.must(filepath.WalkDir(h.dir, func(path string, d fs.DirEntry, err error) error {
		if err != nil || !d.Type().IsRegular() || path >= h.path(name) || strings.HasSuffix(path, ".old") {
			return err
		}
		data, err := os.ReadFile(path)
		texts[strings.TrimPrefix(path, h.dir+"/")] = string(data)
		return err
	}))
	return texts
}

func TestAFileThatIsMissedBesideASavedOneIsSavedAlthoughItIsRewritten(t *testing.T) {
	for _, change := range []string{"true", "rm m/a", "mv m/a ../outside"} {
		withHost(t, change, func(h *host) {
			h.sh("put m/a first; put m/z second")
			h.midway(change + "; mv m/z m/a; sed -i s/d/D/ m/a")
			h.saveWith(0, 0)
			h.expectFiles("m/a=seconD")
			h.expectDisplaced("1/m/a=first")
		})
	}
}

func TestACacheThatIsRefilledFromTemporaryFilesRaisesNoAlarm(t *testing.T) {
	h := newHost(t)
	h.mountDisk("", "ext4")
	h.sh("mkdir z; put a/page first")
	h.midway("for i in 1 2; do rm a/page; put z/tmp next; mv z/tmp a/page; done")
	h.saveWith(0, 0)
	h.expectFiles("a/page=next")
	h.expectDisplaced("1/a/page=first")
}

func TestRenamesOnADiskWithoutBirthTimesRaiseNoAlarm(t *testing.T) {
	for name, change := range map[string]string{
		"the saved file moves behind the walk": "mv a/1 a/3; mv z/0 a/1",
		"it moves along a chain":               "mv a/2 a/3; mv a/1 a/2; mv z/0 a/1",
		"it leaves, and a saved one follows":   "mv a/2 a/2.old; mv a/1 a/2; put z/new",
	} {
		withHost(t, name, func(h *host) {
			h.mountDisk("", "ext4 -I 128")
			h.must(h.options.Exclude.Patterns.Add("*.old", false))
			h.sh("put a/1 one; put a/2 two; put z/0 zero")
			h.midway(change)
			h.saveWith(0, 0)
			for _, text := range []string{"zero", "one", "two"} {
				h.expectSomewhere([]byte(text))
			}
		})
	}
}

func TestAFileWhoseSavedFolderGivesWayIsSavedUnderItsNewName(t *testing.T) {
	for rest, files := range map[string]string{"mv a/arrival b": "a=late b/arrival= b/file=work", "rm a/arrival": "a=late b/file=work"} {
		t.Run(rest, func(t *testing.T) {
			h := newHost(t)
			h.adjust = (*backup.Backup).UseOneWorker
			h.sh("put a/file work; put b/file other; put m/trigger; put z/missed late")
			h.duringSecondLook("m/trigger", "a", func() { h.sh("mv z/missed ../outside") }, func() { h.sh(rest + "; mv a/file b/file; rm -r a; mv ../outside a") })
			h.saveWith(0, 0)
			h.expectFiles(files)
			h.expectSomewhere([]byte("other"))
		})
	}
}

func TestAMoveBetweenDisksThatOverwritesAFileInPlaceIsSaved(t *testing.T) {
	h := withShare(t, 0)
	h.write("a/ledger", noise(3, 100))
	h.backup()
	h.midway("cp -p z/ledger a/ledger; rm z/ledger")
	h.backup()
}

func TestAFileThatMovesBetweenDisksOntoASavedOneAndIsEditedIsSaved(t *testing.T) {
	for _, edit := range []string{"echo more >>a/ledger", "sed -i 1amore a/ledger"} {
		t.Run(edit, func(t *testing.T) {
			h := withShare(t, 0)
			h.sh("put a/ledger first; put z/ledger second")
			h.midway("mv z/ledger a/ledger; " + edit)
			h.saveWith(0, 0)
			h.expectSomewhere([]byte("second"))
		})
	}
}

func TestALiveLogThatIsCompressedOnAHostWithTwoDisksRaisesNoAlarm(t *testing.T) {
	h := withShare(t, 0)
	h.sh("put a/log day; put a/log.1 before")
	h.midway("put z/new; echo >>a/log; sleep .05; mv a/log.1 ../outside; cp -p a/log a/log.1; rm a/log; put a/log")
	h.saveWith(0, 0)
}

func TestASourceThatIsRotatedIsKeptBesideItsSuccessor(t *testing.T) {
	h := newHost(t)
	h.write("dump", []byte("whole"))
	h.options.Sources = []backup.Source{{Path: h.path("dump")}, {Path: h.path("m")}}
	h.midway("mv dump dump.old; put dump begun")
	h.saveWith(0, 0)
	h.expectFiles("dump=begun")
	h.expectDisplaced("1/dump=whole")
}

func TestTheSecondLookSavesNothingThatAMarkerExcludes(t *testing.T) {
	h := newHost(t)
	h.options.Exclude.Markers = []backup.Marker{{Name: ".nobackup"}}
	h.sh("put a/sub/kept; put z/.nobackup; put z/sub/secret")
	h.midway("rm -r a; mv z a")
	h.save()
	h.expectFiles("a/.nobackup=")
	h.expectDisplaced("1/a/sub/kept=")
}

func TestASubvolumeThatTakesAnothersPlaceIsSaved(t *testing.T) {
	for _, create := range []string{"create staging", "snapshot current staging"} {
		t.Run(create, func(t *testing.T) {
			h := newHost(t)
			h.mountDisk("", "btrfs")
			h.sh("btrfs subvolume create current; put current/sub/page old; btrfs subvolume " + create + "; put staging/sub/page new")
			h.midway("mv current previous; mv staging current")
			h.saveWith(0, 0)
			h.expectContent("current/sub/page", []byte("new"))
			h.expectContent("previous/sub/page", []byte("old"))
		})
	}
}

func TestADiskIsKnownHoweverItIsMountedAndNamedIfItIsGone(t *testing.T) {
	for name, c := range map[string]struct {
		source, change string
		omitted        uint64
	}{
		"mounted again":             {"a", "mount --bind ../spare a", 0},
		"mounted again, above":      {"a/data", "mount --bind ../spare a", 0},
		"unmounted":                 {"a", "true", 1},
		"unmounted above a source":  {"a/data", "true", 1},
		"unmounted with its folder": {"a", "rmdir a", 1},
		"replaced by another":       {"a", "mount -t tmpfs none a", 1},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			h.mountDisk("../spare", "btrfs")
			h.Cleanup(func() { _ = unix.Unmount(h.path("a"), unix.MNT_DETACH) })
			h.sh("mkdir a; mount --bind ../spare a; mkdir a/data; put z/thesis work")
			h.options.Sources = []backup.Source{{Path: h.path(c.source)}, {Path: h.path("m")}, {Path: h.path("z")}}
			h.midway("mv z/thesis a/data; umount -l a; " + c.change)
			if h.saveWith(c.omitted, 0); c.omitted == 0 {
				h.expectSomewhere([]byte("work"))
			}
		})
	}
}

func TestADiskThatIsMountedBehindTheWalkIsNamedUnlessItIsLeftOut(t *testing.T) {
	for leftOut, omitted := range map[bool]uint64{true: 0, false: 1} {
		t.Run(fmt.Sprint(leftOut), func(t *testing.T) {
			h := newHost(t)
			h.mountDisk("../spare", "ext4")
			h.Cleanup(func() { _ = unix.Unmount(h.path("a"), unix.MNT_DETACH) })
			h.options.Exclude.OtherFileSystems = leftOut
			h.sh("mkdir a z")
			h.midway("mount --bind ../spare a; put z/new")
			h.saveWith(omitted, 0)
			h.expect("a m m/trigger z z/new")
		})
	}
}

func TestAFileThatIsReplacedOnceDoesNotMakeTheBackupBusy(t *testing.T) {
	h := newHost(t)
	h.mountDisk("z", "ext4")
	h.sh("put a/settings first")
	h.midway("sed -i s/first/second/ a/settings; put z/new")
	if h.save().Snapshot.Snapshot.Busy {
		t.Error("the snapshot is busy")
	}
}

func TestAFolderThatCannotBeOpenedAgainIsNamed(t *testing.T) {
	h := newUserHost(t)
	h.adjust = (*backup.Backup).UseOneWorker
	for _, name := range []string{"a/other", "m/trigger", "z/thesis"} {
		h.write(name)
	}
	h.during("m/trigger", func() { h.rename("z/thesis", "a/thesis"); h.lock("a") })
	if h.saveWith(1, 0); !h.reported(backup.Omitted, "a") {
		t.Errorf("the events are %v", h.events)
	}
}

func TestTheSecondLookGivesNoFileMoreReaders(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("other owners need root")
	}
	for name, c := range map[string]struct{ source, before, change, want string }{
		"an open folder takes the name":  {"a", "chown 1001 a; chmod 700 a", "mv a b; put a/sub/new", "0 755"},
		"emptied and opened":             {"a", "chown 1001 a; chmod 700 a", "rm a/sub/old; chmod 755 a; put a/new", "1001 700"},
		"closed, and filled further in":  {"a", "true", "chmod 700 a; put a/sub/new", "0 700"},
		"another user's takes the name":  {"a", "chown 1001 a; chmod 700 a", "mv a b; put a/new; chown 1002 a; chmod 700 a", "1002 700"},
		"another group's takes the name": {"a", "chgrp 1001 a; chmod 750 a", "mv a b; put a/new; chgrp 1002 a; chmod 750 a", "0 750"},
		"a private one, above a source":  {"a/sub", "true", "mv a b; put a/sub/new; chmod 700 a", "0 700"},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			h.options.Sources = []backup.Source{{Path: h.path(c.source)}, {Path: h.path("m")}}
			h.sh("put a/sub/old; " + c.before)
			h.midway(c.change)
			h.save()
			if e := h.entry("a"); fmt.Sprintf("%d %o", e.UID, e.Mode) != c.want {
				t.Errorf("the folder has owner %d and mode %o, want %s", e.UID, e.Mode, c.want)
			}
			// A folder that has taken the name has its own rights, so it must hold none of the earlier one's files.
			if _, mixed := h.walk(h.entry("a"), "", map[string]*manifest.Entry{})["sub/old"]; strings.HasPrefix(c.change, "mv") && (mixed || h.displaced()["1/a/sub/old"] == nil) {
				t.Errorf("the earlier folder's file is not displaced alone: the new folder has it: %v", mixed)
			}
		})
	}
}

func TestAFolderThatIsClosedDuringItsWalkIsSavedClosed(t *testing.T) {
	for _, change := range []string{"chmod 700 m; put m/vault/secret", "mv m private/deep; put private/deep/m/vault/secret"} {
		t.Run(change, func(t *testing.T) {
			h := newHost(t)
			h.sh("mkdir -p m/vault private/deep; chmod 700 private")
			h.midway(change)
			if h.save(); h.entry("m").Mode != 0o700 {
				t.Errorf("the folder has mode %o", h.entry("m").Mode)
			}
		})
	}
}

func TestABackupsOwnTemporaryFilesDoNotMakeItBusy(t *testing.T) {
	for _, cached := range []bool{true, false} {
		t.Run(fmt.Sprint(cached), func(t *testing.T) {
			h := newHostAlone(t)
			h.sh("put a/file; mkdir z")
			h.options.Cache = nil
			if t.Setenv("TMPDIR", h.path("z")); cached {
				var err error
				h.options.Cache, err = cache.Open(h.path("z"), "h", "d")
				h.must(err)
			}
			h.midway("put a/arrival")
			if h.save().Snapshot.Snapshot.Busy {
				t.Error("the snapshot is busy")
			}
			if cached && !h.lookup(h.options.Cache.Dir()).IsEmptyDir() {
				t.Error("the snapshot has the backup's temporary files")
			}
		})
	}
}

// ext4 gives sed's copy the number of the file that the move has just replaced.
func TestARewrittenFileIsSavedAlthoughItHasASavedOnesNumber(t *testing.T) {
	withHost(t, "with no birth times", func(h *host) {
		h.mountDisk("disk", "ext4 -I 128")
		h.sh("put disk/a/f first; put disk/z/next second; put disk/m/trigger")
		h.adjust = (*backup.Backup).UseOneWorker
		h.during("disk/m/trigger", func() { time.Sleep(tick); h.sh("mv disk/z/next disk/a/f; sed -i 1amore disk/a/f") })
		h.saveWith(0, 0)
		h.expectSomewhere([]byte("second"))
	})
}
