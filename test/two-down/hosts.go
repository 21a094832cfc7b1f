package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/test/lab/inventory"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/night"
	"github.com/meshvault/meshvault/test/lab/spindle"
	"github.com/meshvault/meshvault/test/lab/workload"
)

func (b *bench) playNights(ctx context.Context, label string, nights int) (err error) {
	for i := 0; i < nights && err == nil; i++ {
		if err = b.prepare(ctx); err == nil {
			err = b.backUp(ctx, label)
		}
	}
	return err
}

// prepare changes the hosts' files, and leaves the spindles cold.
func (b *bench) prepare(ctx context.Context) error {
	if _, err := b.fleet.Next(ctx); err != nil || !b.spindles {
		return err
	}
	return b.eachNode(func(n *mesh.Node) error {
		n.Spindle.Crawl(b.slow)
		n.Spindle.Pace(b.saved > 0)
		return errors.Join(night.LimitFlash(n, 24), n.Spindle.Chill())
	})
}

// command runs a command of a host, which is at the first site.
func (b *bench) command(ctx context.Context, host workload.Host, args ...string) error {
	env := []string{"XDG_CACHE_HOME=" + filepath.Join(b.work, "cache", host.Name)}
	result, err := b.site.Place.Run(ctx, b.site.Command(env, append(args, "--json", "--host", host.Name)...))
	return errors.Join(err, result.Err())
}

// backUp has all hosts back up at once, and prints what that took.
func (b *bench) backUp(ctx context.Context, label string) error {
	took := make([]float64, len(b.fleet.Hosts))
	cpuBefore, workBefore := b.usage()
	began := time.Now()
	var hosts errgroup.Group
	for i, host := range b.fleet.Hosts {
		hosts.Go(func() error {
			defer func() { took[i] = time.Since(began).Seconds() }()
			if b.stay {
				return b.command(ctx, host, "backup", host.Dir, "--site", b.site.Name)
			}
			return b.command(ctx, host, "backup", host.Dir)
		})
	}
	if err := hosts.Wait(); err != nil {
		return err
	}
	cpu, work := b.usage()
	work = work.Plus(-1, workBefore)
	slices.Sort(took)
	status, err := b.status(ctx)
	fmt.Printf("%-8s backups: median %.2f s, slowest %.2f s; nodes' CPU %.1f s; spindles read %d MB and wrote %d; then %d packs to repair and %d to move\n", label,
		took[len(took)/2], took[len(took)-1], (cpu - cpuBefore).Seconds(), work.Read/1e6, work.Written/1e6, status.Storage.RepairingPacks, status.Storage.MovingPacks)
	b.saved += len(took)
	return errors.Join(err, b.awaitCopies(ctx, began))
}

// awaitCopies waits until both sites, if there are two, list all snapshots.
func (b *bench) awaitCopies(ctx context.Context, began time.Time) error {
	if len(b.mesh.Sites) == 1 {
		return nil
	}
	for _, site := range b.mesh.Sites {
		for listed := []struct{}{}; len(listed) < b.saved; time.Sleep(50 * time.Millisecond) {
			if err := site.Ask(ctx, &listed, "snapshots"); err != nil {
				return err
			}
		}
	}
	fmt.Printf("         at both sites after %.2f s\n", time.Since(began).Seconds())
	return nil
}

// usage returns all that the first site's nodes and spindles have done.
func (b *bench) usage() (cpu time.Duration, work spindle.Work) {
	for _, n := range b.site.Nodes {
		if cpu += n.Usage().CPU; b.spindles {
			work = work.Plus(1, n.Spindle.Work())
		}
	}
	return cpu, work
}

func (b *bench) verify(ctx context.Context) error {
	if b.spindles {
		_ = b.eachNode(func(n *mesh.Node) error { n.Spindle.Pace(false); return nil })
	}
	var hosts errgroup.Group
	hosts.SetLimit(4)
	for _, host := range b.fleet.Hosts {
		hosts.Go(func() error {
			target := filepath.Join(b.work, "restored", host.Name)
			if err := b.command(ctx, host, "restore", "latest:"+host.Dir, "--target", target, "--site", b.site.Name); err != nil {
				return err
			}
			want, err := inventory.Take(ctx, host.Dir, nil)
			got, targetErr := inventory.Take(ctx, target, nil)
			return errors.Join(err, targetErr, want.Compare(got), os.RemoveAll(target))
		})
	}
	if err := hosts.Wait(); err != nil {
		return err
	}
	fmt.Printf("with one more node dead, all %d restores equal their sources\n", len(b.fleet.Hosts))
	return nil
}
