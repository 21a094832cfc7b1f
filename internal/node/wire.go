package node

import (
	"context"
	"crypto/ed25519"
	"maps"
	"net/http"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/admin/access"
	"github.com/meshvault/meshvault/internal/admin/audit"
	"github.com/meshvault/meshvault/internal/admin/fleet"
	"github.com/meshvault/meshvault/internal/admin/jobs"
	"github.com/meshvault/meshvault/internal/admin/membership"
	"github.com/meshvault/meshvault/internal/admin/placement"
	"github.com/meshvault/meshvault/internal/buckets/census"
	"github.com/meshvault/meshvault/internal/buckets/door"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/front"
	"github.com/meshvault/meshvault/internal/ingest"
	"github.com/meshvault/meshvault/internal/miniature"
	"github.com/meshvault/meshvault/internal/node/datapath"
	"github.com/meshvault/meshvault/internal/observe/console"
	"github.com/meshvault/meshvault/internal/observe/metrics"
	"github.com/meshvault/meshvault/internal/observe/report"
	"github.com/meshvault/meshvault/internal/observe/search"
	"github.com/meshvault/meshvault/internal/observe/status"
	"github.com/meshvault/meshvault/internal/observe/testrestore"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/headroom"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/statefile"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/collect"
	"github.com/meshvault/meshvault/internal/snapshots/nameset"
	"github.com/meshvault/meshvault/internal/snapshots/verify"
	"github.com/meshvault/meshvault/internal/version"
)

// revocationsFile is beside node.toml.
const revocationsFile = "revoked.txt"

