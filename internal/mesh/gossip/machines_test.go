package gossip_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/test/virtual"
)

func TestSupersededMachinesAskForTheSummaryThatEndsTheirReplay(t *testing.T) {
	virtual.Test(t, testSupersededMachinesAskForTheSummaryThatEndsTheirReplay)
}

func testSupersededMachinesAskForTheSummaryThatEndsTheirReplay(t *testing.T) {
	m, a, _, _ := start(t, 1)
	m.Spread(a.Commit("web", time.Now()))
	links := a.Gossip(a.Leader())
	if err := links.Set(t.Context(), "machines/rebuilt", fmt.Sprintf("a/%020d", 1), []byte("new:1")); err != nil {
		t.Fatal(err)
	}
	var log record.Log
	a.Eventually("the machines to stand down", func() (done bool) {
		a.View(func(r kv.Reader) { done, log = ledger.Superseded(r), rebuild.Inquire(a.Catalog.Mesh, r).Log })
		return done
	})
	// New links exchange summaries for a heartbeat or two anyway, which would hide the fault.
	time.Sleep(7 * time.Second)
	// This is what a record of the new machines begins.
	if err := links.Learn(t.Context(), &rebuild.Summary{To: log, Yours: record.Vector{log + 1: 1}}); err != nil {
		t.Fatal(err)
	}
	a.Eventually("the replay to end", func() (done bool) {
		a.View(func(r kv.Reader) { done = !rebuild.IsReplaying(r) })
		return done
	})
}
