package catalog_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

var snapshots = flag.Int("snapshots", 24_000, "how many snapshots the benchmarks' catalog holds")

const hosts = 12_000

func hostName(i int) string { return fmt.Sprintf("host-%05d", i%hosts) }

// BenchmarkCatalog times the catalog on a one-node site, through Raft and
// Pebble on a file system in memory, with 12,000 hosts and -snapshots snapshots.
func BenchmarkCatalog(b *testing.B) {
	founders := []record.Site{memberOf("a")}
	c := catalog.New(members.Mesh{Site: "a", Founders: founders}, siteKey("a"), pin.Holds)
	night := consensus.Change("night", func(tx kv.Tx, span *[2]int) error {
		members.Introduce(c.Log, tx, founders)
		for i := span[0]; i < span[1]; i++ {
			s := record.Snapshot{
				Host: hostName(i), Dataset: "default", Time: time.Unix(int64(i), 0), Paths: [][]byte{[]byte("/srv")},
				Key: record.Key{1, byte(i), byte(i >> 8), byte(i >> 16), byte(i >> 24)}, Files: 50_000, Bytes: 1 << 34,
			}
			s.Parents = idsOf(c.Snapshots.Heads(tx, s.Host, s.Dataset))
			if _, err := c.Listings.Commit(tx, s); err != nil {
				return err
			}
		}
		return nil
	})
	// lapse puts some hosts' seven oldest snapshots in the trash, and makes their others pending.
	lapse := consensus.Change("lapse", func(tx kv.Tx, span *[2]int) error {
		for i := span[0]; i < span[1]; i++ {
			ids := idsOf(slices.Collect(c.Snapshots.Visible(tx, hostName(i), "", nil)))
			old := min(7, len(ids))
			c.Listings.Unlist(tx, ids[old:]...)
			if err := c.Lives.Forget(tx, ids[:old]...); err != nil {
				return err
			}
		}
		return nil
	})
	extend := consensus.Change("extend", func(tx kv.Tx, _ *int) error {
		c.Tallies.Extend(tx)
		return nil
	})
	group := consensustest.Start(b, consensustest.Options{
		Nodes: 1, Commands: []consensus.AnyCommand{night, lapse, extend},
		OnColdStart: func(tx kv.Tx, _ consensus.Position, nonce [16]byte) { c.Log.Open(tx, nonce) },
	}).Leader().Group
	next := 0
	commit := func(n int) {
		if _, err := night.Propose(b.Context(), group, &[2]int{next, next + n}); err != nil {
			b.Fatal(err)
		}
		next += n
	}
	for next < *snapshots {
		commit(500)
	}

	read := func(name string, f func(r kv.Reader, i int)) {
		b.Run(name, func(b *testing.B) {
			for i := 0; b.Loop(); i += 7919 {
				group.View(func(r kv.Reader, _ consensus.Position) { f(r, i) })
			}
		})
	}
	read("heads", func(r kv.Reader, i int) { c.Snapshots.Heads(r, hostName(i), "default") })
	read("one host", func(r kv.Reader, i int) { _ = slices.Collect(c.Snapshots.Visible(r, hostName(i), "", nil)) })
	read("every head", func(r kv.Reader, _ int) { c.Snapshots.Heads(r, "", "") })
	read("roots", func(r kv.Reader, _ int) {
		for e := range c.Snapshots.Roots(r) {
			_ = e
		}
	})
	b.Run("100 commits", func(b *testing.B) {
		for b.Loop() {
			commit(100)
		}
	})

	for i := 0; i < hosts; i += 10 {
		if _, err := lapse.Propose(b.Context(), group, &[2]int{i, i + 10}); err != nil {
			b.Fatal(err)
		}
	}
	count := func(r kv.Reader, _ int) {
		_ = slices.AppendSeq(slices.Collect(c.Tallies.Unlisted(r)), c.Trash.Tallies(r))
	}
	read("count by a scan", count)
	began := time.Now()
	for tallied := false; !tallied; group.Look(func(r kv.Reader) { tallied = c.Tallies.Tallied(r) }) {
		if _, err := extend.Propose(b.Context(), group, new(0)); err != nil {
			b.Fatal(err)
		}
	}
	b.Logf("making the tallies took %v", time.Since(began))
	read("count by the tallies", count)
}
