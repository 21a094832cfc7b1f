// Package datapath wires the parts of a node that store, list, replicate and expire snapshots.
// Package node adds the rest, and tests run them alone through package meshtest.
package datapath

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/admin/access"
	"github.com/meshvault/meshvault/internal/admin/usage"
	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/buckets"
	"github.com/meshvault/meshvault/internal/buckets/across"
	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/mesh/expiry"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/mesh/replicate"
	"github.com/meshvault/meshvault/internal/mesh/retention"
	"github.com/meshvault/meshvault/internal/mesh/surplus"
	"github.com/meshvault/meshvault/internal/mesh/upgrade"
	"github.com/meshvault/meshvault/internal/migrate"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/lockclock"
	"github.com/meshvault/meshvault/internal/site/pin"
	"github.com/meshvault/meshvault/internal/site/repair"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/detect"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/internal/snapshots/ondisks"
	"github.com/meshvault/meshvault/internal/trust"
)

// WithRules adds to a Raft group's configuration what the parts need of it.
func WithRules(cfg consensus.Config, cat *catalog.Catalog) consensus.Config {
	cfg.OnColdStart = func(tx kv.Tx, _ consensus.Position, nonce [16]byte) { cat.Log.Open(tx, nonce) }
	cfg.OnNewLeader = cat.Log.Continue
	cfg.Commands = slices.Concat(
		cfg.Commands,
		store.Commands(),
		pin.Commands(),
		gate.Rules{Catalog: cat}.Commands(),
		[]consensus.AnyCommand{detect.Command(cat)},
		gossip.Commands(cat),
		upgrade.Commands(cat),
		migrate.Commands(cat),
		expiry.Commands(cat),
		surplus.Commands(cat),
		retention.Commands(cat),
		usage.Commands(cat.Log),
		buckets.Commands(cat),
		across.Commands(cat),
	)
	return cfg
}

// Config is what the parts are built on.
type Config struct {
	// Store also gives the other parts their group, port and client. The group must have been opened WithRules.
	Store       store.Config
	Catalog     *catalog.Catalog
	Credentials *trust.Credentials
	Trash       time.Duration
	// CanRefetch is verify.CanRefetch, on a node that audits damage.
	CanRefetch func(context.Context, *consensus.Group, *catalog.Catalog, catalog.Confirm) bool
	// Replacements, in tests, takes the place of Retention.Replacements.
	Replacements func(context.Context) ([]catalog.Replacement, error)
	// LockClock, in tests, takes the place of lockclock.System.
	LockClock lockclock.Source
	// AlonePatience and HadPeers are as in gossip.Config.
	AlonePatience time.Duration
	HadPeers      bool
	Log           *slog.Logger
}

// Parts are one node's.
type Parts struct {
	Store      *store.Store
	Repair     *repair.Repair
	Gate       *gate.Gate
	Gossip     *gossip.Gossip
	Upgrade    upgrade.Service
	Meter      *usage.Service
	Replicator *replicate.Replicator
	Expiry     *expiry.Expiry
	Surplus    *surplus.Service
	Detector   *detect.Detector
	Retention  *retention.Retention
	Buckets    *buckets.Store
	Across     *across.Service

	mesh       members.Mesh
	old        *oldCatalogs
	canRefetch func(context.Context) bool
}

