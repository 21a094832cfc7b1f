package api

import (
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
)

// The calls that find snapshots and read them.
var (
	Snapshots = rpc.Method[SnapshotsRequest, SnapshotsResponse]{
		Path: "/v1/snapshots/list", Allow: listers, MaxBytes: smallMessage,
		Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry, Scoped: true,
	}
	Resolve = rpc.Method[ResolveRequest, ResolveResponse]{
		Path: "/v1/snapshots/resolve", Allow: listers, MaxBytes: smallMessage,
		Effect: rpc.Reads, ServedBy: rpc.OldMachines, Audit: rpc.NoEntry, Scoped: true,
	}
	Read = rpc.Method[ReadRequest, ReadResponse]{
		Path: "/v1/snapshots/read", Allow: readers, MaxBytes: 1 << 20, Reserve: 16 << 20, Work: rpc.Transfer,
		Effect: rpc.Reads, ServedBy: rpc.OldMachines, Audit: rpc.ReadEntry, Scoped: true,
	}
)

// SnapshotInfo is a snapshot as one site sees it.
type SnapshotInfo struct {
	ID record.ID
	// Snapshot is the record whose hash is ID.
	Snapshot record.Snapshot
	// Verdict is the detector's. It may be pending.
	Verdict record.Verdict
	// Sites are those known to list it.
	Sites []string
	// Head means that no listed snapshot descends from it, and Sibling that it
	// was made apart from another head.
	Head, Sibling bool
	Held          bool
	// HeldFor has the reasons of its holds. That of a hold without one is "".
	HeldFor []string `cbor:",omitzero"`
	// Cloned is record.Cloned of its dataset. Only FindLatest and ListJobs tell it.
	Cloned bool `cbor:",omitzero"`
	// LockedUntil is the date of its lock, while that is in force at the site.
	LockedUntil time.Time `cbor:",omitzero"`
	// Only is its host's fence, if that has one with any site.
	Only []string `cbor:",omitzero"`
	// Elsewhere means that the site lacks it, and by the placement rules will not fetch it.
	Elsewhere bool `cbor:",omitzero"`
	// Leaving means that the site is about to drop its copy. A new reader prefers a keeper, since its pin would hold that up.
	Leaving bool `cbor:",omitzero"`
	// Undecided means that it may or may not have the Paths of the request that it answers.
	Undecided bool `cbor:",omitzero"`
}

// SnapshotsRequest asks for a page of the snapshots that the site can restore.
type SnapshotsRequest struct {
	// Host and Dataset narrow the list unless they are empty.
	Host, Dataset string
	// After is empty, or the Next of the page before.
	After []byte
	// Complete has a site that is rebuilding refuse, which saves the caller a call to Completeness.
	Complete bool
	// Buckets includes the seals and restore points of buckets, as naming their dataset does.
	Buckets bool `cbor:",omitzero"`
	// Paths lets the site leave out what lacks one of these sources.
	Paths []string `cbor:"Paths?,omitzero"`
	// KeptBy, unless it is empty, leaves out the hosts that this site does not keep. A release that ignores it has no placement rules.
	KeptBy string `cbor:"KeptBy?,omitzero"`
	// Anywhere includes those that only other sites list, in a mesh that has had a placement rule.
	Anywhere bool `cbor:"Anywhere?,omitzero"`
	// Coming includes those in any mesh.
	Coming bool `cbor:"Coming?,omitzero"`
	// NameComing makes OthersAmong count in any mesh.
	NameComing bool `cbor:"NameComing?,omitzero"`
	// OthersAmong, unless nil, asks for the Others of the datasets that it covers, on the first page.
	OthersAmong *LatestRequest `cbor:"OthersAmong?,omitzero"`
}

// Others says what a site's list leaves out, in a mesh that has had a placement rule.
type Others struct {
	// Sites list snapshots that this one does not.
	Sites []string
	// Stay means that this site will not fetch all of those.
	Stay bool
}

// SnapshotsResponse is one page. Next is empty on the last.
type SnapshotsResponse struct {
	Snapshots []SnapshotInfo
	Next      []byte
	Others    Others `cbor:",omitzero"`
	// Sites are the members of the mesh, in one that has had a placement rule.
	Sites []SiteNodes `cbor:",omitzero"`
	// Unsettled, on the last page, says that the site's disks take no writes. Its newest snapshots may then be only in its data folders.
	Unsettled bool `cbor:",omitzero"`
}

// ResolveRequest finds a snapshot that the site lists by its ID.
type ResolveRequest struct {
	// Spec is an ID, or a unique prefix of one.
	Spec string
	// Host and Dataset narrow the choice unless they are empty.
	Host, Dataset string
}

// ResolveResponse is the snapshot.
type ResolveResponse struct {
	Snapshot SnapshotInfo
}

// ReadRequest asks for up to MaxNames chunks of a snapshot. Callers keep the
// total near 8 MiB.
type ReadRequest struct {
	Snapshot record.ID
	Names    []chunk.Name
	// Near says that the reader is on the site's LAN, so nothing need be compressed just for it.
	Near bool
	// Place, if it is set, is where the chunks are. The site follows it from the manifest's root, and need not search.
	// A chunk that is elsewhere looks absent, and a manifest node comes with those that follow it on the way.
	Place *Place `cbor:"Place?,omitzero"`
}

// Place is the bytes of a file from one offset up to another, and the manifest nodes that lead to them.
type Place struct {
	Path     []byte
	From, To uint64
}

const (
	// MaxPlacePath is the length of a Place's longest path.
	MaxPlacePath = 64 << 10
	// MaxPlaceExtents is how many chunks and holes it may have.
	MaxPlaceExtents = 1 << 18
)

// ReadResponse has as its bulk part encoded blocks with those of the chunks that
// exist, in any order. The reader hashes them and matches them by name.
type ReadResponse struct {
	rpc.Bulk
}
