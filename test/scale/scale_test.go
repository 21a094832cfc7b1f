//go:build linux

package scale_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/test/harness"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
)

const (
	// samples is how many hosts are read back at each site, or listed.
	samples = 24
	// memoryLimit is what a node may hold resident: 2 GB and its cache.
	memoryLimit = 2e9 + config.DefaultCache
)

// bench is a mesh, and the hosts that back up to it.
type bench struct {
	*mesh.Mesh
	t       *testing.T
	network *links.Network // nil on loopback
	admin   *config.Profile
	// made is how many snapshots each host has, and size the chunks in its last.
	made, size int
}

// TestScale fills a mesh as the flags say. Every site must list every snapshot
// and return its bytes, also after restarts, and no node may outgrow its memory.
func TestScale(t *testing.T) {
	b := start(t)
	if *history > 0 {
		b.backUp("history", *history, 1)
	}
	for night := 1; night <= *nights; night++ {
		if night == *nights-9 {
			time.Sleep(*day)
		}
		b.backUp(fmt.Sprint("night ", night), 1, (*chunks+*hosts-1) / *hosts)
	}
	b.verify()
	far := b.Sites[len(b.Sites)-1]
	b.list(far)
	b.collect(far)
	b.restart(far)
	b.backUp("a night after the restarts", 1, (*chunks+*hosts-1) / *hosts)
	b.list(far)
	b.verify()
}

func start(t *testing.T) *bench {
	if *missed && *trip == 0 {
		t.Fatal("-missed cuts links, so it needs -trip")
	}
	b := &bench{t: t}
	dir, remove, err := proc.Scratch(*work, false)
	harness.Check(t, err)
	t.Cleanup(func() { harness.Check(t, remove()) })
	if *trip > 0 {
		b.network, err = links.New(links.Config{Seed: 1, Topology: links.Standard(*sites).With(func(_, _ int, s *links.Shape) {
			s.RoundTrip, s.Mbit = *trip, *mbit
		})})
		harness.Check(t, err)
		t.Cleanup(b.network.Close)
	}
	b.Mesh = harness.Start(t, mesh.Config{Dir: dir, LogDir: *logs, Network: b.network, Sites: *sites, Nodes: *nodes})
	b.admin, err = config.LoadProfile(b.Profile)
	harness.Check(t, err)
	return b
}

// every returns the numbers of the hosts from first, in steps.
func every(first, step int) (numbers []int) {
	for n := first; n < *hosts; n += step {
		numbers = append(numbers, n)
	}
	return numbers
}

// play runs a crowd inside a site.
func (b *bench) play(ctx context.Context, site *mesh.Site, c crowd) error {
	c.Node = filepath.Join(b.Kit, "nodes", site.Nodes[0].Name, "node.toml")
	for _, node := range site.Nodes {
		c.Addrs = append(c.Addrs, node.Address)
	}
	input, err := json.Marshal(c)
	if err != nil {
		return err
	}
	cmd := site.Command([]string{asCrowd + "=1"})
	cmd.Stdin = bytes.NewReader(input)
	_, err = site.Place.Succeed(ctx, cmd)
	return err
}

// backUp has every host make some snapshots of that many new chunks each, and reports the cost.
func (b *bench) backUp(title string, snapshots, size int) {
	for _, node := range b.Nodes() {
		node.ResetPeakMemory()
	}
	before, began := b.read(), time.Now()
	first := b.made + 1
	b.made, b.size = b.made+snapshots, size

	if *missed {
		b.network.Partition(len(b.Sites) - 1)
	}
	group, ctx := errgroup.WithContext(b.t.Context())
	committed := make([]time.Duration, *origins)
	for i, site := range b.Sites[:*origins] {
		group.Go(func() error {
			defer func() { committed[i] = time.Since(began) }()
			return b.play(ctx, site, crowd{Hosts: every(i, *origins), AtOnce: max(1, *atOnce / *origins), First: first, Last: b.made, Chunks: size})
		})
	}
	if *missed {
		harness.Check(b.t, group.Wait())
		b.network.Heal()
		title, before, began = title+", from the heal", b.read(), time.Now()
		group, ctx = errgroup.WithContext(b.t.Context())
	}
	for _, site := range b.Sites {
		group.Go(func() error { return b.awaitListed(ctx, site, began) })
	}
	harness.Check(b.t, group.Wait())
	listed, after, names := time.Since(began), b.read(), snapshots*size**hosts
	b.t.Logf("%s: %d snapshots, %d new chunks; committed in %.1f s, listed everywhere in %.1f s\n%s\n  one node's disk: %s",
		title, snapshots**hosts, names, slices.Max(committed).Seconds(), listed.Seconds(), after.since(before, names), diskUse(b.Sites[0].Nodes[0]))
	for i, usage := range after.sites {
		if usage.PeakMemory > memoryLimit {
			b.t.Errorf("a node at %s held %d MB", mesh.SiteName(i), usage.PeakMemory/1e6)
		}
	}
}

