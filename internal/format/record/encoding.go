package record

import (
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"
	"lukechampine.com/blake3"
)

// Version is the latest version of signed records that this program reads.
// It stays as it is: records grow by keys, under a new version.Format.
const Version = 1

// ErrCorrupt is wrapped by every error about bytes that are not what they claim to be.
var ErrCorrupt = errors.New("corrupt record")

// ErrNewer is wrapped by the error for what only a later release can read.
var ErrNewer = errors.New("upgrade it")

func errNewer(what string, version, latest uint64) error {
	return fmt.Errorf("%s has format version %d, and this program reads up to %d: %w", what, version, latest, ErrNewer)
}

// Hashes of different things start differently, so that no chunk's name is
// also a snapshot's ID or a record's hash.
const (
	snapshotDomain = "meshvault snapshot\x00"
	recordDomain   = "meshvault record\x00"
)

var (
	encoding = must(canonical().EncMode())
	decoding = must(cbor.DecOptions{
		DupMapKey:        cbor.DupMapKeyEnforcedAPF,
		IndefLength:      cbor.IndefLengthForbidden,
		MaxArrayElements: MaxSize,
		TagsMd:           cbor.TagsForbidden,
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
