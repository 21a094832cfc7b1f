// Package rebuild takes a site that started empty, or was rolled back, to where it has every member's catalog.
// Package catalog ends the last stage, in which the site fetches the snapshots.
//
//   - An empty site cannot tell whether the mesh has a history, so every site begins with a rebuild.
//   - A site that learns of records of its own which it lacks is no longer synced, and is rebuilding.
//   - A [Summary] has an effect only under the log that asked for it, and no older record overrides what it brings.
package rebuild

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

// Stage is how far a rebuild has come.
type Stage = table.Stage

// The stages, in order.
const (
	Whole     = table.Whole     // not rebuilding
	Replaying = table.Replaying // without the whole catalog of any other site
	Syncing   = table.Syncing   // waiting for those of the other members
	Fetching  = table.Fetching  // lacking some of their snapshots
)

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
func Start(mesh members.Mesh, w ledger.Appender, tx kv.Tx, b Beginning) {
	if members.Introduced(tx) {
		return
	}
	// A backup made before any contact must count as newer than those that the site has forgotten.
	lone := !b.New && !slices.ContainsFunc(slices.Concat(b.Founders, b.Added), func(s record.Site) bool { return s.Name != mesh.Site })
	kv.Store(tx, table.RebuildRow.Key(), &table.Rebuild{Stage: Replaying, New: b.New, Lone: lone, HadPeers: b.HadPeers, LeastOrder: ledger.OrderAt(b.Now)})
	members.Expect(tx, b.Added)
	members.Introduce(w, tx, b.Founders)
}

// IsUnderWay reports whether a rebuild is at any of its stages.
func IsUnderWay(r kv.Reader) bool { return table.LoadRebuild(r) != nil }

// IsAfterLoss is IsUnderWay at a site that is known to have run before.
func IsAfterLoss(r kv.Reader) bool {
	b := table.LoadRebuild(r)
	return b != nil && b.Returned
}

// IsReplaying reports whether the catalog may be only part of a history that no site ever acted on.
func IsReplaying(r kv.Reader) bool { return table.LoadRebuild(r).Replaying() || !members.Introduced(r) }

// Halfway reports whether the site is Replaying, and knows that the snapshots of
// which it has heard are only part of the story.
func Halfway(r kv.Reader) bool {
	return LacksHistory(r) || anyGoal(r, func(g table.Goal, _ table.Packed) bool { return g.Halfway })
}

// LacksHistory is halfway by the site's own evidence. Only that is passed on, or two sites would keep each other halfway.
func LacksHistory(r kv.Reader) bool {
	return anyGoal(r, func(g table.Goal, have table.Packed) bool {
		return g.Whole && g.Eventful && !ledger.Holds(r, have.All())
	})
}

// LacksSettings reports whether the site is replaying, and has yet to get all of any site's summary.
func LacksSettings(r kv.Reader) bool {
	b := table.LoadRebuild(r)
	return IsReplaying(r) && (b == nil || len(b.Summarized)+len(b.SummarizedVector) == 0)
}

// HasSettingsOf reports whether the site has all the settings that another had when this one last started, by its records or its summary.
func HasSettingsOf(mesh members.Mesh, r kv.Reader, site string) bool {
	if b := table.LoadRebuild(r); b != nil {
		if _, summarized := b.Goals[site]; summarized && b.AllSummarized().Covers(b.GoalOf(site).Vector()) {
			return true
		}
	}
	s := table.LoadState(r)
	return s.Synced || len(mesh.Agreement(r).LackingAmong([]string{site}, record.Dot{Log: s.Log, Seq: 1})) == 0
}

func anyGoal(r kv.Reader, test func(table.Goal, table.Packed) bool) bool {
	b := table.LoadRebuild(r)
	if !b.Replaying() {
		return false
	}
	for site, g := range b.Goals {
		if test(g, b.GoalOf(site)) {
			return true
		}
	}
	return false
}

// MayGoOnAlone reports whether GoOnAlone would have an effect.
func MayGoOnAlone(r kv.Reader) bool {
	b := table.LoadRebuild(r)
	switch {
	case b == nil || b.HadPeers || Halfway(r):
		return false
	case b.Stage == Replaying:
		return b.Lone
	}
	return b.Stage == Syncing && !b.Returned && !b.New
}

// GoOnAlone ends a wait for sites that have never run. That is safe for an empty site that knows of no other,
// and for one that has another's whole catalog and finds no past of its own there, unless its nodes know
// that it has run beside another. Any other needs DeclareNew.
func GoOnAlone(w members.Writer, tx kv.Tx) {
	if MayGoOnAlone(tx) {
		goOnAsNew(w, tx, table.LoadRebuild(tx))
	}
}

func goOnAsNew(w members.Writer, tx kv.Tx, b *table.Rebuild) {
	b.New = true
	endReplay(tx, b)
	w.Reconsider(tx)
}

// DeclareNew is GoOnAlone on an operator's word that the site has never run before.
func DeclareNew(mesh members.Mesh, w members.Writer, tx kv.Tx) error {
	b := table.LoadRebuild(tx)
	switch {
	case b == nil:
	case b.Returned || Halfway(tx):
		return rpc.Errorf(rpc.Conflict, "%s, and another site has a history for it to read; wait for that, "+
			"or `meshvault site retire` the sites that are gone for good", StatusOf(mesh, tx))
	case b.Stage != Fetching:
		goOnAsNew(w, tx, b)
	}
	tx.Delete(table.AssumedRow.Key())
	return nil
}

func endReplay(tx kv.Tx, b *table.Rebuild) {
	b.Stage, b.Lone, b.Goals, b.GoalVectors, b.LeastOrder = Syncing, false, nil, nil, 0
	kv.Store(tx, table.RebuildRow.Key(), b)
}

// NoteReplay ends Replaying once the site has the whole catalog of another, and reports whether it did.
func NoteReplay(tx kv.Tx) bool {
	ends := anyGoal(tx, func(g table.Goal, have table.Packed) bool { return g.Whole && ledger.Holds(tx, have.All()) })
	if ends {
		endReplay(tx, table.LoadRebuild(tx))
	}
	return ends
}

// BeginFetching begins that stage once the site has every member's catalog, and reports whether it did.
func BeginFetching(mesh members.Mesh, tx kv.Tx, s *table.State) bool {
	b := table.LoadRebuild(tx)
	if b == nil || b.Stage == Fetching || !s.Synced && !lacksOnlyUnborn(mesh, tx, s.Log, b) {
		return false
	}
	kv.Store(tx, table.RebuildRow.Key(), &table.Rebuild{Stage: Fetching, RolledBack: b.RolledBack, Returned: b.Returned, Through: s.PendingSeq})
	return true
}

// lacksOnlyUnborn reports whether a new site has heard from every member that has ever started.
func lacksOnlyUnborn(mesh members.Mesh, r kv.Reader, log record.Log, b *table.Rebuild) bool {
	if !b.New || b.Stage == Replaying {
		return false
	}
	agreed := mesh.Agreement(r)
	unheard := agreed.Unaware(mesh.Site, log, nil)
	return !slices.ContainsFunc(agreed.Acks, func(a members.Ack) bool { return slices.Contains(unheard, a.Site) })
}
