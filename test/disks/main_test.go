//go:build linux

// Package disks tests, on real processes, that a site's --disk folders are enough to bring it back.
package disks

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestMain(m *testing.M) { harness.Main(m) }

// ask runs a command that must succeed at a site, and decodes its last line.
func ask[T any](t *testing.T, site *mesh.Site, args ...string) (answer T) {
	t.Helper()
	harness.Check(t, json.Unmarshal(harness.Exits(t, 0, site, nil, args...).LastLine(), &answer))
	return answer
}

// saved is a snapshot of one file.
type saved struct {
	id, path string
	data     []byte
}

func backUp(t *testing.T, site *mesh.Site, host string, size int, options ...string) saved {
	t.Helper()
	s := saved{path: filepath.Join(t.TempDir(), "file"), data: make([]byte, size)}
	_, _ = rand.Read(s.data)
	harness.Check(t, os.WriteFile(s.path, s.data, 0o600))
	s.id = ask[struct{ ID string }](t, site, append([]string{"backup", s.path, "--host", host}, options...)...).ID
	return s
}

func (s saved) restoresAt(t *testing.T, site *mesh.Site) {
	t.Helper()
	target := t.TempDir()
	harness.Exits(t, 0, site, nil, "restore", s.id, "--target", target)
	got, err := os.ReadFile(filepath.Join(target, s.path))
	if harness.Check(t, err); !bytes.Equal(got, s.data) {
		t.Errorf("snapshot %s has other bytes at %s", s.id, site.Name)
	}
}

type listed struct {
	ID   string
	Held bool
}

// listsOnly demands that a site lists and restores just these snapshots.
func listsOnly(t *testing.T, site *mesh.Site, want ...saved) []listed {
	t.Helper()
	got := ask[[]listed](t, site, "snapshots")
	for _, s := range want {
		if len(got) != len(want) || !slices.ContainsFunc(got, func(l listed) bool { return l.ID == s.id }) {
			t.Fatalf("%s lists %v, and not %d snapshots with %s among them", site.Name, got, len(want), s.id)
		}
		s.restoresAt(t, site)
	}
	return got
}

// loseFlash kills the nodes at once, and deletes their data folders.
func loseFlash(t *testing.T, nodes ...*mesh.Node) {
	t.Helper()
	harness.Kill(nodes...)
	for _, n := range nodes {
		harness.Check(t, os.RemoveAll(n.DataDir))
	}
}

func loseDisks(t *testing.T, nodes ...*mesh.Node) {
	t.Helper()
	for _, n := range nodes {
		harness.Check(t, n.Wipe(t.Context()))
	}
}
