package script

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"regexp"
	"runtime"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

var errNobodyToAsk = errors.New("it asked at a terminal whose shell has left")

// RunThrough runs a command in a process group of its own, so that no interruption of this program ends it.
// The kernel stops such a command when it asks at the terminal. It is then lent the terminal, and
// a Ctrl-C that ends it there interrupts this program too, which ends ctx.
func RunThrough(ctx context.Context, cmd *exec.Cmd) error {
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	tty, err := os.Open("/dev/tty")
	if err != nil {
		return cmd.Run()
	}
	defer tty.Close()
	if err := startStoppable(cmd); err != nil {
		return err
	}
	l := loan{tty: int(tty.Fd()), group: cmd.Process.Pid}
	err = l.serveUntil(cmd.Wait)
	held := l.takeBack()
	if !l.asked || cmd.ProcessState == nil {
		return err
	}
	status, _ := cmd.ProcessState.Sys().(syscall.WaitStatus)
	if held && status.Signaled() {
		_ = unix.IoctlSetTermios(l.tty, unix.TCSETS, &l.modes) // It may have died with the echo off.
	}
	if by := status.Signal(); (by == syscall.SIGINT || by == syscall.SIGQUIT) && ctx.Err() == nil {
		_ = syscall.Kill(0, syscall.SIGINT) // as the terminal would have
		select {
		case <-ctx.Done():
		case <-time.After(Grace):
		}
	}
	return err
}

// ignoresTTIN matches the status of a process that ignores signal 21.
var ignoresTTIN = regexp.MustCompile(`(?m)^SigIgn:.*[13579bdf].{5}$`)

// startStoppable keeps a command from inheriting that the terminal's stops are ignored, as they are within bash's $(...).
func startStoppable(cmd *exec.Cmd) error {
	if status, _ := os.ReadFile("/proc/self/status"); ignoresTTIN.Match(status) { // signal.Ignored does not know.
		signal.Notify(make(chan os.Signal, 1), syscall.SIGTTIN, syscall.SIGTTOU)
		defer signal.Ignore(syscall.SIGTTIN, syscall.SIGTTOU)
	}
	return cmd.Start()
}

// loan lends a terminal's foreground to a process group that a child leads.
type loan struct {
	tty, group int
	// modes are the terminal's when it was lent.
	modes unix.Termios
	// asked says that the group has stopped before, and hidden that it has turned the echo off since it got the terminal.
	asked, hidden bool
}

func (l *loan) serveUntil(wait func() error) error {
	ended := make(chan error, 1)
	go func() { ended <- wait() }()
	var refusal error
	for {
		select {
		case err := <-ended:
			if err != nil && refusal != nil {
				return fmt.Errorf("%w: %w", refusal, err)
			}
			return err
		case <-time.After(50 * time.Millisecond):
		}
		if l.passwordTyped() {
			l.takeBack()
		}
		if l.stopped() {
			if l.asked = true; !l.held() && !l.lend() {
				refusal = errNobodyToAsk
				_ = syscall.Kill(-l.group, syscall.SIGTERM) // It would wait for good.
			}
		}
		if l.asked { // A program that catches the signal, as sudo and ssh do, stops itself later and unseen.
			_ = syscall.Kill(-l.group, syscall.SIGCONT)
		}
	}
}

func (l *loan) stopped() bool {
	var info unix.Siginfo
	return unix.Waitid(unix.P_PID, l.group, &info, unix.WSTOPPED|unix.WNOHANG, nil) == nil && info.Signo != 0
}

func (l *loan) held() bool {
	group, err := unix.IoctlGetUint32(l.tty, unix.TIOCGPGRP)
	return err == nil && int(group) == l.group
}

// lend reports whether the group can go on. In the background the kernel stops this program's job until fg.
func (l *loan) lend() bool {
	err := unix.IoctlSetPointerInt(l.tty, unix.TIOCSPGRP, l.group)
	modes, hungUp := unix.IoctlGetTermios(l.tty, unix.TCGETS)
	if hungUp != nil {
		return true // Its reads now end at once.
	}
	l.modes, l.hidden = *modes, false
	return err == nil
}

// passwordTyped reports whether the echo has gone off and on again. Nothing shows that any other question is over.
func (l *loan) passwordTyped() bool {
	modes, err := unix.IoctlGetTermios(l.tty, unix.TCGETS)
	if err != nil || !l.held() {
		return false
	}
	l.hidden = l.hidden || modes.Lflag&unix.ECHO == 0
	return l.hidden && modes.Lflag&unix.ECHO != 0
}

// takeBack reports whether the group had the terminal.
func (l *loan) takeBack() bool {
	if !l.held() {
		return false
	}
	// Only a thread that blocks SIGTTOU may do this from the background. Later commands would inherit an ignored signal.
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	var block, was unix.Sigset_t
	block.Val[0] = 1 << (syscall.SIGTTOU - 1)
	_ = unix.PthreadSigmask(unix.SIG_BLOCK, &block, &was) // It fails only on bad arguments.
	err := unix.IoctlSetPointerInt(l.tty, unix.TIOCSPGRP, syscall.Getpgrp())
	_ = unix.PthreadSigmask(unix.SIG_SETMASK, &was, nil)
	return err == nil
}
