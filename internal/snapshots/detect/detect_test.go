package detect_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/manifest/manifesttest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/test/virtual"
)

// startWith starts two sites, in which only some nodes run a detector, and backs up at the first.
func startWith(t *testing.T, runs func(*meshtest.Site, *meshtest.Node) bool) (a, b *meshtest.Site, ids []record.ID) {
	_, sites := meshtest.Start(t, meshtest.Options{Sites: 2, Idle: []string{"detect"}, Setup: func(s *meshtest.Site, n *meshtest.Node) {
		if runs(s, n) {
			n.Run(n.Detector.Run)
		}
	}})
	for i := range 8 { // They fall to different nodes.
		snap := meshtest.Build(manifesttest.Tree{"/file": manifesttest.File("content")})
		snap.Host = fmt.Sprint("host", i)
		ids = append(ids, sites[0].Save(snap).ID)
	}
	return sites[0], sites[1], ids
}

func judged(s *meshtest.Site, ids []record.ID) (count int) {
	s.View(func(r kv.Reader) {
		for _, id := range ids {
			if e, _ := s.Catalog.Snapshots.Lookup(r, id); e.Verdict.Judged {
				count++
			}
		}
	})
	return count
}

func TestWhoJudgesAndWhen(t *testing.T) {
	for name, c := range map[string]struct {
		runs         func(*meshtest.Site, *meshtest.Node) bool
		none, within time.Duration
	}{
		"the origin":       {func(s *meshtest.Site, _ *meshtest.Node) bool { return s.Catalog.Site == "a" }, 0, 3 * time.Second},
		"one of its nodes": {func(s *meshtest.Site, n *meshtest.Node) bool { return s.Catalog.Site == "a" && n.Index == 0 }, 0, 65 * time.Second},
		"another site":     {func(s *meshtest.Site, _ *meshtest.Node) bool { return s.Catalog.Site == "b" }, 20 * time.Second, 20 * time.Second},
	} {
		check := func(t *testing.T) {
			a, b, ids := startWith(t, c.runs)
			if time.Sleep(c.none); c.none > 0 && judged(b, ids) > 0 {
				t.Errorf("%s has not left the origin any time", name)
			}
			if time.Sleep(c.within); judged(a, ids) < len(ids) || judged(b, ids) < len(ids) {
				t.Errorf("%s has given the sites %d and %d of %d verdicts", name, judged(a, ids), judged(b, ids), len(ids))
			}
		}
		t.Run(name, func(t *testing.T) { virtual.Test(t, check) })
	}
}

func TestACallerThatWaitsHurriesAnotherSite(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		a, b, ids := startWith(t, func(s *meshtest.Site, _ *meshtest.Node) bool { return s.Catalog.Site == "b" })
		if a.Lead().Detector.Await(t.Context(), ids[0])[ids[0]].Judged {
			t.Fatal("a site without a detector has a verdict")
		}
		if b.Lead().Detector.Await(t.Context(), ids[0])[ids[0]].Pending() || judged(b, ids) != 1 {
			t.Errorf("after a wait for one verdict there are %d", judged(b, ids))
		}
	})
}

func TestTheOriginJudgesACommitThatNoNodeRemembers(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		_, sites := meshtest.Start(t, meshtest.Options{})
		s := sites[0]
		proof := s.Prove(s.Upload(meshtest.Build(manifesttest.Tree{"/file": manifesttest.File("content")})), record.ID{})
		id, err := s.Lead().Commit(t.Context(), record.Snapshot{Host: "web", Dataset: "d", Key: record.NewKey()}, proof, record.Added{})
		meshtest.Must(t, err)
		if time.Sleep(8 * time.Second); judged(s, []record.ID{id}) == 0 {
			t.Error("it has no verdict")
		}
	})
}
