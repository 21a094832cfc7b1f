//go:build unix

package script

import (
	"cmp"
	"context"
	"errors"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"runtime/pprof"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// RunToEnd runs a command. If ctx ends first, it ends the command and all that it
// has started, and waits for them, so that none goes on after what is meant to undo it.
func RunToEnd(ctx context.Context, cmd *exec.Cmd) error {
	if _, foreground := terminal(); foreground {
		// In a process group of its own it could not ask for a password. Here Ctrl-C reaches all of it.
		return cmd.Run()
	}
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	wait, err := start(ctx, cmd)
	if err != nil {
		return err
	}
	return wait()
}

// RunThrough runs a command in a session of its own, which no interruption of this program reaches. It ends with limit.
// Away from a terminal, began hears its ID. leader are the arguments that make this program call Lead with those that follow.
func RunThrough(limit context.Context, cmd *exec.Cmd, began func(pid int), leader ...string) error {
	if attached, _ := terminal(); attached && cmd.Err == nil {
		if started, err := runAtTerminal(limit, cmd, leader); started {
			return err
		}
	}
	Detach(cmd)
	wait, err := start(limit, cmd)
	if err != nil {
		return err
	}
	began(cmd.Process.Pid)
	return wait()
}

// Detach gives a command that has yet to start a session of its own, without a terminal.
func Detach(cmd *exec.Cmd) { cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true} }

// Start starts a command that ends with ctx, as does all that it has started. wait waits for all of those then.
// At a terminal only the command itself is ended. It stays in the shell's job there, so that fg lets it ask for a password.
func Start(ctx context.Context, cmd *exec.Cmd) (wait func() error, err error) {
	attached, _ := terminal()
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: !attached}
	return start(ctx, cmd)
}

func start(ctx context.Context, cmd *exec.Cmd) (wait func() error, err error) {
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	send := func(signal syscall.Signal) (gone bool) {
		return errors.Is(cmd.Process.Signal(signal), os.ErrProcessDone)
	}
	if cmd.SysProcAttr.Setpgid || cmd.SysProcAttr.Setsid {
		send = toGroup(cmd.Process.Pid)
	}
	ended := make(chan struct{})
	unwatch := context.AfterFunc(ctx, func() {
		defer close(ended)
		end(send)
	})
	return func() error {
		err := cmd.Wait()
		if !unwatch() {
			<-ended
			return cmp.Or(err, context.Cause(ctx)) // A command may exit 0 when it is told to end.
		}
		return err
	}, nil
}

func toGroup(id int) func(syscall.Signal) (gone bool) {
	return func(signal syscall.Signal) bool { return errors.Is(syscall.Kill(-id, signal), syscall.ESRCH) }
}

// end asks all that send reaches to end, and kills what has not after Grace.
func end(send func(syscall.Signal) (gone bool)) {
	if !endsBy(send, syscall.SIGTERM) {
		endsBy(send, syscall.SIGKILL)
	}
}

// endsBy reports whether a signal has ended, within Grace, all that send reaches.
func endsBy(send func(syscall.Signal) (gone bool), signal syscall.Signal) bool {
	gone := send(signal)
	for limit := time.Now().Add(Grace); !gone; gone = send(0) {
		if time.Now().After(limit) {
			return false
		}
		time.Sleep(10 * time.Millisecond)
	}
	return true
}

// terminal reports whether this process has a terminal, and whether it is in its foreground.
func terminal() (attached, foreground bool) {
	tty, err := os.Open("/dev/tty")
	if err != nil {
		return false, false
	}
	defer tty.Close()
	group, err := unix.IoctlGetInt(int(tty.Fd()), unix.TIOCGPGRP)
	return true, err == nil && group == syscall.Getpgrp()
}

// SoftenQuit makes the first SIGQUIT interrupt this program, where it would end it at once. It still writes the stacks to out.
func SoftenQuit(out io.Writer) (stop func()) {
	quit := make(chan os.Signal, 1)
	signal.Notify(quit, syscall.SIGQUIT)
	go func() {
		if _, received := <-quit; received {
			signal.Stop(quit)
			_ = pprof.Lookup("goroutine").WriteTo(out, 2) // Only output is at stake.
			_ = syscall.Kill(os.Getpid(), syscall.SIGTERM)
		}
	}()
	return func() {
		signal.Stop(quit)
		close(quit)
	}
}

// Unbreakable returns a pipe that leads to out, and takes writes even when out no longer does. A process of its own
// does the copying, because a service that a script starts may keep the pipe after this program has ended.
func Unbreakable(out io.Writer) (_ io.Writer, done func(patience time.Duration)) {
	r, w, err := os.Pipe()
	if err != nil {
		return out, func(time.Duration) {} // The script must run all the same.
	}
	defer r.Close()
	relay := exec.Command("/bin/sh", "-c", "trap '' HUP INT QUIT TERM; command -p cat; command -p cat >/dev/null")
	relay.Stdin, relay.Stdout, relay.Dir = r, out, "/"
	if relay.Start() != nil {
		_ = w.Close()
		return out, func(time.Duration) {}
	}
	ended := make(chan struct{})
	go func() {
		_ = relay.Wait() // Only output is at stake.
		close(ended)
	}()
	return w, func(patience time.Duration) {
		_ = w.Close()
		select {
		case <-ended:
		case <-time.After(patience):
		}
	}
}
