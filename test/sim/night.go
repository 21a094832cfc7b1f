package sim

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/sim/point"
)

// Nights describes a run without faults, in which a fleet backs up night after night
// over the standard mesh. Data and links are scaled down alike, and time is not.
type Nights struct {
	Hosts, Nodes, Nights int
	// Hosts start at random times in the Window at the beginning of each Day.
	Window, Day time.Duration
	// Scale divides the rate of every link.
	Scale float64
	// Load is what the most remote site must receive in a night, over what its links carry in the Window.
	Load float64
	// Away is for how many nights, from the second, the most remote site is cut off. It takes no backups then.
	Away int
	Env  []string
}

const (
	nightSites, remoteSite = 4, 3
	// fileSize is small, so that there are many chunks for the bytes.
	fileSize = 8 << 10
	// polls is how often in a Window the sites are asked what they list.
	polls = 48
)

// Check refuses a description that makes no sense.
func (n Nights) Check() error {
	if n.Hosts < 1 || n.Nodes < 3 || n.Nodes > 100 || n.Nights < 1 || n.Window < time.Minute || n.Day < n.Window ||
		!(n.Scale >= 1 && n.Scale <= 20000) || !(n.Load > 0 && n.Load <= 10) || n.Away < 0 || n.Away > 0 && n.Nights < n.Away+2 {
		return errors.New("the nights need a host, 3 to 100 nodes, a window from a minute to a day, a scale of 1 to 20,000, " +
			"a load of up to 10, and a night before and after those that a site is away")
	}
	return nil
}

// saved is one confirmed backup.
type saved struct {
	host, night, origin, bytes int
	at                         time.Time
	// listed is when each site was first seen to list it.
	listed [nightSites]time.Time
}

// fleet is the state of a run of Nights.
type fleet struct {
	Nights
	*world
	mesh  *mesh.Mesh
	seed  uint64
	dusk  time.Time // when the first night begins
	sizes []int     // of each host's new data in a night
	saved map[string]*saved
	// due counts the backups that each site has yet to list.
	due      [nightSites]int
	slowest  time.Duration
	failures []error
}

// Play runs the nights, and returns a report of them. It must be called under process.Simulate.
func (n Nights) Play(seed uint64, log io.Writer) (report string, err error) {
	ctx := context.Background()
	w, lab, err := newWorld(links.Standard(nightSites).With(func(_, _ int, s *links.Shape) { s.Mbit /= n.Scale }), log)
	if err != nil {
		return "", err
	}
	w.ReadTime, w.SyncTime = 100*time.Microsecond, time.Millisecond
	lab.Nodes = n.Nodes
	lab.LogDir = "/" + Evidence
	lab.Env = append(lab.Env, n.Env...)
	f := &fleet{Nights: n, world: w, seed: seed, saved: map[string]*saved{}}
	if f.mesh, err = mesh.Start(ctx, lab); err != nil {
		return "", err
	}
	f.chooseSizes()
	point.AlwaysIdle = true

	var nights sync.WaitGroup
	f.dusk = time.Now()
	for night := range n.Nights {
		nights.Go(func() {
			time.Sleep(time.Duration(night) * n.Day)
			f.night(ctx, night)
		})
	}
	if n.Away > 0 {
		nights.Go(func() {
			time.Sleep(n.Day)
			h := &hardware{world: w}
			h.Partition(remoteSite)
			time.Sleep(time.Duration(n.Away) * n.Day)
			h.Heal()
		})
	}
	lastStart := f.dusk.Add(time.Duration(n.Nights-1)*n.Day + n.Window)
	f.watch(ctx, lastStart, lastStart.Add(time.Duration(4*n.Load*float64(n.Nights)*float64(n.Window))+10*time.Minute))
	nights.Wait()
	f.verify(ctx)
	return f.report(), errors.Join(append(f.failures[:min(len(f.failures), 10)], f.mesh.Crashed())...)
}

// inflow returns the bytes a second that a site's links bring.
func (f *fleet) inflow(site int) (rate float64) {
	for from := range nightSites {
		if from != site {
			rate += f.network.Shape(from, site).BytesPerSecond()
		}
	}
	return rate
}

// chooseSizes makes the hosts uneven: a tenth of them write about half of the bytes.
func (f *fleet) chooseSizes() {
	rng, weights, total := rand.New(rand.NewPCG(f.seed, 1)), make([]float64, f.Hosts), 0.0
	for i := range weights {
		weights[i] = math.Exp(1.3 * rng.NormFloat64())
		total += weights[i]
	}
	night := f.Load * f.inflow(remoteSite) * f.Window.Seconds() * nightSites / (nightSites - 1)
	for _, weight := range weights {
		f.sizes = append(f.sizes, 1+int(night*weight/total))
	}
}

func (f *fleet) away(night int) bool { return night >= 1 && night <= f.Away }

func (f *fleet) night(ctx context.Context, night int) {
	var hosts sync.WaitGroup
	starts := make([]time.Duration, f.Hosts)
	for i := range starts {
		starts[i] = rand.N(f.Window)
	}
	slices.Sort(starts)
	began := time.Now()
	for i, host := range rand.Perm(f.Hosts) {
		time.Sleep(time.Until(began.Add(starts[i])))
		hosts.Go(func() {
			if err := f.backup(ctx, host, night); err != nil {
				f.failures = append(f.failures, err)
			}
		})
	}
	hosts.Wait()
}

