package detect

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"math"
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
)

// Shares of a snapshot's content that a later one has lost.
const (
	// nearlyAll is a rewrite, if it takes no more than a few backups.
	nearlyAll = 0.8
	// half is still one afterwards.
	half = 0.5
	// much keeps the snapshot for many backups, unless files were merely deleted.
	much = 0.2
	// notable keeps it for a few, since a backup may have met an attack that had just begun. If it looks encrypted, for many.
	notable = 1.0 / 16
)

const (
	// few and many are numbers of backups, and a verdict remembers how much the latest so many changed.
	few, many, remembered = 3, 100, 64
	// distantDays is how long after an import any content may have been replaced in the ordinary way.
	distantDays = 28
	// maxKeeps is how many snapshots a verdict of release 0.4 keeps for each reason.
	maxKeeps = 4
	// One ordinary edit can replace a job of under fewFiles and fewBytes.
	fewFiles, fewBytes = 10, 1 << 20
)

// judge returns the verdict. After an error that is still safe to record, since it keeps what could not be compared.
func (c *comparison) judge(ctx context.Context, t trees) (record.Verdict, error) {
	if len(c.previous) == 0 {
		return c.judgeFirst(ctx, t)
	}
	var failed error
	diffs := map[*earlier]difference{}
	measure := func(e *earlier) {
		if !e.Listed() {
			return
		}
		d, err := t.measure(ctx, &e.Snapshot, c.now)
		if failed = errors.Join(failed, err); err == nil {
			diffs[e] = d
		}
	}
	quiet := true
	for _, e := range c.previous {
		measure(e)
		d, known := diffs[e]
		quiet = quiet && known && d.quiet && (e.Snapshot.Omitted > 0) == (c.now.Omitted > 0)
	}
	longest := slices.MaxFunc(c.previous, func(a, b *earlier) int { return cmp.Compare(a.Verdict.Backups, b.Verdict.Backups) })
	v := c.after(longest, diffs[longest])

	weighed, keeps := c.oldestFirst()
	var restored *earlier
	for _, e := range weighed {
		// After an ordinary backup, what was said of a kept snapshot still holds, and needs no diff.
		stands := quiet && !e.was.Unread && (e.was.Flaws == record.Rewritten || e.was.Flaws == 0 && e.backups > few && e.backups < many)
		if !stands && !e.was.ID.IsZero() && !c.shrunken(e) {
			measure(e)
		}
		d, known := diffs[e]
		attacked := (e.was.Flaws&record.Rewritten != 0 || e.was.Excused > 0) && !e.Verdict.Rewritten()
		if restored != nil && !attacked && (diffs[restored].share() < much || e.Snapshot.Bytes < c.now.Bytes/2) {
			continue // It holds what an attack or an unmounted disk left, which is no loss.
		}
		kept, keep := record.Kept{ID: e.ID, Flaws: e.was.Flaws, Excused: e.stillExcused(), Suspect: e.was.Suspect}, true
		switch {
		case c.shrunken(e):
			kept.Flaws = record.Shrunken | e.was.Flaws
		case stands: // Before format 6 no verdict said Suspect. Nothing else keeps one so long without a flaw, except a partial backup.
			kept.Suspect = kept.Suspect || kept.Flaws == 0 && c.now.Omitted == 0
		case !known:
			kept.Unread = true
		default:
			kept, keep = record.Kept{ID: e.ID}, false
			for unit := range units {
				found, needed := c.weigh(e, d, unit, v)
				kept.Flaws, kept.Excused, keep = kept.Flaws|found.Flaws, max(kept.Excused, found.Excused), keep || needed
				kept.Suspect = kept.Suspect || found.Suspect
			}
		}
		if !keep && e.was.Flaws != 0 {
			restored, v = e, c.after(e, d) // An attack and its undoing make no habit.
		}
		if refilled := e.was.Flaws&record.Shrunken != 0 && kept.Flaws == 0 && d.share() >= half; refilled { // That loss was grave too.
			kept, keep = e.afterGraveLoss(), true
			v.Backups = longest.Verdict.Backups + 1 // Otherwise the loss would seem sudden again.
		}
		if keep {
			kept.Suspect = kept.Suspect && c.marksSuspects
			e.was, keeps = kept, append(keeps, e)
		}
	}
	return withKeeps(v, keeps, c.revises), failed
}

