package detect

import (
	"iter"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
)

// maxJobs is how many other jobs of a dataset are asked whether a new job continues them.
const maxJobs = 16

// comparison is a snapshot, and the earlier ones whose place it could take. Ordinarily that is one.
type comparison struct {
	now *record.Snapshot
	// previous has the snapshot before it on each branch, the newest first.
	previous []*earlier
	// kept are those that the verdicts on the previous ones keep.
	kept []*earlier
	// otherJobs has, for a job's first snapshot, a comparison with each of the dataset's latest jobs.
	otherJobs []*comparison
	follows   int64

	// subject is the judged snapshot, with its reopened verdict if it has one, and later are those of its job that come after it.
	subject *catalog.Entry
	later   []*catalog.Entry
	// gone are the snapshots just before it that have expired, and recalled is what only the reopened verdict can tell.
	gone     []record.ID
	recalled record.Verdict
	// basis has the digests of the previous verdicts. It is recorded if the mesh revises verdicts.
	basis   []uint64
	revises bool
	// marksSuspects says that all sites understand record.Kept.Suspect.
	marksSuspects bool
}

// earlier is a snapshot that is compared with a new one.
type earlier struct {
	catalog.Entry
	// was is what the previous verdict said of it, if that kept it.
	was record.Kept
	// backups is 1 if no other lies between the two. idle adds the days for which that number is not known.
	backups, idle int
	// skipped counts those between a previous snapshot and the new one that have expired.
	skipped int
	// late marks an import that arrived after the job's backups had begun.
	late bool
}

// finder reads one dataset in the catalog.
type finder struct {
	*comparison
	cat *catalog.Catalog
	r   kv.Reader
}

// prepare finds what a snapshot is to be compared with. It reads the catalog back to the job's previous snapshot.
func prepare(cat *catalog.Catalog, r kv.Reader, id record.ID) *comparison {
	e, known := cat.Snapshots.Lookup(r, id)
	f := finder{&comparison{now: &e.Snapshot, subject: &e, revises: MayReopen(r), marksSuspects: formats.BetweenSites(r) >= 6}, cat, r}
	if !known {
		return f.comparison
	}
	f.recall()
	f.addLater(&e)
	f.addAncestors(&e)
	if len(f.previous) == 0 && !f.now.Imported { // Its site had not heard of the others, or did not list them.
		for other := range f.before(&e) {
			if !other.Snapshot.Imported && other.Snapshot.Job() == f.now.Job() && f.add(other, f.skipped(&other)) {
				break
			}
		}
	}
	f.addImport(&e)
	if len(f.previous) == 0 && !f.now.Imported {
		f.addOtherJobs(&e)
	}
	return f.comparison
}

func exists(e *catalog.Entry) bool { return !e.ID.IsZero() && !e.Expired() && !e.Lost() }

func daysBetween(was, now *record.Snapshot) int {
	return max(0, int(now.Time.Sub(was.Time)/(24*time.Hour)))
}

// before yields the snapshots of e's dataset that come before it and still exist, the newest first. It leaves out a clone's.
func (f finder) before(e *catalog.Entry) iter.Seq[catalog.Entry] {
	return func(yield func(catalog.Entry) bool) {
		for other := range f.cat.Snapshots.Dataset(f.r, f.now.Host, f.now.Dataset) {
			if exists(&other) && other.Snapshot.Compare(&e.Snapshot) < 0 && !f.now.Alternates(&other.Snapshot) && !yield(other) {
				return
			}
		}
	}
}

func (f finder) addAncestors(e *catalog.Entry) {
	// Those in open have yet to be looked at. A previous snapshot answers for those in covered.
	open, covered := map[record.ID]bool{e.ID: true}, map[record.ID]bool{}
	for a := range f.cat.Snapshots.Dataset(f.r, f.now.Host, f.now.Dataset) {
		if len(open) == 0 || f.now.Imported {
			return
		}
		if !open[a.ID] && !covered[a.ID] {
			continue
		}
		delete(open, a.ID)
		enough := covered[a.ID] || a.ID != e.ID && exists(&a) && a.Snapshot.Job() == f.now.Job() && !f.now.Alternates(&a.Snapshot) && f.add(a, f.skipped(&a))
		for _, id := range a.Ancestors {
			if covered[id] = covered[id] || enough; covered[id] {
				delete(open, id)
			} else {
				open[id] = true
			}
		}
	}
}

