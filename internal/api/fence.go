package api

import (
	"fmt"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
)

// AskFence asks which sites may have a host's data. A host asks before it sends a file's name, unless Begin tells it.
var AskFence = rpc.Method[FenceRequest, FenceResponse]{
	Path: "/v1/backup/fence", Allow: listers, MaxBytes: smallMessage,
	Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry,
}

// FenceRequest has the Rules and Names of the Fence that the caller remembers for the host.
type FenceRequest struct {
	Host  string
	Rules record.Vector
	Names []string `cbor:"Names?,omitzero"`
}

// FenceResponse has a nil Fence if the site lacks one of those rules, or has never had any.
type FenceResponse struct {
	Fence *Fence
	// Sites are the members of the mesh, since the caller's profile may lack those inside the fence.
	Sites []SiteNodes
}

// Fence says which sites may have a host's contents and file names.
type Fence struct {
	// Only has those sites if Fenced is set. It may be empty.
	Fenced bool     `cbor:",omitzero"`
	Only   []string `cbor:",omitzero"`
	// Rules are the positions of the placement rules from which it comes.
	Rules record.Vector `cbor:",omitzero"`
	// Names are those of the rules that make the fence.
	Names []string `cbor:"Names?,omitzero"`
}

// Allows reports whether a site is inside the fence.
func (f Fence) Allows(site string) bool { return !f.Fenced || slices.Contains(f.Only, site) }

// Outside says that a site is not.
func (f Fence) Outside(site, host string) string {
	if len(f.Only) == 0 {
		return fmt.Sprintf("site %s may not have the data of host %s, nor may any other, since the fences of its placement rules have no site in common", site, host)
	}
	why := fmt.Sprintf("site %s may not have the data of host %s, whose fence allows only %s", site, host, strings.Join(f.Only, ", "))
	if len(f.Names) > 0 {
		why += ", by the placement rule " + strings.Join(f.Names, " and ")
	}
	return why
}

// FencedMessage stands for the message of a fenced host's failure.
const FencedMessage = "(the error may name a file, and the host has a fence, so only its own log has it)"
