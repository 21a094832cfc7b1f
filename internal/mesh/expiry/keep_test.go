package expiry_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestAHoldOrUndeleteSaysWhetherASecondSiteHasIt(t *testing.T) {
	virtual.Test(t, testAHoldOrUndeleteSaysWhetherASecondSiteHasIt)
}

func testAHoldOrUndeleteSaysWhetherASecondSiteHasIt(t *testing.T) {
	m := start(t, map[string]time.Duration{"c": time.Hour})
	id := m.snapshot()
	m.c.Eventually("another site to hear of a hold in time", func() bool { return !ask(m, m.c, api.Hold, ids(id), "").Alone })
	m.Cut(m.c, m.a, m.b)
	for _, method := range []rpc.Method[api.IDs, api.Kept]{api.Hold, api.Undelete} {
		if !ask(m, m.c, method, ids(id), "").Alone {
			t.Errorf("%s at a site that is cut off passes for safe", method.Path)
		}
	}
}

func TestARequestThatComesLateUndoesNothing(t *testing.T) {
	virtual.Test(t, testARequestThatComesLateUndoesNothing)
}

func testARequestThatComesLateUndoesNothing(t *testing.T) {
	m := start(t, map[string]time.Duration{"a": time.Hour})
	id := m.snapshot()
	identify := func() *api.IDs {
		return ask(m, m.a, api.Identify, &api.IdentifyRequest{Prefixes: []string{id.String()}}, "")
	}
	late := identify()
	ask(m, m.a, api.Undelete, ids(id), "")
	ask(m, m.a, api.Forget, late, rpc.Conflict)
	late = identify()
	ask(m, m.a, api.Hold, ids(id), "")
	ask(m, m.a, api.Unhold, late, rpc.Conflict)
	if entry, _ := m.a.Lookup(id); !entry.Held {
		t.Fatalf("the late requests left %+v", entry)
	}
	for want := range 2 {
		if got := ask(m, m.a, api.Unhold, identify(), "").NotHeld; len(got) != want {
			t.Errorf("removal %d found no hold on %v", want+1, got)
		}
	}
}

func TestAHoldThatUndeletesCountsAsAnUndelete(t *testing.T) {
	virtual.Test(t, testAHoldThatUndeletesCountsAsAnUndelete)
}

func testAHoldThatUndeletesCountsAsAnUndelete(t *testing.T) {
	m := start(t, map[string]time.Duration{"a": time.Hour})
	id := m.snapshot()
	ask(m, m.a, api.Forget, ids(id), "")
	ask(m, m.a, api.Hold, ids(id), "")
	if entry, _ := m.a.Lookup(id); entry.Undeleted == 0 || !entry.Held {
		t.Errorf("the hold left %+v", entry)
	}
}

func TestAHoldThatIsRepeatedAfterACrashCountsAsAnUndelete(t *testing.T) {
	virtual.Test(t, testAHoldThatIsRepeatedAfterACrashCountsAsAnUndelete)
}

func testAHoldThatIsRepeatedAfterACrashCountsAsAnUndelete(t *testing.T) {
	m := start(t, map[string]time.Duration{"a": time.Hour})
	trashed, live := m.snapshot(), m.snapshot()
	ask(m, m.a, api.Forget, ids(trashed), "")
	// A node dies after the first entry that it writes for the call, and the command calls again.
	first := consensus.Command[api.IDs, rpc.Empty]{Kind: "catalog.hold.2"}
	if _, err := first.Propose(t.Context(), m.a.Leader().Group, ids(trashed, live)); err != nil {
		t.Fatal(err)
	}
	ask(m, m.a, api.Hold, ids(trashed, live), "")
	for id, undeleted := range map[record.ID]bool{trashed: true, live: false} {
		if entry, _ := m.a.Lookup(id); (entry.Undeleted != 0) != undeleted || !entry.Held {
			t.Errorf("from the trash: %t, but undeleted at %v, held: %t", undeleted, entry.Undeleted, entry.Held)
		}
	}
}

func TestTheSiteWithTheLongestTrashIsNotRetiredWhileItRuns(t *testing.T) {
	virtual.Test(t, testTheSiteWithTheLongestTrashIsNotRetiredWhileItRuns)
}

func testTheSiteWithTheLongestTrashIsNotRetiredWhileItRuns(t *testing.T) {
	m := start(t, map[string]time.Duration{"c": time.Hour})
	m.snapshot()
	retire := &api.RetireRequest{Sites: []string{"c"}, Force: true}
	ask(m, m.a, api.RetireSites, retire, rpc.Conflict)
	m.Cut(m.c, m.a, m.b)
	ask(m, m.a, api.RetireSites, retire, "")
}

func TestASnapshotComesBackIfItsSuccessorIsLost(t *testing.T) {
	virtual.Test(t, testASnapshotComesBackIfItsSuccessorIsLost)
}

func testASnapshotComesBackIfItsSuccessorIsLost(t *testing.T) {
	m := start(t, map[string]time.Duration{"a": time.Hour})
	old := m.snapshot()
	next := m.c.Commit("web", time.Now(), old)
	if _, err := displace(m.c.Catalog).Propose(t.Context(), m.c.Leader().Group, &catalog.Displacement{ID: old, Successor: next}); err != nil {
		t.Fatal(err)
	}
	m.a.Eventually("the expiry", func() bool {
		entry, _ := m.a.Lookup(old)
		return entry.Expired()
	})
	m.c.Kill(0)
	ask(m, m.a, api.RetireSites, &api.RetireRequest{Sites: []string{"c"}}, "")
	m.b.Eventually("the snapshot to be listed again", func() bool {
		entry, _ := m.b.Lookup(old)
		return entry.Visible()
	})
}

// displace stands in for a policy.
func displace(c *catalog.Catalog) consensus.Command[catalog.Displacement, rpc.Empty] {
	return consensus.Change("test.displace", func(tx kv.Tx, d *catalog.Displacement) error {
		c.Lives.Displace(tx, []catalog.Displacement{*d})
		return nil
	})
}

func TestARepeatedForgetSucceedsOnceTheSnapshotIsFreed(t *testing.T) {
	virtual.Test(t, testARepeatedForgetSucceedsOnceTheSnapshotIsFreed)
}

func testARepeatedForgetSucceedsOnceTheSnapshotIsFreed(t *testing.T) {
	m := start(t, nil)
	identify := func(id record.ID) *api.IDs {
		return ask(m, m.a, api.Identify, &api.IdentifyRequest{Prefixes: []string{id.String()}}, "")
	}
	request := identify(m.snapshot())
	ask(m, m.a, api.Forget, request, "")
	m.freed(request.IDs[0], m.Sites...)
	for _, s := range m.Sites {
		ask(m, s, api.Forget, request, "")
		ask(m, s, api.Undelete, request, rpc.NotFound)
	}
	m.Cut(m.c, m.a, m.b)
	ask(m, m.c, api.Forget, identify(m.a.Commit("web", time.Now())), rpc.NotFound)
}
