package replicate_test

import (
	"context"
	"fmt"
	"runtime"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/wait"
)

// commitBatch is the commits from First on, among so many Hosts.
type commitBatch struct{ First, Count, Hosts int }

// emptyCommits commits snapshots that have no chunks.
func emptyCommits(c *catalog.Catalog) consensus.Command[commitBatch, int] {
	return consensus.Command[commitBatch, int]{Kind: "commits", Apply: func(tx kv.Tx, _ consensus.Position, b *commitBatch) (*int, error) {
		for i := b.First; i < b.First+b.Count; i++ {
			s := record.Snapshot{Host: fmt.Sprint("host-", i%b.Hosts), Dataset: "default", Root: chunk.Name{1}, Files: uint64(i)}
			s.Time = time.Unix(int64(i), 0)
			for _, head := range c.Snapshots.Heads(tx, s.Host, s.Dataset) {
				s.Parents = append(s.Parents, head.ID)
			}
			if _, err := c.Listings.Commit(tx, s); err != nil {
				return nil, err
			}
		}
		return &b.Count, nil
	}}
}

func withEmptyCommits(c *catalog.Catalog) []consensus.AnyCommand {
	return []consensus.AnyCommand{emptyCommits(c)}
}

func commitNights(tb testing.TB, origin *meshtest.Site, hosts, nights int) {
	const batch = 500
	for first := 0; first < nights*hosts; first += batch {
		_, err := emptyCommits(origin.Catalog).Propose(tb.Context(), origin.Leader().Group, &commitBatch{first, min(batch, nights*hosts-first), hosts})
		meshtest.Must(tb, err)
	}
}

// BenchmarkNewLeader times how soon a leader asks another site for something, with some nights of 12,000 hosts pending.
// It also reports the heap that replication has gained once it has read them all. Use -benchtime 1x: 55 nights take ten minutes to commit.
func BenchmarkNewLeader(b *testing.B) {
	const hosts = 12_000
	for _, nights := range []int{1, 5, 55} {
		b.Run(fmt.Sprint("nights=", nights), func(b *testing.B) {
			_, sites := meshtest.Start(b, meshtest.Options{
				Sites: 2, Nodes: 1, Idle: []string{"replicate", "detect", "retention", "meter"}, Commands: withEmptyCommits,
			})
			origin, late := sites[0], sites[1]
			commitNights(b, origin, hosts, nights)
			for pending := 0; pending < nights*hosts; time.Sleep(100 * time.Millisecond) {
				late.View(func(r kv.Reader) { pending = int(late.Catalog.Snapshots.Counts(r).Pending) })
			}
			asked := make(chan struct{}, 1)
			origin.Intercept(func(ctx context.Context, call rpc.Request, handle func() error) error {
				if call.Path == planPath {
					wait.Wake(asked)
					<-ctx.Done()
				}
				return handle()
			})
			leader, before, began := late.Lead(), liveHeap(), time.Now()
			leader.Run(leader.Replicator.Run)
			<-asked
			b.ReportMetric(time.Since(began).Seconds(), "s/first-request")
			for !leader.Replicator.HasReadAll() {
				time.Sleep(100 * time.Millisecond)
			}
			b.ReportMetric(time.Since(began).Seconds(), "s/read-all")
			b.ReportMetric((liveHeap()-before)/1e6, "MB/heap")
		})
	}
}

func liveHeap() float64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}
