//go:build linux

package backup_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/host/backup"
)

// inEachPass calls step in the walk and in each second look, after the folders before "m" and ahead of those after it,
// until step returns false. Files in "m" that are older than the backup make that possible, by one rename each.
func (h *host) inEachPass(step func(pass int) bool) {
	h.adjust = (*backup.Backup).UseOneWorker
	h.write("m/9/trigger")
	for i := range 9 {
		h.write(fmt.Sprintf("m/%d/waiting", i))
	}
	pass, record := 0, h.options.Notify
	h.options.Notify = func(e backup.Event) {
		if record(e); e.Kind != backup.New || filepath.Base(e.Path) != "trigger" {
			return
		}
		if more := step(pass); more {
			pass++
			h.rename(fmt.Sprintf("m/%d/waiting", 9-pass), fmt.Sprintf("m/%d/trigger", 9-pass))
		}
	}
}

func TestFilesThatKeepMovingMakeTheSnapshotPartial(t *testing.T) {
	h := newHost(t)
	h.write("z/job 0", []byte("work"))
	h.backup()
	h.inEachPass(func(pass int) bool {
		h.rename(fmt.Sprint("z/job ", pass), fmt.Sprint("z/job ", pass+1))
		return true
	})
	// A policy expires no snapshot that has dropped a file until a backup is complete, which here may be never.
	if h.saveWith(1, 0); !h.entry("z").Partial {
		t.Error("a restore with --delete would remove what was missed")
	}
}

func TestAFileThatStopsMovingIsSavedWithoutAMark(t *testing.T) {
	h := newHost(t)
	h.write("a/other")
	h.write("y/other")
	h.write("z/job", []byte("work"))
	h.inEachPass(func(pass int) bool {
		if pass == 1 {
			h.rename("y/job", "a/job")
		}
		return pass == 0
	})
	h.during("y/other", func() { h.rename("z/job", "y/job") })
	if s := h.save().Snapshot.Snapshot; s.Busy || s.Omitted > 0 {
		t.Errorf("the snapshot is %+v", s)
	}
	h.expectSomewhere([]byte("work"))
}

// The folders look the same in all these cases as they would after a file that is never where the backup looks.
func TestChangesDuringTheLastSecondLookMarkTheSnapshotWithoutAnAlarm(t *testing.T) {
	for name, change := range map[string]func(h *host, staged string){
		"an upload":       func(h *host, staged string) { h.must(os.Rename(staged, h.path("z/"+filepath.Base(staged)))) },
		"a newer version": func(h *host, staged string) { h.must(os.Rename(staged, h.path("z/other"))) },
		"a temporary file": func(h *host, _ string) {
			h.write("z/lock")
			h.must(os.Remove(h.path("z/lock")))
		},
	} {
		t.Run(name, func(t *testing.T) {
			h, staging := newHost(t), t.TempDir()
			h.write("a/other")
			h.write("z/other")
			for i := range 9 {
				h.must(os.WriteFile(fmt.Sprint(staging, "/", i), nil, 0o600))
			}
			h.inEachPass(func(pass int) bool { change(h, fmt.Sprint(staging, "/", pass)); return true })
			result := h.save()
			if h.expectBusy(result, "z"); result.Changed.Load() > 0 || h.entry("a").Partial || slices.Contains(result.BusyFolders, h.path("a")) {
				t.Errorf("the folder that rested is %+v, the busy ones are %q, and the events %v", h.entry("a"), result.BusyFolders, h.events)
			}
		})
	}
}

func TestAFileThatIsRotatedOntoAUsedNameAndChangesAgainIsSaved(t *testing.T) {
	h := newHost(t)
	for name := range strings.FieldsSeq("n/last z/log z/next") {
		h.write(name, []byte(name))
	}
	h.inEachPass(func(pass int) bool {
		switch pass {
		case 0:
			h.write("y/trigger of the walk")
		case 2:
			h.must(os.Chmod(h.path("n/last"), 0o600))
			h.write("n/new")
		}
		return pass < 2
	})
	h.must(os.Mkdir(h.path("y"), 0o755))
	h.duringSecondLook("y/trigger of the walk", "y", func() {}, func() {
		h.rename("z/log", "n/last")
		h.rename("z/next", "z/log")
	})
	h.save()
	h.expectSomewhere([]byte("z/log"))
}

