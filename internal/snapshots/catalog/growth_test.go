package catalog_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/format/record/recordtest"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

func TestAnUnknownFieldSurvivesRevivalCheckpointsAndARebuild(t *testing.T) {
	s := newStory(0, manualHost)
	draft, _ := record.DecodeSnapshot(recordtest.WithKey((&record.Snapshot{Host: "h", Dataset: "d"}).Encode(), 900, "of a later release"))
	id := mustCommit(t, s.a, draft)
	s.heal()
	s.forget(s.a, id)
	s.talk(s.sites...)
	if err := s.revive(s.c, id, true); err != nil {
		t.Fatal(err)
	}
	s.churn(100)
	s.rollBack(s.b, 0)
	s.heal()

	all, _ := ledger.Missing(s.a.disk, ledger.Peer{})
	for _, step := range all.Steps {
		if r, err := step.Record.Decode(); err == nil && bytes.Contains(r.Body.Commit, []byte("later")) {
			t.Error("the commit's record is left, so the revival's is not put to the test")
		}
	}
	for _, at := range s.sites {
		if e, _ := at.Snapshots.Lookup(at.disk, id); !e.Visible() || e.Snapshot.ID() != id || !bytes.Contains(e.Snapshot.Encode(), []byte("of a later release")) {
			t.Errorf("site %s has %+v", at.Site, e)
		}
	}
}

func TestAnUnknownBodyIsRelayedAndALaterVersionHoldsUpItsLog(t *testing.T) {
	s := newStory(0, manualHost)
	receive := func(signed record.Signed) error {
		return s.a.Log.Receive(s.a.disk, ledger.Batch{To: ledger.Now(s.a.disk).Log, Steps: []ledger.Step{{Record: signed}}})
	}
	unknown := recordtest.SignWithKey(record.Record{Site: "b", At: record.Dot{Log: 5, Seq: 1}}, siteKey("b"), 900, "later")
	if err := receive(unknown); err != nil {
		t.Fatal(err)
	}
	later := record.Record{Site: "b", At: record.Dot{Log: 5, Seq: 2}, Prev: unknown.Hash()}
	later.Body.Commit = recordtest.WithKey((&record.Snapshot{Host: "h", Dataset: "d"}).Encode(), 0, 5)
	if err := receive(later.Sign(siteKey("b"))); !errors.Is(err, record.ErrNewer) || ledger.Vector(s.a.disk).Has(later.At) {
		t.Errorf("a snapshot of a later version gave %v", err)
	}

	s.talk(s.a, s.c)
	all, _ := ledger.Missing(s.c.disk, ledger.Peer{})
	if !slices.ContainsFunc(all.Steps, func(step ledger.Step) bool { return bytes.Equal(step.Record, unknown) }) {
		t.Error("site c does not have the record as it was signed")
	}
}
