package front_test

import (
	"errors"
	"strconv"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestAReadThatNeedsThreeDeadNodesSoonSendsTheHostAway(t *testing.T) {
	virtual.Test(t, testAReadThatNeedsThreeDeadNodesSoonSendsTheHostAway)
}

func testAReadThatNeedsThreeDeadNodesSoonSendsTheHostAway(t *testing.T) {
	m, sites := meshtest.Start(t, meshtest.Options{Nodes: 6, Setup: func(s *meshtest.Site, n *meshtest.Node) {
		serve(s, n, unmetered{}, anyName)
	}})
	s, h := sites[0], hostAt(t, m, sites[0])
	tree := manifesttest.Tree{}
	for i := range 200 {
		tree["/"+strconv.Itoa(i)] = manifesttest.File(string(sample.Noise(uint64(i), 16<<10)))
	}
	commit := h.prepareTree(tree, 200)
	snapshot := call(h, api.Commit, commit).Snapshot
	time.Sleep(10 * time.Second) // The site chooses its voters.
	view := s.Lead().Store.Roster.View()
	var victims []int
	voters := 0
	for _, n := range s.Running() {
		switch {
		case !view.Node(n.Group.Self().ID).Voter:
			victims = append(victims, n.Index)
		case voters < 2 && n != s.Leader():
			victims, voters = append(victims, n.Index), voters+1
		}
	}
	s.Kill(victims...)
	time.Sleep(10 * time.Second)

	h.Timing.Outage, h.Timing.Patience = time.Second, 5*time.Minute
	began := time.Now()
	_, err := client.Call(t.Context(), h.Site, api.Read, &api.ReadRequest{Snapshot: snapshot.ID, Names: commit.Receipts[0].Names})
	if took := time.Since(began); !errors.Is(err, client.ErrUnreachable) || took > 30*time.Second {
		t.Errorf("after %v, the read gives %v", took, err)
	}
}
