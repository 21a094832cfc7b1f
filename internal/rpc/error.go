package rpc

import (
	"context"
	"errors"
	"fmt"
)

// Code is the class of an Error. It tells the caller what to do next.
type Code string

// The codes. Their spelling is part of the protocol.
const (
	Invalid     Code = "invalid"     // the request is wrong, and would be anywhere
	Denied      Code = "denied"      // the caller may not do this
	NotFound    Code = "not-found"   // what the request names doesn't exist
	Conflict    Code = "conflict"    // the state doesn't allow it
	Overtaken   Code = "overtaken"   // what the request would replace has changed: look again
	Full        Code = "full"        // there is no room to store it
	Busy        Code = "busy"        // try again shortly
	Unavailable Code = "unavailable" // try another node; the call may have taken effect
	Retired     Code = "retired"     // try another site
	Rebuilding  Code = "rebuilding"  // try another site, or later
	Elsewhere   Code = "elsewhere"   // the placement rules give that work to other sites
	DisksAway   Code = "disks-away"  // read from another site
	NodesDown   Code = "nodes-down"  // Unavailable, and no other node of the site would do better
	Unsupported Code = "unsupported" // the node is too old for this request
	Internal    Code = "internal"    // anything else
)

// Error is a failure that keeps its class across the wire.
type Error struct {
	Code    Code
	Message string

	cause error // stays in this process
}

// Errorf returns an *Error. It understands %w.
func Errorf(code Code, format string, args ...any) error {
	err := fmt.Errorf(format, args...)
	return &Error{Code: code, Message: err.Error(), cause: err}
}

func (e *Error) Error() string { return e.Message }

func (e *Error) Unwrap() error { return e.cause }

// CodeOf returns the class of an error, and "" for nil. A context's error is
// Unavailable, and any other without an *Error in its chain is Internal.
func CodeOf(err error) Code {
	if err == nil {
		return ""
	}
	if e, ok := errors.AsType[*Error](err); ok {
		return e.Code
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return Unavailable
	}
	return Internal
}

// These are Denied, but travel under codes of their own, since the client knows better what follows from them.
const (
	expired Code = "expired"  // by the node's clock
	shutOut Code = "shut-out" // by the Mux's guard
)

// credentialError is a refusal of the caller's credential.
type credentialError struct {
	error
	code Code
}

func (e credentialError) Unwrap() error { return e.error }

func wireCode(err error) Code {
	if refusal, ok := errors.AsType[credentialError](err); ok {
		return refusal.code
	}
	return CodeOf(err)
}
