//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/wait"
	"github.com/meshvault/meshvault/test/lab/links"
)

// fetched returns the data that a site has fetched under its present leader.
func fetched(s *api.SiteStatus) (bytes int64) {
	if s.Replication != nil {
		for _, link := range s.Replication.Links {
			bytes += link.ReceivedBytes
		}
	}
	return bytes
}

// ordinaryDay plays a night and the day after it, with which others are compared.
func (m *mesh) ordinaryDay(ctx context.Context) error {
	before, err := m.status(ctx, farSite)
	if err != nil {
		return err
	}
	n := m.heldNight(ctx)
	if err := n.play(ctx); err != nil {
		return err
	}
	if err := errors.Join(n.noteFigures(), m.settle(ctx)); err != nil {
		return err
	}
	m.figures.note("copied_s", time.Since(n.began).Seconds())
	after, err := m.status(ctx, farSite)
	if err != nil {
		return err
	}
	if after.Leader == before.Leader && fetched(after) > fetched(before) {
		m.NightBytes = fetched(after) - fetched(before)
	}
	m.figures.note("fetched_far_mb", float64(m.NightBytes)/1e6)
	m.notePages(ctx)
	if m.Apart { // Its nodes keep real days, so they do nothing in a short one.
		n.began = time.Time{}
	}
	if err := m.endDay(ctx, n); err != nil {
		return err
	}
	if after, err = m.status(ctx, 0); err != nil {
		return err
	}
	m.figures.note("stored_over_live", float64(after.Storage.Chunks)/float64(m.live()))
	if last := after.Collection; last != nil {
		m.figures.note("last_collection_s", last.Seconds)
	}
	return m.compareRestores(ctx, false)
}

// endDay applies the policy, and waits until the next night is due.
func (m *mesh) endDay(ctx context.Context, n *night) error {
	if err := m.applyPolicy(ctx); err != nil {
		return err
	}
	wait.Sleep(ctx, time.Until(n.began.Add(m.day)))
	return context.Cause(ctx)
}

// cutOff cuts the far site's links, and plays the nights of the cut as fast as the sites take them.
func (m *mesh) cutOff(ctx context.Context) error {
	if err := m.setCut(ctx, true); err != nil {
		return err
	}
	for range m.set.cutNights {
		if err := m.rush(ctx); err != nil {
			return err
		}
	}
	if err := m.settle(ctx); err != nil {
		return err
	}
	return m.compareRestores(ctx, true)
}

// capFarLinks caps the far site's links in proportion to their rates, so that together they carry that many bits a second.
// Tiny chunks would otherwise arrive in no time. A cap binds only data, so the catalog's records keep the links' real rates.
func (m *mesh) capFarLinks(ctx context.Context, site int, bits float64) error {
	shapes, all := links.Standard(writingSites)[farSite][:farSite], 0.0
	for _, shape := range shapes {
		all += shape.Mbit
	}
	for peer, shape := range shapes {
		link := siteNames[farSite] + ":" + siteNames[peer]
		args := []string{"limit", "remove", link}
		if bits > 0 {
			args = []string{"limit", "set", link, fmt.Sprintf("%.0fkbit", max(bits*shape.Mbit/all/1e3, 1))}
		}
		if err := m.run(ctx, site, args...); err != nil {
			return err
		}
	}
	return nil
}

// leanRatio is the most chunks that a site should store for each live one.
const leanRatio = 1.25

// fewRecords is more than a site lacks in the ordinary course of a night.
const fewRecords = 1000

// comeback follows the sites from the moment at which a cut ends.
type comeback struct {
	*mesh
	healed time.Time
	// live is the hosts' count of chunks as of the last night.
	live atomic.Int64

	mu sync.Mutex
	// expiring is when the policy was first applied since then.
	expiring time.Time
	// tonight is the time since healed at which the far site lists one of tonight's snapshots, and
	// farTonight that at which the first site lists one of the far site's. They are zero until then.
	tonight, farTonight time.Duration
	// So are these: a site has freed space with a collection that began after expiring,
	// a site first lacks nothing after a night, and it then stores no more than leanRatio.
	collected, caughtUp, lean [writingSites]time.Duration
	// behind is the last time at which a site was seen to lack more than fewRecords.
	behind [writingSites]time.Duration
	// mostStored is the most chunks that a site has had for each live one.
	mostStored [writingSites]float64
}

