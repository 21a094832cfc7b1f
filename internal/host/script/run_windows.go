package script

import (
	"context"
	"io"
	"os/exec"
	"syscall"
	"time"
)

// RunToEnd runs a command, and waits for it even if ctx ends. Ctrl-C reaches all that it has started.
func RunToEnd(_ context.Context, cmd *exec.Cmd) error { return cmd.Run() }

// Detach keeps Ctrl-C from a command that has yet to start.
func Detach(cmd *exec.Cmd) {
	cmd.SysProcAttr = &syscall.SysProcAttr{CreationFlags: syscall.CREATE_NEW_PROCESS_GROUP}
}

// RunThrough runs a command that Ctrl-C does not reach. It is killed when limit ends.
func RunThrough(limit context.Context, cmd *exec.Cmd, _ ...string) error {
	Detach(cmd)
	wait, err := Start(limit, cmd)
	if err != nil {
		return err
	}
	return wait()
}

// Start starts a command that is killed when ctx ends.
func Start(ctx context.Context, cmd *exec.Cmd) (wait func() error, err error) {
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	unwatch := context.AfterFunc(ctx, func() { _ = cmd.Process.Kill() })
	return func() error {
		defer unwatch()
		return cmd.Wait()
	}, nil
}

// SoftenQuit does nothing, since there is no SIGQUIT here.
func SoftenQuit(io.Writer) (stop func()) { return func() {} }

// Unbreakable returns out, since no program dies here of writing to a closed pipe.
func Unbreakable(out io.Writer) (_ io.Writer, done func(patience time.Duration)) {
	return out, func(time.Duration) {}
}
