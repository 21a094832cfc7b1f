//go:build linux

package e2e

import (
	"os"
	"testing"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/spindle"
)

// BenchmarkRebuild empties one node of six that hold b.N files of 64 MiB, and times
// the site until it is healthy. It runs the build that MESHVAULT_PREVIOUS names, if that is set.
func BenchmarkRebuild(b *testing.B) {
	for name, spindles := range map[string]string{"fast": "", "spindles": "shards"} {
		b.Run(name, func(b *testing.B) {
			if spindles != "" && os.Geteuid() != 0 {
				b.Skip("spindles need root")
			}
			w := startWith(b, mesh.Config{Program: os.Getenv(previous), Sites: 1, Nodes: 6, Spindles: spindles, SpindleSize: 4 << 30})
			site, lost := w.Sites[0], w.Sites[0].Nodes[1]
			for range b.N {
				w.change(64 << 20)
			}
			w.save(site)
			time.Sleep(10 * time.Second) // for merging, and for flash to be emptied
			before, work, cpu := w.heal(site), map[*mesh.Node]spindle.Work{}, time.Duration(0)
			lost.Kill()
			w.check(lost.Wipe(w.ctx))
			for _, n := range site.Nodes {
				cpu -= n.Usage().CPU
				if n.Spindle != nil {
					w.check(n.Spindle.Chill())
					n.Spindle.Pace(true)
					work[n] = n.Spindle.Work()
				}
			}
			began := time.Now()
			w.check(lost.Start())
			w.awaitStatus(site, "the rebuild", func(s *api.SiteStatus) bool {
				return s.Healthy && s.Nodes[1].ID != before.Nodes[1].ID && s.Storage.MovingPacks == 0
			})
			took, busiest := time.Since(began), time.Duration(0)
			for _, n := range site.Nodes {
				cpu += n.Usage().CPU
				if n.Spindle != nil {
					done := n.Spindle.Work().Plus(-1, work[n])
					b.Logf("%s: %+v", n.Name, done)
					busiest = max(busiest, done.Time())
				}
			}
			rebuilt := float64(before.Nodes[1].UsedBytes)
			b.ReportMetric(rebuilt/1e6/took.Seconds(), "rebuilt-MB/s")
			b.ReportMetric(cpu.Seconds()*1e9/rebuilt, "CPU-s/GB")
			b.ReportMetric(busiest.Seconds(), "busiest-s")
		})
	}
}
