//go:build linux

package e2e

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"
	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/version"
	"github.com/meshvault/meshvault/test/harness"
)

// install links hooks of the package into the agent's folder, as the manual does.
func (a *agent) install(names ...string) {
	for _, name := range names {
		shipped, err := filepath.Abs("../../packaging/hooks/" + name)
		a.w.check(err)
		a.w.check(os.Symlink(shipped, a.path("hooks", name)))
	}
}

func TestACentralJobIsKnownByItsNameAlone(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	host := w.enrolAgent(site, "web")
	for i := range 40 {
		w.put(fmt.Sprint("large/", i), strings.Repeat(fmt.Sprint(i), 5000))
	}
	w.put("small/letter", "dear")
	large, small := filepath.Join(w.source, "large"), filepath.Join(w.source, "small")
	run := func(paths ...string) string {
		w.run(site, append([]string{"job", "set", "files", "--host", "web"}, paths...)...)
		return w.runJob(0, site, "files", "web")[0].Snapshot
	}
	var own struct{ ID string }
	w.check(json.Unmarshal(harness.Exits(t, 0, site, host.env(), "backup", "--dataset", "files", large).LastLine(), &own))
	first, second := run("--path", large), run("--path", large, "--path", small)
	w.run(site, "policy", "floor", "--host", "*", "--off", "--kit", w.Kit)
	w.run(site, "policy", "set", "one", "--host", "*", "--keep-last", "1")
	w.eventually("a change of paths to continue the job's history", func() bool {
		w.run(site, "policy", "apply")
		return !slices.Contains(w.listed(site), first)
	})
	third := run("--path", small)
	w.contains(string(w.run(site, "report")), `"shrunken":1`, `"change":"narrowed"`)
	w.run(site, "policy", "apply")
	w.contains(strings.Join(w.listed(site), " "), own.ID, second, third)
}

func TestTheHooksForBtrfs(t *testing.T) {
	w := start(t, 1, 3)
	site, disk := w.Sites[0], t.TempDir()
	const script = `truncate -s 128M "$0" && mkfs.btrfs -q "$0" && mount -o loop "$0" "$1" && cd "$1" && btrfs subvolume create "my data" && echo frozen > "my data/ledger"`
	out, err := exec.CommandContext(w.ctx, "sh", "-c", script, filepath.Join(t.TempDir(), "image"), disk).CombinedOutput()
	t.Cleanup(func() { _ = unix.Unmount(disk, unix.MNT_DETACH) })
	if err != nil {
		t.Skipf("btrfs needs its programs, and privileges: %s", out)
	}
	host, live := w.enrolAgent(site, "web"), filepath.Join(disk, "my data")
	frozen := filepath.Join(live, ".meshvault-files")
	host.install("btrfs-snapshot", "btrfs-release")
	host.hook("then-write", fmt.Sprintf(`hooks/btrfs-snapshot && echo later > '%s/ledger'`, live))
	set := []string{"job", "set", "files", "--host", "web", "--path", frozen, "--map-path", frozen + "=" + live, "--exclude", ".meshvault-*", "--after", "btrfs-release"}
	w.run(site, append(set, "--before", "btrfs-snapshot")...)
	w.contains(w.runJob(1, site, "files", "web")[0].Message, "names no subvolume")

	// A power cut has left this job's snapshot, and another job is running.
	w.check(os.WriteFile(host.path("hooks", "btrfs-subvolumes"), []byte("# data\r\n"+live+"/\r\n"), 0o600))
	for _, left := range []string{frozen, frozen + "-2"} {
		w.check(exec.CommandContext(w.ctx, "btrfs", "subvolume", "snapshot", "-r", live, left).Run())
	}
	w.run(site, append(set, "--before", "then-write")...)
	run := w.runJob(0, site, "files", "web")[0]
	saved := harness.Exits(t, 0, site, nil, "dump", run.Snapshot, filepath.Join(live, "ledger")).Stdout
	if _, err := os.Stat(frozen); run.State != "saved" || string(saved) != "frozen\n" || err == nil {
		t.Errorf("the run %+v saved %q, and its snapshot is gone: %v", run, saved, err)
	}
}

