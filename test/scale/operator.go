//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/cookiejar"
	"net/url"
	"path/filepath"
	"strconv"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/wait"
	"github.com/meshvault/meshvault/test/lab/proc"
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
	// sweep is the status that first showed the sweep which this night runs beside, or nil.
	sweep *api.SiteStatus
}

func newOperator(ctx context.Context, m *machine, out io.Writer, night int) (*operator, error) {
	o := &operator{machine: m, out: out}
	status, err := o.status(ctx, 0)
	if err == nil && status.Snapshots.Listed <= int64(m.Nodes) { // Later phases go on beside a rebuild.
		status, err = o.awaitHealth(ctx)
	}
	if err != nil {
		return nil, err
	}
	o.before = status.Storage
	if night > m.Fill {
		return o, nil
	}
	// The floor goes by real days, so here it would keep every first backup for good.
	return o, persist(ctx, func() error {
		return errors.Join(
			o.run(ctx, "policy", "floor", "--host", "*", "--off", "--kit", filepath.Join(o.kit, "mesh")),
			o.run(ctx, "policy", "set", "fleet", "--host", "host-*", "--keep-last", strconv.Itoa(o.Keep), "--force"))
	})
}

// run runs a command at the first site.
func (o *operator) run(ctx context.Context, args ...string) error {
	result, err := proc.Here().Run(ctx, meshvault(o.day, append(args, "--profile", o.profile(), "--site", siteNames[0], "--json")...))
	if err != nil || args[0] == "report" && json.Valid(result.Stdout) { // Its exit code tells of findings.
		return err
	}
	return result.Err()
}

func (m *machine) status(ctx context.Context, site int) (status *api.SiteStatus, err error) {
	err = persist(ctx, func() error {
		if status, err = client.Call(ctx, m.sites[site], api.Status, &api.StatusRequest{}); err == nil && status.Leader == "" {
			err = fmt.Errorf("%s has no leader: %q", status.Site, status.Problems)
		}
		return err
	})
	return status, err
}

func (o *operator) awaitHealth(ctx context.Context) (status *api.SiteStatus, err error) {
	err = persist(ctx, func() error {
		if status, err = o.status(ctx, 0); err == nil && !status.Healthy {
			err = fmt.Errorf("%s is not healthy: %q", status.Site, status.Problems)
		}
		return err
	})
	return status, err
}

func (o *operator) openNight(ctx context.Context, night int) error {
	err := o.post(ctx, topicOf(night, "start"), night)
	o.began, o.report = time.Now(), &report{Night: night, Seconds: map[string]float64{}}
	return err
}

// timed notes how long some work took.
func (o *operator) timed(name string, work func() error) error {
	began := time.Now()
	err := work()
	o.report.Seconds[name] = time.Since(began).Seconds()
	return err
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
		_, err = o.awaitHealth(ctx)
		o.report.Seconds["until healthy"] = time.Since(o.began).Seconds()
	}
	if err == nil && sites > 1 {
		err = o.awaitCopies(ctx)
		o.report.Seconds["until copied"] = time.Since(o.began).Seconds()
	}
	if err == nil && night >= o.Keep && sites == len(o.sites) { // A policy counts only what every site lists.
		err = o.timed("policy apply", func() error { return persist(ctx, func() error { return o.run(ctx, "policy", "apply") }) })
	}
	if err == nil && o.gc {
		err = o.timed("gc", func() error { return persist(ctx, func() error { return o.run(ctx, "gc") }) })
	}
	if err == nil && (night >= o.Keep || night%10 == 0 || night == o.until) {
		o.askForFigures(ctx)
		err = errors.Join(o.checkListings(ctx, sites), o.timed("restores", func() error { return o.checkSample(ctx, sites) }))
	}
	if err == nil && o.overlap && night >= o.Keep {
		err = o.collectUntilSweep(ctx)
	}
	if err != nil {
		return err
	}
	if night >= o.Keep && !wait.Sleep(ctx, o.day-time.Since(o.began)) {
		return context.Cause(ctx)
	}
	return o.post(ctx, topicOf(night, "evening"), night)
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

// askForFigures times what an administrator looks at each morning.
func (o *operator) askForFigures(ctx context.Context) {
	for _, command := range []string{"status", "report", "usage"} {
		o.report.violate(o.timed(command, func() error { return o.run(ctx, command) }))
	}
	o.report.violate(o.openConsole(ctx))
}

func (o *operator) openConsole(ctx context.Context) error {
	links, err := client.Call(ctx, o.sites[0], api.ConsoleLink, nil)
	if err != nil {
		return err
	}
	link, err := url.Parse(links.URLs[0])
	if err != nil {
		return err
	}
	browser := o.browser()
	if browser.Jar, err = cookiejar.New(nil); err != nil {
		return err
	}
	return o.timed("overview", func() error { // Signing in leads to it.
		_, err := fetch(ctx, browser, http.MethodPost, link.String())
		return err
	})
}

func (o *operator) sample(size int) (hosts []*host) {
	const stride = 7919 // A prime, so that the sample moves over all hosts.
	for i := range size {
		number := (o.report.Night*restoredHosts + i) * stride % o.Hosts
		hosts = append(hosts, &host{plan: o.plan, number: number, credentials: o.admin.Credentials, saved: o.report.Night + 1})
	}
	return hosts
}

// checkListings demands that the sites list what the policy keeps, and if all are up, soon nothing else.
func (o *operator) checkListings(ctx context.Context, sites int) (wrong error) {
	err := persist(ctx, func() error {
		for _, h := range o.sample(listedHosts) {
			for _, site := range o.sites[:sites] {
				var expired int
				if expired, wrong = h.countExpired(ctx, site); wrong != nil {
					return nil //nolint:nilerr // That is not tried again.
				}
				if expired > 0 && sites == len(o.sites) { // The first site may not have heard of the copies when it applied the policy.
					return errors.Join(fmt.Errorf("%s lists %d old snapshots of %s", site.Name, expired, hostName(h.number)), o.run(ctx, "policy", "apply"))
				}
			}
		}
		return nil
	})
	return errors.Join(wrong, err)
}

func (o *operator) checkSample(ctx context.Context, sites int) error {
	for _, h := range o.sample(restoredHosts) {
		for site := range sites {
			chunks, err := h.check(ctx, site)
			if err != nil {
				return err
			}
			o.report.Restored += chunks
		}
	}
	return nil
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