// files returns what a host holds in a night. Every other host keeps what it wrote before, and the rest replace it.
func (f *fleet) files(host, night int) map[string][]byte {
	files := map[string][]byte{}
	for n := night * (host / nightSites % 2); n <= night; n++ {
		var key [32]byte
		for i, part := range []uint64{f.seed, uint64(host), uint64(n)} {
			binary.LittleEndian.PutUint64(key[8*i:], part)
		}
		data := make([]byte, f.sizes[host])
		_, _ = rand.NewChaCha8(key).Read(data) // It never fails.
		for part := range slices.Chunk(data, fileSize) {
			files[fmt.Sprintf("%d-%x", n, part[:min(len(part), 4)])] = part
		}
	}
	return files
}

func hostDir(host int) string { return fmt.Sprint("/hosts/host-", host) }

func (f *fleet) backup(ctx context.Context, host, night int) error {
	s := &saved{host: host, night: night, origin: host % nightSites, bytes: f.sizes[host]}
	if s.origin == remoteSite && f.away(night) {
		s.origin = host / nightSites % remoteSite
	}
	dir := hostDir(host)
	defer os.RemoveAll(dir)
	err := os.MkdirAll(dir, 0o700)
	for name, data := range f.files(host, night) {
		path := filepath.Join(dir, name)
		err = errors.Join(err, os.WriteFile(path, data, 0o600), os.Chtimes(path, f.began, f.began))
	}
	for _, folder := range []string{dir, filepath.Dir(dir), "/"} {
		err = errors.Join(err, os.Chtimes(folder, f.began, f.began))
	}
	var reply struct{ ID string }
	began := time.Now()
	if err = errors.Join(err, f.mesh.Sites[s.origin].Ask(ctx, &reply, "backup", dir, "--host", filepath.Base(dir))); err != nil {
		return err
	}
	s.at, f.saved[reply.ID], f.slowest = time.Now(), s, max(f.slowest, time.Since(began))
	s.listed[s.origin] = s.at
	for site := range f.due {
		if site != s.origin {
			f.due[site]++
		}
	}
	return nil
}

// watch notes when the sites list the backups, until all do after a time, or until the limit.
func (f *fleet) watch(ctx context.Context, after, limit time.Time) {
	for poll := 1; time.Now().Before(after.Add(time.Minute)) || f.due != [nightSites]int{}; poll++ {
		if time.Now().After(limit) {
			f.failures = append(f.failures, fmt.Errorf("the sites never listed %v of the backups", f.due))
			return
		}
		f.skipDay(after)
		time.Sleep(f.Window / polls)
		for index, site := range f.mesh.Sites {
			var listed []struct{ ID string }
			if f.due[index] == 0 {
				continue
			}
			if err := site.Ask(ctx, &listed, "snapshots"); err != nil {
				f.failures = append(f.failures, err)
			}
			for _, l := range listed {
				if s := f.saved[l.ID]; s != nil && s.listed[index].IsZero() {
					s.listed[index] = time.Now()
					f.due[index]--
				}
			}
		}
		if poll%4 == 0 && f.due != [nightSites]int{} {
			f.say("%d backups, of which the sites lack %v", len(f.saved), f.due)
		}
	}
}

// skipDay suspends every node until shortly before the next night, if there is one and
// nothing is left to do. Their clocks go on. Idle nodes would cost hours of computing a day.
func (f *fleet) skipDay(lastStart time.Time) {
	const margin = 2 * time.Minute
	night, sinceDusk := int(time.Since(f.dusk)/f.Day), time.Since(f.dusk)%f.Day
	due := f.due
	if f.away(night) {
		due[remoteSite] = 0
	}
	if time.Now().After(lastStart) || sinceDusk < f.Window+margin || sinceDusk > f.Day-2*margin || due != [nightSites]int{} {
		return
	}
	for _, node := range f.mesh.Nodes() {
		node.Pause()
		defer node.Resume()
	}
	time.Sleep(f.Day - sinceDusk - margin)
}

// verify has every site check itself, and restores some backups at the most remote one.
func (f *fleet) verify(ctx context.Context) {
	for _, site := range f.mesh.Sites {
		if err := site.Ask(ctx, nil, "check"); err != nil {
			f.failures = append(f.failures, err)
		}
	}
	restores := 0
	for id, s := range f.saved {
		restores++
		if restores > 50 {
			return
		}
		target := filepath.Join("/restored", id)
		err := f.mesh.Sites[remoteSite].Ask(ctx, nil, "restore", id+":"+hostDir(s.host), "--target", target)
		for name, want := range f.files(s.host, s.night) {
			if got, _ := os.ReadFile(filepath.Join(target, name)); err == nil && !slices.Equal(got, want) {
				err = fmt.Errorf("%s restores %s wrongly", id, name)
			}
		}
		if err != nil {
			f.failures = append(f.failures, err)
		}
	}
}
