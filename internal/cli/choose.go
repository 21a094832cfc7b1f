package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"sort"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/host/fetch"
	"github.com/meshvault/meshvault/internal/rpc"
)

const snapshotHelp = `SNAPSHOT is an ID or a unique prefix of one, "latest", or a date such as 2027-01-31
for the latest by the end of that day. With :PATH after it, that folder stands for "/".`

// chooser finds the snapshot that an argument means.
type chooser struct {
	*snapshotFilter
	// much says that the command may well read a whole tree.
	much bool
	// widened is the site to which connections were last opened for that.
	widened string
	// said has the remarks on its choices so far, since several paths may lead to one snapshot.
	said []string
}

func newChooser(a *app, cmd *cobra.Command) *chooser {
	return &chooser{snapshotFilter: newSnapshotFilter(a, cmd)}
}

// chosen is a snapshot that is ready to be read.
type chosen struct {
	api.SnapshotInfo
	// folder is the path after the colon, or else "/".
	folder string
	site   *client.Site
	// src reads from site, and from the others what that one can't supply.
	src chunk.Source
	// sites are site and those others.
	sites []*client.Site
}

// parseTime reads a date or a time. A date, or a minute, stands for its first
// instant, or with end for its last.
func parseTime(text string, end bool) (time.Time, error) {
	if day, err := time.Parse(time.DateOnly, text); err == nil && end {
		return dawn(day.AddDate(0, 0, 1)).Add(-time.Nanosecond), nil
	} else if err == nil {
		return dawn(day), nil
	}
	for layout, next := range map[string]func(time.Time) time.Time{
		"2006-01-02 15:04":          func(t time.Time) time.Time { return t.Add(time.Minute) },
		time.DateTime:               func(t time.Time) time.Time { return t.Add(time.Second) },
		"2006-01-02 15:04:05Z07:00": func(t time.Time) time.Time { return t.Add(time.Second) },
	} {
		t, err := time.ParseInLocation(layout, strings.Replace(text, "T", " ", 1), time.Local)
		if err == nil && end && t.Nanosecond() == 0 {
			t = next(t).Add(-time.Nanosecond)
		}
		if err == nil {
			return t, nil
		}
	}
	return time.Time{}, fmt.Errorf(`%q is no time; write 2027-01-31, "2027-01-31 18:00" or 2027-01-31T18:00:00Z`, text)
}

// dawn returns the first local instant of a day that is given in UTC. Where clocks
// change at midnight, that time of day may come twice or never.
func dawn(day time.Time) time.Time {
	const reach = 24 * 60 * 60
	at := func(i int) time.Time { return time.Unix(day.Unix()-reach+int64(i), 0) }
	return at(sort.Search(2*reach, func(i int) bool {
		_, offset := at(i).Zone()
		return i+offset >= reach
	}))
}

type noSuchPathError struct{ error }

// chooseAmong finds the snapshot that arg means, and a site that has it. narrow has a say in the request for the latest, and notify gets the remarks on it.
func (c *chooser) chooseAmong(ctx context.Context, arg string, narrow func(*api.LatestRequest), notify func(string, ...any)) (*chosen, error) {
	spec, folder, _ := strings.Cut(arg, ":")
	spec, folder = strings.ToLower(spec), path.Join("/", folder)
	req, err := c.latestRequest()
	switch {
	case err != nil:
		return nil, err
	case spec == "":
		return nil, errors.New(`name a snapshot: its ID, "latest" or a date`)
	case strings.Contains(spec, "-"):
		end, err := parseTime(spec, true)
		if err != nil || len(spec) != len(time.DateOnly) {
			return nil, fmt.Errorf(`%q is no ID or date; for a time of day, use latest with --before`, arg)
		}
		if req.Before.IsZero() || end.Before(req.Before) {
			req.Before = end
		}
	case spec != api.Latest:
		return c.chooseByID(ctx, spec, folder, req)
	}
	if folder != "/" {
		req.Holding = folder
	}
	narrow(&req)
	info, sites, err := c.findLatest(ctx, req, notify)
	if err != nil {
		return nil, err
	}
	c.widen(ctx, sites[0])
	return c.ready(*info, folder, sites), nil
}

