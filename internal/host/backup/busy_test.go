//go:build linux

package backup_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/host/backup"
)

// inEachPass calls step in the walk and in each sweep, after the folders before "m" and ahead of those after it,
// until step returns false. Files in "m" that are older than the backup make that possible, by one rename each.
func (h *host) inEachPass(step func(pass int) bool) {
	h.adjust = (*backup.Backup).UseOneWorker
	h.write("m/9/trigger")
	for i := range 9 {
		h.write(fmt.Sprintf("m/%d/waiting", i))
	}
	pass := 0
	h.options.Notify = func(e backup.Event) {
		if e.Kind != backup.New || filepath.Base(e.Path) != "trigger" {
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

// The backup sees the same in all these cases as it would of a file that is never where it looks.
func TestChangesDuringTheLastSweepMarkTheSnapshotWithoutAnAlarm(t *testing.T) {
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
			if s := h.save().Snapshot.Snapshot; !s.Busy || s.Omitted+s.Changed > 0 || !h.entry("z").Partial || h.entry("a").Partial {
				t.Errorf("the snapshot is %+v, with %+v and %+v", s, h.entry("a"), h.entry("z"))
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
	h.duringSweep("y/trigger of the walk", "y", func() {}, func() {
		h.rename("z/log", "n/last")
		h.rename("z/next", "z/log")
	})
	h.save()
	h.expectSomewhere([]byte("z/log"))
}
