package rpc

import (
	"context"
	"strings"

	"github.com/meshvault/meshvault/internal/trust"
)

// Purpose is what a client says that its calls are for. It is for the audit log, and proves nothing.
type Purpose struct {
	// Command is a word such as "restore", and Run tells one run of it from the next.
	Command, Run string
}

func (p Purpose) label() string { return p.Command + " " + p.Run }

// parsePurpose ignores a label that would be unsafe in a log.
func parsePurpose(label string) Purpose {
	command, run, _ := strings.Cut(label, " ")
	if trust.CheckName(command) != nil || trust.CheckName(run) != nil {
		return Purpose{}
	}
	return Purpose{command, run}
}

type purposeKey struct{}

// PurposeOf returns the purpose of the call that a handler is serving, which may be empty.
func PurposeOf(ctx context.Context) Purpose {
	p, _ := ctx.Value(purposeKey{}).(Purpose)
	return p
}

// WithPurpose returns a context in which PurposeOf returns p.
func WithPurpose(ctx context.Context, p Purpose) context.Context {
	return context.WithValue(ctx, purposeKey{}, p)
}
