// Package pack defines the immutable, encrypted container in which a site keeps
// blocks, and the erasure code that spreads one over nodes.
//
// A pack is a run of frames. The last one is the trailer, which names every
// chunk, so an index can be made again from packs alone:
//
//	+---------+---------+-----+---------+
//	| block 0 | block 1 | ... | trailer |
//	+---------+---------+-----+---------+
//
// Each frame is sealed by itself, so a reader fetches only the blocks it wants:
//
//	+--------------------------+------------------------+----------+
//	| masked header, 8 bytes   | AES-256-GCM ciphertext | tag      |
//	| length u32, kind u32     | length bytes           | 16 bytes |
//	+--------------------------+------------------------+----------+
//
// The key belongs to the pack and the nonce is the frame's offset, so a frame
// opens nowhere else. The mask hides lengths from whoever holds the disk, and
// lets Salvage find frames again after a hole.
package pack

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"iter"

	"lukechampine.com/blake3"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/manifest"
)

const (
	headerSize = 8
	// overhead is what sealing adds to a frame's contents.
	overhead = headerSize + 16

	// Frame kinds. The last byte is the format version.
	kindBlock   = 'B'<<24 | 'L'<<16 | 'K'<<8 | 1
	kindTrailer = 'T'<<24 | 'R'<<16 | 'L'<<8 | 1
)

// ErrCorrupt is wrapped by every error about bytes that are not what was sealed.
var ErrCorrupt = errors.New("corrupt pack")

// ID names a pack. It is random, so no two packs share a key, even after a site
// has been rolled back.
type ID [16]byte

// NewID returns an ID that has never been used.
func NewID() (id ID) {
	rand.Read(id[:])
	return id
}

// String returns the ID in hex.
func (id ID) String() string { return hex.EncodeToString(id[:]) }

// Range is a run of bytes in a pack or a shard.
type Range struct {
	_              struct{} `cbor:",toarray"`
	Offset, Length uint32
}

// End returns the offset just past the range.
func (r Range) End() uint32 { return r.Offset + r.Length }

// Cipher seals and opens the frames of one pack.
type Cipher struct {
	masks cipher.Block
	aead  cipher.AEAD
}

// NewCipher derives the key of pack id from the mesh's secret.
func NewCipher(secret [32]byte, id ID) *Cipher {
	var key [32]byte
	blake3.DeriveKey(key[:], "meshvault pack key 1", append(secret[:], id[:]...))
	// Neither call fails with a key of this size.
	masks, _ := aes.NewCipher(key[:])
	aead, _ := cipher.NewGCM(masks)
	return &Cipher{masks: masks, aead: aead}
}

// scratch is room for one AES block, which callers reuse across frames.
type scratch [aes.BlockSize]byte

// mask returns what hides the header at offset. Its input starts with ones and
// a nonce starts with zeros, so GCM never encrypts the same block.
func (c *Cipher) mask(s *scratch, offset int) uint64 {
	binary.BigEndian.PutUint64(s[:8], ^uint64(0))
	binary.BigEndian.PutUint64(s[8:], uint64(offset))
	c.masks.Encrypt(s[:], s[:])
	return binary.BigEndian.Uint64(s[:])
}

func nonce(s *scratch, offset int) []byte {
	binary.BigEndian.PutUint32(s[:4], 0)
	binary.BigEndian.PutUint64(s[4:], uint64(offset))
	return s[:12]
}

func (c *Cipher) appendFrame(s *scratch, buf []byte, kind uint32, contents []byte) ([]byte, Range) {
	offset := len(buf)
	buf = binary.BigEndian.AppendUint64(buf, (uint64(len(contents))<<32|uint64(kind))^c.mask(s, offset))
	buf = c.aead.Seal(buf, nonce(s, offset), contents, buf[offset:])
	return buf, Range{Offset: uint32(offset), Length: uint32(len(buf) - offset)}
}

// header returns the whole length of the frame that buf, found at
// offset, starts with, or false if no frame starts there.
func (c *Cipher) header(s *scratch, buf []byte, offset int) (length int, ok bool) {
	return c.unmask(s, buf, offset, len(buf))
}

// unmask is header for a frame of which only the head is at hand, and which may be as long as most.
func (c *Cipher) unmask(s *scratch, head []byte, offset, most int) (length int, ok bool) {
	if most < overhead {
		return 0, false
	}
	h := binary.BigEndian.Uint64(head) ^ c.mask(s, offset)
	kind, length := uint32(h), int(h>>32)+overhead
	return length, (kind == kindBlock || kind == kindTrailer) && length <= most
}

// open decrypts frame into dst's memory.
func (c *Cipher) open(s *scratch, dst, frame []byte, offset int) ([]byte, error) {
	contents, err := c.aead.Open(dst, nonce(s, offset), frame[headerSize:], frame[:headerSize])
	if err != nil {
		return nil, fmt.Errorf("%w: the frame at %d fails authentication", ErrCorrupt, offset)
	}
	return contents, nil
}

