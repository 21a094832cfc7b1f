//go:build linux

package backup_test

import (
	"os/exec"
	"testing"

	"github.com/meshvault/meshvault/internal/host/backup"
)

// In these scripts, `away FROM TO` does what a move to another disk does.
const away = `away() { cp -a $1 $2; rm -r $1; }; edit() { sed -i s/x/y/ "$@"; }; `

// contestOf backs up "a/d/f", which is saved before the change, and "z/d/f", which is not.
func (h *host) contestOf(change string) *backup.Result {
	h.sh("put a/d/f saved; put a/d/other; put z/d/f missed; mkdir ../archive")
	h.midway(away + "put z/lock; rm z/lock; " + change)
	return h.save()
}

func (h *host) hasText(text string, in ...string) bool {
	return exec.CommandContext(h.Context(), "grep", append([]string{"-rqx", text}, in...)...).Run() == nil
}

func TestWhateverBecomesOfASavedFileAndItsNameNothingIsLeftOutInSilence(t *testing.T) {
	for i, departure := range []string{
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
		for j, arrival := range []string{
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
			t.Run(departure+"; "+arrival, func(t *testing.T) {
				h := newHost(t)
				h.byFolder = (i+j)%2 == 1
				if h.contestOf(departure+"; "+arrival).Omitted.Load() > 0 {
					return
				}
				for _, text := range []string{"saved", "missed"} {
					if h.hasText(text, h.dir, h.path("../archive")) {
						h.expectSomewhere([]byte(text))
					}
				}
			})
		}
	}
}

func TestOnlyAFileThatWasReadBeforeItsDeletionMayHaveMoved(t *testing.T) {
	const read = "cat a/d/f >/dev/null; "
	for name, c := range map[string]struct {
		change, want string
		omitted      uint64
	}{
		"it is archived, and the next is renamed into place": {"away a/d/f ../archive; put a/d/tmp new; mv a/d/tmp a/d/f", "saved", 0},
		"the next is ready first":                            {"put a/d/tmp new; away a/d/f ../archive; mv a/d/tmp a/d/f", "new", 1},
		"the same, but it is deleted":                        {"put a/d/tmp new; rm a/d/f; mv a/d/tmp a/d/f", "new", 0},
		"the same, and only the next is read":                {"put a/d/tmp new; rm a/d/f; mv a/d/tmp a/d/f; " + read + "rm a/d/f; put a/d/tmp last; mv a/d/tmp a/d/f", "last", 0},
		"it is read and overwritten":                         {read + "put a/d/tmp new; mv a/d/tmp a/d/f", "new", 0},
		"a cache serves, drops and refills it":               {"for i in 1 2 3; do " + read + "rm a/d/f; put a/tmp new; mv a/tmp a/d/f; done", "saved", 0},
		"it is rotated and archived":                         {"mv a/d/f a/d/f.1; mv z/d/f a/d/f; away a/d/f.1 ../archive", "missed", 1},
		"it is rotated and deleted":                          {"mv a/d/f a/d/f.1; mv z/d/f a/d/f; rm a/d/f.1", "missed", 0},
		"it is read, rotated and deleted":                    {read + "mv a/d/f a/d/f.1; mv z/d/f a/d/f; rm a/d/f.1", "missed", 0},
		"a missed file is copied beside it and edited":       {read + "rm a/d/f; away z/d/f a/d/tmp; edit a/d/tmp; mv a/d/tmp a/d/f", "missed", 1},
	} {
		withEachWatch(t, name, func(h *host) {
			if omitted := h.contestOf(c.change).Omitted.Load(); omitted != c.omitted {
				h.Errorf("%d omitted, after %v", omitted, h.events)
			}
			h.expectContent("a/d/f", []byte(c.want))
		})
	}
}

func TestAFileThatIsReadAndThenUnpackedAnewRaisesNoAlarm(t *testing.T) {
	h := newHost(t)
	h.mountDisk("", "ext4")
	h.sh("put ../f new; tar cf ../release -C .. f")
	if h.contestOf("cat a/d/f; tar xf ../release -C a/d").Omitted.Load() > 0 {
		t.Errorf("the events are %v", h.events)
	}
}

