package shard

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/meshvault/meshvault/internal/format/pack"
)

// A volume is a run of records, each a whole number of pages:
//
//	+------------+-----------------+---------+-----------+---------+
//	| header, 64 | CRC-32C × pages | padding | the shard | padding |
//	+------------+-----------------+---------+-----------+---------+
//
//	header: "MVREC" | version u8 | data shards u8 | index u8 | name 28 |
//	        pack size u32 | trailer offset u32 | metadata offset u32 |
//	        shard size u32 | zeros 8 | CRC-32C u32
//
// Numbers are little endian. The header's CRC also covers the volume's ID and the
// record's offset, and a page's starts from the shard's name and the page's
// number. So bytes that land in the wrong place fail too.
const (
	magic      = "MVREC\x01"
	headerSize = 64
	sumSize    = 4
	// A shard above alignedFrom starts on a page, so that a bad sector spoils one
	// of its pages and not two. A smaller one follows its sums at once.
	alignedFrom = 64 << 10
	// maxShard bounds what a header may claim.
	maxShard = 64 << 20
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// zeros pads records.
var zeros [PageSize]byte

type header struct {
	name  Name
	label Label
	// metadata is Handling.Metadata, or else the trailer's offset.
	metadata uint32
	size     uint32
}

func pages(size int64) int64 { return (size + PageSize - 1) / PageSize }

func roundUp(size int64) int64 { return pages(size) * PageSize }

// dataOffset returns where in its record a shard of the given size starts.
func dataOffset(size uint32) int64 {
	head := headerSize + sumSize*pages(int64(size))
	if size > alignedFrom {
		return roundUp(head)
	}
	return head
}

// FileSize returns the bytes that a shard of the given size takes on a disk.
func FileSize(size uint32) int64 { return roundUp(dataOffset(size) + int64(size)) }

// place is where a record starts.
type place struct {
	_      struct{} `cbor:",toarray"`
	Volume uint64
	Offset int64
}

func headerSum(buf []byte, at place) uint32 {
	where := binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(nil, at.Volume), uint64(at.Offset))
	return crc32.Update(crc32.Checksum(buf[:headerSize-sumSize], castagnoli), castagnoli, where)
}

// encode writes the header of a record that is to lie at the given place.
func (h header) encode(buf []byte, at place) {
	out := append(append(buf[:0], magic...), byte(h.label.Code.Data), byte(h.label.Index))
	out = h.name.appendTo(out)
	for _, number := range []uint32{h.label.Code.Size, h.label.Trailer, h.metadata, h.size, 0, 0} {
		out = binary.LittleEndian.AppendUint32(out, number)
	}
	binary.LittleEndian.PutUint32(buf[len(out):], headerSum(buf, at))
}

// decodeHeader reports whether buf, which was read at the given place, starts a record.
func decodeHeader(buf []byte, at place) (header, bool) {
	number := func(offset int) uint32 { return binary.LittleEndian.Uint32(buf[offset:]) }
	if len(buf) < headerSize || string(buf[:len(magic)]) != magic || number(headerSize-sumSize) != headerSum(buf, at) {
		return header{}, false
	}
	h := header{
		name: nameAt(buf[8:]), metadata: number(44), size: number(48),
		label: Label{Code: pack.Code{Size: number(36), Data: int(buf[6])}, Trailer: number(40), Index: int(buf[7])},
	}
	return h, h.size <= maxShard
}

// metadataPart returns the range of the shard that holds its pack's metadata. It may be empty.
func (h header) metadataPart() pack.Range {
	start := int64(h.label.Index) * int64(h.size)
	if h.label.Code.Data == 1 {
		start = 0 // Each shard is a copy.
	}
	from, to := max(int64(h.metadata)-start, 0), min(int64(h.label.Code.Size)-start, int64(h.size))
	if from >= to {
		return pack.Range{}
	}
	return pack.Range{Offset: uint32(from), Length: uint32(to - from)}
}

func page(data []byte, number int) []byte {
	return data[number*PageSize : min(len(data), (number+1)*PageSize)]
}

func (n Name) pageSum(number int, page []byte) uint32 {
	return crc32.Update(binary.LittleEndian.Uint32(n.Pack[4:])^n.Nonce+uint32(number), castagnoli, page)
}

// sumPages writes the sums of data's pages.
func (n Name) sumPages(sums, data []byte) {
	for i := range int(pages(int64(len(data)))) {
		binary.LittleEndian.PutUint32(sums[i*sumSize:], n.pageSum(i, page(data, i)))
	}
}

// rottenPages returns the pages of data that don't match their sums.
func (n Name) rottenPages(sums, data []byte) []uint32 { return n.rottenPagesFrom(0, sums, data) }

// rottenPagesFrom is rottenPages for data that starts at a page of its shard. The sums are the whole shard's.
func (n Name) rottenPagesFrom(first int, sums, data []byte) (rotten []uint32) {
	for i := first; i < first+int(pages(int64(len(data)))); i++ {
		if n.pageSum(i, page(data, i-first)) != binary.LittleEndian.Uint32(sums[i*sumSize:]) {
			rotten = append(rotten, uint32(i))
		}
	}
	return rotten
}

// record is bytes on their way into a volume.
type record struct {
	header
	// parts lie back to back, and fill whole pages. The header is written into the first.
	parts [][]byte
	cold  bool
	// replaces is the record that this one is a copy of, if any.
	replaces *place
	// cacheOnly says that it is only a copy for the cache. So is an excerpt, which is
	// the range part of the shard, with no header.
	cacheOnly bool
	part      *pack.Range
}

// newRecord frames a shard, without copying it. The caller fills in the sums.
func newRecord(h header, data []byte) (r *record, sums []byte) {
	head := make([]byte, dataOffset(h.size))
	return &record{header: h, parts: padded(head, data)}, head[headerSize:]
}

func padded(parts ...[]byte) [][]byte {
	size := lengthOf(parts)
	return append(parts, zeros[:roundUp(size)-size])
}

func lengthOf(parts [][]byte) (size int64) {
	for _, part := range parts {
		size += int64(len(part))
	}
	return size
}
