package checker

import (
	"cmp"
	"maps"
	"reflect"
	"slices"
	"time"
)

// checkIdentities demands that an ID has one record everywhere, that this fits
// the backup that made it, and that no snapshot comes from nowhere.
func (j *judge) checkIdentities() {
	for _, e := range j.byKind[Backup] {
		if !e.OK() {
			continue
		}
		s := j.snapshots[e.ID]
		j.expect(Same, s.backup == e, e, "two different backups were both confirmed as %s", e.ID)
		j.expect(Same, s.dataset() == e.dataset() && (e.Site == "" || e.Site == s.Origin), e,
			"%s was made of %s/%s at %s, but is listed as %s/%s from %s", e.ID, e.Host, e.Dataset, e.Site, s.Host, s.Dataset, s.Origin)
	}

	// A snapshot that nobody was told of needs a backup that can account for it.
	type source struct {
		dataset
		origin string
	}
	unconfirmed := map[source]int{}
	counted := map[string]bool{}
	for _, e := range j.byKind[List] {
		for _, d := range e.Described {
			s := j.snapshots[d.ID]
			j.expect(Same, reflect.DeepEqual(d, s.Snapshot), e, "%s describes %s as %+v; before, it was %+v", e.Site, d.ID, d, s.Snapshot)
			if counted[d.ID] {
				continue
			}
			counted[d.ID] = true
			ok := s.backup != nil
			if !ok {
				from := source{s.dataset(), s.Origin}
				unconfirmed[from]++
				ok = unconfirmed[from] <= j.looseEnds(s, e)
			}
			j.expect(Once, ok, e, "%s lists %s of %s/%s from %s, which no backup accounts for", e.Site, s.ID, s.Host, s.Dataset, s.Origin)
		}
	}
}

// looseEnds counts the backups begun by the end of e that may have committed s without saying so.
func (f *facts) looseEnds(s *snapshot, e *Event) int {
	n := 0
	for _, b := range f.byKind[Backup] {
		if b.Start <= e.End && f.mayHaveMade(b, s) {
			n++
		}
	}
	return n
}

// mayHaveMade reports whether a backup can be the source of a snapshot. One
// that chose its own site may have committed there, lost the reply, and
// committed again at the next. So may one whose site lost the first.
func (f *facts) mayHaveMade(b *Event, s *snapshot) bool {
	switch {
	case s.backup != nil:
		return b == s.backup
	case b.dataset() != s.dataset(), b.OverQuota:
		return false
	case f.mayHaveLost(s.Origin, s, b), f.wentBackInto(s.Origin, b, Forever):
		return b.Site == "" || b.Site == s.Origin
	case b.Site != "":
		return b.Site == s.Origin && !b.OK()
	default:
		return !b.OK() || f.snapshots[b.ID].Origin != s.Origin
	}
}

// mayHaveLost reports whether a site may have lost or freed a snapshot while a backup still waited for its reply.
func (f *facts) mayHaveLost(site string, s *snapshot, b *Event) bool {
	return len(f.faults(site, b, SiteWiped)) > 0 || f.outlastsTrash(b) && (len(s.begun(Forget, b.End)) > 0 || f.mayBeDisplaced(s, b.End))
}

// lostFlash reports whether a backup was under way at the moment at which a site lost its data folders.
func (f *facts) lostFlash(site string, b *Event) bool {
	return slices.ContainsFunc(f.faults(site, b, SiteDown), func(e *Event) bool { return e.FlashLost && b.Start <= cmp.Or(e.Struck, e.End) })
}

// wentBackInto reports whether a site was put back, by t, on disks that were copied during a backup.
// They may hold a try of its commit that was dropped the first time, and is not the second.
func (f *facts) wentBackInto(site string, b *Event, t time.Duration) bool {
	return slices.ContainsFunc(f.wipes, func(w *Event) bool {
		return w.Site == site && w.Start <= t && b.Start <= w.Since && w.Since <= b.End
	})
}

// outlastsTrash reports whether a snapshot can be expired and freed during a request.
func (f *facts) outlastsTrash(e *Event) bool { return f.Trash != nil && e.End-e.Start >= *f.Trash }

// checkContents demands that every restore that claims success gave back the tree that was backed up.
func (j *judge) checkContents() {
	type commit struct{ digest, origin string }
	digests, ids := map[string]string{}, map[commit]string{}
	for _, e := range slices.Concat(j.byKind[Restore], j.byKind[ReadArchive], j.byKind[ReadDisk]) {
		s := j.snapshots[e.ID]
		if !e.OK() || s == nil {
			continue
		}
		b := j.byDigest[e.Digest]
		first, seen := digests[e.ID]
		j.expect(Same, b != nil && j.mayHaveMade(b, s) && (!seen || first == e.Digest), e,
			"%s restores %s to a tree (%s) that is not the one backed up", cmp.Or(e.Site, "the archive"), e.ID, e.Digest)
		if seen || b == nil {
			continue
		}
		digests[e.ID] = e.Digest
		key := commit{e.Digest, s.Origin}
		twin, twice := ids[key]
		j.expect(Once, !twice || j.wentBackInto(s.Origin, b, e.End) || j.mayHaveLost(s.Origin, s, b) || j.mayHaveLost(s.Origin, j.snapshots[twin], b), e,
			"backup %d made both %s and %s at %s", b.Seq, twin, e.ID, s.Origin)
		ids[key] = e.ID
	}
}