// bringBack heals the cut as a night begins, and plays days until every site has caught up and is lean again.
func (m *mesh) bringBack(ctx context.Context) error {
	if m.set.capped {
		if m.NightBytes == 0 {
			return errors.New("the caps need the act night before the cut; play that, or pass --capped=false")
		}
		bits := float64(8*m.NightBytes) / m.scaled(realNight).Seconds()
		if err := errors.Join(m.capFarLinks(ctx, 0, bits), m.capFarLinks(ctx, farSite, bits)); err != nil {
			return err
		}
	}
	c := &comeback{mesh: m}
	c.live.Store(m.live())
	watching, stop := context.WithCancel(ctx)
	defer stop()
	var watchers errgroup.Group
	if err := m.setCut(ctx, false); err != nil {
		return err
	}
	c.healed = time.Now()
	log.Printf("the links have healed, at %.1f", unixSeconds(c.healed))
	for site := range writingSites {
		watchers.Go(func() error { return c.watch(watching, site) })
	}
	err := c.playDays(ctx, watching, &watchers)
	stop()
	if unwatched := watchers.Wait(); !errors.Is(unwatched, context.Canceled) {
		err = errors.Join(err, unwatched)
	}
	if err != nil {
		return err
	}
	c.noteFigures()
	if err := m.compareRestores(ctx, true); err != nil || !m.set.capped {
		return err
	}
	return m.capFarLinks(ctx, 0, 0)
}

// playDays times the first night. Its probes at the far site are among the watchers.
func (c *comeback) playDays(ctx, watching context.Context, watchers *errgroup.Group) error {
	first := c.heldNight(ctx)
	probeFar, farListed := c.firstListing(watching, watchers, farSite, &c.tonight)
	probeFirst, firstListed := c.firstListing(watching, watchers, 0, &c.farTonight)
	timeCopy := first.follow
	first.follow = func(origin int, id record.ID) {
		if timeCopy(origin, id); origin == farSite {
			probeFirst(id)
		} else {
			probeFar(id)
		}
	}
	for day, n := 0, first; day < max(c.set.mostDays, 1) && !c.over(); day, n = day+1, (&night{mesh: c.mesh, length: first.length}) {
		if err := n.play(ctx); err != nil {
			return err
		}
		c.live.Store(c.mesh.live())
		if c.set.mostDays == 0 {
			wait.Nap(ctx, c.set.limit, farListed)
			wait.Nap(ctx, c.set.limit, firstListed)
			return c.noteFirst(first)
		}
		if day == 0 {
			c.notePages(ctx)
			c.mu.Lock()
			c.expiring = time.Now()
			c.mu.Unlock()
			for site := 0; site < writingSites && c.Apart; site++ {
				watchers.Go(func() error { return c.collectDaily(watching, site) })
			}
		}
		if err := c.endDay(ctx, n); err != nil {
			return err
		}
		if day == 0 {
			if err := c.noteFirst(first); err != nil {
				return err
			}
		}
	}
	return nil
}

// firstListing returns a function that watches for a snapshot at a site. Once the site lists any of those, since is marked and done closed.
func (c *comeback) firstListing(ctx context.Context, watchers *errgroup.Group, site int, since *time.Duration) (probe func(record.ID), done <-chan struct{}) {
	probing, found := context.WithCancel(ctx)
	return func(id record.ID) {
		watchers.Go(func() error {
			if listed, _ := c.awaitListing(probing, site, id); listed { // It fails only when probing ends.
				c.mark(since)
				found()
			}
			return nil
		})
	}, probing.Done()
}

// noteFirst notes the figures of the night of the return.
func (c *comeback) noteFirst(first *night) error {
	if err := first.noteFigures(); err != nil {
		return err
	}
	c.mu.Lock()
	level := c.healed.Add(slices.Max(c.behind[:]))
	c.mu.Unlock()
	for i, name := range []string{"commit_p99_far", "commit_p99_elsewhere", "copy_p99"} {
		c.figures.noteRatio(name)
		before, after := []spans{first.farCommits, first.otherCommits, first.copies}[i].split(level)
		c.figures.note(name+"_behind_s", before.quantile(0.99))
		c.figures.note(name+"_level_s", after.quantile(0.99))
	}
	return nil
}

