//go:build linux

package monitoring_test

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"unicode/utf8"

	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/redact"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

func TestWhatOperatorsSee(t *testing.T) {
	t.Parallel()
	m := harness.Start(t, mesh.Config{Sites: 2})
	a, b := m.Sites[0], m.Sites[1]
	t.Run("the night", func(t *testing.T) { testNight(t, a, b) })
	t.Run("a folder", func(t *testing.T) { testFolder(t, a) })
	t.Run("failures", func(t *testing.T) { testFailures(t, a, b) })
	t.Run("jobs that share a dataset", func(t *testing.T) { testSharedDataset(t, a, b) })
	t.Run("jobs that can't tell their paths", func(t *testing.T) { testUnknownPaths(t, a) })
	t.Run("a host's text", func(t *testing.T) { testHostsText(t, a) })
	t.Run("a site that is down", func(t *testing.T) { testSiteDown(t, a, b) })
}

func testNight(t *testing.T, a, b *mesh.Site) {
	say(t, a, "backup", writeNoise(t, t.TempDir(), "file", 1, 3<<20), "--host", "web", "--wait-for", "all")
	done := regexp.MustCompile(a.Name + ` +up to date\n` + b.Name + ` +3\.\d MiB from \d\d:\d\d to \d\d:\d\d, up to date\n`)
	harness.Eventually(t, "a line for each site", func() bool { return done.MatchString(say(t, a, "status")) })
	contains(t, browse(t, a)("/"), `<polygon class="arrived" points="0.0,60.0 `, " 600.0,0.0 ", "MiB from")
	contains(t, browse(t, b)("/metrics"), fmt.Sprintf("meshvault_night_arrived_bytes{site=%q} 3.", b.Name))
}

func testFolder(t *testing.T, a *mesh.Site) {
	source := writeNoise(t, filepath.Join(t.TempDir(), "a folder"), "file", 2, 300_000)
	writeNoise(t, filepath.Join(source, "below"), "other", 3, 1000)
	harness.Check(t, os.Symlink("file", filepath.Join(source, "link")))
	harness.Check(t, unix.Mknod(filepath.Join(source, "socket"), unix.S_IFSOCK|0o600, 0))
	for i, name := range []string{"line\nbreak", "\xff\xfe", "-rf", `back\slash`, "..x", strings.Repeat("é", 127)} {
		writeNoise(t, filepath.Join(source, name), name, uint64(i), i)
	}
	harness.Check(t, os.Link(filepath.Join(source, "file"), filepath.Join(source, "below", "hard")))
	harness.Check(t, os.Truncate(filepath.Join(source, "below", "other"), 5<<20))
	var saved struct{ ID string }
	harness.Check(t, a.Ask(t.Context(), &saved, "backup", source, "--host", "files"))
	get := browse(t, a)
	contains(t, get("/browse?id="+saved.ID), "Download this folder")
	for folder, unpacked := range map[string]string{source: "a folder", "/": source} {
		target := t.TempDir()
		check := exec.CommandContext(t.Context(), "sh", "-ec",
			`tar -xz; diff -r --no-dereference -x socket "$0" "./$1"; test "./$1/file" -ef "./$1/below/hard"; grep "socket: tar has no" meshvault-*-warnings.txt`, source, unpacked)
		check.Dir, check.Stdin = target, strings.NewReader(get("/download?id="+saved.ID+"&path="+url.QueryEscape(folder)))
		if out, err := check.CombinedOutput(); err != nil {
			t.Errorf("the archive of %s: %v: %s", folder, err, out)
		}
	}
}

func enrol(t *testing.T, site *mesh.Site, host string) (profile string) {
	profile = filepath.Join(t.TempDir(), "profile")
	say(t, site, "host", "add", host, "--out", profile)
	return profile
}

// failed returns a host's failures by dataset.
func failed(t *testing.T, site *mesh.Site, host string) map[string]api.Failure {
	var report api.ReportResponse
	harness.Check(t, site.Ask(t.Context(), &report, "report"))
	found := map[string]api.Failure{}
	for _, row := range report.Datasets {
		if row.Host == host && slices.Contains(row.Findings, api.Failed) {
			found[row.Dataset] = *row.Failure
		}
	}
	return found
}

// failUntilSeen repeats a failure until a site shows it, since a host does not wait for a site that is slow.
func failUntilSeen(t *testing.T, site *mesh.Site, host, dataset string, fail func()) (f api.Failure) {
	harness.Eventually(t, "the failure of "+dataset, func() (seen bool) {
		fail()
		f, seen = failed(t, site, host)[dataset]
		return seen
	})
	return f
}

