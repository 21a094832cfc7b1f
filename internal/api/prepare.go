package api

import (
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
)

// Prepare tells a site of reads that are about to come, so that its spindles can start. It changes no read's answer.
var Prepare = rpc.Method[PrepareRequest, PrepareResponse]{
	Path: "/v1/snapshots/prepare", Allow: readers, MaxBytes: 64 << 10,
	Effect: rpc.Reads, ServedBy: rpc.OldMachines, Audit: rpc.NoEntry, Scoped: true,
}

// MaxPrepared is the most chunks that one Prepare names.
const MaxPrepared = 1024

// PrepareRequest names chunks of a snapshot, in the order in which they will be read.
type PrepareRequest struct {
	Snapshot record.ID
	Names    []chunk.Name
}

// PrepareResponse says where reading costs the site least. It is empty for a
// host, which could tell from it whether the site had a chunk before the host sent it.
type PrepareResponse struct {
	// Holders has, by a node's address, the chunks that are best read from that node.
	Holders map[string][]chunk.Name
}
