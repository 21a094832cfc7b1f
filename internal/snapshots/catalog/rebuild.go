package catalog

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Stage is how far a rebuild has come. A site is rebuilding from when it starts
// empty, or learns that it was rolled back, until it has every member's catalog
// and every snapshot that they then held, and has caught up with those made meanwhile.
type Stage int

// The stages, in order.
const (
	// Whole means that the site is not rebuilding.
	Whole Stage = iota
	// Replaying means that it does not yet have the whole catalog of any other site.
	Replaying
	// Syncing means that it has one, and waits for those of the other members.
	Syncing
	// Fetching means that it has them all, and lacks some of their snapshots.
	Fetching
)

// rebuild is the row that exists while the site is rebuilding. Start and Learn create it.
type rebuild struct {
	Stage      Stage
	RolledBack bool
	// New means that the site has never run before, by the word of an operator or by
	// another site's whole catalog. It then waits only for the members that have.
	New bool
	// Returned means that another site has shown it to have run before.
	Returned bool
	// Lone means that the site is not new, and knows of no other. One that was
	// added later may be about to call, so the site is not synced until GoOnAlone.
	Lone bool
	// HadPeers means that one is known to have been added, so that only an operator may end that wait.
	HadPeers bool
	// Goals holds what each site had when it first sent its summary. It is
	// dropped when Replaying ends.
	Goals map[string]goal
	// Summarized covers the settings that summaries have brought ahead of their records.
	Summarized record.Vector
	// LeastOrder is below the Order of every commit made before the first summary.
	LeastOrder uint64
	// Through is the PendingSeq of the last snapshot that Fetching waits for.
	Through uint64
	// Extensions counts the times that Through was moved on, to the snapshots that came meanwhile.
	Extensions int
}

const (
	// leastExtensions come before a rebuild may end while backups keep coming. The first covers those made during the bulk of it.
	leastExtensions = 2
	// It then ends if it lacks at most one byte for so many that it has. Each further extension allows
	// one more, so that it also ends where the usual lag is a large part of all that is kept.
	bytesPerLacking = 20
)

type goal struct {
	Have record.Vector
	// Whole means that the site was not itself Replaying.
	Whole bool
	// Eventful means that it had had snapshots, and Halfway that it was half way through a replay of its own.
	Eventful, Halfway bool
}

func loadRebuild(r kv.Reader) *rebuild {
	if b, ok := kv.Load[rebuild](r, rebuildRow.key()); ok {
		return &b
	}
	return nil
}

func (b *rebuild) replaying() bool { return b != nil && b.Stage == Replaying }

// Beginning is what a site that starts empty knows of its mesh.
type Beginning struct {
	// Founders founded the mesh, and Added joined it later.
	Founders, Added []record.Site
	// New is set only in the entries that the first three releases left in a site's log.
	New bool
	// HadPeers means that the site's nodes have run before, in a mesh with another site.
	HadPeers bool
	Now      time.Time
}

// Start records the founders in a catalog that has no members, and begins a
// rebuild: an empty site cannot tell whether the mesh has a history. In a new
// mesh that ends as soon as the sites have heard from each other.
func (c *Catalog) Start(tx kv.Tx, b Beginning) {
	if introduced(tx) {
		return
	}
	// A backup made before any contact must count as newer than those that the site has forgotten.
	lone := !b.New && !slices.ContainsFunc(slices.Concat(b.Founders, b.Added), func(s record.Site) bool { return s.Name != c.Site })
	kv.Store(tx, rebuildRow.key(), &rebuild{Stage: Replaying, New: b.New, Lone: lone, HadPeers: b.HadPeers, LeastOrder: orderAt(b.Now)})
	for _, site := range strangers(tx, b.Added) {
		kv.Store(tx, heardSiteTable.key().name(site.Name), &member{Site: site})
	}
	c.Introduce(tx, b.Founders)
}

// Rebuild describes a rebuild. It is zero if there is none.
type Rebuild struct {
	Site       string
	Stage      Stage
	RolledBack bool
	// Returned means that it is known to have run before.
	Returned bool
	// Records is how many records a site in contact is known to have, and this one lacks.
	Records uint64
	// Unheard are the members whose catalogs the site still waits for.
	Unheard []string
	// Snapshots is how many it has heard of and lacks.
	Snapshots int64
}

