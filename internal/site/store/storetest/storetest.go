// Package storetest runs a site of real stores for tests: in one process, and on
// file systems that lose unsynced writes when a node is killed.
package storetest

import (
	"context"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/site/consensus/consensustest"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/store"
)

// Options describe a site. The zero value is three nodes.
type Options struct {
	// Options need not name the store's commands.
	consensustest.Options
	// Configure, if set, adjusts a node's store before it opens.
	Configure func(*consensustest.Node, *store.Config)
	// Opened, if set, is called each time that a node starts, before it is ready.
	Opened func(*consensustest.Node, *store.Store)
}

// OnDisk is a Configure for benchmarks. It puts shards and index on the real
// disk, in a new folder at each start, with the default cache.
func OnDisk(tb testing.TB) func(*consensustest.Node, *store.Config) {
	tb.TempDir() // The folders are then removed after the site has stopped.
	return func(_ *consensustest.Node, cfg *store.Config) {
		cfg.FS, cfg.Dir, cfg.CacheSize = vfs.Default, tb.TempDir(), 0
	}
}

// Site is a running site. Kill, Restart, Wipe and Add act on its stores too.
type Site struct {
	*consensustest.Site

	tb     testing.TB
	mu     sync.Mutex
	stores map[int]*store.Store
	disks  map[int]*Disk
}

// Start starts a site, and returns once every store is ready.
func Start(tb testing.TB, options Options) *Site {
	tb.Helper()
	s := &Site{tb: tb, stores: map[int]*store.Store{}, disks: map[int]*Disk{}}
	base := options.Options
	base.Commands = append(store.Commands(), base.Commands...)
	base.Setup = func(n *consensustest.Node) {
		st := s.open(n, options)
		if options.Setup != nil {
			options.Setup(n)
		}
		if options.Opened != nil {
			options.Opened(n, st)
		}
	}
	s.Site = consensustest.Start(tb, base)
	s.Ready()
	return s
}

func (s *Site) open(n *consensustest.Node, options Options) *store.Store {
	cfg := store.Config{Group: n.Group, Client: n.Client, Mux: n.Mux, FS: n.FS, Dir: "/", Secret: n.Creds.Secret("packs"), CacheSize: 16 << 20}
	if options.Log != nil {
		cfg.Log = options.Log.With("self", n.Name)
	}
	if options.Configure != nil {
		options.Configure(n, &cfg)
	}
	disk := newDisk(n, cfg.FS)
	cfg.FS = disk
	st, err := store.Open(cfg)
	if err != nil {
		s.tb.Fatal(err)
	}
	disk.shards = st.Keeper.Shards
	n.Go(func(ctx context.Context) { st.Run(ctx, nil) })
	n.Cleanup(func() {
		if err := st.Close(); err != nil {
			s.tb.Errorf("close the store of %s: %v", n.Name, err)
		}
	})
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stores[n.Index], s.disks[n.Index] = st, disk
	return st
}

// Store returns node i's store. It is a new one after each start.
func (s *Site) Store(i int) *store.Store {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.stores[i]
}

// Disk returns the disk under node i's store, until its next start.
func (s *Site) Disk(i int) *Disk {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.disks[i]
}

// Ready waits until every running node sees exactly the running nodes up, with
// their inventories made and their part of the index whole.
func (s *Site) Ready() {
	s.tb.Helper()
	s.Eventually("the stores to be ready", func() bool {
		running := s.Running()
		for _, n := range running {
			v := s.Store(n.Index).Roster.View()
			up := v.Where(func(n *roster.Node) bool { return n.Up })
			ready := v.Where(func(n *roster.Node) bool {
				return n.Counts(0) && !n.Report.Held.Empty() && n.Report.Held == n.Report.Whole
			})
			if len(up) != len(running) || len(ready) != len(running) {
				return false
			}
		}
		return true
	})
}
