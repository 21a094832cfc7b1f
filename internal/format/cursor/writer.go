package cursor

import (
	"encoding/binary"
	"math"
)

// Writer appends items in CBOR's deterministic encoding.
type Writer []byte

func (w Writer) head(major byte, n uint64) Writer {
	const oneByte = 24
	switch major <<= 5; {
	case n < oneByte:
		return append(w, major|byte(n))
	case n <= math.MaxUint8:
		return append(w, major|oneByte, byte(n))
	case n <= math.MaxUint16:
		return binary.BigEndian.AppendUint16(append(w, major|(oneByte+1)), uint16(n))
	case n <= math.MaxUint32:
		return binary.BigEndian.AppendUint32(append(w, major|(oneByte+2)), uint32(n))
	}
	return binary.BigEndian.AppendUint64(append(w, major|(oneByte+3)), n)
}

// Uint64 appends an unsigned integer.
func (w Writer) Uint64(n uint64) Writer { return w.head(majorUint, n) }

// Int64 appends a signed integer.
func (w Writer) Int64(n int64) Writer {
	if n < 0 {
		return w.head(majorNegative, uint64(^n))
	}
	return w.head(majorUint, uint64(n))
}

// Bool appends a boolean.
func (w Writer) Bool(b bool) Writer {
	if b {
		return append(w, simpleTrue)
	}
	return append(w, simpleFalse)
}

// Bytes appends a byte string, or null for nil.
func (w Writer) Bytes(b []byte) Writer {
	if b == nil {
		return append(w, simpleNull)
	}
	return append(w.head(majorBytes, uint64(len(b))), b...)
}

// Text appends a text.
func (w Writer) Text(s string) Writer { return append(w.head(majorText, uint64(len(s))), s...) }

// Fields appends the start of a struct that is stored as an array of n items.
func (w Writer) Fields(n int) Writer { return w.head(majorArray, uint64(n)) }

// AppendList appends an array, or null for nil.
func AppendList[T any](w Writer, items []T, write func(*T, Writer) Writer) Writer {
	if items == nil {
		return append(w, simpleNull)
	}
	w = w.Fields(len(items))
	for i := range items {
		w = write(&items[i], w)
	}
	return w
}
