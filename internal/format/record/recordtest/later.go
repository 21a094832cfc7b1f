// Package recordtest makes records as other releases would write them, for tests. It panics on bad input.
package recordtest

import (
	"crypto/ed25519"

	"github.com/fxamacker/cbor/v2"

	"github.com/meshvault/meshvault/internal/format/record"
)

var encoding = must(cbor.CoreDetEncOptions().EncMode())

// Old returns a snapshot of version 1 to 3, which keeps that version when it is committed.
func Old(s record.OldSnapshot) record.Snapshot { return must(record.DecodeSnapshot(s.Encode())) }

// WithKey returns an encoded map, such as a snapshot, with one key added or replaced.
func WithKey(encoded []byte, key int, value any) []byte {
	var fields map[int]cbor.RawMessage
	must(0, cbor.Unmarshal(encoded, &fields))
	fields[key] = must(encoding.Marshal(value))
	return must(encoding.Marshal(fields))
}

// SignWithKey signs a record whose body has one more key.
func SignWithKey(r record.Record, signer ed25519.PrivateKey, key int, value any) record.Signed {
	var items []cbor.RawMessage
	signature := must(cbor.UnmarshalFirst(r.Sign(signer), &items))
	items[len(items)-1] = WithKey(items[len(items)-1], key, value)
	signed := record.Signed(append(must(encoding.Marshal(items)), signature...))
	sum := signed.Hash()
	copy(signed[len(signed)-len(signature):], ed25519.Sign(signer, sum[:]))
	return signed
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
