package rpc

import (
	"errors"
	"maps"
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"
)

// Messages grow by optional fields, so that programs of different releases can talk. docs/formats/messages.md has the rules.
//
// A reader skips the fields that it does not know, with one exception. A host or an operator who sets a field
// means it, as with a dry run or a lock, so a node refuses such a request rather than carry out a part of it.
// A field whose key ends in hintSuffix is a hint, which a node may skip.
const (
	hintSuffix = "?"
	// maxFields bounds the top-level fields of a request that has unknown ones.
	maxFields = 256
)

var (
	strictMode = decodingWith(func(o *cbor.DecOptions) { o.ExtraReturnErrors = cbor.ExtraDecErrorUnknownField })
	fieldsMode = decodingWith(func(o *cbor.DecOptions) { o.MaxMapPairs = maxFields })
)

func decodingWith(change func(*cbor.DecOptions)) cbor.DecMode {
	options := decMode.DecOptions()
	change(&options)
	return must(options.DecMode())
}

func isUnknownField(err error) bool {
	_, is := errors.AsType[*cbor.UnknownFieldError](err)
	return is
}

// decodeExactly is decode for the request of a host or an operator. A field that req lacks is Unsupported, unless it is a hint or lies in one.
func decodeExactly(body []byte, req any) error {
	if err := decodeBy(strictMode, body, req); !isUnknownField(err) {
		return err
	}
	// The decoder does not name the field, so each is tried alone.
	var fields map[string]cbor.RawMessage
	if _, err := fieldsMode.UnmarshalFirst(body, &fields); err != nil {
		return err
	}
	for _, key := range slices.Sorted(maps.Keys(fields)) {
		if strings.HasSuffix(key, hintSuffix) {
			continue
		}
		alone, err := encMode.Marshal(map[string]cbor.RawMessage{key: fields[key]})
		if err != nil {
			return err
		}
		if isUnknownField(strictMode.Unmarshal(alone, req)) {
			return Errorf(Unsupported, "the site runs an older meshvault, which does not understand %.60q in this request; upgrade the site first", key)
		}
	}
	return decode(body, req)
}
