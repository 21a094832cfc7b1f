// Package rebuild measures how fast one site on modelled spindles rebuilds a lost node, and what that costs its backups.
package rebuild

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/night"
	"github.com/meshvault/meshvault/test/lab/spindle"
	"github.com/meshvault/meshvault/test/lab/tools"
)

const (
	spindleSize = 64 << 30
	// flashMiB is small, so that old shards must come from the spindles.
	flashMiB = 48
	// settle is how long nodes take to move their newest shards from flash, and to forget what they have read.
	settle = 7 * time.Second
	// longestBaseline ends before the site rebuilds a dead node by itself.
	longestBaseline = 45 * time.Second
)

// Options describes a run.
type Options struct {
	Seed     uint64
	HostDir  string        // for the hosts' files and the restores
	FillMiB  int           // the noise that the site holds
	Hosts    int           // back up one night after another during the rebuild
	Baseline time.Duration // how long they do so before it: with all nodes, and then without the lost one
	Pause    time.Duration // the mean between a host's backups, before Slow multiplies it
	Pair     bool          // a second site lists the snapshots, so that commits need not look for rot
	Replace  bool          // the lost node returns with an empty disk, and is not removed
	Drain    bool          // the node is drained, and not lost
	Kill     bool          // another node is killed and restarted in mid-rebuild
	// Slow has the spindles take that many times as long, so that few cores can keep them busy. Rates are multiplied by it.
	Slow     int
	Progress io.Writer
}

type run struct {
	Options
	tool  *tools.Meshvault
	site  *mesh.Site
	hosts *hosts
	began time.Time
	lost  *mesh.Node
}

// Run fills a site, has it lose a node, and measures until it is healthy. It then restores every snapshot without two other nodes.
func Run(ctx context.Context, o Options, cfg mesh.Config) (*Report, error) {
	if cfg.Nodes < 7 || o.FillMiB < 1 || o.Hosts < 0 || o.Slow < 1 || o.Baseline > longestBaseline {
		return nil, fmt.Errorf("a rebuild needs at least 7 nodes, a positive --fill and --slow, no negative --hosts, and a --baseline of at most %s", longestBaseline)
	}
	if o.Drain && (o.Replace || o.Kill) {
		return nil, errors.New("--drain doesn't go with --replace or --kill")
	}
	cfg.Sites, cfg.Spindles, cfg.SpindleSize = 1, "shards", spindleSize
	if o.Pair {
		cfg.Sites = 2
	}
	tool, err := tools.Start(ctx, "meshvault", cfg, nil)
	if err != nil {
		return nil, err
	}
	defer tool.Close()
	r := &run{Options: o, tool: tool.(*tools.Meshvault), began: time.Now()}
	r.site = r.tool.Sites[0]
	r.hosts = newHosts(r.tool, o)
	report := &Report{Nodes: cfg.Nodes, Slow: o.Slow}

	r.say("filling the site")
	for _, n := range r.site.Nodes {
		err = errors.Join(err, night.LimitFlash(n, flashMiB))
	}
	if err := errors.Join(err, r.hosts.fill(ctx), r.chill()); err != nil {
		return nil, err
	}
	if report.Before, err = r.baseline(ctx, "with all nodes"); err != nil {
		return nil, err
	}
	others, err := r.lose(ctx, report)
	if err != nil {
		return nil, err
	}
	r.say("rebuilding")
	if report.During, err = r.during(ctx, func() error { return r.measure(ctx, others[0], report) }); err != nil {
		return nil, err
	}
	r.say("restoring and comparing, with two more nodes down")
	r.pace(false)
	others[1].Kill()
	others[len(others)/2+1].Kill()
	report.Restores, err = r.hosts.verify(ctx)
	return report, errors.Join(err, r.tool.Crashed())
}

func (r *run) say(what string) {
	fmt.Fprintf(r.Progress, "%6.1f s  %s\n", time.Since(r.began).Seconds(), what)
}

// baseline times backups without a rebuild, and leaves the spindles cold.
func (r *run) baseline(ctx context.Context, how string) (Backups, error) {
	if r.Hosts == 0 {
		return Backups{}, nil
	}
	r.say("backing up " + how)
	backups, err := r.during(ctx, func() error { time.Sleep(r.Baseline); return nil })
	return backups, errors.Join(err, r.chill())
}

// during has the hosts back up for as long as do runs.
func (r *run) during(ctx context.Context, do func() error) (Backups, error) {
	began, work := time.Now(), r.meter()
	backups, err := r.hosts.during(ctx, do)
	all, _ := work()
	backups.Load = all.Time().Seconds() * float64(r.Slow) / float64(len(r.site.Nodes)) / time.Since(began).Seconds()
	return backups, err
}

