package night

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/tools"
	"github.com/meshvault/meshvault/test/lab/workload"
)

// A race is every host's backup, from a common start until the sites have them.
type race struct {
	tool     tools.Tool
	hosts    []workload.Host
	parallel int
	start    time.Time
	results  []result // by host
	saved    atomic.Int64
	ended    chan struct{}
}

type result struct {
	snapshot tools.Snapshot
	delay    time.Duration   // of its start
	listed   []time.Duration // by site, since the start; at the host's own site this is the commit
}

// newRace starts the clock.
func (r *run) newRace() *race {
	results := make([]result, len(r.hosts))
	for i := range results {
		results[i].listed = make([]time.Duration, len(r.Links))
	}
	return &race{tool: r.tool, hosts: r.hosts, parallel: r.parallel, start: time.Now(), results: results, ended: make(chan struct{})}
}

// spread has the hosts start at even steps over a span of time, in an order that the seed decides unless the largest go first.
func (r *race) spread(c Conditions, seed uint64) {
	order := rand.New(rand.NewPCG(seed, 0)).Perm(len(r.results))
	if c.LargestFirst {
		slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(r.hosts[b].Noise, r.hosts[a].Noise) })
	}
	for step, host := range order {
		r.results[host].delay = c.Spread * time.Duration(step) / time.Duration(len(r.results))
	}
}

func (r *race) since() time.Duration { return time.Since(r.start) }

// run backs up every host, and waits for the copies that reaches says can be made.
func (r *race) run(ctx context.Context, reaches func(origin, site int) bool) error {
	defer close(r.ended)
	group, groupCtx := errgroup.WithContext(ctx)
	slots := make(chan struct{}, r.parallel)
	for i, host := range r.hosts {
		res := &r.results[i]
		if res.delay == 0 {
			slots <- struct{}{}
		}
		group.Go(func() (err error) {
			if res.delay > 0 {
				if err := sleep(groupCtx, res.delay); err != nil {
					return err
				}
				slots <- struct{}{}
			}
			res.snapshot, err = r.tool.Backup(groupCtx, host)
			<-slots
			if err != nil {
				return fmt.Errorf("back up %s: %w", host.Name, err)
			}
			res.listed[host.Site] = r.since()
			r.saved.Add(1)
			for site := range res.listed {
				if site != host.Site && reaches(host.Site, site) {
					group.Go(func() error {
						err := r.tool.Await(groupCtx, res.snapshot, site)
						if err == nil {
							res.listed[site] = r.since()
						}
						return err
					})
				}
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("%w%s", err, r.missing(reaches))
	}
	return nil
}

// missing says which sites still lack which hosts.
func (r *race) missing(reaches func(origin, site int) bool) string {
	var b strings.Builder
	for site := range r.results[0].listed {
		var hosts []string
		for i, host := range r.hosts {
			if r.results[i].listed[site] == 0 && reaches(host.Site, site) {
				hosts = append(hosts, host.Name)
			}
		}
		if len(hosts) > 0 {
			fmt.Fprintf(&b, "\n%s lacks %d of %d hosts, such as %s", mesh.SiteName(site), len(hosts), len(r.results), strings.Join(hosts[:min(5, len(hosts))], ", "))
		}
	}
	return b.String()
}

func (r *race) snapshots() (all []tools.Snapshot) {
	for _, res := range r.results {
		all = append(all, res.snapshot)
	}
	return all
}
