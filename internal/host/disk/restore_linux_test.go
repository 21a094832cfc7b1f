package disk

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	mt "github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
)

// watched calls a function before it returns one of its chunks.
type watched struct {
	chunk.Source
	name   chunk.Name
	before func()
}

func (w watched) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	if slices.Contains(names, w.name) {
		w.before()
	}
	return w.Source.Get(ctx, names)
}

// No lock keeps out a QEMU that has a /dev of its own.
func TestARestoreFailsIfAWriterHasComeMeanwhile(t *testing.T) {
	if _, err := exec.LookPath("qemu-nbd"); err != nil {
		t.Skip("it needs qemu-nbd")
	}
	for _, c := range []struct{ format, written string }{{"raw", "disk"}, {"qcow2", "disk"}, {"qcow2", "data"}} {
		last := strings.Repeat("last", 5000)
		image, store := imageOf(t, mt.File(strings.Repeat("first", 5000), 1<<20, last))
		dir, guest := t.TempDir(), exec.Command("sleep", "600")
		target, written := filepath.Join(dir, "disk"), filepath.Join(dir, c.written)
		if written != target {
			if err := exec.Command("qemu-img", "create", "-f", "qcow2", "-o", "data_file_raw=on,data_file="+written, target, "1M").Run(); err != nil {
				t.Fatal(err)
			}
		}
		err := image.Restore(t.Context(), watched{store, chunk.Sum([]byte(last)), func() {
			f, err := os.OpenFile(written, os.O_RDWR, 0)
			if guest.ExtraFiles = []*os.File{f}; err != nil || guest.Start() != nil || f.Close() != nil {
				t.Error("no guest has started")
				return
			}
			t.Cleanup(func() { _, _ = guest.Process.Kill(), guest.Wait() })
		}}, Target{Name: target, Format: c.format}, &Tally{})
		if err == nil || !strings.Contains(err.Error(), "in use by") {
			t.Errorf("%v: the error is %v", c, err)
		}
	}
}
