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

// reprieve is how long a policy leaves an undeleted snapshot alone.
const reprieve = 7 * 24 * time.Hour

// planner decides which snapshots to keep. It does no I/O.
type planner struct {
	policies []*policy
	// removed are those of them that another site has removed meanwhile.
	removed []string
	// zones has several if they were set at sites that were apart.
	zones   []*time.Location
	members []string
	// now is the date by most sites' clocks, and elapsed the catalog's Elapsed.
	now     time.Time
	elapsed time.Duration
	// jobs are those of the snapshots whose records leave that in doubt, as far as their manifests have been read.
	jobs *oldJobs
	// unread are the datasets that jobs could not answer for.
	unread [][]catalog.Entry
}

// candidate is a snapshot under judgement.
type candidate struct {
	catalog.Entry
	ancestors []*candidate
	// named are those that its Spares name.
	named []*candidate

	dating
	flaws flaws
	// counts means that every site lists it, and that it has not expired.
	counts bool

	reasons []string
	// heirs are its nearest descendants that count and are kept.
	heirs []*candidate
}

// verdict is the judgement of an unexpired snapshot. It is kept if successor is zero.
type verdict struct {
	api.Verdict
	successor record.ID
}

// plan judges a dataset's snapshots, given newest first as the catalog has
// them, by the policies that cover it.
func (p *planner) plan(policies []*policy, entries []catalog.Entry) (verdicts []verdict) {
	for _, series := range p.byJob(entries) {
		verdicts = append(verdicts, p.planSeries(policies, series)...)
	}
	return verdicts
}

// planSeries judges the snapshots of one job.
func (p *planner) planSeries(policies []*policy, entries []catalog.Entry) []verdict {
	all := p.examine(entries)
	for _, line := range p.timelines(all) {
		// Each kind of snapshot is counted among those that are no worse, so that a worse one takes no slot from it.
		for kind := range unproven << 1 {
			if !slices.ContainsFunc(line, func(c dated) bool { return c.flaws == kind }) {
				continue
			}
			series := slices.DeleteFunc(slices.Clone(line), func(c dated) bool { return !c.flaws.within(kind) })
			for _, rest := range withFuller(series) {
				for _, policy := range policies {
					p.keep(policy, rest, kind)
				}
			}
		}
	}

	var verdicts []verdict
	for _, c := range all {
		if !c.Expired {
			verdicts = append(verdicts, p.judge(c))
		}
		heirs := c.heirs
		if c.counts && len(c.reasons) > 0 {
			heirs = []*candidate{c}
		}
		for _, a := range c.ancestors {
			for _, heir := range heirs {
				if !slices.Contains(a.heirs, heir) {
					a.heirs = slices.Insert(a.heirs, 0, heir)
				}
			}
		}
	}
	return verdicts
}

// examine works out how far each snapshot can be trusted.
func (p *planner) examine(entries []catalog.Entry) []*candidate {
	all, byID := make([]*candidate, len(entries)), map[record.ID]*candidate{}
	for i, e := range slices.Backward(entries) {
		c := &candidate{Entry: e, counts: !e.Expired && len(p.missing(&e)) == 0}
		all[i], byID[e.ID] = c, c
		for _, k := range e.Snapshot.Spares {
			if a := byID[k.ID]; a != nil {
				c.named = append(c.named, a)
			}
		}
		for _, id := range e.Ancestors {
			if a := byID[id]; a != nil {
				c.ancestors = append(c.ancestors, a)
			}
		}
	}
	p.examineDates(all)
	linkImports(all)
	markFlaws(all)
	settle(all)
	return all
}

// missing returns the members that do not list a snapshot.
func (p *planner) missing(e *catalog.Entry) []string {
	return slices.DeleteFunc(slices.Clone(p.members), func(site string) bool { return slices.Contains(e.Sites, site) })
}

// keep runs a policy's rules over a series, newest first, and gives reasons to
// those that it keeps of one kind.
func (p *planner) keep(policy *policy, series []dated, kind flaws) {
	because := func(c dated, rule string) {
		if reason := policy.Name + ": " + strings.TrimSpace(rule); c.flaws == kind && !slices.Contains(c.reasons, reason) {
			c.reasons = append(c.reasons, reason)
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
			age := p.runningAge(series)
			for c, rule := range standIns(period, series) {
				// If the newest date is years ahead and no other clock says so, the site's own count of time protects the rest.
				if c.date.After(start) || age(c) < series[0].date.Sub(start) {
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
func standIns(period api.Period, series []dated) iter.Seq2[dated, string] {
	return func(yield func(dated, string) bool) {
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
	successor := c.successor()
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
	case len(c.heirs) == 0:
		c.reasons = []string{"no later snapshot builds on it with the same paths"}
	case successor == nil && !slices.ContainsFunc(c.heirs, func(heir *candidate) bool { return !heir.ignores(c) }):
		c.reasons = []string{"no backup has been compared with it since it was imported"}
	case successor == nil && !slices.ContainsFunc(c.heirs, func(heir *candidate) bool { return !heir.spares(c) }):
		c.reasons = []string{"it has files that later ones lack, or that may have been encrypted"}
	case successor == nil:
		c.reasons = []string{"every later snapshot is partial, shrunken, rewritten or not yet known to be good"}
	}

	v := verdict{Verdict: api.Verdict{Brief: api.BriefOf(c.ID, &c.Snapshot), Keep: len(c.reasons) > 0, Reasons: c.reasons}}
	if !v.Keep {
		v.successor, v.Reasons = successor.ID, []string{"gives way to " + successor.ID.Short()}
	}
	v.Reasons = slices.Concat(v.Reasons, c.remarks(p.zones[0]))
	return v
}

func (c *candidate) remarks(zone *time.Location) []string {
	remarks := c.flaws.names()
	if c.Snapshot.Spoiling > 0 {
		remarks = append(remarks, "has files that may have been encrypted")
	} else if c.Snapshot.Renewal.Unusual > 0 {
		remarks = append(remarks, "has replaced unusually many files that don't compress")
	}
	if c.future {
		remarks = append(remarks, "dated in the future")
	} else if c.behind {
		remarks = append(remarks, fmt.Sprintf("dated before its parent, and also counted as %s", c.corrected.In(zone).Format(time.DateTime)))
	}
	return remarks
}
