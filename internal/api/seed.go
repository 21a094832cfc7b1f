package api

import "github.com/meshvault/meshvault/internal/rpc"

// SeedKey gives an administrator the key with which data travels between sites on disks.
var SeedKey = rpc.Method[SeedKeyRequest, SeedKeyResponse]{Path: "/v1/seed/key", Allow: rpc.Admins, MaxBytes: smallMessage}

// BeginSeeding says that disks are about to be taken in. They may hold the last copy of
// a snapshot, so the site then keeps the parts of those that are lost until they are forgotten.
var BeginSeeding = rpc.Method[rpc.Empty, rpc.Empty]{Path: "/v1/seed/begin", Allow: rpc.Admins, MaxBytes: smallMessage}

// SeedKeyRequest asks for the key of a set of disks. Every site of the mesh gives the same.
type SeedKeyRequest struct {
	Seed string
	// For is the site that the disks are meant for. It must be a member.
	For string
}

// SeedKeyResponse has the key.
type SeedKeyResponse struct {
	Key [32]byte
}