// collectDaily stands in for the schedule of nodes that keep real days. It runs gc until ctx ends.
func (c *comeback) collectDaily(ctx context.Context, site int) error {
	for due := time.Now().Add(c.day / 10); wait.Sleep(ctx, time.Until(due)); { // The expiry comes first.
		due = time.Now().Add(c.day)
		log.Printf("gc begins at %s", siteNames[site])
		err := c.run(ctx, site, "gc")
		log.Printf("gc has ended at %s, with the error %v", siteNames[site], err)
	}
	return ctx.Err()
}

// mark sets a time to now, unless it is set.
func (c *comeback) mark(since *time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if *since == 0 {
		*since = time.Since(c.healed)
	}
}

func (c *comeback) over() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.tonight > 0 && !slices.Contains(c.collected[:], 0) && !slices.Contains(c.lean[:], 0)
}

// watch follows a site until ctx ends.
func (c *comeback) watch(ctx context.Context, site int) error {
	logged := c.healed
	_, _, err := c.until(ctx, site, forever, func(s *api.SiteStatus) bool {
		stored := float64(s.Storage.Chunks) / float64(c.live.Load())
		c.mu.Lock()
		expiring, heard := c.expiring, c.tonight > 0
		c.mostStored[site] = max(c.mostStored[site], stored)
		c.mu.Unlock()
		last := s.Collection
		if last != nil && last.FreedBytes > 0 && len(last.Blocked) == 0 && !expiring.IsZero() && last.Time.Sub(expiring).Seconds() > last.Seconds {
			c.mark(&c.collected[site])
		}
		unread := slices.ContainsFunc(s.Peers, func(p api.PeerStatus) bool { return !p.InContact || p.Unread > 0 })
		if slices.ContainsFunc(s.Peers, func(p api.PeerStatus) bool { return p.Unread > fewRecords }) {
			c.mu.Lock()
			c.behind[site] = time.Since(c.healed)
			c.mu.Unlock()
		}
		if heard && !expiring.IsZero() && !unread && s.Snapshots.Pending == 0 {
			if c.mark(&c.caughtUp[site]); stored <= leanRatio {
				c.mark(&c.lean[site])
			}
		}
		if time.Since(logged) > max(c.day/2, 5*time.Second) {
			logged = time.Now()
			log.Printf("day %.1f: %s has %+v and %d chunks; its last collection: %+v", c.days(time.Since(c.healed)), s.Site, s.Snapshots, s.Storage.Chunks, summarize(last))
		}
		return false
	})
	return err
}

func summarize(c *api.Collection) string {
	if c == nil {
		return "none"
	}
	return fmt.Sprintf("%s, %.1f s, freed %d bytes, deferred %d, blocked %t %s", c.Time.Format(time.TimeOnly), c.Seconds, c.FreedBytes, c.DeferredBytes, len(c.Blocked) > 0, c.Problem)
}

func (c *comeback) days(d time.Duration) float64 { return float64(d) / float64(c.day) }

func (c *comeback) noteFigures() {
	// latest returns the last of some times, or the present if one has not come.
	latest := func(times ...time.Duration) (time.Duration, bool) {
		if slices.Contains(times, 0) {
			return time.Since(c.healed), false
		}
		return slices.Max(times), true
	}
	noteDays := func(name string, times ...time.Duration) {
		d, came := latest(times...)
		c.figures.noteWait(name, c.days(d), came)
	}
	tonight, came := latest(c.tonight)
	c.figures.noteWait("begins_tonight_s", tonight.Seconds(), came)
	c.figures.noteWait("catalog_far_s", c.behind[farSite].Seconds(), came)
	tonight, came = latest(c.farTonight)
	c.figures.noteWait("begins_far_tonight_s", tonight.Seconds(), came)
	c.figures.noteWait("catalog_elsewhere_s", slices.Max(c.behind[:farSite]).Seconds(), came)
	if c.set.mostDays == 0 {
		return
	}
	noteDays("collects_far_days", c.collected[farSite])
	noteDays("collects_elsewhere_days", c.collected[:farSite]...)
	noteDays("caught_up_days", c.caughtUp[:]...)
	noteDays("lean_days", c.lean[:]...)
	c.figures.note("most_stored_over_live_far", c.mostStored[farSite])
	c.figures.note("most_stored_over_live_elsewhere", slices.Max(c.mostStored[:farSite]))
}
