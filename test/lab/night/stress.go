package night

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/test/lab/demand"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/tools"
)

// A backlog is what piled up while the last site was cut off.
type backlog struct {
	snapshots []tools.Snapshot
	needed    demand.Demand
	oldest    []expectation // of its first night
}

// buildBacklog cuts the last site off, and runs nights on both sides. It leaves the cut in place.
func (r *run) buildBacklog(ctx context.Context) (b backlog, err error) {
	if r.Backlog == 0 {
		return b, nil
	}
	away, healAt := len(r.Links)-1, time.Now().Add(r.CutFor)
	r.say("cutting %s off", mesh.SiteName(away))
	r.network.Partition(away)
	for night := range r.Backlog {
		needed, err := r.generate(ctx, true)
		if err != nil {
			return b, err
		}
		if err := r.unmeasured(ctx, away); err != nil {
			return b, err
		}
		for _, e := range r.newest() {
			b.snapshots = append(b.snapshots, e.snapshot)
		}
		b.needed = b.needed.Plus(needed.Across(1<<away, len(r.Links)))
		if night == 0 {
			b.oldest = r.newest()
		}
	}
	return b, sleep(ctx, time.Until(healAt))
}

// prepareStress does what must come before the clock starts.
func (r *run) prepareStress(ctx context.Context) (err error) {
	if r.During == "gc" && r.KeepLast == 0 {
		if err := r.forgetOldest(ctx); err != nil {
			return err
		}
	}
	if r.Kill == "" && r.During != "rebuild" {
		return nil
	}
	site := r.product.Sites[r.FaultSite]
	leader, err := site.Leader(ctx)
	if err != nil {
		return err
	}
	followers := slices.DeleteFunc(slices.Clone(site.Nodes), func(n *mesh.Node) bool { return n == leader })
	if len(followers) < 2 {
		return errors.New("--kill and --during rebuild need at least three nodes a site")
	}
	r.victim, r.rebuilt = followers[0], followers[1]
	if r.Kill == "leader" {
		r.victim = leader
	}
	if r.Down > 1 {
		victims := slices.DeleteFunc(followers, func(n *mesh.Node) bool { return n.Rack != "" && n.Rack == leader.Rack })
		slices.SortStableFunc(victims, func(a, b *mesh.Node) int { return strings.Compare(a.Rack, b.Rack) })
		if len(victims) < r.Down {
			return errors.New("the site has too few nodes for --down")
		}
		r.victim, r.alsoKilled, r.product.FailOver = victims[0], victims[1:r.Down], true
	}
	if r.During != "rebuild" {
		return nil
	}
	r.rebuilt.Kill()
	return r.rebuilt.Wipe(ctx)
}

// startStress starts whatever runs beside the race, and returns a function that waits for it.
// Until then the stress owns its figures in the report.
func (r *run) startStress(ctx context.Context, race *race, needed demand.Demand, missed backlog, m *meter, report *Report) (wait func() error) {
	var group errgroup.Group
	if r.Backlog > 0 {
		group.Go(func() error {
			err := r.drain(ctx, missed)
			report.Drained, report.BacklogBound = seconds(r.HealLead+race.since()), round(missed.needed.Plus(needed).Bound(r.ownShare()))
			return err
		})
	}
	if r.Kill != "" {
		group.Go(func() error { return r.killAtPeak(race, needed, m, report) })
	}
	if r.During != "" {
		group.Go(func() error {
			err := r.background(ctx, race)
			report.Background = seconds(race.since())
			return err
		})
	}
	return group.Wait
}

// drain waits until every site lists the whole backlog.
func (r *run) drain(ctx context.Context, missed backlog) error {
	var group errgroup.Group
	for _, s := range missed.snapshots {
		for site := range r.Links {
			group.Go(func() error { return r.tool.Await(ctx, s, site) })
		}
	}
	if err := group.Wait(); err != nil {
		return fmt.Errorf("drain the backlog: %w", err)
	}
	return nil
}

// killAtPeak takes the peak to be when a quarter of the night's bytes has crossed
// the WAN, but strikes no later than when nine in ten backups have ended.
func (r *run) killAtPeak(race *race, needed demand.Demand, m *meter, report *Report) error {
	hosts := len(race.results)
	due := func() bool {
		if r.KillAt > 0 {
			return race.since() >= r.KillAt
		}
		return int(race.saved.Load()) >= hosts*9/10 || totalBytes(m.traffic()) > needed.OnWAN(len(r.Links))/4
	}
	for !due() {
		select {
		case <-race.ended:
			return errors.New("the night ended before the node was killed")
		case <-time.After(5 * time.Millisecond):
		}
	}
	report.Killed, report.KilledAt, report.RunningAtKill = r.victim.Name, seconds(race.since()), hosts-int(race.saved.Load())
	switch {
	case r.Crawl > 0:
		r.diskOf(r.victim).Crawl(r.Crawl)
	case r.Pause:
		r.victim.Pause()
	default:
		r.victim.Kill()
	}
	for _, n := range r.alsoKilled {
		n.Kill()
		report.Killed += ", " + n.Name
	}
	return nil
}

// background runs a rebuild to its end, or else collections or scrubs back to back until the race has ended.
func (r *run) background(ctx context.Context, race *race) error {
	if r.During == "rebuild" {
		if err := r.rebuilt.Start(); err != nil {
			return err
		}
		return r.rebuilt.Site.WaitHealthy(ctx)
	}
	command := map[string][]string{"gc": {"gc"}, "scrub": {"check", "--read-data"}}[r.During]
	var group errgroup.Group
	for _, site := range r.product.Sites {
		group.Go(func() error {
			for {
				if err := site.Ask(ctx, nil, command...); err != nil {
					return err
				}
				select {
				case <-race.ended:
					return nil
				case <-time.After(100 * time.Millisecond):
				}
			}
		})
	}
	return group.Wait()
}

// recoverFromStress brings the killed node back, after the restores have done without it.
func (r *run) recoverFromStress(ctx context.Context) error {
	if r.Kill == "" {
		return nil
	}
	ctx, cancel := r.withTimeout(ctx)
	defer cancel()
	if r.Crawl > 0 {
		r.diskOf(r.victim).Crawl(1)
	} else if r.Pause {
		r.victim.Resume()
	} else if err := r.victim.Start(); err != nil {
		return err
	}
	for _, n := range r.alsoKilled {
		if err := n.Start(); err != nil {
			return err
		}
	}
	return r.victim.Site.WaitHealthy(ctx)
}

func sleep(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}
