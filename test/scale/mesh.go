//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/wait"
	"github.com/meshvault/meshvault/test/lab/links"
)

const (
	// The first writingSites have hosts. farSite is the one that is cut off, and newSite the one that joins.
	writingSites, farSite, newSite = 4, 3, 4
	// leastNodes is how many a site needs to change its leader.
	leastNodes = 3
	// checkedHosts are restored at each site by the act check.
	checkedHosts = 100
	// Halvard's backups are spread over realNight.
	realNight, realDay = 9 * time.Hour, 24 * time.Hour
)

// settings are those of one run of a mesh.
type settings struct {
	options
	// speed is the multiple of the real rate at which nights and days pass.
	speed float64
	// limit bounds each wait whose length is a figure, and within the fill.
	limit, within                             time.Duration
	cutNights, mostDays, elections, oldNights int
	capped                                    bool
}

// state is what a stopped mesh's kit has to say of it, beside its plan.
type state struct {
	// Nights is how many have been played.
	Nights int
	// Cut says that farSite is cut off.
	Cut bool
	// ShortDays says that the last act had them.
	ShortDays bool
	// NightBytes is the data that farSite fetched in the last ordinary night.
	NightBytes int64
}

// mesh is all sites' nodes and hosts, on shaped links in one machine. If the plan says so, the nodes are apart from it.
type mesh struct {
	*administrator
	set *settings
	state
	// nodes and hosts are by site.
	nodes [][]*node
	hosts [writingSites][]*host
	// fail ends the run.
	fail    func(error)
	figures *figures
	// violations are those that need not stop the run.
	violations error
}

// runMesh has work use the mesh in a kit. It then stops the mesh, and prints the figures.
func runMesh(ctx context.Context, out io.Writer, s *settings, work func(context.Context, *mesh) error) error {
	p, err := loadPlan(s.kit)
	if err != nil {
		return err
	}
	if p.Writers == 0 {
		return errors.New("that kit is for play, since init wrote it")
	}
	if !p.Apart {
		if p.network, err = links.New(links.Config{Topology: links.Standard(len(siteNames))}); err != nil {
			return err
		}
		defer p.network.Close()
	}
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	s.work, s.only = filepath.Join(s.kit, "work"), -1
	m := &mesh{set: s, fail: fail, figures: &figures{}}
	if m.administrator, err = newAdministrator(p, &s.options); err != nil {
		return err
	}
	defer m.disconnect()
	if err := readJSON(filepath.Join(s.kit, "state.json"), &m.state); err != nil {
		return err
	}
	if m.Cut && !m.Apart {
		p.network.Partition(farSite)
	}
	if err := errors.Join(m.addSites(ctx), m.enrol()); err != nil {
		return err
	}
	var recorders sync.WaitGroup
	if m.Apart {
		recorders.Go(func() { m.recordHosts(ctx) })
		for site := range writingSites {
			recorders.Go(func() { m.record(ctx, site) })
		}
	}
	if err = work(ctx, m); ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	fail(nil)
	recorders.Wait()
	m.stop()
	return errors.Join(err, m.violations, m.save(), m.figures.print(out))
}

func (m *mesh) save() error {
	return errors.Join(writeJSON(filepath.Join(m.kit, "plan.json"), m.plan), writeJSON(filepath.Join(m.kit, "state.json"), m.state))
}

// addSites prepares the nodes of those of the plan's sites that have none.
func (m *mesh) addSites(ctx context.Context) error {
	for site := len(m.nodes); site < len(m.plan.sites()); site++ {
		m.nodes = append(m.nodes, nil)
		for index := range m.sizeOf(site) {
			n, err := newNode(m.plan, m.options, site, index)
			if err == nil {
				err = n.configure(m.kit)
			}
			if err != nil {
				return err
			}
			m.nodes[site] = append(m.nodes[site], n)
			go n.failOnCrash(ctx, m.fail)
		}
	}
	m.connectAll()
	return nil
}

