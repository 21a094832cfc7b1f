package retention_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/mesh/retention"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/version"
)

func lists(s *gossiptest.Site, id record.ID) bool {
	e, _ := s.Lookup(id)
	return e.Visible()
}

// Either Sunday's or Friday's snapshot can go, but not both.
func TestSitesThatThinApartLeaveNoGapInTheFloor(t *testing.T) {
	m := startApart(t)
	call(m, m.a, api.TurnFloorOn, &api.FloorRequest{Hosts: "db"})
	m.command("policy set p --host db --force --keep-weekly 2")
	m.expectKept(0)
	var parents []record.ID
	commit := func(dayOfJanuary int) record.ID {
		parents = []record.ID{m.a.Commit("db", time.Date(2026, time.January, dayOfJanuary, 2, 0, 0, 0, time.UTC), parents...)}
		return parents[0]
	}
	thursday, sunday, friday, saturday := commit(1), commit(4), commit(9), commit(10)
	m.Spread(thursday, sunday, friday, saturday)
	tuesday := commit(13)
	m.expectKept(0)
	m.Cut(m.a, m.b)
	m.b.Copy(tuesday) // Only site b knows that both have it.
	for s, goes := range map[*gossiptest.Site]record.ID{m.a: friday, m.b: sunday} {
		if call(m, s, api.ApplyPolicies, &api.PlanRequest{}); lists(s, goes) {
			t.Fatalf("site %s has expired nothing", s.Catalog.Site)
		}
	}

	m.expectKept(0)
	for _, s := range m.Sites {
		s.Eventually("the trash is empty, and one of the two is listed", func() (empty bool) {
			s.View(func(r kv.Reader) { empty = s.Catalog.Snapshots.Counts(r).Trashed == 0 })
			return empty && (lists(s, sunday) || lists(s, friday))
		})
	}
}

func TestAThinningIsRefusedOnceASnapshotThatItCountsOnHasExpired(t *testing.T) {
	m := startApart(t)
	call(m, m.a, api.Forget, &api.IDs{IDs: m.line[:1]})
	late := &catalog.Thinning{Displaced: []catalog.Displacement{{ID: m.line[1], Successor: m.line[3]}}, Kept: m.line[:1]}
	_, err := retention.ThinCommand(m.a.Catalog).Propose(t.Context(), m.a.Leader().Group, late)
	if rpc.CodeOf(err) != rpc.Overtaken || !lists(m.a, m.line[1]) {
		t.Errorf("it gave %v", err)
	}
}

func TestAFloorThatIsTurnedOnApartWinsAndBringsItsSnapshotsBack(t *testing.T) {
	m := startApart(t)
	m.expectKept()
	m.Cut(m.a, m.b)
	for range 3 { // so that this seems to be the later change
		if _, err := api.TurnFloorOff.Call(t.Context(), m.Client(m.Node("a", "kit"), rpc.Options{}), m.a.Leader().Addr, &api.FloorRequest{Hosts: "web"}); err != nil {
			t.Fatal(err)
		}
	}
	m.thin(m.a)
	call(m, m.b, api.TurnFloorOn, &api.FloorRequest{Hosts: "web"})
	m.expectKept(1)
	for _, s := range m.Sites {
		s.Eventually("the first snapshot is back", func() bool { return lists(s, m.line[0]) && !lists(s, m.line[1]) })
	}
}

func TestAFloorIsTurnedOffOnlyByASwitchThatKnewItWasOn(t *testing.T) {
	m := startApart(t)
	m.Heal()
	m.a.Eventually("the latest format is on", func() (on bool) {
		m.a.View(func(r kv.Reader) { on = formats.BetweenSites(r) == version.Latest })
		return on
	})
	turnOff := func(patterns ...string) {
		for _, hosts := range patterns {
			_, err := api.TurnFloorOff.Call(t.Context(), m.Client(m.Node("a", "kit"), rpc.Options{}), m.a.Leader().Addr, &api.FloorRequest{Hosts: hosts})
			meshtest.Must(t, err)
		}
	}
	expectLast := func(want api.FloorRule) {
		t.Helper()
		m.expectKept()
		for _, s := range m.Sites {
			list, err := api.ListPolicies.Call(t.Context(), m.Client(m.Admin(), rpc.Options{}), s.Leader().Addr, nil)
			if meshtest.Must(t, err); list.Floor[len(list.Floor)-1] != want {
				t.Errorf("the floor at %s is %v", s.Catalog.Site, list.Floor)
			}
		}
	}
	m.Cut(m.a, m.b)
	call(m, m.b, api.TurnFloorOn, &api.FloorRequest{Hosts: "test-ledger"})
	call(m, m.a, api.TurnFloorOn, &api.FloorRequest{Hosts: "db"})
	turnOff("scratch-*", "test-*")
	expectLast(api.FloorRule{Hosts: "test-ledger", On: true})
	turnOff("test-*")
	expectLast(api.FloorRule{Hosts: "test-*"})
}

func TestALateSwitchOfTheFloorUndoesNoLaterOne(t *testing.T) {
	m := startApart(t)
	m.Heal()
	for _, lateIsOn := range []bool{false, true} {
		turn := func(on bool, req *api.FloorRequest) (err error) {
			if on {
				_, err = api.TurnFloorOn.Call(t.Context(), m.Client(m.Admin(), rpc.Options{}), m.a.Leader().Addr, req)
			} else {
				_, err = api.TurnFloorOff.Call(t.Context(), m.Client(m.Node("a", "kit"), rpc.Options{}), m.a.Leader().Addr, req)
			}
			return err
		}
		look := func() uint64 {
			seen, err := api.BeginChange.Call(t.Context(), m.Client(m.Admin(), rpc.Options{}), m.a.Leader().Addr, nil)
			meshtest.Must(t, err)
			return *seen
		}
		late := &api.FloorRequest{Hosts: "db-*"}
		late.Try = &api.Try{Key: record.NewKey(), Seen: look()}
		meshtest.Must(t, turn(!lateIsOn, &api.FloorRequest{Hosts: "db-1"}))
		if err := turn(lateIsOn, late); rpc.CodeOf(err) != rpc.Overtaken {
			t.Errorf("a late switch to on=%t got %v", lateIsOn, err)
		}
		late.Try.Seen = look() // A command that still runs looks again.
		meshtest.Must(t, turn(!lateIsOn, &api.FloorRequest{Hosts: "web"}))
		meshtest.Must(t, turn(lateIsOn, late))
	}
}