func TestAFileIsNotTakenForTheOneWhoseInodeItHasGot(t *testing.T) {
	for text, change := range map[string]string{
		"missed": "rm a/d/other; cat a/d/f; away z/d/f a/d/tmp; rm a/d/f; mv a/d/tmp a/d/f",
		"saved":  "away a/d/f ../archive; put a/d/pid; put a/d/tmp new; mv a/d/tmp a/d/f",
	} {
		withEachWatch(t, text, func(h *host) {
			h.mountDisk("", "ext4 -I 128")
			h.sh("put a/d/f saved; put a/d/other; put z/d/f missed; mkdir ../archive")
			h.midway(away + "put z/lock; " + change)
			if h.save().Omitted.Load() == 0 {
				h.expectSomewhere([]byte(text))
			}
		})
	}
}

func TestTheEndOfARowOfLogsRaisesTheAlarmOnlyIfItIsArchived(t *testing.T) {
	for end, omitted := range map[string]uint64{"rm a/2": 0, "away a/2 ../archive": 1} {
		withEachWatch(t, end, func(h *host) {
			h.sh("put a/1 tue; put a/2 mon; put z/log wed")
			h.midway(away + end + "; mv a/1 a/2; mv z/log a/1")
			h.saveWith(omitted, 0)
		})
	}
}

func TestAFileThatReplacedAnotherBeforeItWasSavedIsNotTakenForThatOne(t *testing.T) {
	withEachWatch(t, "archived", func(h *host) {
		h.sh("put a/early; put a/log first; mkdir z")
		h.midway(away + "put z/lock; away a/log ../archive; put a/tmp new; mv a/tmp a/log")
		h.during("a/early", func() { h.sh("put a/tmp saved; mv a/tmp a/log") })
		h.saveWith(0, 0)
		h.expectContent("a/log", []byte("saved"))
	})
}

func TestAReadIsHeardAfterThousandsOfFolders(t *testing.T) {
	for end, omitted := range map[string]uint64{"rm a/log": 0, "away a/log ../archive": 1} {
		t.Run(end, func(t *testing.T) {
			h := newHost(t)
			h.mountDisk("", "ext4")
			h.sh("mkdir $(seq 4200) z; put a/log day")
			h.midway(away + "put z/lock; put a/tmp new; " + end + "; mv a/tmp a/log")
			h.saveWith(omitted, 0)
		})
	}
}

func TestASiteThatIsReadAndSwappedRaisesNoAlarm(t *testing.T) {
	withEachWatch(t, "two pages", func(h *host) {
		h.sh("put a/site/1 old; put a/site/2 old; mkdir z")
		h.midway("put z/lock; put a/next/1 new; put a/next/2 new; cat a/site/1; mv a/site a/last; mv a/next a/site; rm -r a/last")
		h.saveWith(0, 0)
		h.expectContent("a/site/1", []byte("new"))
		h.expectContent("a/site/2", []byte("new"))
	})
}

// The first of the older logs is read and deleted, and a log that has grown since it was saved takes its name.
func TestLogsThatAreCompressedADayLateRaiseNoAlarm(t *testing.T) {
	// Without birth times, a file that is made in the backup's first second looks older.
	for kind, pause := range map[string]string{"ext4": "", "ext4 -I 128": "sleep 1; "} {
		withEachWatch(t, kind, func(h *host) {
			h.mountDisk("a", kind)
			h.sh("put a/log wed; put a/log.1 tue; put a/log.2.gz mon; put a/log.3.gz sun; mkdir z")
			h.midway(pause + `put z/lock; cd a; echo >>log; cp -p log.1 log.1.gz; rm log.1
				mv log.3.gz log.4.gz; mv log.2.gz log.3.gz; mv log.1.gz log.2.gz; mv log log.1; put log; rm log.4.gz`)
			h.saveWith(0, 0)
			for _, text := range []string{"mon", "tue", "wed"} {
				h.expectSomewhere([]byte(text))
			}
		})
	}
}
