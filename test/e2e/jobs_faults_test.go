//go:build linux

package e2e

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// runImpatiently does for one run what the agent does, but gives it two seconds in place of hours.
func (a *agent) runImpatiently(job api.CentralJob) {
	w := a.w
	job.Hosts = []string{"*"}
	in, order, err := os.Pipe()
	w.check(err)
	defer in.Close()
	defer order.Close()
	w.check(json.NewEncoder(order).Encode(map[string]any{
		"Job": api.AgentJob{Name: job.Name, Encoded: kv.Encode(job)}, "Dir": a.dir, "Patience": 2 * time.Second,
	}))
	cmd := w.Sites[0].Command(a.env(), "agent-run", "--hooks", a.path("hooks"))
	cmd.Stdin = in
	ctx, cancel := context.WithTimeout(w.ctx, harness.Patience)
	defer cancel()
	_, err = w.Sites[0].Place.Succeed(ctx, cmd)
	w.check(err)
}

func TestAHookThatHangsIsStopped(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	host := w.enrolAgent(site, "web")
	w.put("letter", "dear")
	host.hook("hang", `echo "waiting for a lock" >&2; sleep 1000 & echo $! > $MESHVAULT_JOB.pid; wait`)
	host.hook("thaw", `echo $MESHVAULT_JOB >> thawed`)
	for name, recipe := range map[string]api.Recipe{
		"before": {Paths: []string{w.source}, Before: "hang", After: "thaw"},
		"output": {FromHook: "hang", StdinFilename: "dump", After: "thaw"},
		"after":  {Paths: []string{w.source}, After: "hang"},
	} {
		host.runImpatiently(api.CentralJob{Name: name, Recipe: recipe})
		w.eventually("what the hook has started to end", func() bool {
			command, _ := os.ReadFile("/proc/" + strings.TrimSpace(host.read(name+".pid")) + "/cmdline")
			return !strings.HasPrefix(string(command), "sleep\x001000")
		})
	}
	w.contains(host.read("thawed"), "before", "output")
	failed := w.runs(site, "--failed")
	for _, run := range failed {
		w.contains(run.Message, "was stopped after 2s")
	}
	if len(failed) != 3 {
		t.Errorf("the failed runs are %+v", failed)
	}
}

func TestAHostHasOneAgentAndItsDeathShows(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	host := w.enrolAgent(site, "web")
	w.put("letter", "dear")
	ctx, cancel := context.WithTimeout(w.ctx, harness.Patience)
	defer cancel()
	second, _ := site.Run(ctx, append(host.env(), "XDG_STATE_HOME="+t.TempDir()), "agent")
	w.contains(string(second.Stderr), "another agent is running")

	w.check(os.WriteFile(host.path("hooks", "edited"), []byte("#!/bin/sh\r\ntrue\r\n"), 0o700))
	w.run(site, "job", "set", "files", "--host", "web", "--path", w.source, "--before", "edited")
	w.contains(w.runJob(1, site, "files", "web")[0].Message, "lines end as on Windows")

	// A run that dies with its agent is made again.
	host.hook("edited", `echo $PPID > run; test -e go || sleep 1000`)
	w.run(site, "job", "set", "files", "--host", "web", "--path", w.source, "--before", "edited", "--every", "1d")
	w.eventually("the run to begin", func() bool { return host.read("run") != "" })
	host.Signal(syscall.SIGKILL)
	w.eventually("the failure to be told", func() bool { return len(w.runs(site, "--failed")) == 2 })
	w.eventually("the agent to count as gone", func() bool { return !w.hosts(site)["web"].Agent })
	if runs := w.runs(site, "--running"); len(runs) > 0 {
		t.Errorf("these are running: %+v", runs)
	}
	w.check(os.WriteFile(host.path("go"), nil, 0o600))
	host.start()
	host.await("job files saved", 1)
}

func TestAChangeThatIsLostWithItsSiteLeavesTheHosts(t *testing.T) {
	w := start(t, 2, 3)
	a, b := w.Sites[0], w.Sites[1]
	host := w.enrolAgent(a, "web")
	w.put("letter", "dear")
	w.put("ledger", "sums")
	set := []string{"job", "set", "files", "--host", "web", "--path", w.source}
	w.run(a, set...)
	w.eventually("the job to arrive", func() bool { return strings.Contains(string(w.run(b, "job", "list")), "files") })
	host.await("job files is set", 1)
	kill(b.Nodes...)
	w.run(a, append(set, "--exclude", "ledger")...)
	host.await("job files is set", 2)

	// While the site is only away, the change stands.
	kill(a.Nodes...)
	w.heal(b)
	w.eventually("the agent to move", func() bool { return w.hosts(b)["web"].Agent })
	w.lacks(w.files(b, w.runJob(0, b, "files", "web")[0].Snapshot), "ledger")

	w.destroy(a.Nodes...)
	w.heal(a)
	w.lacks(string(w.run(a, "job", "list")), "ledger")
	host.await("job files is set", 3)
	w.contains(w.files(a, w.runJob(0, a, "files", "web")[0].Snapshot), "ledger")
}