// Open returns the contents of the frame found at offset: an encoded block, or
// a trailer for ParseTrailer. It decrypts in place, so frame is spent.
func (c *Cipher) Open(frame []byte, offset uint32) ([]byte, error) {
	if len(frame) < overhead {
		return nil, fmt.Errorf("%w: the frame at %d is cut short", ErrCorrupt, offset)
	}
	return c.open(new(scratch), frame[headerSize:headerSize], frame, int(offset))
}

// Block is what a pack needs of a block or a patch, which is not its chunks' plain bytes.
type Block struct {
	Encoded []byte
	// Entries has each chunk's name and size.
	Entries []Entry
	// Manifest says that it begins with a manifest node.
	Manifest bool
}

// Describe returns b as a pack needs it.
func Describe(b block.Block) Block {
	entries := make([]Entry, len(b.Chunks))
	for i, c := range b.Chunks {
		entries[i] = Entry{Name: c.Name, Place: Place{Ordinal: uint32(i), Size: uint32(len(c.Data))}}
	}
	return Block{Encoded: b.Encoded, Entries: entries, Manifest: len(b.Chunks) > 0 && manifest.LooksLikeNode(b.Chunks[0].Data)}
}

// DescribeAll is Describe for each block.
func DescribeAll(blocks []block.Block) []Block {
	described := make([]Block, len(blocks))
	for i, b := range blocks {
		described[i] = Describe(b)
	}
	return described
}

// Sealed is a finished pack.
type Sealed struct {
	Bytes   []byte
	Trailer Range
	// Metadata is the offset from which there are only manifest nodes and the trailer.
	Metadata uint32
	Entries  []Entry
}

// maxSealed is the most that a block adds to a pack.
func maxSealed(encoded []byte, chunks int) int {
	return overhead + len(encoded) + maxTrailerBlock + chunks*maxTrailerChunk
}

// MaxSealedSize returns a size that the pack of blocks will not exceed.
func MaxSealedSize(blocks ...block.Block) int {
	size := overhead
	for _, b := range blocks {
		size += maxSealed(b.Encoded, len(b.Chunks))
	}
	return size
}

// SealedSize is MaxSealedSize for blocks that have been described.
func SealedSize(blocks []Block) int {
	size := overhead
	for _, b := range blocks {
		size += maxSealed(b.Encoded, len(b.Entries))
	}
	return size
}

// Seal builds a pack in buf's memory, if that is large enough. A Cipher must
// seal only once, and the pack must be smaller than 4 GiB.
func (c *Cipher) Seal(buf []byte, blocks []Block) Sealed {
	var s scratch
	count := 0
	for _, b := range blocks {
		count += len(b.Entries)
	}
	p := Sealed{Bytes: buf[:0], Entries: make([]Entry, 0, count)}
	trailer := make([]byte, 0, len(blocks)*maxTrailerBlock+count*maxTrailerChunk)
	for _, b := range blocks {
		var frame Range
		p.Bytes, frame = c.appendFrame(&s, p.Bytes, kindBlock, b.Encoded)
		for _, e := range b.Entries {
			e.Frame = frame
			p.Entries = append(p.Entries, e)
		}
		trailer = appendTrailerBlock(trailer, frame, b.Entries)
		if !b.Manifest {
			p.Metadata = frame.End()
		}
	}
	p.Bytes, p.Trailer = c.appendFrame(&s, p.Bytes, kindTrailer, trailer)
	return p
}

// next opens the frame at offset in buf, if one starts there, into room's
// memory. It returns the frame's length, or zero.
func (c *Cipher) next(s *scratch, room, buf []byte, offset int) (contents []byte, length int) {
	length, ok := c.header(s, buf[offset:], offset)
	if !ok {
		return nil, 0
	}
	contents, err := c.open(s, room[:0], buf[offset:offset+length], offset)
	if err != nil {
		return nil, 0
	}
	return contents, length
}

// Intact reports whether buf is whole frames from end to end. It changes nothing.
func (c *Cipher) Intact(buf []byte) bool {
	var s scratch
	var room []byte
	for offset := 0; offset < len(buf); {
		contents, length := c.next(&s, room, buf, offset)
		if length == 0 {
			return false
		}
		room, offset = contents, offset+length
	}
	return true
}

// Salvage yields the contents of every frame but the trailer that survives in a
// pack with holes of any size and content. It needs no trailer, and changes nothing.
// Each byte of a hole costs an AES block, so it is no way to read a pack.
func (c *Cipher) Salvage(buf []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for _, contents := range c.Frames(buf) {
			if !yield(contents) {
				return
			}
		}
	}
}

// Frames is Salvage, with the place of each frame.
func (c *Cipher) Frames(buf []byte) iter.Seq2[Range, []byte] {
	return func(yield func(Range, []byte) bool) {
		var s scratch
		for offset := 0; offset < len(buf); {
			contents, length := c.next(&s, nil, buf, offset)
			frame := Range{Offset: uint32(offset), Length: uint32(length)}
			// The last frame is the trailer.
			offset += max(length, 1)
			if length > 0 && offset < len(buf) && !yield(frame, contents) {
				return
			}
		}
	}
}
