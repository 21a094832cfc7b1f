//go:build linux

package e2e

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/test/lab/mesh"
)

// say runs a command as a person would, with no --site and no --json.
func (w *world) say(exit int, args ...string) (stdout, stderr string) {
	w.t.Helper()
	site := w.Sites[0]
	result, err := site.Place.Run(w.ctx, site.Command(nil, args...))
	w.check(err)
	if result.Exit != exit {
		w.t.Fatalf("%q: exit %d, want %d: %s", args, result.Exit, exit, result.Stderr)
	}
	return string(result.Stdout), string(result.Stderr)
}

// shell runs a script in the host's folder, and demands that it succeed in silence.
func (w *world) shell(script string, args ...string) {
	w.t.Helper()
	cmd := exec.Command("sh", append([]string{"-ec", script, "sh"}, args...)...)
	cmd.Dir = w.source
	if out, err := cmd.CombinedOutput(); err != nil || len(out) > 0 {
		w.t.Fatalf("%s: %v\n%s", script, err, out)
	}
}

func (w *world) save(site *mesh.Site, flags ...string) string {
	w.t.Helper()
	var reply struct{ ID string }
	w.check(json.Unmarshal(w.run(site, append([]string{"backup", w.source, "--host", "web"}, flags...)...), &reply))
	return reply.ID
}

const oddTree = `
mkdir -p docs/old empty; echo one > docs/a.txt; echo two > docs/old/b.txt; echo odd > "$(printf 'caf\351\033[2J')"
ln docs/a.txt hard; ln -s docs/nowhere link; mkfifo pipe; chmod 4711 docs/a.txt
truncate -s 100M sparse; echo end >> sparse; touch -d '1969-07-20 20:17:40.123456789' docs/old`

func TestRestoreAndDumpSatisfyOtherTools(t *testing.T) {
	w := start(t, 1, 3)
	w.shell(oddTree)
	w.change(5 << 20)
	id := w.save(w.Sites[0])

	target, archive := t.TempDir(), filepath.Join(t.TempDir(), "all.tar")
	w.say(0, "restore", id[:8]+":"+w.source, "--target", target, "--verify")
	w.say(0, "dump", id+":"+w.source, "--target", archive)
	w.shell(`tar --compare -f "$1"; tar --compare -f "$1" -C "$2"; test "$(du -k "$2/sparse" | cut -f1)" -lt 1000`, archive, target)
	if _, err := exec.LookPath("rsync"); err == nil {
		w.shell(`rsync -naicHAX --delete ./ "$1/"`, target)
	}

	// A damaged copy is put right, from the little that it lacks.
	w.shell(`cd "$1"; rm -r docs/old; echo x >> docs/a.txt; mkdir stray`, target)
	var summary struct {
		Deleted      int
		FetchedBytes int `json:"fetched_bytes"`
	}
	w.check(json.Unmarshal(w.run(w.Sites[0], "restore", "latest:"+w.source, "--target", target, "--delete"), &summary))
	if !maps.Equal(w.list(target), w.list(w.source)) || summary.Deleted != 1 || summary.FetchedBytes != 4 {
		t.Errorf("the second restore did %+v", summary)
	}
}

