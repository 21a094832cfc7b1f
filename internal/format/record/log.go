package record

import (
	"crypto/ed25519"
	"fmt"
)

// MaxSize bounds a signed record.
const MaxSize = 2 << 20

// Log names one log. A site draws a new one at random whenever it cannot be
// sure that it has the whole of its old one, and with each new leader, so no position is used twice.
type Log uint64

// Dot is a position in a log. The first record has Seq 1.
type Dot struct {
	_   struct{} `cbor:",toarray"`
	Log Log
	Seq uint64
}

// String formats the position for messages.
func (d Dot) String() string { return fmt.Sprintf("%016x:%d", uint64(d.Log), d.Seq) }

// Vector is a version vector: how far each log has been read.
type Vector map[Log]uint64

// Has reports whether the record at d has been read.
func (v Vector) Has(d Dot) bool { return v[d.Log] >= d.Seq }

// Covers reports whether v has read everything that other has.
func (v Vector) Covers(other Vector) bool {
	for log, seq := range other {
		if v[log] < seq {
			return false
		}
	}
	return true
}

// Merge raises v to cover other.
func (v Vector) Merge(other Vector) {
	for log, seq := range other {
		v[log] = max(v[log], seq)
	}
}

// Beyond returns the entries of v that other does not cover, or nil.
func (v Vector) Beyond(other Vector) Vector {
	var more Vector
	for log, seq := range v {
		if seq > other[log] {
			if more == nil {
				more = Vector{}
			}
			more[log] = seq
		}
	}
	return more
}

// Hash identifies a record's content, and chains the next record to it.
type Hash [32]byte

// Record is one entry of a site's log.
type Record struct {
	_       struct{} `cbor:",toarray"`
	Version uint8
	Site    string
	At      Dot
	// Clock is a Lamport clock: it exceeds that of every record the site held.
	Clock uint64
	// Prev is the hash of the record before this one in the log, or zero.
	Prev Hash
	Body Body
}

// Signed is a record as it is stored and sent:
//
//	+------------------------+---------------------------------------------+
//	| Record, canonical CBOR | Ed25519 signature of its Hash, 64 bytes     |
//	+------------------------+---------------------------------------------+
type Signed []byte

// Sign encodes the record and signs it. The result depends on nothing else, so
// every node of a site computes the same bytes.
func (r *Record) Sign(key ed25519.PrivateKey) Signed {
	r.Version = Version
	content := encode(r)
	sum := hash(recordDomain, content)
	return append(content, ed25519.Sign(key, sum[:])...)
}

func (s Signed) content() []byte { return s[:max(0, len(s)-ed25519.SignatureSize)] }

// Hash returns the hash of the record without its signature.
func (s Signed) Hash() Hash { return hash(recordDomain, s.content()) }

// SignedBy reports whether the holder of key signed the record.
func (s Signed) SignedBy(key ed25519.PublicKey) bool {
	sum := s.Hash()
	return len(key) == ed25519.PublicKeySize && ed25519.Verify(key, sum[:], s[len(s.content()):])
}

// Decode reads the record. It does not check the signature, since the record
// itself says whose key to check it with.
//
// It ignores the keys of a map that it doesn't know, so it is s that must be stored
// and sent on. The error wraps ErrNewer if the record or its snapshot has a later version.
func (s Signed) Decode() (*Record, error) {
	if len(s) > MaxSize {
		return nil, fmt.Errorf("%w: %d bytes, and the limit is %d", ErrCorrupt, len(s), MaxSize)
	}
	r, err := decodeRecord(s.content())
	switch {
	case r.Version > Version:
		return nil, errNewer("record", uint64(r.Version), Version)
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrCorrupt, err)
	case r.Version != Version || r.Site == "" || r.At.Log == 0 || r.At.Seq == 0:
		return nil, fmt.Errorf("%w: incomplete header", ErrCorrupt)
	}
	snapshot := r.Body.Commit
	if r.Body.Revive != nil {
		snapshot = r.Body.Revive.Snapshot
	}
	if len(snapshot) > 0 && !isOld(snapshot) {
		if m, _ := decodeSnapshotMap(snapshot); m.Version > snapshotVersion { // Any other fault only takes away its effect.
			return nil, errNewer("snapshot", m.Version, snapshotVersion)
		}
	}
	return r, nil
}
