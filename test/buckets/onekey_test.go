//go:build linux

package buckets

import (
	"fmt"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/s3load"
)

// BenchmarkOneKey has writers overwrite one key through three nodes. Each sends a write that is refused again at once.
func BenchmarkOneKey(b *testing.B) {
	site := harness.Start(b, mesh.Config{Sites: 1}).Sites[0]
	var key s3load.Key
	harness.Check(b, site.Ask(b.Context(), &key, "bucket", "key", "--host", "db"))
	nodes := key.Endpoints[site.Name]
	client := s3load.NewClient(key, "", harness.Patience, new(net.Dialer).DialContext)
	defer client.Close()
	for _, kind := range []string{"plain", "versioned"} {
		bucket := client.In(kind)
		harness.Check(b, bucket.Must(b.Context(), nodes[0], http.MethodPut, "", nil, nil))
		if kind == "versioned" {
			const enabled = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"
			harness.Check(b, bucket.Must(b.Context(), nodes[0], http.MethodPut, "?versioning", []byte(enabled), nil))
		}
		for _, writers := range []int{1, 4, 32} {
			b.Run(fmt.Sprint(kind, "-", writers), func(b *testing.B) {
				var puts, refusals atomic.Int64
				mostTries, began := make([]int, writers), time.Now()
				var running sync.WaitGroup
				for w := range writers {
					running.Go(func() {
						for tries := 1; time.Since(began) < 3*time.Second; tries++ {
							mostTries[w] = max(mostTries[w], tries)
							if bucket.Must(b.Context(), nodes[w%len(nodes)], http.MethodPut, "key", noise(fmt.Sprint(w, time.Now()), 4<<10), nil) != nil {
								refusals.Add(1)
								continue
							}
							puts.Add(1)
							tries = 0
						}
					})
				}
				running.Wait()
				b.ReportMetric(float64(puts.Load())/time.Since(began).Seconds(), "puts/s")
				b.ReportMetric(100*float64(refusals.Load())/float64(puts.Load()+refusals.Load()), "refused-%")
				b.ReportMetric(float64(slices.Max(mostTries)), "most-tries")
			})
		}
	}
}