// Rebuild returns the state of the site's rebuild.
func (c *Catalog) Rebuild(r kv.Reader) Rebuild {
	b := loadRebuild(r)
	if b == nil {
		if introduced(r) {
			return Rebuild{}
		}
		b = &rebuild{Stage: Replaying}
	}
	state := Rebuild{Site: c.Site, Stage: b.Stage, RolledBack: b.RolledBack, Returned: b.Returned, Unheard: c.Unsynced(r)}
	for _, g := range b.Goals {
		state.Records = max(state.Records, c.Short(r, g.Have))
	}
	if b.Stage != Replaying {
		state.Snapshots = c.Counts(r).Pending
	}
	return state
}

// String says why the site's answers are incomplete. It is empty if they are not.
func (b Rebuild) String() string {
	cause, lacks := "started empty", "has yet to hear from the other sites"
	if b.RolledBack {
		cause = "was rolled back"
	}
	switch {
	case b.Stage == Whole:
		return ""
	case b.Stage == Fetching:
		lacks = fmt.Sprintf("is fetching snapshots from the other sites (%d to go)", b.Snapshots)
	case b.Records > 0:
		lacks = fmt.Sprintf("is reading the other sites' catalogs (%d records to go)", b.Records)
	case len(b.Unheard) > 0:
		lacks = "has yet to get the catalog of " + strings.Join(b.Unheard, ", ")
	}
	return fmt.Sprintf("site %s is rebuilding: it %s, and %s", b.Site, cause, lacks)
}

// Refusal returns the error for a request that the site can't answer at this stage.
func (b Rebuild) Refusal() error {
	return rpc.Errorf(rpc.Rebuilding, "%s; wait for that, or use another site", b)
}

// Replaying reports whether the catalog may be only part of a history that no site ever acted on.
func (c *Catalog) Replaying(r kv.Reader) bool { return loadRebuild(r).replaying() || !introduced(r) }

// halfway reports whether the site is Replaying, and knows that the snapshots of
// which it has heard are only part of the story.
func (c *Catalog) halfway(r kv.Reader) bool {
	return c.lacksHistory(r) || anyGoal(r, func(g goal) bool { return g.Halfway })
}

// lacksHistory is halfway by the site's own evidence. Only that is passed on, or two sites would keep each other halfway.
func (c *Catalog) lacksHistory(r kv.Reader) bool {
	return anyGoal(r, func(g goal) bool { return g.Whole && g.Eventful && c.Short(r, g.Have) > 0 })
}

func anyGoal(r kv.Reader, test func(goal) bool) bool {
	b := loadRebuild(r)
	return b.replaying() && slices.ContainsFunc(slices.Collect(maps.Values(b.Goals)), test)
}

// MayGoOnAlone reports whether GoOnAlone would have an effect.
func (c *Catalog) MayGoOnAlone(r kv.Reader) bool {
	b := loadRebuild(r)
	switch {
	case b == nil || c.halfway(r):
		return false
	case b.Stage == Replaying:
		return b.Lone && !b.HadPeers
	}
	return b.Stage == Syncing && !b.Returned && !b.New
}

// GoOnAlone ends a wait for sites that have never run. That is safe for an empty site that knows of no other,
// and for one that has another's whole catalog and finds no past of its own there. Any other needs DeclareNew.
func (c *Catalog) GoOnAlone(tx kv.Tx) {
	if c.MayGoOnAlone(tx) {
		c.goOnAsNew(tx, loadRebuild(tx))
	}
}

func (c *Catalog) goOnAsNew(tx kv.Tx, b *rebuild) {
	u := c.begin(tx)
	b.New = true
	u.endReplay(b)
	u.finish()
}

