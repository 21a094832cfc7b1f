package catalog_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/events"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/settings"
)

// oracle knows what every site was asked and has confirmed, and judges what they do.
type oracle struct {
	// reclaiming says that the successors have been forgotten too.
	reclaiming bool
	parents    map[record.ID][]record.ID
	// expired and unheld have the snapshots of which any site ever confirmed that.
	expired, unheld map[record.ID]bool
	// damaged has the snapshots that any site has ever unlisted.
	damaged map[record.ID]bool
	needs   []*need
	// released holds what each site has ever released, even if it has forgotten.
	released map[siteAndID]bool
	// forgot holds the pairs whose first was rolled back to before the second was a member.
	forgot map[[2]string]bool
	// stray holds the sites that were last added by a site which knew that every site was retired.
	stray map[string]bool
	// retirements holds, by site, the records that retire it.
	retirements map[string][]record.Dot
}

type siteAndID struct {
	site *site
	id   record.ID
}

// need is a confirmed record that relies on a snapshot's chunks: an undelete, a
// hold, or a commit that has it as its base. No site may free that snapshot
// without knowing of the record.
type need struct {
	what     string
	snapshot record.ID
	at       record.Dot
	author   *site
	// unbound are the sites that the author did not count as members. It did not wait
	// to hear what they remember, so it promises nothing about their copies.
	unbound map[string]bool
	// witnesses keep the promise alive. At first that is the author. If the author
	// is rolled back past the record, or retired, it is the members that hold
	// the record then. When they are all gone in the same way, so is the promise.
	witnesses map[*site]bool
}

func newOracle() oracle {
	return oracle{
		parents: map[record.ID][]record.ID{}, expired: map[record.ID]bool{}, unheld: map[record.ID]bool{},
		released: map[siteAndID]bool{}, forgot: map[[2]string]bool{}, stray: map[string]bool{},
		retirements: map[string][]record.Dot{}, damaged: map[record.ID]bool{},
	}
}

// lastRecord returns the position of the last record that a site has written.
func lastRecord(s *site) record.Dot {
	log := ledger.Now(s.disk).Log
	return record.Dot{Log: log, Seq: ledger.Vector(s.disk)[log]}
}

// inGoodStanding reports whether a site is a member, and not just by its own belief.
func (w *world) inGoodStanding(s *site) bool {
	have := ledger.Vector(s.disk)
	unheard := func(at record.Dot) bool { return !have.Has(at) }
	return s.counts(s.Site) && !w.stray[s.Site] && !slices.ContainsFunc(w.retirements[s.Site], unheard)
}

// counts reports whether a site believes that another is a member.
func (s *site) counts(name string) bool {
	return slices.ContainsFunc(s.Mesh.Sites(s.disk), func(m members.Member) bool { return m.Name == name && !m.Retired })
}

// freedKey marks, on a site's own disk, that it has freed a snapshot.
func freedKey(id record.ID) []byte { return append([]byte("z"), id[:]...) }

// promise notes a record that a site has just confirmed.
func (w *world) promise(s *site, what string, id record.ID, at record.Dot) {
	if !w.inGoodStanding(s) {
		return
	}
	unbound := map[string]bool{}
	for _, other := range w.sites {
		unbound[other.Site] = !s.counts(other.Site)
	}
	for _, other := range w.sites {
		_, freed := other.disk.Get(freedKey(id))
		if _, back := other.Snapshots.Lookup(other.disk, id); freed && !back && !unbound[other.Site] && !w.fenced(s, other) && !w.orphaned(id) {
			w.violate("%s confirmed a %s of %s, which %s has freed", s.Site, what, id.Short(), other.Site)
		}
	}
	if !w.orphaned(id) {
		w.needs = append(w.needs, &need{what: what, snapshot: id, at: at, author: s, unbound: unbound, witnesses: map[*site]bool{s: true}})
	}
}

// orphaned reports whether a snapshot may have been brought back by a record
// that binds no one, after some site had rightly freed it.
func (w *world) orphaned(id record.ID) bool {
	return slices.ContainsFunc(w.needs, func(n *need) bool { return n.snapshot == id && len(n.witnesses) == 0 })
}

