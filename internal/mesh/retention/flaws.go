package retention

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/detect"
)

// flaws is a set of reasons to prefer another snapshot.
type flaws uint8

const (
	partial flaws = 1 << iota
	shrunken
	rewritten
	// Only records of versions 2 and 3 have these two.
	rewrittenAgain
	unproven

	anyFlaws = ^flaws(0)
)

// grades are the sets of flaws that a snapshot may have, from the best: none, no worse than partial, and any.
// The policies and the floor count each snapshot among those of its grade or a better one, so a worse one takes no place from it.
var grades = []flaws{0, partial, anyFlaws}

func (f flaws) within(other flaws) bool { return f&^other == 0 }

func (f flaws) names() (names []string) {
	for i, name := range []string{"partial", "shrunken", "rewritten", "for the second time", "not yet known to be good"} {
		if f&(1<<i) != 0 {
			names = append(names, name)
		}
	}
	return names
}

// flawsIf returns the set of the flaws that hold, given in the order of their constants.
func flawsIf(holds ...bool) (f flaws) {
	for i, has := range holds {
		if has {
			f |= 1 << i
		}
	}
	return f
}

// grade returns the flaws that a snapshot may have and still take a policy's slot from c.
func (c *candidate) grade() flaws {
	if c.old != nil {
		return c.flaws
	}
	return grades[slices.IndexFunc(grades, c.flaws.within)]
}

// markPending finds the snapshots of a series, given newest first, whose verdicts have yet to be reached or may still change.
//
// An upgrade may take weeks. Until it ends, an outdated verdict holds back the imports and the backups next to them, but
// no later backup. Those are thinned as if the imports were yet to come, and what is left of them is judged again afterwards.
func (p *planner) markPending(series []*candidate) {
	entries := make([]*catalog.Entry, len(series))
	for i, c := range series {
		entries[i] = &c.Entry
	}
	imported := func(c *candidate) bool { return c.Snapshot.Imported }
	outdated, reopening := detect.Outdated(entries), map[*candidate]bool{}
	for _, c := range slices.Backward(series) {
		_, due := outdated[c.ID]
		reopening[c] = due && !p.upgrading || c.Verdict.Round > 0 && !c.Verdict.Judged && !c.Expired() && !c.Lost() ||
			slices.ContainsFunc(c.ancestors, func(a *candidate) bool { return reopening[a] })
		waits := p.upgrading && len(outdated) > 0 && (due || imported(c) || slices.ContainsFunc(c.ancestors, imported))
		c.pending = waits || reopening[c] || c.Verdict.Pending()
		c.counts = c.counts && !c.pending
	}
}

// markFlaws finds the flaws of a series, given newest first. A snapshot whose verdict had nothing to compare
// it with, which in an old record is final, has its size compared here with the last good one's.
func markFlaws(series []*candidate) {
	var good *record.Snapshot
	fallen := false // Those that were compared only with a shrunken one are no better.
	for _, c := range slices.Backward(series) {
		s := &c.Snapshot
		c.flaws = flawsIf(s.Omitted > 0, c.Verdict.Shrunken(), c.Verdict.Rewritten())
		compared, firstVersion := len(c.Verdict.Compared) > 0, false
		if c.old != nil {
			// Version 1 says of none what it was compared with, and its successors have been judged since.
			c.flaws, compared, firstVersion = c.flaws|oldFlaws(c.old), c.old.Turnover > 1, c.old.Turnover == 0
		}
		small := good != nil && s.FarSmaller(good) && (fallen || !compared) && !s.OfBucket() // See OwnVerdict.
		if small {
			c.flaws, c.Verdict.Flaws = c.flaws|shrunken, c.Verdict.Flaws|record.Shrunken
		}
		fallen = small && (!firstVersion || s.Imported)
		if !c.Expired() && c.Verdict.Judged && (c.flaws == 0 || c.flaws == partial && (good == nil || good.Omitted > 0)) {
			good = s
		}
	}
}

// objection says why a later snapshot may not take the place of an earlier one. It is empty if it may.
func objection(later, earlier *candidate) string {
	switch {
	case later.ignores(earlier):
		return "no backup has been compared with it since it was imported"
	case !(later.flaws & (rewrittenAgain | unproven)).within(earlier.flaws &^ unproven):
		return catalog.Flawed
	}
	return catalog.Objection(&later.Entry, &earlier.Entry)
}

// keepLastGood keeps the snapshots that the verdict on the newest of each branch names. They may be of any of the series.
func keepLastGood(jobs [][]*candidate) {
	named := map[record.ID]bool{}
	for _, series := range jobs {
		followed := ancestorsOf(series, func(c *candidate) bool { return c.counts && c.old == nil }) // An old record takes over nothing.
		for _, c := range series {
			for _, k := range c.Verdict.Keeps {
				named[k.ID] = named[k.ID] || !c.Expired() && !followed[c]
			}
		}
	}
	for _, c := range slices.Concat(jobs...) {
		if named[c.ID] {
			c.keep("it is the last good one from before a sudden change")
		}
	}
}

// keepDropped keeps the snapshot before a backup that could neither read some files nor carry them forward, until a
// later one reads everything. That backup stays too, since only its record tells of the loss. A shrunken
// snapshot may have lacked the files already, so the one before that stays as well.
func keepDropped(series []*candidate) {
	mended := ancestorsOf(series, func(c *candidate) bool { return c.counts && c.flaws == 0 })
	wanted := map[*candidate]bool{}
	for _, c := range series {
		lost := c.Snapshot.Dropped > 0 && !c.Expired() && !mended[c]
		if lost {
			c.keep("it is the first without some files that could not be read")
		}
		if wanted[c] {
			c.keep("it is the last with some files that could not be read since")
		}
		for _, a := range c.ancestors {
			wanted[a] = wanted[a] || lost || wanted[c] && (!c.counts || c.flaws&shrunken != 0)
		}
	}
}
