// Package objects measures buckets on shaped links, and MinIO with site replication on the same.
package objects

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
)

// Options describes a run. All writes go to the first site.
type Options struct {
	Tool, Workload string
	// Bytes is the size of the database, of each log segment, or of each object of noise.
	Bytes int
	// Count is how many segments or objects there are, and Every the mean time between segments.
	Count int
	Every time.Duration
	// Cut has the first site cut off while it takes the second full backup.
	Cut bool
	// Gzip compresses each file of a full backup, as pgBackRest does by default.
	Gzip bool
	// Night is how many bytes the hosts of each site back up as the log segments begin.
	Night int
	Seed  uint64
}

// Report holds the figures of a run.
type Report struct {
	Tool     string             `json:"tool"`
	Workload string             `json:"workload"`
	Figures  map[string]float64 `json:"figures"`
}

func (r *Report) String() string {
	words := []string{r.Tool, r.Workload}
	for _, name := range slices.Sorted(maps.Keys(r.Figures)) {
		words = append(words, fmt.Sprintf("%s=%.2f", name, r.Figures[name]))
	}
	return strings.Join(words, " ") + "\n"
}

type run struct {
	Options
	store   store
	network *links.Network
	sites   []*site
	rng     *rand.Rand
	figures map[string]float64
}

// Run starts a store, plays a workload, and reads every object back at every site.
func Run(ctx context.Context, o Options, cfg mesh.Config) (*Report, error) {
	r := &run{Options: o, network: cfg.Network, rng: rand.New(rand.NewPCG(o.Seed, 0)), figures: map[string]float64{}}
	start := map[string]func(context.Context, mesh.Config) error{"meshvault": r.store.startMeshvault, "minio": r.store.startMinIO}[o.Tool]
	play := map[string]func(context.Context) error{"full": r.full, "logs": r.logs, "noise": r.noise}[o.Workload]
	if start == nil || play == nil || cfg.Network == nil || o.Bytes < 1 || o.Count < 1 || cfg.Sites < 2 && o.Workload != "noise" {
		return nil, errors.New("this needs a known tool and workload, some data, shaped links, and a second site for all but noise")
	}
	defer r.store.close()
	if err := start(ctx, cfg); err != nil {
		return nil, err
	}
	for i, place := range proc.Places(cfg.Network, cfg.Sites) {
		s := r.store.connect(mesh.SiteName(i), place)
		err := patiently(ctx, func() (err error) {
			if i == 0 {
				_, err = s.node().CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new(bucket)})
			}
			for range s.nodes {
				if unlisted := s.await(ctx, "", 0); unlisted != nil {
					return errors.Join(err, unlisted)
				}
			}
			return nil
		})
		if r.sites = append(r.sites, s); err != nil {
			return nil, err
		}
	}
	return &Report{o.Tool, o.Workload, r.figures}, play(ctx)
}

func (r *run) wanBytes() (total int64) {
	for _, counted := range slices.Concat(r.network.Counters()...) {
		total += counted.Bytes
	}
	return total
}

// measure notes the time, the store's processor time and the WAN bytes of a step.
func (r *run) measure(name string, step func() error) error {
	began, cpu, sent := time.Now(), r.store.usage().CPU, r.wanBytes()
	err := step()
	r.figures[name+"_s"] = time.Since(began).Seconds()
	r.figures[name+"_cpu_s"] = (r.store.usage().CPU - cpu).Seconds()
	r.figures["peak_memory_mb"] = float64(r.store.usage().PeakMemory) / 1e6
	if len(r.sites) > 1 {
		r.figures[name+"_wan_mb"] = float64(r.wanBytes()-sent) / 1e6
	}
	return err
}

// arrivals returns, in order, how many seconds after began the other sites list so many keys with a prefix.
func (r *run) arrivals(ctx context.Context, began time.Time, prefix string, count int) ([]float64, error) {
	times := make([]float64, len(r.sites)-1)
	var waits errgroup.Group
	for i, s := range r.sites[1:] {
		waits.Go(func() error {
			defer func() { times[i] = time.Since(began).Seconds() }()
			return s.await(ctx, prefix, count)
		})
	}
	err := waits.Wait()
	slices.Sort(times)
	return times, err
}

