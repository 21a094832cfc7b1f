package gossip_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/mesh/gossip/gossiptest"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/test/virtual"
)

func commits(c *catalog.Catalog) consensus.Command[int, int] {
	return consensus.Command[int, int]{Kind: "commits", Apply: func(tx kv.Tx, _ consensus.Position, count *int) (*int, error) {
		for i := range *count {
			if _, err := c.Listings.Commit(tx, record.Snapshot{Host: fmt.Sprint("host-", i), Dataset: "default"}); err != nil {
				return nil, err
			}
		}
		return count, nil
	}}
}

// startSlow starts sites of one node, which takes that long for each record that it receives.
func startSlow(t *testing.T, recordCost time.Duration, sites ...string) *gossiptest.Mesh {
	return gossiptest.Start(t, gossiptest.Options{
		Sites: sites, Nodes: 1,
		Commands: func(c *catalog.Catalog) []consensus.AnyCommand { return []consensus.AnyCommand{commits(c)} },
		Configure: func(_ int, cfg *consensus.Config) {
			for i, command := range cfg.Commands {
				cfg.Commands[i] = gossip.SlowReceive(command, recordCost)
			}
		},
	})
}

func TestCommitsPassABacklogOfRecords(t *testing.T) {
	const missed, recordCost = 3000, 400 * time.Microsecond
	virtual.Test(t, func(t *testing.T) {
		m := startSlow(t, recordCost, "a", "b", "c", "late")
		origin, late := m.Sites[0], m.Sites[3]
		m.Cut(late, m.Sites[:3]...)
		if _, err := commits(origin.Catalog).Propose(t.Context(), origin.Leader().Group, new(missed)); err != nil {
			t.Fatal(err)
		}
		last := origin.Commit("last", time.Now())
		m.Sites[1].Copy(last)
		m.Sites[2].Copy(last)
		m.Heal()
		healed, longest := time.Now(), time.Duration(0)
		for known := false; !known && time.Since(healed) < time.Minute; _, known = late.Lookup(last) {
			began := time.Now()
			late.Commit("local", began)
			longest = max(longest, time.Since(began))
			time.Sleep(17 * time.Millisecond)
		}
		if took := time.Since(healed); longest > 25*time.Millisecond || took > time.Second+2*missed*recordCost {
			t.Errorf("the records took %v, and a commit waited for %v", took, longest)
		}
	})
}

func TestASiteThatIsRebuiltTakesRecordsInFewTurns(t *testing.T) {
	virtual.Test(t, func(t *testing.T) {
		const records = 4000
		m := startSlow(t, 400*time.Microsecond, "a", "wiped")
		origin, wiped := m.Sites[0], m.Sites[1]
		m.Spread(wiped.Commit("first", time.Now()))
		for _, stage := range []struct {
			name        string
			begin       func()
			leastInTurn uint64
		}{{"its replay", func() { wiped.Wipe(0); wiped.Restart(0) }, 130}, {"its fetching", func() {}, 80}} {
			m.Cut(wiped, origin)
			if _, err := commits(origin.Catalog).Propose(t.Context(), origin.Leader().Group, new(records)); err != nil {
				t.Fatal(err)
			}
			last := origin.Commit("last", time.Now())
			stage.begin()
			before := wiped.Leader().Group.Applied()
			m.Heal()
			wiped.Eventually("the last record has come", func() (known bool) {
				_, known = wiped.Lookup(last)
				return known
			})
			if entries := wiped.Leader().Group.Applied() - before; entries > records/stage.leastInTurn {
				t.Errorf("during %s they took %d entries", stage.name, entries)
			}
		}
	})
}