// judgeFirst judges a job's first snapshot by the jobs that it continues.
func (c *comparison) judgeFirst(ctx context.Context, t trees) (record.Verdict, error) {
	v := record.Verdict{Judged: true}
	if c.now.Files <= 1 && c.now.Bytes == 0 { // Only an empty folder or an empty dump is surely wrong.
		v.Flaws = record.Shrunken
	}
	var failed error
	patterns := c.now.Annotations[record.NotePatterns]
	// What the same wildcards matched last, even a shell's, is another job, with no history of such changes. So only a flaw counts.
	lastMatch := slices.IndexFunc(c.otherJobs, func(other *comparison) bool {
		return patterns != "" && other.previous[0].Snapshot.Annotations[record.NotePatterns] == patterns
	})
	for i, other := range c.otherJobs {
		var continues bool
		var err error
		if other.previous[0].Listed() {
			continues, err = t.continues(ctx, &other.previous[0].Snapshot, c.now)
		}
		if err != nil || !other.previous[0].Listed() { // A site that can read both will tell.
			v = v.Merge(record.Verdict{Judged: true, Keeps: []record.Kept{{ID: other.previous[0].ID, Unread: true}}})
		} else if continues || i == lastMatch || c.now.Outlives(&other.previous[0].Snapshot) {
			var found record.Verdict
			found, err = other.judge(ctx, t)
			found.Compared, found.Follows = nil, 0 // Those are of the other job.
			if continues || found.Flaws != 0 {
				v = v.Merge(found)
			}
		}
		failed = errors.Join(failed, err)
	}
	return v, failed
}

// oldestFirst returns the snapshots to weigh, and apart from them the unread ones of other jobs.
// Only the verdict on the job's first snapshot can say whether the job continues those.
func (c *comparison) oldestFirst() (weighed, undecided []*earlier) {
	all := slices.Concat(c.kept, c.previous)
	slices.SortStableFunc(all, func(a, b *earlier) int { return a.Snapshot.Compare(&b.Snapshot) })
	for _, e := range all {
		if e.was.Unread && e.was.Flaws == 0 && e.Snapshot.Job() != c.now.Job() {
			undecided = append(undecided, e)
		} else {
			weighed = append(weighed, e)
		}
	}
	return weighed, undecided
}

// after returns a verdict without flaws, whose history is that of e and one more backup.
func (c *comparison) after(e *earlier, d difference) record.Verdict {
	v := record.Verdict{Judged: true, Follows: c.follows}
	for _, p := range c.previous {
		if p.skipped == 0 {
			v.Compared = append(v.Compared, p.ID)
		}
	}
	if c.now.Files <= 1 && c.now.Bytes == 0 && e.Verdict.Shrunken() && len(e.Verdict.Keeps) == 0 {
		v.Flaws = record.Shrunken // The job has been empty from the start.
	}
	if c.distant(e) {
		return v
	}
	was := &e.Snapshot
	before, now := [units]uint64{was.Bytes, was.Files}, [units]uint64{c.now.Bytes, c.now.Files}
	for unit, l := range d.losses {
		// A folder that will rotate fills up first, so growth counts too, but never for enough to explain a loss of nearlyAll.
		changed := l.share + min(0.39, max(0, 1-float64(before[unit]+1)/float64(now[unit]+1)))
		if 2*now[unit] < before[unit] {
			changed = 0
		}
		renewed := append([]byte{byte(100 * min(1, changed))}, e.Verdict.Renewed[unit]...)
		v.Renewed[unit] = bytes.TrimRight(renewed[:min(len(renewed), remembered)], "\x00")
	}
	v.Backups = e.Verdict.Backups + 1 + uint32(e.skipped)
	return v
}

func (c *comparison) distant(e *earlier) bool {
	return e.Snapshot.Imported && daysBetween(&e.Snapshot, c.now) >= distantDays
}

func (e *earlier) recent() bool { return e.backups <= few || e.was.Unread || e.was.Flaws != 0 }

func (e *earlier) stillExcused() uint8 { return max(e.was.Excused, 1) - 1 }

// afterGraveLoss keeps e without a flag for many backups, or until half of it is back.
// The job's usual changes cannot end that, since in time they explain any loss.
func (e *earlier) afterGraveLoss() record.Kept {
	return record.Kept{ID: e.ID, Excused: cmp.Or(e.stillExcused(), many-1)}
}

// shrunken reports whether the new snapshot is suddenly far smaller than e. Partial snapshots in between do not make that gradual.
func (c *comparison) shrunken(e *earlier) bool {
	return c.now.FarSmaller(&e.Snapshot) && (e.recent() || e.Snapshot.Omitted == 0 && c.previous[0].Snapshot.Omitted > 0)
}

// past returns what is usual for the job. The backups up to e show that.
// If there are none, those since must, apart from the one that made the loss. v has the new snapshot's history.
func (e *earlier) past(unit int, v record.Verdict) history {
	switch {
	case e.late:
		return history{v.Renewed[unit], int(v.Backups)}
	case e.Verdict.Backups == 0:
		return history{v.Renewed[unit], e.backups - 1}
	}
	return history{e.Verdict.Renewed[unit], int(e.Verdict.Backups)}
}

// rotated reports whether a rotation could have put legible content in the place of e's. The bytes that a rotation
// deletes show only how busy a day or week was. But it overwrites no file, and does not suddenly take nearly all of them.
func (e *earlier) rotated(d difference, v record.Verdict) bool {
	l, files := d.losses[inBytes], loss{share: d.losses[inFiles].share, legible: true}
	if e.backups == 1 {
		return l.legible && files.share < nearlyAll && !l.overwritten
	}
	sudden := e.backups <= few && !e.past(inFiles, v).explains(files, e.backups+e.idle)
	return l.legible && (files.share < nearlyAll || !sudden)
}