// wire builds the node's parts, from the bottom up. None waits for the site to
// form, and the port serves nothing until all are in place.
func (n *node) wire() error {
	cfg, creds, log, mux := n.cfg, n.cfg.Credentials, n.log, n.mux

	// The site's state, and the rules that may change it.
	cat := newCatalog(cfg)
	register := access.Register{Catalog: cat}
	group, err := consensus.Open(datapath.WithRules(consensus.Config{
		Self: consensus.Peer{Name: cfg.Name, Addr: cfg.Addr}, Rack: cfg.Rack, Founders: peersOf(cfg.Nodes), LastMembers: peersOf(cfg.LastRun().Members), Installation: cfg.Installation,
		FS: n.reserve.FS(headroom.Compactions), Dir: filepath.Join(n.dir, consensusDir), Stalled: n.reserve.Err, Damaged: n.reserve.Fail,
		ExtraCache: stateCache(cfg), Mux: mux, Client: n.client, Log: log, WhyNotForm: func() string { return whyNotForm(cfg) },
		Copies: &consensus.Copies{Secret: creds.Secret("pack"), Files: func() ([]statefile.File, error) {
			return statefile.FilesIn(vfs.Default, shard.StateDirs(vfs.Default, cfg.Disks, ownerOf(cfg).label()))
		}},
		Commands: slices.Concat(
			collect.Commands(cat),
			verify.Commands(cat),
			register.Commands(),
			report.Commands(cat),
			console.Commands(),
			jobs.Commands(cat),
			fleet.Commands(),
			[]consensus.AnyCommand{audit.Command(cat.Log)},
		),
	}, cat))
	if err != nil {
		return err
	}
	n.group = group
	n.onClose(group.Close)
	n.run(n.reserve.Run)
	if miniature.Enabled() {
		n.run(func(ctx context.Context) { miniature.ResignOnRequest(ctx, group.Resign) })
	}
	n.run(func(ctx context.Context) { n.noteRuns(ctx, cat.Mesh) })

	// The site's chunks, and the other sites.
	parts, err := datapath.Open(datapath.Config{
		Store: store.Config{
			Group: group, Client: n.client, Mux: mux, FS: vfs.Default, Dir: n.dir, Capacity: cfg.Capacity, CacheSize: spentCache(cfg) - stateCache(cfg),
			Disks: cfg.Disks, Mounts: cfg.LastRun().DiskMounts, Owner: ownerOf(cfg).label(), MapFS: n.reserve.FS(headroom.Compactions),
			IndexFS: n.reserve.FS(headroom.Flushes, headroom.Compactions),
		},
		Catalog: cat, Credentials: creds, Trash: cfg.Trash, CanRefetch: verify.CanRefetch, Log: log,
		HadPeers: cfg.LastRun().HadPeers() || cfg.Installation != 0 && len(cfg.Peers) > 0,
	})
	if err != nil {
		return err
	}
	chunks, upkeep, links, meter, replicator, trash := parts.Store.Chunks, parts.Repair, parts.Gossip, parts.Meter, parts.Replicator, parts.Expiry
	n.onClose(parts.Store.Close)
	n.mapDamage = parts.Store.Keeper.Shards.MapDamage()
	n.loops = slices.AppendSeq(n.loops, maps.Values(parts.Loops()))

	// Their upkeep.
	collector := collect.New(parts.Store, collect.Config{
		Group: group, Catalog: cat, Mux: mux, Client: n.client, Log: log,
		FetchManifest: replicator.FetchManifest, FetchManifests: replicator.FetchManifests,
		Release: trash.ReleaseNow, PauseRecords: links.Pause, InContact: links.InContact,
		Unsealed: parts.Buckets.Journal.Roots, DropParts: parts.Buckets.Journal.DropParts,
	})
	n.run(collector.Run)
	buckets := census.Census{Group: group, Catalog: cat, Journal: parts.Buckets.Journal}
	verifier := verify.New(verify.Config{
		Group: group, Store: chunks, Repair: upkeep, Catalog: cat, Mux: mux, Client: n.client, Sealer: creds.Sealer(), Log: log,
		Unsealable: buckets.Unsealable,
	})
	n.run(verifier.Run)

	// Hosts and operators.
	guard := access.New(group, register, creds, mux)
	guard.AwaitCatalog = links.AwaitCatalog
	if err := guard.Remember(filepath.Join(cfg.Dir, revocationsFile), log); err != nil {
		return err
	}
	n.run(guard.Run)
	trail := audit.New(group, cat, mux, creds.Sealer(), chunks.Copies.Settle, log)
	n.run(trail.Run)
	n.run(testrestore.New(testrestore.Config{Catalog: cat.Snapshots, Group: group, Gossip: links, Chunks: chunks.Lenient, Idle: chunks.Activity.Idle, Mux: mux, Log: log}).Run)
	trees := nameset.NewCache(mux.Memory)
	intake := ingest.New(ingest.Config{
		Group: group, Store: chunks, Catalog: cat.Snapshots, Gate: parts.Gate, Replicator: replicator, Meter: meter, Credentials: creds, Trees: trees, Scratch: n.dir,
	})
	hosts := fleet.New(fleet.Config{Catalog: cat, Group: group, Gossip: links, Usage: &meter.Fleet, Mux: mux, Client: n.client, Credentials: creds})
	n.run(hosts.Run)
	front.Serve(front.Config{
		Group: group, Store: chunks, Catalog: cat, Detector: parts.Detector, Ingest: intake, Trees: trees,
		Mux: mux, Credentials: creds, Scratch: n.dir, Outage: upkeep.Outage, ClaimName: guard.ClaimName, Confirm: links.Confirm, Began: hosts.Began,
	})
	s3Requests := metrics.NewS3Requests()
	if err := door.Serve(door.Config{
		Node: cfg, Mux: mux, Store: parts.Buckets, Group: group, Client: n.client, CatchUp: guard.CatchUp, Observe: s3Requests.Observe, Log: log,
	}); err != nil {
		return err
	}
	buckets.Serve(mux, links)
	reporter := &status.Reporter{Site: cfg.Site, Version: version.Current().Version, Group: group, Client: n.client, Sections: []status.Section{
		status.Storage(upkeep),
		status.Catalog(group, cat, links, trash),
		report.Growth(group),
		status.Unexplained(parts.Unexplained),
		status.Room(chunks.Capacity),
		status.Replication(replicator.Report),
		status.Collection(collector, verifier),
		status.Settings(group, cat),
		status.Placement(group, cat),
		status.Formats(group, cat),
		buckets.Section,
		parts.Across.Section,
	}}
	reporter.Serve(mux)
	sites := &membership.Service{Group: group, Repair: upkeep, Mesh: cat.Mesh, Credentials: creds, VetAround: reporter.VetAround}
	sites.Serve(mux)
	morning := report.New(report.Config{
		Catalog: cat, Group: group, Gossip: links, Fleet: &meter.Fleet, Unsaved: meter.Unsaved, AwaitVerdicts: parts.Detector.AwaitAll, Status: reporter, Mux: mux,
		StoredBytes: func() uint64 { return chunks.Table.Summary().Bytes }, FloorGrowth: parts.Retention.FloorGrowth, Buckets: buckets.All, Failed: hosts.Failed,
	})
	n.run(morning.Run)
	(&placement.Service{Group: group, Catalog: cat, Gossip: links, Chunks: chunks.Lenient, Sites: morning.Sites}).Serve(mux)
	finder := &search.Service{Group: group, Snapshots: cat.Snapshots, Nodes: chunks.Conclusive.Nodes(), Busy: chunks.Activity.Busy}
	finder.Serve(mux)
	recordSignOuts, err := console.Serve(console.Config{
		Catalog: cat, Group: group, Chunks: chunks.Lenient, Report: morning, Fleet: hosts, Search: finder, Audit: trail, Check: guard.Check, Mux: mux, Client: n.client, Dir: n.dir, Log: log,
	})
	if err != nil {
		return err
	}
	n.run(recordSignOuts)
	metrics.Serve(metrics.Config{Site: cfg.Site, Mux: mux, Status: reporter.ForCaller, Hosts: morning.Hosts, S3: s3Requests, Traffic: parts.Store.Traffic})
	mux.HandlePage("GET /healthz", http.HandlerFunc(n.serveHealth))
	return nil
}

func peersOf(nodes []config.Member) []consensus.Peer {
	peers := make([]consensus.Peer, len(nodes))
	for i, m := range nodes {
		peers[i] = consensus.Peer(m)
	}
	return peers
}

// configuredMesh returns the founders of the mesh, and the other sites that were
// added later. The catalog must hear of those from their sponsor, but a rebuild waits for them.
func configuredMesh(cfg *config.Node) members.Mesh {
	var founders, added []record.Site
	if !cfg.Added {
		self := record.Site{Name: cfg.Site, Key: cfg.Credentials.SiteKey().Public().(ed25519.PublicKey)}
		for _, m := range cfg.Nodes {
			self.Nodes = append(self.Nodes, m.Addr)
		}
		founders = append(founders, self)
	}
	for _, p := range knownPeers(cfg) {
		if site := (record.Site{Name: p.Name, Nodes: p.Nodes, Key: p.Key}); p.Added {
			added = append(added, site)
		} else {
			founders = append(founders, site)
		}
	}
	return members.Mesh{Site: cfg.Site, Founders: founders, Added: added}
}
