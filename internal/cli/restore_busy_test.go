package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/choose"
	"github.com/meshvault/meshvault/internal/host/restore"
)

func TestDeleteLeavesAndNamesFilesOnlyIfTheSnapshotIsBusy(t *testing.T) {
	for _, busy := range []bool{true, false} {
		target := t.TempDir()
		moved := filepath.Join(target, "moved")
		if err := os.WriteFile(moved, nil, 0o600); err != nil {
			t.Fatal(err)
		}
		s := &choose.Chosen{Folder: "/queue", Site: &client.Site{}, Src: chunk.Map{}}
		s.Snapshot.Busy, s.Snapshot.Paths = busy, [][]byte{[]byte("/queue")}
		var said strings.Builder
		r := &restoreRun{
			chooser: &chooser{snapshotFilter: &snapshotFilter{app: &app{messages: ui.NewMessages(&said)}}},
			opts:    restore.Options{Target: target, Delete: true}, quiet: true,
		}
		if _, err := r.restore(t.Context(), s, &manifest.Entry{Name: "queue", Type: manifest.Dir, Mode: 0o700}); err != nil {
			t.Fatal(err)
		}
		if _, err := os.Stat(moved); (err == nil) != busy || strings.Contains(said.String(), "moved: --delete has left this") != busy {
			t.Errorf("with busy %v the file gives %v, after %q", busy, err, said.String())
		}
	}
}
