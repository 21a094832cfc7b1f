package record

import (
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"
)

// snapshotVersion is the latest version of snapshots that this program reads.
// It stays as it is, since hosts of every release read snapshots.
const snapshotVersion = 4

// MaxAnnotations bounds the annotations of a snapshot, and MaxAnnotationBytes their names and values together.
const (
	MaxAnnotations     = 64
	MaxAnnotationBytes = 4 << 10
)

// snapshotMap is a Snapshot as it is encoded. No key is ever given another meaning.
type snapshotMap struct {
	Version     uint64            `cbor:"0,keyasint"`
	Host        string            `cbor:"1,keyasint,omitempty"`
	Dataset     string            `cbor:"2,keyasint,omitempty"`
	Origin      string            `cbor:"3,keyasint,omitempty"`
	Seconds     int64             `cbor:"4,keyasint,omitempty"`
	Nanos       uint32            `cbor:"5,keyasint,omitempty"`
	Order       uint64            `cbor:"6,keyasint,omitempty"`
	Parents     []ID              `cbor:"7,keyasint,omitempty"`
	Root        [32]byte          `cbor:"8,keyasint,omitzero"`
	Key         Key               `cbor:"9,keyasint,omitzero"`
	Paths       [][]byte          `cbor:"10,keyasint,omitempty"`
	Tags        []string          `cbor:"11,keyasint,omitempty"`
	Files       uint64            `cbor:"12,keyasint,omitempty"`
	Bytes       uint64            `cbor:"13,keyasint,omitempty"`
	Omitted     uint64            `cbor:"14,keyasint,omitempty"`
	Changed     uint64            `cbor:"15,keyasint,omitempty"`
	MadeBy      Job               `cbor:"16,keyasint,omitzero"`
	Passed      []ID              `cbor:"17,keyasint,omitempty"`
	Began       uint64            `cbor:"18,keyasint,omitempty"`
	Private     bool              `cbor:"19,keyasint,omitempty"`
	Imported    bool              `cbor:"20,keyasint,omitempty"`
	ImportedAt  int64             `cbor:"21,keyasint,omitempty"`
	Dropped     uint64            `cbor:"22,keyasint,omitempty"`
	Kind        string            `cbor:"23,keyasint,omitempty"`
	LockedUntil int64             `cbor:"24,keyasint,omitempty"`
	Annotations map[string]string `cbor:"25,keyasint,omitempty"`
	Busy        bool              `cbor:"26,keyasint,omitempty"`
	Unread      uint64            `cbor:"27,keyasint,omitempty"`
	Recipe      uint64            `cbor:"28,keyasint,omitempty"`
	Machine     uint64            `cbor:"29,keyasint,omitzero" format:"6"`
	Followed    []byte            `cbor:"30,keyasint,omitzero" format:"6"`
	Outlived    []Job             `cbor:"31,keyasint,omitzero" format:"6"`
	Started     int64             `cbor:"32,keyasint,omitzero" format:"6"`
	Previous    int64             `cbor:"33,keyasint,omitzero" format:"6"`
	Stamp       Stamp             `cbor:"34,keyasint,omitzero" format:"7"`
}

// lastSnapshotKey is the highest key of snapshotMap.
const lastSnapshotKey = 34

// ID returns the hash of the snapshot's bytes.
func (s *Snapshot) ID() ID { return hash(snapshotDomain, s.Encode()) }

// Encode returns the bytes that s was decoded from, or encodes a snapshot that was made here.
func (s *Snapshot) Encode() []byte {
	if s.encoded == "" {
		return s.Reencode()
	}
	return []byte(s.encoded)
}

