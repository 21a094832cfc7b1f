package api

import (
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
)

// The calls with which operators steer replication.
var (
	// Hurry moves a snapshot to the front of what the site fetches.
	Hurry = rpc.Method[HurryRequest, HurryResponse]{
		Path: "/v1/replication/hurry", Allow: rpc.Admins | rpc.Restorers, MaxBytes: smallMessage,
		Effect: rpc.Adds, ServedBy: rpc.RetiredSites, Audit: rpc.RequestEntry, Scoped: true,
	}
	// Recheck has the site look again at what it lacks, after chunks have come some other way than over its links.
	Recheck = rpc.Method[rpc.Empty, rpc.Empty]{
		Path: "/v1/replication/recheck", Allow: rpc.Admins, MaxBytes: smallMessage,
		Effect: rpc.ChangesSite, ServedBy: rpc.RetiredSites, Audit: rpc.RequestEntry,
	}
	SetLimit = rpc.Method[Limit, rpc.Empty]{
		Path: "/v1/replication/limit", Allow: rpc.Admins, MaxBytes: smallMessage,
		Effect: rpc.ChangesSite, ServedBy: rpc.RetiredSites, Audit: rpc.RequestEntry,
	}
	ListLimits = rpc.Method[rpc.Empty, []Limit]{
		Path: "/v1/replication/limits", Allow: rpc.Operators, MaxBytes: smallMessage,
		Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry,
	}
)

// HurryRequest names a snapshot by its ID or a unique prefix of it.
type HurryRequest struct{ Spec string }

// HurryResponse gives the snapshot's full ID.
type HurryResponse struct {
	ID record.ID `json:"id"`
	// Listed says that the site had the snapshot already.
	Listed bool `json:"listed"`
}

// Limit caps the traffic of a site, or of the link between two, in each direction.
type Limit struct {
	Change
	Site string `json:"site"`
	// Peer is the link's other end. If it is empty, the cap is on all of Site's links together.
	Peer string `json:"peer,omitempty"`
	// During is a span of the day such as 08:00-18:00 in the time zone Zone, or empty for always.
	During string `json:"during,omitempty"`
	Zone   string `json:"zone,omitempty"`
	// BitsPerSecond of zero removes the limit that has the same Site, Peer and During.
	BitsPerSecond int64 `json:"bits_per_second"`
}

// Replication describes what a site is fetching.
type Replication struct {
	// Fresh and Backlog count the snapshots that the site knows of and can't restore yet.
	Fresh   int `json:"fresh_snapshots"`
	Backlog int `json:"backlog_snapshots"`
	// Seals are those of them that carry writes to buckets. They are not told apart in a long backlog.
	Seals int `json:"bucket_seals" cbor:"bucket_seals,omitzero"`
	// WaitedSeconds is the longest that the leader has known of one of them.
	WaitedSeconds float64 `json:"waited_s"`
	// QueuedBytes is the expected size on the wire of what is known to be missing.
	// Snapshots whose plans have not been fetched yet are not in it. A site without room fetches none, and goes by what the backups added.
	QueuedBytes int64 `json:"queued_bytes"`
	// ETASeconds is the time until the site has all that it knows of, or zero unless that is known to within about a third.
	ETASeconds float64  `json:"eta_s"`
	Night      Progress `json:"night"`
	// Congestion is the TCP congestion control of the links. Warning says why that is a problem, if it is.
	Congestion string        `json:"congestion_control"`
	Warning    string        `json:"warning,omitempty"`
	Links      []InboundLink `json:"links"`
}

// InboundLink describes the traffic from one other site.
type InboundLink struct {
	Site      string        `json:"site"`
	Reachable bool          `json:"reachable"`
	RoundTrip time.Duration `json:"round_trip_ns"`
	// Rate is what arrived in the last seconds, Capacity what the link has
	// shown that it can carry, and Limit the cap in force, all in bytes a second.
	Rate     int64 `json:"rate"`
	Capacity int64 `json:"capacity"`
	Limit    int64 `json:"limit,omitempty"`
	// ReceivedBytes counts from when the site's leader took office.
	ReceivedBytes int64 `json:"received_bytes"`
	// BacklogBytes is the part of QueuedBytes that this peer can serve.
	BacklogBytes int64 `json:"backlog_bytes"`
}