// chooseByID finds a snapshot at the first site that lists it.
func (c *chooser) chooseByID(ctx context.Context, prefix, folder string, among api.LatestRequest) (found *chosen, err error) {
	answers := map[string]error{}
	err = c.failover(rpc.NotFound).Run(ctx, func(sites []*client.Site) error {
		c.widen(ctx, sites[0])
		resp, err := sites[0].Resolve(ctx, api.ResolveRequest{Spec: prefix, Host: among.Host, Dataset: among.Dataset})
		answers[sites[0].Name], among.Before = err, time.Time{}
		switch {
		case err != nil:
			return err
		case !strings.HasPrefix(resp.Snapshot.ID.String(), prefix):
			return fmt.Errorf("site %s answered with another snapshot, %s", sites[0].Name, resp.Snapshot.ID.Short())
		case !c.matches(ctx, &api.Lists{LatestRequest: &among}, sites[0], resp.Snapshot):
			return fmt.Errorf("snapshot %s doesn't have those tags and paths", resp.Snapshot.ID.Short())
		}
		found = c.ready(resp.Snapshot, folder, sites)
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

// widen opens the connections for reading much from a distant site, once.
func (c *chooser) widen(ctx context.Context, site *client.Site) {
	if c.much && c.widened != site.Name {
		c.widened = site.Name
		site.Widen(ctx, fetch.Width+2) // The pin takes one too.
	}
}

func (a *app) ready(info api.SnapshotInfo, folder string, sites []*client.Site) *chosen {
	sources := make([]chunk.Source, len(sites))
	for i, site := range sites {
		sources[i] = fetch.Source(site, info.ID)
	}
	return &chosen{info, folder, sites[0], fetch.NewSites(sources, a.warn), sites}
}

func (a *app) warn(err error) { a.messages.Printf("warning: %v", err) }

// lookup returns the entry at a path below s.folder. depth says what the caller
// will read next.
func (s *chosen) lookup(ctx context.Context, below string, depth manifest.Depth) (*manifest.Entry, error) {
	full := path.Join(s.folder, below)
	if full != "/" || depth > manifest.DepthEntry {
		s.src = s.ahead(ctx, full, depth)
	}
	e, err := manifest.Lookup(ctx, s.src, s.Snapshot.Root, full)
	if errors.Is(err, manifest.ErrNotFound) {
		return nil, noSuchPathError{fmt.Errorf("snapshot %s has no %s; it holds %s", s.ID.Short(), full, strings.Join(sourcePaths(&s.Snapshot), ", "))}
	}
	return e, err
}

// ahead returns s.src with the nodes on the way to a path at hand.
func (s *chosen) ahead(ctx context.Context, path string, depth manifest.Depth) chunk.Source {
	return fetch.Chain{fetch.Ahead(ctx, s.site, s.ID, path, depth), s.src}
}

// prepare tells the first site of chunks that are about to be read.
func (s *chosen) prepare(ctx context.Context, names []chunk.Name) fetch.Holders {
	return fetch.Prepare(ctx, s.site, s.ID, names)
}

func sourcePaths(s *record.Snapshot) (paths []string) {
	for _, p := range s.Paths {
		paths = append(paths, string(p))
	}
	return paths
}

// pin keeps the snapshot from being collected while e is read, until release is
// called. Reading doesn't wait for it, and goes on without it.
func (s *chosen) pin(ctx context.Context, e *manifest.Entry) (release func()) {
	if e.Tree.IsZero() {
		return func() {} // One request reads it all, sooner than a pin would hold.
	}
	ctx, cancel := context.WithCancel(ctx)
	done := make(chan struct{})
	go func() {
		defer close(done)
		if unpin, err := s.site.Pin(ctx, s.ID); err == nil {
			<-ctx.Done()
			unpin()
		}
	}()
	return func() {
		cancel()
		<-done
	}
}
