package night

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"golang.org/x/sys/unix"

	"github.com/meshvault/meshvault/test/lab/demand"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/tools"
	"github.com/meshvault/meshvault/test/lab/workload"
)

// A run is one tool with one fleet.
type run struct {
	Options
	dir      string
	network  Network // nil on loopback
	fleet    Fleet
	hosts    []workload.Host // tonight's
	parallel int             // how many of them back up at once
	tool     tools.Tool
	product  *tools.Meshvault // the tool, if it is Meshvault
	kept     [][]expectation  // by host: its snapshots that have not expired, the oldest first
	census   demand.Census
	number   int // of the coming night
	began    time.Time

	cpuAtDawn       time.Duration // the servers', as the latest measured night ended
	victim, rebuilt *mesh.Node    // chosen by prepareStress
	alsoKilled      []*mesh.Node
}

// Run runs the nights in cfg.Dir, and calls report for each measured one whose restores were right.
func Run(ctx context.Context, o Options, cfg mesh.Config, report func(*Report) error) (err error) {
	if err := o.Check(cfg.Network != nil || o.Simulation != nil); err != nil {
		return err
	}
	r := &run{Options: o, dir: cfg.Dir, began: time.Now()}
	r.HostDir = cmp.Or(o.HostDir, cfg.Dir)
	if err := r.connect(ctx, cfg); err != nil {
		return err
	}
	if r.tool, err = tools.Start(ctx, o.Tool, o.meshConfig(cfg), r.hosts); err != nil {
		return err
	}
	defer r.tool.Close()
	if r.product, _ = r.tool.(*tools.Meshvault); r.product != nil {
		var stop func()
		ctx, stop = watchForCrashes(ctx, r.product.Mesh)
		defer stop()
	} else {
		r.KeepLast = 0 // The peers keep everything, which saves them the work of pruning.
	}

	r.kept = make([][]expectation, len(r.hosts))
	if err := cmp.Or(r.reshape(r.earlierLinks()), r.prepareReal(ctx), r.setPolicy(ctx), r.setRules(ctx)); err != nil {
		return err
	}
	for range o.Earlier {
		if _, err := r.generate(ctx, false); err != nil {
			return err
		}
		if err := r.unmeasured(ctx, -1); err != nil {
			return err
		}
		if err := r.upkeep(ctx, new(Day)); err != nil {
			return err
		}
	}
	if err := r.beginMeasuring(ctx); err != nil {
		return err
	}
	var nights []*Report
	for i := range o.Nights {
		lastNight := i == o.Nights-1
		result, err := r.measured(ctx, lastNight)
		if err != nil {
			return err
		}
		if nights = append(nights, result); lastNight {
			result.Trend = trendOf(nights)
		}
		if err := report(result); err != nil {
			return err
		}
	}
	return nil
}

// earlierLinks returns the links for filling the store. A peer carries no
// connection over to the next night, so it may as well be quick about it.
func (r *run) earlierLinks() links.Topology {
	return links.Standard(len(r.Links)).With(func(_, _ int, s *links.Shape) {
		r.shapeEarlier(s)
		if r.product == nil {
			s.Mbit, s.Loss, s.RoundTrip = 10_000, 0, 10*time.Millisecond
		}
	})
}

func (r *run) reshape(t links.Topology) error {
	if r.network == nil {
		return nil
	}
	return r.network.Change(func(from, to int, s *links.Shape) { *s = t[from][to] })
}

func (r *run) say(format string, args ...any) {
	fmt.Fprintf(r.Progress, "%6.1f s  %s: %s\n", time.Since(r.began).Seconds(), r.Tool, fmt.Sprintf(format, args...))
}

// generate makes the next night's data. With weigh, it also works out what that needs on the WAN.
func (r *run) generate(ctx context.Context, weigh bool) (demand.Demand, error) {
	r.say("making the data of night %d", r.number)
	r.number++
	if err := r.limitFlash(); err != nil {
		return demand.Demand{}, err
	}
	needed, err := r.fleet.Next(ctx, weigh)
	r.hosts, r.parallel = r.fleet.Hosts()
	return needed, err
}

// rest writes the generated data out, so that the tool's fsyncs don't have to, and lets the sites fall idle.
func (r *run) rest(ctx context.Context) error {
	dir, err := os.Open(r.dir)
	if err != nil {
		return err
	}
	until := time.Now().Add(r.Idle)
	if err := errors.Join(unix.Syncfs(int(dir.Fd())), dir.Close()); err != nil {
		return err
	}
	return sleep(ctx, time.Until(until))
}

