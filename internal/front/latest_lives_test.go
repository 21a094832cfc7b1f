package front_test

import (
	"testing"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/latest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestLatestAcrossACutIsWhatTheSitesWillAgreeOn(t *testing.T) {
	t.Parallel()
	for name, held := range map[string]bool{"forgotten again": false, "held for a while": true} {
		virtual.Run(t, name, func(t *testing.T) {
			m, sites := startMesh(t, 2, unmetered{}, "expiry") // So the trash stays.
			near, far := hostAt(t, m, sites[0]), hostAt(t, m, sites[1])
			want, newer := near.backup("monday", 1), near.backup("tuesday", 1)
			ids := api.IDs{IDs: []record.ID{newer.ID}}
			await := func(n int) { sites[1].Eventually("the news", func() bool { return len(far.listed()) == n }) }
			await(2)
			if !held {
				meshtest.Ask(sites[0], api.Forget, ids)
				await(1)
				meshtest.Ask(sites[0], api.Undelete, ids)
				await(2)
			}
			m.Cut(sites[0].Site, sites[1].Site)
			meshtest.Ask(sites[0], api.Forget, ids)
			if held {
				meshtest.Ask(sites[1], api.Hold, ids)
				meshtest.Ask(sites[1], api.Unhold, ids)
				want = newer
			}
			found, _, err := latest.Find(t.Context(), []*client.Site{near.Site, far.Site}, latest.NoOthers, api.LatestRequest{}, false, t.Logf)
			if err != nil || found.ID != want.ID {
				t.Errorf("it found %v, want %v: %v", found, want.ID, err)
			}
		})
	}
}

func TestAnExpiredSnapshotStandsInForASuccessorThatTheSiteLacks(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		m, sites := startMesh(t, 2, unmetered{}, "expiry", "replicate")
		near, far := hostAt(t, m, sites[0]), hostAt(t, m, sites[1])
		old := far.backup("monday", 1)
		sites[0].Eventually("its record", func() bool {
			_, known := sites[0].Lookup(old.ID)
			return known
		})
		thinning := catalog.Thinning{Displaced: []catalog.Displacement{{ID: old.ID, Successor: near.backup("tuesday", 1).ID}}}
		_, err := consensus.Command[catalog.Thinning, rpc.Empty]{Kind: "catalog.displace.2"}.Propose(t.Context(), sites[0].Lead().Group, &thinning)
		meshtest.Must(t, err)
		sites[1].Eventually("its expiry", func() bool { return len(far.listed()) == 0 })

		offered := func() (byJob, byID bool) {
			found, _, _ := latest.Find(t.Context(), []*client.Site{far.Site}, latest.NoOthers, api.LatestRequest{}, true, t.Logf)
			_, err := far.Resolve(t.Context(), api.ResolveRequest{Spec: old.ID.String()})
			return found != nil && found.ID == old.ID, err == nil
		}
		if byJob, byID := offered(); !byJob || !byID {
			t.Errorf("the site offers its copy as the job's last: %t, and by its ID: %t", byJob, byID)
		}
		found, _, err := latest.Find(t.Context(), []*client.Site{far.Site, near.Site}, latest.NoOthers, api.LatestRequest{}, false, t.Logf)
		if err != nil || found.ID == old.ID {
			t.Errorf("the latest at both sites is %v: %v", found, err)
		}
		meshtest.Ask(sites[1], api.Forget, api.IDs{IDs: []record.ID{old.ID}})
		if byJob, byID := offered(); byJob || byID {
			t.Error("the site offers a snapshot that was forgotten")
		}
	})
}
