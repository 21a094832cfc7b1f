// Package record defines what sites tell each other: the description of a
// snapshot, whose hash is its ID, and the signed records that make up each
// site's hash-chained logs. docs/formats/record.md specifies the bytes.
package record

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

// ID names a snapshot. It is the hash of the bytes that its origin wrote,
// so it is the same at every site and in every release.
type ID [32]byte

// ParseID reads an ID from its 64 hexadecimal digits.
func ParseID(s string) (ID, error) {
	var id ID
	err := id.UnmarshalText([]byte(s))
	return id, err
}

// String returns the ID in hexadecimal.
func (id ID) String() string { return hex.EncodeToString(id[:]) }

// Short returns the first eight digits of the ID, for display.
func (id ID) Short() string { return hex.EncodeToString(id[:4]) }

// IsZero reports whether the ID names no snapshot.
func (id ID) IsZero() bool { return id == ID{} }

// Compare orders IDs by their bytes.
func (id ID) Compare(other ID) int { return bytes.Compare(id[:], other[:]) }

// MarshalText writes the ID in hexadecimal.
func (id ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText reads what MarshalText wrote.
func (id *ID) UnmarshalText(text []byte) error { return unhex(id[:], text, "snapshot ID") }

// Key identifies one run of a backup. A commit that is repeated with the same
// key finds the first result instead of making a second snapshot.
type Key [16]byte

// NewKey returns a random key.
func NewKey() Key {
	var k Key
	_, _ = rand.Read(k[:]) // documented never to fail
	return k
}

// String returns the key in hexadecimal.
func (k Key) String() string { return hex.EncodeToString(k[:]) }

// IsZero reports whether the key is unset.
func (k Key) IsZero() bool { return k == Key{} }

// MarshalText writes the key in hexadecimal.
func (k Key) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText reads what MarshalText wrote.
func (k *Key) UnmarshalText(text []byte) error { return unhex(k[:], text, "commit key") }

func unhex(dst, text []byte, what string) error {
	if len(text) != hex.EncodedLen(len(dst)) {
		return fmt.Errorf("a %s has %d hexadecimal digits, not %d", what, hex.EncodedLen(len(dst)), len(text))
	}
	if _, err := hex.Decode(dst, text); err != nil {
		return fmt.Errorf("bad %s: %w", what, err)
	}
	return nil
}

// Snapshot describes one backup of one dataset.
//
// One that was decoded keeps its bytes, which may have fields that this program doesn't know.
// Changing its fields changes neither those bytes nor its ID. See Reencode.
type Snapshot struct {
	Host    string `json:"host"`
	Dataset string `json:"dataset"`
	// Origin is the site that confirmed the commit.
	Origin string `json:"origin"`
	// Time is what a clock said, and may be wrong by years. It orders nothing.
	Time time.Time `json:"time"`
	// Order is a Lamport counter: one more than the highest that the origin
	// knew. It exceeds the Order of every ancestor, and decides "latest".
	Order uint64 `json:"order"`
	// Imported marks history that an operator brought in under its true Time. It
	// stands outside the dataset's ancestry: it has no parents and is never a head.
	// It is encoded as an Order of zero.
	Imported bool `json:"imported"`
	// Parents are the dataset's heads that the origin listed when the backup began.
	Parents []ID `json:"parents"`
	// Passed are the last of the later snapshots that the origin had in its trash. It does not build
	// on them, but is no sibling of one that is undeleted. It is empty before version 3.
	Passed []ID `json:"passed,omitempty"`
	// Root is the top node of the manifest tree, the directory "/".
	Root chunk.Name `json:"root"`
	Key  Key        `json:"key"`
	// Paths are the sources that the backup named, unless it is Abridged. File names are bytes.
	Paths [][]byte `json:"paths"`
	// MadeBy is zero before version 3. Job answers for every version.
	MadeBy Job      `json:"made_by"`
	Tags   []string `json:"tags"`
	Files  uint64   `json:"files"`
	Bytes  uint64   `json:"bytes"`
	// Omitted counts what could not be read. Above zero, the snapshot is partial.
	Omitted uint64 `json:"omitted"`
	// Changed counts the files that changed while they were read.
	Changed uint64 `json:"changed"`
	// Began is the Order that it would have had if it had been committed as the backup began. It is zero in imports and before version 3.
	Began uint64 `json:"began,omitzero"`
	// Private says that the folder which is stored as "/" was not open to all. The manifest has no entry for it.
	Private bool `json:"private,omitzero"`
	// ImportedAt is what the origin's clock said at the commit of an import. It is zero before version 4.
	ImportedAt time.Time `json:"imported_at,omitzero"`
	// Dropped counts the omitted items of which a snapshot just before this one has,
	// or may have, content that was not carried forward. It says nothing before version 4.
	Dropped uint64 `json:"dropped,omitzero"`
	// Unread is a hash of the omitted paths and of what was carried there, or zero. Where two snapshots
	// have the same, neither has more of those files than the other.
	Unread uint64 `json:"unread,omitzero"`
	// Busy says that folders were still changing as the backup ended, so that a file which kept moving may be missing.
	Busy bool `json:"busy,omitzero"`
	// Recipe is a hash of how the backup was told its sources, or zero. A host knows it even when it can't find out the Job.
	Recipe uint64 `json:"-"`
	// Machine is the computer that ran the backup, and Followed are the others that made its ancestors. See Cloned.
	Machine  Machine  `json:"-"`
	Followed Machines `json:"-"`
	// Stamp is that of the host's cache, or zero.
	Stamp Stamp `json:"-"`
	// Outlived are recent jobs of the dataset that differ from this one by deleted sources. See Outlives.
	Outlived []Job `json:"-"`
	// Kind says what the manifest holds. It is empty for files.
	Kind string `json:"kind,omitzero"`
	// LockedUntil is the end of the lock that it was committed with, or zero.
	LockedUntil time.Time `json:"locked_until,omitzero"`
	// Started is what the origin's clock said as the backup began, to the second. It is zero in imports, and from hosts of release 0.5.
	Started time.Time `json:"started,omitzero"`
	// Previous is the Time, to the second, of the job's last snapshot that the origin knew, even a forgotten one.
	// It is later if the dataset may have had one since that is freed. It is zero if the origin found none, and up to release 0.5.
	Previous time.Time `json:"-"`
	// Annotations are notes of the program that made it. See MaxAnnotations.
	Annotations map[string]string `json:"annotations,omitempty"`

	// encoded is what it was decoded from, or empty.
	encoded string
	// oldFlaws and oldFollows are the verdict that versions 1 to 3 have in themselves.
	oldFlaws   Flaws
	oldFollows int64
}

// IsOld reports whether s has version 1, 2 or 3.
func (s *Snapshot) IsOld() bool { return isOld(s.encoded) }

// KnowsMounts reports whether the manifest marks every folder at which a file system was mounted.
func (s *Snapshot) KnowsMounts() bool { return s.Began != 0 }

// RanPast reports whether an earlier snapshot was committed while the backup of s ran, so that either may have the newer files.
func (s *Snapshot) RanPast(earlier *Snapshot) bool {
	return s.Began != 0 && s.Began <= earlier.Order && earlier.Order < s.Order
}

// CameNextAfter reports whether s records that its job made no snapshot between an earlier one and s.
func (s *Snapshot) CameNextAfter(earlier *Snapshot) bool {
	return !s.Previous.IsZero() && s.Previous.Unix() == earlier.Time.Unix()
}

// Compare returns a positive number if s is later than other, which decides "latest".
// It goes by cause and effect, and by the date only beside imported history.
func (s *Snapshot) Compare(other *Snapshot) int {
	if s.Imported || other.Imported {
		return s.Time.Compare(other.Time)
	}
	return cmp.Compare(s.Order, other.Order)
}

// FarSmaller reports whether s has under half of good's files or bytes.
func (s *Snapshot) FarSmaller(good *Snapshot) bool {
	return s.Files < (good.Files+1)/2 || s.Bytes < (good.Bytes+1)/2
}
