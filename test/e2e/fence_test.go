//go:build linux

package e2e

import (
	"crypto/rand"
	"encoding/json"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// fenced is a mesh whose first site is outside the fence of host web, and keeps every other host.
type fenced struct {
	placed
	// marker is in the name of web's folder, in those of its files and in their contents.
	marker string
}

func startFenced(t *testing.T) fenced {
	t.Parallel()
	w := startWith(t, mesh.Config{Sites: 3, Trash: "0s", Env: []string{"GOGC=off"}}) // So that what a node has received stays in its memory.
	f := fenced{placed{w, w.Sites[0], w.Sites[1], w.Sites[2]}, rand.Text()}
	w.source = filepath.Join(w.source, f.marker)
	w.check(os.Mkdir(w.source, 0o700))
	w.place("hr", "--host", "web", "--sites", names(f.a, f.b), "--only", names(f.a, f.b))
	return f
}

// noise returns bytes that do not compress, with a word every 16 KiB.
func (f fenced) noise(size int, word string) []byte {
	data := make([]byte, size)
	_, _ = f.random.Read(data) // It never fails.
	for i := 0; i < size; i += 16 << 10 {
		copy(data[i:], word)
	}
	return data
}

func (f fenced) write(data []byte) string {
	path := filepath.Join(f.source, f.marker+rand.Text())
	f.check(os.WriteFile(path, data, 0o600))
	return path
}

// roamingBackup saves web's folder at whichever site takes it.
func (f fenced) roamingBackup(flags ...string) (saved struct{ ID, Origin string }) {
	f.t.Helper()
	result := f.anywhere(f.branch, append([]string{"backup", f.source, "--host", "web", "--json"}, flags...)...)
	if result.Exit != 0 {
		f.t.Fatalf("the backup exited with %d: %s", result.Exit, result.Stderr)
	}
	f.check(json.Unmarshal(result.LastLine(), &saved))
	f.saved[saved.ID] = f.list(f.source)
	return saved
}

// clean has the site outside read all that it has, and then searches it.
func (f fenced) clean() {
	f.t.Helper()
	for _, command := range [][]string{{"gc"}, {"check", "--read-data"}, {"report", "--all"}, {"audit"}, {"runs"}, {"trash"}, {"site", "lost"}, {"status"}} {
		f.lacks(string(harness.Run(f.t, f.branch, nil, command...).Stdout), f.marker)
	}
	if places := harness.Search(f.t, f.branch, f.marker); len(places) > 0 {
		f.t.Fatalf("the site outside the fence has the marker in\n%s", strings.Join(places, "\n"))
	}
}

func (f fenced) chunks(site *mesh.Site) uint64 {
	return f.awaitStatus(site, "a status", func(*api.SiteStatus) bool { return true }).Storage.Chunks
}

func TestNoContentOrNameCrossesAFence(t *testing.T) {
	f := startFenced(t)
	secret := f.noise(6<<20, f.marker)
	file := f.write(secret)
	f.write([]byte(f.marker))

	// A host that has never heard of its fence fails, and then backs up.
	f.roams(1, "backup", "--files-from", filepath.Join(f.source, "missing"), "--host", "web", "--dataset", "broken")
	f.eventually("the failure to be on record", func() bool {
		return strings.Contains(string(harness.Run(t, f.a, nil, "report").Stdout), "the host has a fence")
	})
	harness.Exits(t, 12, f.branch, nil, "backup", f.source, "--host", "web")
	first := f.roamingBackup("--wait-for", "all")
	copy(secret[1<<20:], "an edit, which travels as a delta")
	f.check(os.WriteFile(file, secret, 0o600))
	second := f.roamingBackup("--wait-for", "all")
	f.roams(0, "backup", "--host", "web", "--dataset", "db", "--stdin-from-command", "--stdin-filename", f.marker, "--", "echo", f.marker)

	// An agent that polls the site outside runs a job, which then fails with a file's name.
	folder := t.TempDir()
	f.check(os.WriteFile(filepath.Join(folder, f.marker), []byte(f.marker), 0o600))
	agent := f.enrolAgent(f.branch, "web")
	agent.hook("dump", "test ! -e "+f.marker+" || { echo "+f.marker+" >&2; exit 1; }")
	f.run(f.branch, "job", "set", "files", "--host", "web", "--path", folder, "--before", "dump")
	f.runJob(0, f.branch, "files", "web")
	f.check(os.WriteFile(agent.path(f.marker), nil, 0o600))
	if runs := f.runJob(1, f.branch, "files", "web"); runs[0].Message != api.FencedMessage {
		t.Errorf("the failed run says %q", runs[0].Message)
	}

	// Operators read it.
	f.restores(first.ID)
	f.restoresLatest(f.branch, second.ID)
	f.contains(f.roams(0, "restore-hosts", "web", "--target", t.TempDir(), "--json"), second.ID)
	f.contains(f.roams(0, "snapshots", "--everywhere", "--host", "web", "--path", f.source, "--json"), first.ID)
	f.contains(f.roams(0, "ls", "latest", "--host", "web", "--path", f.source, "--recursive"), file)
	f.contains(f.roams(0, "find", "--host", "web", "*"), file)
	f.run(f.a, "find", f.marker+"*")
	f.contains(f.roams(0, "find", "--host", "web", f.marker+"*"), file)
	f.roams(0, "test-restore", "--host", "web")
	link := harness.Exits(t, 0, f.a, nil, "console").LastLine()
	var links api.ConsoleLinks
	f.check(json.Unmarshal(link, &links))
	visitor := f.visitor(f.Profile, false)
	visitor.ask(http.StatusOK, http.MethodPost, links.URLs[0])
	visitor.ask(http.StatusOK, http.MethodGet, at(f.a.Nodes[0], "/download?id="+second.ID+"&path="+url.QueryEscape(file)))

	// Disks for the site outside have nothing of it, and it takes no other's.
	own, others := t.TempDir(), t.TempDir()
	f.run(f.a, "seed", "export", "--for", f.branch.Name, "--all", "--to", own)
	f.run(f.branch, "seed", "import", own)
	f.run(f.a, "seed", "export", "--for", f.b.Name, "--all", "--to", others)
	f.refused(f.branch, "fence", "seed", "import", others)
	f.eventually("the download to be in the audit log outside", func() bool { return strings.Contains(f.roams(0, "audit"), "console/download") })
	if n := f.chunks(f.branch); n > 0 {
		t.Errorf("the site outside has %d chunks", n)
	}

	// Another host has nearly the same file, so that web's chunks are the best bases for its own.
	similar := t.TempDir()
	f.check(os.WriteFile(filepath.Join(similar, "copy"), []byte(strings.ReplaceAll(string(secret), f.marker, strings.ToLower(f.marker))), 0o600))
	f.run(f.a, "backup", similar, "--host", "open", "--wait-for", "all")
	f.run(f.branch, "forget", first.ID)
	f.clean()
	if len(harness.Search(t, f.b, f.marker)) == 0 || len(harness.Search(t, f.branch, strings.ToLower(f.marker))) == 0 {
		t.Error("the search does not find what a site has fetched")
	}

	// A keeper loses the file, and names it in its status.
	f.heal(f.a)
	kill(f.b.Nodes...)
	kill(f.a.Nodes...)
	f.harm(f.a, func(path string) error { // The file's content comes first in a volume, and its name later.
		data, err := os.ReadFile(path)
		if err != nil || len(data) < 2<<20 {
			return err
		}
		_, _ = rand.Read(data[256<<10 : 1<<20])
		return os.WriteFile(path, data, 0o600)
	})
	f.restart(f.a)
	f.eventually("the keeper to name the file", func() bool {
		harness.Run(t, f.a, nil, "check", "--read-data")
		return strings.Contains(string(harness.Run(t, f.a, nil, "status").Stdout), f.marker)
	})
	f.eventually("the report outside to show it", func() bool {
		return strings.Contains(string(harness.Run(t, f.branch, nil, "report").Stdout), "more_files")
	})
	f.clean()
}

func TestLatestFindsAPathAmongTheJobsOfAFencedHost(t *testing.T) {
	f := startFenced(t)
	f.write([]byte("kept"))
	id, other, stream := f.roamingBackup().ID, t.TempDir(), func(dataset string) {
		f.roams(0, "backup", "--host", "web", "--dataset", dataset, "--stdin-from-command", "--stdin-filename", "dump", "--", "echo", dataset)
	}
	for _, name := range []string{"saved", "left.tmp"} {
		f.check(os.WriteFile(filepath.Join(other, name), nil, 0o600))
	}
	f.roams(0, "backup", other, "--host", "web", "--exclude", "*.tmp")
	stream("one")
	stream("two")
	f.restoresLatest(f.branch, id)
	f.contains(f.roams(1, "dump", "latest", "--host", "web", "/dump"), "several datasets")
}

func TestAHostRefusesASiteThatHasLostTheFence(t *testing.T) {
	t.Parallel()
	w := startWith(t, mesh.Config{Sites: 3, Trash: "0s", Env: []string{"GOGC=off"}})
	f := fenced{placed{w, w.Sites[0], w.Sites[1], w.Sites[2]}, rand.Text()}
	older := w.backup(f.branch, "--wait-for", "all")
	for _, site := range w.Sites { // The format can't come on once a site is down.
		w.awaitStatus(site, "format 6", func(s *api.SiteStatus) bool { return s.Formats.BetweenSites >= 6 })
	}
	rollBack := w.copyDisks(f.branch.Nodes...)
	w.heal(f.branch)

	// The copy from before the fence is misplaced until the keepers have answered for it.
	kill(f.b.Nodes...)
	w.eventually("the rule", func() bool {
		return f.branch.Ask(w.ctx, nil, "placement", "set", "hr", "--host", "web", "--sites", names(f.a, f.b), "--only", names(f.a, f.b), "--kit", w.Kit) == nil
	})
	w.awaitStatus(f.branch, "a misplaced copy", func(s *api.SiteStatus) bool { return s.Misplaced == 1 })
	w.eventually("the report to find it", func() bool { return slices.Contains(w.findings(f.a), api.Misplaced) })
	w.heal(f.b)
	w.awaitExactly(f.branch)
	w.eventually("the finding to end", func() bool { return !slices.Contains(w.findings(f.a), api.Misplaced) })

	f.write(f.noise(1<<20, f.marker))
	later := f.roamingBackup("--wait-for", "all")
	kill(f.a.Nodes...)
	kill(f.b.Nodes...)
	rollBack()
	w.restart(f.branch)
	if rules := w.run(f.branch, "placement", "list"); string(rules) != "[]" {
		t.Fatalf("the site still has %s", rules)
	}
	f.contains(string(harness.Exits(t, 12, f.branch, nil, "backup", f.source, "--host", "web").Stderr), "fence")
	f.roams(10, "backup", f.source, "--host", "web")
	f.roams(1, "backup", "--files-from", filepath.Join(f.source, f.marker), "--host", "web")

	// It then hears of the later backup, and fetches none of it.
	w.restart(f.a)
	w.restart(f.b)
	w.heal(f.branch)
	w.awaitExactly(f.branch)
	f.clean()
	f.restores(older)
	f.restores(later.ID)

	// A site that has the rule's removal lifts what the host remembers.
	w.run(f.branch, "placement", "remove", "hr", "--kit", w.Kit)
	w.backup(f.branch)
}
