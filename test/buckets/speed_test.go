//go:build linux

package buckets

import (
	"context"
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
	putRate   = flag.Int("put-rate", 3000, "the PUTs a second that BenchmarkSmallPuts offers")
	putsFor   = flag.Duration("puts-for", 20*time.Second, "how long it does so")
	putsInto  = flag.Int("puts-into", 1, "over how many buckets it spreads them")
	putsApart = flag.Int("puts-apart", 100_000, "the PUTs of each site in BenchmarkMerge")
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

// BenchmarkMerge has two sites add random keys to one bucket during a cut, and times 50 PUTs a second at one of them until it has merged.
func BenchmarkMerge(b *testing.B) {
	w := start(b, mesh.Config{Sites: 2})
	var key s3load.Key
	harness.Check(b, w.Sites[0].Ask(b.Context(), &key, "bucket", "key", "--host", "db"))
	client := s3load.NewClient(key, "merged", harness.Patience, func(ctx context.Context, _, address string) (net.Conn, error) {
		return dial(ctx, w.Nodes()[slices.IndexFunc(w.Nodes(), func(n *mesh.Node) bool { return n.Address == address })])
	})
	defer client.Close()
	put := func(site *mesh.Site, name string) {
		if err := client.Must(b.Context(), key.Endpoints[site.Name][0], http.MethodPut, name, nil, nil); err != nil && !b.Failed() {
			b.Error(err)
		}
	}
	anyKey := func() string { return fmt.Sprintf("%016x", rand.Uint64()) }
	w.net.Cut(0, 1)
	var clients sync.WaitGroup
	for _, site := range w.Sites {
		put(site, "")
		for range 100 {
			clients.Go(func() {
				for range *putsApart / 100 {
					put(site, anyKey())
				}
			})
		}
		clients.Wait()
		put(site, site.Name)
		harness.Check(b, site.Ask(b.Context(), nil, "bucket", "points", "merged", "--host", "db", "--make"))
	}
	w.net.Heal()
	var mu sync.Mutex
	var slowest time.Duration
	began := time.Now()
	for ; client.Must(b.Context(), key.Endpoints[w.Sites[0].Name][0], http.MethodHead, w.Sites[1].Name, nil, nil) != nil; time.Sleep(20 * time.Millisecond) {
		clients.Go(func() {
			due := time.Now()
			put(w.Sites[0], anyKey())
			mu.Lock()
			defer mu.Unlock()
			slowest = max(slowest, time.Since(due))
		})
	}
	b.ReportMetric(time.Since(began).Seconds(), "merged-s")
	clients.Wait()
	b.ReportMetric(slowest.Seconds(), "slowest-put-s")
}
