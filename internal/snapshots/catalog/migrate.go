package catalog

import (
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

// oldEffects are the ways in which commands behaved in earlier releases.
type oldEffects struct {
	// endRebuildEarly ends a rebuild after leastExtensions, whatever it then lacks.
	endRebuildEarly bool
	// freeUnreplaced frees what every site has released, even if nothing stands in its place any more.
	freeUnreplaced bool
	// sponsorEndsTrash lets its sponsor's releases end the trash period of a site that is taken back.
	sponsorEndsTrash bool
	// skipEarlierChildren links no snapshot to the children that arrived before it.
	skipEarlierChildren bool
	// unordered starts trash periods in the order of the lives alone.
	unordered bool
}

// TidyAsFirstRelease is Tidy for the entries that the first release left in a site's
// log, which must have the effect that they had. It waited longer with a checkpoint.
func (lg *Log) TidyAsFirstRelease(tx kv.Tx) {
	earlier := *lg
	earlier.rules = new(*lg.rules)
	earlier.limits.slack = 10_000
	earlier.TidyAsSecondRelease(tx)
}

// TidyAsSecondRelease is the same for the second release, which ended a rebuild sooner and rescued nothing.
func (lg *Log) TidyAsSecondRelease(tx kv.Tx) {
	earlier := *lg
	earlier.rules = new(*lg.rules)
	earlier.old.endRebuildEarly, earlier.old.freeUnreplaced = true, true
	earlier.TidyAsThirdRelease(tx)
}

// TidyAsThirdRelease is the same for the third release, in which it also ended a rebuild.
func (lg *Log) TidyAsThirdRelease(tx kv.Tx) {
	lg.EndRebuild(tx)
	lg.Tidy(tx)
}

// TickAsSecondRelease is Tick for the entries that the first two releases left in a site's log.
func (tr *Trash) TickAsSecondRelease(tx kv.Tx, now time.Duration) {
	earlier := *tr
	earlier.rules = new(*tr.rules)
	earlier.old.unordered = true
	earlier.Tick(tx, now)
}

// ReceiveAsSecondRelease is Receive for the entries that the first two releases left in a site's log. They rescued nothing.
func (lg *Log) ReceiveAsSecondRelease(tx kv.Tx, batch ledger.Batch) error {
	earlier := *lg
	earlier.rules = new(*lg.rules)
	earlier.old.freeUnreplaced, earlier.old.sponsorEndsTrash, earlier.old.skipEarlierChildren = true, true, true
	return earlier.Receive(tx, batch)
}

// ForgetAsSecondRelease is Forget for the entries that the first two releases left in a site's log. They did not say what they knew.
func (lv *Lives) ForgetAsSecondRelease(tx kv.Tx, ids ...record.ID) error {
	return lv.forget(tx, nil, ids)
}

// Displace is DisplaceKnowing for the entries that the first two releases left in a site's log. Their expiries are never InDoubt.
func (lv *Lives) Displace(tx kv.Tx, displacements []Displacement) int {
	return lv.DisplaceKnowing(tx, nil, displacements)
}

// ReviveAsSecondRelease is Undelete or Hold for the entries that the first two releases left in a site's log.
// They refused both until the site was synced.
func (lv *Lives) ReviveAsSecondRelease(tx kv.Tx, ids []record.ID, hold bool) error {
	return lv.revive(tx, ids, false, func(u *update, s *stored) { u.giveLife(s, hold) })
}
