package api

import (
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
)

// RetireHosts ends the snapshots of hosts that have no valid credential left. The recovery kit calls as one of the site's nodes.
var RetireHosts = rpc.Method[RetireHostsRequest, rpc.Empty]{
	Path: "/v1/hosts/retire", Allow: rpc.Admins | rpc.SiteNodes,
	Effect: rpc.ChangesBackups, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
}

// MaxRetiring bounds the hosts of one RetireHosts.
const MaxRetiring = 100

// Retirement says what becomes of the snapshots of hosts that are gone.
type Retirement struct {
	// Hosts are names, or in a PlanRequest patterns.
	Hosts []string
	// Keep is for how long from now they stay.
	Keep time.Duration
	// WithKit is as in Policy.
	WithKit bool
}

// RetireHostsRequest replaces any earlier retirement of its hosts.
type RetireHostsRequest struct {
	Change
	Retirement
}
