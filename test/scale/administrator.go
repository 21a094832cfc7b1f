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
	"path/filepath"
	"strconv"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/config"
)

// administrator has the mesh's administrative profile, and uses each site from inside it.
type administrator struct {
	*plan
	*options
	admin *config.Profile
	// sites are the connections that connectAll has made, and closers end them.
	sites   []*client.Site
	closers []func()
}

func newAdministrator(p *plan, o *options) (a *administrator, err error) {
	a = &administrator{plan: p, options: o}
	a.admin, err = config.LoadProfile(a.profile())
	return a, err
}

func (a *administrator) profile() string { return filepath.Join(a.kit, "mesh", "admin.profile") }

// connectAll connects to the plan's sites, except those that it has connected to.
func (a *administrator) connectAll() {
	for site := len(a.sites); site < len(a.plan.sites()); site++ {
		connection, disconnect := a.connect(a.admin.Credentials, site)
		a.sites, a.closers = append(a.sites, connection), append(a.closers, disconnect)
	}
}

func (a *administrator) disconnect() {
	for _, disconnect := range a.closers {
		disconnect()
	}
}

// run runs a command at a site.
func (a *administrator) run(ctx context.Context, site int, args ...string) error {
	result, err := a.place(site).Run(ctx, meshvault(a.program, a.day, append(args, "--profile", a.profile(), "--site", siteNames[site], "--json")...))
	if err != nil || args[0] == "report" && json.Valid(result.Stdout) { // Its exit code tells of findings.
		return err
	}
	return result.Err()
}

// setPolicy has the plan's number of snapshots kept of each host.
func (a *administrator) setPolicy(ctx context.Context) error {
	// The floor goes by real days, so here it would keep every first backup for good.
	return persist(ctx, func() error {
		return errors.Join(
			a.run(ctx, 0, "policy", "floor", "--host", "*", "--off", "--kit", filepath.Join(a.kit, "mesh")),
			a.run(ctx, 0, "policy", "set", "fleet", "--host", "host-*", "--keep-last", strconv.Itoa(a.Keep), "--force"))
	})
}

func (a *administrator) status(ctx context.Context, site int) (status *api.SiteStatus, err error) {
	err = persist(ctx, func() error {
		if status, err = client.Call(ctx, a.sites[site], api.Status, &api.StatusRequest{}); err == nil && status.Leader == "" {
			err = fmt.Errorf("%s has no leader: %q", status.Site, status.Problems)
		}
		return err
	})
	return status, err
}

func (a *administrator) awaitHealth(ctx context.Context, site int) (status *api.SiteStatus, err error) {
	err = persist(ctx, func() error {
		if status, err = a.status(ctx, site); err == nil && !status.Healthy {
			err = fmt.Errorf("%s is not healthy: %q", status.Site, status.Problems)
		}
		return err
	})
	return status, err
}

// timed notes under a name how long some work took.
func timed(seconds map[string]float64, name string, work func() error) error {
	began := time.Now()
	err := work()
	seconds[name] = time.Since(began).Seconds()
	return err
}

// timePages times what an administrator looks at each morning.
func (a *administrator) timePages(ctx context.Context, site int, seconds map[string]float64) (err error) {
	for _, command := range []string{"status", "report", "usage"} {
		err = errors.Join(err, timed(seconds, command, func() error { return a.run(ctx, site, command) }))
	}
	return errors.Join(err, a.openConsole(ctx, site, seconds))
}

func (a *administrator) openConsole(ctx context.Context, site int, seconds map[string]float64) error {
	links, err := client.Call(ctx, a.sites[site], api.ConsoleLink, nil)
	if err != nil {
		return err
	}
	browser := a.browser(site)
	if browser.Jar, err = cookiejar.New(nil); err != nil {
		return err
	}
	return timed(seconds, "overview", func() error { // Signing in leads to it.
		_, err := fetch(ctx, browser, http.MethodPost, links.URLs[0])
		return err
	})
}

// scrape returns a node's metrics.
func (a *administrator) scrape(ctx context.Context, site int, n *node) (string, error) {
	return fetch(ctx, a.browser(site), http.MethodGet, "https://"+n.address+"/metrics")
}

// browser returns a client for a site's pages.
func (a *administrator) browser(site int) *http.Client {
	return &http.Client{Transport: &http.Transport{
		DialContext: a.dialer(site), TLSClientConfig: a.admin.Credentials.ClientTLS(siteNames[site], nil), DisableKeepAlives: true,
	}}
}

func fetch(ctx context.Context, browser *http.Client, method, url string) (string, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, nil)
	if err != nil {
		return "", err
	}
	reply, err := browser.Do(request)
	if err != nil {
		return "", err
	}
	defer reply.Body.Close()
	if reply.StatusCode != http.StatusOK {
		return "", fmt.Errorf("%s: %s", request.URL.Path, reply.Status)
	}
	page, err := io.ReadAll(reply.Body)
	return string(page), err
}

// sample returns some hosts, as they are after a night.
func (a *administrator) sample(night, size int) (hosts []*host) {
	const stride = 7919 // A prime, so that the sample moves over all hosts.
	for i := range size {
		number := (night*restoredHosts + i) * stride % a.Hosts
		hosts = append(hosts, &host{plan: a.plan, number: number, credentials: a.admin.Credentials, saved: night + 1})
	}
	return hosts
}

// restoreSample checks a few hosts at a site after a night, and returns the chunks that it has compared.
func (a *administrator) restoreSample(ctx context.Context, night, site int, behind bool) (chunks int, err error) {
	for _, h := range a.sample(night, restoredHosts) {
		compared, err := h.check(ctx, site, behind)
		if err != nil {
			return 0, err
		}
		chunks += compared
	}
	return chunks, nil
}
