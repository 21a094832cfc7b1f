package exit_test

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"syscall"
	"testing"

	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/cli/exit"
	"github.com/meshvault/meshvault/internal/rpc"
)

func TestEachKindOfErrorHasItsCode(t *testing.T) {
	wrap := func(err error) error { return fmt.Errorf("step: %w", err) }
	for _, c := range []struct {
		err  error
		want int
	}{
		{nil, 0},
		{errors.New("any other"), 1},
		{&fs.PathError{Path: "/some/pipe", Err: syscall.EPIPE}, 1},
		{wrap(exit.With(exit.Partial, errors.New("unread"))), 3},
		{exit.With(exit.WaitRanOut, client.ErrUnreachable), 4},
		{wrap(client.ErrUnreachable), 10},
		{wrap(rpc.Errorf(rpc.Denied, "no")), 12},
		{wrap(&fs.PathError{Path: os.Stdout.Name(), Err: syscall.EPIPE}), 141},
	} {
		if got := exit.Code(t.Context(), c.err); got != c.want {
			t.Errorf("%v exits with %d, want %d", c.err, got, c.want)
		}
	}
}

func TestAnInterruptionExplainsAnyErrorButSpoilsNoSuccess(t *testing.T) {
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	if failed, done := exit.Code(ctx, exit.With(exit.Partial, errors.New("unread"))), exit.Code(ctx, nil); failed != 130 || done != 0 {
		t.Errorf("a failure exits with %d, and a success with %d", failed, done)
	}
}
