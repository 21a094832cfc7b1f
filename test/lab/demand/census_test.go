package demand

import (
	"go/build"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/test/lab/inventory"
	"github.com/meshvault/meshvault/test/lab/proc"
	"github.com/meshvault/meshvault/test/lab/workload"
)

func addFolder(t *testing.T, c *Census, dir string, earlier inventory.Inventory) inventory.Inventory {
	t.Helper()
	files, err := inventory.Take(t.Context(), dir, earlier)
	if err == nil {
		err = c.Add(dir, files)
	}
	if err != nil {
		t.Fatal(err)
	}
	return files
}

func TestACensusCountsSharedChunksOnceAndOnlyWhileASnapshotHasThem(t *testing.T) {
	const size = 4 << 20
	noise := make([]byte, 2*size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise)
	var c Census
	var snapshots []inventory.Inventory
	for _, content := range [][]byte{noise[:size], slices.Concat([]byte("shifted"), noise[:size]), make([]byte, size), noise[size:]} {
		dir := t.TempDir()
		if err := os.WriteFile(filepath.Join(dir, "file"), content, 0o600); err != nil {
			t.Fatal(err)
		}
		snapshots = append(snapshots, addFolder(t, &c, dir, nil))
	}
	for listed, want := range map[int]int64{1: size, 3: size, 4: 2 * size} {
		if live := c.Live(snapshots[:listed]); live < want || live > want+largestChunk {
			t.Errorf("%d snapshots need %d bytes, not about %d", listed, live, want)
		}
	}
}

func TestTheEstateHasHalvardsRatios(t *testing.T) {
	if err := proc.Require("sqlite3"); err != nil {
		t.Skip(err)
	}
	const nights = 10
	corpus := []string{filepath.Join(build.Default.GOROOT, "src")}
	w, err := workload.New(t.Context(), workload.Config{Kind: "estate", Seed: 1, Scale: 0.08, Sites: 4, Dir: t.TempDir(), Corpus: corpus})
	if err != nil {
		t.Fatal(err)
	}
	var c Census
	var logical, unique int64
	homes, files, away := slices.Clone(w.Hosts), make([]inventory.Inventory, len(w.Hosts)), 0
	for night := range 1 + nights {
		if _, err := w.Next(t.Context()); err != nil {
			t.Fatal(err)
		}
		for i, host := range w.Hosts {
			if files[i] = addFolder(t, &c, host.Dir, files[i]); host != homes[i] {
				away++
			}
		}
		if night == 0 {
			unique = c.Distinct()
		}
	}
	for _, host := range files {
		for _, item := range host {
			logical += item.Size
		}
	}
	uniqueShare, nightly := 100*float64(unique)/float64(logical), 100*float64(c.Distinct()-unique)/nights/float64(logical)
	t.Logf("%.1f%% is unique, and %.2f%% is new each night", uniqueShare, nightly)
	if uniqueShare < 7 || uniqueShare > 12 || nightly < 0.2 || nightly > 0.5 {
		t.Fail()
	}
	if away != 4 || !slices.Equal(w.Hosts, homes) {
		t.Errorf("hosts spent %d nights at another site, or one has not returned", away)
	}
}
