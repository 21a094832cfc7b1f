package record

import (
	"errors"

	"github.com/fxamacker/cbor/v2"
	"lukechampine.com/blake3"
)

// Version is the format version of records, and the first of snapshots.
const Version = 1

// ErrCorrupt is wrapped by every error about bytes that are not what they claim to be.
var ErrCorrupt = errors.New("corrupt record")

// Hashes of different things start differently, so that no chunk's name is
// also a snapshot's ID or a record's hash.
const (
	snapshotDomain = "meshvault snapshot\x00"
	recordDomain   = "meshvault record\x00"
)

var (
	encoding = must(canonical().EncMode())
	decoding = must(cbor.DecOptions{
		DupMapKey:         cbor.DupMapKeyEnforcedAPF,
		IndefLength:       cbor.IndefLengthForbidden,
		MaxArrayElements:  MaxSize,
		TagsMd:            cbor.TagsForbidden,
		ExtraReturnErrors: cbor.ExtraDecErrorUnknownField,
	}.DecMode())
)

func canonical() cbor.EncOptions {
	options := cbor.CoreDetEncOptions()
	options.NilContainers = cbor.NilContainerAsEmpty
	return options
}

// encode marshals one of this package's own types, which cannot fail.
func encode(v any) []byte { return must(encoding.Marshal(v)) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func hash(domain string, data []byte) [32]byte {
	return blake3.Sum256(append([]byte(domain), data...))
}
