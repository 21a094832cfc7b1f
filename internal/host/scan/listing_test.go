package scan

import (
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

func TestLargeListingIsSortedThroughDiskOrMemory(t *testing.T) {
	path := t.TempDir()
	want := []string{"0"}
	if err := os.WriteFile(filepath.Join(path, "0"), nil, 0o600); err != nil {
		t.Fatal(err)
	}
	for i := 1; i < 18_000; i++ {
		want = append(want, strconv.Itoa(i))
		if err := os.Link(filepath.Join(path, "0"), filepath.Join(path, want[i])); err != nil {
			t.Fatal(err)
		}
	}
	want = append(want, "extra")
	slices.Sort(want)
	for _, c := range []struct {
		temp   string
		room   int64
		spills bool
	}{{t.TempDir(), 0, true}, {t.TempDir(), shortRun + 100<<10, true}, {filepath.Join(path, "absent"), 0, false}, {t.TempDir(), 1 << 20, false}} {
		dir, err := Top().Open(path, false, &Info{Type: manifest.Dir})
		if err != nil {
			t.Fatal(err)
		}
		lister := &Lister{TempDir: c.temp}
		lister.Room.Limit = c.room
		list := lister.List(dir, time.Now().Add(time.Hour))
		list.Add([]string{"5", "extra"})
		var got []string
		for list.More() {
			got = append(got, list.Next(1000)...)
		}
		if err := list.Close(); err != nil || !slices.Equal(got, want) || c.spills != (list.spill != nil) || !lister.Room.Has(int(c.room)) {
			t.Errorf("%d names, %v, spilled %v", len(got), err, list.spill != nil)
		}
		dir.Close()
	}
}

func TestSettled(t *testing.T) {
	fine, coarse := Info{ChangeTime: manifest.Time{Sec: 100, Nsec: 1}}, Info{ChangeTime: manifest.Time{Sec: 100}}
	if fine.Settled(time.Unix(100, 10e6)) || !fine.Settled(time.Unix(101, 0)) || fine.Settled(time.Unix(50, 0)) ||
		coarse.Settled(time.Unix(102, 0)) || !coarse.Settled(time.Unix(104, 0)) {
		t.Error("a file counts as settled within a tick of its last change, or not after it")
	}
}
