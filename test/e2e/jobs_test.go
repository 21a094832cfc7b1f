//go:build linux

package e2e

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
)

// agent is a host with its own profile, state and hooks.
type agent struct {
	*proc.Process
	w         *world
	name, dir string
}

type listedRun struct {
	Host, Dataset, State, Snapshot, Message string
	Started, Ended                          time.Time
}

type listedHost struct {
	Host, Version           string
	Agent, Revoked, Retired bool
	LastSeen                time.Time `json:"last_seen"`
	LastBackup              time.Time `json:"last_backup"`
}

// enrolAgent gives a host a profile with the site first, and starts its agent.
func (w *world) enrolAgent(site *mesh.Site, name string) *agent {
	a := &agent{w: w, name: name, dir: w.t.TempDir()}
	w.run(site, "host", "add", name, "--out", a.path("host.profile"))
	w.check(os.Mkdir(a.path("hooks"), 0o700))
	a.start()
	return a
}

func (a *agent) path(names ...string) string { return filepath.Join(a.dir, filepath.Join(names...)) }

func (a *agent) env() []string {
	return []string{"MESHVAULT_PROFILE=" + a.path("host.profile"), "XDG_STATE_HOME=" + a.path("state"), "XDG_CACHE_HOME=" + a.path("cache")}
}

func (a *agent) start(env ...string) {
	w := a.w
	log, err := os.Create(a.path("log"))
	w.check(err)
	defer log.Close()
	cmd := w.Sites[0].Command(append(a.env(), env...), "agent", "--hooks", a.path("hooks"))
	cmd.Stdout, cmd.Stderr = log, log
	a.Process, err = w.Sites[0].Place.Start(cmd)
	w.check(err)
	w.t.Cleanup(a.Kill)
	w.t.Cleanup(func() {
		if w.t.Failed() {
			w.t.Logf("the agent of %s said:\n%s", a.name, a.read("log"))
		}
	})
	a.await("ready", 1)
}

func (a *agent) stop() {
	a.Signal(syscall.SIGTERM)
	a.w.check(a.Wait())
}

func (a *agent) read(name string) string {
	text, _ := os.ReadFile(a.path(name))
	return string(text)
}

// await waits until the agent's present process has said something so many times.
func (a *agent) await(words string, times int) {
	a.w.t.Helper()
	a.w.eventually(a.name+" to say "+words, func() bool { return strings.Count(a.read("log"), words) >= times })
}

func (a *agent) hook(name, script string) {
	a.w.check(os.WriteFile(a.path("hooks", name), []byte("#!/bin/sh\ncd "+a.dir+"\n"+script+"\n"), 0o700))
}

func (w *world) runs(site *mesh.Site, args ...string) (runs []listedRun) {
	w.t.Helper()
	w.check(site.Ask(w.ctx, &runs, append([]string{"runs"}, args...)...))
	return runs
}

func (w *world) hosts(site *mesh.Site) map[string]listedHost {
	w.t.Helper()
	var hosts []listedHost
	w.check(site.Ask(w.ctx, &hosts, "host", "list"))
	byName := map[string]listedHost{}
	for _, h := range hosts {
		byName[h.Host] = h
	}
	return byName
}

// runJob runs a job and waits for it. The command must end with that code.
func (w *world) runJob(code int, site *mesh.Site, name, hosts string) (runs []listedRun) {
	w.t.Helper()
	w.check(json.Unmarshal(harness.Exits(w.t, code, site, nil, "job", "run", name, "--host", hosts, "--wait").LastLine(), &runs))
	return runs
}

// files returns the names in a snapshot, once the site lists it.
func (w *world) files(site *mesh.Site, id string) string {
	w.t.Helper()
	w.eventually("the snapshot to be listed", func() bool { return slices.Contains(w.listed(site), id) })
	return string(harness.Exits(w.t, 0, site, nil, "ls", id, "--recursive").Stdout)
}

