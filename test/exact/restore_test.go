//go:build linux

package exact

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// unevenTree has folders that fill a restore's batches in every way, and one file that is more than its workers hold.
func unevenTree(rng *rand.Rand) files {
	all := files{"m/large": sample.Noise(rng.Uint64(), 48<<20)}
	for folder := range 30 {
		count := pick(rng, 1, 1, 3, 40, 300)
		for i := range count {
			content := pick(rng, sample.Noise[uint64], sample.Text[uint64])(uint64(rng.IntN(200)), rng.IntN(pick(rng, 1<<10, 1<<20, 4<<20)/count))
			all[fmt.Sprintf("%c/%d/%d", 'a'+rng.IntN(2)*25, folder, i)] = content
		}
	}
	return all
}

func TestRestoresAreExactWhileANodeDiesAndOverWhatIsThere(t *testing.T) {
	t.Parallel()
	site, source, target, rng := harness.Start(t, mesh.Config{Sites: 1, Nodes: 4}).Sites[0], t.TempDir(), t.TempDir(), newRand()
	profile, all := filepath.Join(t.TempDir(), "profile"), unevenTree(rng)
	harness.Exits(t, 0, site, nil, "host", "add", "web", "--out", profile)
	all.write(t, source)
	saved := ask[snapshot](t, site, "backup", source, "--profile", profile)
	restore := []string{"restore", saved.ID + ":" + source, "--target", target, "--profile", profile}

	cmd := site.Command(nil, restore...)
	cmd.Stderr = t.Output()
	running, err := site.Place.Start(cmd)
	harness.Check(t, err)
	defer running.Kill()
	harness.Eventually(t, "the first files", func() bool {
		begun, _ := filepath.Glob(target + "/a/*/*") // The pattern is valid.
		return len(begun) > 0 || !running.Running()
	})
	pick(rng, site.Nodes...).Kill()
	harness.Check(t, running.Wait())
	all.expect(t, target)

	for _, name := range slices.Sorted(maps.Keys(all)) {
		switch data, at := all[name], rng.IntN(len(all[name])+1); rng.IntN(6) {
		case 0:
			harness.Check(t, os.Remove(filepath.Join(target, name)))
		case 1:
			files{name: data[:at]}.write(t, target)
		case 2:
			files{name: slices.Concat(data[:at], []byte("edit"), data[min(len(data), at+pick(rng, 0, 4)):])}.write(t, target)
		}
	}
	harness.Exits(t, 0, site, nil, restore...)
	all.expect(t, target)
}