func TestTheHookForPostgreSQL(t *testing.T) {
	initdb, _ := filepath.Glob("/usr/lib/postgresql/*/bin/initdb")
	if len(initdb) == 0 || os.Geteuid() != 0 {
		t.Skip("this needs PostgreSQL, and root")
	}
	w := start(t, 1, 3)
	dir, err := os.MkdirTemp("/tmp", "pg") // The server's user must reach it.
	w.check(err)
	t.Cleanup(func() { _ = os.RemoveAll(dir) })
	w.check(os.Chmod(dir, 0o777))
	postgres := func(script string) string {
		cmd := exec.Command("runuser", "-u", "postgres", "--", "sh", "-ec", `PATH=$0:$PATH; `+script, filepath.Dir(initdb[0]))
		cmd.Dir, cmd.Env = dir, append(os.Environ(), "PGHOST="+dir, "PGDATA="+dir+"/data", "TMPDIR="+dir)
		out, err := cmd.CombinedOutput()
		if err != nil {
			t.Errorf("%s: %v: %s", script, err, out)
		}
		return string(out)
	}
	const create = `initdb -N >/dev/null; pg_ctl -s -w -l log -o "-c listen_addresses= -c fsync=off -k $PGHOST" start; `
	site, host := w.Sites[0], w.enrolAgent(w.Sites[0], "db")
	host.install("postgresql-dump")
	host.stop()
	host.start("PGHOST=" + dir)
	w.run(site, "job", "set", "db", "--host", "db", "--from-hook", "postgresql-dump", "--stdin-filename", "all.sql")
	w.contains(w.runJob(1, site, "db", "db")[0].Message, "Is the server running")

	t.Cleanup(func() { postgres(`pg_ctl -s -m immediate stop`) })
	postgres(create + `createdb shop; psql -q shop -c 'create table t as select generate_series(1, 1000) n'`)
	dump := harness.Exits(t, 0, site, nil, "dump", w.runJob(0, site, "db", "db")[0].Snapshot, "/all.sql").Stdout
	w.check(os.WriteFile(filepath.Join(dir, "all.sql"), dump, 0o644))
	w.contains(postgres(`pg_ctl -s -m immediate stop; rm -r data; `+create+`psql -q -f all.sql >/dev/null 2>&1; psql -At shop -c 'select sum(n) from t'`), "500500")

	postgres(`createdb ledger; psql -q postgres -c 'alter database ledger allow_connections false'`)
	run := w.runJob(0, site, "db", "db")[0]
	w.contains(run.State+": "+run.Message, "partial: ", "the hook left something out")
	w.contains(host.read("log"), `the database "ledger" takes no connections`)
	w.contains(string(harness.Exits(t, 0, site, nil, "dump", run.Snapshot, "/all.sql").Stdout), "CREATE DATABASE shop")
}

func TestJobsAndRunsInABrowser(t *testing.T) {
	program := findBrowser(t)
	w := start(t, 1, 3)
	site := w.Sites[0]
	host := w.enrolAgent(site, "web")
	w.grant("host", "add", "stray")
	const markup = `<img src=x onerror=alert(1)>`
	w.put("letter", "dear")
	host.hook("freeze", `echo '`+markup+` payroll' >&2; exit 5`)
	host.hook("dump", `head -c 30000000 /dev/urandom; exec sleep 1000`)
	w.run(site, "job", "set", "files", "--host", "web", "--path", w.source, "--exclude", markup)
	w.runJob(0, site, "files", "web")
	w.run(site, "job", "set", "files", "--host", "web", "--path", w.source, "--exclude", markup, "--before", "freeze")
	w.runJob(1, site, "files", "web")
	w.run(site, "job", "pause", "files")
	w.run(site, "job", "set", "db", "--host", "web", "--from-hook", "dump", "--stdin-filename", "payroll.sql", "--every", "6h")
	w.eventually("progress", func() bool { return strings.Contains(string(w.run(site, "runs", "--running")), "bytes_sent") })
	defer host.stop()

	b := w.openTab(program)
	b.visit(chromedp.Navigate(w.link(w.Profile)))
	b.visit(chromedp.Click("#login"), "Job files was paused for 1 host", "job paused")
	b.visit(chromedp.Click(`nav a[href="/jobs"]`), w.source, markup, "every 6h", "payroll.sql", "Hosts that no job covers", "stray")
	b.visit(chromedp.Click(`nav a[href="/runs"]`), "running", "; sent ", "saved", markup+" payroll")
	b.visit(clickLink("web"), "Runs of web", "3 in the last 30 days")
	b.visit(clickLink("Failed"), "1 in the last 30 days", "exit status 5")
	b.visit(clickLink("Running"), "1 now")

	viewer := w.signIn(w.grant("operator", "add", "eve", "--role", "viewer"))
	for page, says := range map[string]string{"/jobs": "every 6h", "/runs": "a viewer does not see it"} {
		body := viewer.ask(200, "GET", at(site.Nodes[0], page))
		w.contains(body, says)
		w.lacks(body, w.source, "payroll", "onerror")
	}
}

