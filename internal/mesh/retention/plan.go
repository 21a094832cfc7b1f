package retention

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

const (
	// skew is how far clocks may disagree before a date is doubted.
	skew = time.Hour
	// reprieve is how long a policy leaves an undeleted snapshot alone.
	reprieve = 7 * 24 * time.Hour
)

// planner decides which snapshots to keep. It does no I/O.
type planner struct {
	policies []*policy
	zone     *time.Location
	members  []string
	// now is the date by most sites' clocks, and elapsed the catalog's Elapsed.
	now     time.Time
	elapsed time.Duration
}

// candidate is a snapshot under judgement.
type candidate struct {
	catalog.Entry
	ancestors []*candidate

	// date is the snapshot's time in the policy's zone, corrected if it was behind.
	date time.Time
	// future means dated after now. Such snapshots compete only with each other.
	future bool
	// witness is the one with the latest credible date among it and its ancestors.
	witness *candidate
	// flawed means partial, shrunken or rewritten. Such a snapshot displaces only its like.
	flawed bool
	// counts means that every site lists it, and that it has not expired.
	counts bool

	reasons []string
	// successor is its nearest descendant that counts and is kept, and soundSuccessor the
	// nearest such that is not flawed.
	successor, soundSuccessor *candidate
}

// verdict is the judgement of an unexpired snapshot. It is kept if successor is zero.
type verdict struct {
	api.Verdict
	successor record.ID
}

// plan judges a dataset's snapshots, given newest first as the catalog has
// them, by the policies that cover it.
func (p *planner) plan(policies []*policy, entries []catalog.Entry) (verdicts []verdict) {
	for _, series := range bySources(entries) {
		verdicts = append(verdicts, p.planSeries(policies, series)...)
	}
	return verdicts
}

// planSeries judges the snapshots of one set of sources.
func (p *planner) planSeries(policies []*policy, entries []catalog.Entry) []verdict {
	all := p.examine(entries)
	byDate := slices.DeleteFunc(slices.Clone(all), func(c *candidate) bool { return !c.counts })
	slices.SortStableFunc(byDate, func(a, b *candidate) int { return b.date.Compare(a.date) })
	for _, future := range []bool{false, true} {
		mixed := slices.DeleteFunc(slices.Clone(byDate), func(c *candidate) bool { return c.future != future })
		sound := slices.DeleteFunc(slices.Clone(mixed), func(c *candidate) bool { return c.flawed })
		for _, policy := range policies {
			p.keep(policy, sound, false)
			p.keep(policy, mixed, true)
		}
	}

	var verdicts []verdict
	for _, c := range all {
		if !c.Expired {
			verdicts = append(verdicts, p.judge(c))
		}
		if c.counts && len(c.reasons) > 0 {
			c.successor = c
			if !c.flawed {
				c.soundSuccessor = c
			}
		}
		for _, a := range c.ancestors {
			a.successor, a.soundSuccessor = nearer(a.successor, c.successor), nearer(a.soundSuccessor, c.soundSuccessor)
		}
	}
	return verdicts
}

func nearer(a, b *candidate) *candidate {
	if a == nil || b != nil && b.Snapshot.Order < a.Snapshot.Order {
		return b
	}
	return a
}

// examine works out, from the oldest on, how far each snapshot can be trusted.
func (p *planner) examine(entries []catalog.Entry) []*candidate {
	all, byID := make([]*candidate, len(entries)), map[record.ID]*candidate{}
	for i, e := range slices.Backward(entries) {
		c := &candidate{
			Entry: e, date: e.Snapshot.Time.In(p.zone), future: e.Snapshot.Time.After(p.now.Add(skew)),
			counts: !e.Expired && len(p.missing(&e)) == 0,
		}
		all[i], byID[e.ID] = c, c
		for _, id := range e.Ancestors {
			if a := byID[id]; a != nil {
				c.ancestors = append(c.ancestors, a)
				if a.witness != nil && (c.witness == nil || a.witness.date.After(c.witness.date)) {
					c.witness = a.witness
				}
			}
		}
		switch w := c.witness; {
		case c.future:
		case w != nil && c.date.Before(w.date.Add(-skew)):
			// No snapshot is older than its ancestor. Date it by the time that passed here between the two.
			c.date = w.date.Add(min(max(0, c.Arrived-w.Arrived), max(0, p.now.Sub(w.date))))
		default:
			c.witness = c
		}
	}
	linkImports(all)
	markFlaws(all)
	return all
}