// unmeasured backs up the fleet, and waits for every copy that doesn't involve the site that is cut off, if any.
func (r *run) unmeasured(ctx context.Context, cutOff int) error {
	ctx, cancel := r.withTimeout(ctx)
	defer cancel()
	r.say("backing up")
	race := r.newRace()
	if err := race.run(ctx, func(origin, site int) bool { return origin != cutOff && site != cutOff && r.keeps(origin, site) }); err != nil {
		return err
	}
	r.say("done in %.1f s", race.since().Seconds())
	return r.remember(ctx, race.snapshots())
}

func (r *run) withTimeout(ctx context.Context) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, r.Timeout, fmt.Errorf("not done after %v (see --timeout)", r.Timeout))
}

// measured runs one measured night with its stress, and checks the restores.
func (r *run) measured(ctx context.Context, lastNight bool) (*Report, error) {
	missed, err := r.buildBacklog(ctx)
	if err != nil {
		return nil, err
	}
	for range r.Skip {
		if _, err := r.generate(ctx, false); err != nil {
			return nil, err
		}
	}
	needed, err := r.generate(ctx, true)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(r.flushFlash(ctx), r.prepareStress(ctx), r.rest(ctx)); err != nil {
		return nil, err
	}
	r.say("measuring night %d", r.number-1)
	report := &Report{Tool: r.Tool, Workload: r.Workload.Kind, Seed: r.Workload.Seed, Scale: r.Workload.Scale, Night: r.number - 1}
	disks, err := r.startDisks()
	if err != nil {
		return nil, err
	}
	race, err := r.measure(ctx, report, needed, missed)
	if err != nil {
		return nil, err
	}
	r.say("every site has the night after %.2f s", report.Last)
	sinceDawn := meterOf(disks.spindles)
	if err := r.measureDisks(ctx, disks, &report.DiskReport); err != nil {
		return nil, err
	}
	r.priceSpindles(disks, report)
	if r.KeepLast > 0 {
		if report.Day, err = r.measureDay(ctx, sinceDawn); err != nil {
			return nil, err
		}
	}
	if report.Holdings, err = r.rememberAndCount(ctx, race.snapshots()); err != nil {
		return nil, err
	}
	if report.Timed, err = r.timeRestores(ctx, race.snapshots()); err != nil {
		return nil, err
	}
	disks.pace(false)

	if r.Verify != "none" {
		r.say("restoring and comparing")
		if report.Restores, err = r.verify(ctx, append(r.toVerify(lastNight), missed.oldest...)); err != nil {
			return nil, err
		}
	}
	return report, r.recoverFromStress(ctx)
}

// measure runs the night itself and fills in its figures.
func (r *run) measure(ctx context.Context, report *Report, needed demand.Demand, missed backlog) (*race, error) {
	ctx, cancel := r.withTimeout(ctx)
	defer cancel()
	m := r.startMeter()
	defer m.stop()
	if r.Backlog > 0 {
		r.network.Heal()
		if err := sleep(ctx, r.HealLead); err != nil {
			return nil, err
		}
	}
	stopCompetitors, err := r.compete(ctx)
	if err != nil {
		return nil, err
	}
	defer stopCompetitors()
	race := r.newRace()
	race.spread(r.Conditions, r.Workload.Seed)
	waitForStress := r.startStress(ctx, race, needed, missed, m, report)
	stopSampling := r.sample(race, m)
	err = race.run(ctx, r.keeps)
	samples := stopSampling()
	m.readUsage(report)
	if err != nil {
		cancel()
	}
	if err := cmp.Or(err, waitForStress()); err != nil {
		return nil, err
	}
	report.CompetitorShare = r.competitorShare(m.traffic(), time.Since(m.began))
	stopCompetitors()
	report.fillTimes(race)
	report.NewBytes, report.PatchBytes = needed.Plain, needed.OnWAN(len(r.Links))
	report.Bound = round(needed.Bound(r.ownShare()))
	m.readTraffic(report)
	r.boundSecondCopies(report, needed)
	report.Breakdown = r.breakDown(race, samples)
	return race, nil
}

// watchForCrashes returns a context that ends, with the node's last words, when a node crashes.
func watchForCrashes(ctx context.Context, m *mesh.Mesh) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for ctx.Err() == nil {
			if err := m.Crashed(); err != nil {
				cancel(err)
			}
			time.Sleep(200 * time.Millisecond)
		}
	}()
	return ctx, func() { cancel(nil) }
}
