//go:build linux

package monitoring_test

import (
	"fmt"
	"math"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/workload"
)

// trial is a mesh of three sites on shaped links. The last is watched.
type trial struct {
	*mesh.Mesh
	b       *testing.B
	network *links.Network
	fleet   *workload.Workload
}

// BenchmarkEstimates compares each estimate that a site gives with the real end. It needs root.
// SEED chooses the data, and TRACE prints each answer.
func BenchmarkEstimates(b *testing.B) {
	b.Run("uneven", func(b *testing.B) {
		t := newTrial(b, "exports", 0.15, 2, 0)
		t.shape(100, 10, 2)
		t.watch(t.night)
	})
	b.Run("long", func(b *testing.B) {
		t := newTrial(b, "exports", 0.8, 2, 0)
		t.shape(100, 10, 2)
		t.watch(t.night)
	})
	b.Run("lopsided", func(b *testing.B) { // The fast link runs out of work, and can relay little.
		t := newTrial(b, "exports", 0.15, 2, 0)
		t.shape(0.5, 16, 4)
		t.watch(t.night)
	})
	b.Run("relay", func(b *testing.B) {
		t := newTrial(b, "exports", 0.15, 1, 0)
		t.shape(6, 6, 100)
		t.watch(t.night)
	})
	b.Run("linkcaps", func(b *testing.B) {
		t := newTrial(b, "exports", 0.15, 1, 0)
		t.limit("hamburg:newark", "6Mbit")
		t.limit("hamburg:santos", "6Mbit")
		t.watch(t.night)
	})
	b.Run("sitecap", func(b *testing.B) {
		t := newTrial(b, "exports", 0.15, 2, 0)
		t.limit("santos", "12Mbit")
		t.watch(t.night)
	})
	b.Run("deltas", func(b *testing.B) {
		t := newTrial(b, "mixed", 0.1, 2, 0)
		t.nights(1)
		t.shape(12, 6, 3)
		t.watch(t.night)
	})
	b.Run("ownhosts", func(b *testing.B) { // The site's own hosts bring some of what the others offer.
		t := newTrial(b, "mixed", 0.1, 3, 0)
		t.nights(1)
		t.shape(10, 5, 2)
		t.watch(t.night)
	})
	for name, kind := range map[string]string{"backlog": "mixed", "dbbacklog": "databases"} {
		b.Run(name, func(b *testing.B) {
			t := newTrial(b, kind, 0.1, 2, 0)
			t.nights(1)
			t.network.Partition(2)
			for range 3 {
				t.night()
			}
			t.shape(100, 18, 6)
			if kind == "databases" {
				t.shape(100, 1.5, 0.5)
			}
			t.watch(t.network.Heal)
		})
	}
	for name, kind := range map[string]string{"rebuild": "estate", "agedrebuild": "estate", "unsharedrebuild": "exports"} {
		b.Run(name, func(b *testing.B) {
			t := newTrial(b, kind, 0.05, 2, 0)
			t.nights(1)
			forget := []string{"forget"}
			for _, s := range t.listed(t.Sites[0]) {
				forget = append(forget, s.ID)
			}
			if t.nights(3); name == "agedrebuild" {
				say(b, t.Sites[0], forget...)
				say(b, t.Sites[0], "gc")
			}
			harness.Kill(t.Sites[2].Nodes...)
			for _, n := range t.Sites[2].Nodes {
				harness.Check(b, n.Wipe(b.Context()))
			}
			t.shape(100, 8, 3)
			t.watch(t.startLast)
		})
	}
	b.Run("join", func(b *testing.B) {
		t := newTrial(b, "mixed", 0.1, 2, 1)
		t.nights(3)
		t.shape(100, 20, 8)
		t.watch(t.join)
	})
	b.Run("joinmany", func(b *testing.B) { // Its snapshots take longer than its bytes.
		t := newTrial(b, "small-hosts", 0.25, 2, 1)
		t.nights(10)
		t.shape(100, 20, 8)
		t.watch(t.join)
	})
}

func newTrial(b *testing.B, kind string, scale float64, origins, unborn int) *trial {
	network, err := links.New(links.Config{Topology: links.Standard(3)})
	harness.Check(b, err)
	b.Cleanup(network.Close)
	var seed uint64
	_, _ = fmt.Sscan(os.Getenv("SEED"), &seed) // It may be unset.
	fleet, err := workload.New(b.Context(), workload.Config{Kind: kind, Seed: seed, Scale: scale, Sites: origins, Dir: b.TempDir()})
	harness.Check(b, err)
	return &trial{harness.Start(b, mesh.Config{Network: network, Unborn: unborn, Trash: "0s"}), b, network, fleet}
}

