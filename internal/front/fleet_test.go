package front_test

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/host/latest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestAFleetsRestoreWaitsForTheSiteThatHadTheNewest(t *testing.T) {
	virtual.Test(t, testAFleetsRestoreWaitsForTheSiteThatHadTheNewest)
}

func testAFleetsRestoreWaitsForTheSiteThatHadTheNewest(t *testing.T) {
	m, sites := startMesh(t, 2, unmetered{})
	near, far := hostAt(t, m, sites[0]), hostAt(t, m, sites[1])
	older := near.backup("monday", 1)
	sites[1].Eventually("the copy", func() bool { return len(far.listed()) == 1 })
	m.Cut(sites[0].Site, sites[1].Site)
	newer := far.backup("tuesday", 1)
	fleet, err := latest.FindFleet(t.Context(), []*client.Site{near.Site, far.Site}, latest.NoOthers, api.LatestRequest{}, []string{"web"}, func(error) {})
	meshtest.Must(t, err)

	var calls atomic.Int64
	sites[1].Intercept(func(_ context.Context, c rpc.Request, handle func() error) error {
		switch {
		case c.Path != api.FindLatest.Path:
		case calls.Add(1) == 1:
			time.Sleep(4 * time.Second) // longer than a site is waited for once another has answered
		case calls.Load() < 0:
			return rpc.Errorf(rpc.Internal, "it has broken down")
		}
		return handle()
	})
	if found, _, missed, err := fleet.Locate(t.Context(), &fleet.Jobs[0]); err != nil || found.ID != newer.ID || missed != nil {
		t.Errorf("beside a slow site it found %v, and missed %v: %v", found, missed, err)
	}
	calls.Store(-1 << 30)
	if found, _, missed, err := fleet.Locate(t.Context(), &fleet.Jobs[0]); err != nil || found.ID != older.ID || missed == nil {
		t.Errorf("beside a broken site it found %v, and missed %v: %v", found, missed, err)
	}
}
