package script

import (
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

const (
	// tick is how often the relay looks for what no event tells of.
	tick = 20 * time.Millisecond
	// mirrored are the modes that the user's terminal takes from the command's. Its keys for signals stay as they are.
	mirrored = unix.ECHO | unix.ECHONL | unix.ICANON
)

// relay joins the user's terminal to that of a command.
//
// It reads the keyboard only while the command has its terminal open and the job is in the foreground,
// so what is typed ahead stays for the shell. The user's terminal does the echo and the editing of lines.
type relay struct {
	user, master int
	// saved has the modes of the user's terminal while it has the command's instead.
	saved *unix.Termios
}

const terminalFlags = unix.O_RDWR | unix.O_NOCTTY | unix.O_CLOEXEC | unix.O_NONBLOCK

// newTerminalPair returns the master of a new pseudo-terminal, and the name of its other end.
func newTerminalPair() (master int, name string, err error) {
	if master, err = unix.Open("/dev/ptmx", terminalFlags, 0); err != nil {
		return master, "", err
	}
	number, err := unix.IoctlGetUint32(master, unix.TIOCGPTN)
	return master, fmt.Sprint("/dev/pts/", number), errors.Join(err, unix.IoctlSetPointerInt(master, unix.TIOCSPTLCK, 0))
}

// openRelay also returns the command's terminal.
func openRelay() (_ *relay, inner *os.File, _ error) {
	user, userErr := unix.Open("/dev/tty", terminalFlags, 0)
	master, name, masterErr := newTerminalPair()
	r := &relay{user: user, master: master}
	modes, err := unix.IoctlGetTermios(master, unix.TCGETS)
	if err = errors.Join(userErr, masterErr, err); err == nil {
		modes.Lflag |= unix.EXTPROC // The kernel then passes input on as it is.
		err = unix.IoctlSetTermios(master, unix.TCSETS, modes)
	}
	if err == nil {
		inner, err = os.OpenFile(name, os.O_RDWR|unix.O_NOCTTY, 0)
	}
	if err != nil {
		r.close()
		return nil, nil, err
	}
	if size, err := unix.IoctlGetWinsize(r.user, unix.TIOCGWINSZ); err == nil {
		_ = unix.IoctlSetWinsize(r.master, unix.TIOCSWINSZ, size) // Only the layout is at stake.
	}
	return r, inner, nil
}

func (r *relay) close() { _, _ = unix.Close(r.user), unix.Close(r.master) }

// run relays until ended is closed.
func (r *relay) run(ended <-chan struct{}) {
	buf := make([]byte, 4096)
	for {
		last := false
		select {
		case <-ended:
			last = true
		case <-time.After(tick):
		}
		state := []unix.PollFd{{Fd: int32(r.master)}}
		_, err := unix.Poll(state, 0)
		open := !last && err == nil && state[0].Revents&unix.POLLHUP == 0
		group, err := unix.IoctlGetInt(r.user, unix.TIOCGPGRP)
		hungUp := err != nil
		foreground := !hungUp && int(int32(group)) == unix.Getpgrp()
		for range 64 {
			n, _ := unix.Read(r.master, buf)
			if foreground { // before a prompt shows, so that a password is never echoed
				r.mirror(open || n > 0)
			}
			if n <= 0 {
				break
			}
			_, _ = unix.Write(r.user, buf[:n]) // The command must go on without a terminal.
		}
		if last {
			return
		}
		if open && (foreground || hungUp) {
			r.passInput(buf)
		}
	}
}

// passInput passes on a line, or the end of input. After a hang-up that comes each time, so that no question waits for ever.
func (r *relay) passInput(buf []byte) {
	n, err := unix.Read(r.user, buf)
	if errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) {
		return
	}
	if n <= 0 {
		const endOfInput = 4
		n, buf[0] = 1, endOfInput
	}
	_, _ = unix.Write(r.master, buf[:n]) // It fails only if the command reads nothing.
}

// mirror gives the user's terminal the command's modes, or its own again.
func (r *relay) mirror(on bool) {
	if !on {
		if r.saved != nil {
			_ = unix.IoctlSetTermios(r.user, unix.TCSETS, r.saved)
			r.saved = nil
		}
		return
	}
	wanted, wantedErr := unix.IoctlGetTermios(r.master, unix.TCGETS)
	modes, err := unix.IoctlGetTermios(r.user, unix.TCGETS)
	if wantedErr != nil || err != nil || modes.Lflag&mirrored == wanted.Lflag&mirrored {
		return
	}
	if r.saved == nil {
		r.saved = new(*modes)
	}
	modes.Lflag = modes.Lflag&^mirrored | wanted.Lflag&mirrored
	modes.Cc[unix.VMIN], modes.Cc[unix.VTIME] = 1, 0
	_ = unix.IoctlSetTermios(r.user, unix.TCSETS, modes)
}
