package script

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sys/unix"
)

// The scripts below type at the user's terminal, which is $USERS, on descriptor 3.
const (
	ask   = `echo yes >&3; read answer </dev/tty; test "$answer" = yes; `
	ctrlC = `printf '\3' >&3; `
	// service answers askService, which fails if it has been hung up.
	service    = `(trap 'touch "$DIR/hung up"' HUP; touch "$DIR/up"; until [ -e "$DIR/ended" ]; do sleep .01 || :; done; touch "$DIR/answer") >/dev/null 2>&1 & `
	askService = `touch "$DIR/ended"; until [ -e "$DIR/answer" ]; do sleep .01; done; test ! -e "$DIR/hung up"`
)

func await(file string) string { return `until [ -e "$DIR/` + file + `" ]; do sleep .01; done; ` }

// throughCase is a script that a job runs through. Its input ends once the job is interrupted.
type throughCase struct {
	script string
	// shell starts the job as "$@".
	shell                          string
	noTerminal, interrupted, fails bool
}

func TestWithoutATerminalAnInterruptedJobDoesNotEndACommandThatRunsThrough(t *testing.T) {
	for _, name := range []string{"INT", "HUP", "TERM"} {
		t.Run(name, throughCase{script: `kill -s ` + name + ` -- -$PPID; cat`, noTerminal: true, interrupted: true}.run)
	}
}

func TestACommandThatRunsThroughCanUseTheTerminal(t *testing.T) {
	const (
		userModes  = `stty -a <"$USERS" | grep -q -- `
		awaitQuiet = `until ` + userModes + `' -echo '; do sleep .01; done; `
	)
	for name, c := range map[string]throughCase{
		"the keys stay":         {script: `exec 4</dev/tty; stty -isig -echo <&4; ` + awaitQuiet + userModes + `'intr = ^C'; ` + userModes + `'^isig'`},
		"services hear signals": {script: `grep -q '^SigIgn:.*[048c]$' /proc/self/status`},
		"a service outlasts it": {script: service + await("up"), shell: `"$@" || exit; ` + askService},
		"both outlast a killed job": {
			script: service + await("up") + `echo $PPID >"$DIR/leader"; kill -9 $JOB; ` + await("killed") + `touch "$DIR/done"`,
			shell:  `"$@"; touch "$DIR/killed"; while grep -qs '^State:.[^Z]' "/proc/$(cat "$DIR/leader")/status"; do sleep .01; done; test -e "$DIR/done" || exit; ` + askService,
		},
		"a question":                          {script: ask},
		"a prompt":                            {script: `echo Continue >/dev/tty; grep -q Continue <&3; ` + ask},
		"a password":                          {script: `exec 4</dev/tty; stty -echo <&4; echo Password >/dev/tty; grep -q Password <&3; ` + userModes + `' -echo '; ` + ask},
		"the end of input":                    {script: `printf '\4' >&3; ! read answer </dev/tty`},
		"the shell keeps what is typed ahead": {script: `echo ahead >&3; sleep .2; read typed <"$USERS"; test "$typed" = ahead`},
		"stops are ignored":                   {script: ask, shell: `trap '' TTIN TTOU; exec "$@"`},
		"a question waits for fg":             {script: `exec 4</dev/tty; touch "$DIR/asks"; ` + ask, shell: `set -m; "$@" & ` + await("asks") + `sleep .2; fg`},
		"an asker will not wait":              {script: `trap '' TTIN; ` + ask},
		"a child of timeout asks":             {script: `exec timeout --foreground -k 1 300 sh -ec '` + ask + `'`},
		"the job keeps the terminal":          {script: ask + `test "$(cut -d' ' -f8 /proc/$JOB/stat)" = $JOB`},
		"a trap hides no Ctrl-C":              {script: `trap 'exit 130' INT; ` + ask + ctrlC + `cat`, interrupted: true},
		"a failure is told":                   {script: `exit 3`, fails: true},
		"so is a death":                       {script: `kill -9 $$`, fails: true},
	} {
		t.Run(name, c.run)
	}
}

func TestAtATerminalNeitherCtrlCNorAHangUpEndsACommandThatRunsThrough(t *testing.T) {
	for name, send := range map[string]string{"Ctrl-C": ctrlC, "a hang-up": `kill -s HUP -- -$JOB; `} {
		t.Run(name, throughCase{script: send + `cat; ` + ask, interrupted: true}.run)
	}
}

func TestACommandThatRunsThroughEndsIfTheUserInsists(t *testing.T) {
	for name, press := range map[string]string{"at a terminal": ctrlC, "without one": `kill -s INT $JOB; `} {
		script := press + await("asked") + `while :; do sleep .3; ` + press + `done`
		t.Run(name, throughCase{script: script, noTerminal: press != ctrlC, interrupted: true, fails: true}.run)
	}
}

func TestKeysThatArePressedInARowDoNotInsist(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pressed, asked := make(chan os.Signal), 0
		go func() {
			for range 6 {
				pressed <- os.Interrupt
				time.Sleep(readingTime / 5)
			}
		}()
		if began := time.Now(); !insists(t.Context(), pressed, func() { asked++ }) || time.Since(began) != readingTime || asked != 1 {
			t.Errorf("it ended after %v and %d questions", time.Since(began), asked)
		}
		time.Sleep(readingTime)
	})
}

const leadInTest = "MESHVAULT_TEST_LEADS"

func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == leadInTest {
		code, _ := Lead(os.Args[2:])
		os.Exit(code)
	}
	m.Run()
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
	job.Env, job.SysProcAttr = append(os.Environ(), inJob+"="+t.Name(), "USERS="+tty.Name(), "DIR="+t.TempDir()), &syscall.SysProcAttr{Setsid: true, Setctty: !c.noTerminal}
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
	cmd.Env = append(os.Environ(), fmt.Sprint("JOB=", os.Getpid()))
	input, err := cmd.StdinPipe()
	if err != nil {
		t.Fatal(err)
	}
	deadline, cancel := context.WithTimeout(ctx, 5*time.Minute) // Only a failing test waits for it.
	defer cancel()
	context.AfterFunc(deadline, func() { _ = input.Close() })
	limit, release := UntilInsisted(context.Background(), func() { _ = os.WriteFile(os.Getenv("DIR")+"/asked", nil, 0o600) })
	defer release()
	if err := RunThrough(limit, cmd, func(int) {}, leadInTest); (err != nil) != c.fails {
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
