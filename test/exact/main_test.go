//go:build linux

package exact

import (
	"bytes"
	"flag"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

var seed = flag.Uint64("seed", 1, "chooses the data and the faults")

func TestMain(m *testing.M) { harness.Main(m) }

func newRand() *rand.Rand { return rand.New(rand.NewPCG(*seed, 0)) }

func pick[T any](rng *rand.Rand, from ...T) T { return from[rng.IntN(len(from))] }

func ask[T any](t *testing.T, site *mesh.Site, args ...string) (answer T) {
	t.Helper()
	harness.Check(t, site.Ask(t.Context(), &answer, args...))
	return answer
}

type snapshot struct{ ID string }

// files are contents by their paths in a folder.
type files map[string][]byte

func (all files) write(t *testing.T, dir string) {
	t.Helper()
	for name, data := range all {
		harness.Check(t, os.MkdirAll(filepath.Dir(filepath.Join(dir, name)), 0o750))
		harness.Check(t, os.WriteFile(filepath.Join(dir, name), data, 0o600))
	}
}

func (all files) expect(t *testing.T, dir string) {
	t.Helper()
	found := 0
	harness.Check(t, fs.WalkDir(os.DirFS(dir), ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		found++
		got, err := os.ReadFile(filepath.Join(dir, name))
		if want, saved := all[name]; !saved || !bytes.Equal(got, want) {
			t.Errorf("%s has %d bytes, which are not the %d that were saved", name, len(got), len(want))
		}
		return err
	}))
	if found != len(all) {
		t.Errorf("%d files of %d came back", found, len(all))
	}
}
