package front_test

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/host/fetch"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestAMountAsksAgainForAPinThatItDidNotGet(t *testing.T) {
	s, h := start(t)
	saved := h.backup("text", 1)
	var broken atomic.Bool
	var pinned atomic.Int64
	s.Intercept(func(_ context.Context, c rpc.Request, handle func() error) error {
		if c.Path == api.Renew.Path && broken.Load() {
			return rpc.Errorf(rpc.Internal, "not now")
		} else if c.Path == api.Renew.Path {
			pinned.Add(1)
		}
		return handle()
	})
	pins := fetch.Pins{Site: h.Site}
	defer pins.Close()
	for _, fails := range []bool{true, false} {
		broken.Store(fails)
		_, err := pins.Source(saved.ID).Get(t.Context(), []chunk.Name{saved.Snapshot.Root})
		meshtest.Must(t, err)
	}
	if pinned.Load() == 0 {
		t.Error("the snapshot is read without a pin")
	}
}

func TestAMountReadsOnWhenTheSiteOfASnapshotDies(t *testing.T) {
	for name, askedAgain := range map[string]bool{"latest is followed again": true, "the folder stays open": false} {
		virtual.Run(t, name, func(t *testing.T) {
			m, sites := startMesh(t, 2, unmetered{})
			near, far := hostAt(t, m, sites[0]), hostAt(t, m, sites[1])
			saved := far.backup("text", 1)
			sites[0].Eventually("the copy", func() bool { return len(near.listed()) == 1 })
			var pinned atomic.Bool
			sites[0].Intercept(func(_ context.Context, c rpc.Request, handle func() error) error {
				pinned.CompareAndSwap(false, c.Path == api.Renew.Path)
				return handle()
			})
			pins := fetch.Pins{Site: near.Site}
			defer pins.Close()
			pins.Locate(saved.ID, far.Site, near.Site)
			src, root := pins.Source(saved.ID), []chunk.Name{saved.Snapshot.Root}
			_, err := src.Get(t.Context(), root)
			meshtest.Must(t, err)

			for _, n := range sites[1].Nodes {
				n.Stop()
			}
			if askedAgain {
				pins.Locate(saved.ID, near.Site)
			}
			if data, err := src.Get(t.Context(), root); err != nil || data[0] == nil || !pinned.Load() {
				t.Errorf("the read fails with %v, and has a pin: %v", err, pinned.Load())
			}
		})
	}
}

func TestAMountReadsOnWhenASiteNoLongerListsTheSnapshot(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, sites := startMesh(t, 2, unmetered{})
		near, far := hostAt(t, m, sites[0]), hostAt(t, m, sites[1])
		saved := near.backup("text", 1)
		sites[1].Intercept(func(_ context.Context, c rpc.Request, handle func() error) error {
			if c.Path == api.Read.Path {
				return rpc.Errorf(rpc.NotFound, "the site does not list the snapshot")
			}
			return handle()
		})
		pins := fetch.Pins{Site: near.Site}
		defer pins.Close()
		pins.Locate(saved.ID, far.Site, near.Site)
		if data, err := pins.Source(saved.ID).Get(t.Context(), []chunk.Name{saved.Snapshot.Root}); err != nil || data[0] == nil {
			t.Errorf("the read fails with %v", err)
		}
	})
}
