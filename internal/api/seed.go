package api

import (
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
)

// SeedKey gives an administrator the key with which data travels between sites on disks.
var SeedKey = rpc.Method[SeedKeyRequest, SeedKeyResponse]{
	Path: "/v1/seed/key", Allow: rpc.Admins, MaxBytes: smallMessage,
	Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.RequestEntry, Rescues: true,
}

// NoteSeeding says how much of a set of disks has been taken in. They may hold the last copy
// of a snapshot, so until all have come, the site keeps the parts of those that are lost.
var NoteSeeding = rpc.Method[SeedSet, rpc.Empty]{
	Path: "/v1/seed/note", Allow: rpc.Admins, MaxBytes: smallMessage,
	Effect: rpc.ChangesSite, ServedBy: rpc.RetiredSites, Audit: rpc.RequestEntry,
}

// SeedTrash lists what of the trash another site must fetch again if it has lost its data.
var SeedTrash = rpc.Method[SeedTrashRequest, SnapshotsResponse]{
	Path: "/v1/seed/trash", Allow: rpc.Admins, MaxBytes: smallMessage,
	Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.RequestEntry, Rescues: true,
}

// SeedTrashRequest names that site. After is empty, or the Next of the page before.
type SeedTrashRequest struct {
	For   string
	After []byte
}

// SeedOmitted counts the snapshots that an export here can't write, since only third sites have them.
var SeedOmitted = rpc.Method[SeedOmittedRequest, Omitted]{
	Path: "/v1/seed/omitted", Allow: rpc.Admins, MaxBytes: smallMessage,
	Effect: rpc.Reads, ServedBy: rpc.RetiredSites, Audit: rpc.RequestEntry, Rescues: true,
}

// SeedOmittedRequest names the site that the export is for. All takes it to be empty.
type SeedOmittedRequest struct {
	For string
	All bool
	// Each asks for Omitted.Each.
	Each bool `cbor:"Each?,omitzero"`
}

// Omitted is what an export leaves out. Each of Sites has some of it.
type Omitted struct {
	Snapshots uint64            `json:"snapshots"`
	Sites     []string          `json:"sites"`
	Each      []OmittedSnapshot `json:"-" cbor:"Each,omitzero"`
}

// OmittedSnapshot is one of those, and the third sites that have it.
type OmittedSnapshot struct {
	ID    record.ID
	Sites []string
}

// SeedSet is the disks of one export.
type SeedSet struct {
	Name string
	// Disks is how many there are, or zero if their labels do not say. Taken has the numbers of some, each once.
	Disks int
	Taken []int
}

// Complete reports whether all the disks are known to be among Taken.
func (s SeedSet) Complete() bool { return s.Disks > 0 && len(s.Taken) >= s.Disks }

// SeedKeyRequest asks for the key of a set of disks. Every site of the mesh gives the same.
type SeedKeyRequest struct {
	Seed string
	// For is the site that the disks are meant for. It must be a member.
	For string
	// MadeFor is the For of disks that are about to be imported.
	MadeFor string `cbor:"MadeFor?,omitzero"`
}

// Purpose is what the key is derived with, from the mesh's secret. Archives rely on it for years.
func (r *SeedKeyRequest) Purpose() string { return "seed " + r.Seed }

// SeedKeyResponse has the key.
type SeedKeyResponse struct {
	Key [32]byte
}
