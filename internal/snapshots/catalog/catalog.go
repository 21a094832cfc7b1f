// Package catalog holds the rules by which sites agree on what snapshots exist,
// which sites have them, and when one may be freed. It does no I/O: a site
// runs it inside its replicated state machine, and a simulation runs the same
// code on tables in memory.
//
// It builds on these packages, of which each imports only those before it:
//
//   - ledger: the signed logs, and their exchange.
//   - settings and events: values and histories that all sites share.
//   - members: the sites of the mesh, and what each has acknowledged.
//   - rebuild: how a site that started empty or was rolled back gets the catalog again.
//   - machines: which set of machines speaks for a site.
//
// They read the tables by themselves. They write records through [Catalog.Append], which hands each
// record, this site's or another's, to the package that it concerns. A new kind of record is a case in
// update.apply, and one in update.matters, which says when a checkpoint may drop it.
//
// The invariants:
//
//   - Records that are concurrent commute, so what a site shows depends on which records it has,
//     never on the order in which they came.
//   - A snapshot exists while it has a life: its commit, an undelete, a hold or a lock. A site ends a life of
//     a snapshot that it lists only after its own release, and only once no member can revive it.
//   - Methods that take a kv.Tx are deterministic. They check before they write, so an error
//     leaves the state as it was. Only Receive keeps the records before the one that it refuses.
package catalog

import (
	"crypto/ed25519"
	"sync/atomic"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

// Catalog applies the rules on behalf of one site. All its state is in the
// tables that it is handed, so it is safe for concurrent use.
type Catalog struct {
	Site string
	// Mesh is the site's place in the mesh, by this node's configuration.
	Mesh members.Mesh
	// BeforeRelease, if set, may append records in the step in which this site releases a snapshot.
	// So no site has the release without them. It must be deterministic, and set before any use.
	BeforeRelease func(kv.Tx, *record.Snapshot)

	key    ed25519.PrivateKey
	pinned Pins
	limits limits
	// freed is for Freed. It is no part of the state, and no rule may read it.
	freed *atomic.Uint64
	// without is empty, except in the tests that prove each rule necessary.
	without rule
}

// limits keep each step short and the tables bounded. Simulations shrink them.
type limits struct {
	// batch is the most items in one record, and in one step of background work.
	batch int
	// slack is how much dead history is not worth a checkpoint.
	slack uint64
	// events is how many events of one topic are kept.
	events uint64
	// endRebuildEarly ends a rebuild after leastExtensions, whatever it then lacks.
	endRebuildEarly bool
	// freeUnreplaced frees what every site has released, even if nothing stands in its place any more.
	freeUnreplaced bool
	// sponsorEndsTrash lets its sponsor's releases end the trash period of a site that is taken back.
	sponsorEndsTrash bool
	// skipEarlierChildren links no snapshot to the children that arrived before it.
	skipEarlierChildren bool
	// unordered starts trash periods in the order of the lives alone.
	unordered bool
}

// Pins reports whether a backup, restore or transfer at this site builds on a snapshot. It must read nothing but r.
type Pins func(r kv.Reader, id record.ID) bool

// New returns the catalog of a site that signs with key.
func New(mesh members.Mesh, key ed25519.PrivateKey, pinned Pins) *Catalog {
	return &Catalog{
		Site: mesh.Site, Mesh: mesh, key: key, pinned: pinned, freed: new(atomic.Uint64),
		limits: limits{batch: 1000, slack: 1000, events: 1_000_000},
	}
}

// rule names one of the precautions that keep a last copy from being freed.
type rule uint

const (
	// A site that has released every life of a snapshot may not revive it.
	ruleNoRevivalAfterRelease rule = 1 << iota
	// A site with a new log may not release, revive, free or change membership
	// until every member has acknowledged that log.
	ruleSyncFirst
	// A release counts only once its site's current log has vouched for it.
	ruleVouch
	// A new site is bound by the releases that were made without knowing of it.
	ruleInherit
	// A retirement counts only once every remaining site has acknowledged it.
	ruleAcknowledgeRetirement
	// A policy's expiry is released only while its successor is listed here.
	ruleSuccessor
	// An expiry is not released while work at this site builds on the snapshot.
	rulePins
	// A new log corrects what the old ones say that the site lists.
	ruleRestate
)

func (c *Catalog) obeys(r rule) bool { return c.without&r == 0 }

// Counts are totals that the catalog keeps up to date.
type Counts = table.Counts

// Counts returns the catalog's totals, without a scan.
func (c *Catalog) Counts(r kv.Reader) Counts { return table.LoadState(r).Counts }

// Freed returns a number that grows whenever this process applies the freeing of a snapshot.
func (c *Catalog) Freed() uint64 { return c.freed.Load() }

// update is one change to the tables, from begin to finish.
type update struct {
	*Catalog
	table.State
	tx kv.Tx
	// acknowledge is set when the other sites need a Seen record from this one.
	acknowledge bool
	// restate holds the snapshots of which this site must say again whether it lists them.
	restate []record.ID
	// revived holds those whose verdicts it must repeat.
	revived []record.ID
	// newcomers holds the snapshots whose commits have arrived from other logs.
	newcomers []*stored
	// agreed caches what the sites have acknowledged. Records that change that clear it.
	agreed *members.Agreement
}

func (c *Catalog) begin(tx kv.Tx) *update {
	return &update{Catalog: c, State: table.LoadState(tx), tx: tx}
}

// finish appends the records that the change has made necessary, and stores the counters.
func (u *update) finish() {
	u.lockNewcomers()
	u.restateListings()
	u.restateVerdicts()
	if rebuild.NoteReplay(u.tx) {
		u.reconsider()
	}
	if !u.Synced && !ledger.Superseded(u.tx) && u.agreement().Admits(u.Site, u.Log, nil) {
		u.Synced, u.acknowledge = true, true
	}
	u.noteSync()
	if u.acknowledge {
		u.appendSeen()
	}
	u.admit()
	u.State.Store(u.tx)
}
