// Package packtable is the replicated record of a site's packs: which exist,
// and on which nodes their shards lie. A pack is stored if and only if it is in
// the table. The rules here do no I/O.
//
// Shard files are written before the table names them, and a writer may pause
// for any time in between. So each node has a fence, a log position, and the
// table refuses a shard that was stamped before it. A file that is stamped
// before the fence and not named is therefore garbage for good, whatever the
// clocks say. A shard that the table stops naming raises the fence past itself.
package packtable

import (
	"encoding/binary"
	"iter"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/shard"
)

// Keys are "p", the version of this layout, a kind and big-endian numbers.
const (
	prefix = "p1"

	kindSummary   = 's' // → Summary
	kindPack      = 'p' // number → Pack, and then its Dependencies if it has any
	kindDependent = 'l' // number, number of a pack that depends on it
	kindID        = 'i' // pack ID → number
	kindGroup     = 'g' // shape → Group
	kindMember    = 'm' // shape, number
	kindCondemned = 'c' // number
	kindVerdict   = 'v' // number → Verdict
	kindLoss      = 'o' // → the position before which verdicts are void
	kindDamage    = 'd' // number → Damage
	kindMiss      = 'r' // root of a tree → Damage, with only its position
	kindUser      = 'u' // number, Host
	kindUsed      = 'h' // Host, number
	kindSorted    = 'b' // → the first key of kindUser that kindUsed may lack, or nothing if it lacks none
	kindUntracked = 'w' // → the last Number whose users are not known
	kindRetraced  = 't' // present if no pack with unknown users has been lost since Retrace; → the last survey's name
	kindRemains   = 'k' // pack ID → Pack
	kindShield    = 'e' // snapshot → the last Number that may hold its chunks. Format 5
	kindExtended  = 'n' // → the Number up to which all shields have been extended. Format 5
	kindBadShards = 'y' // → badShards. Format 6
	kindAccepted  = 'a'
	kindFence     = 'f' // node → position
	kindGarbage   = 'x' // node, position, pack ID, nonce → shard.Name
)

func key(kind byte, numbers ...uint64) []byte {
	k := append(append(make([]byte, 0, 48), prefix...), kind)
	for _, n := range numbers {
		k = binary.BigEndian.AppendUint64(k, n)
	}
	return k
}

func lastNumber(key []byte) uint64 { return binary.BigEndian.Uint64(key[len(key)-8:]) }

// Number counts packs in the order in which they were added, from 1.
type Number = uint64

// Shard says where one shard of a pack is. The zero Shard is one that is nowhere.
type Shard struct {
	_     struct{} `cbor:",toarray"`
	Node  uint64
	Stamp consensus.Position
	Nonce uint32
	// Bad says that the file was found gone or rotten. It stays named until it is
	// replaced, since its good pages may yet be needed.
	Bad bool
}

// Pack is a row of the table.
type Pack struct {
	_       struct{} `cbor:",toarray"`
	Number  Number
	ID      pack.ID
	Size    uint32
	Trailer uint32 // the trailer's offset
	Chunks  uint32
	// Shards has an element for each shard of the code, on distinct nodes.
	Shards []Shard
	// Layout changes whenever Shards gains or loses a file. ID and contents never change.
	Layout uint32
	// Added and Condemned are log positions. Condemned is zero for most packs.
	Added, Condemned consensus.Position
	// Dependencies is set if and only if the pack holds patches. It ascends, and never changes.
	Dependencies []Dependency `cbor:"-"`
	// Third says that the last of Shards is a third parity shard.
	Third bool
}

// Code returns how the pack is cut into shards.
func (p *Pack) Code() pack.Code {
	return pack.Code{Size: p.Size, Data: len(p.Shards) - pack.Width(0, p.Third)}
}

// Name returns the name of the file of shard i.
func (p *Pack) Name(i int) shard.Name {
	return shard.Name{Pack: p.ID, Stamp: p.Shards[i].Stamp, Nonce: p.Shards[i].Nonce}
}

// Find returns the index of the shard whose file is n, or -1.
func (p *Pack) Find(n shard.Name) int {
	for i, s := range p.Shards {
		if s.Node != 0 && p.Name(i) == n {
			return i
		}
	}
	return -1
}

// Stored returns the bytes that the pack takes on all disks together.
func (p *Pack) Stored() (bytes uint64) {
	for _, s := range p.Shards {
		if s.Node != 0 {
			bytes += uint64(shard.FileSize(p.Code().ShardSize()))
		}
	}
	return bytes
}

// Summary holds the table's totals, so that no question about it needs a scan.
type Summary struct {
	_ struct{} `cbor:",toarray"`
	// Last is the highest Number ever given.
	Last Number
	// Bytes is the packs' size before coding. Chunks counts duplicates.
	Packs, Bytes, Chunks uint64
	// DroppedChunks only grows. It tells the index how much of it is dead.
	DroppedChunks uint64
	// Unaudited counts the records of damage and of misses.
	Unaudited uint64
	// Disturbed is the last position at which a pack was condemned, declared
	// damaged, or found to have a bad shard, or at which a read missed a chunk.
	Disturbed consensus.Position
	// Regrouped is the last position at which a Group appeared or emptied.
	Regrouped consensus.Position
}

