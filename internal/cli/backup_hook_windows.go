package cli

import (
	"context"
	"io"
	"os/exec"
)

// runToEnd runs a command, and waits for it even if ctx ends. Ctrl-C reaches all that it has started.
func runToEnd(_ context.Context, cmd *exec.Cmd) error { return cmd.Run() }

// unbreakable returns out, since no program dies here of writing to a closed pipe.
func unbreakable(out io.Writer) (_ io.Writer, done func()) { return out, func() {} }
