// Package store is a site's chunk store, usable from any of its nodes.
//
// A write seals blocks into a pack, codes it over the nodes, waits for their
// fsyncs and enters it in the pack table. A read asks the index where chunks
// are, checks that against the table, and fetches only their frames.
//
// [Chunks] has the parts that serve backups, restores and transfers. [Store] adds those for upkeep,
// which can drop packs or give them up, and which only collection and repair are given.
package store

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/cpu"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/index"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/statecopy"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

// Config is what a Store needs. Zero sizes and durations mean the defaults.
type Config struct {
	Site  string
	Group *consensus.Group
	// Client calls the site's nodes, and Mux serves them.
	Client *rpc.Client
	Mux    *rpc.Mux
	// Dir is the node's data folder on FS. The store keeps index/ and the shard store's files there.
	FS  vfs.FS
	Dir string
	// Disks are the folders for shards, if those are not to be under Dir.
	Disks []string
	// Mounts says where those were last mounted, by a note that outlasts Dir.
	Mounts map[string]string
	// Owner names the node and its mesh on those disks.
	Owner string
	// IndexFS and MapFS, if set, are the views of FS that the index and the map of the shards use.
	IndexFS, MapFS vfs.FS
	// Secret encrypts the packs. It is the same on every node.
	Secret [32]byte
	// CompareCopy is as in statecopy.Config.
	CompareCopy statecopy.Comparer
	// Capacity, if not zero, limits the bytes of shards on this node.
	Capacity int64
	// HoldMove is as in shard.Config.
	HoldMove func() bool
	// CacheSize is the memory for caching the index and manifest nodes: 256 MiB.
	CacheSize int64
	// Grace is how long a node may be down before its data is repaired: a minute.
	Grace time.Duration
	// OrphanAge is how long a shard that no pack claims is kept: 30 seconds.
	OrphanAge time.Duration
	Log       *slog.Logger
}

// Chunks is one node's means to read and write the site's chunks. Each part uses only those above it.
type Chunks struct {
	// CPU is shared by all that computes on chunks.
	CPU *cpu.Scheduler
	// Memory is the node's budget.
	Memory *budget.Budget
	// Copies says when a change of the site's state would outlast the data folders.
	Copies      *statecopy.Copies
	Activity    *Activity
	Table       *Table
	Health      *Health
	Capacity    *Capacity
	DataFolders *DataFolders
	Locator     *Locator
	// Lenient is for a caller who would do without a missing chunk, or store it again. It takes a chunk for
	// absent even if its disks may only be away. A caller who would conclude that it is lost needs Conclusive.
	Lenient *Reader
	// Current is Lenient for names that this node has not read from its own state, such as those that another site asks for.
	// Before it takes a chunk for absent it catches up with its site, or fails.
	Current    *Reader
	Conclusive ConclusiveReader
	Prefetcher *Prefetcher
	Writer     *Writer
}

// Store is all of one node's share of the store: it opens, runs and closes the parts.
type Store struct {
	*Chunks
	Reclaimer *Reclaimer
	Salvager  *Salvager

	// The rest are the layers below the chunks. Repair works on them, since it moves shards and not chunks.
	Group   *consensus.Group
	Client  *rpc.Client
	Roster  *roster.Roster
	Keeper  *keeper.Keeper
	Stripes *stripe.Stripes
	Index   *index.Index
	Log     *slog.Logger
	// HostsWaiting counts the commits at this node that wait for the repair of packs.
	HostsWaiting atomic.Int64
}

// Commands returns the store's commands, for the site's consensus group.
func Commands() []consensus.AnyCommand { return packtable.Commands() }

// Open opens the node's part of the store and serves it on cfg.Mux. The store
// works while Run runs.
func Open(cfg Config) (*Store, error) {
	cfg.FS, cfg.Log = cmp.Or(cfg.FS, vfs.Default), cmp.Or(cfg.Log, slog.New(slog.DiscardHandler))
	cfg.CacheSize = cmp.Or(cfg.CacheSize, 256<<20)
	_, unused := cfg.FS.Stat(cfg.FS.PathJoin(cfg.Dir, "index"))
	shards, err := shard.Open(shard.Config{
		FS: cfg.FS, MapFS: cfg.MapFS, Dir: cfg.Dir, Disks: cfg.Disks, Mounts: cfg.Mounts,
		Owner: cfg.Owner, Used: unused == nil, Capacity: cfg.Capacity, HoldMove: cfg.HoldMove, Format: cfg.Group.Format, Memory: cfg.Mux.Memory, Log: cfg.Log,
	})
	if err != nil {
		return nil, err
	}
	s := &Store{Chunks: new(Chunks), Group: cfg.Group, Client: cfg.Client, Log: cfg.Log}
	var opened atomic.Bool // The mux may be serving already.
	s.Roster = roster.New(cfg.Group, cfg.Client, cfg.Mux, cmp.Or(cfg.Grace, time.Minute), func() (r roster.Report) {
		if opened.Load() {
			s.Keeper.Report(&r)
			s.Index.Report(&r)
			r.CopiesAhead, r.Deleting, r.RoomForDeletes = s.Copies.Ahead(), s.Copies.Deleting(), s.Copies.RoomForDeletes()
			r.RefusesForFlash = s.Copies.RefusesForFlash()
			r.Readmitting, r.HostsWait = s.Keeper.Readmitting(), s.HostsWaiting.Load() > 0
		}
		return r
	})
	s.Stripes = stripe.New(cfg.Group, cfg.Client, s.Roster, cfg.Secret)
	s.Index, err = index.Open(index.Config{
		Group: cfg.Group, Client: cfg.Client, Mux: cfg.Mux, Roster: s.Roster, Trailers: s.Stripes.Trailers,
		FS: cmp.Or(cfg.IndexFS, cfg.FS), Dir: cfg.FS.PathJoin(cfg.Dir, "index"), CacheSize: cfg.CacheSize - cfg.nodeCacheSize(), Log: cfg.Log,
	})
	if err != nil {
		return nil, err
	}
	s.Copies = statecopy.New(statecopy.Config{
		Site: cfg.Site, Group: cfg.Group, Roster: s.Roster, Shards: shards, Client: cfg.Client, Mux: cfg.Mux, FS: cfg.FS, Secret: cfg.Secret, Compare: cfg.CompareCopy, Log: cfg.Log,
	})
	s.Keeper = keeper.New(keeper.Config{
		Group: cfg.Group, Mux: cfg.Mux, Shards: shards, Attachment: s.Index.Accept, FS: cfg.FS, Dir: cfg.Dir,
		OrphanAge: cmp.Or(cfg.OrphanAge, 30*time.Second), Settle: s.Copies.MayDelete, Lend: s.Copies.Lend, KeepStrays: s.Copies.AnyAhead,
		Log: cfg.Log,
	})
	s.assemble(cfg)
	opened.Store(true)
	return s, nil
}

