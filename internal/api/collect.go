package api

import (
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
)

// The calls that reclaim a site's space and verify it. Each returns when its work is done.
var (
	Collect = rpc.Method[rpc.Empty, Collection]{
		Path: "/v1/gc", Allow: rpc.Admins, MaxBytes: smallMessage,
		Effect: rpc.ChangesSite, ServedBy: rpc.RetiredSites, Audit: rpc.RequestEntry, Rescues: true,
	}
	Check = rpc.Method[CheckRequest, CheckResponse]{
		Path: "/v1/check", Allow: rpc.Admins, MaxBytes: smallMessage,
		Effect: rpc.Adds, ServedBy: rpc.RetiredSites, Audit: rpc.RequestEntry,
	}
)

// Collection is the outcome of one collection at one site.
type Collection struct {
	Time    time.Time `json:"time"`
	Seconds float64   `json:"duration_s"`
	// FreedBytes is the garbage and the duplicates that left the disks, coding included.
	FreedBytes uint64 `json:"freed_bytes"`
	// DeferredBytes is what no snapshot refers to, but a running backup, restore
	// or transfer may yet use. A later collection frees it, unasked.
	DeferredBytes uint64 `json:"deferred_bytes"`
	// CopiedBytes is the live data that was moved to new packs, before coding.
	CopiedBytes uint64 `json:"copied_bytes"`
	// WaitingFor names the sites in HeldBack, and those that have a manifest in Blocked.
	WaitingFor []string `json:"waiting_for"`
	HeldBack   []Held   `json:"held_back,omitempty"`
	// Blocked are the first few snapshots whose manifests could not be fetched.
	// While there is one, nothing is freed, since any chunk may belong to it.
	Blocked []record.ID `json:"blocked_by,omitempty"`
	// Problem says why the collection did not finish, and what to do.
	Problem string `json:"problem,omitempty"`
}

// Held is a Holdback, measured.
type Held struct {
	Holdback
	// UniqueBytes is about what a collection will free, parity included, once the site has released them.
	UniqueBytes uint64 `json:"unique_bytes"`
}

// CheckRequest asks whether every listed snapshot is whole.
type CheckRequest struct {
	// ReadData has every shard scrubbed, and every chunk read and hashed.
	ReadData bool `json:"read_data"`
}

// CheckResponse is what a check covered and found.
type CheckResponse struct {
	Snapshots int `json:"snapshots"`
	// ReadBytes counts manifests, and with ReadData the chunks.
	ReadBytes uint64 `json:"read_bytes"`
	// BadShards were found gone or rotten. Parity usually repairs them.
	BadShards uint64 `json:"bad_shards"`
	// SkippedNodes were down, so their shards were not scrubbed.
	SkippedNodes []string `json:"skipped_nodes,omitempty"`
	// LostInTrash counts the expired snapshots that were already known to be beyond repair. They are not among the Damage.
	LostInTrash int `json:"lost_in_trash,omitempty"`
	Damage
}

// Damage is the snapshots that have lost data at a site. They are not listed
// there until another site, or another backup, has supplied it.
type Damage struct {
	DamagedSnapshots int `json:"damaged_snapshots"`
	// Damaged are the first few of them.
	Damaged []Damaged `json:"damaged,omitempty"`
}

// Damaged is one such snapshot. One without an ID is a bucket that can't be sealed, and its Files are versions of objects.
type Damaged struct {
	Brief
	// Files are the first few paths that lack data. A folder stands for entries
	// that can't be named. A path that is not UTF-8 is quoted as in Go.
	Files     []string `json:"files"`
	MoreFiles bool     `json:"more_files,omitempty"`
	// Sites are those that still list it.
	Sites   []string `json:"sites"`
	InTrash bool     `json:"in_trash,omitempty"`
}
