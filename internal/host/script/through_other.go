//go:build unix && !linux

package script

import (
	"context"
	"os/exec"
	"syscall"
)

// RunThrough runs a command that an interruption of this program does not end, unless that comes
// from a terminal. There it stays in the shell's job, so that it can ask for a password.
func RunThrough(_ context.Context, cmd *exec.Cmd) error {
	attached, _ := terminal()
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: !attached}
	return cmd.Run()
}