func TestNoDiskOrLogOfANodeShowsAJobsPatternsOrItsFailure(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	for _, site := range w.Sites {
		w.awaitStatus(site, "the newest format", func(s *api.SiteStatus) bool { return s.Formats.BetweenSites == version.Latest })
	}
	said, pattern := rand.Text(), rand.Text()
	w.enrolAgent(a, "hr").hook("check", "echo "+said+" >&2; exit 1")
	w.run(a, "job", "set", "files", "--host", "hr", "--path", w.source, "--exclude", pattern, "--before", "check")
	w.run(a, "job", "set", "files", "--host", "hr", "--path", w.source, "--exclude", pattern, "--exclude", "*.tmp", "--before", "check")
	w.run(a, "job", "pause", "files")
	w.runJob(1, a, "files", "hr")
	for _, site := range w.Sites {
		w.eventually("the failure to arrive", func() bool { return strings.Contains(string(harness.Run(t, site, nil, "report").Stdout), said) })
		w.contains(string(w.run(site, "runs", "--failed")), said)
		w.contains(string(w.run(site, "job", "list")), pattern)
	}
	viewer := w.grant("operator", "add", "vera", "--role", "viewer")
	for _, command := range [][]string{{"report"}, {"runs"}, {"job", "list"}, {"audit"}} {
		w.lacks(string(harness.Run(t, b, nil, append(command, "--profile", viewer)...).Stdout), said, pattern)
	}
	for _, site := range w.Sites {
		for _, marker := range []string{said, pattern} {
			if places := harness.SearchFiles(site, marker); len(places) > 0 {
				t.Errorf("%s is in %s", marker, places)
			}
		}
	}
}

func TestTheHookForPostgreSQLNamesOtherClusters(t *testing.T) {
	t.Parallel()
	stubs := t.TempDir()
	for name, script := range map[string]string{
		"id":            "echo 1000",
		"pg_dumpall":    "echo rows",
		"psql":          `case "$*" in *"show port") echo 5432; esac`,
		"pg_lsclusters": `printf '%s\n' '15 main 5432 online postgres' '15 shop 5433 online postgres' '13 old 5432 down postgres'`,
	} {
		harness.Check(t, os.WriteFile(filepath.Join(stubs, name), []byte("#!/bin/sh\n"+script+"\n"), 0o700))
	}
	const others = "the cluster 13/old needs a hook of its own\nthe cluster 15/shop needs a hook of its own\n"
	for env, want := range map[string]string{
		"MESHVAULT_LEFT_OUT_FD=1":             "rows\n" + others,
		"MESHVAULT_LEFT_OUT_FD=1 PGPORT=5433": "rows\n",
		"":                                    "rows\nthe dump is not complete: " + others,
	} {
		cmd := exec.CommandContext(t.Context(), "../../packaging/hooks/postgresql-dump")
		cmd.Env = append(strings.Fields(env), "PATH="+stubs+":/usr/bin:/bin")
		if out, err := cmd.CombinedOutput(); string(out) != want || (err != nil) != (env == "") {
			t.Errorf("with %q the hook says %q: %v", env, out, err)
		}
	}
}
