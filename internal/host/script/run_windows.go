package script

import (
	"context"
	"io"
	"os/exec"
)

// RunToEnd runs a command, and waits for it even if ctx ends. Ctrl-C reaches all that it has started.
func RunToEnd(_ context.Context, cmd *exec.Cmd) error { return cmd.Run() }

// Unbreakable returns out, since no program dies here of writing to a closed pipe.
func Unbreakable(out io.Writer) (_ io.Writer, done func()) { return out, func() {} }
