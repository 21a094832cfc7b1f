package api

import (
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
)

// AheadBytes is about the most that Ahead returns, before compression.
const AheadBytes = 4 << 20

// Ahead returns in one round trip the manifest nodes that a reader would
// otherwise ask for level by level. The reader checks them as it does Read's.
var Ahead = rpc.Method[AheadRequest, ReadResponse]{
	Path: "/v1/snapshots/ahead", Allow: readers, MaxBytes: smallMessage, Reserve: 6 * AheadBytes, Work: rpc.Transfer,
	Effect: rpc.Reads, ServedBy: rpc.OldMachines, Audit: rpc.ReadEntry, Scoped: true,
}

// AheadRequest asks for the nodes on the way to a path.
type AheadRequest struct {
	Snapshot record.ID
	Path     []byte
	// Depth may also ask for the first nodes below it.
	Depth manifest.Depth
	// Parts, if more than one, cuts the answer into that many, and asks for number
	// Part, from zero. New connections carry them sooner than one would carry it all.
	Part, Parts uint8
}