// Reencode encodes the fields as they are now, and any unknown ones that s was decoded with.
// A snapshot of an old version keeps that version, and takes only a new Origin and Order.
func (s *Snapshot) Reencode() []byte {
	if old := s.Old(); old != nil {
		old.Origin, old.Order = s.Origin, s.Order
		return old.Encode()
	}
	known := encode(&snapshotMap{
		Version: snapshotVersion, Host: s.Host, Dataset: s.Dataset, Origin: s.Origin, Seconds: s.Time.Unix(), Nanos: uint32(s.Time.Nanosecond()),
		Order: s.Order, Parents: s.Parents, Root: s.Root, Key: s.Key, Paths: s.Paths, Tags: s.Tags,
		Files: s.Files, Bytes: s.Bytes, Omitted: s.Omitted, Changed: s.Changed,
		MadeBy: s.MadeBy, Passed: s.Passed, Began: s.Began, Private: s.Private, Imported: s.Imported, ImportedAt: secondsOf(s.ImportedAt), Dropped: s.Dropped,
		Kind: s.Kind, LockedUntil: secondsOf(s.LockedUntil), Annotations: s.Annotations, Busy: s.Busy, Unread: s.Unread, Recipe: s.Recipe,
		Machine: uint64(s.Machine), Followed: append([]byte(nil), s.Followed...), Outlived: append([]Job(nil), s.Outlived...),
		Started: secondsOf(s.Started), Previous: secondsOf(s.Previous), Stamp: s.Stamp,
	})
	var was, fields map[any]cbor.RawMessage
	if s.encoded == "" || decoding.Unmarshal([]byte(s.encoded), &was) != nil || decoding.Unmarshal(known, &fields) != nil {
		return known
	}
	for key, value := range was {
		if number, ok := key.(uint64); !ok || number > lastSnapshotKey {
			fields[key] = value
		}
	}
	return encode(fields)
}

// DecodeSnapshot reads a snapshot of any version up to this program's. The error for a later one wraps ErrNewer.
func DecodeSnapshot(data []byte) (Snapshot, error) {
	if isOld(data) {
		old, err := decodeOld(data)
		if err != nil {
			return Snapshot{}, fmt.Errorf("%w: snapshot: %w", ErrCorrupt, err)
		}
		return old.snapshot(data), nil
	}
	m, err := decodeSnapshotMap(data)
	annotationBytes := 0
	for name, value := range m.Annotations {
		annotationBytes += len(name) + len(value)
	}
	switch {
	case m.Version > snapshotVersion:
		return Snapshot{}, errNewer("snapshot", m.Version, snapshotVersion)
	case err != nil:
		return Snapshot{}, fmt.Errorf("%w: snapshot: %w", ErrCorrupt, err)
	case m.Version != snapshotVersion:
		return Snapshot{}, fmt.Errorf("%w: a snapshot of version %d is no map", ErrCorrupt, m.Version)
	case len(m.Annotations) > MaxAnnotations || annotationBytes > MaxAnnotationBytes:
		return Snapshot{}, fmt.Errorf("%w: a snapshot may have %d annotations of %d bytes in all, and this has %d of %d",
			ErrCorrupt, MaxAnnotations, MaxAnnotationBytes, len(m.Annotations), annotationBytes)
	}
	return Snapshot{
		Host: m.Host, Dataset: m.Dataset, Origin: m.Origin, Time: time.Unix(m.Seconds, int64(m.Nanos)).UTC(),
		Order: m.Order, Parents: m.Parents, Root: m.Root, Key: m.Key, Paths: m.Paths, Tags: m.Tags,
		Files: m.Files, Bytes: m.Bytes, Omitted: m.Omitted, Changed: m.Changed,
		MadeBy: m.MadeBy, Passed: m.Passed, Began: m.Began, Private: m.Private, Imported: m.Imported, ImportedAt: timeOf(m.ImportedAt), Dropped: m.Dropped,
		Kind: m.Kind, LockedUntil: timeOf(m.LockedUntil), Annotations: m.Annotations, Busy: m.Busy, Unread: m.Unread, Recipe: m.Recipe,
		Machine: Machine(m.Machine), Followed: Machines(m.Followed), Outlived: m.Outlived, encoded: string(data),
		Started: timeOf(m.Started), Previous: timeOf(m.Previous), Stamp: m.Stamp,
	}, nil
}

// secondsOf and timeOf convert an optional time, which is kept to the second.
func secondsOf(t time.Time) int64 {
	if t.IsZero() {
		return 0
	}
	return t.Unix()
}

func timeOf(seconds int64) time.Time {
	if seconds == 0 {
		return time.Time{}
	}
	return time.Unix(seconds, 0).UTC()
}

// MarshalBinary is Encode. It makes a snapshot travel inside CBOR messages as its own bytes, and so keep its ID.
func (s Snapshot) MarshalBinary() ([]byte, error) { return s.Encode(), nil }

// UnmarshalBinary is DecodeSnapshot.
func (s *Snapshot) UnmarshalBinary(data []byte) (err error) {
	*s, err = DecodeSnapshot(data)
	return err
}
