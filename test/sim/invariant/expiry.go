package invariant

import (
	"slices"
	"strings"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/test/lab/checker"
)

// expiry is what the sites have said about the lives of snapshots.
type expiry struct {
	revivals map[record.ID][]*revival
	lives    map[record.Dot]life
	locks    map[record.ID][]lock
	// manual holds the datasets in which an operator has forgotten a snapshot.
	manual map[catalog.DatasetName]bool
	// changes holds, for each site, the records that retire or add it.
	changes map[string][]record.Dot
	// joins holds those that add it.
	joins map[string][]record.Dot
	// releases holds, for each snapshot, what each site had heard when it released that.
	releases map[record.ID][]record.Vector
	// forgetful means that a site may have been rolled back past one of those. The promise then has exceptions.
	forgetful bool
	// floorSwitched means that the floor may be off.
	floorSwitched bool
}

func newExpiry() expiry {
	return expiry{
		revivals: map[record.ID][]*revival{}, lives: map[record.Dot]life{}, locks: map[record.ID][]lock{},
		manual: map[catalog.DatasetName]bool{}, changes: map[string][]record.Dot{},
		joins: map[string][]record.Dot{}, releases: map[record.ID][]record.Vector{},
	}
}

// revival is an undelete or a hold that a site has confirmed.
type revival struct {
	at     record.Dot
	author *site
	// era is the author's, and members those that it counted.
	era     *era
	members map[string]bool
	// changes is how often the author had been retired or added by then.
	changes int
	// witnesses are the sites that heard of it before the author was rolled back, or they knew it to be retired.
	witnesses map[*site]witness
	// binding is false if it may rest on a request that was lost with its site.
	binding bool
}

// witness is a site as it was when it vouched for a revival.
type witness struct {
	era     *era
	changes int
}

// life is the reason for which a commit, an undelete or a hold keeps a snapshot.
type life struct {
	id      record.ID
	dataset catalog.DatasetName
}

func datasetOf(s *record.Snapshot) catalog.DatasetName {
	return catalog.DatasetName{Host: s.Host, Dataset: s.Dataset}
}

// judgeExpiry judges a change to a site's catalog, in which it has written some records.
func (w *Watcher) judgeExpiry(s *site, before *state, written []*record.Record) {
	for _, r := range written {
		w.noteRecord(s, r)
		if set := r.Body.Setting; set != nil && set.Topic == catalog.FullTopic {
			if w.saidFull = slices.DeleteFunc(w.saidFull, func(site string) bool { return site == r.Site }); len(set.Value) > 0 {
				w.saidFull = append(w.saidFull, r.Site)
			}
		}
		for _, born := range r.Body.Release {
			w.judgeRelease(s, before.snapshots[w.lives[born].id])
		}
		for _, e := range r.Body.Expire {
			if !e.Successor.IsZero() && len(r.Body.Knew) > 0 {
				w.judgeFloor(s, before.snapshots[w.lives[e.Life].id])
			}
		}
	}
	w.judgeLocks(s, before, written)
	for id := range s.snapshots {
		delete(s.freed, id)
	}
	for id, old := range before.snapshots {
		e := s.snapshots[id]
		if !old.Released && (e == nil || e.Released) {
			s.released[id] = true
		}
		if e == nil {
			s.freed[id] = true
			w.judgeFree(s, id)
		}
	}
	for _, revivals := range w.revivals {
		for _, r := range revivals {
			if s.vector.Has(r.at) && r.author.era == r.era && !w.knowsOfChange(s, r.author, r.changes) && w.inGoodStanding(s) {
				r.witnesses[s] = witness{s.era, len(w.changes[s.name()])}
			}
		}
	}
}

func (w *Watcher) noteRecord(s *site, r *record.Record) {
	encoded := r.Body.Commit
	if r.Body.Revive != nil {
		encoded = r.Body.Revive.Snapshot
	}
	if snapshot, err := record.DecodeSnapshot(encoded); err == nil {
		w.lives[r.At] = life{snapshot.ID(), datasetOf(&snapshot)}
		w.noteLock(r, &snapshot)
		if r.Body.Revive != nil {
			w.judgeRevival(s, snapshot.ID(), r.At)
		}
	}
	for _, e := range r.Body.Expire {
		if e.Successor.IsZero() {
			w.manual[w.lives[e.Life].dataset] = true
		}
	}
	for _, born := range r.Body.Release {
		id := w.lives[born].id
		w.releases[id] = append(w.releases[id], s.vector)
	}
	if r.Body.Setting != nil && strings.HasPrefix(r.Body.Setting.Key, "policy-floor") {
		w.floorSwitched = true
	}
	changed := r.Body.Retire
	if r.Body.Join != nil {
		changed = []string{r.Body.Join.Site.Name}
		w.joins[changed[0]] = append(w.joins[changed[0]], r.At)
	}
	for _, name := range changed {
		w.changes[name] = append(w.changes[name], r.At)
	}
}

// inGoodStanding reports whether a site is a member, and not just by its own belief.
func (w *Watcher) inGoodStanding(s *site) bool {
	return s.members[s.name()] && !slices.ContainsFunc(w.changes[s.name()], func(at record.Dot) bool { return !s.vector.Has(at) })
}

// knowsOfChange reports whether a site has heard that another was retired or added, after the first so many times.
func (w *Watcher) knowsOfChange(s, of *site, after int) bool {
	return slices.ContainsFunc(w.changes[of.name()][after:], s.vector.Has)
}