func TestAJobThatIsChangedOnBothSidesOfACut(t *testing.T) {
	t.Parallel()
	network, err := links.New(links.Config{Topology: links.Standard(2)})
	if errors.Is(err, links.ErrNoPrivilege) {
		t.Skip(err)
	}
	harness.Check(t, err)
	t.Cleanup(network.Close)
	w := startWith(t, mesh.Config{Network: network})
	a, b := w.Sites[0], w.Sites[1]
	host := w.enrolAgent(a, "web")
	set := func(site *mesh.Site, folder string) {
		w.put(folder+"/"+folder+".txt", folder)
		w.run(site, "job", "set", "files", "--host", "web", "--path", filepath.Join(w.source, folder))
	}
	set(a, "first")
	w.eventually("the job to arrive", func() bool { return strings.Contains(string(w.run(b, "job", "list")), "files") })
	network.Partition(1)
	set(b, "right")
	set(a, "left")
	w.contains(w.files(a, w.runJob(0, a, "files", "web")[0].Snapshot), "left.txt")
	w.contains(string(harness.Exits(t, 0, b, nil, "host", "list").Stderr), "no answer from "+a.Name)
	network.Heal()
	host.await("job files is set", 3)
	w.contains(w.files(a, w.runJob(0, a, "files", "web")[0].Snapshot), "left.txt", "right.txt")
	w.refused(a, "set it again", "job", "pause", "files")
	set(a, "last")
	w.lacks(w.files(a, w.runJob(0, a, "files", "web")[0].Snapshot), "left.txt", "right.txt")
}

func TestRunsComeInPages(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	w.put("letter", "dear")
	const hosts = 210 // A page of a hundred days has 200 datasets.
	var saving errgroup.Group
	saving.SetLimit(32)
	for i := range hosts {
		saving.Go(func() error { return site.Ask(w.ctx, nil, "backup", w.source, "--host", fmt.Sprint("h", i)) })
	}
	w.check(saving.Wait())
	for i := 0; i < hosts; i += 10 { // Some names begin with others, and some hosts have never saved anything.
		harness.Exits(t, 1, site, nil, "backup", w.source+"-typo", "--host", fmt.Sprint("h", i))
		harness.Exits(t, 1, site, nil, "backup", w.source+"-typo", "--host", fmt.Sprint("h", i+9, "x"))
	}
	all, seen := w.runs(site, "--since", "100d"), map[[2]string]bool{}
	for _, run := range all {
		seen[[2]string{run.Host, run.State}] = true
	}
	if failed := w.runs(site, "--since", "100d", "--failed"); len(all) != hosts+hosts/5 || len(seen) != len(all) || len(failed) != hosts/5 {
		t.Errorf("there are %d runs, %d of them different, and %d failed", len(all), len(seen), len(failed))
	}
}

func TestAnAgentEndsWhenItsProfileIsAnotherHosts(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	host := w.enrolAgent(site, "web")
	w.run(site, "job", "set", "files", "--host", "web", "--path", w.source)
	host.await("is set", 1)
	w.check(os.Rename(w.grant("host", "add", "db"), host.path("host.profile")))
	w.run(site, "job", "run", "files", "--host", "web")
	host.await("the agent must start again", 1)
	if err := host.Wait(); err == nil || len(w.listed(site)) > 0 {
		t.Errorf("the agent ended with %v, and the site lists %v", err, w.listed(site))
	}
}

func TestARunIsListedOnceAndItsHooksAreHeard(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	host := w.enrolAgent(site, "web")
	host.hook("stop", "echo 'stopping the shop, which takes a moment' >/dev/stderr")
	host.hook("start", "until [ -e end ]; do sleep 0.1; done; echo 'no start' >/dev/stderr; exit 1")
	w.run(site, "job", "set", "files", "--host", "web", "--path", w.source, "--before", "stop", "--after", "start", "--every", "1h")
	w.eventually("one running run with its snapshot", func() bool {
		listed, runs := w.listed(site), w.runs(site)
		return len(listed) == 1 && len(runs) == 1 && runs[0].State == "running" && runs[0].Snapshot == listed[0]
	})
	w.check(os.WriteFile(host.path("end"), nil, 0o600))
	w.eventually("the failure to be listed", func() bool { return len(w.runs(site, "--failed")) == 1 })
	w.contains(w.runs(site, "--failed")[0].Message, "no start")
	w.contains(host.read("log"), "stopping the shop", "no start")
}
