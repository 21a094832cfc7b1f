package fleetrestore

import (
	"os"
	"path/filepath"
	"testing"
)

func TestANewerJobIsNotWholeOnceAnOlderOneHasBegunUnderIt(t *testing.T) {
	target := t.TempDir()
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	check(os.MkdirAll(filepath.Join(target, "web/default/srv"), 0o755))
	read := func() *targetNote {
		note, err := readNote(target, "web", "default", false)
		check(err)
		return note
	}
	note, older, newer := read(), located(1, "/srv"), located(2, "/srv/db")
	check(note.begin(newer, []*locatedJob{newer}))
	check(note.finish(newer))

	// Each of these runs stops in the older job. The first can't have the newer one, and so leaves its files alone.
	for _, plan := range [][]*locatedJob{{older}, {older, located(3, "/srv/db")}} {
		check(read().begin(older, plan))
		_, held := read().onlyHere(older, []*locatedJob{older})
		if len(held) != 1 || held[0].ID != newer.info.ID || held[0].Whole != (len(plan) == 1) {
			t.Errorf("after a plan of %d jobs, the note has %+v", len(plan), held)
		}
	}
}
