package ledger

import (
	"strings"
	"unicode/utf8"

	"github.com/meshvault/meshvault/internal/rpc"
)

// MaxValueSize bounds the value of a setting and the data of an event.
const MaxValueSize = 64 << 10

// CheckValue refuses a setting or an event that no record may carry.
func CheckValue(topic, name string, value []byte) error {
	if topic == "" || strings.ContainsRune(topic, 0) || !utf8.ValidString(topic) || !utf8.ValidString(name) {
		return rpc.Errorf(rpc.Invalid, "topic %q and key %q must be text", topic, name)
	}
	if size := len(topic) + len(name) + len(value); size > MaxValueSize {
		return rpc.Errorf(rpc.Invalid, "an entry of %s takes %d bytes, and the limit is %d", topic, size, MaxValueSize)
	}
	return nil
}
