package retention

import (
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/config"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
)

// A limit ends snapshots by age: a policy's counts from each snapshot, and a retirement's from that.
//
// Without the recovery kit it only takes away a snapshot's reasons to stay, so the snapshot must still give way to
// a successor, and the floor holds. With the kit, or with the floor off, it needs no successor. journal/age-limits.md has the argument.

// shortestWithoutKit is the floor's reach. A shorter limit would promise what the floor then prevents.
const shortestWithoutKit = 365 * day

// dateBound is the most by which a date from a fast clock puts off a retirement, beyond the site's running time.
const dateBound = 30 * day

// limit is one policy's or one retirement's.
type limit struct {
	// label names it in a reason.
	label  string
	length time.Duration
	kit    bool
	// date and heard, by the calendar and by the site's running time, are when a retirement's began.
	date  time.Time
	heard time.Duration
	// at is the position of a retirement's record, and zero for a policy.
	at record.Dot
}

// age returns how much of the limit a snapshot has used up. The dates and the site's running
// time must both say so: a clock may be wrong, and an old snapshot may only just have arrived.
func (l *limit) age(e *catalog.Entry, now time.Time, elapsed time.Duration) time.Duration {
	dated, ran := l.dated(e, now), elapsed-max(e.Arrived, l.heard)
	if l.at != (record.Dot{}) && ran > dateBound {
		dated = max(dated, ran-dateBound)
	}
	return min(dated, ran)
}

// dated is age by the dates alone.
func (l *limit) dated(e *catalog.Entry, now time.Time) time.Duration {
	return now.Sub(later(committed(&e.Snapshot), l.date))
}

// passedBy reports whether the site that expired a snapshot had counted all of the limit.
func (l *limit) passedBy(o catalog.Outlived) bool {
	if l.at == (record.Dot{}) {
		return o.Age >= l.length
	}
	return o.Knew.Has(l.at)
}

// limits are those of one dataset.
type limits struct {
	policies, retirements []limit
	// retired reports whether the retirements cover a snapshot.
	retired func(*record.Snapshot) bool
	// outlived is for a retrial. That judges the rules again, and not the time, which each site counts differently.
	outlived map[record.ID]catalog.Outlived
}

func (l *limits) none() bool { return len(l.policies)+len(l.retirements) == 0 }

// committed returns the latest date that a snapshot's record gives.
func committed(s *record.Snapshot) time.Time { return later(s.Time, s.ImportedAt) }

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}

// left returns how long a snapshot has until it is past all of its limits, and the limit that it passes last, or nil.
func (l *limits) left(e *catalog.Entry, now time.Time, elapsed time.Duration, byDates bool) (longest time.Duration, last *limit) {
	all := l.policies
	if len(l.retirements) > 0 && l.retired(&e.Snapshot) {
		all = slices.Concat(all, l.retirements)
	}
	for i, one := range all {
		age := one.age(e, now, elapsed)
		if o, said := l.outlived[e.ID]; said && one.passedBy(o) {
			age = max(one.length, one.dated(e, now)) // The dates still say which limit was the last.
		} else if byDates {
			age = max(age, one.dated(e, now))
		}
		if left := one.length - max(age, -api.MaxLock); last == nil || left > longest || left == longest && !one.kit {
			longest, last = left, &all[i]
		}
	}
	return longest, last
}

// limitsOf returns a dataset's limits. If one is stalled there, or the versions of a policy disagree on whether it has one, none is ever reached.
func (p *planner) limitsOf(r kv.Reader, name catalog.DatasetName) (found limits) {
	if slices.ContainsFunc(p.stalls, func(s stall) bool { return s.covers(name) }) {
		return limits{}
	}
	limiting := func(one *policy) bool { return one.DeleteAfterSeconds > 0 && one.Covers(name.Host, name.Dataset) }
	for _, one := range p.policies {
		if !limiting(one) {
			continue
		}
		if slices.Contains(p.removed, one.Name) || slices.ContainsFunc(p.policies, func(other *policy) bool { return other.Name == one.Name && !limiting(other) }) {
			return limits{}
		}
		label := fmt.Sprintf("%s: delete after %s", one.Name, config.Duration(one.DeleteAfter()))
		found.policies = append(found.policies, limit{label: label, length: one.DeleteAfter(), kit: one.WithKit})
	}
	if !record.IsSealsDataset(name.Dataset) {
		found.retirements, found.retired = p.retirementsOf(r, name.Host)
	}
	return found
}

// markLimits finds the snapshots of a series that are past their limits, and notes when the next will be.
func (p *planner) markLimits(series []*candidate) {
	for _, c := range series {
		left, last := p.limits.left(&c.Entry, p.now, p.elapsed, p.byDates)
		if last == nil || c.Expired() {
			continue
		}
		if left <= 0 {
			c.past, c.ends = last, last.kit || !floorIsOn(p.floor, c.Snapshot.Host)
			c.age = new(limit).age(&c.Entry, p.now, p.elapsed)
			left = p.protectedFor(c)
			c.counts = c.counts && (left > 0 || !c.ends) // What is about to go can stand in for nothing.
		}
		if left > 0 && (p.soonest == 0 || left < p.soonest) {
			p.soonest = left
		}
	}
}

