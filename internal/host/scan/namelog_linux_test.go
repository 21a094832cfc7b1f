package scan

import (
	"strconv"
	"testing"
	"testing/synctest"
	"time"
)

func TestANameIsRefilledOnlyByAFileThatWasMadeAfterItsDeletion(t *testing.T) {
	page, tmp := Link{1, "page"}, Link{2, "tmp"}
	steps := map[rune]func(*nameLog){
		'c': func(l *nameLog) { l.noteCreation(tmp) },
		'd': func(l *nameLog) { l.noteDeletion(page) },
		'r': func(l *nameLog) { l.noteArrival(tmp, page) },
		'w': func(*nameLog) { time.Sleep(2 * longestSwap) },
		'f': func(l *nameLog) {
			for i := range 2 * maxRecent {
				l.noteCreation(Link{3, strconv.Itoa(i)})
			}
		},
	}
	// A temporary file is created, the page is deleted, the first is renamed onto the second, time is waited out, and other events flood in.
	for events, want := range map[string]bool{
		"dcr": true, "dwr": true, "dfcr": true,
		"cr": false, "dr": false, "cdr": false, "cdwr": false, "cdrcr": false, "cdrfcr": false, "cdrfcdr": false,
	} {
		synctest.Test(t, func(t *testing.T) {
			var l nameLog
			for _, step := range events {
				steps[step](&l)
			}
			if got := l.refilled.MayHave(page); got != want {
				t.Errorf("after %s, refilled is %t", events, got)
			}
		})
	}
}
