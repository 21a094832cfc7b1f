package backup_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/host/backup"
	"github.com/meshvault/meshvault/internal/host/failover"
	"github.com/meshvault/meshvault/internal/rpc"
)

func refuses[Req any](code rpc.Code) func(*site) {
	return func(s *site) {
		s.before = func(req any) error {
			if _, ok := req.(*Req); ok {
				return rpc.Errorf(code, "refused")
			}
			return nil
		}
	}
}

func TestASiteThatMustRepairIsTriedLast(t *testing.T) {
	well, repairing := func(*site) {}, func(s *site) { s.repairing = true }
	behind, empty := func(s *site) { s.snapshots = s.snapshots[:1] }, func(s *site) { s.snapshots = nil }
	for name, c := range map[string]struct {
		others []func(*site)
		taker  int
	}{
		"it offers no base":    {[]func(*site){empty, behind}, 2},
		"none offers a base":   {[]func(*site){empty, empty}, 0},
		"a lone site":          {nil, 0},
		"another is well":      {[]func(*site){well, well}, 1},
		"the third is well":    {[]func(*site){repairing, well}, 2},
		"all must repair":      {[]func(*site){repairing, repairing}, 0},
		"others lack the base": {[]func(*site){behind, empty}, 0},
		"others refuse":        {[]func(*site){refuses[api.BeginRequest](rpc.Denied), refuses[api.UploadRequest](rpc.Full)}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			h := newHost(t)
			for i := range 2 {
				h.write("file", noise(i, 100))
				h.backup()
				h.site.snapshots = slices.Clone(h.site.snapshots) // The reply was encoded from these, outside the lock.
				h.site.snapshots[i].Snapshot.Order = uint64(i + 1)
			}
			sites, clients := []*site{h.site}, []*client.Site{h.site.client}
			for i, prepare := range c.others {
				other := newSite(t, []string{"newark", "santos"}[i])
				other.copyFrom(h.site)
				prepare(other)
				sites, clients = append(sites, other), append(clients, other.client)
			}
			h.site.repairing, h.site.client.Fallbacks = true, clients[1:]
			if strings.Contains(name, "offers") {
				empty(h.site)
			}
			h.write("new", noise(2, 100))
			job, err := backup.Prepare(h.options)
			h.must(err)
			taker := -1
			runner := failover.Runner{Sites: func() ([]*client.Site, error) { return clients, nil }, Notify: t.Logf, Declined: rpc.Full}
			h.must(runner.Run(t.Context(), func(order []*client.Site) error {
				taker = slices.Index(clients, order[0])
				result, err := sites[taker].run(t.Context(), job)
				if err == nil {
					h.site, h.root = sites[taker], result.Snapshot.Snapshot.Root
				}
				return err
			}))
			if h.compare(); taker != c.taker {
				t.Errorf("site %d saved the backup, and not site %d", taker, c.taker)
			}
		})
	}
}
