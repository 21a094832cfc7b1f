package front_test

import (
	"math"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/version"
)

func TestABackupComesAfterTheHostsLastOneAtAnotherSite(t *testing.T) {
	_, h := start(t)
	after := func(last uint64) uint64 {
		call(h, api.Begin, &api.BeginRequest{Host: "web", Dataset: "d", Key: record.NewKey(), LastOrder: last})
		return h.backup("content", 1).Snapshot.Order
	}
	// The other site has overtaken by the time, and has then gone beyond any time that this one's clock shows.
	now := uint64(time.Now().UnixMicro())
	for _, last := range []uint64{now, now + uint64(time.Hour.Microseconds())} {
		if got := after(last); got <= last {
			t.Errorf("after %d came %d", last, got)
		}
	}
	if got := after(math.MaxUint64); got < now || got > 2*now {
		t.Errorf("a host moved the order to %d", got)
	}
}

func TestABackupComesAfterATryThatAnotherSiteMayHaveSaved(t *testing.T) {
	_, h := start(t)
	elsewhere := uint64(time.Now().UnixMicro()) // No Order that has been given is greater.
	call(h, api.Begin, &api.BeginRequest{Host: "web", Dataset: "d", Key: record.NewKey(), Unconfirmed: true})
	if got := h.backup("content", 1).Snapshot.Order; got <= elsewhere {
		t.Errorf("after a try of up to %d came %d", elsewhere, got)
	}
}

func TestACommitRecordsItsStartAndItsJobsPreviousCommit(t *testing.T) {
	s, h := start(t)
	meshtest.Must(t, s.Lead().Group.RaiseFormat(t.Context(), version.Latest))
	first := h.backup("content", 1).Snapshot
	begun := call(h, api.Begin, &api.BeginRequest{Host: "web", Dataset: "d", Key: record.NewKey(), Elapsed: time.Hour})
	if ago := time.Since(begun.Started); ago < time.Hour || begun.Started.Before(first.Time.Add(-time.Hour)) {
		t.Fatalf("a job that has run for an hour started %s ago", ago)
	}
	for started, want := range map[time.Time]time.Time{begun.Started: begun.Started, begun.Started.AddDate(1, 0, 0): {}, time.Unix(-5, 0): {}} {
		req := h.prepare("content", 1)
		req.Started = started
		s := call(h, api.Commit, req).Snapshot.Snapshot
		if s.Started.Unix() != want.Unix() || !s.CameNextAfter(&first) {
			t.Errorf("told of a start at %s, it has %s, and a previous commit at %s", started, s.Started, s.Previous)
		}
		first = s
	}
}
