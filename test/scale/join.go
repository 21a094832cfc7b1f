//go:build linux

package main

import (
	"context"
	"errors"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/meshvault/meshvault/internal/api"
)

// join adds an empty site. Its leader is killed once it has the catalog, and with that the largest backlog that a site can have.
func (m *mesh) join(ctx context.Context) error {
	if len(m.nodes) > newSite {
		return errors.New("the fifth site has joined already")
	}
	if _, err := m.expire(ctx, forever); err != nil { // The new site then has a known number to hear of.
		return err
	}
	addresses := m.addressesAt(newSite)
	if err := m.run(ctx, 0, slices.Concat([]string{"site", "add", siteNames[newSite]}, addresses, []string{"--kit", filepath.Join(m.kit, "mesh")})...); err != nil {
		return err
	}
	m.Addresses = append(m.Addresses, addresses...)
	if err := errors.Join(m.setCaches(m.kit), m.addSites(ctx)); err != nil {
		return err
	}
	began := time.Now()
	if err := m.start(ctx, m.day); err != nil {
		return err
	}
	kept := int64(m.Hosts * m.Keep)
	_, heard, err := m.until(ctx, newSite, m.set.limit, func(s *api.SiteStatus) bool { return s.Snapshots.Listed+s.Snapshots.Pending >= kept })
	if err != nil {
		return err
	}
	m.figures.noteWait("catalog_s", time.Since(began).Seconds(), heard)
	if err := m.replaceLeader(ctx); err != nil {
		return err
	}
	status, whole, err := m.until(ctx, newSite, m.set.limit, func(s *api.SiteStatus) bool { return s.Healthy && s.Snapshots.Pending == 0 })
	if err != nil {
		return err
	}
	m.figures.noteWait("whole_s", time.Since(began).Seconds(), whole)
	m.figures.note("listed", float64(status.Snapshots.Listed))
	return m.compareRestores(ctx, !whole)
}

// replaceLeader kills the new site's leader, and times how long it is from then until the next one has fetched anything.
func (m *mesh) replaceLeader(ctx context.Context) error {
	if _, _, err := m.until(ctx, newSite, forever, func(s *api.SiteStatus) bool { // A site may start with only a majority.
		return len(slices.DeleteFunc(s.Nodes, func(n api.NodeStatus) bool { return !n.Voter })) >= leastNodes
	}); err != nil {
		return err
	}
	old, err := m.leader(ctx, newSite)
	if err != nil {
		return err
	}
	old.end(syscall.SIGKILL)
	killed := time.Now()
	first, _, err := m.until(ctx, newSite, forever, func(s *api.SiteStatus) bool { return s.Leader != old.name })
	if err != nil {
		return err
	}
	m.figures.note("new_leader_s", time.Since(killed).Seconds())
	m.figures.note("pending_then", float64(first.Snapshots.Pending))
	if err := old.start(m.day, m.options); err != nil {
		return err
	}
	_, fetches, err := m.until(ctx, newSite, m.set.limit, func(s *api.SiteStatus) bool {
		return fetched(s) > 0 || s.Snapshots.Pending == 0
	})
	m.figures.noteWait("fetches_again_s", time.Since(killed).Seconds(), fetches)
	return err
}
