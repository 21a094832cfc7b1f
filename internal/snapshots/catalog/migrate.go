package catalog

import (
	"cmp"

	"github.com/meshvault/meshvault/internal/site/kv"
)

// OldEffects are the ways in which commands behaved before release 0.4. Package migrate says which command has which.
type OldEffects struct {
	// Slack, unless it is zero, is how much dead history is not worth a checkpoint.
	Slack uint64
	// EndRebuildEarly ends a rebuild after leastExtensions, whatever it then lacks.
	EndRebuildEarly bool
	// FreeUnreplaced frees what every site has released, even if nothing stands in its place any more.
	FreeUnreplaced bool
	// SponsorEndsTrash lets its sponsor's releases end the trash period of a site that is taken back.
	SponsorEndsTrash bool
	// SkipEarlierChildren links no snapshot to the children that arrived before it.
	SkipEarlierChildren bool
	// Unordered starts trash periods in the order of the lives alone.
	Unordered bool
	// ReviveOnlySynced refuses an undelete or a hold until the site is synced, even for its own copies.
	ReviveOnlySynced bool
}

func (r *rules) with(old OldEffects) *rules {
	earlier := *r
	earlier.old, earlier.limits.slack = old, cmp.Or(old.Slack, r.limits.slack)
	return &earlier
}

// With returns a Log whose commands have old effects.
func (lg *Log) With(old OldEffects) *Log {
	earlier := *lg
	earlier.rules = lg.with(old)
	return &earlier
}

// With returns a Trash whose commands have old effects.
func (tr *Trash) With(old OldEffects) *Trash {
	earlier := *tr
	earlier.rules = tr.with(old)
	return &earlier
}

// With returns Lives whose commands have old effects.
func (lv *Lives) With(old OldEffects) *Lives {
	earlier := *lv
	earlier.rules = lv.with(old)
	return &earlier
}

// Displace is DisplaceKnowing without a record of what the site knew. Its expiries are never InDoubt.
func (lv *Lives) Displace(tx kv.Tx, displacements []Displacement) int {
	return lv.DisplaceKnowing(tx, nil, displacements)
}