// Summarize returns the table's totals.
func Summarize(r kv.Reader) Summary {
	s, _ := kv.Load[Summary](r, key(kindSummary))
	return s
}

// Get returns pack n, or nil if it is not in the table.
func Get(r kv.Reader, n Number) *Pack {
	if row, ok := r.Get(key(kindPack, n)); ok {
		return decodeRow(row)
	}
	return nil
}

// ByID returns the pack with the given ID, or nil.
func ByID(r kv.Reader, id pack.ID) *Pack {
	if n, ok := kv.Load[Number](r, append(key(kindID), id[:]...)); ok {
		return Get(r, n)
	}
	return nil
}

// After yields the packs numbered above n, in order.
func After(r kv.Reader, n Number) iter.Seq[*Pack] {
	return func(yield func(*Pack) bool) {
		for _, value := range r.Scan(key(kindPack, n+1), kv.PrefixEnd(key(kindPack))) {
			if !yield(decodeRow(value)) {
				return
			}
		}
	}
}

// NumbersDown yields the numbers of the packs from last down to first.
func NumbersDown(r kv.Reader, first, last Number) iter.Seq[Number] {
	return func(yield func(Number) bool) {
		for k := range r.ScanBack(key(kindPack, first), key(kindPack, last+1)) {
			if !yield(lastNumber(k)) {
				return
			}
		}
	}
}

// Down yields the packs from last down to first.
func Down(r kv.Reader, first, last Number) iter.Seq[*Pack] {
	return func(yield func(*Pack) bool) {
		for _, value := range r.ScanBack(key(kindPack, first), key(kindPack, last+1)) {
			if !yield(decodeRow(value)) {
				return
			}
		}
	}
}

// Condemned yields the condemned packs numbered above n, in order.
func Condemned(r kv.Reader, n Number) iter.Seq[*Pack] {
	return func(yield func(*Pack) bool) {
		for k := range r.Scan(key(kindCondemned, n+1), kv.PrefixEnd(key(kindCondemned))) {
			if !yield(Get(r, lastNumber(k))) {
				return
			}
		}
	}
}

// InBucket yields the packs whose shards belong in one bucket of a shard.Store.
func InBucket(r kv.Reader, bucket int) iter.Seq[*Pack] {
	const span = 256 / shard.Buckets
	return func(yield func(*Pack) bool) {
		lo, hi := append(key(kindID), byte(bucket*span)), kv.PrefixEnd(append(key(kindID), byte(bucket*span+span-1)))
		for _, value := range r.Scan(lo, hi) {
			if !yield(Get(r, kv.Decode[Number](value))) {
				return
			}
		}
	}
}

// Page returns the first limit packs of a sequence.
func Page(packs iter.Seq[*Pack], limit int) (page []*Pack) {
	for p := range packs {
		page = append(page, p)
		if len(page) >= limit {
			break
		}
	}
	return page
}

// FenceOf returns a node's fence.
func FenceOf(r kv.Reader, node uint64) consensus.Position {
	fence, _ := kv.Load[consensus.Position](r, key(kindFence, node))
	return fence
}

// Names reports whether the table names the file n.
func Names(r kv.Reader, n shard.Name) bool {
	p, _, _ := Naming(r, n)
	return p != nil
}

// Garbage yields the files that a node has yet to delete, oldest first, with
// the position at which the table stopped naming each. It starts at the position from.
func Garbage(r kv.Reader, node uint64, from consensus.Position) iter.Seq2[consensus.Position, shard.Name] {
	return func(yield func(consensus.Position, shard.Name) bool) {
		list := key(kindGarbage, node)
		for k, value := range r.Scan(key(kindGarbage, node, from), kv.PrefixEnd(list)) {
			if !yield(binary.BigEndian.Uint64(k[len(list):]), kv.Decode[shard.Name](value)) {
				return
			}
		}
	}
}

// Littered returns the nodes that have garbage.
func Littered(r kv.Reader) (nodes []uint64) {
	list := key(kindGarbage)
	for from, more := list, true; more; {
		more = false
		for k := range r.Scan(from, kv.PrefixEnd(list)) {
			node := binary.BigEndian.Uint64(k[len(list):])
			nodes, from, more = append(nodes, node), kv.PrefixEnd(key(kindGarbage, node)), true
			break
		}
	}
	return nodes
}

// Sweeping is the bulk work of Swept, whose items are shards. A lost node leaves millions.
var Sweeping = &consensus.Bulk{Least: 32, Most: 1024}

// OldestGarbage returns enough of a node's Garbage, or all if there is less, and the position at which that ends.
func OldestGarbage(r kv.Reader, node uint64, from consensus.Position, enough int) (names []shard.Name, upTo consensus.Position) {
	for at, n := range Garbage(r, node, from) {
		if len(names) >= enough && at != upTo {
			break
		}
		names, upTo = append(names, n), at
	}
	return names, upTo
}