// addImport adds the job's newest import from before e, unless an ancestor has been compared with it. Imports have no ancestry.
func (f finder) addImport(e *catalog.Entry) {
	passed := !f.now.Imported
	var between []catalog.Entry
	for other := range f.cat.Snapshots.Imports(f.r, catalog.DatasetName{Host: f.now.Host, Dataset: f.now.Dataset}) {
		was := &other.Snapshot
		if !passed || was.Job() != f.now.Job() || was.Time.After(f.now.Time) {
			passed = passed || other.ID == e.ID
			continue
		}
		if !exists(&other) {
			between = append(between, other)
			continue
		}
		due := was.Time.Unix() > f.follows
		if e.Verdict.Round > 0 {
			due = slices.Contains(e.Verdict.Compared, other.ID)
		}
		if due || len(f.previous) == 0 {
			skipped := f.skipped(&other)
			if shrankSlowly(f.now, between, was) {
				skipped, f.gone = max(few, len(between)), append(f.gone, between[0].ID)
			}
			f.add(other, skipped)
			f.follows = was.Time.Unix()
		}
		return
	}
}

// shrankSlowly reports whether now is far smaller than was, but by no single step of the expired imports between them, given newest first.
func shrankSlowly(now *record.Snapshot, between []catalog.Entry, was *record.Snapshot) bool {
	later := now
	for i := range between {
		if later.FarSmaller(&between[i].Snapshot) {
			return false
		}
		later = &between[i].Snapshot
	}
	return now.FarSmaller(was) && !later.FarSmaller(was)
}

func (f finder) addOtherJobs(e *catalog.Entry) {
	seen := map[record.Job]bool{}
	for other := range f.before(e) {
		if len(seen) == maxJobs {
			return
		}
		if job := other.Snapshot.Job(); !seen[job] && daysBetween(&other.Snapshot, f.now) < distantDays {
			seen[job] = true
			g := finder{&comparison{now: f.now, subject: f.subject, revises: f.revises, marksSuspects: f.marksSuspects}, f.cat, f.r}
			g.add(other, 0)
			f.otherJobs = append(f.otherJobs, g.comparison)
		}
	}
}

// add takes in a previous snapshot and those that it keeps. It reports whether that one answers for its ancestors.
func (f finder) add(e catalog.Entry, skipped int) (enough bool) {
	enough = e.Listed() && e.Verdict.Judged
	if !enough && len(f.previous) >= maxKeeps {
		return false
	}
	f.basis = append(f.basis, digest(e.ID, e.Verdict))
	e.Verdict.Keeps = append(e.Verdict.Keeps, f.keptByOldRecord(&e)...)
	p := &earlier{Entry: withOldHistory(e), backups: 1 + skipped, skipped: skipped}
	if len(f.previous) > 0 {
		p.idle, p.late = daysBetween(&e.Snapshot, &f.previous[0].Snapshot), e.Snapshot.Imported
	} else if e.Snapshot.Imported && !f.now.Imported {
		p.idle = max(0, daysBetween(&e.Snapshot, f.now)-1)
	}
	f.previous, f.follows = append(f.previous, p), max(f.follows, e.Verdict.Follows)
	for _, k := range e.Verdict.Keeps {
		good, _ := f.cat.Snapshots.Lookup(f.r, k.ID)
		if !exists(&good) && k.Flaws != 0 { // An operator has forgotten it, so the one before is now the last good one.
			good, k.Unread = f.newestBefore(&e, func(other *catalog.Entry) bool {
				return other.Verdict.Flaws&k.Flaws == 0 && !slices.ContainsFunc(other.Verdict.Keeps, func(o record.Kept) bool { return o.ID == k.ID })
			}), true
			if f.subject.Verdict.Round > 0 && !f.keptBefore(good.ID) {
				continue // It may have expired long after this backup, when the flaw had ended.
			}
		}
		if exists(&good) && !slices.ContainsFunc(f.kept, func(other *earlier) bool { return other.was == k }) {
			good = withOldHistory(good)
			f.kept = append(f.kept, &earlier{Entry: good, was: k, backups: p.backups + max(1, int(p.Verdict.Backups)-int(good.Verdict.Backups))})
		}
	}
	return enough
}

// newestBefore returns the newest snapshot of e's job that comes before e and fits, or the zero Entry.
func (f finder) newestBefore(e *catalog.Entry, fits func(*catalog.Entry) bool) catalog.Entry {
	for other := range f.before(e) {
		if other.Snapshot.Job() == e.Snapshot.Job() && fits(&other) {
			return other
		}
	}
	return catalog.Entry{}
}
