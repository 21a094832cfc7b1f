package front_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestAnAnswerWaitsForItsVerdictOrSaysThatItIsPending(t *testing.T) {
	m, sites := startMesh(t, 1, unmetered{}, "detect")
	h := hostAt(t, m, sites[0])
	good, small := h.backup("all", 100), h.backup("some", 10)
	if listed := call(h, api.Snapshots, &api.SnapshotsRequest{}).Snapshots; len(listed) != 2 || listed[1].Verdict.Judged {
		t.Fatalf("without a detector the site lists %+v", listed)
	}
	for _, n := range sites[0].Nodes {
		node := sites[0].Parts(n)
		node.Run(node.Detector.Run)
	}
	latest := call(h, api.FindLatest, &api.LatestRequest{Dataset: "d"}).Listed
	if kept := latest.Verdict.LastGood(); latest.ID != small.ID || !latest.Verdict.Shrunken() || len(kept) != 1 || kept[0] != good.ID {
		t.Errorf("latest is %+v", latest)
	}
}

func TestAHostsCommitIsJudgedAtOnceThoughNobodyAsks(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		s, h := start(t)
		saved := h.backup("content", 1)
		time.Sleep(3 * time.Second)
		s.View(func(r kv.Reader) {
			if e, _ := s.Catalog.Snapshots.Lookup(r, saved.ID); !e.Verdict.Judged {
				t.Error("it has no verdict")
			}
		})
	})
}