func (w *world) lacks(text string, parts ...string) {
	w.t.Helper()
	for _, part := range parts {
		if strings.Contains(text, part) {
			w.t.Errorf("%q is in %s", part, text)
		}
	}
}

func (w *world) put(name, text string) {
	w.check(os.MkdirAll(filepath.Dir(filepath.Join(w.source, name)), 0o700))
	w.check(os.WriteFile(filepath.Join(w.source, name), []byte(text), 0o600))
}

func TestJobsFromTheCentre(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	w.put("letter", "dear")
	w.put("scratch.tmp", "junk")
	near, far := w.enrolAgent(a, "web-1"), w.enrolAgent(b, "web-2")
	w.run(a, "host", "add", "db-1", "--out", filepath.Join(t.TempDir(), "db"))
	w.eventually("the hosts to be known", func() bool { return len(w.hosts(a)) == 3 })

	set := []string{"job", "set", "files", "--host", "web-*", "--path", w.source}
	w.contains(string(w.run(a, append(set, "--dry-run")...)), `"reaches":["web-1","web-2"]`)
	w.contains(string(w.run(a, "job", "set", "two", "--host", "web-1", "db-1", "--path", "/a", "/b", "--dry-run")), `"reaches":["db-1","web-1"]`, `"paths":["/a","/b"]`)
	for said, bad := range map[string][]string{
		"not an absolute path": {"--path", "srv"}, "not a window": {"--daily", "25:00-04:00"}, "not a time zone": {"--daily", "01:00-04:00", "--zone", "Mars"},
		"not a hook": {"--before", "/bin/sh"}, "no arguments": {"--after", "rm -rf"}, "malformed": {"--exclude", "[a"}, "not a host's name": {"--host", "[web"},
		"between 1s": {"--every", "0s"}, "in one job": {"--from-hook", "dump", "--stdin-filename", "x"}, "working folder": {"--exclude", "./x"},
		"lack its quotes": {"--exclude", "a.tmp", "b.tmp"},
	} {
		w.refused(a, said, slices.Concat(set, bad)...)
	}
	if jobs := string(w.run(a, "job", "list")); jobs != "[]" {
		t.Fatalf("a dry run or a refusal has left %s", jobs)
	}

	// A run that follows a change at once has that change, at whichever site the agent is.
	w.run(a, set...)
	for _, run := range w.runJob(0, a, "files", "web-*") {
		w.contains(w.files(a, run.Snapshot), "letter", "scratch.tmp")
	}
	w.run(a, append(set, "--exclude", "*.tmp")...)
	w.lacks(w.files(a, w.runJob(0, a, "files", "web-2")[0].Snapshot), "scratch.tmp")
	w.contains(string(w.run(b, "job", "list", "--host", "web-1")), `"name":"files"`, `"schedule":"when asked"`, `"paused":false`)
	w.lacks(string(w.run(b, "job", "list", "--host", "db-1")), "files")

	// Hooks get no arguments, and the failure of one is told in its own words, also after the job has succeeded again.
	near.hook("freeze", `echo "$# $MESHVAULT_JOB" >> calls; echo noise; echo "no space in vg0" >&2; exit 5`)
	near.hook("thaw", `echo thawed >> calls`)
	w.run(a, append(set, "--before", "freeze", "--after", "thaw")...)
	failed := w.runJob(1, a, "files", "web-*")
	w.contains(failed[0].Message, "exit status 5: no space in vg0")
	w.contains(failed[1].Message, "the hook freeze is not installed")
	if calls := near.read("calls"); calls != "0 files\nthawed\n" {
		t.Errorf("the hooks noted %q", calls)
	}
	near.hook("freeze", "true")
	w.runJob(0, a, "files", "web-1")
	var states []string
	for _, run := range w.runs(a, "--host", "web-1") {
		states = append(states, run.State)
	}
	if !slices.Equal(states, []string{"saved", "failed", "saved"}) {
		t.Errorf("the runs are %v", states)
	}
	w.contains(string(w.run(b, "runs", "--failed")), "no space in vg0", "not installed")

	near.hook("dump", `echo "rows"; echo "a warning" >&2; test ! -e broken`)
	w.run(a, "job", "set", "db", "--host", "web-1", "--from-hook", "dump", "--stdin-filename", "all.sql")
	w.contains(w.files(a, w.runJob(0, a, "db", "web-1")[0].Snapshot), "all.sql")
	w.check(os.WriteFile(near.path("broken"), nil, 0o600))
	w.contains(w.runJob(1, a, "db", "web-1")[0].Message, "a warning")

	// A viewer sees no file's name, and a host nothing of another's.
	viewer := []string{"MESHVAULT_PROFILE=" + filepath.Join(t.TempDir(), "viewer")}
	w.run(a, "operator", "add", "eve", "--role", "viewer", "--out", strings.TrimPrefix(viewer[0], "MESHVAULT_PROFILE="))
	for _, command := range [][]string{{"job", "list"}, {"runs"}, {"audit"}, {"report"}} {
		w.lacks(string(harness.Exits(t, 0, a, viewer, command...).Stdout), w.source, "*.tmp", "all.sql", "vg0")
	}
	w.contains(string(harness.Exits(t, 0, a, nil, "audit").Stdout), "job/set", w.source, "job/run")
	w.lacks(string(harness.Exits(t, 0, b, far.env(), "runs").Stdout)+string(harness.Exits(t, 0, b, far.env(), "job", "list").Stdout), "web-1", "web-*", "all.sql")
	harness.Exits(t, 12, a, viewer, "job", "pause", "files")
	harness.Exits(t, 12, b, far.env(), "job", "run", "files", "--host", "web-1")
	harness.Exits(t, 12, b, far.env(), "runs", "--host", "web-1")

	far.stop()
	hosts := w.hosts(a)
	if h := hosts["web-1"]; !h.Agent || h.Version == "" || h.LastBackup.IsZero() || hosts["web-2"].Agent || !hosts["db-1"].LastSeen.IsZero() {
		t.Errorf("the hosts are %+v", hosts)
	}
	w.contains(w.runJob(1, a, "files", "web-2")[0].Message, "not heard from")
}

