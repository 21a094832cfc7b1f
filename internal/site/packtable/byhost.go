package packtable

import (
	"encoding/binary"
	"iter"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// The rows of kindUsed are those of kindUser in the order of their hosts, without everyPack. From the first
// SortUsers on, each change is made to both. SortUsers copies the older rows, and until it is through nobody reads them.

// sortBatch is how many rows one SortUsers copies.
const sortBatch = 4096

// SortUsers is proposed until UsersSorted holds.
var SortUsers = consensus.Change("pack.sort-users", func(tx kv.Tx, _ *rpc.Empty) error {
	if UsersSorted(tx) {
		return nil
	}
	from, begun := tx.Get(key(kindSorted))
	if !begun {
		from = key(kindUser, everyPack+1)
	}
	copied := 0
	for k := range tx.Scan(from, kv.PrefixEnd(key(kindUser))) {
		if copied++; copied > sortBatch {
			tx.Set(key(kindSorted), k)
			return nil
		}
		tx.Set(key(kindUsed, lastNumber(k), binary.BigEndian.Uint64(k[len(k)-16:])), nil)
	}
	tx.Set(key(kindSorted), nil)
	return nil
})

// UsersSorted reports whether the table has every host's packs together.
func UsersSorted(r kv.Reader) bool {
	next, begun := r.Get(key(kindSorted))
	return begun && len(next) == 0
}

// UsedBy yields the packs that a host Uses, some perhaps twice. It returns nil if the table can't tell without a look at all packs.
func UsedBy(r kv.Reader, host Host) iter.Seq[Number] {
	if untracked, tracking := kv.Load[Number](r, key(kindUntracked)); !tracking || untracked != 0 || !UsersSorted(r) || UsesAny(r, host) {
		return nil
	}
	return func(yield func(Number) bool) {
		for _, user := range []Host{host, everyHost} {
			for k := range kv.Prefix(r, key(kindUsed, user)) {
				if !yield(lastNumber(k)) {
					return
				}
			}
		}
	}
}