// enrol spreads each family of hosts over the writing sites, and brings the hosts to the last night.
func (m *mesh) enrol() error {
	var replays errgroup.Group
	replays.SetLimit(runtime.GOMAXPROCS(0))
	var homes [writingSites]*config.Node
	for site := range homes {
		var err error
		if homes[site], err = config.LoadNode(m.nodes[site][0].path("config/node.toml")); err != nil {
			return err
		}
	}
	families := max(m.Hosts/familySize, 1)
	for number := range m.Hosts {
		h, site := &host{plan: m.plan, number: number, saved: m.Nights}, (number/families+number%families)%writingSites
		m.hosts[site] = append(m.hosts[site], h)
	}
	if err := m.resumeFolders(); err != nil {
		return err
	}
	for site, hosts := range m.hosts {
		for _, h := range hosts {
			replays.Go(func() (err error) {
				h.credentials, err = issue(homes[site].Credentials, hostName(h.number))
				return errors.Join(err, h.replay(h.saved))
			})
		}
	}
	return replays.Wait()
}

// eachSite runs work for the first count sites at once.
func eachSite(ctx context.Context, count int, work func(ctx context.Context, site int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	for site := range count {
		group.Go(func() error { return work(ctx, site) })
	}
	return group.Wait()
}

// start runs all nodes with days of that length, and waits until the writing sites are healthy. Nodes that are apart keep real days.
func (m *mesh) start(ctx context.Context, day time.Duration) error {
	if day != m.day {
		m.stop()
	}
	if m.day = day; m.Apart && m.Nights > 0 { // Repairs may go on for a long time.
		return nil
	}
	for _, n := range slices.Concat(m.nodes...) {
		if m.Apart {
			break
		}
		if err := n.start(day, m.options); err != nil {
			return err
		}
	}
	return eachSite(ctx, writingSites, func(ctx context.Context, site int) error {
		_, err := m.awaitHealth(ctx, site)
		return err
	})
}

func (m *mesh) stop() {
	var stopping sync.WaitGroup
	for _, n := range slices.Concat(m.nodes...) {
		stopping.Go(func() { n.end(syscall.SIGTERM) })
	}
	stopping.Wait()
}

// scaled returns the time that stands for a real one.
func (m *mesh) scaled(d time.Duration) time.Duration {
	return time.Duration(float64(d) / m.set.speed)
}

// poll asks until the answer is true, and reports whether that came within the limit.
// It pauses for a fiftieth of the time so far, and so measures to within that.
func poll(ctx context.Context, limit time.Duration, ask func() (bool, error)) (bool, error) {
	for began := time.Now(); time.Since(began) < limit; {
		if yes, err := ask(); yes || err != nil {
			return yes, err
		}
		if !wait.Sleep(ctx, min(50*time.Millisecond+time.Since(began)/50, 2*time.Second)) {
			return false, context.Cause(ctx)
		}
	}
	return false, nil
}

// until polls a site's status until a condition holds. It returns the last status.
func (m *mesh) until(ctx context.Context, site int, limit time.Duration, holds func(*api.SiteStatus) bool) (status *api.SiteStatus, held bool, err error) {
	held, err = poll(ctx, limit, func() (bool, error) {
		status, err = m.status(ctx, site)
		return err == nil && holds(status), err
	})
	return status, held, err
}

// forever is the limit of a wait that the run cannot do without.
const forever = 1000 * realDay

// reaches reports whether two sites can talk.
func (m *mesh) reaches(a, b int) bool { return !m.Cut || (a == farSite) == (b == farSite) }

// settle waits until each site lists all that it can reach. It has heard of
// all of another site's snapshots once it lists that of the host which backs up last.
func (m *mesh) settle(ctx context.Context) error {
	return eachSite(ctx, len(m.nodes), func(ctx context.Context, site int) error {
		for origin, hosts := range m.hosts {
			if !m.reaches(origin, site) {
				continue
			}
			if _, err := poll(ctx, forever, func() (has bool, err error) {
				err = persist(ctx, func() error {
					listed, err := list(ctx, m.sites[site], hostName(hosts[len(hosts)-1].number), dataset)
					_, has = listed[m.Nights-1]
					return err
				})
				return has, err
			}); err != nil {
				return err
			}
		}
		_, _, err := m.until(ctx, site, forever, func(s *api.SiteStatus) bool { return s.Snapshots.Pending == 0 })
		return err
	})
}

// electionsAt returns how many a site has had.
func (m *mesh) electionsAt(site int) (count int) {
	for _, n := range m.nodes[site] {
		count += n.elections()
	}
	return count
}

func (m *mesh) leader(ctx context.Context, site int) (*node, error) {
	status, err := m.status(ctx, site)
	if err != nil {
		return nil, err
	}
	for _, n := range m.nodes[site] {
		if n.name == status.Leader {
			return n, nil
		}
	}
	return nil, fmt.Errorf("%s is led by the unknown node %s", status.Site, status.Leader)
}

// live counts the chunks that the policy keeps.
func (m *mesh) live() (chunks int64) {
	for _, h := range slices.Concat(m.hosts[:]...) {
		chunks += h.live()
	}
	return chunks
}

// applyPolicy expires what the policy no longer keeps. The nodes would do so within an hour of real time.
func (m *mesh) applyPolicy(ctx context.Context) error {
	return persist(ctx, func() error { return m.run(ctx, 0, "policy", "apply") })
}

// notePages notes the longest time of each page, at any site.
func (m *mesh) notePages(ctx context.Context) {
	seconds, failures := make([]map[string]float64, len(m.nodes)), make([]error, len(m.nodes))
	var sites sync.WaitGroup
	for site, nodes := range m.nodes {
		sites.Go(func() {
			seconds[site] = map[string]float64{}
			failures[site] = errors.Join(m.timePages(ctx, site, seconds[site]), timed(seconds[site], "metrics", func() error {
				_, err := m.scrape(ctx, site, nodes[len(nodes)-1])
				return err
			}))
		})
	}
	sites.Wait()
	m.violations = errors.Join(m.violations, errors.Join(failures...))
	for _, page := range []string{"status", "report", "usage", "metrics", "overview"} {
		longest := 0.0
		for _, site := range seconds {
			longest = max(longest, site[page])
		}
		m.figures.note(page+"_s", longest)
	}
}

// compareRestores checks a few hosts at every site. Unless sites may be behind, each must list all that the policy keeps.
func (m *mesh) compareRestores(ctx context.Context, behind bool) error {
	chunks := make([]int, len(m.nodes))
	err := eachSite(ctx, len(m.nodes), func(ctx context.Context, site int) (err error) {
		chunks[site], err = m.restoreSample(ctx, m.Nights-1, site, behind)
		return err
	})
	m.figures.note("restored_chunks", float64(sum(chunks)))
	return err
}

// check compares more hosts than the other acts do. Like every act, it begins once all sites have caught up.
func (m *mesh) check(ctx context.Context) error {
	var chunks atomic.Int64
	err := eachSite(ctx, len(m.nodes), func(ctx context.Context, site int) error {
		group, ctx := errgroup.WithContext(ctx)
		group.SetLimit(8)
		for _, h := range m.sample(m.Nights-1, min(m.Hosts, checkedHosts)) {
			group.Go(func() error {
				compared, err := h.check(ctx, site, false)
				chunks.Add(int64(compared))
				return err
			})
		}
		return group.Wait()
	})
	m.figures.note("restored_chunks", float64(chunks.Load()))
	return err
}

func sum[N int | int64](values []N) (total N) {
	for _, v := range values {
		total += v
	}
	return total
}
