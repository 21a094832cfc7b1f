// Package offline reads snapshots with no node: from archives, or from the disks of a site.
//
// It answers a site's reading calls inside the process, so the ordinary commands do the rest and
// check every hash. It opens no socket, and opens the folders' files only for reading.
//
// Only packs are believed. Their trailers are entered in an index in a scratch folder, and every copy
// of a chunk is tried. So nothing needs to know which packs collection was moving, or had dropped.
package offline

import (
	"context"
	"fmt"
	"math"
	"sync"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/api/client"
	"github.com/meshvault/meshvault/internal/host/seed"
	"github.com/meshvault/meshvault/internal/kit"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/text"
	"github.com/meshvault/meshvault/internal/trust"
)

// address is what calls name. Nothing listens there.
const address = "offline"

// Config says what to read.
type Config struct {
	// Folders are archives, and folders with one site's volumes somewhere below them.
	Folders []string
	Kit     *kit.Kit
	// Scratch is for the index.
	Scratch string
	// Compress is for a reader that stores the blocks as they come.
	Compress bool
	// Warn hears once of each folder or file that is damaged or can't be read.
	Warn func(error)
	// Progress shows a changing line until stop is called.
	Progress func(line func() string) (stop func())
}

// Site stands in for a site that has what the folders hold.
type Site struct {
	Config
	name    string
	secrets *trust.Credentials
	caller  *rpc.Client
	list    snapshots
	chunks  *chunks
	// sealed returns the list with the buckets' last writes too.
	sealed func() (snapshots, error)
	// disks is nil if all of the folders are archives.
	disks *disks
	// lostRecords counts the snapshots that an archive has had, and can't name, and the journals that can't be sealed.
	lostRecords int

	mu sync.Mutex
	// faults has the text of each warning so far.
	faults map[string]bool
}

// Open reads which snapshots the folders hold. The Site works until ctx ends.
func Open(ctx context.Context, cfg Config) (_ *Site, err error) {
	s := &Site{Config: cfg, name: cfg.Folders[0], faults: map[string]bool{}}
	if more := len(cfg.Folders) - 1; more > 0 {
		s.name += fmt.Sprintf(" and %d more", more)
	}
	if s.secrets, err = cfg.Kit.Deputy(address); err != nil { // Every site has the mesh's secret.
		return nil, err
	}
	operator, err := cfg.Kit.Operator()
	if err != nil {
		return nil, err
	}
	media, err := s.openMedia(ctx)
	if err != nil {
		return nil, err
	}
	s.chunks = newChunks(ctx, media, cfg.Scratch)
	s.chunks.progress = func() func() { return s.showing("indexing") }
	s.sealed = sync.OnceValues(func() (snapshots, error) { return s.sealJournals(s.chunks.lifetime) })
	mux := rpc.NewMux(s.secrets, address, nil)
	s.handle(mux)
	s.caller = rpc.NewClient(operator, rpc.Options{Local: mux})
	return s, nil
}

// openMedia fills the list of snapshots, and returns what holds their chunks.
func (s *Site) openMedia(ctx context.Context) (media []medium, err error) {
	var entries []catalog.Entry
	var others []string
	for _, dir := range s.Folders {
		isArchive := seed.LooksWritten(dir)
		if !isArchive || hasCatalog(dir) {
			others = append(others, dir)
		}
		if !isArchive {
			continue
		}
		a, err := seed.OpenArchive(dir, func(req *api.SeedKeyRequest) ([32]byte, error) { return s.secrets.Secret(req.Purpose()), nil }, s.warn)
		if err != nil {
			return nil, err
		}
		listed := a.Snapshots(ctx)
		for _, info := range listed.Snapshots {
			entries = append(entries, catalog.Entry{ID: info.ID, Snapshot: info.Snapshot, Verdict: info.Verdict, State: catalog.StateVisible})
		}
		if s.lostRecords += listed.Lost; listed.Lost > 0 {
			s.warn(fmt.Errorf("%s has lost the records of %s", dir, text.Count(listed.Lost, "snapshot")))
		}
		media = append(media, archive{a})
	}
	if len(others) > 0 {
		d, onDisks, err := openDisks(ctx, others, s.secrets, s.warn)
		if err != nil {
			return nil, err
		}
		s.disks, media, entries = d, append(media, d), append(entries, onDisks...)
	}
	s.list = newSnapshots(entries)
	return media, context.Cause(ctx)
}

func (s *Site) showing(doing string) (stop func()) {
	return s.Progress(func() string { return doing + ", " + text.Bytes(s.chunks.entered.Load()) })
}

func (s *Site) warn(err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.faults[err.Error()] {
		s.faults[err.Error()] = true
		s.Warn(err)
	}
}

// Connect returns a connection to s.
func (s *Site) Connect() *client.Site {
	site := client.New(s.name, s.caller, []string{address})
	site.Timing.Check = math.MaxInt64 // A call in the process has no heartbeats, and may wait hours for the index.
	return site
}

// Close deletes the index.
func (s *Site) Close() {
	if err := s.chunks.close(); err != nil {
		s.warn(err)
	}
}
