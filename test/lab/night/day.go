package night

import (
	"context"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"
)

// shortTrash is over before the next night ends, so each day frees what the day before has expired.
const shortTrash = "1s"

// Day is what the sites did from the end of a night until they had collected and applied the policy.
type Day struct {
	NodeCPU  float64      `json:"node_cpu_s"`
	Spindles *SpindleWork `json:"spindles,omitempty"`
	// Freed includes parity, and Copied does not. Both are sums over the sites, as `gc` reports them.
	Freed  int64 `json:"freed_bytes"`
	Copied int64 `json:"copied_bytes"`
}

func (r *run) setPolicy(ctx context.Context) error {
	if r.KeepLast == 0 {
		return nil
	}
	return r.product.Sites[0].Ask(ctx, nil, "policy", "set", "lab", "--host", "*", "--keep-last", fmt.Sprint(r.KeepLast), "--force")
}

// upkeep does at once what the sites would do by themselves in the course of a day.
func (r *run) upkeep(ctx context.Context, day *Day) error {
	if r.KeepLast == 0 {
		return nil
	}
	ctx, cancel := r.withTimeout(ctx)
	defer cancel()
	if r.During != "gc" {
		if err := r.collect(ctx, day); err != nil {
			return err
		}
	}
	return r.product.Sites[0].Ask(ctx, nil, "policy", "apply")
}

func (r *run) collect(ctx context.Context, day *Day) error {
	var group errgroup.Group
	var mu sync.Mutex
	for _, site := range r.product.Sites {
		group.Go(func() error {
			var collected Day
			err := site.Ask(ctx, &collected, "gc")
			mu.Lock()
			defer mu.Unlock()
			day.Freed, day.Copied = day.Freed+collected.Freed, day.Copied+collected.Copied
			return err
		})
	}
	return group.Wait()
}

// measureDay runs the upkeep on cold spindles. They don't take their time, but count what it would be.
func (r *run) measureDay(ctx context.Context, disks *diskMeter) (*Day, error) {
	day := &Day{}
	if err := disks.chill(); err != nil {
		return nil, err
	}
	if err := r.upkeep(ctx, day); err != nil {
		return nil, err
	}
	servers, _ := r.tool.Usage()
	day.NodeCPU, day.Spindles = seconds(servers.CPU-r.cpuAtDawn), disks.read()
	return day, nil
}