// weigh decides whether what the new snapshot has lost of e is a flaw, and whether e is kept. v has the new snapshot's history.
func (c *comparison) weigh(e *earlier, d difference, unit int, v record.Verdict) (plain record.Kept, keep bool) {
	was, l, past := &e.Snapshot, d.losses[unit], e.past(unit, v)
	if d.small && unit == inFiles {
		plain.Suspect = l.encrypted && e.backups < many
		return plain, plain.Suspect
	}
	flagged := e.was.Flaws&record.Rewritten != 0
	if !e.late && e.Verdict.Backups == 0 {
		flagged = flagged && !history{v.Renewed[unit], 1}.explains(l, 1)
	}
	unusual := !past.explains(l, e.backups+e.idle) && !c.distant(e)
	if l.packed && l.share >= nearlyAll && e.backups == 1 {
		l.noisier, l.encrypted = true, true
	}
	if was.Files < fewFiles && was.Bytes < fewBytes {
		unusual, l.hollow, l.encrypted = false, false, l.noisier && fitsEncrypted(was, c.now)
	}
	suspect := unusual || l.encrypted && e.recent()
	rewrite := l.share >= nearlyAll && e.recent() && unusual && past.backups > 0
	grave := rewrite || e.recent() && (suspect && l.noisier || l.packed)
	lasting := false
	switch {
	case flagged && l.share >= half, rewrite && !e.rotated(d, v),
		l.share >= nearlyAll && (suspect && l.encrypted || e.recent() && l.hollow):
		return record.Kept{Flaws: record.Rewritten}, true
	case l.share >= half && (grave || e.stillExcused() > 0):
		return e.afterGraveLoss(), true
	case l.archived >= much && l.share+l.archived >= nearlyAll: // Either logs were rotated, or an attack looks like that.
		lasting = e.backups < many
	case l.share >= much && (l.replaced || c.now.Files >= was.Files), l.encrypted: // It is no mere deletion of files.
		lasting = suspect && e.backups < many
	default:
		keep = suspect && e.backups < few && l.share >= notable
	}
	// A job's second backup shows nothing of what is usual, as with nightly dumps. Only noise is a sign then.
	plain.Suspect = lasting && suspect && (past.backups > 0 || l.noisier)
	return plain, keep || lasting || was.Omitted == 0 && c.now.Omitted > 0
}

// history has the percentages that so many of a job's backups changed, the newest first. Zeros at the end are left out.
type history struct {
	renewed []byte
	backups int
}

// explains reports whether the job has changed about as much in as many backups before: twice, or once if it is young.
func (h history) explains(l loss, backups int) bool {
	const young = 8
	known := min(h.backups, remembered)
	span := min(backups, known)
	enough := 75 * l.share * float64(span) / float64(backups)
	if l.legible {
		enough *= 2.0 / 3
	}
	times, sum, from := 0, 0.0, 0
	for i, percent := range h.renewed[:min(len(h.renewed), known)] {
		if sum += float64(percent); i-from == span {
			sum -= float64(h.renewed[from])
			from++
		}
		if sum >= enough {
			times, sum, from = times+1, 0, i+1
		}
	}
	return times >= 2 || times == 1 && known <= max(young, 2*span)
}

// Reasons to keep a snapshot. Each is counted separately, so that lesser losses cannot crowd out a greater one.
const (
	forFlaw = iota
	forGraveLoss
	forSmallerLoss
	reasons
)

func reasonFor(k record.Kept, upgraded bool) int {
	switch {
	case k.Excused > 0 && (upgraded || k.Flaws == 0 && !k.Unread):
		return forGraveLoss
	case k.Flaws != 0 || k.Unread:
		return forFlaw
	}
	return forSmallerLoss
}

// placesFor returns how many snapshots a verdict keeps for one reason. A loss without a flag ends within many backups.
// A flag need never end, so without a limit a host could make a verdict that no record can hold.
// More than maxKeeps wait until all sites are upgraded: release 0.4 could put more such verdicts in a record than fit.
func placesFor(reason int, upgraded bool) int {
	switch {
	case !upgraded:
		return maxKeeps
	case reason == forGraveLoss:
		return math.MaxInt
	}
	return many
}

// withKeeps adds the kept snapshots, given oldest first. Of too many, the oldest and the newest stay.
func withKeeps(v record.Verdict, keeps []*earlier, upgraded bool) record.Verdict {
	var found record.Verdict
	for reason := range reasons {
		var some []record.Kept
		for _, e := range keeps {
			if reasonFor(e.was, upgraded) == reason {
				some, found.Flaws = append(some, e.was), found.Flaws|e.was.Flaws
			}
		}
		if places := placesFor(reason, upgraded); len(some) > places {
			some = slices.Delete(some, places/2, len(some)-places/2)
		}
		found.Keeps = append(found.Keeps, some...)
	}
	return v.Merge(found)
}
