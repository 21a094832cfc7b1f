package cache

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/meshvault/meshvault/internal/format/record"
)

func TestOnlyACopyAtTheSamePlaceForks(t *testing.T) {
	machine := record.NewMachine(1, 2)
	for name, copied := range map[string]struct {
		folder  string
		machine record.Machine
		forks   bool
	}{
		"on a clone with equal IDs": {"home", machine, true},
		"there, without root":       {"home", record.NewMachine(1, 0), true},
		"on a clone with its own":   {"home", record.NewMachine(1, 3), false},
		"in another folder":         {"service", machine, false},
	} {
		root := t.TempDir()
		original, _ := Open(filepath.Join(root, "home"), "h", "d")
		original.NextStamp(machine, record.KnownStamps{})
		image, _ := os.ReadFile(filepath.Join(original.dir, stampFile))
		later := original.NextStamp(machine, record.KnownStamps{})

		c, _ := Open(filepath.Join(root, copied.folder), "h", "d")
		if err := os.WriteFile(filepath.Join(c.dir, stampFile), image, 0o600); err != nil {
			t.Fatal(err)
		}
		got := c.NextStamp(copied.machine, record.KnownStamps{Latest: []record.Stamp{later}})
		if got.Line == later.Line || (got.From == later.Line) != copied.forks || c.Stamp() != got {
			t.Errorf("%s: after %+v comes %+v", name, later, got)
		}
	}
}
