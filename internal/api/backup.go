package api

import (
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/trust"
)

// Limits of one call.
const (
	// MaxUploadBytes bounds the plain bytes of an upload.
	MaxUploadBytes = 16 << 20
	// MaxNames bounds the chunks of an upload or a read.
	MaxNames = 16384
	// MaxLike bounds the delta bases named for one chunk.
	MaxLike = 4
	// MaxEdits bounds UploadRequest.Edits.
	MaxEdits = 512
	// MaxEditLength bounds each of them.
	MaxEditLength = 64 << 20
	// MaxMissing bounds CommitResponse.Missing.
	MaxMissing = 4096
	// MaxInlineNames bounds the names in CommitRequest.Receipts.
	MaxInlineNames = 1 << 18
)

// The calls of a backup, in the order in which a host makes them.
var (
	Begin = rpc.Method[BeginRequest, BeginResponse]{
		Path: "/v1/backup/begin", Allow: writers, MaxBytes: smallMessage + 1<<20,
		Effect: rpc.Adds, ServedBy: rpc.Members, Audit: rpc.NoEntry,
	}
	Upload = rpc.Method[UploadRequest, UploadResponse]{
		Path: "/v1/backup/upload", Allow: writers, MaxBytes: MaxUploadBytes + 4<<20, Reserve: 8 << 20, Work: rpc.Transfer, Borrows: true,
		Effect: rpc.Adds, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry, AdmitsAlone: true,
	}
	Commit = rpc.Method[CommitRequest, CommitResponse]{
		Path: "/v1/backup/commit", Allow: writers, MaxBytes: 32 << 20,
		Effect: rpc.ChangesBackups, ServedBy: rpc.RetiredSites, Audit: rpc.DescribedEntry,
	}
	Await = rpc.Method[AwaitRequest, AwaitResponse]{
		Path: "/v1/backup/await", Allow: listers, MaxBytes: smallMessage,
		Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.NoEntry,
	}
)

// The calls that keep a pin alive and give it up.
var (
	Renew = rpc.Method[RenewRequest, RenewResponse]{
		Path: "/v1/pin/renew", Allow: readers, MaxBytes: smallMessage,
		Effect: rpc.Adds, ServedBy: rpc.OldMachines, Audit: rpc.NoEntry, Scoped: true,
	}
	End = rpc.Method[EndRequest, rpc.Empty]{
		Path: "/v1/pin/end", Allow: readers, MaxBytes: smallMessage,
		Effect: rpc.Adds, ServedBy: rpc.OldMachines, Audit: rpc.NoEntry, Scoped: true,
	}
)

// BeginRequest opens a backup.
type BeginRequest struct {
	Host, Dataset string
	// Key is random. It names the backup's pin and makes its commit idempotent.
	Key record.Key
	// Prefer is the snapshot that the host's cache describes, or zero. The site
	// makes it the base if it is a listed snapshot of this dataset.
	Prefer record.ID
	// LastOrder is the Order of the host's last snapshot, of any dataset and at any site, or zero.
	LastOrder uint64
	// Unconfirmed says that some site may have saved a later one, from a commit whose answer the host has missed.
	Unconfirmed bool
	// Job is as in the commit. Without Prefer, the base is its newest snapshot.
	Job record.Job
	// Machine is as in the commit. A snapshot of its clone is a base only if it has none of its own.
	Machine record.Machine `cbor:"Machine?,omitzero"`
	// OnePass says that the host can't read its source again, so it would rather
	// send everything than build on a base that may be damaged.
	OnePass bool
	// Afresh says that the commit will have no receipts from an earlier try.
	Afresh bool
	// Time is that of the commit, so that a refusal comes before the work.
	Time time.Time
	// Elapsed is how long the job has run, in a command before it or in earlier tries. Its files may be that old.
	Elapsed time.Duration
	// Version is that of the host's program.
	Version string `cbor:"Version?,omitzero"`
	// FenceRules and FenceNames are as in a FenceRequest.
	FenceRules record.Vector `cbor:"FenceRules?,omitzero"`
	FenceNames []string      `cbor:"FenceNames?,omitzero"`
	// Shunned are the nodes that the host knows to be revoked.
	Shunned []trust.Fingerprint `cbor:",omitzero"`
}

