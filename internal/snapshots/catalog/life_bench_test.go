//go:build unix

package catalog_test

import (
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/catalogtest"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

// BenchmarkLife reports the CPU time that a snapshot costs one node at each step of its life, through Raft and Pebble.
// The node is site a of three. Site b makes 16 nights of 500 hosts, and then expires the first 12.
func BenchmarkLife(b *testing.B) {
	const hosts, nights, expired, part = 500, 16, 12, 100
	a, maker, third := catalogtest.Found(b)
	var change func(kv.Tx)
	run := consensus.Change("run", func(tx kv.Tx, _ *int) error { change(tx); return nil })
	group := consensustest.Start(b, consensustest.Options{Nodes: 1, Commands: []consensus.AnyCommand{run}}).Leader().Group
	spent := map[string]time.Duration{}
	timed := func(step string, f func()) {
		began := cpuTime()
		f()
		spent[step] += cpuTime() - began
	}
	apply := func(step string, f func(kv.Tx)) {
		timed(step, func() {
			change = f
			if _, err := run.Propose(b.Context(), group, new(0)); err != nil {
				b.Fatal(err)
			}
		})
	}
	hear := func(step string, from *catalogtest.Site) {
		for {
			var have ledger.Progress
			group.Look(func(r kv.Reader) { have = ledger.ProgressSince(r, ledger.Cursor{}) })
			batch, _ := ledger.Missing(from.Disk, ledger.Peer{Log: have.At.Log, Confirmed: have.Have, Expected: have.Have})
			if batch.Verified = len(batch.Steps); batch.Steps == nil {
				return
			}
			apply(step, func(tx kv.Tx) {
				if err := a.Log.Receive(tx, batch); err != nil {
					b.Error(err)
				}
			})
		}
	}
	apply("", func(tx kv.Tx) {
		for k, v := range a.Disk.Scan([]byte("c"), []byte("d")) {
			tx.Set(k, v)
		}
		a.Tallies.Extend(tx)
	})

	var ids []record.ID
	for i := range hosts * nights {
		s := record.Snapshot{
			Host: hostName(i % hosts), Dataset: "default", Time: time.Unix(int64(i/hosts)*86_400, 0), Paths: [][]byte{[]byte("/srv")},
			Key: record.Key{1, byte(i), byte(i >> 8)}, Files: 50_000, Bytes: 1 << 34,
		}
		s.Parents = idsOf(maker.Snapshots.Heads(maker.Disk, s.Host, s.Dataset))
		id, err := maker.Listings.CommitAdding(maker.Disk, s, record.Added{Stored: 1 << 20})
		if err != nil {
			b.Fatal(err)
		}
		ids = append(ids, id)
	}
	hear("commit", maker)
	third.Hear(third.Disk, maker)
	for some := range slices.Chunk(ids, part) {
		third.Listings.List(third.Disk, some...)
		apply("list", func(tx kv.Tx) { a.Listings.List(tx, some...) })
	}
	hear("claim", third)

	var going []catalog.Displacement
	for i, id := range ids[:hosts*expired] {
		going = append(going, catalog.Displacement{ID: id, Successor: ids[hosts*expired+i%hosts]})
	}
	for some := range slices.Chunk(going, part) {
		maker.Lives.DisplaceKnowing(maker.Disk, ledger.Vector(maker.Disk), some)
	}
	hear("expire", maker)
	third.Hear(third.Disk, maker)
	for waits := true; waits; group.Look(func(r kv.Reader) { _, waits = a.Trash.NextTick(r, 1) }) {
		apply("tick", func(tx kv.Tx) { a.Trash.Tick(tx, a.Trash.Elapsed(tx)+2) })
	}
	for {
		var due []record.Dot
		timed("due", func() { group.Look(func(r kv.Reader) { due = a.Trash.Due(r, 0) }) })
		if len(due) == 0 {
			break
		}
		for some := range slices.Chunk(due, part) {
			apply("release", func(tx kv.Tx) { a.Trash.Release(tx, some, 0) })
		}
	}
	for step, site := range []*catalogtest.Site{maker, third} {
		for due := site.Trash.Due(site.Disk, 0); len(due) > 0; due = site.Trash.Due(site.Disk, 0) {
			for some := range slices.Chunk(due, part) {
				site.Trash.Release(site.Disk, some, 0)
			}
		}
		hear([]string{"released", "freed"}[step], site)
	}
	group.Look(func(r kv.Reader) {
		if counts := a.Snapshots.Counts(r); counts.Trashed != 0 || counts.Visible != hosts*(nights-expired) {
			for t := range a.Trash.All(r, 0) {
				b.Fatalf("the site ends with %+v, since %q and it waits for %v", counts, t.Obstacle, t.WaitingFor)
			}
		}
	})

	b.ReportMetric(0, "ns/op")
	for _, step := range []string{"commit", "list", "claim"} {
		b.ReportMetric(float64(spent[step].Microseconds())/(hosts*nights), "µs/"+step)
	}
	for _, step := range []string{"expire", "tick", "due", "release", "released", "freed"} {
		b.ReportMetric(float64(spent[step].Microseconds())/(hosts*expired), "µs/"+step)
	}
}

func cpuTime() time.Duration {
	var used syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &used) // It fails only for a wrong argument.
	return time.Duration(used.Utime.Nano() + used.Stime.Nano())
}
