//go:build linux

package backup_test

import (
	"context"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/backup"
)

func TestEachFileThatHasHadANameIsInAGenerationOfItsOwn(t *testing.T) {
	h := newHost(t)
	h.sh("put a/f 0; mkdir z; for i in 1 2 3; do put ../$i $i; done")
	h.inEachPass(func(pass int) bool {
		if pass < 3 {
			h.rename(fmt.Sprint("../", pass+1), "a/f")
			h.sh("put z/lock; rm z/lock") // The second look has yet to look there, so another follows.
		}
		return pass < 3
	})
	h.saveWith(0, 0)
	h.expectContent("a/f", []byte("3"))
	h.expectDisplaced("1/a/f=0 2/a/f=1 3/a/f=2")
}

func TestAFileThatIsReplacedAllNightIsReadTwice(t *testing.T) {
	h := newHost(t)
	h.sh("put a/state first; mkdir z")
	h.inEachPass(func(pass int) bool {
		time.Sleep(tick)
		h.sh(fmt.Sprint("put a/tmp ", pass, "; mv a/tmp a/state; put z/lock; rm z/lock"))
		return true
	})
	h.expectBusy(h.save(), "z")
	h.expectContent("a/state", []byte("0"))
	h.expectDisplaced("1/a/state=first")
}

func TestAFolderThatLosesItsNameInTheSameSecondLookAsAFileInItKeepsBoth(t *testing.T) {
	h := newHost(t)
	h.adjust = (*backup.Backup).UseOneWorker
	h.sh("put a/d/f first; put m/trigger; put ../file third")
	h.duringSecondLook("m/trigger", "a/d", func() { h.sh("put a/new; put a/d/tmp second; mv a/d/tmp a/d/f") }, func() { h.sh("mv a/d ../gone; mv ../file a/d") })
	h.saveWith(0, 0)
	h.expectFiles("a/d=third a/new=")
	h.expectDisplaced("1/a/d/f=first 2/a/d/arrival= 2/a/d/f=second")
}

func TestACopyOfTheSameBytesDisplacesNothing(t *testing.T) {
	h := newHost(t)
	h.sh("put a/f same; put a/d/g same")
	h.midway("cp a/f a/tmp; mv a/tmp a/f; cp -a a/d a/tmp; rm -r a/d; mv a/tmp a/d")
	h.backup()
	h.expectDisplaced("")
}

func TestADisplacedFileKeepsALongNameAndItsMetadata(t *testing.T) {
	h, name, note := newHost(t), strings.Repeat("n", 255), strings.Repeat("long ", 600)
	h.sh("put a/" + name + " first; chmod 640 a/" + name)
	h.must(unix.Setxattr(h.path("a/"+name), "user.note", []byte(note), 0))
	h.midway("put a/tmp second; mv a/tmp a/" + name)
	h.backup()
	if e := h.displaced()["1/a/"+name]; e == nil || e.Mode != 0o640 || !slices.Contains(e.Xattrs, manifest.Xattr{Name: "user.note", Value: note}) {
		t.Errorf("the displaced file is %.200v", e)
	}
}

func TestThousandsOfDisplacedFilesAreAllKeptAndFewAreNamed(t *testing.T) {
	const files = 3000
	h := newHost(t)
	h.options.Verbose, h.adjust = false, (*backup.Backup).UseOneWorker
	fill := func(text string) {
		for i := range files {
			h.write("tmp", fmt.Append(nil, text, i))
			h.rename("tmp", fmt.Sprint("a/", i))
		}
	}
	h.sh("mkdir a; put m/target; ln -s target m/source")
	fill("old")
	// Without Verbose, only a notice can trigger the change. A source that is a symlink gives one.
	h.options.Sources = []backup.Source{{Path: h.path("a")}, {Path: h.path("m/source")}}
	record, changed := h.options.Notify, false
	h.options.Notify = func(e backup.Event) {
		if changed {
			record(e)
		} else {
			changed = true
			fill("new")
		}
	}
	result := h.save()
	if kept := len(h.displaced()); kept != files || result.Displaced.Load() != files || len(h.events) != 10 {
		t.Errorf("%d files are displaced, %d are counted and %d named", kept, result.Displaced.Load(), len(h.events))
	}
}