// DeclareNew is GoOnAlone on an operator's word that the site has never run before.
func (c *Catalog) DeclareNew(tx kv.Tx) error {
	b := loadRebuild(tx)
	switch {
	case b == nil:
	case b.Returned || c.halfway(tx):
		return rpc.Errorf(rpc.Conflict, "%s, and another site has a history for it to read; wait for that, "+
			"or `meshvault site retire` the sites that are gone for good", c.Rebuild(tx))
	case b.Stage != Fetching:
		c.goOnAsNew(tx, b)
	}
	tx.Delete(assumedRow.key())
	return nil
}

func (u *update) endReplay(b *rebuild) {
	b.Stage, b.Lone, b.Goals, b.LeastOrder = Syncing, false, nil, 0
	kv.Store(u.tx, rebuildRow.key(), b)
	u.reconsider()
}

// noteReplay ends Replaying once the site has the whole catalog of another.
func (u *update) noteReplay() {
	if b := loadRebuild(u.tx); b.replaying() {
		for _, g := range b.Goals {
			if g.Whole && u.Short(u.tx, g.Have) == 0 {
				u.endReplay(b)
				return
			}
		}
	}
}

// noteSync begins Fetching once the site has every member's catalog.
func (u *update) noteSync() {
	b := loadRebuild(u.tx)
	if b == nil || b.Stage == Fetching || !u.Synced && !u.lacksOnlyUnborn(b) {
		return
	}
	u.settleSettings()
	*b = rebuild{Stage: Fetching, RolledBack: b.RolledBack, Returned: b.Returned, Through: u.PendingSeq}
	kv.Store(u.tx, rebuildRow.key(), b)
	u.reconsider()
	u.endRebuild()
}

// lacksOnlyUnborn reports whether a new site has heard from every member that has ever started.
func (u *update) lacksOnlyUnborn(b *rebuild) bool {
	if !b.New || b.Stage == Replaying {
		return false
	}
	agreed := u.agreement()
	unheard := agreed.unaware(u.Site, u.Log, nil)
	return !slices.ContainsFunc(agreed.acks, func(a ack) bool { return slices.Contains(unheard, a.Site) })
}

// Fetched reports whether the site is Fetching, and lacks only snapshots that
// came later, or that no member has or may get back.
func (c *Catalog) Fetched(r kv.Reader) bool {
	b := loadRebuild(r)
	if b == nil || b.Stage != Fetching {
		return false
	}
	for e := range c.Pending(r, 0) {
		if e.Seq > b.Through {
			break
		}
		if !e.Lost() || mayReturn(r, &e) {
			return false
		}
	}
	return true
}

// mayReturn reports whether a lost snapshot may become whole at another site: the
// rest of it may only be away there, or two sites may mend it from what each has left.
func mayReturn(r kv.Reader, e *Entry) bool {
	if len(e.Damaged) != 1 {
		return len(e.Damaged) > 1
	}
	forGood, _ := r.Get(damageKey(e.ID, e.Damaged[0]))
	return len(forGood) == 0
}

// lacksLittle reports whether the snapshots that came since the last extension are small beside those that the site has.
func (u *update) lacksLittle(b *rebuild) bool {
	var lacking, held uint64
	for e := range u.Pending(u.tx, b.Through) {
		if !e.Lost() {
			lacking += e.Snapshot.Bytes
		}
	}
	wanted := lacking / uint64(b.Extensions-leastExtensions+1) * bytesPerLacking
	for e := range u.Visible(u.tx, "", "", nil) {
		if held += e.Snapshot.Bytes; held >= wanted {
			break
		}
	}
	return held >= wanted
}

// EndRebuild ends the rebuild of a site that has Fetched, or extends it to the snapshots that came meanwhile.
func (c *Catalog) EndRebuild(tx kv.Tx) { c.begin(tx).endRebuild() }

func (u *update) endRebuild() {
	for u.Fetched(u.tx) {
		b := loadRebuild(u.tx)
		if b.Through == u.PendingSeq || b.Extensions >= leastExtensions && (u.limits.hasty || u.lacksLittle(b)) {
			u.tx.Delete(rebuildRow.key())
			return
		}
		b.Through = u.PendingSeq
		b.Extensions++
		kv.Store(u.tx, rebuildRow.key(), b)
	}
}
