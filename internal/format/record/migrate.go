package record

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// OldSnapshot has every field of versions 1 to 3, under the names that earlier releases gave them in a site's Raft log.
//
// No backup makes one any more. But a node that is upgraded before it has applied such a commit
// must sign the very bytes that the other nodes did, so the old layouts can still be written.
type OldSnapshot struct {
	Host     string     `cbor:"host"`
	Dataset  string     `cbor:"dataset"`
	Origin   string     `cbor:"origin"`
	Time     time.Time  `cbor:"time"`
	Order    uint64     `cbor:"order"`
	Imported bool       `cbor:"imported"`
	Parents  []ID       `cbor:"parents"`
	Passed   []ID       `cbor:"passed"`
	Root     chunk.Name `cbor:"root"`
	Key      Key        `cbor:"key"`
	Paths    [][]byte   `cbor:"paths"`
	MadeBy   Job        `cbor:"made_by"`
	Tags     []string   `cbor:"tags"`
	Files    uint64     `cbor:"files"`
	Bytes    uint64     `cbor:"bytes"`
	Omitted  uint64     `cbor:"omitted"`
	Changed  uint64     `cbor:"changed"`
	Began    uint64     `cbor:"began"`
	Private  bool       `cbor:"private"`

	// The rest is the state of those releases' search for ransomware. See docs/formats/record.md.
	Shrunken  bool      `cbor:"shrunken"`
	Rewritten bool      `cbor:"rewritten"`
	Turnover  uint64    `cbor:"turnover"`
	Unproven  bool      `cbor:"unproven"`
	Churn     uint16    `cbor:"churn"`
	Spoiling  uint32    `cbor:"spoiling"`
	Follows   int64     `cbor:"follows"`
	Renewal   Renewal   `cbor:"renewal"`
	Keeps     []OldKept `cbor:"spares"`
}

// Renewal is how a job replaces content that does not compress. Nothing in such content tells an edit from encryption.
type Renewal struct {
	// Unusual counts the backups since it began to replace more than is usual. Above zero, the snapshot takes the place of none from before.
	Unusual uint32 `json:"unusual"`
	// Usual is how much one backup replaces, and Excess how much the unusual ones have replaced beyond that in all.
	Usual  Volume `json:"usual"`
	Excess Volume `json:"excess"`
}

// Volume is some content. It counts files in thousandths, since it may be an average.
type Volume struct {
	MilliFiles uint64 `json:"milli_files"`
	Bytes      uint64 `json:"bytes"`
}

// OldKept names an earlier snapshot that may be the last to have some files intact.
type OldKept struct {
	_  struct{} `cbor:",toarray"`
	ID ID       `json:"id"`
	// Order and Seconds are those of that snapshot. They tell which came before it, even once it is gone.
	Order   uint64 `json:"order"`
	Seconds int64  `json:"seconds"`
	// Backups counts the backups since it, if the files went missing or were ruined while the job was suspect.
	// It is zero if they could not be read.
	Backups uint32 `json:"doubted"`
	// Returned means that they could not be read for a while, and came back ruined. Backups then counts from their return.
	Returned bool `json:"returned,omitempty"`
}

// Unread reports whether the files are among the omissions of a partial snapshot.
func (k OldKept) Unread() bool { return k.Backups == 0 }

// Covers reports whether other names the same snapshot as k, or one that is no later.
func (k OldKept) Covers(other OldKept) bool {
	if k.Order == 0 || other.Order == 0 { // Imports go by their dates.
		return other.Seconds <= k.Seconds
	}
	return other.Order <= k.Order
}

// Old decodes a snapshot of versions 1 to 3 again, with all its fields. It returns nil for any other.
func (s *Snapshot) Old() *OldSnapshot {
	if !s.IsOld() {
		return nil
	}
	return must(decodeOld([]byte(s.encoded)))
}

// oldVersions gives the version for each length that an old snapshot's array can have.
var oldVersions = map[int]uint8{17: 1, 19: 2, 25: 3, 30: 3, 31: 3, 32: 3, 33: 3}

const longestOld = 33

// In CBOR an array of up to 23 items starts with cborArray plus its length, and a longer one with cborLongArray and then its length.
const cborArray, cborLongArray, cborNull = 0x80, 0x98, 0xf6

// oldArray is an OldSnapshot and the items of its array that it has no field for.
type oldArray struct {
	OldSnapshot
	version uint8
	seconds int64
	nanos   uint32
}