// Such a file leaves the same listings as temporary files do. So the snapshot is busy, and the folder is named.
func TestAFileThatIsNeverWhereTheBackupLooksMakesTheSnapshotBusy(t *testing.T) {
	for name, c := range map[string]struct{ before, begin, end string }{
		"a file":              {before: "put z/job work"},
		"a folder":            {before: "put z/job/file work"},
		"one that is younger": {begin: "put z/job work"},
		"one that is deleted": {before: "put z/job work", end: "rm a/job"},
		"one that is large":   {before: "truncate -s 2M z/job"},
	} {
		withHost(t, name, func(h *host) {
			h.options.Exclude.LargerThan = 1 << 20
			h.sh("mkdir a z; for i in 0 1 2 3 4 5 6 7 8 9; do put 0/$i/waiting; done; " + c.before)
			h.inEachPass(func(pass int) bool {
				if pass == 0 {
					time.Sleep(2 * tick)
					h.sh(c.begin)
				}
				h.rename("z/job", "a/job")
				h.rename(fmt.Sprintf("0/%d/waiting", pass), fmt.Sprintf("0/%d/first", pass))
				if pass == 4 {
					h.sh(c.end)
				}
				return true
			})
			midway := h.options.Notify
			h.options.Notify = func(e backup.Event) {
				if midway(e); e.Kind == backup.New && filepath.Base(e.Path) == "first" {
					h.rename("a/job", "z/job")
				}
			}
			result := h.save()
			if !h.entry("a").IsEmptyDir() || !h.entry("z").IsEmptyDir() {
				h.Error("the file did not evade the backup")
			}
			h.expectBusy(result, "z")
		})
	}
}

// expectBusy checks that a backup raised no alarm, and is busy because of a folder, which a restore will not prune.
func (h *host) expectBusy(result *backup.Result, folder string) {
	h.Helper()
	if s := result.Snapshot.Snapshot; !s.Busy || s.Omitted > 0 || !slices.Contains(result.BusyFolders, h.path(folder)) || !h.entry(folder).Partial {
		h.Errorf("the snapshot is %+v, with %+v, and the busy folders are %q", s, h.entry(folder), result.BusyFolders)
	}
}

func TestAFileThatEvadesTheWalkAndOneSecondLookIsSaved(t *testing.T) {
	h := newHost(t)
	h.sh("mkdir a; put y/other; put z/job work")
	h.adjust = (*backup.Backup).UseOneWorker
	h.duringSecondLook("y/other", "a", func() { h.rename("z/job", "y/job") }, func() { h.rename("y/job", "a/job") })
	h.afterReading("y/early", func() { time.Sleep(2 * tick) }) // The file that arrives in "a" is then a new one.
	h.write("y/early")
	h.saveWith(0, 0)
	h.expectSomewhere([]byte("work"))
}

func TestAFileThatIsRenamedAtFullSpeedIsSavedOrItsFolderIsNamed(t *testing.T) {
	withHost(t, "one folder", func(h *host) {
		h.write("z/job-0", []byte("work"))
		for i := range 2000 { // The backup looks at these between its listing and the job.
			h.write(fmt.Sprint("z/", i))
		}
		var renaming sync.WaitGroup
		h.Cleanup(renaming.Wait)
		renaming.Go(func() {
			for n := 0; h.Context().Err() == nil; n++ {
				h.rename(fmt.Sprint("z/job-", n), fmt.Sprint("z/job-", n+1))
			}
		})
		for range 5 {
			if result := h.save(); result.Omitted.Load() == 0 && !slices.Contains(result.BusyFolders, h.path("z")) {
				h.expectSomewhere([]byte("work"))
			}
		}
	})
}

func TestALiveServerRaisesNoAlarm(t *testing.T) { withHost(t, "logs and mail", playLiveServer) }

func playLiveServer(h *host) {
	h.must(h.options.Exclude.Patterns.Add("*.old", false))
	h.sh("for d in a z; do put $d/log; put $d/log.1; put $d/audit day; put $d/state; mkdir $d/new $d/cur; done")
	h.inEachPass(func(pass int) bool {
		if time.Sleep(2 * tick); pass == 0 {
			h.sh("for d in a z; do mv $d/log.1 $d/log.2; mv $d/log $d/log.1; mv $d/audit $d/audit.old; done")
		}
		h.sh(fmt.Sprintf(`for d in a z; do echo >>$d/log; echo >>$d/audit; put $d/tmp new; mv $d/tmp $d/state; put $d/lock/pid; rm -r $d/lock
			for mail in $d/new/*; do [ ! -e $mail ] || mv $mail $d/cur; done; put $d/tmp; mv $d/tmp $d/new/%d; done`, pass))
		return true
	})
	h.saveWith(0, 0)
	if e := h.displaced()["1/a/audit"]; e == nil || string(h.content(e)) != "day" {
		h.Errorf("the log that was rotated to an excluded name is displaced as %+v", e)
	}
}

// Each temporary file gets the inode of the file that was replaced just before.
func TestFilesThatAreRewrittenOnADiskWithoutBirthTimesRaiseNoAlarm(t *testing.T) {
	withHost(t, "state files", func(h *host) {
		h.mountDisk("", "ext4 -I 128")
		// A name that is won in one second look is saved in the next, so the names take turns.
		rewrite := func(pass int) bool {
			h.sh(fmt.Sprintf("for i in 0 1 2 3 4; do put z/tmp state; mv z/tmp z/%d$i; done", pass%2))
			return true
		}
		h.inEachPass(func(pass int) bool { time.Sleep(time.Second); return rewrite(pass) }) // The times are in whole seconds.
		rewrite(0)
		rewrite(1)
		h.saveWith(0, 0)
	})
}
