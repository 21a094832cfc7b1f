package client

import (
	"context"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
)

// changesSite reports whether it matters if a copy of the call takes effect late.
func changesSite[Req, Resp any](m rpc.Method[Req, Resp]) bool {
	return m.Allow&^(rpc.Admins|rpc.MeshAdmins|rpc.Tokens) == 0 || m.Path == api.Commit.Path
}

// Settle must be a command's last call. If a change was also sent to a node that gave
// no answer, that node may have been paused, and would make the change again when it
// wakes: it might forget a snapshot that has since been undeleted. Settle prevents that.
func (s *Site) Settle(ctx context.Context) error {
	if !s.unsettled.Load() {
		return nil
	}
	_, err := Call(ctx, s, rpc.EndRun, &rpc.Empty{})
	return err
}
