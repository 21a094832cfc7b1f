package catalog

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

// thinnerTopic holds the log of the site that last called Thin, under the names of the hosts' placement rules.
const thinnerTopic = "catalog/1/thinner"

// thinnerKey is empty for the hosts without a rule. Hosts with the same rules have the same first keeper, so that keepers don't take a mark in turn.
func thinnerKey(rules []string) string {
	if len(rules) == 0 {
		return ""
	}
	return fmt.Sprintf("%.16x", sha256.Sum256(kv.Encode(rules)))
}

// Thinning is a policy's decision that holds only while the other snapshots of its datasets stay.
type Thinning struct {
	// Knew are the records that the policy has gone by.
	Knew      record.Vector
	Displaced []Displacement
	// Ended are past an age limit.
	Ended []record.ID `cbor:",omitzero" format:"6"`
	// Past are those of both kinds that are past their limits.
	Past []Past `cbor:",omitzero" format:"6"`
	// Date, in Unix seconds, is for the audit log. Without one there is no entry.
	Date int64 `cbor:",omitzero" format:"6"`
	// Kept are the snapshots that it counts on.
	Kept []record.ID
}

// Past is a snapshot that is past its limits, and its record.Expiry's Age.
type Past struct {
	ID  record.ID
	Age uint32
}

// Thin is DisplaceKnowing for a Thinning. Two of those that are made apart may each expire what the other counts on.
//
// At one site, the later is refused as Overtaken. For two sites, one that takes over from another records that as a
// change of the policies. Whatever the other has expired without knowing of it is then judged again, before it is released.
//
// It returns the Knew that it has recorded, which the later parts of the same decision must have.
func (lv *Lives) Thin(tx kv.Tx, t Thinning) (record.Vector, error) {
	now, marks := table.LoadState(tx), map[string]bool{}
	placed := readShares(tx, now.Placement.Ruled)
	for _, id := range t.Kept {
		s := load(tx, id)
		if s == nil || s.expired() {
			return nil, rpc.Errorf(rpc.Overtaken, "snapshot %s has expired since the policies were applied", id.Short())
		}
		marks[thinnerKey(placed.of(s.snapshot.Host).Rules)] = true
	}
	log := kv.Encode(now.Log)
	for _, mark := range slices.Sorted(maps.Keys(marks)) {
		if last, _ := settings.Get(tx, thinnerTopic, mark); bytes.Equal(last.Value, log) {
			continue
		}
		current := !missesChange(tx, t.Knew)
		if err := settings.SetKnowing(lv.log, tx, thinnerTopic, mark, log, ledger.Vector(tx)); err != nil {
			return nil, err
		}
		if current { // This change is no reason to judge these expiries again.
			t.Knew = ledger.Vector(tx)
		}
	}
	ages := map[record.ID]uint32{}
	for _, past := range t.Past {
		ages[past.ID] = past.Age
	}
	lv.displace(tx, t.Knew, t.Displaced, ages)
	lv.endAged(tx, t.Knew, t.Ended, ages)
	return t.Knew, nil
}