// fenced reports whether every member that a site and a newcomer have in
// common has been rolled back to before the newcomer joined. No protocol can
// make them wait for it then.
func (w *world) fenced(newcomer, by *site) bool {
	common := slices.DeleteFunc(by.Mesh.Members(by.disk), func(m members.Member) bool { return !newcomer.counts(m.Name) })
	return len(common) > 0 && !slices.ContainsFunc(common, func(m members.Member) bool { return !w.forgot[[2]string{m.Name, newcomer.Site}] })
}

// forgets notes that from now on a site answers only for the records in still,
// and that successor will ask its members for the rest.
func (w *world) forgets(s *site, still record.Vector, successor *site) {
	for _, n := range w.needs {
		if !n.witnesses[s] || still.Has(n.at) {
			continue
		}
		delete(n.witnesses, s)
		if s == n.author {
			for _, other := range w.sites {
				if other != s && ledger.Vector(other.disk).Has(n.at) && w.inGoodStanding(other) && successor.counts(other.Site) {
					n.witnesses[other] = true
				}
			}
		}
	}
}

func (w *world) judgeFree(s *site, id record.ID) {
	s.disk.Set(freedKey(id), nil)
	if !w.expired[id] {
		w.violate("%s freed %s, which no one expired", s.Site, id.Short())
	}
	if s.backup != nil && s.backup.base == id && s.backup.binding {
		w.violate("%s freed %s under a backup that builds on it", s.Site, id.Short())
	}
	have := ledger.Vector(s.disk)
	for _, n := range w.needs {
		switch {
		case n.snapshot != id, len(n.witnesses) == 0, n.unbound[s.Site], have.Has(n.at):
		case w.fenced(n.author, s):
			clear(n.witnesses) // This site's checkpoint will tell the others.
		default:
			w.violate("%s freed %s without knowing of the %s that %s confirmed", s.Site, id.Short(), n.what, n.author.Site)
		}
	}
}

// judgeRebuilt demands that a site which has just ceased to rebuild lists every
// snapshot that a member has listed ever since before the rebuild began.
func (w *world) judgeRebuilt(s *site) {
	w.reached["rebuilt"]++
	if s.fetchingSince != nil && *s.fetchingSince != catalog.PlacementEpoch(s.disk) {
		return // What it has come to keep meanwhile is like a new backup.
	}
	for _, other := range w.sites {
		if !s.counts(other.Site) {
			continue
		}
		for id, stamp := range s.owed[other] {
			here, known := s.Snapshots.Lookup(s.disk, id)
			there, _ := other.Snapshots.Lookup(other.disk, id)
			if !s.Snapshots.Keeps(s.disk, there.Snapshot.Host) {
				continue
			}
			if unchanged := catalog.Claim(other.disk, other.Site, id) == stamp; unchanged && there.Listed() && !w.expired[id] && !here.Listed() && !w.damaged[id] {
				w.violate("%s calls itself rebuilt without %s (known: %v), which %s has", s.Site, id.Short(), known, other.Site)
			}
		}
	}
}

// judgeRelease demands that a site which lets go of its copy of a snapshot that
// a policy expired can still restore a descendant, or is no keeper and has heard that every keeper can.
func (w *world) judgeRelease(s *site, id record.ID) {
	if w.reclaiming {
		return
	}
	keepers := members.RecordedPlacement(s.disk).Keepers(policyHost)
	for e := range s.Snapshots.Dataset(s.disk, policyHost, "") {
		placed := e.State == catalog.StateElsewhere && len(keepers) > 0 && !slices.ContainsFunc(keepers, func(site string) bool { return !slices.Contains(e.Sites, site) })
		if (e.Visible() || placed) && w.descends(e.ID, id, map[record.ID]bool{}) {
			return
		}
	}
	w.violate("%s released %s, and lists nothing in its place", s.Site, id.Short())
}

func (w *world) descends(id, ancestor record.ID, seen map[record.ID]bool) bool {
	if seen[id] {
		return false
	}
	seen[id] = true
	return slices.ContainsFunc(w.parents[id], func(p record.ID) bool { return p == ancestor || w.descends(p, ancestor, seen) })
}

