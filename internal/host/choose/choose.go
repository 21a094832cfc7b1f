// Package choose finds the snapshot that an argument such as 4f2a, 2027-01-31 or latest:/etc means, and opens it for reading.
package choose

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/host/failover"
	"github.com/meshvault/meshvault/internal/host/fetch"
	"github.com/meshvault/meshvault/internal/host/latest"
	"github.com/meshvault/meshvault/internal/rpc"
)

// Chooser finds the snapshot that an argument means.
type Chooser struct {
	// Among returns the request that every choice must match.
	Among func() (api.LatestRequest, error)
	// Latest returns the newest snapshot at any site, and the sites with one that has it first.
	Latest func(ctx context.Context, req api.LatestRequest, notify func(string, ...any)) (*api.SnapshotInfo, []*client.Site, error)
	// EachLatest returns the newest snapshot of every job that matches.
	EachLatest func(ctx context.Context, req api.LatestRequest) ([]latest.Found, error)
	// Sites are asked in turn for an ID.
	Sites func() ([]*client.Site, error)
	// Notify gets the lines for the user.
	Notify func(format string, args ...any)
	// Much says that the caller may well read a whole tree.
	Much bool
	// AsStored leaves a bucket's snapshot its own tree, for a caller that copies it.
	AsStored bool

	// said has the remarks on its choices so far, since several paths may lead to one snapshot.
	said []string
}

// ByID reports whether an argument names its snapshot by an ID.
func ByID(arg string) bool {
	spec, _, _ := strings.Cut(arg, ":")
	return strings.Trim(strings.ToLower(spec), "0123456789abcdef") == ""
}

// parse returns the part of an argument before any path, and the request that its snapshot must match.
func (c *Chooser) parse(arg string) (spec string, req api.LatestRequest, err error) {
	spec, _, _ = strings.Cut(arg, ":")
	spec = strings.ToLower(spec)
	switch req, err = c.Among(); {
	case err != nil:
	case spec == "":
		err = errors.New(`name a snapshot: its ID, "latest" or a date`)
	case strings.Contains(spec, "-"):
		end, err := ParseTime(spec, true)
		if err != nil || len(spec) != len(time.DateOnly) {
			return "", req, fmt.Errorf(`%q is no ID or date; for a time of day, use latest with --before`, arg)
		}
		if spec = api.Latest; req.Before.IsZero() || end.Before(req.Before) {
			req.Before = end
		}
	}
	return spec, req, err
}

// ChooseAll returns every snapshot that an argument without a path can mean: for "latest" or a date, that of each job.
// If some can't be had, it returns the others together with the error.
func (c *Chooser) ChooseAll(ctx context.Context, arg string) (all []*Chosen, err error) {
	spec, req, err := c.parse(arg)
	if err != nil {
		return nil, err
	}
	if spec != api.Latest {
		s, _, err := c.ChooseEntry(ctx, arg, "", manifest.DepthEntry)
		if err != nil {
			return nil, err
		}
		return []*Chosen{s}, nil
	}
	each, err := c.EachLatest(ctx, req)
	for _, found := range each {
		c.Widen(ctx, found.Sites[0])
		all = append(all, Open(*found.SnapshotInfo, "/", found.Sites, c.warn))
	}
	return all, err
}

// chooseAmong finds the snapshot that arg means, and a site that has it. narrow has a say in the request for the latest, and notify gets the remarks on it.
func (c *Chooser) chooseAmong(ctx context.Context, arg string, narrow func(*api.LatestRequest), notify func(string, ...any)) (*Chosen, error) {
	_, folder, _ := strings.Cut(arg, ":")
	folder = path.Join("/", folder)
	spec, req, err := c.parse(arg)
	if err != nil {
		return nil, err
	}
	if spec != api.Latest {
		return c.chooseByID(ctx, spec, folder, req)
	}
	if folder != "/" {
		req.Holding = folder
	}
	narrow(&req)
	info, sites, err := c.Latest(ctx, req, notify)
	if err != nil {
		return nil, err
	}
	c.Widen(ctx, sites[0])
	return Open(*info, folder, sites, c.warn), nil
}

// chooseByID finds a snapshot at the first site that lists it.
func (c *Chooser) chooseByID(ctx context.Context, prefix, folder string, among api.LatestRequest) (found *Chosen, err error) {
	answers := map[string]error{}
	err = failover.Runner{Sites: c.Sites, Notify: c.Notify, Declined: rpc.NotFound}.Run(ctx, func(sites []*client.Site) error {
		c.Widen(ctx, sites[0])
		resp, err := sites[0].Resolve(ctx, api.ResolveRequest{Spec: prefix, Host: among.Host, Dataset: among.Dataset})
		answers[sites[0].Name], among.Before = err, time.Time{}
		switch {
		case err != nil:
			return err
		case !strings.HasPrefix(resp.Snapshot.ID.String(), prefix):
			return fmt.Errorf("site %s answered with another snapshot, %s", sites[0].Name, resp.Snapshot.ID.Short())
		}
		if resp.Snapshot.Leaving {
			sites = keeperFirst(ctx, &resp.Snapshot, sites)
		}
		s := Open(resp.Snapshot, folder, sites, c.warn)
		switch match, err := (&api.Matcher{LatestRequest: &among}).Look(ctx, s.Src, &s.Snapshot); {
		case err != nil:
			return err
		case match == api.No:
			return fmt.Errorf("snapshot %s doesn't have those tags and paths", s.ID.Short())
		case match == api.CantTell:
			return api.Undecided(&s.SnapshotInfo, api.ErrSourcesUnknown)
		}
		found = s
		return nil
	})
	if rpc.CodeOf(err) == rpc.NotFound {
		for _, site := range slices.Sorted(maps.Keys(answers)) {
			if code := rpc.CodeOf(answers[site]); code != rpc.NotFound && code != rpc.Retired {
				err = fmt.Errorf("%w; site %s could not be asked, and may have it", err, site)
			}
		}
	}
	return found, err
}

// keeperPatience is how long a site gets to say that it lists a snapshot that can be read elsewhere too.
const keeperPatience = 3 * time.Second

// keeperFirst puts a site that will keep a snapshot before the first, which is about to drop it. Without such an answer the order stays.
func keeperFirst(ctx context.Context, info *api.SnapshotInfo, sites []*client.Site) []*client.Site {
	for i, site := range sites {
		if i == 0 || !slices.Contains(info.Sites, site.Name) {
			continue
		}
		asking, cancel := context.WithTimeout(ctx, keeperPatience)
		resp, err := site.Resolve(asking, api.ResolveRequest{Spec: info.ID.String()})
		if cancel(); err == nil && !resp.Snapshot.Leaving {
			return slices.Concat(sites[i:i+1], sites[:i], sites[i+1:])
		}
	}
	return sites
}

// Widen opens the connections for reading much from a distant site.
func (c *Chooser) Widen(ctx context.Context, site *client.Site) {
	if c.Much {
		site.Widen(ctx, fetch.Width+2) // The pin takes one too.
	}
}

func (c *Chooser) warn(err error) { c.Notify("warning: %v", err) }
