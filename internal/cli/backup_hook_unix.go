//go:build unix

package cli

import (
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// runToEnd runs a command. If ctx ends first, it ends the command and all that it
// has started, and waits for them, so that none goes on after what is meant to undo it.
func runToEnd(ctx context.Context, cmd *exec.Cmd) error {
	if ctx.Done() == nil || ownsTerminal() {
		// In a process group of its own it could not ask for a password. Here Ctrl-C reaches all of it.
		return cmd.Run()
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Start(); err != nil {
		return err
	}
	ended := make(chan struct{})
	unwatch := context.AfterFunc(ctx, func() {
		defer close(ended)
		if !signalGroup(cmd.Process.Pid, syscall.SIGTERM, hookGrace) {
			signalGroup(cmd.Process.Pid, syscall.SIGKILL, hookGrace)
		}
	})
	err := cmd.Wait()
	if !unwatch() {
		<-ended
	}
	return err
}

// signalGroup reports whether a signal has ended all of a process group in time.
func signalGroup(group int, signal syscall.Signal, patience time.Duration) bool {
	err := syscall.Kill(-group, signal)
	for limit := time.Now().Add(patience); !errors.Is(err, syscall.ESRCH); err = syscall.Kill(-group, 0) {
		if time.Now().After(limit) {
			return false
		}
		time.Sleep(10 * time.Millisecond)
	}
	return true
}

// ownsTerminal reports whether this process is in the foreground of a terminal.
func ownsTerminal() bool {
	terminal, err := os.Open("/dev/tty")
	if err != nil {
		return false
	}
	defer terminal.Close()
	group, err := unix.IoctlGetInt(int(terminal.Fd()), unix.TIOCGPGRP)
	return err == nil && group == syscall.Getpgrp()
}

// mayBreak reports whether the reader of out has left, or is at a pipe and may be leaving because of the same interruption.
func mayBreak(out io.Writer, interrupted bool) bool {
	f, ok := out.(*os.File)
	if !ok {
		return false
	}
	if info, err := f.Stat(); interrupted && err == nil && info.Mode().Type() == os.ModeNamedPipe {
		return true
	}
	state := []unix.PollFd{{Fd: int32(f.Fd())}}
	_, err := unix.Poll(state, 0)
	return err != nil || state[0].Revents&(unix.POLLERR|unix.POLLHUP) != 0
}
