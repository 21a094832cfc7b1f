package retention

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/glob"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// policy is an api.Policy that has been checked.
type policy struct {
	api.Policy
	within map[api.Period]span
}

var nameSyntax = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// compile refuses a policy that is malformed, or that would keep next to nothing.
func compile(p api.Policy) (*policy, error) {
	invalid := func(format string, args ...any) (*policy, error) {
		return nil, rpc.Errorf(rpc.Invalid, format, args...)
	}
	if !nameSyntax.MatchString(p.Name) {
		return invalid("%.80q is not a policy name: use up to 64 letters, digits, dots, dashes and underscores", p.Name)
	}
	if len(p.Hosts) == 0 {
		return invalid("policy %s covers no host: name some with --host, or all with --host '*'", p.Name)
	}
	for _, pattern := range slices.Concat(p.Hosts, p.ExceptHosts, p.Datasets) {
		if err := glob.Check(pattern); err != nil {
			return invalid("policy %s: %w", p.Name, err)
		}
	}
	for _, tags := range p.Tags {
		if len(tags) == 0 || slices.Contains(tags, "") {
			return invalid("a tag to keep is empty")
		}
	}

	compiled := &policy{Policy: p, within: map[api.Period]span{}}
	for period, count := range p.Keep {
		if !slices.Contains(api.Periods(), period) || count < api.Unlimited {
			return invalid("cannot keep %d %.20q snapshots", count, period)
		}
	}
	for period, text := range p.Within {
		length, ok := parseSpan(text)
		if !ok || !slices.Contains(api.Periods(), period) {
			return invalid("%.40q is not a length of time above zero: write years, months, weeks, days and hours, as in \"1y6m\" or \"36h\"", text)
		}
		compiled.within[period] = length
	}
	if p.WithKit && p.DeleteAfterSeconds == 0 {
		return invalid("policy %s has no age limit for the recovery kit to allow", p.Name)
	}
	if hasOtherUse := (p.LockSeconds > 0 || p.DeleteAfterSeconds > 0) && len(p.Tags) == 0; !compiled.thins() && !hasOtherUse {
		return invalid("policy %s would expire nearly everything: give it a rule by count or age, such as --keep-daily 7", p.Name)
	}
	return compiled, nil
}

// thins reports whether the policy has a rule by count or age.
func (p *policy) thins() bool {
	return len(p.Within) > 0 || slices.ContainsFunc(api.Periods(), func(period api.Period) bool { return p.Keep[period] != 0 })
}

// covers reports whether the policy may expire a dataset's snapshots.
func (p *policy) covers(name catalog.DatasetName) bool {
	return p.Covers(name.Host, name.Dataset) && p.thins()
}

func hasAll(have, want []string) bool {
	return !slices.ContainsFunc(want, func(tag string) bool { return !slices.Contains(have, tag) })
}

// span is a length of time on the calendar.
type span struct{ years, months, days, hours int }

var spanSyntax = regexp.MustCompile(`^(?:(\d{1,2})y)?(?:(\d{1,3})m)?(?:(\d{1,3})w)?(?:(\d{1,4})d)?(?:(\d{1,5})h)?$`)

func parseSpan(text string) (span, bool) {
	var n [5]int
	if match := spanSyntax.FindStringSubmatch(text); match != nil {
		for i := range n {
			n[i], _ = strconv.Atoi(match[i+1]) // empty or a few digits
		}
	}
	return span{years: n[0], months: n[1], days: 7*n[2] + n[3], hours: n[4]}, n != [5]int{}
}

// before returns the moment this long before t, in t's zone.
func (s span) before(t time.Time) time.Time {
	return t.AddDate(-s.years, -s.months, -s.days).Add(-time.Duration(s.hours) * time.Hour)
}

// bucket names the period in which t lies, in t's zone. Weeks are ISO 8601's.
func bucket(period api.Period, t time.Time) string {
	switch period {
	case api.Hourly:
		return t.Format("2006-01-02 15h -0700")
	case api.Daily:
		return t.Format(time.DateOnly)
	case api.Weekly:
		year, week := t.ISOWeek()
		return fmt.Sprintf("%d-W%02d", year, week)
	case api.Monthly:
		return t.Format("2006-01")
	case api.Yearly:
		return t.Format("2006")
	default:
		return ""
	}
}
