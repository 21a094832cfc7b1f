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

// BenchmarkNewLeader times how soon a leader asks another site for something, with some nights of 12,000 hosts pending.
// It also reports the heap that replication has gained once it has read them all. Use -benchtime 1x: 55 nights take ten minutes to commit.
func BenchmarkNewLeader(b *testing.B) {
	const hosts, batch = 12_000, 500
	commits := func(c *catalog.Catalog) consensus.Command[int, int] {
		return consensus.Command[int, int]{Kind: "commits", Apply: func(tx kv.Tx, _ consensus.Position, first *int) (*int, error) {
			for i := *first; i < *first+batch; i++ {
				s := record.Snapshot{Host: fmt.Sprint("host-", i%hosts), Dataset: "default", Root: chunk.Name{1}, Files: uint64(i), Time: time.Unix(int64(i), 0)}
				for _, head := range c.Snapshots.Heads(tx, s.Host, s.Dataset) {
					s.Parents = append(s.Parents, head.ID)
				}
				if _, err := c.Listings.Commit(tx, s); err != nil {
					return nil, err
				}
			}
			return first, nil
		}}
	}
	for _, nights := range []int{1, 5, 55} {
		b.Run(fmt.Sprint("nights=", nights), func(b *testing.B) {
			_, sites := meshtest.Start(b, meshtest.Options{
				Sites: 2, Nodes: 1, Idle: []string{"replicate", "detect", "retention", "meter"},
				Commands: func(c *catalog.Catalog) []consensus.AnyCommand { return []consensus.AnyCommand{commits(c)} },
			})
			origin, late := sites[0], sites[1]
			for first := 0; first < nights*hosts; first += batch {
				_, err := commits(origin.Catalog).Propose(b.Context(), origin.Leader().Group, &first)
				meshtest.Must(b, err)
			}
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
