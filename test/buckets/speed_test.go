//go:build linux

package buckets

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"os"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/s3load"
)

var (
	putRate  = flag.Int("put-rate", 3000, "the PUTs a second that BenchmarkSmallPuts offers")
	putsFor  = flag.Duration("puts-for", 20*time.Second, "how long it does so")
	putsInto = flag.Int("puts-into", 1, "over how many buckets it spreads them")
)

// BenchmarkSmallPuts offers six nodes new objects of 4 KiB at a fixed rate, and times each from when it was due.
// Four in five have new, random keys. The rest overwrite keys of which a few are far busier than the others.
func BenchmarkSmallPuts(b *testing.B) {
	site := harness.Start(b, mesh.Config{Sites: 1, Nodes: 6}).Sites[0]
	var key s3load.Key
	harness.Check(b, site.Ask(b.Context(), &key, "bucket", "key", "--host", "db"))
	nodes := key.Endpoints[site.Name]
	client := s3load.NewClient(key, "", harness.Patience, new(net.Dialer).DialContext)
	defer client.Close()
	buckets := make([]*s3load.Client, *putsInto)
	for i := range buckets {
		buckets[i] = client.In(fmt.Sprint("bucket-", i))
		harness.Check(b, buckets[i].Must(b.Context(), nodes[0], http.MethodPut, "", nil, nil))
	}
	const connections = 900
	var clients sync.WaitGroup
	for i := range connections {
		clients.Go(func() {
			_ = buckets[0].Must(b.Context(), nodes[i%len(nodes)], http.MethodPut, "first", noise(fmt.Sprint("first", i), 16), nil)
		})
	}
	clients.Wait()

	cpu := func(profiling syscall.Signal) (total time.Duration) {
		for _, node := range site.Nodes {
			if total += node.Usage().CPU; os.Getenv("MESHVAULT_PPROF") != "" {
				node.Signal(profiling)
			}
		}
		return total
	}
	rng := rand.New(rand.NewPCG(1, 0))
	busy, slots := rand.NewZipf(rng, 1.2, 1, 10_000), make(chan struct{}, connections)
	took := make([]time.Duration, int(putsFor.Seconds()*float64(*putRate)))
	cpuBefore, began := cpu(syscall.SIGUSR1), time.Now()
	for i := range took {
		due, name := began.Add(time.Duration(i)*time.Second/time.Duration(*putRate)), fmt.Sprintf("data/%016x", rng.Uint64())
		if i%5 == 0 {
			name = fmt.Sprint("index/", busy.Uint64())
		}
		bucket := buckets[rng.IntN(len(buckets))]
		time.Sleep(time.Until(due))
		slots <- struct{}{}
		clients.Go(func() {
			data := noise(fmt.Sprint(i), 4<<10)
			if reply, err := bucket.Do(b.Context(), nodes[i%len(nodes)], http.MethodPut, name, data); (err != nil || reply.ETag != s3load.ETagOf(data)) && !b.Failed() {
				b.Errorf("%s: %s, %v", name, reply.Body, err)
			}
			took[i] = time.Since(due)
			<-slots
		})
	}
	clients.Wait()
	b.ReportMetric(float64(len(took))/time.Since(began).Seconds(), "puts/s")
	b.ReportMetric(float64((cpu(syscall.SIGUSR2)-cpuBefore).Microseconds())/float64(len(took)), "cpu-us/put")
	slices.Sort(took)
	b.ReportMetric(took[len(took)/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(took[len(took)*99/100].Seconds()*1000, "p99-ms")

	listed := 0
	for _, bucket := range buckets {
		all, err := bucket.ListAll(b.Context(), nodes[0], "data/")
		harness.Check(b, err)
		listed += len(all)
	}
	if want := len(took) * 4 / 5; listed != want {
		b.Errorf("the buckets list %d of the %d new keys", listed, want)
	}
}
