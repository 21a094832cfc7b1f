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
// They read the tables by themselves. They write records through [Log.Append], which hands each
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

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

// Catalog applies the rules on behalf of one site. All that its parts know of the site is in the
// tables that they are handed, so they are safe for concurrent use. Each part uses only those above it.
type Catalog struct {
	Site string
	// Mesh is the site's place in the mesh, by this node's configuration.
	Mesh members.Mesh

	Snapshots *Snapshots
	Log       *Log
	Listings  *Listings
	Lives     *Lives
	Tallies   *Tallies
	Trash     *Trash
	Surplus   *Surplus
	Retrials  *Retrials
	Buckets   *Buckets

	// Names must be set by a node that takes or shows failures and jobs.
	Names Names
}

// rules is the configuration that all parts share.
type rules struct {
	Site string
	Mesh members.Mesh

	limits limits
	// old is zero, except while an entry that an earlier release left in the log is applied.
	old OldEffects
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
}

// maxStep is the most lives that one entry changes of its own accord, from format 6 on. Each takes up to 0.3 ms, and commits wait meanwhile.
const maxStep = 100

// step returns how many lives one entry may change of its own accord.
func (c *rules) step(r kv.Reader) int {
	if kv.Format(r) < 6 {
		return c.limits.batch
	}
	return min(c.limits.batch, maxStep)
}

// Pins reports whether a backup, restore or transfer at this site builds on a snapshot. It must read nothing but r.
type Pins func(r kv.Reader, id record.ID) bool

// OnLetGo may append records in the step in which this site releases a snapshot, and again in that in which it frees it.
// So no site has the release without them. It must be deterministic.
type OnLetGo func(*Log, kv.Tx, *record.Snapshot)

func (lg *Log) letGo(tx kv.Tx, s *record.Snapshot) {
	for _, on := range lg.onLetGo {
		on(lg, tx, s)
	}
}

// New returns the catalog of a site that signs with key.
func New(mesh members.Mesh, key ed25519.PrivateKey, pinned Pins, onLetGo ...OnLetGo) *Catalog {
	c, shared := &Catalog{Site: mesh.Site, Mesh: mesh}, &rules{Site: mesh.Site, Mesh: mesh, limits: limits{batch: 1000, slack: 1000, events: 1_000_000}}
	c.Snapshots = &Snapshots{rules: shared}
	c.Log = &Log{rules: shared, snapshots: c.Snapshots, key: key, onLetGo: onLetGo}
	c.Listings = &Listings{rules: shared, snapshots: c.Snapshots, log: c.Log}
	c.Lives = &Lives{rules: shared, log: c.Log}
	c.Tallies = &Tallies{rules: shared, snapshots: c.Snapshots, log: c.Log}
	c.Trash = &Trash{rules: shared, snapshots: c.Snapshots, log: c.Log, tallies: c.Tallies, pinned: pinned}
	c.Surplus = &Surplus{rules: shared, snapshots: c.Snapshots, log: c.Log, pinned: pinned}
	c.Retrials = &Retrials{rules: shared, snapshots: c.Snapshots, log: c.Log, lives: c.Lives, tallies: c.Tallies}
	c.Buckets = &Buckets{rules: shared, snapshots: c.Snapshots, log: c.Log, listings: c.Listings, lives: c.Lives}
	return c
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

	// A surplus copy is dropped on the keepers' fresh answers, and not on their listings.
	ruleFreshAnswers
	// A keeper answers only once it has the asker's records.
	ruleAskersRecords
	// A site answers only if its own rules make it a keeper.
	ruleOnlyKeepersAnswer
	// A change of the rules or the members since the question voids the drop.
	ruleSameRules
	// So does an expiry, even if the snapshot is back.
	ruleSameLife
	// The keepers must be as many as the rules ask for.
	ruleEnough
	// A copy is not dropped while work at this site builds on it.
	ruleDropUnpinned
	// A dropped copy is not fetched again.
	ruleDropIsNoLoss
	// A copy that a site which is no keeper has lost stays pending, until the keepers have answered for it.
	ruleKeepLostCopy
	// At a site that is no keeper, a successor also counts if every keeper lists it.
	ruleSuccessorElsewhere
	// A backup's parents include the heads that are elsewhere.
	ruleParentsElsewhere
)

func (c *rules) obeys(r rule) bool { return c.without&r == 0 }