// protectedFor returns for how long at least a hold, a lock or an undelete keeps a snapshot, or zero.
func (p *planner) protectedFor(c *candidate) (left time.Duration) {
	if c.Held || p.holds.On(&c.Snapshot) != nil {
		return math.MaxInt64
	}
	if p.locked(c) {
		left = max(c.LockedUntil.Sub(p.now), 1)
	}
	if c.Undeleted != 0 {
		left = max(left, reprieve-(p.elapsed-c.Undeleted))
	}
	return left
}

// locked reports whether a snapshot has a lock on the day of the plan. Today that is the catalog's word, which also goes by running time.
func (p *planner) locked(c *candidate) bool {
	return !c.LockedUntil.IsZero() && (p.retiring == nil || c.LockedUntil.After(p.now))
}

// checkLimit refuses a limit that the floor would overrule, or that some site would not understand.
func checkLimit(r kv.Reader, length time.Duration, kit bool) error {
	switch {
	case length < 0 || length > api.MaxLock:
		return rpc.Errorf(rpc.Invalid, "snapshots can be kept for 0s to 100y")
	case length < shortestWithoutKit && !kit:
		return rpc.Errorf(rpc.Invalid, "the floor keeps some snapshots for a year, so a limit of %s takes the recovery kit: add --kit KIT", config.Duration(length))
	case formats.BetweenSites(r) < 6:
		return rpc.Errorf(rpc.Conflict, "snapshots can end by age only once every node of every site is upgraded: see `meshvault status`")
	}
	return nil
}

// checkUncovering refuses to replace a policy, or with a nil next to remove it, if that could let a policy or a retirement
// of the recovery kit end some dataset's snapshots sooner. Otherwise a stolen profile could get below the floor.
func (t *Retention) checkUncovering(r kv.Reader, name string, next *api.Policy) error {
	all, err := stored(r)
	if err != nil {
		return nil //nolint:nilerr // A policy of a newer version can only be removed, and until then nothing expires.
	}
	for _, old := range all.Policies {
		if old.Name != name || old.DeleteAfterSeconds == 0 {
			continue
		}
		if old.WithKit { // It may hold back a limit that this site has yet to hear of.
			return errSetByKit("policy " + name)
		}
		for d := range t.config.Catalog.Snapshots.Datasets(r, catalog.DatasetName{}) {
			if !old.Covers(d.Host, d.Dataset) || next != nil && next.DeleteAfterSeconds >= old.DeleteAfterSeconds && next.Covers(d.Host, d.Dataset) {
				continue
			}
			if slices.ContainsFunc(all.Policies, func(p api.Policy) bool {
				return p.Name != name && p.WithKit && p.DeleteAfterSeconds <= old.DeleteAfterSeconds && p.Covers(d.Host, d.Dataset)
			}) || slices.ContainsFunc(storedRetirements(r, d.Host), func(rt retirement) bool { return rt.WithKit }) {
				return errUncovers("policy "+name, d)
			}
		}
	}
	return nil
}

// checkShortening is checkUncovering for a retirement that replaces those of its host.
func (t *Retention) checkShortening(r kv.Reader, host string, next *retirement) error {
	if slices.ContainsFunc(storedRetirements(r, host), func(old retirement) bool { return old.WithKit }) {
		return errSetByKit("the retirement of host " + host)
	}
	if !next.shortens(r, host) {
		return nil
	}
	all, err := stored(r)
	if err != nil {
		return err
	}
	for d := range t.config.Catalog.Snapshots.Datasets(r, catalog.DatasetName{Host: host}) {
		if d.Host != host {
			break
		}
		if slices.ContainsFunc(all.Policies, func(p api.Policy) bool { return p.WithKit && p.Covers(d.Host, d.Dataset) }) {
			return errUncovers("the host's retirement", d)
		}
	}
	return nil
}

func errSetByKit(what string) error {
	return rpc.Errorf(rpc.Denied, "the recovery kit has set %s, so changing that takes the kit too: add --kit KIT, or put the hosts on hold meanwhile", what)
}

func errUncovers(what string, d catalog.DatasetName) error {
	return rpc.Errorf(rpc.Denied, "%s holds back a limit that the recovery kit has set for %s/%s, so this change takes the kit too: add --kit KIT", what, d.Host, d.Dataset)
}

// expiringBytes estimates what a planned series' expiring snapshots hold alone. added has what each backup stored.
func expiringBytes(series []*candidate, added map[record.ID]uint64) (sum uint64) {
	var next *member
	for _, c := range series {
		switch {
		case c.Expired():
			continue
		case c.kept():
		case next == nil:
			sum += uint64(bytesOf(c.Snapshot.Bytes))
		default:
			sum += uint64(holdsAlone(&c.member, next, added))
		}
		next = &c.member
	}
	return sum
}
