package cli

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/cli/ui"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/host/failover"
	"github.com/meshvault/meshvault/internal/host/latest"
	"github.com/meshvault/meshvault/internal/offline"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/text"
	"github.com/meshvault/meshvault/internal/trust"
)

// app is what every command shares: the global flags, the streams, and the way
// to a site.
type app struct {
	profilePath string
	siteName    string
	json        bool
	line        commandLine

	stdin          io.Reader
	stdout, stderr io.Writer
	stdinTaken     bool
	// piped has the lists that were read from inherited descriptors.
	piped map[string][]byte
	// messages is standard error, for warnings and progress.
	messages *ui.Messages

	// purpose names this run of the command in the audit log.
	purpose rpc.Purpose

	loaded  *config.Profile
	clients []*rpc.Client
	opened  []*client.Site
	// shared, if set, serves each use of the sites, which otherwise gets connections of its own.
	shared []*client.Site
	// learnt are the sites beyond the profile's that listersFirst has needed.
	learnt   []*client.Site
	learning sync.Mutex
	// offline stands in for every site, if --from was given.
	offline *offline.Site
}

func (a *app) close() {
	if a.offline != nil {
		a.offline.Close()
	}
	for _, site := range a.opened {
		failover.RememberNodes(a.loaded, site)
		failover.RememberFailedNodes(a.loaded, site)
	}
	for _, c := range a.clients {
		c.Close()
	}
}

// profile returns the profile that --profile or the environment names.
func (a *app) profile() (*config.Profile, error) {
	if a.loaded != nil {
		return a.loaded, nil
	}
	if a.profilePath = cmp.Or(a.profilePath, os.Getenv("MESHVAULT_PROFILE")); a.profilePath == "" {
		return nil, errors.New("no profile: pass --profile FILE or set MESHVAULT_PROFILE")
	}
	profile, err := config.LoadProfile(a.profilePath)
	if err != nil {
		return nil, fmt.Errorf("read profile: %w", err)
	}
	failover.RecallSites(profile)
	failover.RecallRevoked(profile)
	a.loaded = profile
	return profile, nil
}

// host returns the host that a command is about: the one that --host names, or
// else a host profile's own, or else none.
func (a *app) host(flag string) (string, error) {
	if a.offline != nil {
		return flag, nil
	}
	profile, err := a.profile()
	if err != nil {
		return "", err
	}
	if id := profile.Credentials.Identity(); id.Role == trust.Host {
		return cmp.Or(flag, id.Name), nil
	}
	return flag, nil
}

// sites returns the sites to try, in order. None has been dialled.
func (a *app) sites() ([]*client.Site, error) {
	return a.sitesBut(func(config.Site) bool { return false })
}

// sitesBut is sites with some of them put last.
func (a *app) sitesBut(later func(config.Site) bool) ([]*client.Site, error) {
	if a.shared != nil {
		return a.shared, nil
	}
	profile, err := a.profile()
	if err != nil {
		return nil, err
	}
	chosen, err := profile.Choose(a.siteName)
	if err != nil {
		return nil, err
	}
	var first, rest []config.Site
	for _, site := range chosen {
		if later(site) {
			rest = append(rest, site)
		} else {
			first = append(first, site)
		}
	}
	chosen = slices.Concat(first, rest)
	sites := make([]*client.Site, len(chosen))
	for i, site := range chosen {
		sites[i] = a.connect(site)
		sites[i].Fallbacks = slices.Clip(sites[i+1:])
	}
	for i, site := range sites {
		site.Others = slices.Concat(sites[i+1:], sites[:i])
	}
	last := sites[len(sites)-1]
	last.Timing = last.Timing.LastResort()
	return sites, nil
}

// otherSites is a latest.Others, for a profile that is older than some site. With --site there are none.
func (a *app) otherSites(asked []*client.Site) (others []*client.Site) {
	if a.siteName != "" {
		return nil
	}
	return a.restOfMesh(asked)
}

