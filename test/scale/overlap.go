//go:build linux

package main

import (
	"context"
	"reflect"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/wait"
)

// collectUntilSweep asks for a collection, and returns once the last one has ended and the new one drops packs.
// The last day of several only waits for the last one.
func (o *operator) collectUntilSweep(ctx context.Context) (err error) {
	ctx, leave := context.WithCancel(ctx) // The collection goes on without its caller.
	defer leave()
	ended, another := make(chan error, 1), o.sweep == nil || o.report.Night < o.until
	if another {
		go func() { ended <- persist(ctx, func() error { return o.run(ctx, 0, "gc") }) }()
	}
	if o.sweep != nil {
		_, err = o.watch(ctx, func(s *api.SiteStatus) bool { return !reflect.DeepEqual(s.Collection, o.sweep.Collection) })
		o.report.Seconds["until swept"] = time.Since(o.began).Seconds()
	}
	if err != nil || !another {
		return err
	}
	var most uint64
	o.sweep, err = o.watch(ctx, func(s *api.SiteStatus) bool {
		most = max(most, s.Storage.Packs)
		return s.Storage.Packs < most || len(ended) > 0
	})
	if err == nil && len(ended) > 0 {
		o.sweep, err = nil, <-ended
	}
	return err
}

// watch returns the first status of the first site for which a condition holds.
func (o *operator) watch(ctx context.Context, holds func(*api.SiteStatus) bool) (*api.SiteStatus, error) {
	for {
		status, err := o.status(ctx, 0)
		if err != nil || holds(status) {
			return status, err
		}
		o.progress("night %d waits for a collection", o.report.Night)
		if !wait.Sleep(ctx, 20*time.Millisecond+time.Since(o.began)/300) {
			return nil, context.Cause(ctx)
		}
	}
}
