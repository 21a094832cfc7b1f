package api

import (
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
)

// BeginChange returns the Seen of a Try.
var BeginChange = rpc.Method[rpc.Empty, uint64]{
	Path: "/v1/settings/begin", Allow: rpc.Operators, MaxBytes: smallMessage,
	Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry,
}

// Change is part of every request that changes a setting, and no part of the setting.
type Change struct {
	Try *Try `json:"-" cbor:"Try,omitempty"`
}

// Try is a settings.Try. It keeps a request that a site comes to late from undoing a newer one.
type Try struct {
	Key     record.Key
	Seen    uint64
	Earlier []record.Key
}

// AsChange returns that part of a request.
func (c *Change) AsChange() *Change { return c }

// Changing is a pointer to a request that changes a setting.
type Changing[Req any] interface {
	*Req
	AsChange() *Change
}
