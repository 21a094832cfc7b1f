package night

import (
	"context"
	"fmt"
	"runtime"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/test/lab/inventory"
	"github.com/meshvault/meshvault/test/lab/tools"
)

// An expectation is a snapshot with what it must restore to.
type expectation struct {
	snapshot tools.Snapshot
	files    inventory.Inventory // nil with --verify none
}

// Holdings compares what the sites store with what the hosts have given them.
type Holdings struct {
	// Logical is the size of the hosts' files tonight, and New that of the chunks that no earlier night had.
	Logical int64 `json:"logical_bytes,omitempty"`
	New     int64 `json:"new_chunk_bytes,omitempty"`
	// Live is what the listed snapshots need, as a demand.Census counts it. Held is what an average site stores, without parity.
	Live           int64   `json:"live_bytes,omitempty"`
	Held           int64   `json:"held_bytes,omitempty"`
	StoredOverLive float64 `json:"stored_over_live,omitempty"`
	Snapshots      int     `json:"snapshots,omitempty"`
}

// remember adds a night to the history. It reads the hosts, which must not have changed since these snapshots of them.
func (r *run) remember(ctx context.Context, snapshots []tools.Snapshot) error {
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for host, s := range snapshots {
		var earlier inventory.Inventory
		if kept := r.kept[host]; len(kept) > 0 {
			earlier = kept[len(kept)-1].files
		}
		r.kept[host] = append(r.kept[host], expectation{snapshot: s})
		if r.Verify == "none" {
			continue
		}
		e := &r.kept[host][len(r.kept[host])-1]
		group.Go(func() (err error) {
			if e.files, err = inventory.Take(ctx, s.Host.Dir, earlier); err != nil || !r.takesCensus() {
				return err
			}
			return r.census.Add(s.Host.Dir, e.files)
		})
	}
	return group.Wait()
}

// takesCensus is false for a real night, whose few nights say little of what history costs.
func (r *run) takesCensus() bool { return r.Verify != "none" && r.Length == 0 }

// newest returns each host's latest snapshot.
func (r *run) newest() (all []expectation) {
	for _, kept := range r.kept {
		all = append(all, kept[len(kept)-1])
	}
	return all
}

// forgetOldest forgets each host's oldest snapshot.
func (r *run) forgetOldest(ctx context.Context) error {
	forget := []string{"forget"}
	for host, kept := range r.kept {
		forget, r.kept[host] = append(forget, kept[0].snapshot.ID), kept[1:]
	}
	return r.product.Sites[0].Ask(ctx, nil, forget...)
}

// dropExpired takes out of the history what the policy has expired.
func (r *run) dropExpired(ctx context.Context) error {
	var snapshots []struct{ ID string }
	if err := r.product.Sites[0].Ask(ctx, &snapshots, "snapshots"); err != nil {
		return err
	}
	listed := map[string]bool{}
	for _, s := range snapshots {
		listed[s.ID] = true
	}
	for host, before := range r.kept {
		r.kept[host] = nil
		for i, e := range before {
			if listed[e.snapshot.ID] {
				r.kept[host] = append(r.kept[host], e)
			} else if len(before)-i <= r.KeepLast {
				return fmt.Errorf("snapshot %s is among the last %d of %s, and is no longer listed", e.snapshot.ID, r.KeepLast, e.snapshot.Host.Name)
			}
		}
	}
	return nil
}

// rememberAndCount adds a night to the history, and returns the holdings after it. There are none without a census.
func (r *run) rememberAndCount(ctx context.Context, snapshots []tools.Snapshot) (h Holdings, err error) {
	before := r.census.Distinct()
	if err = r.remember(ctx, snapshots); err == nil && r.KeepLast > 0 {
		err = r.dropExpired(ctx)
	}
	if err != nil || !r.takesCensus() {
		return h, err
	}
	for _, e := range r.newest() {
		for _, item := range e.files {
			h.Logical += item.Size
		}
	}
	var listed []inventory.Inventory
	for _, kept := range r.kept {
		for _, e := range kept {
			listed = append(listed, e.files)
		}
	}
	h.New, h.Live, h.Snapshots = r.census.Distinct()-before, r.census.Live(listed), len(listed)
	h.Held, err = r.tool.Held(ctx)
	h.StoredOverLive = round(float64(h.Held) / float64(max(h.Live, 1)))
	return h, err
}
