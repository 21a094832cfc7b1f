package retention

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

// reprieve is how long a policy leaves an undeleted snapshot alone.
const reprieve = 7 * 24 * time.Hour

// planner decides which snapshots to keep. It does no I/O.
type planner struct {
	policies []*policy
	// removed are those of them that another site has removed meanwhile.
	removed []string
	stalls  []stall
	// zones has several if they were set at sites that were apart.
	zones  []*time.Location
	placed members.Placement
	// full are the keepers that have no room for copies.
	full  []string
	floor api.Floor
	// upgrading means that no verdict can be reopened yet.
	upgrading bool
	// now is the date by most sites' clocks, and elapsed the catalog's Elapsed.
	now     time.Time
	elapsed time.Duration
	// jobs are those of the snapshots whose records leave that open, as far as their manifests have been read.
	jobs *oldJobs
	// unread are the datasets that jobs could not answer for.
	unread [][]catalog.Entry
	holds  Holds
	// register and retiring, which may be nil, are for limitsOf.
	register Register
	retiring *api.Retirement
	// byDates is for the preview of a change. Any keeper may apply that, and one may have run for longer than this site.
	byDates bool
	// limits are those of the dataset that is being planned. In soonest, unless that is zero, another of its snapshots may pass them.
	limits  limits
	soonest time.Duration
	// eventual remembers the results of eventualGaps.
	eventual map[string][]time.Duration
}

// candidate is a snapshot that a plan decides on.
type candidate struct {
	member
	// place is its index in its series.
	place     int
	ancestors []*candidate
	// old is its record, if that is of versions 1 to 3, and named are the snapshots that this names.
	old   *record.OldSnapshot
	named []*candidate

	dating
	flaws flaws
	// pending means that its verdict has yet to be reached, or may still change.
	pending bool
	// counts means that every keeper with room lists it, and that it is neither pending nor expired.
	counts bool

	// past is the last of its limits, if it is past them all. If it also ends, it needs no successor, and the floor does not keep it.
	past *limit
	ends bool
	// age is set with past.
	age time.Duration

	// It stays if it has reasons, and otherwise ends or gives way to its successor.
	reasons   []string
	successor *candidate
	// floor means that only the floor keeps it.
	floor bool
	// neighbours are the snapshots on either side that let the floor do without it.
	neighbours []record.ID
}

func (c *candidate) kept() bool { return len(c.reasons) > 0 }

func (c *candidate) keep(reason string) {
	if !slices.Contains(c.reasons, reason) {
		c.reasons = append(c.reasons, reason)
	}
}

// decision is what becomes of an unexpired snapshot. One that goes without a successor is past its limits.
type decision struct {
	api.Verdict
	successor record.ID
}

// plan decides on a dataset's snapshots, given newest first as the catalog has
// them, by the policies that cover it.
func (p *planner) plan(policies []*policy, entries []catalog.Entry) []decision {
	return p.decisions(p.planJobs(policies, p.byJob(entries)...))
}

// planJobs gives each snapshot of some jobs of a dataset either reasons to stay or a successor.
func (p *planner) planJobs(policies []*policy, members ...[]member) (jobs [][]*candidate) {
	for _, series := range members {
		examined := p.examine(series)
		p.markLimits(examined)
		jobs = append(jobs, examined)
	}
	keepLastGood(jobs)
	for _, series := range jobs {
		p.fillSlots(policies, series)
		keepDropped(series)
		keepMarked(series)
		line := succession{}
		for _, c := range series {
			if c.ends {
				c.reasons = nil
				p.keepProtected(c)
			} else if !c.Expired() {
				if len(policies) == 0 && c.past == nil {
					c.keep("no policy thins it")
				}
				p.findSuccessor(c, line)
			}
			line.add(c, c.counts && c.kept())
		}
		if floorIsOn(p.floor, series[0].Snapshot.Host) {
			keepFloor(series, p.now)
		}
	}
	return jobs
}

// examine works out how far each snapshot can be trusted.
func (p *planner) examine(members []member) []*candidate {
	all, byID := make([]*candidate, len(members)), map[record.ID]*candidate{}
	for i, m := range slices.Backward(members) {
		c := &candidate{member: m, place: i, old: m.Snapshot.Old(), counts: !m.Expired() && len(p.missing(&m.Entry)) == 0}
		link := func(to *[]*candidate, id record.ID) {
			if earlier := byID[id]; earlier != nil {
				*to = append(*to, earlier)
			}
		}
		for _, id := range m.Ancestors {
			link(&c.ancestors, id)
		}
		if c.old != nil {
			for _, k := range c.old.Keeps {
				link(&c.named, k.ID)
			}
		}
		all[i], byID[m.ID] = c, c
	}
	p.examineDates(all)
	linkImports(all)
	p.markPending(all)
	markFlaws(all)
	clearUnproven(all)
	return all
}

