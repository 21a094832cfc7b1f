package scan

import (
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

func TestOnlyAnotherProcessReadsAFile(t *testing.T) {
	// Each word is an event that opens, closes or deletes a file. Those in capitals are this process's own.
	masks := map[rune]uint64{'o': unix.FAN_OPEN, 'c': unix.FAN_CLOSE_NOWRITE, 'd': unix.FAN_DELETE}
	for events, want := range map[string]bool{
		"OC d": false, "O C d": false, "O c d": false, "o d": false, "d oc": false,
		"oc d": true, "ocd": true, "o c d": true, "OC c d": true, "O oc d": true, "O o c C d": true, "O c d C": true, "O c c d": true,
		"o d c": true, "O d c": false, "O d C": false, "d o c": false,
	} {
		w, name := readWatcher{unread: map[uint64]bool{}, open: map[uint64]bool{}, lingering: map[uint64]bool{}}, Link{1, "file"}
		for event := range strings.FieldsSeq(events) {
			var mask uint64
			for _, letter := range strings.ToLower(event) {
				mask |= masks[letter]
			}
			w.add(name, mask, event == strings.ToUpper(event))
		}
		if got := w.read.MayHave(name) && !w.unread[name.hash()]; got != want {
			t.Errorf("after %q, read before its deletion is %t", events, got)
		}
	}
}

// This looks like a program that reads a file while tar replaces it, which must raise no alarm.
func TestKnownBugAFileThatAChildHasCopiedCountsAsUnread(t *testing.T) {
	const child, parent = 2, 3
	w, name := readWatcher{unread: map[uint64]bool{}, deleters: map[uint64]uint32{}}, Link{1, "file"}
	for _, event := range []struct {
		mask    uint64
		process uint32
	}{{unix.FAN_OPEN | unix.FAN_CLOSE_NOWRITE, child}, {unix.FAN_DELETE, parent}, {unix.FAN_CREATE, parent}} {
		w.add(name, event.mask, false)
		w.noteOverwrite(name, event.mask, event.process)
	}
	if !w.unread[name.hash()] {
		t.Error("it counts as read, so the bug is fixed")
	}
}

// hearsReads watches folders of a new btrfs in order, and says of each whether a read there is heard. All but "plain" are subvolumes.
func hearsReads(t *testing.T, w *RenameWatcher, names ...string) (heard []bool) {
	path, image := t.TempDir(), filepath.Join(t.TempDir(), "image")
	script := `truncate -s 128M "$0" && PATH=$PATH:/usr/sbin mkfs.btrfs -q "$0" && mount -o loop "$0" "$1"`
	if out, err := exec.CommandContext(t.Context(), "sh", "-c", script, image, path).CombinedOutput(); err != nil {
		t.Skipf("it needs root and btrfs: %s", out)
	}
	defer func() { must(t, unix.Unmount(path, unix.MNT_DETACH)) }()
	defer w.Close()
	for _, name := range names {
		at, create := filepath.Join(path, name), "btrfs subvolume create"
		if name == "plain" {
			create = "mkdir"
		}
		must(t, exec.CommandContext(t.Context(), "sh", "-ec", create+` "$0"; echo day >"$0/log"`, at).Run())
		info := Info{Type: manifest.Dir}
		dir, err := Top().Open(at, false, &info)
		must(t, err)
		folder, _ := w.Watch(dir, &info, false)
		dir.Close()
		must(t, exec.CommandContext(t.Context(), "cat", at+"/log").Run())
		w.Drain(func(Rename) {})
		heard = append(heard, w.HearsReadsIn(folder) && w.MayHaveBeenRead(Link{folder, "log"}))
	}
	return heard
}

func TestReadsAreHeardInAndBesideSubvolumes(t *testing.T) {
	alone := hearsReads(t, new(RenameWatcher), "a")[0] // Linux before 6.8 hears nothing in a subvolume.
	if heard := hearsReads(t, new(RenameWatcher), "a", "plain", "b"); !slices.Equal(heard, []bool{alone, true, alone}) {
		t.Errorf("reads are heard in a subvolume alone: %t, and in two with a folder between: %v", alone, heard)
	}
}

// afterSixteenSubvolumes returns a watcher that has no queue left for another.
func afterSixteenSubvolumes() *RenameWatcher {
	var w RenameWatcher
	w.reads.queueFor(Top())
	for i := range byte(16) { // Real queues would be taken from the tests that run beside this one.
		w.reads.queues[fsid{i + 1}] = nil
	}
	return &w
}

func TestReadsAreHeardInAPlainFolderAfterManySubvolumes(t *testing.T) {
	if !hearsReads(t, afterSixteenSubvolumes(), "a", "plain")[1] {
		t.Error("they are not heard")
	}
}

func TestKnownBugReadsAreUnheardInTheSeventeenthSubvolume(t *testing.T) {
	if hearsReads(t, afterSixteenSubvolumes(), "a")[0] {
		t.Error("they are heard, so the bug is fixed")
	}
}

// The last two events are also those of a program that reads the next file, which must raise no alarm.
func TestKnownBugAFileThatIsClosedAfterTheNextIsOpenedCountsAsUnread(t *testing.T) {
	w, name := readWatcher{unread: map[uint64]bool{}, lingering: map[uint64]bool{}}, Link{1, "file"}
	for _, mask := range []uint64{unix.FAN_OPEN, unix.FAN_DELETE, unix.FAN_MOVED_TO, unix.FAN_OPEN, unix.FAN_CLOSE_NOWRITE} {
		w.add(name, mask, false)
	}
	if !w.unread[name.hash()] {
		t.Error("it counts as read, so the bug is fixed")
	}
}
