package client

import (
	"context"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/rpc"
)

// changesSite reports whether it matters if a copy of the call takes effect late.
// A recovery does nothing once the site runs, and until then no run can be ended.
func changesSite[Req, Resp any](m rpc.Method[Req, Resp]) bool {
	return m.IsChange() && m.Path != api.RecoverSite.Path && m.Allow != rpc.SiteNodes
}

// Settle must be a command's last call. If a change was also sent to a node that gave
// no answer, that node may have been paused, and would make the change again when it
// wakes: it might forget a snapshot that has since been undeleted. Settle prevents that
// at a site that has yet to turn on format 6. Any other refuses late changes by itself.
func (s *Site) Settle(ctx context.Context) error {
	for addr := range s.unsettled.Range {
		if !s.rpc.Heard(addr.(string)).IsZero() { // No request is sent before the node's part of the handshake.
			_, err := Call(ctx, s, rpc.EndRun, &rpc.Empty{})
			return err
		}
	}
	return nil
}