// shape sets the Mbit/s between sites 0 and 1, 0 and 2, and 1 and 2.
func (t *trial) shape(mbit ...float64) {
	harness.Check(t.b, t.network.Change(func(from, to int, s *links.Shape) { s.Mbit = mbit[from+to-1] }))
}

func (t *trial) limit(what, rate string) {
	for _, site := range t.Sites {
		say(t.b, site, "limit", "set", what, rate)
	}
}

func (t *trial) night() { t.backUp("1") }

// nights waits until all sites have them.
func (t *trial) nights(n int) {
	for range n {
		t.backUp("all")
	}
}

func (t *trial) backUp(waitFor string) {
	_, err := t.fleet.Next(t.b.Context())
	harness.Check(t.b, err)
	var hosts errgroup.Group
	hosts.SetLimit(48)
	for _, host := range t.fleet.Hosts {
		hosts.Go(func() error {
			return t.Sites[host.Site].Ask(t.b.Context(), nil, "backup", host.Dir, "--host", host.Name, "--wait-for", waitFor)
		})
	}
	harness.Check(t.b, hosts.Wait())
}

func (t *trial) listed(site *mesh.Site) (all []struct{ ID string }) {
	harness.Check(t.b, site.Ask(t.b.Context(), &all, "snapshots"))
	return all
}

func (t *trial) startLast() {
	for _, n := range t.Sites[2].Nodes {
		harness.Check(t.b, n.Start())
	}
}

func (t *trial) join() {
	args := []string{"site", "add", t.Sites[2].Name, "--kit", t.Kit}
	for _, n := range t.Sites[2].Nodes {
		args = append(args, n.Address)
	}
	say(t.b, t.Sites[0], args...)
	t.startLast()
}

// watch asks the last site for its status twice a second, until it lists all that the others have after begin.
func (t *trial) watch(begin func()) {
	type answer struct {
		at float64
		*api.Replication
	}
	var answers []answer
	var all atomic.Int64
	var watching sync.WaitGroup
	began := time.Now()
	watching.Go(func() {
		for range time.Tick(500 * time.Millisecond) {
			var s api.SiteStatus
			if t.Sites[2].Ask(t.b.Context(), &s, "status") == nil && s.Replication != nil {
				answers = append(answers, answer{time.Since(began).Seconds(), s.Replication})
			}
			if n := all.Load(); n > 0 && s.Snapshots.Listed >= n && s.Snapshots.Pending == 0 || t.b.Context().Err() != nil {
				return
			}
		}
	})
	begin()
	ids := map[string]bool{}
	for _, s := range slices.Concat(t.listed(t.Sites[0]), t.listed(t.Sites[1])) {
		ids[s.ID] = true
	}
	all.Store(int64(len(ids)))
	watching.Wait()

	last, missed := answers[len(answers)-1], 0.0
	var times, sizes []float64
	for _, a := range answers {
		if os.Getenv("TRACE") != "" {
			fmt.Printf("%5.1f s left, estimate %5.1f; %6d KiB left, estimate %6d (%t), queued %6d; %d snapshots\n", last.at-a.at, a.ETASeconds,
				(last.Night.ArrivedBytes-a.Night.ArrivedBytes)>>10, a.Night.LeftBytes>>10, a.Night.Sized, a.QueuedBytes>>10, a.Fresh+a.Backlog)
		}
		if a.ETASeconds > 0 {
			if math.Abs(a.at+a.ETASeconds-last.at) > (last.at-a.at)/3 {
				missed++
			}
			times = append(times, a.ETASeconds/(last.at-a.at))
			sizes = append(sizes, float64(a.Night.LeftBytes)/float64(last.Night.ArrivedBytes-a.Night.ArrivedBytes))
		}
	}
	t.b.ReportMetric(0, "ns/op")
	t.b.ReportMetric(last.at, "s")
	t.b.ReportMetric(float64(len(answers)), "answers")
	t.b.ReportMetric(float64(len(times)), "shown")
	t.b.ReportMetric(missed, "missed")
	if len(times) > 0 {
		t.b.ReportMetric(slices.Min(times), "time-least")
		t.b.ReportMetric(slices.Max(times), "time-most")
		t.b.ReportMetric(slices.Min(sizes), "size-least")
		t.b.ReportMetric(slices.Max(sizes), "size-most")
	}
}
