package retention

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
)

// Records of versions 2 and 3 have marks by which earlier releases kept snapshots: files that seemed to be turning to
// noise, or that could no longer be read. No newer record continues those marks, so none can end them. What they kept
// at a job's last old record stays until an operator forgets it. Nothing outside this file and markFlaws reads them.

const keptBeforeUpgrade = "kept from before the upgrade"

// oldFlaws returns the flaws that only old records have.
func oldFlaws(o *record.OldSnapshot) flaws {
	// Version 2 marked a second backup that replaced the first only by this Turnover.
	const secondReplacedFirst = 0b11
	unsure := o.Unproven || o.MadeBy == record.Job{} && !o.Shrunken && o.Turnover == secondReplacedFirst
	switch {
	case o.Rewritten && o.Unproven:
		return rewrittenAgain
	case !o.Rewritten && unsure:
		return unproven
	}
	return 0
}

// clearUnproven clears that flaw in each snapshot of a series that a good old record builds on.
func clearUnproven(series []*candidate) {
	if !slices.ContainsFunc(series, func(c *candidate) bool { return c.flaws&unproven != 0 }) {
		return
	}
	for _, grade := range grades[:2] {
		for c := range ancestorsOf(series, func(c *candidate) bool { return c.countsAsOld() && c.flaws.within(grade) }) {
			if grade.within(c.flaws) {
				c.flaws &^= unproven
			}
		}
	}
}

func (c *candidate) countsAsOld() bool { return c.counts && c.old != nil }

func (c *candidate) position() record.OldKept {
	return record.OldKept{Order: c.Snapshot.Order, Seconds: c.Snapshot.Time.Unix()}
}

// marksKeep reports whether the marks of an old record forbid it to take the place of an earlier one.
func marksKeep(later, earlier *candidate) bool {
	o, was := later.old, earlier.old
	return later.flaws&unproven != 0 || later.flaws&^earlier.flaws&rewrittenAgain != 0 || fallsShort(later, earlier) || names(later, earlier) ||
		o.Spoiling > 0 && was.Spoiling == 0 || o.Renewal.Unusual > 0 && was.Renewal.Unusual == 0
}

// fallsShort reports whether the later snapshot is partial, and a tenth smaller. Old hosts carried nothing forward.
func fallsShort(later, earlier *candidate) bool {
	s, was := &later.Snapshot, &earlier.Snapshot
	return s.Omitted > 0 && (s.Files < was.Files-was.Files/10 || s.Bytes < was.Bytes-was.Bytes/10)
}

// names reports whether an old record names the earlier snapshot as the last with some files. To name one is to name all
// before it, unless that one is sound and at every site, and the record had room to name the others too.
func names(later, earlier *candidate) bool {
	const maxUnread = 8
	unread := 0
	for _, k := range later.old.Keeps {
		if k.Unread() {
			unread++
		}
	}
	return slices.ContainsFunc(later.old.Keeps, func(k record.OldKept) bool {
		suffices := func(n *candidate) bool {
			return n.ID == k.ID && n != earlier && n.countsAsOld() &&
				(k.Returned || k.Unread() && n.flaws.within(partial) && n.old.Spoiling == 0 && n.old.Renewal.Unusual == 0)
		}
		return k.Covers(earlier.position()) && (unread >= maxUnread || !slices.ContainsFunc(later.named, suffices))
	})
}

// keepMarked keeps what the marks in a series keep, and the records that have those marks.
func keepMarked(series []*candidate) {
	old := slices.DeleteFunc(slices.Clone(series), func(c *candidate) bool { return !c.countsAsOld() })
	if len(old) == 0 {
		return
	}
	marked := false
	for i := 1; i < len(old); i++ {
		marked = marked || marksKeep(old[i-1], old[i])
	}
	line := succession{}
	for _, c := range series {
		last := c.countsAsOld() && line.find(c, func(successor *candidate) bool { return objection(successor, c) == "" && !marksKeep(successor, c) }) == nil
		if last {
			for successor := range line.successors(c) {
				if marksKeep(successor, c) {
					c.keep(keptBeforeUpgrade + ": it has files that later ones lack, or that may have been encrypted")
					successor.keep(keptBeforeUpgrade + ": it tells which earlier ones to keep")
				}
			}
			if marked && len(line[c]) == 0 { // Without it, marks that had ended would seem to be the job's last.
				c.keep(keptBeforeUpgrade + ": it tells which earlier ones to keep")
			}
		}
		line.add(c, last)
	}
}

// oldStarts returns the places in a series, given newest first, from which a policy counts afresh: those after
// which an old host could read a tenth less, and still could not at its last backup.
func oldStarts(series []dated) (starts []int) {
	last := slices.IndexFunc(series, func(c dated) bool { return c.old != nil })
	for i := last + 1; last >= 0 && i < len(series); i++ {
		o, next, c := series[last].old, series[i-1], series[i]
		stillUnread := func(k record.OldKept) bool { return k.Unread() && k.Covers(c.position()) && !k.Covers(next.position()) }
		if next.old != nil && fallsShort(next.candidate, c.candidate) && (o.Omitted > 0 && o.MadeBy == record.Job{} || slices.ContainsFunc(o.Keeps, stillUnread)) {
			starts = append(starts, i)
		}
	}
	return starts
}