// judgeRevival demands that no member has freed a snapshot that a site undeletes or holds.
func (w *Watcher) judgeRevival(s *site, id record.ID, at record.Dot) {
	r := &revival{at: at, author: s, era: s.era, members: s.members, changes: len(w.changes[s.name()]), witnesses: map[*site]witness{}}
	// A site that has forgotten its release can't bind the others. It must have the snapshot for them to fetch.
	// So must one that takes back a release because a later snapshot is lost, and one that joined after a release.
	e := s.snapshots[id]
	supplies := e != nil && e.Listed() && (!s.synced && s.forgotten[id] || (s.released[id] || w.boundElsewhere(s, id)) && s.hasLostLater(e) || !s.released[id] && w.joinedAfterRelease(s, id))
	r.binding = !supplies && w.inGoodStanding(s) && !w.forgetful && !slices.ContainsFunc(w.revivals[id], func(earlier *revival) bool {
		return !earlier.binding || earlier.author.era != earlier.era || len(w.changes[earlier.author.name()]) > 0
	})
	w.revivals[id] = append(w.revivals[id], r)
	for _, other := range w.sites {
		if r.binding && other.freed[id] && s.members[other.name()] && other != s {
			w.Violate(checker.Kept, "%s confirmed an undelete or a hold of snapshot %.16s, which %s has freed", s.name(), id, other.name())
		}
	}
}

// joinedAfterRelease reports whether some site released a snapshot before it had heard that s was added, or taken back.
func (w *Watcher) joinedAfterRelease(s *site, id record.ID) bool {
	return slices.ContainsFunc(w.joins[s.name()], func(join record.Dot) bool {
		return slices.ContainsFunc(w.releases[id], func(heard record.Vector) bool { return !heard.Has(join) })
	})
}

// hasLostLater reports whether no site has some snapshot that comes after e in its job.
func (s *site) hasLostLater(e *catalog.Entry) bool {
	for _, later := range s.snapshots {
		if later.Lost() && datasetOf(&later.Snapshot) == datasetOf(&e.Snapshot) && later.Snapshot.Job() == e.Snapshot.Job() && later.Snapshot.Compare(&e.Snapshot) > 0 {
			return true
		}
	}
	return false
}

// boundElsewhere reports whether a site may be bound by a release that it has not decided on in this era.
func (w *Watcher) boundElsewhere(s *site, id record.ID) bool {
	return s.forgotten[id] || len(w.changes[s.name()]) > 0
}

// judgeRelease demands that a site lets go of what a policy has expired only while it offers something later, or is no keeper and the keepers do.
// For a full site it is enough that another does, if it still has some other snapshot of the dataset.
func (w *Watcher) judgeRelease(s *site, e *catalog.Entry) {
	if e != nil && e.Listed() && e.Snapshot.Kind == record.KindSeal {
		w.judgeSealRelease(s, e)
		return
	}
	if e == nil || !e.Listed() || !e.Expired() || w.manual[datasetOf(&e.Snapshot)] {
		return
	}
	var elsewhere, hasOther bool
	for _, other := range s.snapshots {
		if datasetOf(&other.Snapshot) != datasetOf(&e.Snapshot) {
			continue
		}
		later := other.Snapshot.Compare(&e.Snapshot) > 0
		elsewhere, hasOther = elsewhere || later && !other.Expired() && !other.Lost(), hasOther || other.ID != e.ID && other.Listed() && !other.Released
		if later && (other.Visible() || w.placed(s, other)) || elsewhere && hasOther && slices.Contains(w.saidFull, s.name()) {
			return
		}
	}
	w.Violate(checker.Kept, "%s has released snapshot %.16s, and has no later one of %s in its place", s.name(), e.ID, e.Snapshot.Host)
}

// judgeFloor demands that a policy expires a snapshot only while an ancestor of it stays. No run lasts long enough for the floor to let the last go.
func (w *Watcher) judgeFloor(s *site, e *catalog.Entry) {
	if e == nil || w.floorSwitched {
		return
	}
	seen := map[record.ID]bool{}
	for todo := e.Ancestry(); len(todo) > 0; todo = todo[1:] {
		if a := s.snapshots[todo[0]]; a != nil && !seen[a.ID] {
			if a.Visible() || w.placed(s, a) {
				return
			}
			seen[a.ID], todo = true, append(todo, a.Ancestry()...)
		}
	}
	w.Violate(checker.Kept, "%s has expired snapshot %.16s below the floor: it keeps no earlier one of %s", s.name(), e.ID, e.Snapshot.Host)
}

// judgeFree demands that a site frees no snapshot that is pinned, or of whose revival it has not heard.
func (w *Watcher) judgeFree(s *site, id record.ID) {
	for _, p := range s.pins {
		if p.Snapshot == id && s.guards[p.Key] == id && !w.boundElsewhere(s, id) {
			w.Violate(checker.Kept, "%s has freed snapshot %.16s, which a backup, restore or transfer has pinned", s.name(), id)
		}
	}
	for _, r := range w.revivals[id] {
		if !r.binding || w.forgetful || s.vector.Has(r.at) || !r.members[s.name()] || !w.inGoodStanding(s) {
			continue
		}
		for other, was := range r.witnesses {
			if other.era == was.era && s.members[other.name()] && !w.knowsOfChange(s, other, was.changes) {
				w.Violate(checker.Kept, "%s has freed snapshot %.16s, of whose undelete or hold at %s only %s has heard", s.name(), id, r.author.name(), other.name())
			}
		}
	}
}
