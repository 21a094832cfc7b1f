package retention

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
)

// flaws is a set of reasons to prefer another snapshot.
type flaws uint8

const (
	partial flaws = 1 << iota
	shrunken
	rewritten
	rewrittenAgain
	unproven
)

func (f flaws) within(other flaws) bool { return f&^other == 0 }

func (f flaws) names() (names []string) {
	for i, name := range []string{"partial", "shrunken", "rewritten", "for the second time", "not yet known to be good"} {
		if f&(1<<i) != 0 {
			names = append(names, name)
		}
	}
	return names
}

func flawsOf(s *record.Snapshot) (f flaws) {
	for i, has := range []bool{s.Omitted > 0, s.Shrunken, s.Rewritten, s.Rewritten && s.Unproven, s.Unsettled()} {
		if has {
			f |= 1 << i
		}
	}
	return f
}

// markFlaws finds the flaws of a series, given newest first. A site compares a backup with its ancestors. One
// that had none, such as an import or a rebuilt site's first, is compared here with the good one before it.
func markFlaws(series []*candidate) {
	var good *record.Snapshot
	fallen := false // Those that were compared only with a shrunken one are no better.
	for _, c := range slices.Backward(series) {
		s := &c.Snapshot
		c.flaws = flawsOf(s)
		small := good != nil && s.FarSmaller(good) && (fallen || s.Turnover.Backups() == 0)
		if small {
			c.flaws |= shrunken
		}
		// Version 1 says of none what it was compared with, and its successors have been judged since.
		fallen = small && (s.Turnover != 0 || s.Imported)
		if !c.Expired && (c.flaws == 0 || c.flaws == partial && (good == nil || good.Omitted > 0)) {
			good = s
		}
	}
}

// settle clears the doubt about each snapshot of a series, given newest first, that a good one has since been built on.
func settle(series []*candidate) {
	best := map[*candidate]flaws{} // the flaws of each one's best descendant, if that is no worse than partial
	for _, c := range series {
		below, found := best[c]
		if found && below.within(c.flaws) {
			c.flaws &^= unproven
		}
		if c.counts && c.flaws.within(partial) && (!found || c.flaws < below) {
			below, found = c.flaws, true
		}
		for _, a := range c.ancestors {
			if other, ok := best[a]; found && (!ok || below < other) {
				best[a] = below
			}
		}
	}
}

// mayReplace reports whether c is known to be no worse than an older snapshot.
func (c *candidate) mayReplace(old *candidate) bool {
	s, was := &c.Snapshot, &old.Snapshot
	lacksMore := fallsShort(s, was) || c.spares(old)
	spoils := s.Spoiling > 0 && was.Spoiling == 0 || s.Renewal.Unusual > 0 && was.Renewal.Unusual == 0
	return c.flaws.within(old.flaws&^unproven) && !lacksMore && !spoils && !c.ignores(old) && (c.flaws&shrunken == 0 || !s.FarSmaller(was))
}

// spares reports whether c must leave old its place. One that it names for unread files answers for
// the earlier ones, as long as it is at every site and beyond doubt, and c had room to name them too.
// One for returned files need not be beyond doubt, since its own doubt keeps another snapshot.
func (c *candidate) spares(old *candidate) bool {
	if c.Snapshot.MaySpareMore() {
		return c.Snapshot.IsSparing(old.spared())
	}
	return slices.ContainsFunc(c.Snapshot.Spares, func(k record.Spared) bool {
		answers := func(n *candidate) bool {
			sound := n.flaws.within(partial) && n.Snapshot.Spoiling == 0 && n.Snapshot.Renewal.Unusual == 0
			return n.ID == k.ID && n != old && n.counts && (k.Returned || k.Unread() && sound)
		}
		return k.Covers(old.spared()) && !slices.ContainsFunc(c.named, answers)
	})
}

func (c *candidate) spared() record.Spared { return record.SparedOf(c.ID, &c.Snapshot, 0) }

// fallsShort reports whether s is partial, and a tenth smaller than was.
// A whole source that is missing counts as one omission, so the counts tell nothing.
func fallsShort(s, was *record.Snapshot) bool {
	return s.Omitted > 0 && (s.Files < was.Files-was.Files/10 || s.Bytes < was.Bytes-was.Bytes/10)
}

// mayOmitFrom reports whether old, rather than the next or a later one, may be the last with files that c could not read.
// Before version 3, no record rules that out.
func (c *candidate) mayOmitFrom(old, next *candidate) bool {
	return c.Snapshot.Omitted > 0 && c.Snapshot.MadeBy == record.Job{} ||
		slices.ContainsFunc(c.Snapshot.Spares, func(k record.Spared) bool {
			return k.Unread() && k.Covers(old.spared()) && !k.Covers(next.spared())
		})
}

// withFuller returns a series, given newest first, and its rest from each point after which the job could
// read a tenth less, so that the smaller snapshots take no slots there. Files that were deleted make no such point.
func withFuller(series []dated) [][]dated {
	all := [][]dated{series}
	for i := 1; i < len(series); i++ {
		if c := series[i]; fallsShort(&series[i-1].Snapshot, &c.Snapshot) && series[0].mayOmitFrom(c.candidate, series[i-1].candidate) {
			all = append(all, series[i:])
		}
	}
	return all
}

// successor returns the nearest kept descendant that may replace c, or nil.
func (c *candidate) successor() *candidate {
	seen := map[*candidate]bool{}
	for todo := slices.Clone(c.heirs); len(todo) > 0; todo = todo[1:] {
		if heir := todo[0]; heir.mayReplace(c) {
			return heir
		} else if !seen[heir] {
			seen[heir], todo = true, append(todo, heir.heirs...)
		}
	}
	return nil
}