// checkAncestry demands that a snapshot descends from all that its site listed
// of the dataset when the backup began, and from nothing that it can't have known.
func (j *judge) checkAncestry() {
	for _, s := range j.byHost[""] {
		b := s.backup
		if b == nil || !s.described || s.Imported {
			continue
		}
		for _, id := range s.Parents {
			if p := j.snapshots[id]; p != nil {
				j.expect(Siblings, j.mayPrecede(p, s), b, "%s names %s as its parent, which %s can't have listed for that dataset", s.ID, id, s.Origin)
			}
		}
		ancestors, complete := j.ancestors(s)
		if !complete || !j.addLostParents(ancestors, s) {
			continue
		}
		for _, o := range j.byHost[s.Host] {
			if _, owed := j.owes(s.Origin, o, b); owed && o.Dataset == s.Dataset && !o.Imported {
				j.expect(Siblings, ancestors[o], b, "%s does not descend from all that %s listed of its dataset", s.ID, s.Origin)
			}
		}
	}
}

// addLostParents adds the ancestors of those snapshots that s's backup may have named as parents,
// and that its site had lost by the commit, which leaves them out. It reports whether all are known.
func (f *facts) addLostParents(ancestors map[*snapshot]bool, s *snapshot) bool {
	b := s.backup
	if len(f.faults(s.Origin, b, SiteWiped)) > 0 {
		return false
	}
	lostFlash := f.lostFlash(s.Origin, b)
	for _, o := range f.byHost[s.Host] {
		if o == s || o.Dataset != s.Dataset || !lostFlash && !f.mayHaveLost(s.Origin, o, b) || !f.mayPrecede(o, s) || f.fateAt(o, s.Origin, b.Start, b.Start) == expired {
			continue
		}
		more, complete := f.ancestors(o)
		maps.Copy(ancestors, more)
		if !complete {
			return false
		}
	}
	return true
}

func (f *facts) mayPrecede(parent, child *snapshot) bool {
	if parent.dataset() != child.dataset() {
		return false
	}
	if parent.backup == nil {
		return true
	}
	cutOff := slices.ContainsFunc(f.faults(child.Origin, child.backup, Isolated), func(cut *Event) bool {
		return parent.described && parent.Origin != child.Origin && cut.during(parent.backup.Start, child.backup.End)
	})
	return parent.backup.Start < child.backup.End && !cutOff
}

// ancestors returns the known ancestors of s, and whether those are all.
func (f *facts) ancestors(s *snapshot) (found map[*snapshot]bool, complete bool) {
	found, complete = map[*snapshot]bool{}, true
	for todo := []*snapshot{s}; len(todo) > 0; todo = todo[1:] {
		complete = complete && todo[0].described
		for _, id := range todo[0].Parents {
			if p := f.snapshots[id]; p == nil {
				complete = false
			} else if !found[p] {
				found[p] = true
				todo = append(todo, p)
			}
		}
	}
	return found, complete
}

// checkLatest demands that "latest" is a snapshot of the dataset, and no ancestor of one that the site lists.
func (j *judge) checkLatest() {
	for _, e := range j.byKind[Latest] {
		if !e.OK() {
			continue
		}
		b := j.byDigest[e.Digest]
		ours := b != nil && b.dataset() == e.dataset()
		j.expect(Same, ours, e, "%s restores the latest of %s/%s to a tree (%s) that was never backed up there", e.Site, e.Host, e.Dataset, e.Digest)
		if !ours || !b.OK() || b.Site == "" {
			continue // The tree may belong to a snapshot whose ID is not known.
		}
		// An imagined snapshot with the parents of all that the site lists.
		older, taken := &snapshot{}, j.snapshots[b.ID]
		for _, s := range j.byHost[e.Host] {
			if _, owed := j.owes(e.Site, s, e); owed && s.Dataset == e.Dataset {
				older.Parents = append(older.Parents, s.Parents...)
				if taken != nil && taken.Imported && s.described {
					j.expect(Newest, s.Imported && s.Time <= taken.Time, e, "%s takes the import %s for the latest, but lists %s", e.Site, b.ID, s.ID)
				}
			}
		}
		superseded, _ := j.ancestors(older)
		j.expect(Newest, !superseded[taken], e, "%s takes %s for the latest, but lists a descendant of it", e.Site, b.ID)
	}
}