// awaitListed returns once a site lists every snapshot. It is late by at most a hundredth of the wait and two polls.
func (b *bench) awaitListed(ctx context.Context, site *mesh.Site, began time.Time) error {
	for reported := began; ; {
		var status api.SiteStatus
		r, err := site.Run(ctx, nil, "status")
		if err == nil {
			err = b.Crashed()
		}
		if err != nil {
			return err
		}
		if json.Unmarshal(r.Stdout, &status) == nil && status.Snapshots.Listed == int64(b.made**hosts) {
			return nil
		}
		if time.Since(reported) > *progress {
			reported = time.Now()
			usage := usageOf(site)
			b.t.Logf("%4.0f s %s: %d listed, %d pending, %d chunks, %.0f s of CPU, %d MB, leader %s %q", time.Since(began).Seconds(), site.Name,
				status.Snapshots.Listed, status.Snapshots.Pending, status.Storage.Chunks, usage.CPU.Seconds(), usage.PeakMemory/1e6, status.Leader, status.Problems)
		}
		time.Sleep(max(250*time.Millisecond, time.Since(began)/100))
	}
}

func sampled() []int { return every(0, max(1, *hosts/samples)) }

func (b *bench) verify() {
	for _, site := range b.Sites {
		harness.Check(b.t, b.play(b.t.Context(), site, crowd{Hosts: sampled(), AtOnce: 4, Last: b.made, Chunks: b.size, Verify: true}))
	}
	b.t.Logf("the latest snapshots of %d hosts read back equal at every site", len(sampled()))
}

// list times the whole command that lists one host's snapshots.
func (b *bench) list(site *mesh.Site) {
	var times []time.Duration
	for _, host := range sampled() {
		var listed []json.RawMessage
		began := time.Now()
		harness.Check(b.t, site.Ask(b.t.Context(), &listed, "snapshots", "--host", hostName(host)))
		times = append(times, time.Since(began).Round(time.Millisecond))
		if len(listed) != b.made {
			b.t.Fatalf("%s lists %d snapshots of %s, want %d", site.Name, len(listed), hostName(host), b.made)
		}
	}
	slices.Sort(times)
	b.t.Logf("listing one host's %d snapshots among %d: median %v, worst %v", b.made, b.made**hosts, times[len(times)/2], times[len(times)-1])
}

// collect times two collections. The first may merge small packs, and the second has only to mark and weigh.
func (b *bench) collect(site *mesh.Site) {
	for range 2 {
		var report api.Collection
		before := usageOf(site)
		harness.Check(b.t, site.Ask(b.t.Context(), &report, "gc"))
		b.t.Logf("a collection took %.1f s and %.1f s of CPU, and copied %d MB", report.Seconds, (usageOf(site).CPU - before.CPU).Seconds(), report.CopiedBytes/1e6)
	}
}

// restart times a site's return to health after its leader is stopped, after it is killed, and after all nodes are.
func (b *bench) restart(site *mesh.Site) {
	again := func(what string, end func(*mesh.Node), victims ...*mesh.Node) {
		for _, node := range victims {
			end(node)
		}
		began := time.Now()
		for _, node := range victims {
			harness.Check(b.t, node.Start())
		}
		harness.Check(b.t, site.WaitHealthy(b.t.Context()))
		b.t.Logf("healthy %.1f s after restarting %s", time.Since(began).Seconds(), what)
	}
	again("a stopped leader", (*mesh.Node).Stop, harness.Leader(b.t, site))
	again("a killed leader", (*mesh.Node).Kill, harness.Leader(b.t, site))
	again("a killed site", (*mesh.Node).Kill, site.Nodes...)
}