// nodeCacheSize is the share of CacheSize that is for manifest nodes. The index has the rest.
func (cfg Config) nodeCacheSize() int64 { return cfg.CacheSize / 4 }

// assemble builds the parts on the layers below them.
func (s *Store) assemble(cfg Config) {
	group, client, nodes, stripes, cache := s.Group, s.Client, s.Roster, s.Stripes, newNodeCache(cfg.nodeCacheSize())
	s.CPU, s.Memory = cpu.NewScheduler(), cfg.Mux.Memory
	s.Activity = &Activity{group: group, roster: nodes}
	s.Table = &Table{group: group, stripes: stripes, log: s.Log}
	s.Health = &Health{group: group, client: client, roster: nodes, table: s.Table}
	s.Capacity = &Capacity{roster: nodes, own: s.Keeper.Shards, stripes: stripes, table: s.Table}
	s.DataFolders = &DataFolders{group: group, client: client, roster: nodes, disks: s.Keeper.Shards.Registry}
	s.Locator = &Locator{group: group, roster: nodes, index: s.Index, table: s.Table, health: s.Health, wanted: make(chan chunk.Name, mostWanted)}
	s.Locator.places.known.Limit = maxPlaces
	tellPlaces.Handle(cfg.Mux, s.Locator.places.noteTold)

	s.Lenient = &Reader{
		group: group, roster: nodes, stripes: stripes, cpu: s.CPU,
		activity: s.Activity, table: s.Table, health: s.Health, locator: s.Locator, nodes: cache, proof: noProof,
	}
	s.Current = s.Lenient.asking(noProof)
	s.Conclusive = ConclusiveReader{s.Lenient.asking(nothingAway)}
	s.Prefetcher = &Prefetcher{client: client, roster: nodes, stripes: stripes, locator: s.Locator, reader: s.Lenient}
	s.Prefetcher.life, s.Prefetcher.end = context.WithCancel(context.Background())
	s.Writer = &Writer{
		roster: nodes, stripes: stripes, index: s.Index, activity: s.Activity, capacity: s.Capacity, locator: s.Locator, reader: s.Lenient, nodes: cache,
		memory: s.Memory.Line(budget.Packing), packSize: packSizeWithin(cfg.Capacity), open: map[openKey]*batch{},
	}
	s.Memory.OnShort(budget.Packing, func() { s.Writer.Flush() })
	s.Writer.life, s.Writer.end = context.WithCancel(context.Background())

	s.Reclaimer = &Reclaimer{group: group, client: client, roster: nodes, table: s.Table, health: s.Health, locator: s.Locator, reader: s.Lenient, writer: s.Writer, dataFolders: s.DataFolders, copies: s.Copies}
	s.Capacity.reclaimer = s.Reclaimer
	s.Salvager = &Salvager{
		group: group, client: client, roster: nodes, stripes: stripes, log: s.Log,
		table: s.Table, health: s.Health, locator: s.Locator, reader: s.Lenient, writer: s.Writer, reclaimer: s.Reclaimer,
	}
}

// Run does the node's share of the store's work until ctx ends. It returns once
// nothing of the store's uses the group any more.
// canRefetch asks whether other sites have all that this one has lost and still needs. Nil means that there are none.
func (s *Store) Run(ctx context.Context, canRefetch func(context.Context) bool) {
	sortStrays := func(ctx context.Context) { s.Salvager.sortStraysForever(ctx, canRefetch) }
	sortUsers := func(ctx context.Context) { s.Group.WhileLeader(ctx, s.Table.sortUsers) }
	var loops sync.WaitGroup
	for _, loop := range []func(context.Context){s.Roster.Run, s.Keeper.Run, s.Index.Run, s.Copies.Run, s.Table.noteAges, sortStrays, sortUsers} {
		loops.Go(func() { loop(ctx) })
	}
	loops.Wait()
	s.stop()
}

// Close releases the node's files. Run must have returned.
func (s *Store) Close() error {
	s.stop()
	return errors.Join(s.Index.Close(), s.Keeper.Shards.Close())
}

// stop ends the work that has outlived its callers, and waits for it.
func (s *Store) stop() {
	s.Prefetcher.stop()
	s.Writer.stop()
	s.Stripes.Wait()
}
