// Package journal is the part of a site's replicated state that holds its buckets.
//
// A bucket is its last seal, which is a tree in the chunk store, and the pages of writes that were confirmed since.
// The site's leader decides writes on a [View], and proposes their outcome as a [Draft]. So applying an entry
// reads no chunk and runs none of S3's rules.
//
// The invariants:
//
//   - An entry applies only to the revision of the bucket on which it was decided, and a request applies at most once.
//     A repeat gets the first answer.
//   - Every chunk that a page or a part names has passed the gate in the entry that added it, and is among the [Journal.Roots].
//   - One entry commits a seal and drops the pages that it includes.
//   - A bucket takes a tree that was not made from its own pages only while it has none.
package journal

import (
	"encoding/binary"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/trust"
)

// A bucket stands in a key as its owner and its name, each ended by a zero byte.
const (
	heads    = "bh" // bucket -> Head
	pages    = "bw" // bucket, number -> page
	uploads  = "bu" // bucket, manifest.KeyName -> bucket.Upload
	parts    = "bp" // bucket, upload, zero byte, number -> Part
	unsealed = "bd" // bucket -> nothing, if it has pages
	losses   = "bl" // bucket -> Loss
	rescues  = "br" // bucket -> Rescue.Searched
	arrivals = "ba" // bucket, log, number -> the running time by which the site had that write
	siteSize = "bs" // -> the bytes of all pages

	tickets     = "bt" // nonce -> its request's answer or nothing, for the last keptTickets
	ticketSlots = "bq" // slot -> a nonce in that ring
	ticketCount = "bc" // -> how many have been put in the ring
	answersKey  = "bn" // -> answered
)

func bucketKey(table string, id bucket.ID) []byte {
	return slices.Clip([]byte(table + id.Owner + "\x00" + id.Name + "\x00"))
}

func bucketOf(table string, key []byte) bucket.ID {
	fields := strings.SplitN(string(key[len(table):]), "\x00", 3)
	return bucket.ID{Owner: fields[0], Name: fields[1]}
}

func numbered(key []byte, n uint64) []byte { return binary.BigEndian.AppendUint64(key, n) }

// Journal is one node's handle on the site's buckets.
type Journal struct {
	rules
	group    *consensus.Group
	nodes    chunk.Source
	overlays overlays
	decrypt  decryption
}

// New returns the Journal of a node whose group knows Commands. It reads trees from nodes.
func New(group *consensus.Group, cat *catalog.Catalog, nodes chunk.Source, sealer trust.Sealer) *Journal {
	j := &Journal{rules: rules{cat}, group: group, nodes: nodes, decrypt: decryption{sealer}}
	j.overlays.buckets.Limit = maxWithDeletes + maxSiteSize
	return j
}

// rules are the changes to the replicated state.
type rules struct{ catalog *catalog.Catalog }

// Commands returns what the site's Raft group must know to apply.
func Commands(cat *catalog.Catalog) []consensus.AnyCommand {
	u := rules{cat}
	return []consensus.AnyCommand{u.write(), u.advance(), u.noteLoss(), u.noteRescue(), u.leave(), u.settle(), dropParts}
}
