package retention_test

import (
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
)

// forgottenApart has site a, which is cut off, forget and release a snapshot that only it has.
func (m *apart) forgottenApart() record.ID {
	id := m.a.Commit("hr", time.Now())
	m.a.Commit("hr", time.Now(), id)
	call(m, m.a, api.Forget, &api.IDs{IDs: []record.ID{id}})
	m.a.Eventually("its release", func() bool {
		e, _ := m.a.Lookup(id)
		return e.Released
	})
	return id
}

func TestAHoldOnHostsSavesWhatASiteHasReleased(t *testing.T) {
	for name, holder := range map[string]int{"set at the site that has the snapshot": 0, "set at a site that lacks it": 1} {
		t.Run(name, func(t *testing.T) {
			m := startLimited(t)
			id := m.forgottenApart()
			call(m, m.Sites[holder], api.HoldHosts, &api.HostHold{Hosts: "hr", Reason: "case 1"})
			m.Heal()
			m.a.AwaitState(id, catalog.StateVisible)
		})
	}
}

func TestRemovingAHoldEndsNoOther(t *testing.T) {
	m := startLimited(t)
	m.Heal()
	m.a.Eventually("holds have reasons", func() (on bool) {
		m.a.View(func(r kv.Reader) { on = catalog.KeepsReasons(r) })
		return on
	})
	left := []string{"", "case 1", "ransomware"}
	for _, reason := range left {
		call(m, m.a, api.Hold, &api.IDs{IDs: m.line[:1], Reason: reason})
	}
	heldFor := func(s *gossiptest.Site) (reasons []string) {
		s.View(func(r kv.Reader) {
			e, _ := s.Catalog.Snapshots.Lookup(r, m.line[0])
			reasons = s.Catalog.Lives.HeldFor(r, &e)
		})
		return reasons
	}
	for _, reason := range []string{"case 2", "ransomware", "", "case 1"} {
		m.b.Eventually("the other site has the same holds", func() bool { return slices.Equal(heldFor(m.b), left) })
		call(m, m.b, api.Unhold, &api.IDs{IDs: m.line[:1], Reason: reason})
		if left = slices.DeleteFunc(left, func(one string) bool { return one == reason }); !slices.Equal(heldFor(m.b), left) {
			t.Fatalf("removing the hold for %q leaves %q, not %q", reason, heldFor(m.b), left)
		}
	}
}

func TestACallDoesNotGrowWithRepeatedHolds(t *testing.T) {
	m := startLimited(t)
	m.Heal()
	m.a.Eventually("format 7", func() (on bool) {
		m.a.View(func(r kv.Reader) { on = formats.BetweenSites(r) >= 7 })
		return on
	})
	for range 5 {
		call(m, m.a, api.Hold, &api.IDs{IDs: m.line})
	}
	req := &api.IdentifyRequest{Prefixes: []string{m.line[0].String(), m.line[1].String()}}
	found, err := api.Identify.Call(t.Context(), m.Client(m.Admin(), rpc.Options{}), m.a.Leader().Addr, req)
	if err != nil || len(found.Lives) != 1 {
		t.Fatalf("two snapshots with the lives of one log are identified as %+v: %v", found, err)
	}
	call(m, m.a, api.Unhold, found)
	call(m, m.a, api.Forget, found)
}
