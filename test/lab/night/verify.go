package night

import (
	"context"
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/test/lab/inventory"
	"github.com/meshvault/meshvault/test/lab/mesh"
)

// toVerify chooses the snapshots to restore after a night: tonight's, and after the last night each host's oldest too.
// A sample is both of one host, and after the last night one or the other of every host.
func (r *run) toVerify(lastNight bool) (chosen []expectation) {
	sample := r.Verify == "sample"
	for host, kept := range r.kept {
		newest, oldest := true, lastNight
		if sample && lastNight {
			newest, oldest = host%2 == 0, host%2 == 1
		} else if sample {
			newest = host == r.number%len(r.kept)
			oldest = newest
		}
		if r.Tool == "rsync" || len(kept) == 1 { // A mirror has only the newest.
			newest, oldest = newest || oldest, false
		}
		if newest {
			chosen = append(chosen, kept[len(kept)-1])
		}
		if oldest {
			chosen = append(chosen, kept[0])
		}
	}
	return chosen
}

// verify restores the snapshots, compares them, and returns the number of restores.
func (r *run) verify(ctx context.Context, all []expectation) (restores int, err error) {
	ctx, cancel := r.withTimeout(ctx)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(max(2, runtime.GOMAXPROCS(0)/2))
	sites := len(r.Links)
	for distance := range sites {
		for i, e := range all {
			origin := e.snapshot.Host.Site
			site := (origin + distance) % sites
			chosen := distance == 1+(i+r.number)%(sites-1) || len(r.SecondCopy) > 0 && distance > 0
			if r.Verify != "all" && !chosen || !r.keeps(origin, site) {
				continue
			}
			restores++
			group.Go(func() error {
				if err := r.restoreAndCompare(ctx, e, site); err != nil {
					return fmt.Errorf("restore %s (%s) at %s: %w", e.snapshot.Host.Name, e.snapshot.ID, mesh.SiteName(site), err)
				}
				return nil
			})
		}
	}
	return restores, group.Wait()
}

func (r *run) restoreAndCompare(ctx context.Context, e expectation, site int) error {
	scratch, err := os.MkdirTemp(r.HostDir, "restore-")
	if err != nil {
		return err
	}
	dir, err := r.tool.Restore(ctx, e.snapshot, site, scratch)
	if err != nil {
		return err
	}
	got, err := inventory.Take(ctx, dir, nil)
	if err != nil {
		return err
	}
	if err := e.files.Compare(got); err != nil {
		return err // the restore stays, for --keep
	}
	return os.RemoveAll(scratch)
}
