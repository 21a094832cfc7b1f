//go:build unix && !linux

package script

import (
	"context"
	"os/exec"
)

// runAtTerminal can give a command a terminal of its own only on Linux.
func runAtTerminal(context.Context, *exec.Cmd, []string) (started bool, _ error) { return false, nil }
