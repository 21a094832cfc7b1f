package api

import (
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
)

// The calls for holds on all of some hosts' snapshots, present and future.
var (
	HoldHosts = rpc.Method[HostHold, Kept]{
		Path: "/v1/expiry/hold-hosts", Allow: rpc.Admins, MaxBytes: smallMessage,
		Effect: rpc.ChangesBackups, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
	}
	HostHolds = rpc.Method[rpc.Empty, []HostHold]{
		Path: "/v1/expiry/host-holds", Allow: rpc.Operators, MaxBytes: smallMessage,
		Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry,
	}
)

// MaxReason is the length in bytes of the longest reason for a hold.
const MaxReason = 500

// HostHold keeps every snapshot of the hosts that match a pattern. A pattern has one for each reason.
type HostHold struct {
	Change
	Hosts  string `json:"hosts"`
	Reason string `json:"reason"`
	// Remove asks for its end. Since is set by the site.
	Remove bool      `json:"remove,omitempty"`
	Since  time.Time `json:"since,omitzero"`
}
