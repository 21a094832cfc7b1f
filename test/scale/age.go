//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/wait"
)

// age compares the leaders' work in a night before and after many elections.
func (m *mesh) age(ctx context.Context) error {
	before, err := m.leaderCPU(ctx)
	if err != nil {
		return err
	}
	m.figures.note("leader_cpu_before_s", before)
	began := time.Now()
	if err := eachSite(ctx, writingSites, m.elect); err != nil {
		return err
	}
	m.figures.note("electing_s", time.Since(began).Seconds())
	after, err := m.leaderCPU(ctx)
	if err != nil {
		return err
	}
	m.figures.note("leader_cpu_after_s", after)
	m.figures.note("leader_cpu_ratio", after/max(before, 0.01))
	return m.compareRestores(ctx, false)
}

// elect has a site's leaders resign until the site has had its share of the elections.
func (m *mesh) elect(ctx context.Context, site int) error {
	for end := m.electionsAt(site) + (m.set.elections+writingSites-1)/writingSites; m.electionsAt(site) < end; {
		for _, n := range m.nodes[site] {
			n.signal(resignSignal)
		}
		if !wait.Sleep(ctx, 30*time.Millisecond) {
			return context.Cause(ctx)
		}
	}
	return nil
}

// leaderCPU plays a night, and returns the seconds that a leader computes for until all is copied. It restarts
// the nodes first, so that such nights begin alike. It takes the median, since the first site also applies the policy.
func (m *mesh) leaderCPU(ctx context.Context) (float64, error) {
	m.stop()
	if err := errors.Join(m.start(ctx, m.day), m.settle(ctx)); err != nil {
		return 0, err
	}
	nodes, before := slices.Concat(m.nodes...), map[*node]float64{}
	for _, n := range nodes {
		before[n] = n.cpu()
	}
	if err := (&night{mesh: m, length: m.scaled(realNight)}).play(ctx); err != nil {
		return 0, err
	}
	if err := m.settle(ctx); err != nil {
		return 0, err
	}
	var used [writingSites]float64
	for site := range used {
		leader, err := m.leader(ctx, site)
		if err != nil {
			return 0, err
		}
		used[site] = leader.cpu() - before[leader]
	}
	slices.Sort(used[:])
	return (used[(writingSites-1)/2] + used[writingSites/2]) / 2, nil
}

// expireMany lowers the policy by some nights for good, and times how fast the sites free those snapshots.
func (m *mesh) expireMany(ctx context.Context) error {
	if m.set.oldNights >= m.Keep {
		return fmt.Errorf("--expire must be below the %d snapshots that the policy keeps", m.Keep)
	}
	if _, err := m.expire(ctx, forever); err != nil { // Earlier acts have left some.
		return err
	}
	m.Keep -= m.set.oldNights
	began, all := time.Now(), int64(m.Hosts*m.set.oldNights)
	if err := errors.Join(m.setPolicy(ctx), m.applyPolicy(ctx)); err != nil {
		return err
	}
	m.figures.note("snapshots", float64(all))
	m.figures.note("expiring_s", time.Since(began).Seconds())
	left, err := m.expire(ctx, m.set.limit)
	if err != nil {
		return err
	}
	m.figures.noteWait("freed_s", time.Since(began).Seconds(), left == 0)
	m.figures.note("freed_per_s", float64(all-left)/time.Since(began).Seconds())
	return m.compareRestores(ctx, false)
}

// expire waits until the sites know only the snapshots that the policy keeps. It returns the most others that one knows at the limit.
func (m *mesh) expire(ctx context.Context, limit time.Duration) (int64, error) {
	kept, left := int64(m.Hosts*m.Keep), make([]int64, len(m.nodes))
	err := eachSite(ctx, len(m.nodes), func(ctx context.Context, site int) error {
		_, err := poll(ctx, limit, func() (bool, error) {
			s, err := m.status(ctx, site)
			if err != nil {
				return false, err
			}
			if left[site] = known(s) - kept; left[site] < 0 {
				return false, fmt.Errorf("%s has %+v, but the policy keeps %d", s.Site, s.Snapshots, kept)
			}
			if site == 0 && s.Snapshots.Listed > kept { // A policy counts a snapshot only once it has heard of all copies.
				err = m.applyPolicy(ctx)
			}
			return left[site] == 0, err
		})
		return err
	})
	return slices.Max(left), err
}

// known counts the snapshots that a site has heard of and not freed.
func known(s *api.SiteStatus) int64 {
	return s.Snapshots.Listed + s.Snapshots.Pending + s.Snapshots.Trashed
}