// fillSlots keeps what the policies' rules ask for.
func (p *planner) fillSlots(policies []*policy, all []*candidate) {
	for _, line := range p.timelines(all) {
		done := map[flaws]bool{}
		for _, c := range line {
			grade := c.grade()
			if done[grade] {
				continue
			}
			done[grade] = true
			series := slices.DeleteFunc(slices.Clone(line), func(c dated) bool { return !c.flaws.within(grade) })
			for _, start := range append([]int{0}, oldStarts(series)...) {
				for _, policy := range policies {
					p.keep(policy, all, series[start:], grade)
				}
			}
		}
	}
}

// missing returns the keepers that do not list a snapshot. A full one is not waited for, if another has it.
func (p *planner) missing(e *catalog.Entry) []string {
	keepers := p.placed.Keepers(e.Snapshot.Host)
	if len(keepers) == 0 && p.placed.Ruled() {
		return []string{"any keeper"}
	}
	if p.retiring != nil { // By then it will have been copied.
		return nil
	}
	return slices.DeleteFunc(keepers, func(site string) bool {
		return slices.Contains(e.Sites, site) || len(e.Sites) > 0 && slices.Contains(p.full, site)
	})
}

// keep runs a policy's rules over a series, newest first, and gives reasons to
// those that it keeps of one grade.
func (p *planner) keep(policy *policy, all []*candidate, series []dated, grade flaws) {
	because := func(c dated, rule string) {
		if c.grade() == grade && c.past == nil {
			c.keep(policy.Name + ": " + strings.TrimSpace(rule))
		}
	}
	for _, period := range api.Periods() {
		if left := policy.Keep[period]; left != 0 && period == api.Last {
			for _, c := range lastOf(all, series, left) {
				because(c, string(period))
			}
		} else if left != 0 {
			for c, rule := range byEitherTime(period, series, func(n int, _ dated) bool { return left < 0 || n < left }) {
				because(c, rule)
			}
		}
		if length, ok := policy.within[period]; ok && len(series) > 0 {
			start := length.before(series[0].date)
			age := p.runningAge(series)
			// If the newest date is years ahead and no other clock says so, the site's own count of time protects the rest.
			recent := func(_ int, c dated) bool { return c.date.After(start) || age(c) < series[0].date.Sub(start) }
			for c, rule := range byEitherTime(period, series, recent) {
				because(c, strings.TrimPrefix(rule+" within "+policy.Within[period], "last "))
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

// keepProtected keeps a snapshot for the reasons that even a limit respects.
func (p *planner) keepProtected(c *candidate) {
	if c.Held {
		c.keep("held")
	}
	if hold := p.holds.On(&c.Snapshot); hold != nil {
		c.keep("held with its host, for " + hold.Reason)
	}
	if p.locked(c) {
		c.keep("locked until " + c.LockedUntil.In(p.zones[0]).Format(time.DateTime+" MST"))
	}
	if c.Undeleted != 0 && p.elapsed-c.Undeleted < reprieve {
		c.keep("undeleted in the last 7 days")
	}
}

// findSuccessor finds the snapshot that c gives way to, or else the reason why it stays. Its descendants must be in the line.
func (p *planner) findSuccessor(c *candidate, line succession) {
	p.keepProtected(c)
	if missing := p.missing(&c.Entry); len(missing) > 0 {
		c.keep("not yet at " + strings.Join(missing, ", "))
	}
	if c.pending {
		c.keep("verdict pending")
	}
	switch {
	case c.kept():
	case len(line[c]) == 0:
		c.keep("no later snapshot builds on it with the same paths")
	default:
		if c.successor = line.find(c, func(successor *candidate) bool { return objection(successor, c) == "" }); c.successor == nil {
			c.keep(objection(line[c][0], c))
		}
	}
}

func (p *planner) decisions(jobs [][]*candidate) (all []decision) {
	for _, c := range slices.Concat(jobs...) {
		if c.Expired() {
			continue
		}
		d := decision{Verdict: api.Verdict{Brief: api.BriefOf(c.ID, &c.Snapshot), Keep: c.kept(), Reasons: c.reasons}}
		if !d.Keep && !c.ends {
			d.successor, d.Reasons = c.successor.ID, []string{"gives way to " + c.successor.ID.Short()}
		}
		if c.past != nil && d.Keep && !c.ends {
			d.Reasons = slices.Concat(d.Reasons, []string{"past its limit (" + c.past.label + "), which was set without the recovery kit"})
		} else if c.past != nil && !d.Keep {
			d.Reasons = append(d.Reasons, c.past.label)
		}
		d.Reasons = slices.Concat(d.Reasons, c.remarks(p.zones[0]))
		all = append(all, d)
	}
	return all
}

func (c *candidate) remarks(zone *time.Location) []string {
	remarks := c.flaws.names()
	if c.future {
		remarks = append(remarks, "dated in the future")
	} else if c.behind {
		remarks = append(remarks, fmt.Sprintf("dated before its parent, and also counted as %s", c.corrected.In(zone).Format(time.DateTime)))
	}
	return remarks
}
