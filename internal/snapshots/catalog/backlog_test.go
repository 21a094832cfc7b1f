//go:build unix

package catalog_test

import (
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/catalogtest"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

// BenchmarkBacklog reports what a missed snapshot costs one node of a returning site, through Raft and Pebble. The nights were
// slow, as real ones are, so each snapshot has records of its own: its commit, its verdict and another site's claim.
func BenchmarkBacklog(b *testing.B) {
	const hosts, nights = 9000, 3
	a, maker, third := catalogtest.Found(b)
	heads := make([][]record.ID, hosts)
	for i := range hosts * nights {
		began := time.Unix(1_800_000_000+int64(i/hosts)*86_400+int64(i%hosts), 0)
		id, err := maker.Listings.CommitAdding(maker.Disk, record.Snapshot{
			Host: hostName(i * 7919 % hosts), Dataset: "default", Time: began, Started: began, Paths: [][]byte{[]byte("/srv")}, Parents: heads[i%hosts],
			Key: record.NewKey(), Root: [32]byte{1}, Files: 50_000, Bytes: 1 << 34, Began: 1, Recipe: 1 << 60, Machine: 1 << 60,
		}, record.Added{Stored: 1 << 20})
		if err != nil {
			b.Fatal(err)
		}
		heads[i%hosts] = []record.ID{id}
		maker.Listings.Judge(maker.Disk, record.Judgement{ID: id, Verdict: record.Verdict{Judged: true}})
		third.Hear(third.Disk, maker)
		third.Listings.List(third.Disk, id)
	}
	var batches []ledger.Batch
	for have := ledger.Vector(a.Disk); ; {
		var batch ledger.Batch
		if batch, have = ledger.Missing(third.Disk, ledger.Peer{Log: ledger.Now(a.Disk).Log, Confirmed: have, Expected: have}); batch.Steps == nil {
			break
		}
		batches = append(batches, batch)
	}
	take := consensus.Change("take", func(tx kv.Tx, batch *ledger.Batch) error {
		if batch.Verified = len(batch.Steps); batch.Steps != nil {
			return a.Log.Receive(tx, *batch)
		}
		for k, v := range a.Disk.Scan([]byte("c"), []byte("n")) {
			tx.Set(k, v)
		}
		a.Tallies.Extend(tx)
		return nil
	})
	maker.Disk, third.Disk = nil, nil // The collector would go through them.

	for b.Loop() {
		group := consensustest.Start(b, consensustest.Options{Nodes: 1, Commands: []consensus.AnyCommand{take}}).Leader().Group
		began, used := time.Now(), cpuTime()
		for _, batch := range append([]ledger.Batch{{}}, batches...) {
			if _, err := take.Propose(b.Context(), group, &batch); err != nil {
				b.Fatal(err)
			}
		}
		b.ReportMetric(float64(time.Since(began).Microseconds())/(hosts*nights), "µs/snapshot")
		b.ReportMetric(float64((cpuTime()-used).Microseconds())/(hosts*nights), "CPU-µs/snapshot")
		group.Look(func(r kv.Reader) {
			if counts := a.Snapshots.Counts(r); counts.Pending != hosts*nights {
				b.Fatalf("the site ends with %+v", counts)
			}
		})
	}
}
