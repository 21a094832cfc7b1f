package links

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/meshvault/meshvault/internal/format/manifest"
)

func name(link int) *manifest.Entry {
	return &manifest.Entry{Name: "f", Type: manifest.File, Link: uint64(link), Links: 3, UID: uint32(link)}
}

func TestNamesThatAreFarApartFindEachOther(t *testing.T) {
	const files, slow = 2*inMemory + 100, 7
	for _, c := range []struct {
		temp    string
		spilled bool
	}{{t.TempDir(), true}, {filepath.Join(t.TempDir(), "missing"), false}} {
		t.Setenv("TMPDIR", c.temp)
		var table Table
		var unfinished *First
		for i := 1; i <= files; i++ {
			switch first, earlier, err := table.Join(manifest.NewPath(fmt.Sprint("/a/\xff", i)), name(i)); {
			case err != nil || earlier:
				t.Fatalf("the first name of %d: %+v, %v", i, first, err)
			case i == slow:
				unfinished = first
			default:
				first.Finish(fmt.Sprint("outcome ", i))
			}
		}
		if (len(table.recent) <= 2*inMemory) != c.spilled {
			t.Errorf("%d files are in memory, with %s for the rest", len(table.recent), c.temp)
		}
		unfinished.Finish(fmt.Sprint("outcome ", slow))
		for i := 1; i <= files; i++ {
			edited := name(i)
			edited.Mode = 0o600
			if first, _, err := table.Join(manifest.NewPath("/b"), edited); first != nil || err != nil {
				t.Fatalf("%d changed between two names, and got %+v, %v", i, first, err)
			}
			again := name(i)
			again.Name, again.Changed, again.Links = "other", true, 4
			first, earlier, err := table.Join(manifest.NewPath("/c"), again)
			if err != nil || !earlier || first.Path.String() != fmt.Sprint("/a/\xff", i) || first.Outcome() != fmt.Sprint("outcome ", i) {
				t.Fatalf("a later name of %d: %+v, %v", i, first, err)
			}
		}
		for i := 1; i <= files; i++ { // A bind mount gives a file more names than it has links.
			if _, earlier, err := table.Join(manifest.NewPath("/d"), name(i)); err != nil || !earlier {
				t.Fatalf("a fourth name of %d: %v, %v", i, earlier, err)
			}
		}
		table.Close()
		if left, _ := os.ReadDir(c.temp); len(left) > 0 || c.spilled && len(table.recent) > 2*inMemory {
			t.Errorf("it leaves %v, and %d files in memory", left, len(table.recent))
		}
	}
}
