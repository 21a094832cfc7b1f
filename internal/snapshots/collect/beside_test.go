package collect

import (
	"context"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/mesh/meshtest"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
)

// BenchmarkBackupsBesideACollection times small backups while many packs are condemned and dropped, and then alone.
func BenchmarkBackupsBesideACollection(b *testing.B) {
	const packs, writers = 12_000, 24
	for b.Loop() {
		s := startSite(b, options{})
		chunks := storetest.Chunks(seeds.Add(1), packs, 100)
		var g errgroup.Group
		for i := range writers {
			n := s.node(s.Nodes[i%len(s.Nodes)])
			g.Go(func() (err error) {
				for j := i; j < packs && err == nil; j += writers {
					err = n.Store.Writer.Write(b.Context(), block.Build(chunks[j:j+1]))
				}
				return err
			})
		}
		meshtest.Must(b, g.Wait())
		var dropping, done atomic.Bool
		s.leader().reached = func(_ context.Context, at step) { dropping.Store(at == stepDrop) }
		began := time.Now()
		go func() {
			defer done.Store(true)
			s.gc()
		}()
		times := map[string][]time.Duration{}
		for len(times["alone"]) < 100 {
			kinds, asked := []string{"alone"}, time.Now()
			if !done.Load() {
				b.ReportMetric(time.Since(began).Seconds(), "s/gc")
				if kinds = []string{"beside"}; dropping.Load() {
					kinds = append(kinds, "drop")
				}
			}
			s.backup(storetest.Chunks(seeds.Add(1), 4, 1000))
			for _, kind := range kinds {
				times[kind] = append(times[kind], time.Since(asked))
			}
			time.Sleep(50 * time.Millisecond)
		}
		for kind, took := range times {
			slices.Sort(took)
			b.ReportMetric(took[len(took)/2].Seconds()*1000, "ms/p50-"+kind)
			b.ReportMetric(took[len(took)*9/10].Seconds()*1000, "ms/p90-"+kind)
		}
	}
}
