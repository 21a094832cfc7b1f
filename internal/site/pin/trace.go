package pin

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Trace is what a pin leaves when it ends without a commit, or moves on. The same entry
// of the log does both, so no state lacks the pin and its trace, however brief the pin was.
type Trace struct {
	Key record.Key
	// Since is where the pin began, and Left where it last left this trace.
	Since, Left consensus.Position
}

type tracer func(tx kv.Tx, at consensus.Position, was Pin)

func traceKey(key record.Key) []byte { return slices.Concat([]byte(traces), key[:]) }

func leaveTrace(tx kv.Tx, at consensus.Position, was Pin) {
	if earlier, ok := kv.Load[Trace](tx, traceKey(was.Key)); ok {
		was.Since = earlier.Since
	}
	kv.Store(tx, traceKey(was.Key), Trace{Key: was.Key, Since: was.Since, Left: at})
}

// Traces returns the traces that have not been wiped.
func Traces(r kv.Reader) (all []Trace) {
	for _, value := range kv.Prefix(r, []byte(traces)) {
		all = append(all, kv.Decode[Trace](value))
	}
	return all
}

// WipeTraces deletes the traces that were left at or before a position.
func WipeTraces(tx kv.Tx, upTo consensus.Position) {
	for _, t := range Traces(tx) {
		if t.Left <= upTo {
			tx.Delete(traceKey(t.Key))
		}
	}
}
