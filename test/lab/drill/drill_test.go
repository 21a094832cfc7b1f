package drill

import (
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/meshvault/meshvault/test/lab/checker"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// TestShortDrill runs on shaped links, with link faults, if it has the
// privileges for them, and otherwise on loopback.
func TestShortDrill(t *testing.T) {
	result, _ := shortDrill(t, append(Operations(), Archives, Buckets, Images), []string{"kill", "pause", "kill-site"}, "isolate", "cut-one-way")
	if result.Backups == 0 || result.Restores == 0 || result.Faults == 0 || result.Tested[checker.Converges] == 0 || result.Tested[checker.BucketRewind] == 0 {
		t.Errorf("the drill did too little to show anything:\n%v", result)
	}
}

func TestAgents(t *testing.T) {
	if result, _ := shortDrill(t, append(Operations(), Agents), []string{"kill", "pause", "kill-site"}, "isolate"); result.Tested[checker.Due] == 0 {
		t.Errorf("the drill has judged no agent:\n%v", result)
	}
}

func TestFaultsOfBuckets(t *testing.T) {
	for fault, promise := range map[string]checker.Promise{WriteApart: checker.BucketApart, LoseBacklog: checker.BucketPrefix} {
		t.Run(fault, func(t *testing.T) {
			if result, shaped := shortDrill(t, Operations(), nil, fault); !shaped {
				t.Skip(links.ErrNoPrivilege)
			} else if result.Faults == 0 || result.Tested[promise] == 0 {
				t.Errorf("the drill has not put %s to the test:\n%v", promise, result)
			}
		})
	}
}

// shortDrill fails the test for a violation. It causes linkFaults only if it can shape the links.
func shortDrill(t *testing.T, operations, faults []string, linkFaults ...string) (_ Result, shaped bool) {
	t.Helper()
	lab := mesh.Config{Program: filepath.Join(t.TempDir(), "meshvault"), Dir: t.TempDir(), Sites: 3}
	if out, err := exec.Command("go", "build", "-o", lab.Program, "github.com/meshvault/meshvault/cmd/meshvault").CombinedOutput(); err != nil {
		t.Fatalf("%v\n%s", err, out)
	}
	evidence, err := os.MkdirTemp("", "meshvault-drill-")
	if err != nil {
		t.Fatal(err)
	}
	cfg := Config{
		Seed: 1, Duration: 10 * time.Second, Settle: time.Minute, Hosts: 2,
		Operations: operations, Faults: faults,
		Evidence: evidence, Progress: t.Output(),
	}
	switch lab.Network, err = links.New(links.Config{Topology: links.Standard(lab.Sites), Seed: cfg.Seed}); {
	case err == nil:
		defer lab.Network.Close()
		cfg.Faults = append(cfg.Faults, linkFaults...)
	case !errors.Is(err, links.ErrNoPrivilege):
		t.Fatal(err)
	}

	result, err := Run(t.Context(), cfg, lab)
	if err != nil || result.Violations > 0 {
		t.Fatalf("%v\n%vthe history and the nodes' logs are in %s", err, result, evidence)
	}
	if err := os.RemoveAll(evidence); err != nil {
		t.Error(err)
	}
	return result, lab.Network != nil
}

func newTree(t *testing.T) *tree {
	t.Helper()
	cfg := Config{Seed: 1}
	tr := &tree{host: "h", dataset: "d", dir: t.TempDir(), rng: cfg.stream(0), pool: cfg.pool, databaseSize: databaseSize}
	if err := errors.Join(tr.create(), tr.link()); err != nil {
		t.Fatal(err)
	}
	return tr
}

func digestOf(dir string) string {
	listing, _ := describe(dir)
	return sum(listing)
}

func TestNoTwoStatesOfATreeHaveOneDigest(t *testing.T) {
	tr, seen := newTree(t), map[string]bool{}
	for range 100 {
		if err := tr.change(); err != nil {
			t.Fatal(err)
		}
		digest := digestOf(tr.dir)
		if seen[digest] {
			t.Fatalf("generation %d repeats a digest", tr.generation)
		}
		seen[digest] = true
	}
}

func TestTheDigestMissesNoWrongRestore(t *testing.T) {
	tr := newTree(t)
	for name, spoil := range map[string]func(database string, was fs.FileInfo) error{
		"nothing": func(string, fs.FileInfo) error { return nil },
		"one bit": func(path string, was fs.FileInfo) error {
			return errors.Join(realDisks{}.Flip(path, 1000), os.Chtimes(path, time.Time{}, was.ModTime()))
		},
		"the mode": func(path string, _ fs.FileInfo) error { return os.Chmod(path, 0o644) },
		"the mtime": func(path string, was fs.FileInfo) error {
			return os.Chtimes(path, time.Time{}, was.ModTime().Add(time.Second))
		},
		"the name": func(path string, _ fs.FileInfo) error { return os.Rename(path, path+"2") },
		"a folder": func(path string, _ fs.FileInfo) error { return os.Remove(filepath.Join(filepath.Dir(path), "empty")) },
	} {
		dir := t.TempDir()
		database := filepath.Join(dir, "database")
		if err := (realDisks{}).Copy(tr.dir, dir); err != nil {
			t.Fatal(err)
		}
		was, err := os.Stat(database)
		if err = errors.Join(err, spoil(database, was)); err != nil {
			t.Fatal(err)
		}
		if same := digestOf(dir) == digestOf(tr.dir); same != (name == "nothing") {
			t.Errorf("after changing %s, the digests are the same: %v", name, same)
		}
	}
}