func TestTheNextBackupHasNoDisplacedFilesAndReadsNothingAgain(t *testing.T) {
	h := newHost(t)
	h.sh("put a/f first; put a/d/f first; put z/f second; put z/d/f second")
	h.midway("mv z/f a/f; rm -r a/d; mv z/d a/d; sleep .05")
	h.backup()
	h.expectDisplaced("1/a/d/f=first 1/a/f=first")
	if result := h.backup(); result.Read.Load() != 0 || result.Unchanged.Load() != 3 {
		t.Errorf("%d bytes were read, and %d files were unchanged", result.Read.Load(), result.Unchanged.Load())
	}
	h.expectDisplaced("")
}

func TestTheFolderOfDisplacedFilesLeavesAHostsOwnOfThatNameAlone(t *testing.T) {
	h := newHost(t)
	h.sh("put a/f first; put meshvault-displaced/own mine; seq -f n%.0f 2000 | xargs touch")
	h.midway("put a/tmp second; mv a/tmp a/f")
	h.backUpAsRoot()
	h.saveWith(0, 0)
	for path, want := range map[string]string{"/a/f": "second", "/meshvault-displaced/own": "mine", "/meshvault-displaced+/1/a/f": "first"} {
		if got := string(h.content(h.lookup(path))); got != want {
			t.Errorf("%s has %q, want %q", path, got, want)
		}
	}
}

func TestASnapshotThatIsTooDeepToKeepBothFilesIsPartial(t *testing.T) {
	h := newHost(t)
	h.sh("put a/f first")
	dir, err := os.OpenRoot(h.path("a"))
	for depth := strings.Count(h.path("a"), "/"); err == nil && depth < manifest.MaxDepth; depth++ {
		above := dir
		if err = above.Mkdir("d", 0o755); err == nil {
			dir, err = above.OpenRoot("d")
		}
		h.must(above.Close())
	}
	h.must(err)
	h.must(dir.Close())
	h.midway("mv a ../gone; put a/f second")
	if h.saveWith(1, 0); !h.reported(backup.Omitted, "a") {
		t.Errorf("the events are %.500v", h.events)
	}
	h.expectContent("a/f", []byte("first"))
}

func TestAFolderInASourceIsSavedAgainAlthoughItLeadsToAnotherSource(t *testing.T) {
	for name, inner := range map[string]func(*host) backup.Source{
		"a source":        func(h *host) backup.Source { return backup.Source{Path: h.path("a/d/inner")} },
		"a mapped source": func(h *host) backup.Source { return backup.Source{Path: h.path("../other"), As: h.path("a/d/inner")} },
		"a stream": func(h *host) backup.Source {
			once := io.NopCloser(strings.NewReader("inner"))
			return backup.Source{As: h.path("a/d/inner/f"), Stream: func(context.Context) (io.ReadCloser, error) { return once, nil }}
		},
	} {
		withHost(t, name, func(h *host) {
			h.sh("put a/d/f first; put z/d/f second; put z/d/g missed; for d in a/d/inner z/d/inner ../other; do put $d/f inner; done")
			source := inner(h)
			if h.options.Sources = append(h.options.Sources, source); source.Stream != nil {
				h.sh("rm a/d/inner/f z/d/inner/f")
			}
			h.midway("mv a/d ../gone; mv z/d a/d")
			h.saveWith(0, 0)
			h.expectFiles("a/d/f=second a/d/g=missed a/d/inner/f=inner")
			h.expectSomewhere([]byte("first"))
		})
	}
}
