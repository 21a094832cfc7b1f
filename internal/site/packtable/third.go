package packtable

import (
	"slices"

	"github.com/meshvault/meshvault/internal/site/kv"
)

// A Pack and a Shape are stored as CBOR arrays whose last element, Third, is left out
// unless it is true. So the rows of packs with two parity shards have the same bytes at all
// members, whichever release applied their entries.
const (
	cborFalse = 0xf4
	// These start the arrays that lack Third.
	shortPack, shortShape = 0x80 + 9, 0x80 + 3
)

type (
	packArray  Pack
	shapeArray Shape
)

// MarshalCBOR implements cbor.Marshaler.
func (p Pack) MarshalCBOR() ([]byte, error) { return trimFalse(kv.Encode(packArray(p))), nil }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (p *Pack) UnmarshalCBOR(array []byte) error {
	return kv.Unmarshal(padFalse(array, shortPack), (*packArray)(p))
}

// MarshalCBOR implements cbor.Marshaler.
func (s Shape) MarshalCBOR() ([]byte, error) { return trimFalse(kv.Encode(shapeArray(s))), nil }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (s *Shape) UnmarshalCBOR(array []byte) error {
	return kv.Unmarshal(padFalse(array, shortShape), (*shapeArray)(s))
}

func trimFalse(array []byte) []byte {
	if last := len(array) - 1; array[last] == cborFalse {
		array[0]--
		return array[:last]
	}
	return array
}

func padFalse(array []byte, short byte) []byte {
	if array[0] != short {
		return array
	}
	return slices.Concat([]byte{short + 1}, array[1:], []byte{cborFalse})
}