// BeginResponse tells a host what to build on and where to send.
type BeginResponse struct {
	// Seen is the site's position among its changes, for the commit.
	Seen uint64 `cbor:",omitzero"`
	// Base is listed at this site and pinned under the key. It is nil if the
	// site lists no snapshot of the dataset, or offers none for OnePass.
	Base *SnapshotInfo
	// Parents are the dataset's heads at this site.
	Parents []record.ID
	// Nodes are the addresses of the site's live nodes.
	Nodes []string
	// Sites are the members of the mesh.
	Sites []SiteNodes
	// Lease is how long the pin lasts unless it is renewed.
	Lease time.Duration
	// LastPack is the newest pack that the site had, for the commit.
	LastPack uint64
	// Began is the Order that the site would have given a snapshot as the job started, for the commit.
	Began uint64
	// Started is the site's time as the job started, for the commit.
	Started time.Time `cbor:",omitzero"`
	// TakesRaw says that chunks with a Like may come uncompressed. The site then stores them as patches.
	TakesRaw bool
	// Repairing says that the commit would wait for a long repair of the host's old data, so another site may be quicker.
	Repairing bool `cbor:",omitzero"`
	// OtherJobs are the dataset's other recent jobs. The commit says which of them it has outlived.
	OtherJobs []JobSources `cbor:",omitzero"`
	// Stamps are the dataset's latest, from which the host makes the commit's.
	Stamps record.KnownStamps `cbor:",omitzero"`
	// Fence is as in a FenceResponse.
	Fence *Fence `cbor:",omitzero"`
	// Notices are those of the revoked nodes that the request's Shunned lacks.
	Notices []trust.Notice `cbor:",omitzero"`
}

// JobSources is a job with all of its sources, even if its records are too short for them. It has none if the site can't tell them.
type JobSources struct {
	Job     record.Job
	Sources [][]byte
}

// RenewRequest extends the pin Key, opening it if it is not open.
type RenewRequest struct {
	Key record.Key
	// Snapshot is kept from collection while the pin lasts. It may be zero.
	Snapshot record.ID
	// Served says that a guest may be running on a disk of Snapshot.
	Served bool `cbor:"Served?,omitzero"`
}

// RenewResponse says how long the pin now lasts.
type RenewResponse struct {
	Lease time.Duration
	// Nodes are the addresses of the site's live nodes.
	Nodes []string
	// Sites are the members of the mesh.
	Sites []SiteNodes
}

// EndRequest gives up the pin Key.
type EndRequest struct {
	Key record.Key
}

// UploadRequest stores chunks. Its bulk part is encoded blocks that hold
// exactly Names, in order; anything else is refused as Invalid.
type UploadRequest struct {
	Host string
	Key  record.Key
	// Base is the snapshot that holds the chunks in Like, or zero.
	Base  record.ID
	Names []chunk.Name
	// Like is empty, or has for each of Names the old chunks that it resembles.
	// They are hints for deltas between sites and for patches of the chunks that come uncompressed.
	Like [][]chunk.Name
	// Edits says where in Base the Like are of the chunks that come uncompressed or as patches. See BeginResponse.TakesRaw.
	Edits []Stretch
	// Sources is the hash of the backup's paths, by which a first backup may be seen to resemble another host's.
	Sources chunk.Name
	// Patched is empty, or has for each of Names zero or its size. In the latter case the blocks hold
	// in its place a patch against its Like (see Signatures), which must be chunks of Base.
	Patched []int
	// Compressed has the indexes in Names of the chunks of files that sites can open (see package archive).
	Compressed []int
	// Local marks chunks that no snapshot will refer to (spilled receipts), and
	// that other sites therefore don't need.
	Local bool
	rpc.Bulk
}

// Stretch is a part of a file in a snapshot.
type Stretch struct {
	Path           []byte
	Offset, Length uint64
}

// UploadResponse is sent once the chunks are durable.
type UploadResponse struct {
	// MAC completes the Receipt for the request's Names.
	MAC [32]byte
}

// Receipt proves, for good and at every site, that a host has had the bytes of
// Names. It doesn't prove that any site still stores them.
type Receipt struct {
	Names []chunk.Name
	MAC   [32]byte
}

// EncodeReceipt returns the stored form of r. The forms of several receipts,
// back to back, make a chunk for CommitRequest.Spilled.
func EncodeReceipt(r Receipt) ([]byte, error) { return cbor.Marshal(r) }

