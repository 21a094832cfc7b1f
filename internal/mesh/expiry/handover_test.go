package expiry_test

import (
	"encoding/hex"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/machines"
	"github.com/meshvault/meshvault/test/virtual"
)

// offered returns a snapshot in the trash that site c has, and that its old machines offer.
func (m *mesh) offered() record.ID {
	id, old := m.c.Commit("db", time.Now()), machines.Former{Site: "c", Nodes: []string{"old"}, Needed: true}
	ask(m, m.c, api.Forget, ids(id), "")
	links := m.c.Gossip(m.c.Leader())
	for _, s := range []record.Setting{
		{Topic: "machines/leftover", Key: old.Name() + "/" + hex.EncodeToString(id[:]), Value: []byte{1}},
		{Topic: "machines/former", Key: old.Name(), Value: kv.Encode(old)},
	} {
		if err := links.Set(m.t.Context(), s.Topic, s.Key, s.Value); err != nil {
			m.t.Fatal(err)
		}
	}
	m.a.Eventually("the offer arrives", func() bool {
		e, _ := m.a.Lookup(id)
		return slices.Contains(e.Holders, old.Name())
	})
	return id
}

func TestOtherSitesFetchTheTrashOfOldMachinesAlthoughTheNewOnesHaveIt(t *testing.T) {
	virtual.Test(t, testOtherSitesFetchTheTrashOfOldMachinesAlthoughTheNewOnesHaveIt)
}

func testOtherSitesFetchTheTrashOfOldMachinesAlthoughTheNewOnesHaveIt(t *testing.T) {
	m := start(t, map[string]time.Duration{"a": time.Hour})
	if e, _ := m.a.Lookup(m.offered()); !e.Refetched() {
		t.Fatalf("the snapshot is %+v", e)
	}
}

func TestAnUndeleteSaysWhatOldMachinesHaveYetToHandOver(t *testing.T) {
	virtual.Test(t, testAnUndeleteSaysWhatOldMachinesHaveYetToHandOver)
}

func testAnUndeleteSaysWhatOldMachinesHaveYetToHandOver(t *testing.T) {
	m := start(t, map[string]time.Duration{"a": time.Hour})
	id := m.offered()
	m.c.Kill(0)
	ask(m, m.a, api.RetireSites, &api.RetireRequest{Sites: []string{"c"}, Force: true}, "")
	if lost := ask(m, m.a, api.Lost, nil, ""); lost.InTrash != 1 || lost.Incomplete == "" {
		t.Errorf("site lost says %+v", lost)
	}
	if kept := ask(m, m.a, api.Undelete, ids(id), ""); len(kept.Lost) > 0 || !slices.Equal(kept.Coming, []record.ID{id}) {
		t.Errorf("the undelete says %+v", kept)
	}
	if kept := ask(m, m.a, api.Hold, ids(id), ""); len(kept.Lost) > 0 || !slices.Equal(kept.Coming, []record.ID{id}) {
		t.Errorf("out of the trash, a hold says %+v", kept)
	}
}
