// Package kv is the ordered key-value view of a site's replicated state. Rules
// are written against Reader and Tx, so the same code runs on a node's disk and,
// in simulations, on Memory.
//
// No method returns an error. A member that cannot read its own state cannot
// stay in step with the others, so a disk error stops the node.
//
// The first byte of a key names its owner:
//
//	a  access and audit    l  lock clock     u  the report
//	b  buckets             m  consensus      w  web console
//	c  catalog             p  chunk store    x  collection
//	g  gate                r  replication
//	f  formats             j  jobs and runs
//
// Keys that start with 0x00 or 0xff are reserved.
package kv

import (
	"bytes"
	"fmt"
	"iter"

	"github.com/fxamacker/cbor/v2"

	"github.com/meshvault/meshvault/internal/format/cursor"
)

// Reader reads one consistent state. Callers may keep the slices that it
// returns, but must not change them.
type Reader interface {
	// Get returns the value of key, and whether there is one.
	Get(key []byte) ([]byte, bool)
	// Scan yields the pairs with lo <= key < hi in ascending order. A nil bound
	// is open. It does not see writes made after the iteration began.
	Scan(lo, hi []byte) iter.Seq2[[]byte, []byte]
	// ScanBack yields the same pairs as Scan, in descending order.
	ScanBack(lo, hi []byte) iter.Seq2[[]byte, []byte]
}

// Tx is a Reader that sees its own writes. It copies what it is given.
type Tx interface {
	Reader
	Set(key, value []byte)
	Delete(key []byte)
}

// Inserter is a Tx that can add a row more cheaply than it sets one.
type Inserter interface{ Insert(key, value []byte) }

// Insert is Set for a key that the state before tx can't have had, as when it includes the position of tx's entry.
func Insert(tx Tx, key, value []byte) {
	if quick, ok := tx.(Inserter); ok {
		quick.Insert(key, value)
	} else {
		tx.Set(key, value)
	}
}

// PrefixEnd returns the least key above all keys that start with prefix, or nil
// if there is none.
func PrefixEnd(prefix []byte) []byte {
	for i := len(prefix) - 1; i >= 0; i-- {
		if prefix[i] != 0xff {
			end := bytes.Clone(prefix[:i+1])
			end[i]++
			return end
		}
	}
	return nil
}

// Prefix yields the pairs whose keys start with prefix, in ascending order.
func Prefix(r Reader, prefix []byte) iter.Seq2[[]byte, []byte] {
	return r.Scan(prefix, PrefixEnd(prefix))
}

// Load decodes the value that Store put under key.
func Load[T any](r Reader, key []byte) (T, bool) {
	value, ok := r.Get(key)
	if !ok {
		var zero T
		return zero, false
	}
	return Decode[T](value), true
}

// Store sets key to the encoding of v.
func Store(tx Tx, key []byte, v any) { tx.Set(key, Encode(v)) }

// Encode returns the deterministic CBOR encoding of v, so that all members
// store the same bytes. It panics on a value that CBOR cannot hold.
func Encode(v any) []byte {
	if quick, ok := v.(QuickWriter); ok {
		return quick.WriteQuickly(make(cursor.Writer, 0, quickRoom))
	}
	value, err := Marshal(v)
	if err != nil {
		panic(fmt.Errorf("kv: encode %T: %w", v, err))
	}
	return value
}

// Decode reverses Encode. Stored values are checksummed, so one that does not
// decode is a bug, and Decode panics.
func Decode[T any](value []byte) T { return *DecodeNew[T](value) }

// DecodeNew is Decode for a large value, which it does not copy.
func DecodeNew[T any](value []byte) *T {
	v := new(T)
	if readQuickly(value, v) {
		return v
	}
	*v = *new(T)
	if err := Unmarshal(value, v); err != nil {
		panic(fmt.Errorf("kv: decode %T: %w", *v, err))
	}
	return v
}

// DecodeFirst is Decode for a value that other values may follow.
func DecodeFirst[T any](value []byte) (v T, rest []byte) {
	rest, err := decoding.UnmarshalFirst(value, &v)
	if err != nil {
		panic(fmt.Errorf("kv: decode %T: %w", v, err))
	}
	return v, rest
}

// Marshal is Encode for a value that comes from a caller, and so may have a time beyond the year 9999.
func Marshal(v any) ([]byte, error) { return encoding.Marshal(v) }

// Unmarshal is Decode for bytes that may be malformed.
func Unmarshal(value []byte, v any) error { return decoding.Unmarshal(value, v) }

var encoding, decoding = modes()

// modes returns codecs under which everything that encodes also decodes, with
// times exact to the nanosecond.
func modes() (cbor.EncMode, cbor.DecMode) {
	options := cbor.CoreDetEncOptions()
	options.Time = cbor.TimeRFC3339NanoUTC
	enc, err := options.EncMode()
	if err != nil {
		panic(err)
	}
	dec, err := cbor.DecOptions{MaxArrayElements: 1 << 26, MaxMapPairs: 1 << 26, UTF8: cbor.UTF8DecodeInvalid}.DecMode()
	if err != nil {
		panic(err)
	}
	return enc, dec
}
