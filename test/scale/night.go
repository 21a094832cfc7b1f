//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"log"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/wait"
)

// followedHosts is about how many of each site's hosts have their snapshots followed to another site.
const followedHosts = 200

// slowSpan is the time from which a commit or a copy is logged.
const slowSpan = time.Second

// night is one backup of every host of a mesh.
type night struct {
	*mesh
	// length is the time over which the backups begin. If it is zero, they come as fast as the sites take them.
	length time.Duration
	// follow, unless nil, is told of a sample of the commits.
	follow func(origin int, id record.ID)

	began time.Time
	took  time.Duration
	mu    sync.Mutex
	// tallies are by site.
	tallies [writingSites]tally
	// copies are the spans from a commit until another site lists it.
	farCommits, otherCommits, copies spans
	// committed has the times from the night's start until each host had its backup.
	committed histogram
	probes    errgroup.Group
}

// spans are the times that things of one kind took.
type spans []span

type span struct {
	began time.Time
	took  time.Duration
}

// split returns the lengths of the spans that began before a moment, and of the others.
func (s spans) split(moment time.Time) (before, after histogram) {
	before, after = histogram{}, histogram{}
	for _, one := range s {
		if one.began.Before(moment) {
			before.add(one.took)
		} else {
			after.add(one.took)
		}
	}
	return before, after
}

func (s spans) quantile(share float64) float64 {
	_, all := s.split(time.Time{})
	return all.quantile(share)
}

// play returns when the last backup is confirmed.
func (n *night) play(ctx context.Context) error {
	n.began, n.committed = time.Now(), histogram{}
	cpu := n.cpu()
	if err := eachSite(ctx, writingSites, n.playSite); err != nil {
		return fmt.Errorf("night %d: %w", n.Nights, err)
	}
	n.took = time.Since(n.began)
	log.Printf("night %d took %.1f s, and the nodes %.0f s of CPU", n.Nights, n.took.Seconds(), n.cpu()-cpu)
	for site, t := range n.tallies {
		if t.Failed > 0 {
			n.violations = errors.Join(n.violations, fmt.Errorf("night %d: %d backups failed at %s, such as %s", n.Nights, t.Failed, siteNames[site], t.LastError))
		}
	}
	if n.Apart {
		commits := slices.Concat(n.farCommits, n.otherCommits)
		n.log(event{Phase: &phase{
			Name: fmt.Sprintf("night %d", n.Nights), Began: unixSeconds(n.began),
			Committed: []float64{n.committed.quantile(0.5), n.committed.quantile(0.9), n.took.Seconds()},
			Commits:   []float64{commits.quantile(0.5), commits.quantile(0.99)},
		}})
	}
	n.Nights++
	return n.save()
}

func (n *night) playSite(ctx context.Context, site int) error {
	n.tallies[site].Commits = histogram{}
	hosts := n.hosts[site]
	group, backups := errgroup.WithContext(ctx)
	group.SetLimit(n.atOnce)
	for i, h := range hosts[:len(hosts)-1] {
		if !wait.Sleep(backups, n.length*time.Duration(i)/time.Duration(len(hosts))-time.Since(n.began)) {
			break
		}
		group.Go(func() error { return n.backUp(backups, site, h, i%max(len(hosts)/followedHosts, 1) == 0) })
	}
	if err := group.Wait(); err != nil {
		return err
	}
	return n.backUp(ctx, site, hosts[len(hosts)-1], true) // settle relies on its being last.
}

func (n *night) backUp(ctx context.Context, site int, h *host, followed bool) error {
	connection, disconnect := n.connect(h.credentials, site)
	defer disconnect()
	err := persist(ctx, func() error {
		took, err := h.backUp(ctx, connection, n.Nights, func() {})
		n.mu.Lock()
		defer n.mu.Unlock()
		if err == nil {
			n.noteCommit(site, took)
		} else if n.tallies[site].Failed == 0 {
			log.Printf("a backup has failed at %s: %v", siteNames[site], err)
		}
		return n.tallies[site].count(h, n.Nights, took, err)
	})
	if err == nil && followed && n.follow != nil {
		n.follow(site, h.newest)
	}
	return err
}

// noteCommit is called with the lock held. The time is zero if the site had the snapshot already.
func (n *night) noteCommit(site int, took time.Duration) {
	n.committed.add(time.Since(n.began))
	commits := &n.otherCommits
	if site == farSite {
		commits = &n.farCommits
	}
	if took > 0 {
		n.noteSpan(commits, "a commit at "+siteNames[site], span{time.Now().Add(-took), took})
	}
}

// noteSpan is called with the lock held. The log says where and when a held night was slow.
func (n *night) noteSpan(all *spans, what string, s span) {
	*all = append(*all, s)
	if n.length > 0 && s.took > slowSpan {
		log.Printf("slow: %s took %.1f s, from %.0f s into the night", what, s.took.Seconds(), s.began.Sub(n.began).Seconds())
	}
}

// awaitListing reports whether a site lists a snapshot within the limit.
func (m *mesh) awaitListing(ctx context.Context, site int, id record.ID) (bool, error) {
	return poll(ctx, m.set.limit, func() (bool, error) {
		_, err := client.Call(ctx, m.sites[site], api.Await, &api.AwaitRequest{ID: id, Sites: 1})
		return err == nil, nil //nolint:nilerr // A site that does not answer lists nothing.
	})
}

// timeCopy begins to time a new snapshot's way to the next site, among those that are never cut off.
func (n *night) timeCopy(ctx context.Context, origin int, id record.ID) {
	if origin == farSite {
		return
	}
	began := time.Now()
	n.probes.Go(func() error {
		_, err := n.awaitListing(ctx, (origin+1)%farSite, id)
		n.mu.Lock()
		defer n.mu.Unlock()
		n.noteSpan(&n.copies, "a copy to "+siteNames[(origin+1)%farSite], span{began, time.Since(began)})
		return err
	})
}

// heldNight returns a night at the mesh's speed, in which copies are timed.
func (m *mesh) heldNight(ctx context.Context) *night {
	n := &night{mesh: m, length: m.scaled(realNight)}
	n.follow = func(origin int, id record.ID) { n.timeCopy(ctx, origin, id) }
	return n
}

// noteFigures waits for the copies that are being timed, and notes the night's times.
func (n *night) noteFigures() error {
	if err := n.probes.Wait(); err != nil {
		return err
	}
	f, far, elsewhere := n.figures, n.farCommits, n.otherCommits
	f.note("backups_s", n.took.Seconds())
	f.note("commit_p50_far_s", far.quantile(0.5))
	f.note("commit_p99_far_s", far.quantile(0.99))
	f.note("commit_p50_elsewhere_s", elsewhere.quantile(0.5))
	f.note("commit_p99_elsewhere_s", elsewhere.quantile(0.99))
	f.note("commit_longest_s", max(far.quantile(1), elsewhere.quantile(1)))
	f.note("copy_p50_s", n.copies.quantile(0.5))
	f.noteWait("copy_p99_s", n.copies.quantile(0.99), n.copies.quantile(0.99) < n.set.limit.Seconds())
	return nil
}
