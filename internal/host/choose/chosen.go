package choose

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/format/sources"
	"github.com/meshvault/meshvault/internal/host/fetch"
)

// Chosen is a snapshot that is ready to be read.
type Chosen struct {
	api.SnapshotInfo
	// Folder is the path after the colon, or else "/".
	Folder string
	Site   *client.Site
	// Src reads from Site, and from the others what that one can't supply.
	Src chunk.Source
	// Sites are Site and those others.
	Sites []*client.Site
	// Links may be replaced before the first read, by those that other restores use too.
	Links *fetch.Links
	// reader is what Src comes to in the end.
	reader *fetch.Sites
	// nodesTo fetches the nodes on the way to a path from Site, in one round trip.
	nodesTo func(ctx context.Context, path string, depth manifest.Depth) chunk.Map
}

// worthAllLinks is the size of a snapshot from which the other sites are contacted while the manifest is on its way.
const worthAllLinks = 16 << 20

// NoSuchPathError says that a snapshot lacks a path.
type NoSuchPathError struct{ error }

// Inside returns the first of some sites, and those others that may be told the names of a snapshot's files.
func Inside(info *api.SnapshotInfo, sites []*client.Site) []*client.Site {
	if len(info.Only) == 0 {
		return sites
	}
	return slices.DeleteFunc(slices.Clone(sites), func(site *client.Site) bool {
		return site != sites[0] && !slices.Contains(info.Only, site.Name) && !slices.Contains(info.Sites, site.Name)
	})
}

// Open returns a snapshot that is read from the first of the sites. warn hears why another had to step in.
func Open(info api.SnapshotInfo, folder string, sites []*client.Site, warn func(error)) *Chosen {
	sites = Inside(&info, sites)
	each := make([]chunk.Source, len(sites))
	for i, site := range sites {
		each[i] = fetch.Source(site, info.ID)
	}
	nodesTo := func(ctx context.Context, path string, depth manifest.Depth) chunk.Map {
		return fetch.Ahead(ctx, sites[0], info.ID, path, depth)
	}
	reader := fetch.NewSites(each, warn)
	return &Chosen{info, folder, sites[0], reader, sites, new(fetch.Links), reader, nodesTo}
}

// Lookup returns the entry at a path below s.Folder. depth says what the caller
// will read next.
func (s *Chosen) Lookup(ctx context.Context, below string, depth manifest.Depth) (*manifest.Entry, error) {
	full := path.Join(s.Folder, below)
	if depth == manifest.DepthExtents && s.Snapshot.Bytes > worthAllLinks {
		s.Links.Greet(ctx, s.Sites)
	}
	if full != "/" || depth > manifest.DepthEntry {
		s.Src = s.ahead(ctx, full, depth)
	}
	e, err := manifest.Lookup(ctx, s.Src, s.Snapshot.Root, full)
	if errors.Is(err, manifest.ErrNotFound) {
		if kept := manifest.DisplacedPaths(ctx, s.Src, s.Snapshot.Root, full); len(kept) > 0 {
			return nil, NoSuchPathError{fmt.Errorf("snapshot %s has %s only as displaced, since a folder above it was replaced during the backup; name %s",
				s.ID.Short(), full, strings.Join(kept, " or "))}
		}
		return nil, NoSuchPathError{fmt.Errorf("snapshot %s has no %s; it holds %s", s.ID.Short(), full, strings.Join(SourcePaths(&s.Snapshot), ", "))}
	}
	return e, err
}

// ahead returns s.Src with the nodes on the way to a path at hand.
func (s *Chosen) ahead(ctx context.Context, path string, depth manifest.Depth) chunk.Source {
	return fetch.Chain{s.nodesTo(ctx, path, depth), s.Src}
}

// Prepare tells the site that will be asked for them of chunks that are about to be read.
// If several sites share the work, none can be told which will be its own.
func (s *Chosen) Prepare(ctx context.Context, names []chunk.Name) fetch.Holders {
	if i := s.reader.Home(); i >= 0 {
		return fetch.Prepare(ctx, s.Sites[i], s.ID, names)
	}
	return nil
}

// Spread reports whether Src now reads from several sites at once.
func (s *Chosen) Spread() bool { return s.reader != nil && s.reader.Home() < 0 }

// ReadFrom names the sites that have supplied chunks, or else Site.
func (s *Chosen) ReadFrom() (names []string) {
	for i, site := range s.Sites {
		if s.reader.Served(i) {
			names = append(names, site.Name)
		}
	}
	if names == nil {
		return []string{s.Site.Name}
	}
	return names
}

// SourcePaths returns the sources that a record lists.
func SourcePaths(s *record.Snapshot) (paths []string) {
	for _, p := range s.Paths {
		paths = append(paths, string(p))
	}
	return paths
}

// Sources returns the paths that were backed up, from the manifest if the record is too short for them.
func (s *Chosen) Sources(ctx context.Context) ([]string, error) {
	list, err := sources.Of(ctx, s.Src, &s.Snapshot)
	return list.Paths, err
}

// recoverSources gives a snapshot the sources that a fence has kept out of its record, if its manifest shows them for certain.
// Otherwise it stays abridged, and may seem to have left out any path.
func (s *Chosen) recoverSources(ctx context.Context) {
	if !s.Snapshot.Abridged() || !api.Encloses(&s.Snapshot, "/") {
		return
	}
	if paths, err := s.Sources(ctx); err == nil && s.Snapshot.HasSources(paths) {
		s.Snapshot.Paths = record.Abridge(paths)
	}
}

// Begin prepares for reading all of e, until release is called. Across the WAN, Src then reads from all sites at once.
// The snapshot is pinned so that it is not collected. Reading doesn't wait for the pin, and goes on without it.
func (s *Chosen) Begin(ctx context.Context, e *manifest.Entry) (release func()) {
	if e.Tree.IsZero() {
		return func() {} // One request reads it all, sooner than a pin would hold.
	}
	ctx, cancel := context.WithCancel(ctx)
	s.reader.Stripe(ctx, s.Links, s.Sites, s.Snapshot.Root)
	done := make(chan struct{})
	go func() {
		defer close(done)
		if unpin, err := s.Site.Pin(ctx, s.ID); err == nil {
			<-ctx.Done()
			unpin()
		}
	}()
	return func() {
		cancel()
		<-done
	}
}
