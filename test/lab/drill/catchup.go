package drill

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/proc"
)

// CatchUp measures how fast the last site of a mesh fetches a history of the drill's snapshots.
type CatchUp struct {
	Config
	// Dir keeps the filled mesh from one run to the next.
	Dir                 string
	Snapshots, Datasets int
	// Return has the site keep each dataset's first snapshot. Otherwise it starts on empty disks.
	Return bool
	// Busy is how many datasets are backed up meanwhile.
	Busy int
	// Collect runs a collection at the site once it has begun to fetch.
	Collect bool
	// Cut is for how long the site is cut off once it has a tenth of the history.
	Cut      time.Duration
	Profiles string
}

// filledMesh is what a run needs to know of the mesh that has been kept.
type filledMesh struct {
	Addresses [][]string
	// Listed is the snapshots that the last site has at the start, and Snapshots those that the others have.
	Listed, Snapshots int64
}

// CaughtUp has times in seconds since the site started.
type CaughtUp struct {
	Snapshots int64   `json:"snapshots"`
	Backups   int64   `json:"backups_meanwhile"`
	First     float64 `json:"first_s"`
	Half      float64 `json:"half_s"`
	Most      float64 `json:"ninety_percent_s"`
	All       float64 `json:"all_s"`
	Healthy   float64 `json:"healthy_s"`
	Collected float64 `json:"collected_s,omitempty"`
	// The rest is for each snapshot, from the first until all had come.
	Entries  float64 `json:"log_entries"`
	Packs    float64 `json:"packs"`
	OwnCPU   float64 `json:"own_cpu_ms"`
	OtherCPU float64 `json:"others_cpu_ms"`
	LinkKB   float64 `json:"link_kb"`
	StoredKB float64 `json:"stored_kb"`
}

func (c CaughtUp) String() string {
	return fmt.Sprintf("%d snapshots beside %d backups: the first after %.1f s, half %.1f, 90%% %.1f, all %.1f, healthy %.1f, collected %.1f\n"+
		"%.0f a second, and %.0f while fetching\n"+
		"each: %.2f ms of CPU here and %.2f elsewhere, %.3f log entries, %.3f packs, %.1f kB on the links, %.1f kB stored\n",
		c.Snapshots, c.Backups, c.First, c.Half, c.Most, c.All, c.Healthy, c.Collected,
		float64(c.Snapshots)/c.Healthy, float64(c.Snapshots)/(c.All-c.First), c.OwnCPU, c.OtherCPU, c.Entries, c.Packs, c.LinkKB, c.StoredKB)
}

// Run fills a mesh unless Dir has one, and measures on a copy of it.
func (c CatchUp) Run(ctx context.Context, lab mesh.Config) (result CaughtUp, err error) {
	if c.Dir, err = filepath.Abs(c.Dir); err != nil {
		return result, err
	}
	kept, about := filepath.Join(c.Dir, "kept"), filepath.Join(c.Dir, "kept.json")
	lab.Dir, lab.Disks = filepath.Join(c.Dir, "mesh"), 2
	if err := os.RemoveAll(lab.Dir); err != nil {
		return result, err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(lab.Dir)) }()
	var filled filledMesh
	data, err := os.ReadFile(about)
	if errors.Is(err, fs.ErrNotExist) {
		if filled, err = c.fill(ctx, lab); err == nil {
			data, _ = json.Marshal(filled)
			err = errors.Join(os.Rename(lab.Dir, kept), os.WriteFile(about, data, 0o600))
		}
	}
	if err != nil {
		return result, err
	}
	if err := json.Unmarshal(data, &filled); err != nil {
		return result, err
	}
	if _, err := proc.Here().Succeed(ctx, exec.Command("cp", "-a", kept, lab.Dir)); err != nil {
		return result, err
	}
	if lab.Addresses = filled.Addresses; c.Profiles != "" {
		lab.Env = append(lab.Env, "MESHVAULT_PPROF="+c.Profiles)
	}
	m, err := mesh.Reopen(lab)
	if err != nil {
		return result, err
	}
	defer m.Close()
	return c.measure(ctx, m, lab, filled)
}

