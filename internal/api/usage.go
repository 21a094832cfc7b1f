package api

import (
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
)

// The calls that show and limit what hosts add.
var (
	Usage = rpc.Method[UsageRequest, []HostUsage]{
		Path: "/v1/usage", Allow: rpc.Operators, MaxBytes: smallMessage, Reserve: 32 << 20,
		Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry, Scoped: true,
	}
	SetQuota = rpc.Method[Quota, rpc.Empty]{
		Path: "/v1/quota/set", Allow: rpc.MeshAdmins, MaxBytes: smallMessage,
		Effect: rpc.ChangesMesh, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
	}
	RemoveQuota = rpc.Method[QuotaName, rpc.Empty]{
		Path: "/v1/quota/remove", Allow: rpc.MeshAdmins, MaxBytes: smallMessage,
		Effect: rpc.ChangesMesh, ServedBy: rpc.Members, Audit: rpc.RequestEntry,
	}
	ListQuotas = rpc.Method[rpc.Empty, []Quota]{
		Path: "/v1/quota/list", Allow: rpc.Operators, MaxBytes: smallMessage,
		Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry,
	}
)

// Night is the span over which a host's backups count together. It is short of
// a day, so that a backup which starts early doesn't meet the one before.
const Night = 20 * time.Hour

// UsageRequest asks what hosts add.
type UsageRequest struct {
	// Hosts is a pattern, or empty for all.
	Hosts string
}

// HostUsage is what one host costs. Bytes are after deduplication and compression, and before parity.
type HostUsage struct {
	Host string `json:"host"`
	// AddedBytes is what its last night's backups added. That includes
	// UnsavedBytes, which backups that have not finished brought to the site that answers.
	AddedBytes   uint64 `json:"added_bytes"`
	UnsavedBytes uint64 `json:"unsaved_bytes"`
	// UsualBytes is the mean of the nights of the week before.
	UsualBytes uint64 `json:"usual_bytes"`
	// WANBytes is about what it takes to bring AddedBytes to all other sites, as deltas where that pays.
	WANBytes uint64 `json:"wan_bytes"`
	// WouldFreeBytes is about the most that forgetting all its snapshots would free at each site.
	WouldFreeBytes uint64 `json:"would_free_bytes,omitempty"`
	// Grown means that a backup of the last night added far more than any of those before it.
	Grown bool `json:"grown"`
	// Quota is the name of the one that applies, if any.
	Quota      string `json:"quota,omitempty"`
	QuotaBytes uint64 `json:"quota_bytes,omitempty"`
}

// Quota limits what each of some hosts may add in a Night. Of several that
// match a host, the one with the most specific pattern counts, and then the lowest.
type Quota struct {
	Change
	Name string `json:"name"`
	// Hosts are patterns, as in a shell.
	Hosts        []string `json:"hosts"`
	NightlyBytes uint64   `json:"nightly_bytes"`
}

// QuotaName names a quota.
type QuotaName struct {
	Change
	Name string
}
