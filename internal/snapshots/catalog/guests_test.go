package catalog_test

import (
	"testing"
	"time"
)

func TestAServedSnapshotGetsAWholeTrashPeriodAfterItsServerWasLastHeard(t *testing.T) {
	const trash = 7 * 24 * time.Hour
	s := newStory(0, manualHost)
	s.forget(s.a, s.id)
	tr, disk := s.a.Trash, s.a.disk
	dueAfter := func(d time.Duration) bool {
		tr.Tick(disk, tr.Elapsed(disk)+d)
		return len(tr.Due(disk, trash)) > 0
	}
	if dueAfter(time.Second) || !dueAfter(trash) {
		t.Fatal("with no guest it is not due after one period")
	}
	tr.NoteGuest(disk, s.id)
	if dueAfter(time.Minute) || dueAfter(trash-time.Second) {
		t.Fatal("it is due under its guest")
	}
	if len(tr.Due(disk, 0)) == 0 {
		t.Error("the trash can't be emptied")
	}
	if next, waiting := tr.NextTick(disk, trash); !waiting || !dueAfter(next-tr.Elapsed(disk)) {
		t.Error("it is not due once the second period is over")
	}
}
