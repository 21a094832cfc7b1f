// Package catalog holds the rules by which sites agree on what snapshots exist,
// which sites have them, and when one may be freed. It does no I/O: a site
// runs it inside its replicated state machine, and a simulation runs the same
// code on tables in memory.
//
// Each site appends signed records to its own log and stores every other
// site's. Records are delivered in causal order: a site that holds a record
// also holds everything that its author held. Records that are concurrent
// commute, so what a site shows depends on which records it has, never on the
// order in which they came.
//
// Methods that take a kv.Tx are deterministic. They check before they write,
// so an error leaves the state as it was.
package catalog

import (
	"crypto/ed25519"
	"sync/atomic"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Catalog applies the rules on behalf of one site. All its state is in the
// tables that it is handed, so it is safe for concurrent use.
type Catalog struct {
	Site string
	// Pinned reports whether a backup, restore or transfer at this site builds
	// on a snapshot. It must read nothing but r. Set it before first use; nil
	// pins nothing.
	Pinned func(r kv.Reader, id record.ID) bool

	// Added are the sites that this node's configuration names, other than the founders.
	// Set it before first use. Like configured, no method that writes may read it.
	Added []record.Site

	key ed25519.PrivateKey
	// configured are the founders that this node's configuration names. Nodes of one
	// site may differ in it, so no method that writes may read it.
	configured []record.Site
	limits     limits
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
	// hasty ends a rebuild after leastExtensions, whatever it then lacks.
	hasty bool
	// heedless frees what every site has released, even if nothing stands in its place any more.
	heedless bool
	// yielding lets its sponsor's releases end the trash period of a site that is taken back.
	yielding bool
	// childless links no snapshot to the children that arrived before it.
	childless bool
	// unordered starts trash periods in the order of the lives alone.
	unordered bool
}

// New returns the catalog of a site that signs with key, and whose
// configuration names the given sites as the founders of the mesh.
func New(site string, key ed25519.PrivateKey, configured []record.Site) *Catalog {
	return &Catalog{
		freed: new(atomic.Uint64),
		Site:  site, key: key, configured: configured,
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

// state is the catalog's one row of counters.
type state struct {
	// Log is the log that this site appends to, or zero before the first.
	Log record.Log
	// Synced is set once every member has acknowledged Log, and cleared with it.
	Synced bool
	// Admitted is this site's Join, once every member has acknowledged that.
	Admitted record.Dot
	// Clock is the highest Lamport clock of any record held.
	Clock uint64
	// Arrived counts the records ever stored. Sorting records by the count at
	// their arrival gives a causal order.
	Arrived uint64
	// PendingSeq counts the times that a snapshot became pending.
	PendingSeq uint64
	// Elapsed is how long the site has run, by monotonic clocks, in nanoseconds.
	Elapsed uint64
	// Reap, if not nil, is where a pass over the released lives resumes.
	Reap []byte

	Counts  Counts
	History history
}

// Counts are totals that the catalog keeps up to date.
type Counts struct {
	// Visible snapshots are listed here and unexpired, Pending ones unexpired
	// but not listed, and Trashed ones expired but not yet freed.
	Visible, Pending, Trashed int64
	// PendingBytes is the logical size of the pending snapshots.
	PendingBytes int64
	// Records is how many records are stored.
	Records int64
}

func loadState(r kv.Reader) state {
	s, _ := kv.Load[state](r, stateRow.key())
	return s
}

// Counts returns the catalog's totals, without a scan.
func (c *Catalog) Counts(r kv.Reader) Counts { return loadState(r).Counts }

// Freed returns a number that grows whenever this process applies the freeing of a snapshot.
func (c *Catalog) Freed() uint64 { return c.freed.Load() }

// Version returns a number that grows whenever a record is stored. It means
// nothing to another site.
func (c *Catalog) Version(r kv.Reader) uint64 { return loadState(r).Arrived }

// update is one change to the tables, from begin to finish.
type update struct {
	*Catalog
	state
	tx kv.Tx
	// acknowledge is set when the other sites need a Seen record from this one.
	acknowledge bool
	// restate holds the snapshots of which this site must say again whether it lists them.
	restate []record.ID
	// revived holds those whose verdicts it must repeat.
	revived []record.ID
	// agreed caches what the sites have acknowledged. Records that change that clear it.
	agreed *agreement
}

func (c *Catalog) begin(tx kv.Tx) *update {
	return &update{Catalog: c, state: loadState(tx), tx: tx}
}

// finish appends the records that the change has made necessary, and stores the counters.
func (u *update) finish() {
	u.restateListings()
	u.restateVerdicts()
	u.noteReplay()
	if !u.Synced && !u.Superseded(u.tx) && u.agreement().admits(u.Site, u.Log, nil) {
		u.Synced, u.acknowledge = true, true
	}
	u.noteSync()
	if u.acknowledge {
		u.appendSeen()
	}
	u.admit()
	kv.Store(u.tx, stateRow.key(), &u.state)
}