func TestLookingInsideSnapshots(t *testing.T) {
	w := start(t, 1, 3)
	w.shell(oddTree)
	first := w.save(w.Sites[0])
	w.shell(`echo more >> docs/old/b.txt; rm link; mkdir link; echo new > docs/c.txt; rmdir empty; chmod 600 pipe`)
	second := w.save(w.Sites[0])

	// A host sees the same through its own profile.
	profile := filepath.Join(t.TempDir(), "web.profile")
	w.run(w.Sites[0], "host", "add", "web", "--out", profile)
	in := ":" + w.source
	for _, c := range []struct {
		args []string
		want string
	}{
		{[]string{"ls", first + in, "docs"}, "/docs\n/docs/a.txt\n/docs/old\n"},
		{[]string{"ls", "2999-01-01" + in + "/docs"}, "/a.txt\n/c.txt\n/old\n/old/b.txt\n"},
		{[]string{"ls", "-l", first + in + "/hard"}, "-rws--x--x "},
		{[]string{"ls", first + in}, `/caf\xe9\x1b[2J` + "\n"},
		{[]string{"dump", "latest", w.source + "/docs/old/b.txt"}, "two\nmore\n"},
		{[]string{"diff", first + in, second + in}, "+    /docs/c.txt\nM    /docs/old/b.txt\n-    /empty/\nT    /link/\n2 files changed"},
	} {
		if got, _ := w.say(0, append(c.args, "--profile", profile)...); !strings.HasPrefix(got, c.want) {
			t.Errorf("%q: got %q, want %q", c.args, got, c.want)
		}
	}

	var found []struct {
		Snapshot string
		Matches  []struct {
			Exact []byte `json:"path_base64"`
		}
	}
	out, _ := w.say(0, "find", "--json", "-i", w.source+"/**/C*", "--profile", profile)
	w.check(json.Unmarshal([]byte(out), &found))
	if len(found) != 2 || found[1].Snapshot != second || len(found[1].Matches) != len(found[0].Matches)+1 ||
		!bytes.HasSuffix(found[0].Matches[0].Exact, []byte("caf\xe9\x1b[2J")) {
		t.Errorf("find: %s", out)
	}

	target := filepath.Join(t.TempDir(), "never made")
	for want, args := range map[string][]string{
		"has no " + w.source + "/x": {"latest" + in + "/x"},
		"no such snapshot":          {"1999-01-01"},
		"is no time":                {"latest", "--before", "yesterday"},
		"choose always":             {"latest", "--overwrite", "sometimes"},
		"nothing in the snapshot":   {"latest", "--include", "*.pdf", "--dry-run"},
	} {
		w.refused(w.Sites[0], want, append([]string{"restore", "--target", target}, args...)...)
	}
	if _, err := os.Stat(target); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("a refused restore made its target: %v", err)
	}
}

func TestRestoreTakesWhatOneSiteHasLostFromAnother(t *testing.T) {
	w := start(t, 2, 3)
	shards := func() []string {
		var files []string
		for _, n := range w.Sites[0].Nodes {
			w.check(filepath.WalkDir(filepath.Join(n.DataDir, "shards"), func(path string, d os.DirEntry, err error) error {
				if err == nil && d.Type().IsRegular() {
					files = append(files, path)
				}
				return err
			}))
		}
		return files
	}
	w.backup(w.Sites[0], "--wait-for", "all")
	lost := shards()
	id := w.backup(w.Sites[0], "--wait-for", "all")
	for _, path := range lost {
		w.check(os.Truncate(path, 0))
	}
	target := t.TempDir()
	w.say(0, "restore", id+":"+w.source, "--target", target)
	if !maps.Equal(w.list(target), w.saved[id]) {
		t.Error("the restore differs")
	}
}

func TestARootThatMayOnlyChangeOwnersRestoresEveryFile(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can give files away")
	}
	w := start(t, 1, 3)
	w.shell(`for n in $(seq 2000); do echo $n > $n; done; chmod 600 *; chown 1234:1234 *`)
	site, target := w.Sites[0], t.TempDir()
	restore := site.Command(nil, "restore", w.save(site)+":"+w.source, "--target", target)
	limited := exec.Command("setpriv", append([]string{"--bounding-set", "-fowner,-dac_override,-dac_read_search"}, restore.Args...)...)
	limited.Env = restore.Env
	result, err := site.Place.Run(w.ctx, limited)
	w.check(err)
	if result.Exit == 0 {
		t.Error("it can't set the files' times, but exited 0")
	}
	w.shell(`diff -r . "$1"`, target)
}