// fill leaves a stopped mesh in which the last site lacks the history.
func (c CatchUp) fill(ctx context.Context, lab mesh.Config) (filled filledMesh, err error) {
	m, err := mesh.Start(ctx, lab)
	if err != nil {
		return filled, err
	}
	defer m.Close()
	last, others := m.Sites[len(m.Sites)-1], m.Sites[:len(m.Sites)-1]
	trees, err := c.newTrees(lab.Dir, c.Datasets, 0)
	if err == nil {
		err = backUp(ctx, m.Sites, trees, 1, new(atomic.Int64))
	}
	if err == nil {
		err = awaitListed(ctx, m.Sites, int64(c.Datasets))
	}
	if err != nil {
		return filled, err
	}
	for _, node := range last.Nodes {
		node.Stop()
	}
	rounds := c.Snapshots / c.Datasets
	filled.Snapshots = int64(rounds * c.Datasets)
	if err := backUp(ctx, others, trees, rounds-1, new(atomic.Int64)); err != nil {
		return filled, err
	}
	err = awaitListed(ctx, others, filled.Snapshots)
	for _, site := range m.Sites {
		var addresses []string
		for _, node := range site.Nodes {
			node.Stop()
			addresses = append(addresses, node.Address)
		}
		filled.Addresses = append(filled.Addresses, addresses)
	}
	if c.Return {
		filled.Listed = int64(c.Datasets)
	} else {
		err = errors.Join(err, eachFolder(os.RemoveAll)(last.Nodes...))
	}
	return filled, errors.Join(err, os.RemoveAll(filepath.Join(lab.Dir, "hosts")), os.RemoveAll(filepath.Join(lab.Dir, "cache")))
}

// newTrees makes the first datasets' folders. Each generation has other contents.
func (c CatchUp) newTrees(dir string, count, generation int) (trees []*tree, err error) {
	w := &workload{Config: c.Config, client: &client{prefix: "host"}, dir: filepath.Join(dir, "hosts")}
	w.Seed += uint64(generation)
	for i := 0; i < count && err == nil; i++ {
		_, err = w.newTree(i, &trees)
	}
	return trees, err
}

// backUp changes each tree and saves it, so many times. A host moves to another site now and then, as in the drill.
func backUp(ctx context.Context, sites []*mesh.Site, trees []*tree, times int, made *atomic.Int64) error {
	hosts, ctx := errgroup.WithContext(ctx)
	hosts.SetLimit(16)
	for i, t := range trees {
		hosts.Go(func() error {
			site := sites[i/2%len(sites)]
			for range times {
				if oneIn(t.rng, 4) {
					site = pick(t.rng, sites)
				}
				if err := t.change(); err != nil {
					return err
				}
				if err := site.Ask(ctx, nil, "backup", t.dir, "--host", t.host, "--dataset", t.dataset); err != nil {
					return err
				}
				made.Add(1)
			}
			return nil
		})
	}
	return hosts.Wait()
}

// siteState is the part of a status that tells how far a site has come.
type siteState struct {
	Healthy   bool
	Nodes     []struct{ Applied uint64 }
	Storage   struct{ Packs, Bytes uint64 }
	Snapshots struct{ Listed, Pending int64 }
}

// await returns the site's state once it passes a test.
func await(ctx context.Context, site *mesh.Site, passes func(siteState) bool) (siteState, error) {
	for sleep(ctx, 200*time.Millisecond) {
		var state siteState
		if site.Ask(ctx, &state, "status") == nil && passes(state) {
			return state, nil
		}
	}
	return siteState{}, context.Cause(ctx)
}

func awaitListed(ctx context.Context, sites []*mesh.Site, count int64) error {
	for _, site := range sites {
		if _, err := await(ctx, site, func(s siteState) bool { return s.Snapshots.Listed == count }); err != nil {
			return err
		}
	}
	return nil
}

func startSites(sites ...*mesh.Site) (err error) {
	for _, site := range sites {
		for _, node := range site.Nodes {
			err = errors.Join(err, node.Start())
		}
	}
	return err
}

// spent is what the mesh has used so far, and ownCPU the last site's part.
type spent struct {
	ownCPU, otherCPU time.Duration
	linkBytes        int64
}

func spentBy(m *mesh.Mesh, lab mesh.Config) (s spent) {
	last := len(m.Sites) - 1
	for _, node := range m.Nodes() {
		if node.Site.Index == last {
			s.ownCPU += node.Usage().CPU
		} else {
			s.otherCPU += node.Usage().CPU
		}
	}
	counters := lab.Network.Counters()
	for other := range last {
		s.linkBytes += counters[other][last].Bytes + counters[last][other].Bytes
	}
	return s
}