func testFailures(t *testing.T, a, b *mesh.Site) {
	env, dir := []string{"MESHVAULT_PROFILE=" + enrol(t, a, "db")}, t.TempDir()
	small, large := writeNoise(t, t.TempDir(), "file", 4, 100), writeNoise(t, t.TempDir(), "file", 5, 2<<20)
	say(t, a, "quota", "set", "db", "--host", "db", "--nightly", "1MiB")
	job := func(name, line string) []string {
		file := filepath.Join(dir, name)
		harness.Check(t, os.WriteFile(file, fmt.Appendf(nil, "[[job]]\nname = %q\npaths = [%q]\n%s\n", name, small, line), 0o600))
		return []string{"--config", file}
	}
	cases := []struct {
		dataset string
		cause   api.Cause
		says    string
		exit    int
		args    []string
	}{
		{"before", api.CauseBefore, "exit status 7", 1, job("before", `before = "exit 7"`)},
		{"after", api.CauseAfter, "exit status 8", 1, job("after", `after = "exit 8"`)},
		{"stopped", api.CauseInterrupted, "", 130, job("stopped", `before = "kill $PPID; exec sleep 5"`)},
		{"stream", api.CauseCommand, "false failed", 1, []string{"--dataset", "stream", "--stdin-from-command", "--stdin-filename", "dump", "--", "false"}},
		{"unknown", api.CauseCommand, "no-such", 1, []string{"--dataset", "unknown", "--stdin-from-command", "--stdin-filename", "dump", "--", "no-such"}},
		{"missing", api.CauseSource, dir + "/missing", 1, []string{"--dataset", "missing", dir + "/missing"}},
		{"disk", api.CauseImage, dir + "/nbd", 1, []string{"--dataset", "disk", "--as", "disk", "--nbd", "nbd+unix:///?socket=" + dir + "/nbd"}},
		{"", api.CauseConfig, dir + "/broken", 1, job("broken", `before = "password`)},
	}
	for _, c := range cases {
		f := failUntilSeen(t, a, "db", c.dataset, func() { harness.Exits(t, c.exit, a, env, append([]string{"backup"}, c.args...)...) })
		if f.Cause != c.cause || !strings.Contains(string(f.Message), c.says) || strings.Contains(string(f.Message), "password") {
			t.Errorf("dataset %q has %+v", c.dataset, f)
		}
	}
	harness.Exits(t, 1, a, env, "backup", "--dry-run", "--dataset", "dry", dir+"/missing")
	if got := failed(t, a, "db"); len(got) != len(cases) {
		t.Fatalf("the failures are %+v", got)
	}
	harness.Eventually(t, "the failures at the other site", func() bool { return len(failed(t, b, "db")) == len(cases) })
	get := browse(t, b)
	contains(t, say(t, b, "report"), "1 failed", "Failed (before script): 1 host", "db/before: nothing was saved")
	contains(t, get("/"), "Failed backups", "cause=before_script", "exit status 7")
	contains(t, get("/hosts?finding=failed&cause=command"), "2 datasets", "false failed")
	contains(t, get("/dataset?host=db&name=after"), "exit status 8")
	contains(t, get("/metrics"), fmt.Sprintf("meshvault_hosts_failed{cause=\"command\",site=%q} 1\n", b.Name))

	// Each job succeeds with a snapshot of the same paths.
	storedAs := map[string]string{"stream": "/dump", "unknown": "/dump", "missing": dir + "/missing", "disk": "/disk"}
	for _, c := range cases[:len(cases)-1] {
		harness.Exits(t, 0, b, env, "backup", "--dataset", c.dataset, small, "--map-path", small+"="+cmp.Or(storedAs[c.dataset], small))
	}
	harness.Exits(t, 0, b, env, append([]string{"backup"}, job("broken", "")...)...)
	harness.Eventually(t, "the failures to end", func() bool { return len(failed(t, a, "db"))+len(failed(t, b, "db")) == 0 })
	f := failUntilSeen(t, a, "db", "before", func() { harness.Exits(t, 1, a, env, "backup", "--dataset", "before", large) })
	if f.Cause != api.CauseRefused || !strings.Contains(string(f.Message), "quota") {
		t.Errorf("a backup past its quota has %+v", f)
	}
}

func testSharedDataset(t *testing.T, a, b *mesh.Site) {
	dir, other := t.TempDir(), writeNoise(t, t.TempDir(), "file", 6, 100)
	source, jobs := filepath.Join(dir, "source"), filepath.Join(dir, "jobs")
	writeNoise(t, filepath.Join(dir, "homes", "ann"), "file", 7, 100)
	harness.Check(t, os.WriteFile(jobs, []byte("paths = ['homes/*']\nbefore = 'test -e source'\n"), 0o600))
	for host, args := range map[string][]string{
		"by-path":    {source},
		"by-command": {"--stdin-from-command", "--stdin-filename", "dump", "--", "cat", source},
		"by-script":  {"--config", jobs},
	} {
		job := func(exit int) { harness.Exits(t, exit, a, nil, append([]string{"backup", "--host", host}, args...)...) }
		harness.Check(t, os.RemoveAll(source))
		failUntilSeen(t, a, host, "default", func() { job(1) })
		harness.Eventually(t, "the failure at the other site", func() bool { return len(failed(t, b, host)) > 0 })
		for _, site := range []*mesh.Site{a, b} {
			say(t, site, "backup", "--host", host, other)
			if len(failed(t, site, host)) == 0 {
				t.Errorf("at %s, another job's backup ended the failure of %s", site.Name, host)
			}
		}
		writeNoise(t, dir, "source", 8, 100)
		job(0)
		say(t, a, "backup", "--host", host, other)
		harness.Eventually(t, "the failure of "+host+" to end", func() bool { return len(failed(t, a, host))+len(failed(t, b, host)) == 0 })
	}
}

