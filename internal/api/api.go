// Package api defines the messages between a site and those who use it: hosts
// that back up and restore, and operators. Every call may go to any node of
// the site and is safe to repeat, so a lost reply costs only a retry.
//
// A backup is Begin, any number of Uploads, and Commit. The host never asks
// whether the site has a chunk. It may refer only to chunks that the base
// holds or that it has a Receipt for, so it can neither read nor test for
// another host's content.
package api

import "github.com/meshvault/meshvault/internal/rpc"

// Who may call what. A host may act only for itself, which the site checks.
const (
	writers = rpc.Hosts | rpc.Admins
	readers = writers | rpc.Restorers
	listers = readers | rpc.Viewers
)

// smallMessage bounds requests that carry no lists of chunks.
const smallMessage = 64 << 10

// Ping asks a node whether it is alive, and answers at once without waiting
// for anything. It is how a client learns that a node which failed is back.
var Ping = rpc.Method[rpc.Empty, PingResponse]{
	Path: "/v1/ping", Allow: listers | rpc.Tokens | rpc.SiteNodes, MaxBytes: smallMessage, Prompt: true,
	Effect: rpc.Reads, ServedBy: rpc.OldMachines, Audit: rpc.NoEntry, Scoped: true, AdmitsAlone: true,
}

// PingResponse says whether the node can serve.
type PingResponse struct {
	// Fences says that some placement rule has a fence, so that a host must AskFence before it names a file.
	Fences bool `cbor:",omitzero"`
	// Ready means that the node has caught up and its site has a leader.
	Ready bool
	// Problem says why it is not Ready.
	Problem string
}