func TestACentralJobSavesNoCredential(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	host := w.enrolAgent(site, "web")
	w.put("letter", "dear")
	w.put("notes/copy.txt", host.read("host.profile"))
	keys, err := filepath.Glob(filepath.Join(w.Kit, "nodes", "*", "credentials.pem"))
	w.check(err)
	w.check(os.Link(keys[0], filepath.Join(w.source, "renamed")))
	// The host's own backup of the same paths, which saves them, must leave nothing for the job to take over unread.
	own := []string{w.source, w.Kit, host.path("host.profile")}
	time.Sleep(2 * time.Second) // Files that have just changed are read again in any case.
	var saved struct{ ID string }
	w.check(json.Unmarshal(harness.Exits(t, 0, site, host.env(), append([]string{"backup", "--dataset", "all"}, own...)...).LastLine(), &saved))
	w.contains(w.files(site, saved.ID), "copy.txt", "renamed", "root.pem", "host.profile")
	w.run(site, "job", "set", "all", "--host", "web", "--path", own[0], "--path", own[1], "--path", own[2])
	files := w.files(site, w.runJob(0, site, "all", "web")[0].Snapshot)
	w.contains(files, "letter")
	w.lacks(files, `"name":"copy.txt"`, `"name":"renamed"`, `"name":"root.pem"`, `.profile","type"`, `"name":"credentials.pem"`, `"name":"host.profile"`, `"name":"admin.profile"`)
}

