//go:build linux

package backup_test

import (
	"fmt"
	"os"
	"testing"

	"golang.org/x/sys/unix"
)

// In these scripts, `away FROM TO` does what a move to another disk does.
const away = `away() { cp -a $1 $2; rm -r $1; }; edit() { sed -i s/x/y/ "$@"; }; `

// contestOf backs up "a/d/f", which is saved before the change, and "z/d/f", which is not.
func (h *host) contestOf(change string) {
	h.sh("put a/d/f saved; put a/d/other; put z/d/f missed; mkdir ../archive")
	h.midway(away + "put z/lock; rm z/lock; " + change)
	h.saveWith(0, 0)
}

// expectNewest checks that the snapshot has, under a name, the file that is there now.
func (h *host) expectNewest(name string) {
	h.Helper()
	data, err := os.ReadFile(h.path(name))
	h.must(err)
	h.expectContent(name, data)
}

func TestWhateverBecomesOfASavedFileAndItsNameNothingIsLeftOut(t *testing.T) {
	for _, departure := range []string{
		"rm a/d/f",
		"mv a/d/f ../archive",
		"away a/d/f ../archive",
		"mv a/d/f a/d/f.1; away a/d/f.1 ../archive",
		"mv a/d/f z/f.1; mv z/f.1 z/f.2; away z/f.2 ../archive",
		"mv a/d/f a/d/f.1; mv a/d/f.1 a/d/f.2; away a/d/f.2 ../archive",
		"rm -r a/d; mkdir a/d",
		"mv a/d ../archive; mkdir a/d",
		"away a/d ../archive; mkdir a/d",
		"away a/d/f ../archive; rm -r a/d; mkdir a/d",
	} {
		for _, arrival := range []string{
			"put a/d/f new",
			"put a/d/tmp new; mv a/d/tmp a/d/f",
			"put z/tmp new; mv z/tmp a/d/f",
			"put a/d/f new; edit a/d/f",
			"mv z/d/f a/d/f",
			"edit z/d/f; sleep .05; mv z/d/f a/d/f",
			"mv z/d/f a/d/f; sleep .05; mv a/d/f a/d/tmp; edit a/d/tmp; sleep .05; mv a/d/tmp a/d/f",
			"edit z/d/f; mv z/d/f a/d/tmp; sleep .05; mv a/d/tmp a/d/f",
			"rm -r a/d; mv z/d a/d",
			"rm -r a/d; edit z/d/f; mv z/d a/d",
			"mkdir a/next; edit z/d/f; sleep .05; mv z/d/f a/next; rm -r a/d; mv a/next a/d",
			"put a/next/f new; rm -r a/d; mv a/next a/d",
		} {
			withHost(t, departure+"; "+arrival, func(h *host) {
				h.contestOf(departure + "; " + arrival)
				h.expectNewest("a/d/f")
				h.expectSomewhere([]byte("saved"))
				h.expectSomewhere([]byte("missed"))
			})
		}
	}
}

func TestBothFilesOfANameAreKeptWhetherOrNotTheFirstWasRead(t *testing.T) {
	const read = "cat a/d/f >/dev/null; "
	for name, c := range map[string]struct{ change, want string }{
		"it is archived, and the next is renamed into place": {"away a/d/f ../archive; put a/d/tmp new; mv a/d/tmp a/d/f", "new"},
		"the next is ready first":                            {"put a/d/tmp new; away a/d/f ../archive; mv a/d/tmp a/d/f", "new"},
		"the same, but it is deleted":                        {"put a/d/tmp new; rm a/d/f; mv a/d/tmp a/d/f", "new"},
		"the same, and only the next is read":                {"put a/d/tmp new; rm a/d/f; mv a/d/tmp a/d/f; " + read + "rm a/d/f; put a/d/tmp last; mv a/d/tmp a/d/f", "last"},
		"it is read and overwritten":                         {read + "put a/d/tmp new; mv a/d/tmp a/d/f", "new"},
		"a cache serves, drops and refills it":               {"for i in 1 2 3; do " + read + "rm a/d/f; put a/tmp new; mv a/tmp a/d/f; done", "new"},
		"it is rotated and archived":                         {"mv a/d/f a/d/f.1; mv z/d/f a/d/f; away a/d/f.1 ../archive", "missed"},
		"it is rotated and deleted":                          {"mv a/d/f a/d/f.1; mv z/d/f a/d/f; rm a/d/f.1", "missed"},
		"it is read, rotated and deleted":                    {read + "mv a/d/f a/d/f.1; mv z/d/f a/d/f; rm a/d/f.1", "missed"},
		"a missed file is copied beside it and edited":       {read + "rm a/d/f; away z/d/f a/d/tmp; edit a/d/tmp; mv a/d/tmp a/d/f", "missed"},
		"it is read and unpacked anew":                       {"put ../f new; tar cf ../release -C .. f; " + read + "tar xf ../release -C a/d", "new"},
		"it is copied, and renamed aside":                    {"cp a/d/f ../archive; mv a/d/f a/d/f~; put a/d/f new; rm a/d/f~", "new"},
		"a child process archives it":                        {"(cat) <a/d/f >../archive/f; rm a/d/f; put a/d/tmp new; mv a/d/tmp a/d/f", "new"},
		"it is closed only after its deletion":               {"exec 3<>a/d/f; rm a/d/f; put a/d/tmp new; mv a/d/tmp a/d/f; cat <&3 >../archive/f", "new"},
	} {
		withHost(t, name, func(h *host) {
			h.contestOf(c.change)
			h.expectContent("a/d/f", []byte(c.want))
			h.expectDisplaced("1/a/d/f=saved")
		})
	}
}

