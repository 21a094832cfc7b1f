//go:build linux

// Scale plays the life of a large store on real nodes: a first backup of every host, then
// night after night of changes, expiry and collection. Chunks are eight bytes long, so
// that a real firm's counts fit on few disks. The commands init and play run one writing site on
// any number of machines, and fill and measure run four. docs/dev/scale.md says how.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/cli"
	"github.com/meshvault/meshvault/internal/miniature"
)

// dayVariable makes this program stand in for meshvault, in a miniature store whose days last as long as it says.
const dayVariable = "MESHVAULT_SCALE_DAY"

// segmentVariable, if it is set, is how many chunks fill a segment between that store's sites.
const segmentVariable = "MESHVAULT_SCALE_SEGMENT"

// resignSignal asks a node to pass on the leadership.
const resignSignal = syscall.SIGWINCH

func main() {
	standIn()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := command(ctx, os.Stdout, os.Args[1:]...)
	stop()
	if err != nil && !errors.Is(err, flag.ErrHelp) {
		fmt.Fprintln(os.Stderr, "scale:", err)
		os.Exit(1)
	}
}

// standIn makes this process part of a miniature store. If it was started as meshvault, it runs that and exits.
func standIn() {
	if day, err := time.ParseDuration(os.Getenv(dayVariable)); err == nil {
		miniature.Enable(day)
		if chunks, err := strconv.Atoi(os.Getenv(segmentVariable)); err == nil {
			miniature.SegmentChunks = chunks
		}
		signal.Notify(miniature.Resignations, resignSignal)
		go hastenOnRequest()
		os.Exit(cli.Main())
	}
	miniature.Enable(time.Hour) // Hosts take no notice of the day.
}

// hastenOnRequest raises a node's haste by three for each SIGTTIN, and ends it for SIGTTOU.
func hastenOnRequest() {
	requests := make(chan os.Signal, 8)
	signal.Notify(requests, syscall.SIGTTIN, syscall.SIGTTOU)
	for request := range requests {
		if request == syscall.SIGTTIN {
			miniature.Haste.Add(3)
		} else {
			miniature.Haste.Store(0)
		}
	}
}

func command(ctx context.Context, out io.Writer, args ...string) error {
	if len(args) > 0 {
		flags := flag.NewFlagSet(args[0], flag.ContinueOnError)
		switch args[0] {
		case "init":
			return initCommand(ctx, flags, args[1:])
		case "age":
			return ageCommand(ctx, flags, args[1:])
		case "play":
			return playCommand(ctx, out, flags, args[1:])
		case "probe":
			return probeCommand(ctx, out, flags, args[1:])
		case "stop":
			return stopCommand(flags, args[1:])
		case "fill":
			return fillCommand(ctx, out, flags, args[1:])
		case "measure":
			return measureCommand(ctx, out, flags, args[1:])
		case "node":
			return nodeCommand(ctx, flags, args[1:])
		case "table":
			return tableCommand(out, flags, args[1:])
		}
	}
	return errors.New("usage: scale init|age|play|probe|stop|fill|measure|node|table [--help]")
}

// options are those that may differ from one phase of a run to the next.
type options struct {
	kit, work string
	disks     []string
	// program is the build that stands in for meshvault, or empty for this one.
	program string
	// only is the one machine to play, or negative for all.
	only                           int
	until, atOnce, firsts          int
	day, night, down               time.Duration
	killNode, killSite             int
	away                           nights
	gc, overlap, check, json, lost bool
}

func (o *options) addPlaces(flags *flag.FlagSet) {
	flags.StringVar(&o.kit, "kit", "", "the `folder` that init wrote")
	flags.StringVar(&o.work, "work", "", "the `folder` for the nodes' data and logs (default: inside the kit)")
	flags.IntVar(&o.only, "machine", -1, "be only the machine with this `index`, from 0, and leave its node running")
}

func (o *options) addDisks(flags *flag.FlagSet) {
	flags.Func("disk", "a `folder` for shards, which are otherwise under --work; may be repeated", func(folder string) error {
		o.disks = append(o.disks, folder)
		return nil
	})
}

// machines returns those that this process is to be.
func (o *options) machines() (machines []*machine, err error) {
	p, err := loadPlan(o.kit)
	if err != nil {
		return nil, err
	}
	if p.Writers > 0 {
		return nil, errors.New("that kit is for measure, since fill wrote it")
	}
	if o.only >= len(p.Addresses) {
		return nil, fmt.Errorf("the kit has only %d machines, counted from 0", len(p.Addresses))
	}
	if o.work == "" {
		o.work = filepath.Join(o.kit, "work")
	}
	for index := range p.Addresses {
		if o.only < 0 || o.only == index {
			m, err := newMachine(p, o, index)
			if err != nil {
				return nil, err
			}
			machines = append(machines, m)
		}
	}
	return machines, nil
}

func playCommand(ctx context.Context, out io.Writer, flags *flag.FlagSet, args []string) error {
	o := &options{}
	o.addPlaces(flags)
	flags.IntVar(&o.until, "until", 70, "the last `night` to play; night 0 has the first backups")
	flags.IntVar(&o.atOnce, "at-once", 4, "backups that each machine runs at a time")
	flags.IntVar(&o.firsts, "firsts", 4, "how many of those may be a host's first")
	flags.DurationVar(&o.day, "day", 10*time.Second, "the least time between nights once snapshots expire; unless it is 0, nodes restart to shorten their waits to suit")
	flags.IntVar(&o.killNode, "kill-node", -1, "kill the leader in the middle of this `night`")
	flags.IntVar(&o.killSite, "kill-site", -1, "kill every node of the first site in the middle of this `night`")
	flags.DurationVar(&o.down, "down", 10*time.Second, "how long killed nodes stay down")
	flags.Var(&o.away, "away", "the `nights`, such as 56-67, in which the second site is down")
	o.addDisks(flags)
	flags.BoolVar(&o.lost, "lost", false, "with --machine, play only its hosts, since its node is lost")
	flags.BoolVar(&o.gc, "gc", false, "run gc each day and wait for it, beside the site's own schedule")
	flags.BoolVar(&o.overlap, "overlap", false, "run gc from the start of each night that follows an expiry, and end the day when it has ended")
	flags.BoolVar(&o.check, "check", false, "demand a healthy site after the fill, and run check at the end of the last day")
	flags.DurationVar(&o.night, "night", 0, "the time over which the backups of a night begin")
	flags.BoolVar(&o.json, "json", false, "report each night as a line of JSON")
	if err := flags.Parse(args); err != nil {
		return err
	}
	if o.day < 0 || min(o.atOnce, o.firsts) < 1 {
		return errors.New("--at-once and --firsts must be positive, and --day not negative")
	}
	machines, err := o.machines()
	if err != nil {
		return err
	}
	group, ctx := errgroup.WithContext(ctx)
	for _, m := range machines {
		group.Go(func() error { return m.play(ctx, out) })
	}
	err = group.Wait()
	for _, m := range machines {
		if err = errors.Join(err, m.violations); o.only < 0 {
			m.node.end(syscall.SIGTERM)
		}
	}
	return err
}

func stopCommand(flags *flag.FlagSet, args []string) error {
	o := &options{}
	o.addPlaces(flags)
	if err := flags.Parse(args); err != nil {
		return err
	}
	machines, err := o.machines()
	for _, m := range machines {
		m.node.end(syscall.SIGTERM)
	}
	return err
}
