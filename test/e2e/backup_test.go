//go:build linux

package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/meshvault/meshvault/test/lab/mesh"
)

// backupReply is the part of backup's JSON that these tests look at.
type backupReply struct {
	ID, Origin, Dataset string
	Sites, Tags         []string
	PathsBase64         [][]byte `json:"paths_base64"`
	Files, Omitted      int
	BytesRead           int `json:"bytes_read"`
	BytesAdded          int `json:"bytes_added"`
	BytesSent           int `json:"bytes_sent"`
	Shrunken            bool
	Seconds             float64
}

// backupExits runs backup, at whichever site answers, and demands an exit code.
func (w *world) backupExits(code int, args ...string) (reply backupReply) {
	w.t.Helper()
	site := w.Sites[0]
	result, err := site.Place.Run(w.ctx, site.Command(nil, append([]string{"backup", "--json", "--host", "web"}, args...)...))
	w.check(err)
	if result.Exit != code {
		w.t.Fatalf("%q: exit %d, want %d: %s", args, result.Exit, code, result.Stderr)
	}
	if saved := code == 0 || code == 3 || code == 4; saved {
		w.check(json.Unmarshal(result.LastLine(), &reply))
	}
	return reply
}

func (w *world) write(path, text string) string {
	w.t.Helper()
	w.check(os.MkdirAll(filepath.Dir(path), 0o700))
	w.check(os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestBackupOutcomes(t *testing.T) {
	w := start(t, 1, 3)
	site, missing := w.Sites[0], filepath.Join(w.source, "missing")
	odd := w.write(filepath.Join(w.source, "caf\xe9"), "text")

	for _, args := range [][]string{
		{}, {""}, {missing}, {w.source, "--exclude", "["}, {w.source, "--exclude", "*"}, {w.source, "--wait-for", "0"},
		{w.source, "--map-path", "/nowhere=/x"}, {w.source, "--tag", strings.Repeat("x", 5000)}, {w.source, "--dataset", "a/b"},
		{"--stdin-from-command", "--", "sh", "-c", "echo half; exit 1"}, {"--stdin-from-command", "--", missing},
		{"--stdin"}, {"/dev/stdin"}, {w.source, "/dev/fd/1"}, {w.source, "--files-from", "-", "--exclude-file", "-"},
	} {
		w.backupExits(1, args...)
	}
	w.backupExits(0, w.source, "--dry-run")
	if listed := w.listed(site); len(listed) > 0 {
		t.Fatalf("backups that failed or were dry runs left %v", listed)
	}

	if r := w.backupExits(3, odd, missing); r.Omitted != 1 || r.Files != 1 || string(r.PathsBase64[0]) != odd {
		t.Errorf("with a missing source: %+v", r)
	}
	if r := w.backupExits(0, t.TempDir()); !r.Shrunken {
		t.Errorf("an empty folder after a full one: %+v", r)
	}
	r := w.backupExits(0, "--dataset", "db", "--stdin-from-command", "--stdin-filename", "db.sql", "--", "echo", "--", "whole")
	if got := string(w.run(site, "dump", r.ID, "/db.sql")); got != "-- whole" {
		t.Errorf("the command's output came back as %q", got)
	}
}

func TestBackupConfigSavedOnWindows(t *testing.T) {
	w := start(t, 1, 3)
	for _, name := range []string{"data/keep", "data/größe", "data/a.tmp", "data/b.tmp"} {
		w.write(filepath.Join(w.source, name), name)
	}
	windows := func(text string) string {
		encoded, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(strings.ReplaceAll(text, "\n", "\r\n"))
		w.check(err)
		return encoded
	}
	w.write(filepath.Join(w.source, "skip.txt"), windows("größe\n*.tmp\n"))
	config := w.write(filepath.Join(w.source, "backup.toml"), windows(fmt.Sprintf(
		"paths = ['data']\nexclude-file = 'skip.txt'\ndataset = 'files'\ntag = ['nightly']\nmap-path = '%s/data=/srv'\n", w.source)))

	r := w.backupExits(0, "--config", config, "--dataset", "mine", "--tag", "extra", "--exclude", "!b.tmp")
	if r.Files != 2 || r.Dataset != "mine" || !slices.Equal(r.Tags, []string{"nightly", "extra"}) {
		t.Errorf("%+v", r)
	}
	if got := string(w.run(w.Sites[0], "dump", r.ID, "/srv/b.tmp")); got != "data/b.tmp" {
		t.Errorf("under its logical path the file has %q", got)
	}
	w.backupExits(1, w.source, "--config", w.write(config, "exlude = ['*.tmp']\n"))
}

func TestBackupLeavesASiteWithoutALeader(t *testing.T) {
	w := start(t, 2, 3)
	w.change(1 << 20)
	kill(w.Sites[0].Nodes[1:]...)
	r := w.backupExits(0, w.source)
	t.Logf("it took %.1f s", r.Seconds)
	if r.Origin != w.Sites[1].Name {
		t.Errorf("%+v", r)
	}
}

func TestBackupFailsOverAndStaysIncremental(t *testing.T) {
	w := start(t, 2, 3)
	down := func(site *mesh.Site) { kill(site.Nodes...) }
	w.change(8 << 20)
	time.Sleep(50 * time.Millisecond) // A file that is read within a clock tick of its edit is rightly read again.
	if r := w.backupExits(0, w.source, "--wait-for", "all"); len(r.Sites) != 2 || r.Origin != w.Sites[0].Name {
		t.Fatalf("%+v", r)
	}
	down(w.Sites[0])
	w.change(1 << 20)
	r := w.backupExits(4, w.source, "--wait-for", "2", "--wait-timeout", "200ms", "--limit-upload", "1M")
	if r.Origin != w.Sites[1].Name || r.BytesRead != 1<<20 || r.BytesAdded>>20 != 1 || len(r.Sites) != 1 {
		t.Errorf("at the second site: %+v", r)
	}
	if r.Seconds < 0.7 {
		t.Errorf("1 MiB at 1 MiB a second took %.2f s", r.Seconds)
	}
	down(w.Sites[1])
	w.backupExits(10, w.source)
}
