package detect

import (
	"hash/fnv"
	"slices"
	"sort"
	"strconv"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// A verdict rests on the snapshots before it, and on their verdicts. If one of those arrives late or changes, the verdict
// is reopened and reached again. So a history ends with the same flaws and last good snapshots in any order of arrival.
//
// The record of a verdict reopens those that its site knows to follow it. Review finds the ones that were made apart.

// digest stands for all that the next verdict takes over from a snapshot's. Verdicts store it, so it must not change.
func digest(id record.ID, v record.Verdict) uint64 {
	b := slices.Concat(id[:], []byte{byte(v.Flaws), byte(min(v.Backups, remembered))})
	for _, renewed := range v.Renewed {
		b = append(append(b, byte(len(renewed))), renewed...)
	}
	for _, k := range v.Keeps {
		b = strconv.AppendBool(append(append(b, k.ID[:]...), byte(k.Flaws), k.Excused), k.Unread)
	}
	h := fnv.New64a()
	_, _ = h.Write(b)
	return h.Sum64()
}

// revisable is false for a record of versions 1 to 3, whose verdict is part of it.
func revisable(e *catalog.Entry) bool { return exists(e) && !e.Snapshot.OwnVerdict().Judged }

func settled(e *catalog.Entry) bool { return revisable(e) && e.Verdict.Judged }

// Outdated returns the snapshots of a job, given newest first, whose verdicts have missed a change of
// an earlier verdict, or an import. With each come the imports that it has missed.
func Outdated(job []*catalog.Entry) map[record.ID][]record.ID {
	outdated, revised := map[record.ID][]record.ID{}, map[record.ID]uint64{}
	for i, e := range slices.Backward(job) {
		for _, id := range e.Verdict.Compared {
			if now, is := revised[id]; is && settled(e) && !slices.Contains(e.Verdict.Basis, now) && outdated[e.ID] == nil {
				outdated[e.ID] = []record.ID{}
			}
		}
		if !exists(e) || !e.Verdict.Judged {
			continue
		}
		if e.Verdict.Round > 0 {
			revised[e.ID] = digest(e.ID, e.Verdict)
		}
		if !e.Snapshot.Imported {
			continue
		}
		own := digest(e.ID, e.Verdict)
		knows := func(later *catalog.Entry) bool {
			v := &later.Verdict
			return v.Follows >= e.Snapshot.Time.Unix() || slices.Contains(v.Compared, e.ID) || slices.Contains(v.Basis, own)
		}
		backupKnows := func(later *catalog.Entry) bool { return !later.Snapshot.Imported && knows(later) }
		for _, next := range nextAfter(e, job[:i]) {
			if next.Verdict.Judged && !knows(next) && (next.Snapshot.Imported || !slices.ContainsFunc(job, backupKnows)) {
				outdated[next.ID] = append(outdated[next.ID], e.ID)
			}
		}
	}
	return outdated
}

// nextAfter returns the first import and the first backup that follow e, of the snapshots that its job has after it, given newest first.
func nextAfter(e *catalog.Entry, later []*catalog.Entry) (next []*catalog.Entry) {
	backups := sort.Search(len(later), func(i int) bool { return later[i].Snapshot.Imported })
	for _, other := range slices.Backward(later[backups:]) {
		if exists(other) {
			next = append(next, other)
			break
		}
	}
	for _, other := range slices.Backward(later[:backups]) {
		s := &other.Snapshot
		if revisable(other) && s.Compare(&e.Snapshot) >= 0 && (len(next) == 0 || s.Compare(&next[0].Snapshot) < 0) {
			next = append(next, other)
			break
		}
	}
	return slices.DeleteFunc(next, func(other *catalog.Entry) bool { return !revisable(other) })
}

// addLater finds the snapshots whose verdicts may rest on e's. An ordinary backup is judged before any other has a verdict.
func (f finder) addLater(e *catalog.Entry) {
	if !f.revises || !e.Snapshot.Imported && e.Verdict.Round == 0 {
		return
	}
	for other := range f.cat.Snapshots.Dataset(f.r, f.now.Host, f.now.Dataset) {
		if other.ID == e.ID {
			return
		}
		if other.Snapshot.Job() == f.now.Job() {
			f.later = append(f.later, &other)
		}
	}
}

// recall finds what a reopened verdict knows and no new comparison can show, since snapshots have expired.
func (f finder) recall() {
	lookup := func(id record.ID) *catalog.Entry {
		e, _ := f.cat.Snapshots.Lookup(f.r, id)
		return &e
	}
	old := f.subject.Verdict
	f.gone = slices.DeleteFunc(slices.Clone(old.Compared), func(id record.ID) bool { return exists(lookup(id)) })
	for _, k := range old.Keeps {
		if good := lookup(k.ID); !k.Unread && (!exists(good) || len(f.gone) > 0 && !good.Snapshot.Imported) {
			f.recalled.Keeps, f.recalled.Flaws = append(f.recalled.Keeps, k), f.recalled.Flaws|k.Flaws
		}
	}
}

// skipped returns about how many backups between e and the judged snapshot have expired since they were compared.
func (c *comparison) skipped(e *catalog.Entry) int {
	old := &c.subject.Verdict
	if len(c.gone) == 0 || slices.Contains(old.Compared, e.ID) || c.keptBefore(e.ID) {
		return 0
	}
	return max(few, int(old.Backups)-int(e.Verdict.Backups)-1)
}

func (c *comparison) keptBefore(id record.ID) bool {
	return slices.ContainsFunc(c.subject.Verdict.Keeps, func(k record.Kept) bool { return k.ID == id })
}

// conclude returns what is to be recorded for a verdict: itself, and the reopening of those that it outdates.
func (c *comparison) conclude(v record.Verdict) []record.Judgement {
	e, old := c.subject, c.subject.Verdict
	c.recalled.Compared = c.gone
	v = v.Merge(c.recalled)
	if v.Round = old.Round; v.Round > 0 && len(c.gone) > 0 {
		v.Backups, v.Renewed = max(v.Backups, old.Backups), old.Renewed
	}
	if v.Round > 0 && !c.now.Imported {
		v.Follows = old.Follows // More imports may be on their way, so the newest stays until the next backup.
	}
	if c.revises {
		v.Basis = c.basis
	}
	all, own, next := []record.Judgement{{ID: e.ID, Verdict: v}}, digest(e.ID, v), nextAfter(e, c.later)
	for _, other := range c.later {
		theirs := other.Verdict
		switch follows := slices.Contains(next, other); {
		case !revisable(other) || slices.Contains(theirs.Basis, own):
		case follows && c.now.Imported && (v.Round == 0 || len(theirs.Compared) == 0):
			all = append(all, record.Judgement{ID: other.ID, Verdict: theirs.Reopened(e.ID)})
		case follows && own != digest(e.ID, old), slices.Contains(theirs.Compared, e.ID):
			all = append(all, record.Judgement{ID: other.ID, Verdict: theirs.Reopened()})
		}
	}
	return all
}
