package datapath

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/shard"
	"github.com/meshvault/meshvault/internal/site/statecopy"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/ondisks"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/internal/wait"
)

// A node looks for folders of earlier lineages each lookPeriod, and has answerTime to say what it has found.
const lookPeriod, answerTime = 2 * time.Second, 2 * time.Second

var strandedMethod = rpc.Method[rpc.Empty, stranded]{Path: "/store/stranded", Allow: rpc.SiteNodes}

// stranded has the snapshots that only an earlier lineage has whole, as when a site was rebuilt before its disks turned up.
type stranded struct {
	Snapshots []api.Brief
	// Buckets describes those whose last writes are only in an earlier lineage's journals.
	Buckets []string
	// Unknown says why there may be more, or is "".
	Unknown string
	// heardOf are the earlier lineage's snapshots that the site knows and does not list. Each is stranded while it is lost.
	heardOf []api.Brief
	// journals are the earlier lineages'. Each is stranded while no member has a seal with its writes.
	journals []*ondisks.Journal
}

// oldCatalogs compares the catalogs of earlier lineages on a node's disks with the site's.
type oldCatalogs struct {
	*statecopy.Copies
	catalog *catalog.Catalog
	sealer  trust.Sealer
	nodes   chunk.Source
	found   atomic.Pointer[stranded]
}

var notCompared = &stranded{Unknown: "it has yet to read them"}

// run reads the catalogs whenever the folders change, once the site has the other sites' records.
func (o *oldCatalogs) run(ctx context.Context) {
	var compared map[uint64][]string
	for wait.Sleep(ctx, lookPeriod) {
		folders := map[uint64][]string{}
		for _, d := range o.Shards.Disks() {
			for lineage, folder := range d.Earlier {
				folders[lineage] = append(folders[lineage], folder)
			}
		}
		if maps.EqualFunc(folders, compared, slices.Equal) {
			continue
		}
		o.found.Store(notCompared)
		var early bool
		o.Group.Look(func(r kv.Reader) { early = awaitsRecords(o.catalog.Mesh, r) })
		if !early {
			o.found.Store(o.compare(ctx, folders))
			compared = folders
		}
	}
}

func (o *oldCatalogs) compare(ctx context.Context, folders map[uint64][]string) *stranded {
	found := &stranded{}
	var heard record.Vector
	o.Group.Look(func(r kv.Reader) { heard = ledger.Vector(r) })
	for _, lineage := range slices.Sorted(maps.Keys(folders)) {
		old, err := ondisks.ReadLineage(ctx, o.FS, folders[lineage], o.Secret)
		if err != nil {
			if !errors.Is(err, ondisks.ErrNoCatalog) {
				found.Unknown = err.Error()
			}
			continue
		}
		found.journals = append(found.journals, old.Journals(o.sealer)...)
		for e := range old.Beyond(heard) {
			if e.Visible() {
				found.Snapshots = append(found.Snapshots, api.BriefOf(e.ID, &e.Snapshot))
			}
		}
		o.Group.Look(func(r kv.Reader) {
			for e := range old.Snapshots() {
				if now, known := o.catalog.Snapshots.Lookup(r, e.ID); known && !now.Listed() && e.Visible() {
					found.heardOf = append(found.heardOf, api.BriefOf(e.ID, &e.Snapshot))
				}
			}
		})
	}
	return found
}

func (o *oldCatalogs) serve(ctx context.Context, _ *rpc.Empty) (*stranded, error) {
	was := o.found.Load()
	if was == nil {
		return notCompared, nil
	}
	now := &stranded{Unknown: was.Unknown, heardOf: slices.Clone(was.heardOf), journals: was.journals}
	var lost []api.Brief
	o.Group.Look(func(r kv.Reader) { // A site that was away may have told of some since.
		now.Snapshots = slices.DeleteFunc(slices.Clone(was.Snapshots), func(b api.Brief) bool {
			_, known := o.catalog.Snapshots.Lookup(r, b.ID)
			if known {
				now.heardOf = append(now.heardOf, b)
			}
			return known
		})
		now.heardOf = slices.DeleteFunc(now.heardOf, func(b api.Brief) bool {
			e, known := o.catalog.Snapshots.Lookup(r, b.ID)
			if known && e.Lost() {
				lost = append(lost, b)
			}
			return !known || e.Listed() || e.Elsewhere() && !e.Lost()
		})
	})
	o.found.CompareAndSwap(was, now)
	return &stranded{Snapshots: slices.Concat(now.Snapshots, lost), Buckets: o.lacked(ctx, now.journals), Unknown: now.Unknown}, nil
}

// lacked describes the journals whose writes no member has.
func (o *oldCatalogs) lacked(ctx context.Context, journals []*ondisks.Journal) (buckets []string) {
	for _, j := range journals {
		var seals []catalog.Entry
		o.Group.Look(func(r kv.Reader) { seals = slices.Collect(o.catalog.Buckets.Seals(r, j.Bucket.Owner, j.Bucket.Name)) })
		if !slices.ContainsFunc(seals, func(e catalog.Entry) bool { return len(e.Sites) > 0 && j.SealedIn(ctx, o.nodes, &e.Snapshot) }) {
			buckets = append(buckets, j.String())
		}
	}
	return buckets
}

// gather asks the nodes that have folders of earlier lineages. The snapshots are in the order of their dates.
func (o *oldCatalogs) gather(ctx context.Context) (all stranded) {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	for _, n := range o.Roster.View().Where(hasEarlierFolders) {
		found := o.ask(ctx, n)
		all.Buckets = append(all.Buckets, found.Buckets...)
		if all.Snapshots = append(all.Snapshots, found.Snapshots...); found.Unknown != "" {
			all.Unknown = n.Name + " can't tell which backups its folders from before the site's rebuild hold: " + found.Unknown
		}
	}
	slices.SortFunc(all.Snapshots, func(a, b api.Brief) int { return cmp.Or(a.Time.Compare(b.Time), a.ID.Compare(b.ID)) })
	all.Snapshots = slices.CompactFunc(all.Snapshots, func(a, b api.Brief) bool { return a.ID == b.ID })
	slices.Sort(all.Buckets)
	all.Buckets = slices.Compact(all.Buckets)
	return all
}

func (o *oldCatalogs) ask(ctx context.Context, n *roster.Node) *stranded {
	if !n.Up {
		return &stranded{Unknown: "it is down"}
	}
	found, err := strandedMethod.Call(ctx, o.Client, n.Addr, &rpc.Empty{})
	if err != nil {
		return &stranded{Unknown: err.Error()}
	}
	return found
}

func hasEarlierFolders(n *roster.Node) bool {
	return slices.ContainsFunc(n.Report.Disks, func(d shard.DiskStatus) bool { return len(d.Earlier) > 0 })
}
