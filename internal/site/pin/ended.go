package pin

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// A renewal opens a pin that has lapsed. It must not open one whose holder ended it while the renewal was on its way,
// since nobody would end that pin again. So from format 5 on, the site remembers the pins that were last ended.

// ended is such a pin. Keys with the same last two bytes share a row, which bounds the table without any expiry.
type ended struct {
	Key record.Key
	// Saved says that a commit ended it.
	Saved bool `cbor:",omitzero"`
}

func endedKey(key record.Key) []byte { return slices.Concat([]byte(lastEnded), key[len(key)-2:]) }

func noteEnd(tx kv.Tx, e ended) {
	if was, _ := kv.Load[ended](tx, endedKey(e.Key)); kv.Format(tx) >= 5 && (was.Key != e.Key || e.Saved) {
		kv.Store(tx, endedKey(e.Key), e)
	}
}

// crossedEnd reports whether the renewal of a pin that is not open comes too late. Without a commit only one renewal
// does: the holder may have begun again with the same key, and it was the end of its earlier try that came late.
func crossedEnd(tx kv.Tx, key record.Key) bool {
	e, found := kv.Load[ended](tx, endedKey(key))
	if !found || e.Key != key {
		return false
	}
	if !e.Saved {
		tx.Delete(endedKey(key))
	}
	return true
}