func testUnknownPaths(t *testing.T, a *mesh.Site) {
	dir, source := t.TempDir(), writeNoise(t, t.TempDir(), "file", 10, 100)
	list, otherList, pipe := filepath.Join(dir, "list"), filepath.Join(dir, "other"), filepath.Join(dir, "pipe")
	harness.Check(t, os.WriteFile(otherList, []byte(source), 0o600))
	harness.Check(t, unix.Mkfifo(pipe, 0o600))
	stands := func(host string, args ...string) bool {
		say(t, a, append([]string{"backup", "--host", host}, args...)...)
		return len(failed(t, a, host)) > 0
	}
	for host, args := range map[string][]string{
		"machine": {"--qemu", filepath.Join(dir, "monitor")},
		"listed":  {"--files-from", list},
		"piped":   {"--files-from", pipe, "--stdin-filename", "refused"},
	} {
		failUntilSeen(t, a, host, "default", func() { harness.Exits(t, 1, a, nil, append([]string{"backup", "--host", host}, args...)...) })
		if !stands(host, source) || !stands(host, "--files-from", otherList) {
			t.Errorf("another job's backup ended the failure of %s", host)
		}
	}
	go func() { _ = os.WriteFile(pipe, []byte(source), 0o600) }() // The backup fails without it.
	if !stands("piped", "--files-from", pipe) {
		t.Error("the failure has ended, though a pipe may carry any job's list")
	}
	harness.Check(t, os.Rename(otherList, list))
	if stands("listed", "--files-from", list) {
		t.Error("the job's own backup has not ended its failure")
	}
}

func TestAFailureStaysEndedWhenItsSuccessIsFreedAtOnce(t *testing.T) {
	t.Parallel()
	m := harness.Start(t, mesh.Config{Sites: 2, Trash: "0s"})
	told, other, source := m.Sites[0], m.Sites[1], filepath.Join(t.TempDir(), "source")
	failUntilSeen(t, told, "web", "default", func() { harness.Exits(t, 1, told, nil, "backup", "--host", "web", source) })
	writeNoise(t, source, "file", 9, 100)
	var saved struct{ ID string }
	harness.Check(t, other.Ask(t.Context(), &saved, "backup", "--host", "web", source))
	say(t, other, "forget", saved.ID)
	for _, site := range []*mesh.Site{other, told} {
		harness.Eventually(t, "the snapshot to be freed", func() bool {
			say(t, site, "gc")
			var trash json.RawMessage
			return site.Ask(t.Context(), &trash, "trash") == nil && !strings.Contains(string(trash), saved.ID)
		})
		if back := failed(t, site, "web"); len(back) > 0 {
			t.Errorf("%s shows %+v again", site.Name, back)
		}
	}
}

func testHostsText(t *testing.T, a *mesh.Site) {
	profile, err := config.LoadProfile(enrol(t, a, "odd"))
	harness.Check(t, err)
	client := rpc.NewClient(profile.Credentials, rpc.Options{Site: a.Name})
	defer client.Close()
	report := func(want rpc.Code, req api.FailureRequest) {
		if _, err := api.BackupFailed.Call(t.Context(), client, a.Nodes[0].Address, &req); rpc.CodeOf(err) != want {
			t.Fatalf("%.100v: %v", req, err)
		}
	}
	report(rpc.Denied, api.FailureRequest{Host: "web", Dataset: "default"})
	report(rpc.Invalid, api.FailureRequest{Host: "odd", Dataset: "../web"})
	report("", api.FailureRequest{Host: "odd", Dataset: "x", Cause: `"><b>`, Message: redact.Text("<script>\x1b[2J\n" + strings.Repeat("é", 1000))})
	if f := failed(t, a, "odd")["x"]; f.Cause != api.CauseOther || len(f.Message) > api.MaxFailureMessage || !utf8.ValidString(string(f.Message)) || len(failed(t, a, "web")) > 0 {
		t.Errorf("the site has %+v", f)
	}
	contains(t, say(t, a, "report"), `odd/x: <script>\x1b[2J\né`)
	if page := browse(t, a)("/"); strings.Contains(page, "<script>") || !strings.Contains(page, `&lt;script&gt;\x1b[2J\né`) {
		t.Errorf("the overview is\n%s", page)
	}
}

func testSiteDown(t *testing.T, a, b *mesh.Site) {
	harness.Kill(a.Nodes...)
	failUntilSeen(t, b, "web", "default", func() {
		result, err := b.Place.Run(t.Context(), b.Command(nil, "backup", "--host", "web", filepath.Join(t.TempDir(), "missing")))
		if err != nil || result.Exit != 1 {
			t.Fatalf("the backup exited with %d: %v", result.Exit, err)
		}
	})
	contains(t, say(t, b, "status"), a.Name+"  no answer")
}
