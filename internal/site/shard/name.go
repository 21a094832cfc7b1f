// Package shard keeps one node's shards, in append-only volumes on any number
// of disks. Each record describes itself, so the map from a shard's name to its
// place is derived data. With flash beside the disks, a shard is confirmed from
// flash and moves to a disk later, in a long run.
//
// These rules hold at every moment, so a power cut needs no other care:
//
//   - A record is synced before the map or a caller hears of it, also if an earlier process wrote it.
//   - No byte of a volume is written twice, and no process appends to a volume
//     that another began, or after a failed write.
//   - The map is on disk before the space that a moved record has left is freed.
package shard

import (
	"encoding/binary"
	"fmt"

	"github.com/meshvault/meshvault/internal/format/pack"
)

const (
	// PageSize is the unit in which shards are checked, and in which they rot.
	PageSize = 4096
	// Buckets is the number of ranges of pack IDs in which shards are listed.
	Buckets = 64

	nameSize = 28
)

// Name names one stored shard. Every attempt to store a shard takes a new name,
// so no write ever touches one that something may rely on.
type Name struct {
	_    struct{} `cbor:",toarray"`
	Pack pack.ID
	// Stamp is the writer's position in the site's log before it sent the shard.
	Stamp uint64
	Nonce uint32
}

// String returns the name as text.
func (n Name) String() string { return fmt.Sprintf("%s-%x-%08x", n.Pack, n.Stamp, n.Nonce) }

func (n Name) appendTo(buf []byte) []byte {
	buf = binary.LittleEndian.AppendUint64(append(buf, n.Pack[:]...), n.Stamp)
	return binary.LittleEndian.AppendUint32(buf, n.Nonce)
}

func nameAt(buf []byte) Name {
	return Name{Pack: pack.ID(buf), Stamp: binary.LittleEndian.Uint64(buf[16:]), Nonce: binary.LittleEndian.Uint32(buf[24:])}
}

// BucketOf returns the bucket of a pack's shards. Buckets divide the IDs in order.
func BucketOf(id pack.ID) int { return int(id[0]) * Buckets / 256 }

// Label describes a shard well enough to put its pack together from shards alone.
type Label struct {
	_       struct{} `cbor:",toarray"`
	Code    pack.Code
	Trailer uint32
	Index   int
}

// Handling says how a shard is to be stored. It steers where the shard is kept, and never how safely.
type Handling struct {
	// Metadata, unless it is zero, is the offset in the pack from which all is manifest
	// nodes or the trailer. Those bytes are the last to leave flash.
	Metadata uint32
	// Reserve lets it use the disks' reserve.
	Reserve bool
	// Frees lets it borrow from the reserve of the node's copy of the site's state, if the disks have no other room.
	// It is for what must be stored before deletes can free any.
	Frees bool `cbor:",omitempty"`
	// StandIn keeps it out of the last of the free room, which is for backups.
	StandIn bool
	// Cold keeps it out of the kernel's cache.
	Cold bool
	// Background says that it is upkeep, which goes straight to a disk.
	Background bool
	// Gather lets it wait for others, with which it shares a write and a turn at a spindle.
	Gather bool `cbor:",omitempty"`
}
