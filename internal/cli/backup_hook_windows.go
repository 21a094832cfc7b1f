package cli

import (
	"context"
	"os/exec"
)

// runToEnd runs a command, and waits for it even if ctx ends. Ctrl-C reaches all that it has started.
func runToEnd(_ context.Context, cmd *exec.Cmd) error { return cmd.Run() }
