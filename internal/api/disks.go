package api

import "github.com/meshvault/meshvault/internal/rpc"

// The calls with which administrators look after a site's disks.
var (
	// ChangeDisk adds a disk to a running node, or removes one. Adding ends once the node's shards have left its data folder.
	ChangeDisk = rpc.Method[DiskRequest, rpc.Empty]{
		Path: "/v1/disks/change", Allow: rpc.Admins, MaxBytes: smallMessage,
		Effect: rpc.ChangesSite, ServedBy: rpc.RetiredSites, Audit: rpc.RequestEntry, Rescues: true,
	}
	// AcceptLoss says that the disks that are away won't return, so that repair gives up the packs that need them.
	AcceptLoss = rpc.Method[rpc.Empty, AcceptedLoss]{
		Path: "/v1/disks/accept-loss", Allow: rpc.Admins, MaxBytes: smallMessage,
		Effect: rpc.ChangesSite, ServedBy: rpc.Members, Audit: rpc.RequestEntry, Rescues: true,
	}
)

// DiskRequest names a folder on a node.
type DiskRequest struct {
	Node, Path string
	Remove     bool
	// Next has the folders that the same command adds after this one. They count as room for the node's shards, and only the last call waits for the move.
	Next []string `cbor:",omitzero"`
}

// AcceptedLoss counts the packs that will be given up.
type AcceptedLoss struct {
	Packs uint64 `json:"packs"`
	// Copies counts those of the catalog that had changes which the site lacks, and are now deleted.
	Copies int `json:"catalog_copies,omitempty" cbor:",omitzero"`
}

// DiskStatus describes one of a node's disks, or its tier on flash.
type DiskStatus struct {
	Path string `json:"path"`
	// State is ok, draining, drained, failing, empty, missing, foreign or failed.
	State     string `json:"state"`
	Problem   string `json:"problem,omitempty"`
	UsedBytes int64  `json:"used_bytes"`
	FreeBytes int64  `json:"free_bytes"`
	Flash     bool   `json:"flash,omitempty"`
}
