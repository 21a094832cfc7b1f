package api

import (
	"time"

	"github.com/meshvault/meshvault/internal/rpc"
)

// Nights asks every site how far its night has got.
var Nights = rpc.Method[rpc.Empty, []SiteNight]{
	Path: "/v1/report/nights", Allow: rpc.Operators, MaxBytes: smallMessage,
	Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry, Scoped: true,
}

// Progress is what a site has fetched in the last twelve hours, or since it last lacked nothing if that
// is longer ago, and what it still lacks. A new leader starts afresh. Bytes are those on the wire.
type Progress struct {
	// Since is when the first of it began to come, and Ended when the last had come. Each is zero until then.
	Since        time.Time `json:"since,omitzero"`
	Ended        time.Time `json:"ended,omitzero"`
	ArrivedBytes int64     `json:"arrived_bytes"`
	// LeftBytes is an estimate if Sized, and otherwise only the least that is likely.
	LeftBytes int64 `json:"left_bytes"`
	Sized     bool  `json:"sized"`
	// History is oldest first, and ends with the present or with Ended.
	History []NightPoint `json:"-" cbor:"history"`
}

// NightPoint is a Progress at one time.
type NightPoint struct {
	// Age is how long before the answer that was, so that sites' clocks need not agree.
	Age           time.Duration
	Arrived, Left int64
}

// SiteNight is one site's progress.
type SiteNight struct {
	Site string
	// Replication is nil if the site did not say.
	Replication *Replication
	// Full means that the site takes no copies. Unread means that it may not know of all snapshots yet.
	Full, Unread bool
	// Away are the sites that it is out of contact with.
	Away []string
}
