// Package packings measures what one night's change costs between two sites, for each way
// in which data can be compressed or renamed, beside the cost of the same change as plain files.
package packings

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/test/lab/inventory"
	"github.com/meshvault/meshvault/test/lab/links"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/tools"
	"github.com/meshvault/meshvault/test/lab/workload"
)

// Options describes a run.
type Options struct {
	Workload workload.Config // for workload.NewShelf
	Only     []string        // names of packings; if there are none, all but the large ones
	Large    bool            // adds the large ones to those
	Mbit     float64         // of the link in the measured night
	Steady   bool            // gives the link that rate in the earlier night too
	Jobs     int             // how many packings are measured at once
	Timeout  time.Duration   // for each
	Progress io.Writer
}

// Lab gives run a work folder and a network of its own.
type Lab func(network links.Config, run func(mesh.Config) error) error

const (
	// idle lets the sites come to rest before the measured night, and afterglow lets its last acknowledgements be counted.
	idle, afterglow = 2 * time.Second, time.Second
	// poll is how often the far site is asked for the snapshot. Its answers count as its processor time.
	poll = 250 * time.Millisecond
)

// Run measures each packing on a mesh of its own, where no other's content can serve as its base.
func Run(ctx context.Context, o Options, lab Lab) (*Report, error) {
	if o.Jobs < 1 {
		return nil, errors.New("--jobs must be at least 1")
	}
	chosen, err := o.choose()
	if err != nil {
		return nil, err
	}
	shelf, err := workload.NewShelf(ctx, o.Workload)
	for _, p := range chosen {
		if err == nil {
			err = shelf.Check(ctx, p.Name)
		}
	}
	if err != nil {
		return nil, err
	}
	report := &Report{Seed: o.Workload.Seed, Scale: o.Workload.Scale, Mbit: o.Mbit, Rows: make([]Row, len(chosen))}
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(o.Jobs)
	for i, p := range chosen {
		group.Go(func() error {
			ctx, cancel := context.WithTimeoutCause(ctx, o.Timeout, fmt.Errorf("not done after %v (see --timeout)", o.Timeout))
			defer cancel()
			t := trial{Options: o, shelf: shelf, packing: p, row: &report.Rows[i]}
			if err := lab(links.Config{Topology: links.Standard(2)}, func(cfg mesh.Config) error { return t.run(ctx, cfg) }); err != nil {
				return fmt.Errorf("%s: %w", p.Name, err)
			}
			fmt.Fprintf(o.Progress, "%s: %.2f MB\n", p.Name, mb(t.row.WANBytes))
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	report.relate(chosen)
	return report, nil
}

// choose returns the packings that were asked for, and those that their figures need.
func (o Options) choose() ([]workload.Packing, error) {
	var names []string
	for _, name := range o.Only {
		p, err := workload.FindPacking(name)
		if err != nil {
			return nil, err
		}
		names = append(names, p.Name, p.Plain, p.Beside)
	}
	return slices.DeleteFunc(workload.Packings(), func(p workload.Packing) bool {
		wanted := slices.Contains(names, p.Name) || p.Large && o.Large || !p.Large && len(names) == 0
		return !wanted
	}), nil
}

// A trial is two nights of one packing.
type trial struct {
	Options
	shelf   *workload.Shelf
	packing workload.Packing
	row     *Row
	dir     string
	product *tools.Meshvault
}

func (t *trial) run(ctx context.Context, cfg mesh.Config) (err error) {
	p := t.packing
	t.dir, t.row.Name = cfg.Dir, p.Name
	if cfg.LogDir != "" {
		cfg.LogDir = filepath.Join(cfg.LogDir, p.Name)
	}
	if t.row.MadeBy, err = t.shelf.MadeBy(ctx, p); err != nil {
		return err
	}
	if p.Plain == p.Name {
		if t.row.PatchBytes, err = t.shelf.PatchBytes(ctx, p); err != nil {
			return err
		}
	}
	tool, err := tools.Start(ctx, "meshvault", cfg, nil)
	if err != nil {
		return err
	}
	defer tool.Close()
	t.product = tool.(*tools.Meshvault)
	t.product.Poll = poll
	if t.Steady {
		if err := t.slow(cfg.Network); err != nil {
			return err
		}
	}
	if err := t.prepare(ctx, p, 0); err != nil {
		return err
	}
	if p.After != "" {
		other, err := workload.FindPacking(p.After)
		for night := 0; night < 2 && err == nil; night++ {
			err = t.prepare(ctx, other, night)
		}
		if err != nil {
			return err
		}
	}
	if t.row.ChangedBytes, err = t.shelf.Install(ctx, p, 1, t.host(p).Dir); err != nil {
		return err
	}
	snapshot, err := t.measure(ctx, cfg.Network)
	if err != nil {
		return err
	}
	return t.verify(ctx, snapshot)
}

func (t *trial) host(p workload.Packing) workload.Host {
	return workload.Host{Name: p.Name, Dir: filepath.Join(t.dir, "hosts", p.Name)}
}

// prepare brings a night to both sites, unmeasured.
func (t *trial) prepare(ctx context.Context, p workload.Packing, night int) error {
	if _, err := t.shelf.Install(ctx, p, night, t.host(p).Dir); err != nil {
		return err
	}
	_, err := t.send(ctx, p)
	return err
}

func (t *trial) send(ctx context.Context, p workload.Packing) (tools.Snapshot, error) {
	snapshot, err := t.product.Backup(ctx, t.host(p))
	if err != nil {
		return snapshot, err
	}
	return snapshot, t.product.Await(ctx, snapshot, 1)
}

func (t *trial) slow(network *links.Network) error {
	return network.Change(func(_, _ int, s *links.Shape) { s.Mbit = t.Mbit })
}

func (t *trial) measure(ctx context.Context, network *links.Network) (tools.Snapshot, error) {
	if err := t.slow(network); err != nil {
		return tools.Snapshot{}, err
	}
	read := func() (c Cost) {
		counters := network.Counters()
		c.WANBytes = counters[0][1].Bytes + counters[1][0].Bytes
		for site, cpu := range []*float64{&c.SenderCPU, &c.ReceiverCPU} {
			for _, node := range t.product.Sites[site].Nodes {
				*cpu += node.Usage().CPU.Seconds()
			}
		}
		return c
	}
	time.Sleep(idle)
	before, began := read(), time.Now()
	snapshot, err := t.send(ctx, t.packing)
	t.row.Seconds = round(time.Since(began).Seconds())
	time.Sleep(afterglow)
	t.row.Cost = read().less(before)
	return snapshot, cmp.Or(t.product.Crashed(), err)
}

// verify restores at the far site, and compares.
func (t *trial) verify(ctx context.Context, snapshot tools.Snapshot) error {
	want, err := inventory.Take(ctx, snapshot.Host.Dir, nil)
	if err != nil {
		return err
	}
	scratch, err := os.MkdirTemp(t.dir, "restore-")
	if err != nil {
		return err
	}
	restored, err := t.product.Restore(ctx, snapshot, 1, scratch)
	if err != nil {
		return err
	}
	got, err := inventory.Take(ctx, restored, nil)
	return cmp.Or(err, want.Compare(got))
}