// missing returns the members that do not list a snapshot.
func (p *planner) missing(e *catalog.Entry) []string {
	return slices.DeleteFunc(slices.Clone(p.members), func(site string) bool { return slices.Contains(e.Sites, site) })
}

// keep runs a policy's rules over a series, newest first, and gives reasons to
// those that it keeps: to the flawed ones, or else to the sound ones.
func (p *planner) keep(policy *policy, series []*candidate, flawed bool) {
	because := func(c *candidate, rule string) {
		if c.flawed == flawed {
			c.reasons = append(c.reasons, policy.Name+": "+strings.TrimSpace(rule))
		}
	}
	for _, period := range api.Periods() {
		if left := policy.Keep[period]; left != 0 {
			for c, rule := range standIns(period, series) {
				because(c, rule)
				if left == 1 {
					break
				}
				left--
			}
		}
		if length, ok := policy.within[period]; ok && len(series) > 0 {
			start := length.before(series[0].date)
			for c, rule := range standIns(period, series) {
				// If the newest date is years ahead and no other clock says so, the site's own count of time protects the rest.
				if c.date.After(start) || !c.Snapshot.Imported && p.elapsed-c.Arrived < series[0].date.Sub(start) {
					because(c, strings.TrimPrefix(rule+" within "+policy.Within[period], "last "))
				}
			}
		}
	}
	for _, c := range series {
		for _, tags := range policy.Tags {
			if hasAll(c.Snapshot.Tags, tags) {
				because(c, "tag "+strings.Join(tags, ","))
			}
		}
	}
}

// standIns yields the newest snapshot of each period, with a name for that, and
// then the oldest of all, so that a young dataset reaches back as far as it can.
func standIns(period api.Period, series []*candidate) iter.Seq2[*candidate, string] {
	return func(yield func(*candidate, string) bool) {
		last := ""
		for i, c := range series {
			name := bucket(period, c.date)
			switch {
			case period == api.Last:
				name = string(period)
			case name != last:
				last, name = name, string(period)+" "+name
			case i == len(series)-1:
				name = "oldest " + string(period)
			default:
				continue
			}
			if !yield(c, name) {
				return
			}
		}
	}
}

// judge decides on a snapshot whose descendants have been judged.
func (p *planner) judge(c *candidate) verdict {
	successor := c.soundSuccessor
	if c.flawed {
		successor = c.successor
	}
	if c.Held {
		c.reasons = append(c.reasons, "held")
	}
	if c.Undeleted != 0 && p.elapsed-c.Undeleted < reprieve {
		c.reasons = append(c.reasons, "undeleted in the last 7 days")
	}
	switch {
	case !c.counts:
		c.reasons = append(c.reasons, "not yet at "+strings.Join(p.missing(&c.Entry), ", "))
	case len(c.reasons) > 0:
	case c.successor == nil:
		c.reasons = []string{"no later snapshot builds on it with the same paths"}
	case successor == nil:
		c.reasons = []string{"every later snapshot is partial, shrunken or rewritten"}
	}

	v := verdict{Verdict: api.Verdict{Brief: api.BriefOf(c.ID, &c.Snapshot), Keep: len(c.reasons) > 0, Reasons: c.reasons}}
	if !v.Keep {
		v.successor, v.Reasons = successor.ID, []string{"gives way to " + successor.ID.Short()}
	}
	v.Reasons = slices.Concat(v.Reasons, c.remarks())
	return v
}

func (c *candidate) remarks() (remarks []string) {
	if c.Snapshot.Omitted > 0 {
		remarks = append(remarks, "partial")
	}
	if c.Snapshot.Shrunken {
		remarks = append(remarks, "shrunken")
	}
	if c.Snapshot.Rewritten {
		remarks = append(remarks, "rewritten")
	}
	if c.future {
		remarks = append(remarks, "dated in the future")
	} else if !c.date.Equal(c.Snapshot.Time) {
		remarks = append(remarks, fmt.Sprintf("dated before its parent, and counted as %s", c.date.Format(time.DateTime)))
	}
	return remarks
}
