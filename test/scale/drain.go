//go:build linux

package main

import (
	"context"
	"errors"
	"log"
	"time"

	"golang.org/x/sync/errgroup"
)

// drain lets the sites copy all that they lack, with no night beside it. Each site is asked to collect from the start.
// The policy then expires what the cut had kept, and each site collects again.
func (m *mesh) drain(ctx context.Context) error {
	began := time.Now()
	var collecting errgroup.Group
	var collected time.Duration
	collecting.Go(func() (err error) {
		collected, err = m.collectEverywhere(ctx)
		return err
	})
	err := m.settle(ctx)
	m.figures.note("copied_s", time.Since(began).Seconds())
	if err := errors.Join(err, collecting.Wait()); err != nil {
		return err
	}
	m.figures.note("gc_beside_s", collected.Seconds())

	var before [writingSites]uint64
	for site := range before {
		status, err := m.status(ctx, site)
		if err != nil {
			return err
		}
		before[site] = status.Storage.Chunks
	}
	began = time.Now()
	if _, err := m.expire(ctx, forever); err != nil {
		return err
	}
	m.figures.note("expired_s", time.Since(began).Seconds())
	if collected, err = m.collectEverywhere(ctx); err != nil {
		return err
	}
	m.figures.note("gc_after_s", collected.Seconds())
	for site, stored := range before {
		status, err := m.status(ctx, site)
		if err != nil {
			return err
		}
		m.figures.note("freed_chunks_"+status.Site, float64(stored)-float64(status.Storage.Chunks))
		m.figures.note("stored_over_live_"+status.Site, float64(status.Storage.Chunks)/float64(m.live()))
	}
	return m.compareRestores(ctx, false)
}

// collectEverywhere repeats gc at each site until it succeeds or the limit has passed, and returns the time that the last one took.
func (m *mesh) collectEverywhere(ctx context.Context) (time.Duration, error) {
	began := time.Now()
	err := eachSite(ctx, len(m.nodes), func(ctx context.Context, site int) error {
		var failure error
		_, err := poll(ctx, m.set.limit, func() (bool, error) {
			failure = m.run(ctx, site, "gc")
			log.Printf("gc has ended at %s after %.0f s, with the error %v", siteNames[site], time.Since(began).Seconds(), failure)
			return failure == nil, nil
		})
		return errors.Join(err, failure)
	})
	return time.Since(began), err
}