func (r *run) verify(ctx context.Context, objects []object) (err error) {
	for _, s := range r.sites {
		err = errors.Join(err, each(ctx, objects, s.verify))
	}
	return err
}

// full makes two full backups under pgBackRest's keys, and rewrites 3% of the pages between them.
func (r *run) full(ctx context.Context) error {
	files := database(r.rng, r.Bytes)
	for night, name := range []string{"first", "second"} {
		label := fmt.Sprintf("backup/db/202701%02d-0200%02dF/", 7+night, r.rng.IntN(60))
		var objects []object
		for i, data := range files {
			key := fmt.Sprint(label, "pg_data/base/5/", 16384+i)
			if r.Gzip {
				cmd := exec.Command("gzip")
				cmd.Stdin = bytes.NewReader(data)
				result, err := proc.Here().Succeed(ctx, cmd)
				if key, data = key+".gz", result.Stdout; err != nil {
					return err
				}
			}
			objects = append(objects, object{key, data})
		}
		err := r.measure(name, func() error {
			began := time.Now()
			if r.Cut && night > 0 {
				r.network.Partition(0)
			}
			if err := each(ctx, objects, r.sites[0].upload); err != nil {
				return err
			}
			r.figures[name+"_upload_s"] = time.Since(began).Seconds()
			r.network.Heal()
			_, err := r.arrivals(ctx, began, label, len(objects))
			return err
		})
		if err = errors.Join(err, r.verify(ctx, objects)); err != nil {
			return err
		}
		rewrite(r.rng, files, 0.03)
	}
	return nil
}

// logs writes segments at uneven times, and times each from the start of its request.
func (r *run) logs(ctx context.Context) error {
	objects := make([]object, r.Count)
	for i := range objects {
		objects[i] = object{fmt.Sprintf("archive/db/15-1/0000000100000000/0000000100000000%08X-%016x", i, r.rng.Uint64()), pages(r.rng, r.Bytes)}
	}
	nightEnds, err := r.night(ctx)
	if err != nil {
		return err
	}
	saved, second, all := make([]float64, r.Count), make([]float64, r.Count), make([]float64, r.Count)
	err = r.measure("logs", func() error {
		var writes errgroup.Group
		for i, o := range objects {
			time.Sleep(time.Duration(2 * r.rng.Float64() * float64(r.Every)))
			writes.Go(func() error {
				began := time.Now()
				if err := r.sites[0].put(ctx, o); err != nil {
					return err
				}
				saved[i] = time.Since(began).Seconds()
				times, err := r.arrivals(ctx, began, o.key, 1)
				second[i], all[i] = times[0], times[len(times)-1]
				return err
			})
		}
		return writes.Wait()
	})
	for name, times := range map[string][]float64{"saved": saved, "second_site": second, "everywhere": all} {
		slices.Sort(times)
		r.figures[name+"_p50_s"], r.figures[name+"_p99_s"] = times[r.Count/2], times[int(math.Ceil(0.99*float64(r.Count)))-1]
	}
	return errors.Join(err, nightEnds(), r.verify(ctx, objects))
}

// noise writes objects that don't compress, each in one request, and reads them.
func (r *run) noise(ctx context.Context) error {
	objects, source := make([]object, r.Count), rand.NewChaCha8([32]byte{byte(r.Seed), byte(r.Seed >> 8)})
	for i := range objects {
		objects[i] = object{fmt.Sprintf("data/%016x", r.rng.Uint64()), make([]byte, r.Bytes)}
		_, _ = source.Read(objects[i].data) // It never fails.
	}
	r.store.profile(syscall.SIGUSR1)
	for i, name := range []string{"cold_put", "put"} { // A new process pays for the first use of its memory.
		half := objects[i*r.Count/2 : (i+1)*r.Count/2]
		if err := r.measure(name, func() error { return each(ctx, half, r.sites[0].put) }); err != nil {
			return err
		}
	}
	r.store.profile(syscall.SIGUSR2)
	if err := r.measure("get", func() error { return each(ctx, objects, r.sites[0].verify) }); err != nil || len(r.sites) == 1 {
		return err
	}
	_, err := r.arrivals(ctx, time.Now(), "data/", len(objects))
	return errors.Join(err, r.verify(ctx, objects))
}
