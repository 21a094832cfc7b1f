package front

import (
	"context"
	"time"

	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/trust"
)

// maxDateAhead allows for a date that was written in another time zone.
const maxDateAhead = 26 * time.Hour

// checkDate refuses a date that the caller may not give a snapshot. A host that could
// choose its dates could make retention expire its good snapshots.
func checkDate(ctx context.Context, date time.Time) error {
	switch caller := rpc.Caller(ctx); {
	case date.IsZero():
		return nil
	case caller.Role != trust.Admin:
		return rpc.Errorf(rpc.Denied, "%s may not give a snapshot its date: --time needs an administrator's profile", caller)
	case date.After(clock.Now().Add(maxDateAhead)):
		return rpc.Errorf(rpc.Invalid, "--time %s is in the future, and would stay the latest snapshot until then", date.Format(time.RFC3339))
	}
	return nil
}
