package pin

import (
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Move makes Holds report one snapshot in place of another, with no lease. Either may be zero.
// It is for a holder that is itself part of the site's state, and that is the only such holder of its snapshot.
func Move(tx kv.Tx, from, to record.ID) {
	tx.Delete((&Pin{Snapshot: from}).snapshotKey())
	if !to.IsZero() {
		tx.Set((&Pin{Snapshot: to}).snapshotKey(), nil)
	}
}
