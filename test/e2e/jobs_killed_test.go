//go:build linux

package e2e

import (
	"os"
	"strconv"
	"strings"
	"syscall"
	"testing"
)

// killRun kills the process whose ID a hook has written to the file "run".
func (a *agent) killRun() {
	pid, err := strconv.Atoi(strings.TrimSpace(a.read("run")))
	a.w.check(err)
	a.w.check(syscall.Kill(pid, syscall.SIGKILL))
}

func (a *agent) steps() string { return strings.Join(strings.Fields(a.read("steps")), " ") }

func TestTheHooksOfAKilledRunAreBroughtToAnEnd(t *testing.T) {
	w := start(t, 1, 3)
	site := w.Sites[0]
	w.put("letter", "dear")
	const hang = `trap 'echo stopped >>steps; exit 1' TERM; echo $PPID >run; sleep 1000 & echo hangs >>steps; wait`
	const await = `echo $PPID >run; until grep -qs After state/meshvault/*/owed/*; do sleep 0.1; done; ` +
		`echo hangs >>steps; until test -e go; do sleep 0.1; done; echo done >>steps`
	for _, c := range []struct {
		name, before, output, after, steps, message string
		withAgent                                   bool
	}{
		{name: "in-before", before: hang, output: "echo dump", steps: "hangs stopped after", message: "its hook after has run"},
		{name: "in-output", output: hang, after: "exit 1", steps: "hangs stopped after", message: "its hook after failed"},
		{name: "in-after", output: "echo dump", after: await, steps: "after hangs done", message: "its hook after has ended"},
		{name: "with-agent", before: hang, output: "echo dump", withAgent: true, steps: "hangs stopped after", message: "its hook after has run"},
	} {
		host := w.enrolAgent(site, c.name)
		host.hook("before", c.before)
		host.hook("output", c.output)
		host.hook("after", "echo after >>steps; "+c.after)
		w.run(site, "job", "set", c.name, "--host", c.name,
			"--before", "before", "--from-hook", "output", "--stdin-filename", "dump", "--after", "after")
		w.run(site, "job", "run", c.name, "--host", c.name)
		w.eventually("the hook to hang", func() bool { return strings.Contains(host.steps(), "hangs") })
		if c.withAgent {
			host.Signal(syscall.SIGSTOP)
		}
		if host.killRun(); c.withAgent {
			host.Signal(syscall.SIGKILL)
			<-host.Done()
			host.start()
		}
		if c.name == "in-after" {
			host.await("waits for its hook after", 1)
			w.check(os.WriteFile(host.path("go"), nil, 0o600))
		}
		w.eventually("the failure to be told", func() bool { return len(w.runs(site, "--failed", "--host", c.name)) > 0 })
		w.contains(w.runs(site, "--failed", "--host", c.name)[0].Message, c.message)
		host.stop()
		host.start() // Nothing is owed any more.
		if host.stop(); host.steps() != c.steps {
			t.Errorf("%s: the steps are %q, and not %q", c.name, host.steps(), c.steps)
		}
	}
}