// Open builds the parts, from the bottom up. None waits for the site to form. The caller must close the Store.
func Open(cfg Config) (*Parts, error) {
	cat, group, mux, client, log := cfg.Catalog, cfg.Store.Group, cfg.Store.Mux, cfg.Store.Client, cfg.Log
	p, peers := &Parts{mesh: cat.Mesh}, new(replicate.Peers)
	cfg.Store.Site, cfg.Store.Secret, cfg.Store.Log = cat.Site, cfg.Credentials.Secret("pack"), log
	cfg.Store.CompareCopy = ondisks.CompareRecords
	opened, err := store.Open(cfg.Store)
	if err != nil {
		return nil, err
	}
	p.Store, p.Repair = opened, repair.New(opened)
	chunks := opened.Chunks
	p.old = &oldCatalogs{Copies: chunks.Copies, catalog: cat, sealer: cfg.Credentials.Sealer(), nodes: chunks.Lenient.Nodes()}
	strandedMethod.Handle(mux, p.old.serve)
	p.Gossip = gossip.New(gossip.Config{
		Catalog: cat, Group: group, Mux: mux, Client: client, Creds: cfg.Credentials, Log: log,
		AlonePatience: cfg.AlonePatience, HadPeers: cfg.HadPeers, Strained: peers.Strained, Readable: chunks.Health.Readable,
		Unsealed: func(r kv.Reader) int { return len(journal.Unsealed(r)) }, Settle: chunks.Copies.SettleForRead,
		Uncatalogued: func() bool { return chunks.Copies.Roster.View().MayHaveUncatalogued() },
	})
	p.Upgrade = upgrade.Service{Group: group, Catalog: cat, Log: log}
	if cfg.CanRefetch != nil {
		p.canRefetch = func(ctx context.Context) bool { return cfg.CanRefetch(ctx, group, cat, p.Gossip.Confirm) }
	}
	p.Gate = gate.New(group, chunks, gate.Rules{Catalog: cat}, p.Gossip.Counted, p.Repair)
	p.Meter = usage.New(usage.Config{Catalog: cat, Group: group, Gossip: p.Gossip, Space: chunks.Capacity.Space, Have: chunks.Locator.Have, Mux: mux, Client: client})
	p.Detector = detect.New(detect.Config{Group: group, Catalog: cat, Nodes: chunks.Lenient.Nodes(), Chunks: chunks.Lenient, Busy: chunks.Activity.Busy, Log: log})
	p.Retention = retention.New(retention.Config{
		Catalog: cat, Group: group, Gossip: p.Gossip, Nodes: chunks.Lenient.Nodes(), AwaitVerdicts: p.Detector.AwaitAll, Mux: mux, Log: log,
		Tick:     func(ctx context.Context) error { return p.Expiry.Tick(ctx) },
		Witness:  func(ctx context.Context) (*api.Kept, error) { return p.Expiry.Witness(ctx) },
		Register: access.Register{Catalog: cat}.Enrolment,
	})
	if cfg.Replacements == nil {
		cfg.Replacements = p.Retention.Replacements
	}
	p.Replicator = replicate.New(replicate.Config{
		Group: group, Store: chunks, Catalog: cat, Gate: p.Gate, Gossip: p.Gossip, Peers: peers, Offered: p.Meter.Offered, Replacements: cfg.Replacements,
		Mux: mux, Client: client, Credentials: cfg.Credentials, Log: log,
	})
	if cfg.LockClock == nil {
		cfg.LockClock = lockclock.System
	}
	clock := &lockclock.Clock{Source: cfg.LockClock}
	p.Expiry = expiry.New(expiry.Config{
		Catalog: cat, Group: group, Gossip: p.Gossip, Mux: mux, Client: client, Clock: clock, Trash: cfg.Trash,
		Unexplained: p.OnlyOnDisks, Stranded: p.stranded, Log: log,
	})
	p.Buckets = buckets.New(buckets.Config{
		Group: group, Chunks: chunks, Catalog: cat, Gate: p.Gate, Replicator: p.Replicator, Mux: mux, Client: client, Log: log,
		Gossip: p.Gossip, Clock: clock, Meter: p.Meter, Sealer: cfg.Credentials.Sealer(),
	})
	p.Surplus = surplus.New(surplus.Config{
		Catalog: cat, Group: group, Gossip: p.Gossip, Mux: mux, Client: client, CheckRot: p.Gate.CheckRot, Health: chunks.Health,
		Trash: cfg.Trash, Settle: chunks.Copies.Settle, Log: log,
	})
	p.Across = across.New(across.Config{Group: group, Catalog: cat, Buckets: p.Buckets, Gossip: p.Gossip, Trash: cfg.Trash, Mux: mux, Log: log})
	return p, nil
}

// Loops returns, by name, what must run for as long as the node does.
func (p *Parts) Loops() map[string]func(context.Context) {
	return map[string]func(context.Context){
		"store":   func(ctx context.Context) { p.Store.Run(ctx, p.canRefetch) },
		"upgrade": p.Upgrade.Run, "repair": p.Repair.Run, "pins": func(ctx context.Context) { pin.Expire(ctx, p.Store.Group) },
		"gossip": p.Gossip.Run, "meter": p.Meter.Run, "replicate": p.Replicator.Run, "expiry": p.Expiry.Run, "detect": p.Detector.Run,
		"retention": p.Retention.Run, "buckets": p.Buckets.Run, "across": p.Across.Run, "old-catalogs": p.old.run, "look-ahead": p.Gate.Run,
		"surplus": p.Surplus.Run,
	}
}