// owed returns the snapshots that some site lists, and that nobody has expired
// or else that it holds and nobody has let go. Unlike a need, this knows of no
// excuse: it is owed whoever has been retired or rolled back.
func (w *world) owed() (ids []record.ID) {
	for _, s := range w.sites {
		for e := range s.Snapshots.Roots(s.disk) {
			if held := e.Held && !w.unheld[e.ID]; e.Listed() && (held || !w.expired[e.ID]) {
				ids = append(ids, e.ID)
				if w.expired[e.ID] {
					w.reached["held against an expiry"]++
				}
			}
		}
	}
	return ids
}

// judgeKept demands, of a mesh at rest, that every keeper offers the snapshots, and some site if there is no keeper.
func (w *world) judgeKept(ids []record.ID) {
	for _, s := range w.sites {
		for _, id := range ids {
			if e, known := s.Snapshots.Lookup(s.disk, id); !e.Visible() && (!known || e.Expired() || e.Lost() || s.Snapshots.Keeps(s.disk, e.Snapshot.Host)) {
				w.violate("%s does not offer %s, which a site had whole and wanted kept", s.Site, id.Short())
			}
		}
	}
}

// judgeAgreement demands, of a mesh at rest, that all sites show the same and true things.
func (w *world) judgeAgreement() {
	first := w.shown(w.sites[0])
	for _, s := range w.sites {
		if err := s.Audit(s.disk); err != nil {
			w.violate("at %s: %v", s.Site, err)
		}
		if progress := rebuild.StatusOf(s.Mesh, s.disk); progress.Stage != rebuild.Whole {
			w.violate("at rest, %s", progress)
		}
		if shown := w.shown(s); shown != first {
			w.violate("%s shows\n%sbut %s shows\n%s", w.sites[0].Site, first, s.Site, shown)
		}
		for e := range s.Snapshots.Roots(s.disk) {
			if e.Visible() && e.Verdict.Pending() {
				w.violate("%s never offers %s to be judged", s.Site, e.ID.Short())
			}
			for _, other := range w.sites {
				if there, _ := other.Snapshots.Lookup(other.disk, e.ID); !e.Expired() && there.Listed() != slices.Contains(e.Holders, other.Site) {
					w.violate("%s believes that %v list %s, but at %s Listed is %v", s.Site, e.Holders, e.ID.Short(), other.Site, there.Listed())
				}
			}
		}
		for t := range s.Trash.All(s.disk, s.trash) {
			if t.Snapshot.Host != policyHost {
				w.violate("%s never frees %s: it waits for %v (%s)", s.Site, t.ID.Short(), t.WaitingFor, t.Obstacle)
			}
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(w.parents), record.ID.Compare) {
		if e, known := w.sites[0].Snapshots.Lookup(w.sites[0].disk, id); known && e.Expired() && !w.expired[id] {
			w.violate("%s is in the trash, and no one expired it", id.Short())
		}
	}
}

// judgeReclaim forgets every snapshot that has not expired, and demands that the trash then empties.
func (w *world) judgeReclaim() {
	first := w.sites[0]
	for _, e := range slices.Collect(first.Snapshots.Roots(first.disk)) {
		if !e.Expired() {
			w.apply(first, func(tx kv.Tx) { _ = first.Lives.Unhold(tx, e.ID) }) // If that fails, the snapshot stays and is noticed.
			w.unheld[e.ID] = true
			w.forget(first, e.ID)
		}
	}
	w.reclaiming = true
	w.heal()
	for _, s := range w.sites {
		for e := range s.Snapshots.Roots(s.disk) {
			w.violate("%s never frees %s, though everything is forgotten", s.Site, e.ID.Short())
		}
	}
}

// shown describes what a site shows that must be the same everywhere.
func (w *world) shown(s *site) string {
	var b strings.Builder
	for e := range s.Snapshots.Roots(s.disk) {
		if !e.Expired() {
			fmt.Fprintln(&b, e.ID.Short(), "held", e.Held, "at", e.Holders, e.Verdict)
		}
	}
	for _, m := range s.Mesh.Sites(s.disk) {
		fmt.Fprintln(&b, m.Name, "retired", m.Retired, m.Unacknowledged)
	}
	for setting := range settings.All(s.disk, "topic") {
		fmt.Fprintln(&b, setting)
	}
	for event := range events.All(s.disk, "topic", nil) {
		fmt.Fprintln(&b, event.Site, string(event.Data))
	}
	return b.String()
}
