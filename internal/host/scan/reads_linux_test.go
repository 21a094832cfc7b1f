package scan

import (
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyAnotherProcessReadsAFile(t *testing.T) {
	// Each word is an event that opens, closes or deletes a file. Those in capitals are this process's own.
	masks := map[rune]uint64{'o': unix.FAN_OPEN, 'c': unix.FAN_CLOSE_NOWRITE, 'd': unix.FAN_DELETE}
	for events, want := range map[string]bool{
		"OC d": false, "O C d": false, "O c d": false, "o d": false, "d oc": false,
		"oc d": true, "ocd": true, "o c d": true, "OC c d": true, "O oc d": true, "O o c C d": true, "O c d C": true, "O c c d": true,
	} {
		w, name := readWatcher{unread: map[uint64]bool{}, open: map[uint64]bool{}}, Link{1, "file"}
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
