package front

import (
	"context"

	"github.com/meshvault/meshvault/internal/rpc"
)

// explainOutage has a read that fails for lack of disks say so, which sends the host to
// another site. It would otherwise try every node in turn, and call this site unreachable.
func explainOutage[Req, Resp any](f *front, read func(context.Context, *Req) (*Resp, error)) func(context.Context, *Req) (*Resp, error) {
	return func(ctx context.Context, req *Req) (*Resp, error) {
		why, total := f.Outage()
		if !total {
			if resp, err := read(ctx, req); why == "" || rpc.CodeOf(err) != rpc.Unavailable {
				return resp, err
			}
		}
		return nil, rpc.Errorf(rpc.DisksAway, "site %s can't read the snapshot: %s", f.Catalog.Site, why)
	}
}
