//go:build linux

package e2e

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/test/lab/mesh"
)

// BenchmarkLeaderLoss has four hosts make small backups back to back, stops the
// leader, and reports the longest backup that any host then saw.
func BenchmarkLeaderLoss(b *testing.B) {
	for _, nodes := range []int{3, 6} {
		for _, fault := range []struct {
			name string
			stop func(*mesh.Node)
		}{{"none", func(*mesh.Node) {}}, {"stopped", (*mesh.Node).Stop}, {"killed", (*mesh.Node).Kill}, {"paused", (*mesh.Node).Pause}} {
			b.Run(fmt.Sprintf("nodes=%d/%s", nodes, fault.name), func(b *testing.B) {
				w := start(b, 1, nodes)
				site := w.Sites[0]
				var longest []time.Duration
				for b.Loop() {
					leader := w.leader(site)
					longest = append(longest, longestBackup(w, site, func() { fault.stop(leader) }))
					leader.Resume()
					w.heal(site)
				}
				slices.Sort(longest)
				b.ReportMetric(longest[len(longest)/2].Seconds(), "median-longest-s")
				b.ReportMetric(slices.Max(longest).Seconds(), "longest-s")
				b.ReportMetric(0, "ns/op")
			})
		}
	}
}

func longestBackup(w *world, site *mesh.Site, fault func()) time.Duration {
	var done atomic.Bool
	var hosts sync.WaitGroup
	longest := make([]time.Duration, 4)
	for i := range longest {
		hosts.Go(func() {
			for !done.Load() {
				began := time.Now()
				err := site.Ask(w.ctx, nil, "backup", "--host", fmt.Sprint("host-", i),
					"--stdin-from-command", "--stdin-filename", "data", "--", "head", "-c", "262144", "/dev/urandom")
				longest[i] = max(longest[i], time.Since(began))
				if err != nil {
					w.t.Error(err)
					return
				}
			}
		})
	}
	time.Sleep(300 * time.Millisecond)
	fault()
	time.Sleep(2 * time.Second)
	done.Store(true)
	hosts.Wait()
	return slices.Max(longest)
}
