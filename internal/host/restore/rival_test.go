//go:build unix

package restore

import (
	"errors"
	"os"
	"testing"

	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/restore/dirfs"
)

// A second restore clears a temporary file that it can't adopt, and begins its own under that name.
func TestAnotherRestoresUnfinishedFileIsNotInstalled(t *testing.T) {
	f := newFixture(t)
	dir, err := dirfs.Open(t.TempDir())
	f.must(err)
	defer dir.Close()
	r := &restorer{owners: &owners{self: uint32(os.Geteuid())}}
	begin := func() (*item, *os.File) {
		e := &manifest.Entry{Name: "f", Type: manifest.File, Mode: 0o644, UID: uint32(os.Geteuid()), GID: uint32(os.Getegid())}
		e.Size = 4
		it := &item{Entry: e, in: &folder{dir: dir}, temp: tempName(e), differs: true}
		r.examineTemp(it)
		file, err := it.openTemp()
		f.must(err)
		return it, file
	}
	first, whole := begin()
	_, err = whole.WriteString("data")
	f.must(errors.Join(err, whole.Chmod(0o644)))
	_, unfinished := begin()
	defer unfinished.Close()

	action, err := r.placeFile(first, whole)
	if got, _ := os.ReadFile(dir.Path("f")); action != Failed || !errors.Is(err, errMeddled) || got != nil {
		t.Errorf("%s, %v: the file holds %q", action, err, got)
	}
}
