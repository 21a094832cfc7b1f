package workload

import (
	"bytes"
	"crypto/sha256"
	"go/build"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/klauspost/compress/zstd"

	"github.com/meshvault/meshvault/test/lab/proc"
)

func testCorpus() []string { return []string{filepath.Join(build.Default.GOROOT, "src")} }

// contents returns the hash of every file of the fleet, by its path below the workload's folder.
func contents(t *testing.T, w *Workload) map[string][32]byte {
	t.Helper()
	all, root := map[string][32]byte{}, os.DirFS(w.cfg.Dir)
	err := fs.WalkDir(root, "hosts", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		b, err := fs.ReadFile(root, path)
		all[path] = sha256.Sum256(b)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return all
}

// runNights returns a fleet's files after three nights. On the way it checks that
// every new content is reported, with an old version that really was there.
func runNights(t *testing.T, kind string, seed uint64) (files map[string][32]byte) {
	t.Helper()
	return runNightsOf(t, Config{Kind: kind, Seed: seed, Scale: 0.004, Sites: 4, Dir: t.TempDir(), Corpus: testCorpus()})
}

func runNightsOf(t *testing.T, cfg Config) (files map[string][32]byte) {
	t.Helper()
	w, err := New(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	for night := range 3 {
		known := map[[32]byte]bool{}
		for _, sum := range files {
			known[sum] = true
		}
		changes, err := w.Next(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		if quiet := cfg.Kind == "unchanged" && night > 0; quiet != (len(changes) == 0) {
			t.Errorf("night %d has %d changes", night, len(changes))
		}
		reported := map[string]bool{}
		for _, c := range changes {
			reported[c.Path] = true
			if old, err := os.ReadFile(c.Old); c.Old != "" && (err != nil || !known[sha256.Sum256(old)]) {
				t.Errorf("the old version of %s was not there the night before (%v)", c.Path, err)
			}
		}
		files = contents(t, w)
		for path, sum := range files {
			if !known[sum] && !reported[filepath.Join(w.cfg.Dir, path)] {
				t.Errorf("%s changed unreported on night %d", path, night)
			}
		}
	}
	return files
}

func TestNightsFollowTheSeedAndReportEveryChange(t *testing.T) {
	for _, kind := range Kinds() {
		if strings.HasPrefix(kind, "packed") {
			continue // PostgreSQL writes the time into its files. See packed_test.go.
		}
		t.Run(kind, func(t *testing.T) {
			t.Parallel()
			if err := proc.Require("sqlite3"); err != nil && (kind == "mixed" || kind == "databases" || kind == "halvard" || kind == "estate") {
				t.Skip(err)
			}
			if err := proc.Require("qemu-img"); err != nil && kind == "machines" {
				t.Skip(err)
			}
			first := runNights(t, kind, 1)
			if !maps.Equal(first, runNights(t, kind, 1)) {
				t.Error("one seed gave two fleets")
			}
			if kind != "mixed" && maps.Equal(first, runNights(t, kind, 2)) {
				t.Error("two seeds gave one fleet")
			}
		})
	}
}

func TestProseCompressesNoBetterThanRealText(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 1))
	c, err := loadCorpus(t.Context(), testCorpus(), 64*kb, rng)
	if err != nil {
		t.Fatal(err)
	}
	var text bytes.Buffer
	for text.Len() < 4*mb {
		if b, err := c.content(c.fromStock(1)[0], rng); err == nil && isText(b) {
			text.Write(b)
		}
	}
	z, err := zstd.NewWriter(nil)
	if err != nil {
		t.Fatal(err)
	}
	prose, genuine := len(z.EncodeAll(c.appendLines(nil, text.Len(), rng), nil)), len(z.EncodeAll(text.Bytes(), nil))
	t.Logf("%d bytes compress to %d as prose, and to %d as real text", text.Len(), prose, genuine)
	if prose < genuine {
		t.Fail()
	}
}

func TestMachinesThatResumeEachNightMakeTheSameFleet(t *testing.T) {
	if err := proc.Require("sqlite3"); err != nil {
		t.Skip(err)
	}
	want, got := runNights(t, "halvard", 1), map[string][32]byte{}
	for machine := range 2 {
		cfg := Config{Kind: "halvard", Seed: 1, Scale: 0.004, Sites: 4, Dir: t.TempDir(), Corpus: testCorpus()}
		cfg.Only = func(_ []Host, i int) bool { return i%2 == machine }
		for night := range 3 {
			w, err := New(t.Context(), cfg)
			if err == nil {
				err = w.Resume(night)
			}
			if err == nil {
				_, err = w.Next(t.Context())
			}
			if err != nil {
				t.Fatal(err)
			}
			if night == 2 {
				maps.Copy(got, contents(t, w))
			}
		}
	}
	if !maps.Equal(got, want) {
		t.Errorf("%d files differ from the %d of one process", len(got), len(want))
	}
}