// restOfMesh is otherSites, even if the user has chosen a site.
func (a *app) restOfMesh(asked []*client.Site) (others []*client.Site) {
	var named config.Profile
	for _, site := range asked {
		for _, member := range site.Mesh() {
			if len(member.Nodes) > 0 && !slices.ContainsFunc(asked, func(s *client.Site) bool { return s.Name == member.Name }) {
				named.Learn(config.Site{Name: member.Name, Nodes: member.Nodes})
			}
		}
	}
	for _, site := range named.Sites {
		others = append(others, a.connect(site))
	}
	return others
}

// connect needs the profile to be loaded. It dials nothing.
func (a *app) connect(to config.Site) *client.Site {
	if a.offline != nil {
		return a.offline.Connect()
	}
	c := rpc.NewClient(a.loaded.Credentials, rpc.Options{Site: to.Name, Purpose: a.purpose})
	site := client.New(to.Name, c, failover.KnownNodes(a.loaded, to))
	site.Avoid(failover.FailedNodes(a.loaded, to.Name))
	a.clients, a.opened = append(a.clients, c), append(a.opened, site)
	return site
}

// failover returns a runner that tries the profile's sites in turn. It passes
// over a site that refuses with the declined code, if that is given.
func (a *app) failover(declined rpc.Code) failover.Runner {
	return failover.Runner{Sites: a.sites, Notify: a.messages.Printf, Declined: declined}
}

// atSite runs do at the first site that can be reached.
func (a *app) atSite(do func(*client.Site) error) error {
	return a.failover("").Run(context.Background(), func(sites []*client.Site) error { return do(sites[0]) })
}

// sitesFor returns the sites to ask for the latest snapshot. A request with a path does not go outside a fence that this machine remembers.
func (a *app) sitesFor(req *api.LatestRequest) ([]*client.Site, latest.Others, error) {
	sites, err := a.sites()
	if err != nil || a.offline != nil || req.Host == "" || req.Holding == "" && len(req.Paths) == 0 {
		return sites, a.otherSites, err
	}
	fence := failover.RecallFence(a.loaded, req.Host)
	inside := func(sites []*client.Site) []*client.Site {
		return slices.DeleteFunc(slices.Clone(sites), func(site *client.Site) bool { return fence.Check(site.Name) != nil })
	}
	if len(inside(sites)) == 0 { // The user has chosen the site.
		return sites, a.otherSites, nil
	}
	return inside(sites), func(asked []*client.Site) []*client.Site { return inside(a.otherSites(asked)) }, nil
}

// findLatest returns the newest snapshot at any site, and the sites with one that has it first.
func (a *app) findLatest(ctx context.Context, req api.LatestRequest, notify func(string, ...any)) (*api.SnapshotInfo, []*client.Site, error) {
	sites, others, err := a.sitesFor(&req)
	if err != nil {
		return nil, nil, err
	}
	return latest.Find(ctx, sites, others, req, a.siteName != "", notify)
}

// call makes one call at the first site that answers.
func call[Req, Resp any](ctx context.Context, a *app, method rpc.Method[Req, Resp], req *Req) (*Resp, error) {
	var resp *Resp
	err := a.atSite(func(site *client.Site) (err error) {
		resp, err = client.Call(ctx, site, method, req)
		return err
	})
	return resp, err
}

// printJSON writes a value to standard output, on one line.
func (a *app) printJSON(value any) error {
	encoder := json.NewEncoder(a.stdout)
	encoder.SetEscapeHTML(false)
	return encoder.Encode(value)
}

// printf writes one line to standard output, made safe for a terminal.
func (a *app) printf(format string, args ...any) error {
	_, err := fmt.Fprintln(a.stdout, text.Safe(fmt.Sprintf(format, args...)))
	return err
}

// result writes a command's result: value with --json, and else one line.
func (a *app) result(value any, format string, args ...any) error {
	if a.json {
		return a.printJSON(value)
	}
	return a.printf(format, args...)
}

func (a *app) completeSite(*cobra.Command, []string, string) ([]string, cobra.ShellCompDirective) {
	var names []string
	if profile, err := a.profile(); err == nil {
		for _, site := range profile.Sites {
			names = append(names, site.Name)
		}
	}
	return names, cobra.ShellCompDirectiveNoFileComp
}