func TestAJobNeverRunsTwiceAtOnce(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	host := w.enrolAgent(site, "web")
	w.put("letter", "dear")
	host.hook("take", `mkdir taken || touch twice; echo >> began; until test -e go; do sleep 0.1; done`)
	host.hook("give", `sleep 1; rmdir taken`)
	began := func(n int) { w.eventually("a run to begin", func() bool { return len(host.read("began")) >= n }) }
	w.run(site, "job", "set", "slow", "--host", "web", "--path", w.source, "--every", "1s", "--before", "take", "--after", "give")
	began(1)
	w.eventually("the run to be listed", func() bool { return len(w.runs(site, "--running")) == 1 })
	w.run(site, "job", "run", "slow", "--host", "web")
	w.contains(string(harness.Exits(t, 1, site, host.env(), "agent").Stderr), "another agent is running")

	// Another job does not wait for it.
	w.run(site, "job", "set", "quick", "--host", "web", "--path", w.source)
	w.runJob(0, site, "quick", "web")

	// The run of an agent that is killed still cleans up, and the next waits for that.
	host.Signal(syscall.SIGKILL)
	<-host.Done()
	host.start()
	began(2)
	w.check(os.WriteFile(host.path("go"), nil, 0o600))
	began(4)
	host.stop()
	for _, name := range []string{"twice", "taken"} {
		if _, err := os.Stat(host.path(name)); err == nil {
			t.Errorf("the hooks have left %q", name)
		}
	}
}

func TestAnAgentLeavesANodeThatHasPaused(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	host := w.enrolAgent(a, "web")
	w.put("letter", "dear")
	w.eventually("the host to be known", func() bool { return w.hosts(b)["web"].Agent })
	for _, node := range a.Nodes {
		node.Pause()
		defer node.Resume()
	}
	w.run(b, "job", "set", "files", "--host", "web", "--path", w.source, "--every", "1h")
	host.await("job files saved", 1)
}

func TestASiteThatIsBehindGivesNoRemovedJobBack(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	host := w.enrolAgent(a, "web")
	w.put("letter", "dear")
	w.run(a, "job", "set", "old", "--host", "web", "--path", w.source)
	host.await("job old is set", 1)
	w.eventually("the job to arrive", func() bool { return strings.Contains(string(w.run(b, "job", "list")), `"name":"old"`) })
	kill(b.Nodes...)
	w.run(a, "job", "remove", "old")
	host.await("job old is removed", 1)
	host.stop()
	kill(a.Nodes...)
	w.heal(b)
	w.run(b, "job", "set", "new", "--host", "web", "--path", w.source)
	host.start()
	w.runJob(0, b, "new", "web")
	w.lacks(host.read("log"), "job old is set")
}

func TestAJobIsAwaitedOnEachCopyOfAHost(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	original, clone := w.enrolAgent(site, "web"), &agent{w: w, name: "web", dir: t.TempDir()}
	w.check(os.WriteFile(clone.path("host.profile"), []byte(original.read("host.profile")), 0o600))
	w.check(os.Mkdir(clone.path("hooks"), 0o700))
	clone.start()
	w.put("letter", "dear")
	w.run(site, "job", "set", "files", "--host", "web", "--path", w.source, "--before", "prepare")
	original.await("job files is set", 1)
	clone.await("job files is set", 1)
	// The one that fails ends first, and then last.
	for _, hooks := range [][2]string{{"exit 1", "sleep 3"}, {"true", "sleep 3; exit 1"}} {
		original.hook("prepare", hooks[0])
		clone.hook("prepare", hooks[1])
		if runs := w.runJob(1, site, "files", "web"); len(runs) != 2 || runs[0].State == runs[1].State {
			t.Errorf("with the hooks %q the runs are %+v", hooks, runs)
		}
	}
}