func TestAFileIsNotTakenForTheOneWhoseInodeItHasGot(t *testing.T) {
	for _, change := range []string{
		"rm a/d/other; cat a/d/f; away z/d/f a/d/tmp; rm a/d/f; mv a/d/tmp a/d/f",
		"away a/d/f ../archive; put a/d/pid; put a/d/tmp new; mv a/d/tmp a/d/f",
		"rm a/d/f; put a/d/f new",
	} {
		withHost(t, change, func(h *host) {
			h.mountDisk("", "ext4 -I 128")
			h.contestOf(change)
			h.expectNewest("a/d/f")
			h.expectDisplaced("1/a/d/f=saved")
		})
	}
}

func TestTheEndOfARowOfLogsIsKeptWhateverBecomesOfIt(t *testing.T) {
	for _, end := range []string{"rm a/2", "away a/2 ../archive"} {
		withHost(t, end, func(h *host) {
			h.sh("put a/1 tue; put a/2 mon; put z/log wed")
			h.midway(away + end + "; mv a/1 a/2; mv z/log a/1")
			h.saveWith(0, 0)
			h.expectFiles("a/1=wed a/2=tue")
			h.expectDisplaced("1/a/1=tue 1/a/2=mon")
		})
	}
}

func TestAFileThatReplacedAnotherBeforeItWasSavedIsKeptToo(t *testing.T) {
	h := newHost(t)
	h.sh("put a/early; put a/log first; mkdir z")
	h.midway(away + "put z/lock; away a/log ../archive; put a/tmp new; mv a/tmp a/log")
	h.during("a/early", func() { h.sh("put a/tmp saved; mv a/tmp a/log") })
	h.saveWith(0, 0)
	h.expectContent("a/log", []byte("new"))
	h.expectDisplaced("1/a/log=saved")
}

func TestBothFilesAreKeptOnEachKindOfDisk(t *testing.T) {
	const subvolumes = "for i in $(seq 20); do btrfs subvolume create $i; done; btrfs subvolume create a"
	for name, prepare := range map[string]func(*host){
		"after thousands of folders": func(h *host) { h.sh("mkdir $(seq 4200)") },
		"in the 21st subvolume":      func(h *host) { h.mountDisk("", "btrfs"); h.sh(subvolumes) },
		"on an overlay":              (*host).mountOverlay,
	} {
		withHost(t, name, func(h *host) {
			prepare(h)
			h.contestOf("away a/d/f ../archive; mv z/d/f a/d/f")
			h.expectContent("a/d/f", []byte("missed"))
			h.expectDisplaced("1/a/d/f=saved")
		})
	}
}

// The first write below a folder of an image makes an overlay copy that folder, which gives it a new birth time.
func TestOnAnOverlayOnlyAFolderThatWasReplacedIsDisplaced(t *testing.T) {
	for name, c := range map[string]struct{ before, script, files, displaced string }{
		"written to":             {":", "put a/d/new second", "a/d/f=first a/d/new=second a/g=other", ""},
		"made anew":              {":", "rm -r a/d; put a/d/new second", "a/d/new=second a/g=other", "1/a/d/f=first"},
		"made anew in its inode": {"rm -r a/d; put a/d/f first", "rm -r a/d; put a/d/new second", "a/d/new=second a/g=other", "1/a/d/f=first"},
	} {
		withHost(t, name, func(h *host) {
			h.sh("put a/d/f first; put a/g other")
			h.mountOverlay()
			h.sh(c.before)
			h.midway(c.script)
			h.saveWith(0, 0)
			h.expectFiles(c.files)
			h.expectDisplaced(c.displaced)
		})
	}
}

// mountOverlay makes what the host has so far the lower layer.
func (h *host) mountOverlay() {
	if err := unix.Mount("overlay", h.dir, "overlay", 0, fmt.Sprintf("lowerdir=%s,upperdir=%s,workdir=%s", h.dir, h.TempDir(), h.TempDir())); err != nil {
		h.Skip("an overlay needs privileges:", err)
	}
	h.Cleanup(func() { h.must(unix.Unmount(h.dir, unix.MNT_DETACH)) })
}

func TestASiteThatIsReadAndSwappedRaisesNoAlarm(t *testing.T) {
	withHost(t, "two pages", func(h *host) {
		h.sh("put a/site/1 old; put a/site/2 old; mkdir z")
		h.midway("put z/lock; put a/next/1 new; put a/next/2 new; cat a/site/1; mv a/site a/last; mv a/next a/site; rm -r a/last")
		h.saveWith(0, 0)
		h.expectContent("a/site/1", []byte("new"))
		h.expectContent("a/site/2", []byte("new"))
		h.expectDisplaced("1/a/site/1=old 1/a/site/2=old")
	})
}

// The first of the older logs is read and deleted, and a log that has grown since it was saved takes its name.
func TestLogsThatAreCompressedADayLateRaiseNoAlarm(t *testing.T) {
	// Without birth times, a file that is made in the backup's first second looks older.
	for kind, pause := range map[string]string{"ext4": "", "ext4 -I 128": "sleep 1; "} {
		withHost(t, kind, func(h *host) {
			h.mountDisk("a", kind)
			h.sh("put a/log wed; put a/log.1 tue; put a/log.2.gz mon; put a/log.3.gz sun; mkdir z")
			h.midway(pause + `put z/lock; cd a; echo >>log; cp -p log.1 log.1.gz; rm log.1
				mv log.3.gz log.4.gz; mv log.2.gz log.3.gz; mv log.1.gz log.2.gz; mv log log.1; put log; rm log.4.gz`)
			h.saveWith(0, 0)
			for _, text := range []string{"sun", "mon", "tue", "wed"} {
				h.expectSomewhere([]byte(text))
			}
		})
	}
}
