package script

import (
	"context"
	"errors"
	"io"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/windows"
)

// RunToEnd runs a command. Ctrl-C reaches all that it has started, and Grace after the end of ctx that is killed.
func RunToEnd(ctx context.Context, cmd *exec.Cmd) error {
	late, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(Grace, cancel) })()
	wait, err := Start(late, cmd)
	if err != nil {
		return err
	}
	return wait()
}

// Detach keeps Ctrl-C from a command that has yet to start.
func Detach(cmd *exec.Cmd) {
	cmd.SysProcAttr = &syscall.SysProcAttr{CreationFlags: syscall.CREATE_NEW_PROCESS_GROUP}
}

// RunThrough runs a command that Ctrl-C does not reach. It is killed when limit ends. began hears its ID.
func RunThrough(limit context.Context, cmd *exec.Cmd, began func(pid int), _ ...string) error {
	Detach(cmd)
	wait, err := Start(limit, cmd)
	if err != nil {
		return err
	}
	began(cmd.Process.Pid)
	return wait()
}

// Start starts a command that is killed when ctx ends, as is all that it has started.
func Start(ctx context.Context, cmd *exec.Cmd) (wait func() error, err error) {
	family, err := windows.CreateJobObject(nil, nil)
	if err != nil {
		return nil, err
	}
	if err := cmd.Start(); err != nil {
		return nil, errors.Join(err, windows.CloseHandle(family))
	}
	// If it can't join, only the command itself is killed.
	_ = cmd.Process.WithHandle(func(process uintptr) { _ = windows.AssignProcessToJobObject(family, windows.Handle(process)) })
	killed := make(chan struct{})
	unwatch := context.AfterFunc(ctx, func() {
		defer close(killed)
		_, _ = windows.TerminateJobObject(family, 1), cmd.Process.Kill()
	})
	return func() error {
		err := cmd.Wait()
		if !unwatch() {
			<-killed
		}
		return errors.Join(err, windows.CloseHandle(family))
	}, nil
}

// SoftenQuit does nothing, since there is no SIGQUIT here.
func SoftenQuit(io.Writer) (stop func()) { return func() {} }

// Unbreakable returns out, since no program dies here of writing to a closed pipe.
func Unbreakable(out io.Writer) (_ io.Writer, done func(patience time.Duration)) {
	return out, func(time.Duration) {}
}
