package script

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func TestTheScriptAfterOutlivesTheReaderOfItsOutput(t *testing.T) {
	for _, leavesFirst := range []bool{true, false} {
		pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
		if err != nil {
			t.Fatal(err)
		}
		socket, reader := os.NewFile(uintptr(pair[0]), "out"), os.NewFile(uintptr(pair[1]), "reader")
		if leavesFirst {
			_ = reader.Close()
		}
		heard := make(chan string)
		go func() {
			line := make([]byte, len("begun"))
			n, _ := reader.Read(line)
			_ = reader.Close()
			heard <- string(line[:n])
		}()
		out, done := Unbreakable(socket)
		script := exec.Command("sh", "-ec", "echo begun; head -c 10000000 /dev/zero")
		script.Stdout = out
		if err, line := script.Run(), <-heard; err != nil || (line == "begun") == leavesFirst {
			t.Errorf("the reader leaves first: %v, and hears %q; the script ends with %v", leavesFirst, line, err)
		}
		done(time.Second)
		_ = socket.Close()
	}
}

func TestAnInterruptionWaitsForAllThatTheScriptHasStarted(t *testing.T) {
	if _, foreground := terminal(); foreground { // There Ctrl-C does the work, so the test runs again without the terminal.
		again := exec.Command(os.Args[0], "-test.run", t.Name())
		again.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
		if out, err := again.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	ready, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer ready.Close()
	defer w.Close()
	go func() {
		_, _ = ready.Read(make([]byte, 1))
		interrupt()
	}()
	cmd := exec.Command("sh", "-c", `sh -c 'trap "sleep 1; : >ended; exit" TERM; echo; while :; do sleep 1; done' & wait`)
	cmd.Dir, cmd.Stdout = t.TempDir(), w
	err = RunToEnd(ctx, cmd)
	if _, missing := os.Stat(cmd.Dir + "/ended"); err == nil || missing != nil {
		t.Errorf("the script ends with %v, and its child with %v", err, missing)
	}
}

// The shell continues only the process groups that it knows, so a command in another could never ask for a password.
func TestACommandInTheBackgroundOfATerminalStaysInTheShellsJob(t *testing.T) {
	const inBackground = "MESHVAULT_TEST_IN_BACKGROUND"
	if os.Getenv(inBackground) == "" {
		shell := exec.Command("sh", "-mc", `"$0" -test.run "$1" & wait $!`, os.Args[0], t.Name())
		shell.Env = append(os.Environ(), inBackground+"=1")
		_, shell.Stdin = newTerminal(t)
		shell.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Setctty: true}
		if out, err := shell.CombinedOutput(); err != nil {
			t.Fatalf("%v: %s", err, out)
		}
		return
	}
	if _, foreground := terminal(); foreground {
		t.Fatal("the test runs in the foreground")
	}
	cmd := exec.Command("true")
	wait, err := Start(t.Context(), cmd)
	if err != nil {
		t.Fatal(err)
	}
	group, err := syscall.Getpgid(cmd.Process.Pid)
	if err = errors.Join(err, wait()); err != nil || group != syscall.Getpgrp() {
		t.Errorf("the command is in group %d, and its job in %d: %v", group, syscall.Getpgrp(), err)
	}
}

func newTerminal(t *testing.T) (keyboard, tty *os.File) {
	open := func(name string) *os.File {
		file, err := os.OpenFile(name, os.O_RDWR|syscall.O_NOCTTY, 0)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = file.Close() })
		return file
	}
	keyboard = open("/dev/ptmx")
	master := int(keyboard.Fd())
	number, err := unix.IoctlGetUint32(master, unix.TIOCGPTN)
	if err = errors.Join(err, unix.IoctlSetPointerInt(master, unix.TIOCSPTLCK, 0)); err != nil {
		t.Fatal(err)
	}
	return keyboard, open(fmt.Sprint("/dev/pts/", number))
}