// DecodeReceipts reads receipts that were encoded back to back.
func DecodeReceipts(data []byte) ([]Receipt, error) {
	var receipts []Receipt
	for len(data) > 0 {
		var r Receipt
		rest, err := cbor.UnmarshalFirst(data, &r)
		if err != nil {
			return nil, fmt.Errorf("decoding a receipt: %w", err)
		}
		receipts = append(receipts, r)
		data = rest
	}
	return receipts, nil
}

// CommitRequest makes a snapshot of the tree at Root, which may refer only to
// chunks that are somewhere in Base or in a receipt. Success ends the pin, and
// a repeat with the same Key returns the same snapshot.
type CommitRequest struct {
	Host, Dataset string
	Key           record.Key
	// Base is the snapshot that Begin named, or zero.
	Base    record.ID
	Parents []record.ID
	Root    chunk.Name
	// Paths are those of record.Abridge, and Job that of them all. Zero means that Paths are all.
	Paths [][]byte
	Job   record.Job
	Tags  []string
	// Time, unless zero, is the true date of imported history. Only an administrator may give one.
	Time time.Time

	Files, Bytes, Omitted, Changed uint64
	// These become the snapshot's.
	Dropped, Unread uint64 `cbor:",omitempty"`
	Busy            bool   `cbor:",omitempty"`
	Recipe          uint64 `cbor:"Recipe?,omitempty"`
	// LastPack is that of Begin, or zero. Later packs have had no time to rot, and are not read back.
	LastPack uint64
	// Began is that of Begin, from a host that marks mount points in its manifests, or zero.
	Began uint64
	// Started is that of Begin, or zero.
	Started time.Time `cbor:"Started?,omitzero"`
	// Seen is that of Begin. Without it the node has to ask whether the host still waits, which takes a round trip.
	Seen uint64 `cbor:"Seen?,omitzero"`
	// Private becomes the snapshot's.
	Private bool `cbor:",omitempty"`
	// Config and Patterns, unless empty, become its record.NoteConfig and record.NotePatterns.
	Config   string `cbor:"Config?,omitzero"`
	Patterns string `cbor:"Patterns?,omitzero"`
	// Gaps, unless empty, becomes its record.NoteGaps.
	Gaps string `cbor:"Gaps?,omitzero"`
	// Machine is the computer that runs the backup, or zero. It, Stamp and Outlived become the snapshot's.
	Machine  record.Machine `cbor:"Machine?,omitzero"`
	Stamp    record.Stamp   `cbor:"Stamp?,omitzero"`
	Outlived []record.Job   `cbor:"Outlived?,omitzero"`
	// Intact and Depleted become its record.NoteIntact and record.NoteDepleted.
	Intact   []record.Job `cbor:"Intact?,omitzero"`
	Depleted []record.Job `cbor:"Depleted?,omitzero"`
	// Annotations become the snapshot's. A host may set only those of disks.
	Annotations map[string]string `cbor:",omitempty"`

	// Receipts hold at most MaxInlineNames names in all.
	Receipts []Receipt
	// Spilled names uploaded chunks that hold further receipts (see
	// DecodeReceipts), so that a commit stays small whatever the backup's size.
	// One that the site lacks is reported as Missing.
	Spilled []chunk.Name
}

// CommitResponse has a Snapshot, or says why there is none yet.
type CommitResponse struct {
	Snapshot *SnapshotInfo
	// Missing are up to MaxMissing chunks that the host must send (again).
	Missing []chunk.Name
	// BaseGone means that the site no longer lists Base, so the host must begin again.
	BaseGone bool
}

// AwaitRequest waits, for up to AwaitPoll, until enough sites list a snapshot.
type AwaitRequest struct {
	ID record.ID
	// Sites is how many, or 0 for all. More than there are is Invalid.
	Sites int
	// Doubted are the sites that were on record as listing the snapshot when its commit was confirmed. The commit may have
	// been a repeat of one at a site that has since been destroyed. So each counts only once it has answered afresh.
	Doubted []string `cbor:"Doubted?,omitzero"`
}

// AwaitPoll is the longest that a site holds an Await before it answers.
const AwaitPoll = 10 * time.Second

// AwaitResponse names the sites that list the snapshot so far.
type AwaitResponse struct {
	Sites []string
	Done  bool
}
