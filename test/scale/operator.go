//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/wait"
)

// On a day of inspection, listedHosts are listed at each site, and the first restoredHosts of those are restored.
const listedHosts, restoredHosts = 24, 2

// operator says when each night begins, does what an administrator does by day, and reports.
type operator struct {
	*machine
	out io.Writer
	// before is the first site's storage as the night began.
	before api.StorageStatus
	began  time.Time
	report *report
	// collected yields the end of the collection beside which this night runs. It is nil if there is none.
	collected chan error
}

func newOperator(ctx context.Context, m *machine, out io.Writer, night int) (*operator, error) {
	o := &operator{machine: m, out: out}
	status, err := o.status(ctx, 0)
	if err == nil && status.Snapshots.Listed <= int64(m.Nodes) { // Later phases go on beside a rebuild.
		status, err = o.awaitHealth(ctx, 0)
	}
	if err != nil {
		return nil, err
	}
	o.before = status.Storage
	if night > m.Fill {
		return o, nil
	}
	return o, o.setPolicy(ctx)
}

func (o *operator) openNight(ctx context.Context, night int) error {
	err := o.post(ctx, topicOf(night, "start"), night)
	o.began, o.report = time.Now(), &report{Night: night, Seconds: map[string]float64{}}
	if o.collected = nil; o.overlap && night > o.Keep {
		collected := make(chan error, 1)
		go func() { collected <- o.collect(ctx) }()
		o.collected = collected
	}
	return err
}

func (o *operator) collect(ctx context.Context) error {
	return persist(ctx, func() error { return o.run(ctx, 0, "gc") })
}

// timed notes how long some work took.
func (o *operator) timed(name string, work func() error) error {
	return timed(o.report.Seconds, name, work)
}

// spendDay follows the backups. While the history is only being filled, a day takes no longer than its work, and one in ten has an inspection.
func (o *operator) spendDay(ctx context.Context) error {
	night := o.report.Night
	if _, err := o.await(ctx, 0, topicOf(night, "backups"), o.Nodes); err != nil {
		return err
	}
	o.report.Seconds["night"] = time.Since(o.began).Seconds()
	sites := len(o.sites)
	if o.away.has(night) {
		sites = 1
	}
	var err error
	if night == o.killNode || night == o.killSite {
		_, err = o.awaitHealth(ctx, 0)
		o.report.Seconds["until healthy"] = time.Since(o.began).Seconds()
	}
	if err == nil && sites > 1 {
		err = o.awaitCopies(ctx)
		o.report.Seconds["until copied"] = time.Since(o.began).Seconds()
	}
	if err == nil && night >= o.Keep && sites == len(o.sites) { // A policy counts only what every site lists.
		err = o.timed("policy apply", func() error { return persist(ctx, func() error { return o.run(ctx, 0, "policy", "apply") }) })
	}
	if err == nil && o.gc {
		err = o.timed("gc", func() error { return o.collect(ctx) })
	}
	if err == nil && (night >= o.Keep || night%10 == 0 || night == o.until) {
		o.report.violate(o.timePages(ctx, 0, o.report.Seconds))
		err = errors.Join(o.checkListings(ctx, sites), o.timed("restores", func() (err error) {
			for site := 0; site < sites && err == nil; site++ {
				var chunks int
				chunks, err = o.restoreSample(ctx, night, site, false)
				o.report.Restored += chunks
			}
			return err
		}))
	}
	if err == nil && o.collected != nil {
		err = <-o.collected
	}
	if err == nil && o.check && night == o.Fill {
		err = o.checkHistory(ctx)
	}
	if err == nil && o.check && night == o.until {
		err = o.timed("check", func() error { return o.run(ctx, 0, "check") })
	}
	if err != nil {
		return err
	}
	if night >= o.Keep && !wait.Sleep(ctx, o.day-time.Since(o.began)) {
		return context.Cause(ctx)
	}
	return o.post(ctx, topicOf(night, "evening"), night)
}

// checkHistory demands that the site comes to have no problem, and has found no bad shard.
// It waits, since a note that was posted while a node restarted lacks a shard until it is repaired.
func (o *operator) checkHistory(ctx context.Context) error {
	status, err := o.awaitHealth(ctx, 0)
	if err != nil {
		return err
	}
	for _, n := range status.Nodes {
		if n.BadShards > 0 {
			return fmt.Errorf("%s has found %d bad shards", n.Name, n.BadShards)
		}
	}
	return nil
}

// awaitCopies waits until the second site lists the night's snapshots. It has heard of them all once it lists the notes that follow them.
func (o *operator) awaitCopies(ctx context.Context) error {
	if _, err := o.await(ctx, 1, topicOf(o.report.Night, "backups"), o.Nodes); err != nil {
		return err
	}
	for {
		status, err := o.status(ctx, 1)
		if err != nil || status.Snapshots.Pending == 0 {
			return err
		}
		if !wait.Sleep(ctx, 100*time.Millisecond+time.Since(o.began)/100) {
			return context.Cause(ctx)
		}
	}
}

// checkListings demands that the sites list what the policy keeps, and if all are up, soon nothing else.
func (o *operator) checkListings(ctx context.Context, sites int) (wrong error) {
	err := persist(ctx, func() error {
		for _, h := range o.sample(o.report.Night, listedHosts) {
			for _, site := range o.sites[:sites] {
				var expired int
				if expired, wrong = h.countExpired(ctx, site); wrong != nil {
					return nil //nolint:nilerr // That is not tried again.
				}
				if expired > 0 && sites == len(o.sites) { // The first site may not have heard of the copies when it applied the policy.
					return errors.Join(fmt.Errorf("%s lists %d old snapshots of %s", site.Name, expired, hostName(h.number)), o.run(ctx, 0, "policy", "apply"))
				}
			}
		}
		return nil
	})
	return errors.Join(wrong, err)
}

func (o *operator) closeNight(ctx context.Context) error {
	r := o.report
	readings, err := gather[reading](ctx, o.machine, topicOf(r.Night, "end"), len(o.Addresses))
	if err != nil {
		return err
	}
	status, err := o.status(ctx, 0)
	if err != nil {
		return err
	}
	tallies, err := gather[tally](ctx, o.machine, topicOf(r.Night, "backups"), o.Nodes)
	if err != nil {
		return err
	}
	r.Seconds["day"] = time.Since(o.began).Seconds()
	r.addTallies(tallies, r.Night == o.killSite)
	r.addReadings(readings, o.Nodes, o.Cache)
	r.addStatus(o.before, status, o.Nodes)
	o.before = status.Storage
	for _, v := range r.Violations {
		o.violations = errors.Join(o.violations, fmt.Errorf("night %d: %s", r.Night, v))
	}
	if o.json {
		return json.NewEncoder(o.out).Encode(r)
	}
	_, err = io.WriteString(o.out, r.String())
	return err
}
