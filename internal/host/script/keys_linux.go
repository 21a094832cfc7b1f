package script

import (
	"os"

	"golang.org/x/sys/unix"
)

// disableCtrlC makes Ctrl-C an ordinary key of the terminal, in whose foreground this process is.
func disableCtrlC() (restore func()) {
	was := swapInterruptKey(0)
	return func() {
		if _, foreground := terminal(); foreground && was != 0 {
			swapInterruptKey(was)
		}
	}
}

// swapInterruptKey returns the key that sent SIGINT until now. Zero is none.
func swapInterruptKey(key byte) (was byte) {
	tty, err := os.Open("/dev/tty")
	if err != nil {
		return 0
	}
	defer tty.Close()
	modes, err := unix.IoctlGetTermios(int(tty.Fd()), unix.TCGETS)
	if err != nil {
		return 0
	}
	was, modes.Cc[unix.VINTR] = modes.Cc[unix.VINTR], key
	_ = unix.IoctlSetTermios(int(tty.Fd()), unix.TCSETS, modes) // It fails only if the terminal has hung up.
	return was
}
