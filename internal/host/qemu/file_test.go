package qemu

import (
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
)

// libvirt changes a template's owner and attributes whenever a machine that shares it starts.
func TestOnlyAWriteToABackingFileSpoilsAView(t *testing.T) {
	if _, err := exec.LookPath("qemu-nbd"); err != nil || runtime.GOOS != "linux" {
		t.Skip("it needs Linux and qemu-nbd")
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	base, top := filepath.Join(t.TempDir(), "base"), filepath.Join(t.TempDir(), "top")
	must(os.WriteFile(base, make([]byte, 1<<20), 0o600))
	must(os.Chtimes(base, time.Time{}, time.Now().Add(-time.Hour)))
	must(exec.Command("qemu-img", "create", "-f", "qcow2", "-F", "raw", "-b", base, top).Run())
	view, err := OpenFile(t.Context(), Job{DryRun: true}, top, "/disk")
	must(err)
	defer func() { must(view.Close(record.ID{})) }()
	must(os.Chmod(base, 0o644))
	must(view.Disks[0].Intact())
	must(os.WriteFile(base, make([]byte, 1<<20), 0o600))
	if view.Disks[0].Intact() == nil {
		t.Error("the view is intact after a write")
	}
}