// oldItems points to the items of the longest layout. Each other layout is its beginning.
type oldItems struct {
	_                                                       struct{} `cbor:",toarray"`
	Version                                                 *uint8
	Host, Dataset, Origin                                   *string
	Seconds                                                 *int64
	Nanos                                                   *uint32
	Order                                                   *uint64
	Parents                                                 *[]ID
	Root                                                    *chunk.Name
	Key                                                     *Key
	Paths                                                   *[][]byte
	Tags                                                    *[]string
	Files, Bytes, Omitted, Changed                          *uint64
	Shrunken, Rewritten                                     *bool
	Turnover                                                *uint64
	MadeBy                                                  *Job
	Unproven                                                *bool
	Churn                                                   *uint16
	Spoiling                                                *uint32
	Follows                                                 *int64
	Passed                                                  *[]ID
	Unusual                                                 *uint32
	UsualFiles, UsualBytes, ExcessFiles, ExcessBytes, Began *uint64
	Keeps                                                   *[]OldKept
	Private                                                 *bool
}

func (a *oldArray) items() *oldItems {
	r := &a.Renewal
	return &oldItems{
		struct{}{},
		&a.version, &a.Host, &a.Dataset, &a.Origin, &a.seconds, &a.nanos, &a.Order, &a.Parents, &a.Root, &a.Key, &a.Paths, &a.Tags,
		&a.Files, &a.Bytes, &a.Omitted, &a.Changed, &a.Shrunken, &a.Rewritten, &a.Turnover,
		&a.MadeBy, &a.Unproven, &a.Churn, &a.Spoiling, &a.Follows, &a.Passed,
		&r.Unusual, &r.Usual.MilliFiles, &r.Usual.Bytes, &r.Excess.MilliFiles, &r.Excess.Bytes, &a.Began, &a.Keeps, &a.Private,
	}
}

func (o *OldSnapshot) length() int {
	switch {
	case o.MadeBy == Job{} && o.Turnover == 0:
		return 17
	case o.MadeBy == Job{}:
		return 19
	case o.Private:
		return longestOld
	case len(o.Keeps) > 0:
		return 32
	case o.Began != 0:
		return 31
	case o.Renewal != Renewal{}:
		return 30
	}
	return 25
}

// Encode returns the bytes that earlier releases wrote. In those an Order of zero
// marks an import, so a backup that has no Order yet is given the lowest.
func (o *OldSnapshot) Encode() []byte {
	a := oldArray{*o, oldVersions[o.length()], o.Time.Unix(), uint32(o.Time.Nanosecond())}
	if a.Order = max(1, o.Order); o.Imported {
		a.Order, a.Parents = 0, nil
	}
	var items []cbor.RawMessage
	must(0, decoding.Unmarshal(encode(a.items()), &items))
	return encode(items[:o.length()])
}

func isOld[Bytes string | []byte](data Bytes) bool {
	return len(data) > 0 && data[0]&0xe0 == cborArray
}

// decodeOld pads the array with nulls to the longest layout, which is over twice as quick as decoding item by item.
func decodeOld(data []byte) (*OldSnapshot, error) {
	length, items := int(data[0]-cborArray), data[1:]
	if data[0] == cborLongArray && len(items) > 0 {
		length, items = int(items[0]), items[1:]
	}
	version, ok := oldVersions[length]
	if !ok {
		return nil, fmt.Errorf("no layout has %d items", length)
	}
	var a oldArray
	padded := slices.Concat([]byte{cborLongArray, longestOld}, items, bytes.Repeat([]byte{cborNull}, longestOld-length))
	if err := decoding.Unmarshal(padded, a.items()); err != nil {
		return nil, err
	}
	if a.version != version {
		return nil, fmt.Errorf("version %d has no layout of %d items", a.version, length)
	}
	a.Time, a.Imported = time.Unix(a.seconds, int64(a.nanos)).UTC(), a.Order == 0
	return &a.OldSnapshot, nil
}

func (o *OldSnapshot) snapshot(encoded []byte) Snapshot {
	var flaws Flaws
	if o.Shrunken {
		flaws |= Shrunken
	}
	if o.Rewritten {
		flaws |= Rewritten
	}
	return Snapshot{
		Host: o.Host, Dataset: o.Dataset, Origin: o.Origin, Time: o.Time, Order: o.Order, Imported: o.Imported,
		Parents: o.Parents, Passed: o.Passed, Root: o.Root, Key: o.Key, Paths: o.Paths, MadeBy: o.MadeBy, Tags: o.Tags,
		Files: o.Files, Bytes: o.Bytes, Omitted: o.Omitted, Changed: o.Changed, Began: o.Began, Private: o.Private, encoded: string(encoded),
		oldFlaws: flaws, oldFollows: o.Follows,
	}
}
