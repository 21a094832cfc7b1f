package audit_test

import (
	"context"
	"log/slog"
	"testing"

	"github.com/meshvault/meshvault/internal/admin/audit"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestTheRemediesForFullDisksNeedNoCopyOnThem(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		works := map[string]bool{api.Collect.Path: true, api.AdmitNode.Path: true, api.EnterNode.Path: true, api.ChangeDisk.Path: true, api.Issue.Path: true, api.Revoke.Path: false}
		declared := map[string]rpc.Rules{
			api.Collect.Path: api.Collect.Rules(), api.AdmitNode.Path: api.AdmitNode.Rules(), api.EnterNode.Path: api.EnterNode.Rules(),
			api.ChangeDisk.Path: api.ChangeDisk.Rules(), api.Issue.Path: api.Issue.Rules(), api.Revoke.Path: api.Revoke.Rules(),
		}
		method := func(path string) rpc.Method[rpc.Empty, rpc.Empty] {
			return rpc.Method[rpc.Empty, rpc.Empty]{Path: path, Allow: rpc.Admins, Audit: declared[path].Audit, Rescues: declared[path].Rescues}
		}
		full := func(context.Context) error { return rpc.Errorf(rpc.NodesDown, "no disk takes the copy") }
		_, sites := meshtest.Start(t, meshtest.Options{
			Commands: func(c *catalog.Catalog) []consensus.AnyCommand { return []consensus.AnyCommand{audit.Command(c.Log)} },
			Setup: func(s *meshtest.Site, n *meshtest.Node) {
				audit.New(n.Group, s.Catalog, n.Mux, n.Creds.Sealer(), full, slog.New(slog.DiscardHandler))
				for path := range works {
					method(path).Handle(n.Mux, func(context.Context, *rpc.Empty) (*rpc.Empty, error) { return &rpc.Empty{}, nil })
				}
			},
		})
		for path, want := range works {
			_, err := method(path).Call(t.Context(), sites[0].Admin, sites[0].Leader().Addr, &rpc.Empty{})
			if want && err != nil || !want && rpc.CodeOf(err) != rpc.NodesDown {
				t.Errorf("%s gave %v", path, err)
			}
		}
	})
}
