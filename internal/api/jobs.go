package api

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
)

// ListJobs asks a site what the hosts back up, whether or not it has the snapshots itself.
var ListJobs = rpc.Method[JobsRequest, JobsResponse]{
	Path: "/v1/snapshots/jobs", Allow: listers, MaxBytes: smallMessage,
	Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry, Scoped: true,
}

// JobsRequest asks for a page of the jobs that have a snapshot like those of Among.
type JobsRequest struct {
	Among LatestRequest
	// Now is the caller's time. A site's own may be what has misdated a snapshot.
	Now time.Time
	// After is zero, or the Next of the page before.
	After [2]string
}

// JobsResponse is one page. Next is zero on the last.
type JobsResponse struct {
	// Jobs has the newest snapshot of each: see record.JobsAt.
	Jobs []SnapshotInfo
	// Replaced and Idle are as in record.Jobs.
	Replaced, Idle []SnapshotInfo `cbor:",omitempty"`
	// Undecided are left out of all those, since the site can't tell whether they have the request's Paths.
	// It has the newest of each job and set of sources.
	Undecided []SnapshotInfo `cbor:",omitempty"`
	// Rebuilding says that the site may not yet know of all that it had.
	Rebuilding bool `cbor:",omitzero"`
	Next       [2]string
	// Sites are the members of the mesh.
	Sites []SiteNodes `cbor:",omitempty"`
}

// SharesSources reports whether a source of one snapshot is, or lies in, a source of the other.
func SharesSources(a, b *record.Snapshot) bool {
	return slices.ContainsFunc(a.Paths, func(path []byte) bool { return Overlaps(b, string(path)) })
}
