package catalog

import (
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

// TidyAsFirstRelease is Tidy for the entries that the first release left in a site's
// log, which must have the effect that they had. It waited longer with a checkpoint.
func (lg *Log) TidyAsFirstRelease(tx kv.Tx) {
	old := *lg
	old.rules = new(*lg.rules)
	old.limits.slack = 10_000
	old.TidyAsSecondRelease(tx)
}

// TidyAsSecondRelease is the same for the second release, which ended a rebuild sooner and rescued nothing.
func (lg *Log) TidyAsSecondRelease(tx kv.Tx) {
	old := *lg
	old.rules = new(*lg.rules)
	old.limits.endRebuildEarly, old.limits.freeUnreplaced = true, true
	old.TidyAsThirdRelease(tx)
}

// TidyAsThirdRelease is the same for the third release, in which it also ended a rebuild.
func (lg *Log) TidyAsThirdRelease(tx kv.Tx) {
	lg.EndRebuild(tx)
	lg.Tidy(tx)
}

// TickAsSecondRelease is Tick for the entries that the first two releases left in a site's log.
func (tr *Trash) TickAsSecondRelease(tx kv.Tx, now time.Duration) {
	old := *tr
	old.rules = new(*tr.rules)
	old.limits.unordered = true
	old.Tick(tx, now)
}

// ReceiveAsSecondRelease is Receive for the entries that the first two releases left in a site's log. They rescued nothing.
func (lg *Log) ReceiveAsSecondRelease(tx kv.Tx, batch ledger.Batch) error {
	old := *lg
	old.rules = new(*lg.rules)
	old.limits.freeUnreplaced, old.limits.sponsorEndsTrash, old.limits.skipEarlierChildren = true, true, true
	return old.Receive(tx, batch)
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
