package script

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// The scripts below type at their own terminal on descriptor 3.
const (
	ask         = `echo yes >&3; read answer </dev/tty; test "$answer" = yes; `
	ctrlC       = `printf '\3' >&3; `
	awaitSignal = `for i in $(seq 3000); do sleep .1; done`
)

// throughCase is a script that a job runs through. Unless it dies, its input ends once the job is interrupted.
type throughCase struct {
	script string
	// shell starts the job as "$@".
	shell                         string
	noTerminal, interrupted, dies bool
}

func TestWithoutATerminalAnInterruptedJobDoesNotEndACommandThatRunsThrough(t *testing.T) {
	for _, name := range []string{"INT", "HUP", "TERM"} {
		t.Run(name, throughCase{script: `kill -s ` + name + ` -- -$PPID; cat`, noTerminal: true, interrupted: true}.run)
	}
}

func TestACommandThatRunsThroughCanUseTheTerminal(t *testing.T) {
	const awaitStop = `until grep -q '^State:.T' /proc/$!/status; do sleep .01; done; `
	for name, c := range map[string]throughCase{
		"the keys stay":              {script: `stty -a </dev/tty | grep -q 'intr = ^C'`},
		"services hear signals":      {script: `grep -q '^SigIgn:.*[048c]$' /proc/self/status`},
		"a question":                 {script: ask},
		"stops are ignored":          {script: ask, shell: `trap '' TTIN TTOU; exec "$@"`},
		"a question waits for fg":    {script: ask, shell: `set -m; "$@" & ` + awaitStop + `fg`},
		"an asker will not wait":     {script: `trap '' TTIN; ` + ask},
		"a child of timeout asks":    {script: `exec timeout --foreground -k 1 300 sh -ec '` + ask + `'`},
		"the job keeps the terminal": {script: ask + `test "$(cut -d' ' -f8 /proc/$$/stat)" = $PPID`},
		"a trap hides no Ctrl-C":     {script: `trap 'exit 130' INT; ` + ask + ctrlC + awaitSignal, interrupted: true, dies: true},
	} {
		t.Run(name, c.run)
	}
}

// This shows an open bug of docs/known-issues.md, and passes only while that is there.
func TestKnownBugAtATerminalCtrlCOrAHangUpEndsACommandThatRunsThrough(t *testing.T) {
	for name, send := range map[string]string{"Ctrl-C": ctrlC, "a hang-up": `kill -s HUP -- -$PPID; `} {
		t.Run(name, throughCase{script: send + awaitSignal, interrupted: true, dies: true}.run)
	}
}

// run starts the test again, as a job in a session of its own.
func (c throughCase) run(t *testing.T) {
	const inJob = "MESHVAULT_TEST_IN_JOB"
	if name := os.Getenv(inJob); name == t.Name() {
		c.job(t)
		return
	} else if name != "" {
		return
	}
	if c.shell == "" {
		c.shell = `exec "$@"`
	}
	keyboard, tty := newTerminal(t)
	job := exec.Command("sh", "-c", c.shell, "sh", os.Args[0], "-test.run", t.Name())
	job.Env, job.SysProcAttr = append(os.Environ(), inJob+"="+t.Name()), &syscall.SysProcAttr{Setsid: true, Setctty: !c.noTerminal}
	job.Stdin, job.ExtraFiles = tty, []*os.File{keyboard}
	if out, err := job.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, out)
	}
}

func (c throughCase) job(t *testing.T) {
	ctx, stop := signal.NotifyContext(t.Context(), syscall.SIGINT, syscall.SIGHUP, syscall.SIGTERM)
	defer stop()
	cmd := exec.Command("sh", "-ec", c.script)
	cmd.Stderr, cmd.ExtraFiles = os.Stderr, []*os.File{os.NewFile(3, "keyboard")}
	input, err := cmd.StdinPipe()
	if err != nil {
		t.Fatal(err)
	}
	deadline, cancel := context.WithTimeout(ctx, 5*time.Minute) // Only a failing test waits for it.
	defer cancel()
	context.AfterFunc(deadline, func() {
		if !c.dies {
			_ = input.Close()
		}
	})
	if err := RunThrough(cmd); (err != nil) != c.dies {
		t.Errorf("the script ends with %v", err)
	}
	if c.interrupted {
		<-deadline.Done()
	}
	if (ctx.Err() != nil) != c.interrupted || errors.Is(deadline.Err(), context.DeadlineExceeded) {
		t.Errorf("the job's interruption: %v", deadline.Err())
	}
	modes, err := unix.IoctlGetTermios(0, unix.TCGETS)
	if attached, foreground := terminal(); err != nil || attached != foreground || modes.Lflag&unix.ECHO == 0 {
		t.Errorf("the terminal is left with %+v, %v; in the foreground: %t", modes, err, foreground)
	}
}
