package night

import (
	"context"
	"fmt"
	"os"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/test/lab/inventory"
	"github.com/meshvault/meshvault/test/lab/mesh"
	"github.com/meshvault/meshvault/test/lab/tools"
)

// An expectation is a snapshot with what it must restore to.
type expectation struct {
	snapshot tools.Snapshot
	files    inventory.Inventory
}

// expect reads the hosts, which must not have changed since these snapshots of them.
func (r *run) expect(ctx context.Context, snapshots []tools.Snapshot) ([]expectation, error) {
	all := make([]expectation, len(snapshots))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, s := range snapshots {
		group.Go(func() (err error) {
			all[i].snapshot = s
			all[i].files, err = inventory.Take(ctx, s.Host.Dir, nil)
			return err
		})
	}
	return all, group.Wait()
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
			if r.Verify == "one" && distance != 1+i%(sites-1) {
				continue
			}
			site := (e.snapshot.Host.Site + distance) % sites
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
