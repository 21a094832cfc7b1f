// Package store is a site's chunk store, usable from any of its nodes.
//
// A write seals blocks into a pack, codes it over the nodes, waits for their
// fsyncs and enters it in the pack table. A read asks the index where chunks
// are, checks that against the table, and fetches only their frames.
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
	"golang.org/x/sync/semaphore"

	"github.com/meshvault/meshvault/internal/cpu"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/index"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/kv"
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
	// Capacity, if not zero, limits the bytes of shards on this node.
	Capacity int64
	// CacheSize is the memory for caching the index and manifest nodes: 256 MiB.
	CacheSize int64
	// Grace is how long a node may be down before its data is repaired: a minute.
	Grace time.Duration
	// OrphanAge is how long a shard that no pack claims is kept: 30 seconds.
	OrphanAge time.Duration
	Log       *slog.Logger
}

// Store is one node's handle on the site's chunks.
type Store struct {
	// Parts is for the store's maintenance.
	Parts
	// Scheduler is shared by all that computes on the store's chunks.
	*cpu.Scheduler

	writer  writer
	written writeMeter
	nodes   nodeCache
	places  places
	shapes  atomic.Pointer[shapeList]
	wanted  chan chunk.Name
	// Patient reviews wait for every node.
	quickReviews, patientReviews reviews
	// busy is when a caller last wrote or read, in Unix nanoseconds.
	busy atomic.Int64
	// copying is the bytes from other sites that are staged here.
	copying atomic.Int64
	// warming counts the calls of Prepare for which spindles are still reading.
	warming atomic.Int64

	// life bounds the writes, which outlive their callers because they are shared.
	life context.Context
	end  context.CancelFunc
	work sync.WaitGroup
}

// Parts are the pieces that a Store is made of.
type Parts struct {
	Group   *consensus.Group
	Client  *rpc.Client
	Roster  *roster.Roster
	Keeper  *keeper.Keeper
	Stripes *stripe.Stripes
	Index   *index.Index
	Copies  *statecopy.Copies
	Log     *slog.Logger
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
		Owner: cfg.Owner, Used: unused == nil, Capacity: cfg.Capacity, Log: cfg.Log,
	})
	if err != nil {
		return nil, err
	}
	s := &Store{Parts: Parts{Group: cfg.Group, Client: cfg.Client, Log: cfg.Log}, Scheduler: cpu.NewScheduler()}
	s.nodes.store, s.nodes.held.Limit = s, cfg.CacheSize/4
	s.writer.memory, s.writer.open = semaphore.NewWeighted(maxStaged), map[openKey]*batch{}
	s.writer.packSize = packSizeWithin(cfg.Capacity)
	s.places.known.Limit = maxPlaces
	s.wanted = make(chan chunk.Name, mostWanted)
	var opened atomic.Bool // The mux may be serving already.
	s.Roster = roster.New(cfg.Group, cfg.Client, cfg.Mux, cmp.Or(cfg.Grace, time.Minute), func() (r roster.Report) {
		if opened.Load() {
			s.Keeper.Report(&r)
			s.Index.Report(&r)
			r.Readmitting = s.Keeper.Readmitting()
		}
		return r
	})
	s.Stripes = stripe.New(cfg.Group, cfg.Client, s.Roster, cfg.Secret)
	s.Index, err = index.Open(index.Config{
		Group: cfg.Group, Client: cfg.Client, Mux: cfg.Mux, Roster: s.Roster, Trailers: s.Stripes.Trailers,
		FS: cmp.Or(cfg.IndexFS, cfg.FS), Dir: cfg.FS.PathJoin(cfg.Dir, "index"), CacheSize: cfg.CacheSize - s.nodes.held.Limit, Log: cfg.Log,
	})
	if err != nil {
		return nil, err
	}
	s.Copies = statecopy.New(statecopy.Config{
		Site: cfg.Site, Group: cfg.Group, Roster: s.Roster, Shards: shards, Client: cfg.Client, Mux: cfg.Mux, FS: cfg.FS, Secret: cfg.Secret, Log: cfg.Log,
	})
	s.Keeper = keeper.New(keeper.Config{
		Group: cfg.Group, Mux: cfg.Mux, Shards: shards, Attachment: s.Index.Accept, FS: cfg.FS, Dir: cfg.Dir,
		OrphanAge: cmp.Or(cfg.OrphanAge, 30*time.Second), Settle: s.Copies.SettleUpTo, Log: cfg.Log,
	})
	s.life, s.end = context.WithCancel(context.Background())
	tellPlaces.Handle(cfg.Mux, s.places.noteTold)
	opened.Store(true)
	return s, nil
}

// Run does the node's share of the store's work until ctx ends. It returns once
// nothing of the store's uses the group any more.
// canRefetch asks whether other sites have all that this one has lost and still needs. Nil means that there are none.
func (s *Store) Run(ctx context.Context, canRefetch func(context.Context) bool) {
	sortStrays := func(ctx context.Context) { s.sortStraysForever(ctx, canRefetch) }
	sortUsers := func(ctx context.Context) { s.Group.WhileLeader(ctx, s.sortUsers) }
	var loops sync.WaitGroup
	for _, loop := range []func(context.Context){s.Roster.Run, s.Keeper.Run, s.Index.Run, s.Copies.Run, sortStrays, sortUsers} {
		loops.Go(func() { loop(ctx) })
	}
	loops.Wait()
	s.stopWriting()
}

// Close releases the node's files. Run must have returned.
func (s *Store) Close() error {
	s.stopWriting()
	return errors.Join(s.Index.Close(), s.Keeper.Shards.Close())
}

// Nodes returns Get behind a bounded cache, for manifest nodes. That a node is
// cached proves nothing about its being stored.
func (s *Store) Nodes() chunk.Source { return &s.nodes }

// Idle returns how long ago this node last wrote or read for a caller.
func (s *Store) Idle() time.Duration { return time.Since(time.Unix(0, s.busy.Load())) }

func (s *Store) noteBusy() { s.busy.Store(time.Now().UnixNano()) }

// Summary returns the pack table's totals.
func (s *Store) Summary() (summary packtable.Summary) {
	s.Group.View(func(r kv.Reader, _ consensus.Position) { summary = packtable.Summarize(r) })
	return summary
}

// Disturbed returns the last position at which a pack was condemned, declared
// damaged, or found to have a bad shard. A chunk that was Durable as of a later
// position has not been weakened by anything in the log.
func Disturbed(r kv.Reader) consensus.Position { return packtable.Summarize(r).Disturbed }

// Crowded reports whether a node may have to refuse the next pack for lack of room. Its free space seldom
// reaches zero, since a shard must fit whole. One that is starting, drains or has no working disk is not full.
func Crowded(n *roster.Node) bool {
	return n.ReportsRoom() && !n.Takes(PackSize, false)
}
