package front

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// past is what a new snapshot is compared with: those of its job whose place it may one day take.
// A policy lets a snapshot give way only to a descendant, so a good one answers for all its ancestors,
// and one that a site had not heard of is left to the first backup that builds on it.
type past struct {
	// recent are its unexpired ancestors back to the good ones, the newest first.
	recent []*catalog.Entry
	// good are the nearest good ones on each line of descent. Without them, the second night of an empty folder would look normal.
	good []*catalog.Entry
	// stranger, if it has no ancestors, is the newest unflagged snapshot that the site has heard of.
	stranger *catalog.Entry
	// late is an import with which the good ones were not compared, and follows the Follows of s apart from that.
	late    *catalog.Entry
	follows int64
	// others, while its own job has no unflagged snapshot, are the newest unflagged ones of other jobs.
	others []*catalog.Entry
	// intact are the newest sound snapshots from before any file began to turn to noise.
	intact []*catalog.Entry
	// steady are those from before the job began to replace unusually much that does not compress.
	steady []*catalog.Entry
	// awaited have files that went missing during a doubt, or came during one and were ruined.
	awaited spares
	// returned have files that could not be read for a while, and came back ruined.
	returned spares
	// fuller may have files that it could not read. So may unasked, a line of snapshots whose version could spare none.
	fuller  spares
	unasked []*catalog.Entry
	// earlier is a parent of the newest of the recent, even one in the trash, or nil.
	earlier *catalog.Entry
	// apart means that recent are no ancestors, so that any number of backups may lie between.
	apart bool
}

func (f *front) past(r kv.Reader, s *record.Snapshot) (p past) {
	// Each ancestor in open has yet to be looked at. A good snapshot answers for those in covered.
	open, covered := map[record.ID]bool{}, map[record.ID]bool{}
	for _, id := range s.Parents {
		open[id] = true
	}
	for e := range f.Catalog.Dataset(r, s.Host, s.Dataset) {
		if len(open) == 0 {
			break
		}
		if !open[e.ID] && !covered[e.ID] {
			continue
		}
		delete(open, e.ID)
		answered := covered[e.ID] || p.add(s, &e)
		for _, id := range e.Ancestors {
			if covered[id] = covered[id] || answered; covered[id] {
				delete(open, id)
			} else {
				open[id] = true
			}
		}
	}
	if len(p.good) == 0 {
		if f.addImports(r, s, &p); len(p.good) > 0 {
			p.follows = p.good[0].Snapshot.Time.Unix()
		}
	} else {
		f.findLateImport(r, s, &p)
	}
	if len(p.recent) > 0 {
		p.earlier = f.parentOf(r, &p.recent[0].Snapshot)
	}
	p.intact = f.before(r, s, &p, isSpoiling)
	p.steady = f.before(r, s, &p, isUnusual)
	f.inheritSpares(r, s, &p)
	f.findFuller(r, s, &p)
	if len(p.recent) == 0 && !s.Imported {
		p.stranger = f.newestOfJob(r, s, func(e *catalog.Entry) bool { return !e.Snapshot.Suspect() })
	}
	if !s.Imported && p.stranger == nil && p.newest(func(was *record.Snapshot) bool { return !was.Suspect() }) == nil {
		p.others = f.otherJobs(r, s)
	}
	return p
}

func isSpoiling(s *record.Snapshot) bool { return s.Spoiling > 0 }
func isUnusual(s *record.Snapshot) bool  { return s.Renewal.Unusual > 0 }
func isSound(s *record.Snapshot) bool    { return !s.Rewritten && !s.Unsettled() }

// mayPrecede reports whether e is neither lost, nor later than an import s.
func mayPrecede(e *catalog.Entry, s *record.Snapshot) bool {
	return !e.Lost() && !(s.Imported && e.Snapshot.Compare(s) > 0)
}

// before returns the newest sound snapshot from before some doubt began. If that is shrunken,
// it can't answer for those before it that are far larger or not shrunken, which follow.
// It looks beyond the recent snapshots only if they are in that doubt.
func (f *front) before(r kv.Reader, s *record.Snapshot, p *past, doubted func(*record.Snapshot) bool) (found []*catalog.Entry) {
	add := func(e *catalog.Entry) (enough bool) {
		was := &e.Snapshot
		if !isSound(was) || doubted(was) {
			return false
		}
		if len(found) == 0 || !was.Shrunken || found[len(found)-1].Snapshot.FarSmaller(was) {
			found = append(found, e)
		}
		return !was.Shrunken
	}
	if p.newest(func(was *record.Snapshot) bool { return isSound(was) && doubted(was) }) == nil {
		for _, e := range p.recent {
			if add(e) {
				break
			}
		}
		return found
	}
	f.newestOfJob(r, s, func(e *catalog.Entry) bool { return mayPrecede(e, s) && add(e) })
	return found
}

