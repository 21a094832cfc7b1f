// Package statefile writes and reads the copies of a site's replicated state that nodes keep beside their shards.
//
// A file has all the rows at one position of the site's log, its base, and then the changes since. Each
// write ends with a [Stamp]. A reader puts a state together from the sound frames of all the files that it has.
// docs/formats/state.md has the bytes.
package statefile

import (
	"bytes"
	"cmp"
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"errors"
	"io"

	"github.com/fxamacker/cbor/v2"
	"github.com/klauspost/compress/snappy"
	"lukechampine.com/blake3"

	"github.com/meshvault/meshvault/internal/format/cursor"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// +-------+---------+--------+------------------------+-------+
// | magic | file ID | length | sealed, compressed CBOR | zeros |
// |   8   |   16    |   4    |         length          |       |
// +-------+---------+--------+------------------------+-------+
const (
	magic      = "MVSTATE\x01"
	headerSize = len(magic) + len(fileID{}) + 4
	// Each frame starts a page, so that a torn write damages no earlier one.
	pageSize = 4096
	// A frame ends with the row that takes it past frameRows bytes. No row comes near maxFrame.
	frameRows, maxFrame = 1 << 20, 256 << 20

	suffix, draftSuffix = ".state", ".new"
)

// ErrDamaged says that a frame does not open.
var ErrDamaged = errors.New("a frame is damaged, or is of another mesh")

// Row is a key of the state with its value, or else the key's deletion.
type Row struct {
	_          struct{} `cbor:",toarray"`
	Key, Value []byte
	Deleted    bool
}

// Size returns about how many bytes of memory the row takes.
func (r Row) Size() int { return len(r.Key) + len(r.Value) + 64 }

// Stamp names one state of a site.
type Stamp struct {
	Site string `cbor:"1,keyasint"`
	// Lineage is the site's life, and Term and Index name the last entry of its log that the state reflects.
	Lineage uint64 `cbor:"2,keyasint"`
	Term    uint64 `cbor:"3,keyasint"`
	Index   uint64 `cbor:"4,keyasint"`
	// Installation is the one from which the writer had its folder.
	Installation int64 `cbor:"5,keyasint"`
	// Written is the writer's clock, in Unix nanoseconds.
	Written int64 `cbor:"6,keyasint"`
}

// Position names one entry of a lineage's log.
type Position struct {
	_           struct{} `cbor:",toarray"`
	Term, Index uint64
}

// Position returns that of the state's last entry.
func (s Stamp) Position() Position { return Position{Term: s.Term, Index: s.Index} }

// Compare orders states from old to new. Two lineages are ordered by Written, which
// a node keeps above that of the earlier lineages on its disks.
func (s Stamp) Compare(other Stamp) int {
	if s.Lineage != other.Lineage {
		return cmp.Or(cmp.Compare(s.Written, other.Written), cmp.Compare(s.Lineage, other.Lineage))
	}
	return cmp.Or(cmp.Compare(s.Term, other.Term), cmp.Compare(s.Index, other.Index))
}

// frame is some rows. Those of the base ascend, from frame to frame too.
type frame struct {
	Rows  []Row  `cbor:"1,keyasint,omitempty"`
	Base  bool   `cbor:"2,keyasint,omitempty"`
	Stamp *Stamp `cbor:"3,keyasint,omitempty"`
	// From and EndsBase let a reader use a frame whose neighbours are damaged. From is the state of the
	// base in each of its frames, and in the first frame of a write the state that the write follows.
	From     *Position `cbor:"4,keyasint,omitzero" format:"5"`
	EndsBase bool      `cbor:"5,keyasint,omitzero" format:"5"`
}

type fileID [16]byte

// sealer seals and opens the frames of one file.
type sealer struct {
	id   fileID
	aead cipher.AEAD
}

func newSealer(secret [32]byte, id fileID) sealer {
	var key [32]byte
	blake3.DeriveKey(key[:], "meshvault state key 1", append(secret[:], id[:]...))
	block, _ := aes.NewCipher(key[:]) // Neither call fails with a key of this size.
	aead, _ := cipher.NewGCM(block)
	return sealer{id, aead}
}

func nonceAt(offset int64) []byte {
	return binary.BigEndian.AppendUint64(make([]byte, 4, 12), uint64(offset))
}

func roundUp(n int64) int64 { return (n + pageSize - 1) / pageSize * pageSize }

func (f frame) compress() []byte { return snappy.Encode(nil, kv.Encode(f)) }

// baseFrame makes the frames of a base, one after another. It encodes each row as it comes, since a large site has 75 million.
type baseFrame struct {
	// These are as in a frame.
	Rows     cbor.RawMessage `cbor:"1,keyasint,omitzero"`
	Base     bool            `cbor:"2,keyasint"`
	From     *Position       `cbor:"4,keyasint,omitzero"`
	EndsBase bool            `cbor:"5,keyasint,omitzero"`

	rows        cursor.Writer
	count, size int
}

func (f *baseFrame) add(r Row) {
	f.rows, f.count, f.size = f.rows.Fields(3).Bytes(r.Key).Bytes(r.Value).Bool(r.Deleted), f.count+1, f.size+r.Size()
}

// compress returns the frame of the rows since the last call.
func (f *baseFrame) compress() []byte {
	if f.Base, f.Rows = true, append(cbor.RawMessage(cursor.Writer(f.Rows[:0]).Fields(f.count)), f.rows...); f.count == 0 {
		f.Rows = nil
	}
	f.rows, f.count, f.size = f.rows[:0], 0, 0
	return snappy.Encode(nil, kv.Encode(f))
}

// seal returns the pages that hold a compressed frame at an offset.
func (s sealer) seal(plain []byte, offset int64) []byte {
	length := len(plain) + s.aead.Overhead()
	pages := make([]byte, roundUp(int64(headerSize+length)))
	header := binary.BigEndian.AppendUint32(append(append(pages[:0], magic...), s.id[:]...), uint32(length))
	s.aead.Seal(header, nonceAt(offset), plain, nil)
	return pages
}

func readHeader(from io.ReaderAt, offset int64) (id fileID, length int, err error) {
	header := make([]byte, headerSize)
	if _, err := from.ReadAt(header, offset); err != nil {
		return id, 0, err
	}
	rest, ok := bytes.CutPrefix(header, []byte(magic))
	if length = int(binary.BigEndian.Uint32(header[headerSize-4:])); !ok || length > maxFrame {
		return id, 0, ErrDamaged
	}
	return fileID(rest), length, nil
}

// open reads the frame at an offset, and returns where the next begins.
func (s sealer) open(from io.ReaderAt, offset int64) (f frame, next int64, err error) {
	_, length, err := readHeader(from, offset)
	if err != nil {
		return f, 0, err
	}
	data := make([]byte, length)
	if n, err := from.ReadAt(data, offset+int64(headerSize)); n < length {
		return f, 0, cmp.Or(err, io.ErrUnexpectedEOF)
	}
	if data, err = s.aead.Open(data[:0], nonceAt(offset), data, nil); err != nil {
		return f, 0, ErrDamaged
	}
	if data, err = snappy.Decode(nil, data); err != nil {
		return f, 0, err
	}
	err = kv.Unmarshal(data, &f)
	return f, offset + roundUp(int64(headerSize+length)), err
}
