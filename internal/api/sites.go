package api

import (
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
)

// The calls that show and change which sites make up the mesh.
var (
	ListSites = rpc.Method[rpc.Empty, SitesResponse]{
		Path: "/v1/sites/list", Allow: rpc.Operators, MaxBytes: smallMessage,
		Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry,
	}
	AddSite = rpc.Method[record.Site, rpc.Empty]{
		Path: "/v1/sites/add", Allow: rpc.MeshAdmins, MaxBytes: smallMessage,
		Effect: rpc.ChangesMesh, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
	}
	RetireSites = rpc.Method[RetireRequest, rpc.Empty]{
		Path: "/v1/sites/retire", Allow: rpc.MeshAdmins, MaxBytes: smallMessage,
		Effect: rpc.ChangesMesh, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
	}
	DeclareNew = rpc.Method[rpc.Empty, rpc.Empty]{
		Path: "/v1/sites/new", Allow: rpc.MeshAdmins, MaxBytes: smallMessage,
		Effect: rpc.ChangesSite, ServedBy: rpc.RetiredSites, Audit: rpc.RequestEntry,
	}
	Lost = rpc.Method[LostRequest, LostResponse]{
		Path: "/v1/sites/lost", Allow: rpc.Operators, MaxBytes: smallMessage,
		Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry,
	}
)

// SitesResponse is the mesh as one site sees it.
type SitesResponse struct {
	Site  string     `json:"site"`
	Sites []MeshSite `json:"sites"`
	// Unsynced are the members that this site must hear from before it may
	// release, undelete, hold or change membership.
	Unsynced []string `json:"unsynced"`
}

// MeshSite is a site that is or was a member.
type MeshSite struct {
	Name    string   `json:"name"`
	Nodes   []string `json:"nodes"`
	Retired bool     `json:"retired"`
	// Unacknowledged are the members that have yet to acknowledge the retirement.
	Unacknowledged []string `json:"unacknowledged,omitempty"`
	// InContact has been as it is from Since.
	InContact bool      `json:"in_contact"`
	Since     time.Time `json:"since,omitzero"`
	Problem   string    `json:"problem,omitempty"`
	// HoldsBack is the expired snapshots that wait for this site.
	HoldsBack Holdback `json:"holds_back"`
}

// RetireRequest says that sites are gone for good.
type RetireRequest struct {
	Sites []string
	// Force retires a site even though it answers.
	Force bool
}

// LostRequest asks for a page of the snapshots that no member has the whole of.
type LostRequest struct {
	// After is zero, or the Next of the page before.
	After uint64
}

// LostResponse is one page. Next is zero on the last.
type LostResponse struct {
	Snapshots []Brief
	Next      uint64
	// Incomplete says why the list may be incomplete. Running are the retired sites that answered. Both are on the first page.
	Incomplete string `cbor:"Doubt"`
	Running    []string
	// InTrash counts the further snapshots that can be undeleted, but that no member has the whole of. It is on the first page.
	InTrash int64
}
