package usage

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// clocks has the other sites' clocks, as each was last heard. A quota judges a date by the clock
// of the site that gave it. Otherwise sites whose clocks differ would each grant a whole quota.
type clocks map[string]otherClock

// otherClock is how far a site's clock was ahead of this one's, and for how long that site had run.
type otherClock struct{ ahead, ran time.Duration }

func clocksOf(contacts []gossip.Contact) clocks {
	all := clocks{}
	for _, contact := range contacts {
		all[contact.Site] = otherClock{contact.ClockAhead, contact.Ran}
	}
	return all
}

func (l *book) clocks() clocks { return clocksOf(l.Gossip.Contacts()) }

// here returns what this site's clock said when another's gave a date.
func (c clocks) here(site string, date time.Time) time.Time { return date.Add(-c[site].ahead) }

// isOver reports whether an attempt was last active over a night ago.
func (c clocks) isOver(a *attempt) bool { return isOver(c.here(a.ID.Site, a.Last)) }

// isOver reports whether a date of this site's clock is over a night ago. One that is as far ahead comes from a wrong clock.
func isOver(t time.Time) bool { return clock.Now().Sub(t).Abs() > api.Night }

// spread returns how far the slowest clock is behind this site's, and the fastest ahead.
func (c clocks) spread() (behind, ahead time.Duration) {
	for _, other := range c {
		behind, ahead = max(behind, -other.ahead), max(ahead, other.ahead)
	}
	return behind, ahead
}

// savedAt returns when a backup was saved, by this site's clock. Quotas and `usage` both go by it. ran is this site's running time.
//
// Its site's clock may have been set back since, which makes all its earlier backups look younger. But no backup is younger than the time
// for which that site, or this one, has run since. And a date that is far ahead of its own site's clock says nothing by that clock, so it goes by this site's.
func (c clocks) savedAt(r kv.Reader, cost catalog.Cost, now time.Time, ran time.Duration) time.Time {
	origin, date := catalog.OriginOf(r, cost.Snapshot), cost.Time
	if here := c.here(origin.Site, date); here.Sub(now) <= api.Night {
		date = here
	}
	least := ran - origin.Arrived
	if origin.Ran > 0 {
		least = max(least, c[origin.Site].ran-origin.Ran)
	}
	if least > api.Night && now.Sub(date) < least {
		return now.Add(-least)
	}
	return date
}

// addedTonight returns what a host's saved backups have added in the last night, at any site.
func (c clocks) addedTonight(known *catalog.Catalog, r kv.Reader, host string) (bytes uint64) {
	now, ran := clock.Now(), known.Trash.Elapsed(r)
	behind, _ := c.spread()
	for cost := range catalog.Costs(r, host) {
		if now.Sub(cost.Time) > api.Night+behind {
			break
		}
		if !isOver(c.savedAt(r, cost, now, ran)) {
			bytes += cost.Bytes
		}
	}
	return bytes
}

// redated returns the costs that measureHost needs of a host, with the dates of savedAt. recent has them with their own.
// It leaves out any that is still dated over a night ahead, as a quota does.
func (c clocks) redated(r kv.Reader, host string, recent []catalog.Cost, now time.Time, ran time.Duration) (costs []catalog.Cost) {
	behind, ahead := c.spread()
	differ := behind+ahead > time.Minute
	all := slices.Values(recent)
	if differ || len(recent) > 0 && recent[0].Time.Sub(now) > api.Night {
		all = catalog.Costs(r, host)
	}
	older := 0
	for cost := range all {
		if now.Sub(cost.Time) > api.DefaultLateAfter+api.Night+week+behind {
			if older++; older > leastCompared {
				break
			}
		}
		if differ || now.Sub(cost.Time) <= api.Night {
			cost.Time = c.savedAt(r, cost, now, ran)
		}
		if cost.Time.Sub(now) <= api.Night {
			costs = append(costs, cost)
		}
	}
	slices.SortStableFunc(costs, func(a, b catalog.Cost) int { return b.Time.Compare(a.Time) })
	return costs
}
