//go:build linux

package buckets

import (
	"context"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/s3load"
)

// Clients use every node while the leader and others are killed and paused, and collection runs.
func TestHistoryIsLinearizableUnderFaults(t *testing.T) {
	t.Parallel()
	site := harness.Start(t, mesh.Config{Sites: 1, Trash: "0s"}).Sites[0]
	load := s3load.NewLoad(s3load.NewClient(ask[s3load.Key](t, site, "bucket", "key", "--host", "db"), "history", 20*time.Second, new(net.Dialer).DialContext))
	defer load.Close()
	rng := rand.New(rand.NewPCG(1, 0))
	harness.Eventually(t, "the bucket", func() bool { return load.Create(t.Context(), rng, site.Name) == nil })

	running, stop := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stop()
	var answered, freed atomic.Int64
	for i := range uint64(6) {
		clients.Go(func() {
			for move := uint64(0); running.Err() == nil; move++ {
				done := make(chan struct{})
				clients.Go(func() {
					if load.Move(t.Context(), rand.New(rand.NewPCG(i, move)), site.Name) == nil {
						answered.Add(1)
						close(done)
					}
				})
				select {
				case <-done:
				case <-time.After(time.Second / 2): // A request stays at a paused node, which answers it once it wakes.
				}
			}
		})
	}
	clients.Go(func() {
		for ; running.Err() == nil; time.Sleep(100 * time.Millisecond) {
			var report struct {
				Freed int64 `json:"freed_bytes"`
			}
			_ = site.Ask(running, &report, "gc") // A fault may end it.
			freed.Add(report.Freed)
		}
	})
	progress := func(operations int64) {
		t.Helper()
		goal := answered.Load() + operations
		harness.Eventually(t, "the site to answer", func() bool { return answered.Load() >= goal })
	}
	harness.Eventually(t, "collection to free garbage while the writers go on", func() bool { return freed.Load() > 0 })
	// The pauses come first, since the pins of a node that was killed hold collection up for half a minute.
	for _, fault := range []struct{ leader, kill bool }{{true, false}, {false, false}, {true, true}, {false, true}, {true, true}} {
		progress(300)
		victim := harness.Leader(t, site)
		for leader := victim; !fault.leader && victim == leader; {
			victim = site.Nodes[rng.IntN(len(site.Nodes))]
		}
		if fault.kill {
			victim.Kill()
		} else {
			victim.Pause()
		}
		struck := time.Now()
		progress(30)
		answering := time.Since(struck)
		victim.Resume()
		harness.Heal(t, site)
		t.Logf("%+v: answers after %v, healthy after %v, %d bytes collected", fault, answering, time.Since(struck), freed.Load())
	}
	stop()
	clients.Wait()

	counts, problems := load.Check(t.Context(), rng, []string{site.Name}, harness.Patience, t.Output())
	t.Logf("%+v, and %d bytes collected", counts, freed.Load())
	for _, p := range problems {
		t.Error(p)
	}
}