func TestRunsOfAHostWithoutAnAgent(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	env, gate := []string{"MESHVAULT_PROFILE=" + w.grant("host", "add", "db")}, filepath.Join(t.TempDir(), "go")
	backup, err := a.Place.Start(a.Command(env, "backup", "--stdin-from-command", "--", "sh", "-c", `echo rows; until test -e "$0"; do sleep 0.1; done`, gate))
	w.check(err)
	defer backup.Kill()
	w.eventually("the run to be listed at the other site", func() bool { return len(w.runs(b, "--running")) == 1 })
	w.check(os.WriteFile(gate, nil, 0o600))
	w.check(backup.Wait())
	w.put("letter", "dear")
	harness.Exits(t, 1, a, env, "backup", w.source+"-typo")
	harness.Exits(t, 3, a, env, "backup", w.source, w.source+"-typo")
	states := func(site *mesh.Site) (all string) {
		for _, run := range w.runs(site) {
			all += run.State + " "
		}
		return all
	}
	if got := states(a); got != "saved failed partial " {
		t.Errorf("the runs are %s", got)
	}
	if h := w.hosts(b)["db"]; h.Agent || h.Version == "" || h.LastSeen.IsZero() {
		t.Errorf("the host is %+v", h)
	}
	w.eventually("the other site to list them", func() bool { return states(b) == "saved failed partial " })
	kill(a.Nodes...)
	if got := states(b); got != "saved failed partial " {
		t.Errorf("without their site the runs are %s", got)
	}
}

func TestAnAgentKeepsItsJobsAndItsNights(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	host := w.enrolAgent(a, "web")
	w.put("letter", "dear")
	now := time.Now().UTC()
	window := now.Add(2*time.Hour).Format("15:04") + "-" + now.Add(3*time.Hour).Format("15:04")
	later := func(d time.Duration) string { return fmt.Sprint("MESHVAULT_CLOCK_OFFSET=", d) }

	// The other site misses the job, and then is the only one that answers. That takes no job away, and the missed window is made up for.
	kill(b.Nodes...)
	w.run(a, "job", "set", "night", "--host", "web", "--path", w.source, "--daily", window, "--zone", "UTC")
	host.await("job night is set", 1)
	host.stop()
	w.lacks(host.read("log"), "starts")
	kill(a.Nodes...)
	host.start(later(5 * time.Hour))
	host.await("job night failed", 1)
	w.heal(b)
	host.await("job night saved", 1)
	if runs := w.runs(b); len(runs) != 1 || runs[0].State != "saved" {
		t.Fatalf("the runs are %+v", runs)
	}
	w.heal(a)

	// A restart repeats nothing, and a change of leader loses no request.
	host.stop()
	host.start(later(6 * time.Hour))
	leader := w.leader(a)
	kill(leader)
	w.run(a, "job", "set", "asked", "--host", "web", "--path", w.source)
	w.runJob(0, a, "asked", "web")
	w.lacks(host.read("log"), "job night starts")
	w.heal(a)

	// A clock that was a year ahead does not put the job off for a year.
	host.stop()
	host.start(later(365 * 24 * time.Hour))
	host.await("job night saved", 1)
	host.stop()
	host.start()
	host.await("job night saved", 1)

	// A site that is rebuilt has the jobs again.
	w.run(a, "job", "pause", "night")
	w.eventually("the pause to arrive", func() bool { return strings.Contains(string(w.run(b, "job", "list")), `"paused":true`) })
	w.destroy(a.Nodes...)
	w.heal(a)
	w.contains(string(w.run(a, "job", "list")), `"name":"night"`, `"paused":true`)
	host.stop()
	host.start(later(27 * time.Hour))
	w.runJob(0, a, "asked", "web")
	w.lacks(host.read("log"), "job night starts")
	w.run(a, "job", "resume", "night")
	host.await("job night saved", 1)
	w.run(a, "job", "remove", "night")
	host.await("job night is removed", 1)

	// A revoked host is told nothing more.
	w.run(a, "credential", "revoke", "host", "web")
	w.eventually("the revocation to arrive", func() bool { return w.hosts(b)["web"].Revoked })
	w.run(a, "job", "set", "secret", "--host", "*", "--path", w.source)
	host.await("revoked", 1)
	w.lacks(host.read("log"), "secret")
}