// parentOf returns a snapshot of its job on which s builds and that the site can read, or nil.
func (f *front) parentOf(r kv.Reader, s *record.Snapshot) *catalog.Entry {
	for _, id := range s.Parents {
		if e, _ := f.Catalog.Lookup(r, id); e.Listed && !e.Released && e.Snapshot.Job() == s.Job() {
			return &e
		}
	}
	return nil
}

// addImports adds imported history, which comes before whatever is dated after it.
func (f *front) addImports(r kv.Reader, s *record.Snapshot, p *past) {
	for e := range f.Catalog.Imports(r, catalog.DatasetName{Host: s.Host, Dataset: s.Dataset}) {
		if !e.Snapshot.Time.After(s.Time) && p.add(s, &e) {
			break
		}
	}
}

// findLateImport looks for a good import before s that no good ancestor answers for.
func (f *front) findLateImport(r kv.Reader, s *record.Snapshot, p *past) {
	var history past
	f.addImports(r, s, &history)
	for _, e := range p.good {
		p.follows = max(p.follows, e.Snapshot.Follows)
		// Before version 3, only the order of arrival tells.
		if len(history.good) > 0 && e.Snapshot.MadeBy == (record.Job{}) && e.Arrived > history.good[0].Arrived {
			p.follows = max(p.follows, history.good[0].Snapshot.Time.Unix())
		}
	}
	if len(history.good) > 0 && history.good[0].Snapshot.Time.Unix() > p.follows {
		p.late = history.good[0]
	}
}

// add takes in an ancestor of s, and reports whether comparing s with it makes older ones needless.
func (p *past) add(s *record.Snapshot, e *catalog.Entry) bool {
	was := &e.Snapshot
	if e.Expired || e.Lost() || was.Job() != s.Job() {
		return false
	}
	p.recent = append(p.recent, e)
	if was.Suspect() || was.Unsettled() {
		return false
	}
	// A partial one can't answer for the complete ones before it.
	enough := was.Omitted == 0 || s.Omitted > 0
	if enough || len(p.good) == 0 {
		p.good = append(p.good, e)
	}
	return enough && e.Listed
}

// shrunken returns the last shrunken snapshot that is about as large as s, or failing that smaller, and the
// good ones among those that s could displace. One that is far smaller than an earlier one can't answer for it.
func (p *past) shrunken(s *record.Snapshot) (last *catalog.Entry, good []*catalog.Entry) {
	for _, e := range p.recent {
		was := &e.Snapshot
		if !was.Shrunken || s.FarSmaller(was) {
			continue
		}
		if last == nil || last.Snapshot.FarSmaller(s) && !was.FarSmaller(s) {
			last = e
		}
		if !was.Rewritten && !was.Unsettled() && (len(good) == 0 || good[len(good)-1].Snapshot.FarSmaller(was)) {
			good = append(good, e)
		}
	}
	return last, good
}

// newest returns the newest of the recent snapshots that fits, or nil.
func (p *past) newest(fits func(*record.Snapshot) bool) *catalog.Entry {
	if i := slices.IndexFunc(p.recent, func(e *catalog.Entry) bool { return fits(&e.Snapshot) }); i >= 0 {
		return p.recent[i]
	}
	return nil
}

// newestOfJob returns the newest unexpired snapshot of the job of s that fits, or nil.
func (f *front) newestOfJob(r kv.Reader, s *record.Snapshot, fits func(*catalog.Entry) bool) *catalog.Entry {
	for e := range f.Catalog.Dataset(r, s.Host, s.Dataset) {
		if !e.Expired && e.Snapshot.Job() == s.Job() && fits(&e) {
			return &e
		}
	}
	return nil
}

// sameJob returns the snapshot that a backup of this job should build on. Two jobs may
// share a dataset, and the dataset's newest is then the other's as often as not.
func (f *front) sameJob(r kv.Reader, s *record.Snapshot, preferred record.ID) record.ID {
	if e, _ := f.Catalog.Lookup(r, preferred); e.Visible() && e.Snapshot.Host == s.Host && e.Snapshot.Dataset == s.Dataset {
		return preferred
	}
	if e := f.newestOfJob(r, s, (*catalog.Entry).Visible); e != nil {
		return e.ID
	}
	return record.ID{}
}
