//go:build linux

package offline

import (
	"os"
	"testing"

	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestTheListOfNewestSnapshotsNamesTheJobsThatItLeavesOut(t *testing.T) {
	w := start(t, mesh.Config{})
	database, etc := t.TempDir(), t.TempDir()
	for _, source := range []string{database, etc, etc} {
		w.check(os.WriteFile(source+"/file", []byte(source), 0o600))
		w.online(0, "backup", source, "--host", "db")
	}
	w.says(w.online(0, "snapshots", "--latest", "1", "--json"), "leaves out 1 job altogether: "+database+" of db/default")
}