func (c CatchUp) measure(ctx context.Context, m *mesh.Mesh, lab mesh.Config, filled filledMesh) (r CaughtUp, err error) {
	last, others := m.Sites[len(m.Sites)-1], m.Sites[:len(m.Sites)-1]
	trees, err := c.newTrees(lab.Dir, c.Busy, 1)
	if err = errors.Join(err, startSites(others...)); err == nil {
		err = awaitListed(ctx, others, filled.Snapshots)
	}
	if err != nil {
		return r, err
	}
	var beside errgroup.Group
	var backups atomic.Int64
	load, endLoad := context.WithCancel(ctx)
	defer endLoad()
	began := time.Now()
	if err := startSites(last); err != nil {
		return r, err
	}
	beside.Go(func() error {
		if err := backUp(load, others, trees, 1<<30, &backups); load.Err() == nil {
			return err
		}
		return nil
	})

	// The backups that are made meanwhile count too, but for two of each dataset. That can only make the history seem later.
	r.Snapshots = filled.Snapshots - filled.Listed
	reach := func(share float64, took *float64) siteState {
		state, _ := await(ctx, last, func(s siteState) bool { // Its only error is the context's.
			fetched := s.Snapshots.Listed - filled.Listed
			done := min(fetched, r.Snapshots-s.Snapshots.Pending+int64(2*c.Busy))
			return fetched > 0 && (share == 0 || float64(done) >= share*float64(r.Snapshots))
		})
		*took = time.Since(began).Seconds()
		c.tell("%6.1fs %d listed, %d pending\n", *took, state.Snapshots.Listed, state.Snapshots.Pending)
		return state
	}
	first, before := reach(0, &r.First), spentBy(m, lab)
	c.profile(m, syscall.SIGUSR1)
	if c.Collect {
		beside.Go(func() error {
			defer func() { r.Collected = time.Since(began).Seconds() }()
			return last.Ask(ctx, nil, "gc")
		})
	}
	if c.Cut > 0 {
		reach(0.1, new(float64))
		lab.Network.Partition(last.Index)
		sleep(ctx, c.Cut)
		lab.Network.Heal()
	}
	reach(0.5, &r.Half)
	reach(0.9, &r.Most)
	all, after := reach(1, &r.All), spentBy(m, lab)
	c.profile(m, syscall.SIGUSR2)
	_, err = await(ctx, last, func(s siteState) bool { return s.Healthy })
	r.Healthy, r.Backups = time.Since(began).Seconds(), backups.Load()
	endLoad()
	if err = errors.Join(err, beside.Wait()); err != nil {
		return r, err
	}
	count := float64(all.Snapshots.Listed - first.Snapshots.Listed)
	r.Entries, r.Packs = float64(all.Nodes[0].Applied-first.Nodes[0].Applied)/count, float64(all.Storage.Packs-first.Storage.Packs)/count
	r.OwnCPU, r.OtherCPU = (after.ownCPU-before.ownCPU).Seconds()*1e3/count, (after.otherCPU-before.otherCPU).Seconds()*1e3/count
	r.LinkKB, r.StoredKB = float64(after.linkBytes-before.linkBytes)/1e3/count, float64(all.Storage.Bytes-first.Storage.Bytes)/1e3/count
	return r, errors.Join(c.compare(ctx, last, others[0], lab.Dir), m.Crashed())
}

func (c CatchUp) tell(format string, args ...any) {
	if c.Progress != nil {
		fmt.Fprintf(c.Progress, format, args...)
	}
}

func (c CatchUp) profile(m *mesh.Mesh, signal syscall.Signal) {
	for _, node := range m.Nodes() {
		if c.Profiles != "" {
			node.Signal(signal)
		}
	}
}

// compare has the site read all its data, and restores some snapshots there and at another site.
func (c CatchUp) compare(ctx context.Context, site, other *mesh.Site, dir string) error {
	const compared = 20
	var listed []struct{ ID string }
	if _, err := await(ctx, site, func(s siteState) bool { return s.Snapshots.Pending == 0 }); err != nil {
		return err
	}
	if err := errors.Join(site.Ask(ctx, nil, "check", "--read-data"), other.Ask(ctx, &listed, "snapshots")); err != nil {
		return err
	}
	rng := c.stream(0)
	for i := range compared {
		id := pick(rng, listed).ID
		var trees [2][]byte
		for j, at := range []*mesh.Site{site, other} {
			target := filepath.Join(dir, "restored", fmt.Sprint(i, "-", j))
			if err := at.Ask(ctx, nil, "restore", id, "--target", target); err != nil {
				return err
			}
			trees[j], _ = describe(target)
		}
		if !bytes.Equal(trees[0], trees[1]) || !strings.Contains(string(trees[0]), "generation") {
			return fmt.Errorf("snapshot %s differs between %s and %s", id, site.Name, other.Name)
		}
	}
	return nil
}
