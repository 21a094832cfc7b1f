package surplus_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

var snapshots = flag.Int("snapshots", 24_000, "how many snapshots the benchmark's catalog holds")

// commit adds the snapshots with a span of numbers, which go round 12,000 hosts.
func commit(c *catalog.Catalog) consensus.Command[[2]int, struct{}] {
	return consensus.Command[[2]int, struct{}]{Kind: "commit", Apply: func(tx kv.Tx, _ consensus.Position, span *[2]int) (*struct{}, error) {
		for i := span[0]; i < span[1]; i++ {
			s := record.Snapshot{Host: fmt.Sprintf("host-%05d", i%12_000), Dataset: "d", Time: time.Unix(int64(i), 0), Paths: [][]byte{[]byte("/srv")}}
			s.Parents = c.Snapshots.Parents(tx, s.Host, s.Dataset, c.Snapshots.Heads(tx, s.Host, s.Dataset))
			if _, err := c.Listings.Commit(tx, s); err != nil {
				return nil, err
			}
		}
		return &struct{}{}, nil
	}}
}

// listSome lists some of the pending snapshots after the one with a Seq, as if they had been fetched. It returns the last one's.
func listSome(c *catalog.Catalog) consensus.Command[uint64, uint64] {
	return consensus.Command[uint64, uint64]{Kind: "list", Apply: func(tx kv.Tx, _ consensus.Position, after *uint64) (*uint64, error) {
		var ids []record.ID
		last := *after
		for e := range c.Snapshots.Pending(tx, last) {
			if ids, last = append(ids, e.ID), e.Seq; len(ids) == 500 {
				break
			}
		}
		c.Listings.List(tx, ids...)
		return &last, nil
	}}
}

// BenchmarkChangeOfRule has a site of one node drop -snapshots snapshots, and then want them all back.
// It times the commits that the site makes meanwhile, twenty a second. The snapshots have no data.
func BenchmarkChangeOfRule(b *testing.B) {
	m, sites := meshtest.Start(b, meshtest.Options{
		Sites: 2, Nodes: 1, Idle: []string{"replicate", "detect", "retention"},
		Commands: func(c *catalog.Catalog) []consensus.AnyCommand { return []consensus.AnyCommand{commit(c), listSome(c)} },
	})
	keeper, other := sites[0], sites[1]
	counts := func() (n catalog.Counts, sorting bool) {
		other.View(func(r kv.Reader) { n, sorting = other.Catalog.Snapshots.Counts(r), catalog.Sorting(r) })
		return n, sorting
	}
	m.KeepAt("a", "b")
	total, listed := int64(*snapshots), new(uint64)
	for next, n := 0, (catalog.Counts{}); n.Visible < total; n, _ = counts() {
		if next < *snapshots && int64(next) < n.Visible+5000 {
			_, err := commit(keeper.Catalog).Propose(b.Context(), keeper.Leader().Group, &[2]int{next, min(next+500, *snapshots)})
			meshtest.Must(b, err)
			next += 500
		}
		var err error
		listed, err = listSome(other.Catalog).Propose(b.Context(), other.Leader().Group, listed)
		meshtest.Must(b, err)
	}

	next := *snapshots
	measure := func(name string, done func(began time.Time) bool) {
		var waits []time.Duration
		began := time.Now()
		for ; len(waits) == 0 || !done(began); next++ {
			time.Sleep(50 * time.Millisecond)
			at := time.Now()
			_, err := commit(other.Catalog).Propose(b.Context(), other.Leader().Group, &[2]int{next, next + 1})
			meshtest.Must(b, err)
			waits = append(waits, time.Since(at))
		}
		took := time.Since(began)
		slices.Sort(waits)
		b.Logf("%s: %.0f s, %.1f commits a second, which took %v (p50), %v (p99) and %v (longest)", name, took.Seconds(), float64(len(waits))/took.Seconds(),
			waits[len(waits)/2], waits[len(waits)*99/100], waits[len(waits)-1])
	}
	keepAt := func(keepers ...string) {
		rule := members.Rule{Name: members.DefaultRule, Sites: keepers, Copies: len(keepers), Recent: 1}
		meshtest.Must(b, other.Gossip(other.Leader()).Assign(b.Context(), rule.Assignment()))
	}
	quiet := func(began time.Time) bool { return time.Since(began) > 15*time.Second }
	measure("before", quiet)
	keepAt("a")
	measure("dropping", func(time.Time) bool {
		n, _ := counts()
		return n.Elsewhere >= total
	})
	measure("as a branch", quiet)
	keepAt("a", "b")
	measure("sorting back", func(time.Time) bool {
		_, sorting := counts()
		return !sorting
	})
}
