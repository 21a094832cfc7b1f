package api

import (
	"fmt"
	"strings"

	"github.com/meshvault/meshvault/internal/rpc"
)

// The calls with which administrators change a site's nodes.
var (
	// AdmitNode checks the name and address of a node that is about to start, and
	// lets it join even if a node of that name was once removed.
	AdmitNode = rpc.Method[AdmitRequest, AdmitResponse]{
		Path: "/v1/nodes/admit", Allow: rpc.Admins, MaxBytes: smallMessage,
		Effect: rpc.ChangesSite, ServedBy: rpc.RetiredSites, Audit: rpc.RequestEntry, Rescues: true,
	}
	// DrainNode starts or stops moving a node's data to the others.
	DrainNode = rpc.Method[DrainRequest, NodeLoad]{
		Path: "/v1/nodes/drain", Allow: rpc.Admins, MaxBytes: smallMessage,
		Effect: rpc.ChangesSite, ServedBy: rpc.RetiredSites, Audit: rpc.RequestEntry,
	}
	// WeighNode says what a node still holds.
	WeighNode = rpc.Method[NodeName, NodeLoad]{
		Path: "/v1/nodes/weigh", Allow: rpc.Operators, MaxBytes: smallMessage,
		Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry,
	}
	// RemoveNode takes a node out of the site.
	RemoveNode = rpc.Method[RemoveRequest, rpc.Empty]{
		Path: "/v1/nodes/remove", Allow: rpc.Admins, MaxBytes: smallMessage,
		Effect: rpc.ChangesSite, ServedBy: rpc.RetiredSites, Audit: rpc.RequestEntry,
	}
	// RecoverSite restarts a site that waits for nodes whose disks are gone for
	// good. On a site that has a leader, it does nothing.
	RecoverSite = rpc.Method[RecoverRequest, rpc.Empty]{
		Path: "/v1/nodes/recover", Allow: rpc.Admins, MaxBytes: smallMessage,
		Effect: rpc.ChangesSite, ServedBy: rpc.OldMachines, Audit: rpc.LateEntry,
	}
)

// NodeName names a node of the site.
type NodeName struct{ Name string }

// NodeAddress says where a node is reached.
type NodeAddress struct{ Name, Addr string }

// AdmitRequest describes a node that is about to start.
type AdmitRequest struct {
	NodeAddress
	// Replace says that it takes the place of the member of that name. Addr may
	// then be empty, for the same address.
	Replace bool
}

// AdmitResponse is what the node's configuration needs.
type AdmitResponse struct {
	Addr string
	// Rack is that of the member of the same name, if there is one.
	Rack   string
	Others []NodeAddress
	// Racks has those of the others that have one, by name.
	Racks map[string]string
	// Installation is the number of the site's latest one, which a copy of the kit may not know.
	Installation int64 `cbor:"Rebuilt"`
	// Removed names the nodes that have left the site.
	Removed []string
}

// DrainRequest marks a node as leaving or, with Undo, as staying.
type DrainRequest struct {
	Name string
	Undo bool
}

// NodeLoad is what the site still keeps on a node.
type NodeLoad struct {
	Name     string `json:"name"`
	Draining bool   `json:"draining"`
	// Packs counts those that have a shard there.
	Packs uint64 `json:"packs"`
	// LostPacks counts those of Packs that are lost, and whose shards can't be moved.
	LostPacks uint64 `json:"lost_packs,omitzero"`
	// Empty means that the node can be removed at no cost in redundancy.
	Empty bool `json:"empty"`
	// Full names the nodes that stay and lack room for its shards.
	Full []string `json:"full,omitempty"`
	// Uncatalogued are the folders and files on its disks that may hold backups which the site does not know. No drain moves those.
	Uncatalogued []string `cbor:",omitzero" json:"uncatalogued,omitempty"`
}

// Stuck says why no drain can empty the node, or returns nil.
func (l *NodeLoad) Stuck() error {
	if len(l.Uncatalogued) == 0 {
		return nil
	}
	return rpc.Errorf(rpc.Conflict, "%s may have the only copy of backups from an earlier state of the site, which a drain does not move: %s; "+
		"`meshvault status` says how to save those, or give them up", l.Name, strings.Join(l.Uncatalogued, ", "))
}

// RemoveRequest names the node to remove.
type RemoveRequest struct {
	Name string
	// Force removes a node that still holds data, if the others can reconstruct it.
	Force bool
	// Unjoined bars the name even if it is no member's, since a folder has been written for such a node.
	Unjoined bool `json:",omitempty"`
}

// RecoverRequest names the nodes that are gone.
type RecoverRequest struct {
	Without []string
	// Endorsement is the kit's, for the caller and the request's Purpose. It is needed to go on without most voters.
	Endorsement []byte `json:"-" cbor:"Endorsement,omitempty"`
}

// Purpose describes the request, made at the given site, for its Endorsement.
func (r *RecoverRequest) Purpose(site string) string {
	return fmt.Sprintf("recover %q without %q", site, r.Without)
}