// meter returns a function that tells what the spindles have done since, together and each.
func (r *run) meter() func() (all spindle.Work, each []spindle.Work) {
	start := make([]spindle.Work, len(r.site.Nodes))
	for i, n := range r.site.Nodes {
		start[i] = n.Spindle.Work()
	}
	return func() (all spindle.Work, each []spindle.Work) {
		for i, n := range r.site.Nodes {
			own := n.Spindle.Work().Plus(-1, start[i])
			all, each = all.Plus(1, own), append(each, own)
		}
		return all, each
	}
}

// sample notes, until ctx ends, for what share of each second the mean one of that many spindles works. Slow stretches the seconds.
func (r *run) sample(ctx context.Context, spindles int) (loads []float64) {
	for work := r.meter(); ; work = r.meter() {
		select {
		case <-ctx.Done():
			return loads
		case <-time.After(time.Duration(r.Slow) * time.Second):
			all, _ := work()
			loads = append(loads, all.Time().Seconds()/float64(spindles))
		}
	}
}

func (r *run) pace(on bool) {
	for _, n := range r.site.Nodes {
		n.Spindle.Crawl(r.Slow)
		n.Spindle.Pace(on)
	}
}

// chill leaves the spindles cold, and taking their time.
func (r *run) chill() (err error) {
	r.pace(false)
	time.Sleep(settle)
	for _, n := range r.site.Nodes {
		err = errors.Join(err, n.Spindle.Chill())
	}
	r.pace(true)
	return err
}

// lose destroys a node that does not lead, and returns the others.
func (r *run) lose(ctx context.Context, report *Report) (others []*mesh.Node, err error) {
	var status struct {
		Leader string
		Nodes  []struct {
			Name string
			Used int64 `json:"used_bytes"`
		}
		Storage struct{ Packs, Bytes int64 }
	}
	if err := r.site.Ask(ctx, &status, "status"); err != nil {
		return nil, err
	}
	at := len(r.site.Nodes) - 1
	if r.site.Nodes[at].Name == status.Leader {
		at--
	}
	lost, others := r.site.Nodes[at], slices.Delete(slices.Clone(r.site.Nodes), at, at+1)
	for _, n := range status.Nodes {
		if n.Name == lost.Name {
			report.Lost, report.MeanPack = n.Used, status.Storage.Bytes/status.Storage.Packs
		}
	}
	if r.lost = lost; r.Drain {
		return others, nil
	}
	lost.Kill()
	if err := lost.Wipe(ctx); err != nil {
		return nil, err
	}
	if report.Down, err = r.baseline(ctx, "with a node down"); err != nil {
		return nil, err
	}
	if r.Replace {
		return others, lost.Start()
	}
	return others, r.site.Ask(ctx, nil, "node", "remove", "--force", lost.Name)
}

// measure waits until the site is healthy. With Kill, victim is restarted once the spindles have written a third of what was lost.
func (r *run) measure(ctx context.Context, victim *mesh.Node, report *Report) error {
	began, work := time.Now(), r.meter()
	before, _ := r.tool.Usage()
	if report.Working = report.Nodes - 1; r.Replace || r.Drain {
		report.Working++
	}
	sampling, stop := context.WithCancel(ctx)
	defer stop()
	loads := make(chan []float64, 1)
	go func() { loads <- r.sample(sampling, report.Working) }()
	if r.Kill {
		for all, _ := work(); all.Written < report.Lost/3 && ctx.Err() == nil; all, _ = work() {
			time.Sleep(10 * time.Millisecond)
		}
		victim.Kill()
		if err := victim.Start(); err != nil {
			return err
		}
	}
	if r.Drain {
		if err := r.site.Ask(ctx, nil, "node", "drain", r.lost.Name, "--wait"); err != nil {
			return err
		}
	}
	if err := r.site.WaitHealthy(ctx); err != nil {
		return err
	}
	after, _ := r.tool.Usage()
	all, each := work()
	stop()
	report.Each, report.Loads = each, <-loads
	busiest := report.busiest().Time()
	report.Seconds, report.CPU = time.Since(began).Seconds(), (after.CPU - before.CPU).Seconds()
	report.Spindles, report.Busiest, report.PeakMemory = all, busiest.Seconds(), after.PeakMemory
	report.Rate = float64(report.Lost) / 1e6 / report.Seconds * float64(r.Slow)
	return nil
}
