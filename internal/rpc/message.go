package rpc

import (
	"bytes"
	"math"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/meshvault/meshvault/internal/buffer"
)

// Bulk carries raw bytes beside a request or reply that embeds it.
type Bulk struct {
	// Parts are sent back to back, and arrive as one, which the receiver owns.
	Parts [][]byte `cbor:"-" json:"-"`
	// Lent are buffers that go back to package buffer once a reply has been sent.
	Lent [][]byte `cbor:"-" json:"-"`
	// Retained is released then too.
	Retained *buffer.Shared `cbor:"-" json:"-"`

	memory *buffer.Shared
}

// Memory returns the buffer that the request of a method which Borrows lies in, for a handler that wants to retain it.
func (b *Bulk) Memory() *buffer.Shared { return b.memory }

// release gives back the memory of a reply that has been sent.
func (b *Bulk) release() {
	for _, lent := range b.Lent {
		buffer.Put(lent)
	}
	b.Retained.Release()
}

// Bytes returns the bulk in one piece. It copies only if there are several.
func (b *Bulk) Bytes() []byte {
	if len(b.Parts) == 1 {
		return b.Parts[0]
	}
	return bytes.Join(b.Parts, nil)
}

func (b *Bulk) bulk() *Bulk { return b }

type bulkCarrier interface{ bulk() *Bulk }

// Times keep their nanoseconds, and strings may hold any bytes, as file names do.
var (
	encMode = must(cbor.EncOptions{Time: cbor.TimeRFC3339Nano}.EncMode())
	decMode = must(cbor.DecOptions{
		MaxArrayElements: math.MaxInt32,
		MaxMapPairs:      math.MaxInt32,
		IndefLength:      cbor.IndefLengthForbidden,
		UTF8:             cbor.UTF8DecodeInvalid,
	}.DecMode())
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// message is an encoded body, in the pieces that it was given in:
//
//	+---------------+---------------------------+
//	| one CBOR item | bulk: the rest, raw bytes |
//	+---------------+---------------------------+
type message [][]byte

func encode(v any) (message, error) {
	head, err := encMode.Marshal(v)
	if err != nil {
		return nil, err
	}
	m := message{head}
	if carrier, ok := v.(bulkCarrier); ok {
		m = append(m, carrier.bulk().Parts...)
	}
	return m, nil
}

// decode fills v from a body. The bulk shares the body's memory.
func decode(body []byte, v any) error { return decodeBy(decMode, body, v) }

func decodeBy(mode cbor.DecMode, body []byte, v any) error {
	carrier, ok := v.(bulkCarrier)
	if !ok {
		return mode.Unmarshal(body, v)
	}
	rest, err := mode.UnmarshalFirst(body, v)
	if len(rest) > 0 {
		carrier.bulk().Parts = [][]byte{rest}
	}
	return err
}

// Bulk of at least leastAligned bytes can be padded, so that it begins on a page of its message.
const pageBytes, leastAligned = 4 << 10, 64 << 10

func (m message) padded() message {
	if m[1:].size() < leastAligned {
		return m
	}
	return slices.Insert(m, 1, make([]byte, -len(m[0])&(pageBytes-1)))
}

// skipPadding undoes padded, for the bulk of a message of that size.
func (b *Bulk) skipPadding(size int) {
	if bulk := b.Bytes(); len(bulk) >= leastAligned {
		b.Parts[0] = bulk[(len(bulk)-size)&(pageBytes-1):]
	}
}

// A CBOR item of one byte can decode to a struct of itemBytes, so the size of a
// request doesn't bound the memory that decoding it takes. Its items do.
const (
	maxItems  = 1 << 20
	itemBytes = 64
)

// countItems returns how many items a body's message claims to hold, or some
// number above maxItems. It leaves all other checks to the decoder.
func countItems(body []byte) int64 {
	const byteString, textString, array, table, tag = 2, 3, 4, 5, 6
	claimed := uint64(1)
	for seen := uint64(0); seen < claimed && claimed <= maxItems && len(body) > 0; seen++ {
		kind, argument := body[0]>>5, uint64(body[0]&31)
		body = body[1:]
		if argument >= 24 { // The argument follows, in 1, 2, 4 or 8 bytes.
			width := min(1<<(argument&3), len(body))
			argument = 0
			for _, b := range body[:width] {
				argument = argument<<8 | uint64(b)
			}
			body = body[width:]
		}
		switch kind {
		case byteString, textString:
			body = body[min(argument, uint64(len(body))):]
		case array:
			claimed += min(argument, maxItems)
		case table:
			claimed += 2 * min(argument, maxItems)
		case tag:
			claimed++
		}
	}
	return int64(claimed)
}

func (m message) size() int64 {
	var n int64
	for _, part := range m {
		n += int64(len(part))
	}
	return n
}

func (m message) copyTo(body []byte) {
	for _, part := range m {
		body = body[copy(body, part):]
	}
}

// cut returns the first n bytes, and the rest.
func (m message) cut(n int) (first, rest message) {
	for i, part := range m {
		if len(part) >= n {
			return append(m[:i:i], part[:n]), append(message{part[n:]}, m[i+1:]...)
		}
		n -= len(part)
	}
	return m, nil
}
