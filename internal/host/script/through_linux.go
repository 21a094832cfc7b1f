package script

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strconv"
	"syscall"

	"golang.org/x/sys/unix"
)

// endCommand has a leader end its command.
const endCommand = syscall.SIGUSR1

// runAtTerminal gives a command a session and a terminal of its own, so that it can ask for a password
// though no signal from the user's terminal reaches it. It reports false if it could not start that.
func runAtTerminal(limit context.Context, cmd *exec.Cmd, leader []string) (started bool, _ error) {
	r, inner, err := openRelay()
	if err != nil {
		return false, nil
	}
	defer r.close()
	defer inner.Close()
	starting, starter, err := os.Pipe()
	if err != nil {
		return false, nil
	}
	defer starting.Close()
	first := 3 + len(cmd.ExtraFiles)
	lead := exec.Command("/proc/self/exe", slices.Concat(leader, []string{strconv.Itoa(first), cmd.Path}, cmd.Args)...)
	lead.Dir, lead.Env, lead.WaitDelay = cmd.Dir, cmd.Env, cmd.WaitDelay
	lead.Stdin, lead.Stdout, lead.Stderr, lead.ExtraFiles = cmd.Stdin, cmd.Stdout, cmd.Stderr, append(slices.Clone(cmd.ExtraFiles), inner, starter)
	lead.SysProcAttr = &syscall.SysProcAttr{Setsid: true, Setctty: true, Ctty: first}
	err = lead.Start()
	if _, _ = inner.Close(), starter.Close(); err != nil {
		return false, nil
	}
	_, _ = io.Copy(io.Discard, starting) // From here on, only the command has its terminal open.
	defer context.AfterFunc(limit, func() { _ = lead.Process.Signal(endCommand) })()
	ended := make(chan struct{})
	go func() {
		err = lead.Wait()
		close(ended)
	}()
	r.run(ended)
	return true, err
}

// Lead is the leader of the session that RunThrough makes, and returns the command's exit code.
// When a leader ends, the kernel hangs up the foreground group. That must not be the one with the services that the command has started.
//
// The arguments are the descriptor of the terminal, the command's path and its own arguments. The next descriptor is closed once it has started.
func Lead(args []string) (int, error) {
	const notStarted, signalled = 127, 128
	if len(args) < 3 {
		return notStarted, errors.New("only a job can start this")
	}
	tty, err := strconv.Atoi(args[0])
	if err != nil {
		return notStarted, fmt.Errorf("only a job can start this: %w", err)
	}
	unix.CloseOnExec(tty)
	unix.CloseOnExec(tty + 1)
	// It must outlast the command, which would inherit a signal that is ignored. SIGHUP comes if the job is killed.
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM)
	cmd := &exec.Cmd{Path: args[1], Args: args[2:], Stdin: os.Stdin, Stdout: os.Stdout, Stderr: os.Stderr}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Foreground: true, Ctty: tty}
	limit, stop := signal.NotifyContext(context.Background(), endCommand)
	defer stop()
	wait, err := start(limit, cmd)
	if _, _ = unix.Close(tty), unix.Close(tty+1); err != nil {
		return notStarted, err
	}
	if err := wait(); cmd.ProcessState == nil {
		return notStarted, err
	}
	takeForeground()
	if status := cmd.ProcessState.Sys().(syscall.WaitStatus); status.Signaled() {
		return signalled + int(status.Signal()), nil
	}
	return cmd.ProcessState.ExitCode(), nil
}

// takeForeground makes the leader's group the one that is hung up. If the job was killed, the
// terminal has gone with it, and the kernel remembers the last foreground group until the leader has another.
func takeForeground() {
	signal.Ignore(syscall.SIGTTOU)
	tty, err := unix.Open("/dev/tty", unix.O_RDWR, 0)
	if err != nil {
		if _, name, err := newTerminalPair(); err == nil {
			tty, _ = unix.Open(name, unix.O_RDWR, 0)
		}
	}
	_ = unix.IoctlSetPointerInt(tty, unix.TIOCSPGRP, unix.Getpgrp()) // The process ends now, which closes both.
}
