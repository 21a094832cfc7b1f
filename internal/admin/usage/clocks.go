package usage

import (
	"time"

	"github.com/meshvault/meshvault/internal/api"
	"github.com/meshvault/meshvault/internal/clock"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
)

// clocks has how far the other sites' clocks were ahead of this one's, when each was last heard. A quota judges
// a date by the clock of the site that gave it. Otherwise sites whose clocks differ would each grant a whole quota.
type clocks map[string]time.Duration

func (l *book) clocks() clocks {
	all := clocks{}
	for _, contact := range l.Gossip.Contacts() {
		if contact.ClockAhead != 0 {
			all[contact.Site] = contact.ClockAhead
		}
	}
	return all
}

// here returns what this site's clock said when another's gave a date.
func (c clocks) here(site string, date time.Time) time.Time { return date.Add(-c[site]) }

// isOver reports whether an attempt was last active over a night ago.
func (c clocks) isOver(a *attempt) bool { return isOver(c.here(a.ID.Site, a.Last)) }

// isOver reports whether a date of this site's clock is over a night ago. One that is as far ahead comes from a wrong clock.
func isOver(t time.Time) bool { return clock.Now().Sub(t).Abs() > api.Night }

// addedTonight returns what a host's saved backups have added in the last night, at any site.
func (c clocks) addedTonight(known *catalog.Catalog, r kv.Reader, host string) (bytes uint64) {
	now := clock.Now()
	slowest := now
	for _, ahead := range c {
		if now.Add(ahead).Before(slowest) {
			slowest = now.Add(ahead)
		}
	}
	for cost := range catalog.Costs(r, host) {
		if slowest.Sub(cost.Time) > api.Night {
			break
		}
		tonights := !isOver(cost.Time)
		if len(c) > 0 {
			e, _ := known.Snapshots.Lookup(r, cost.Snapshot)
			tonights = c.isTonights(e.Snapshot.Origin, cost.Time, known.Trash.Elapsed(r)-e.Arrived)
		}
		if tonights {
			bytes += cost.Bytes
		}
	}
	return bytes
}

// isTonights reports whether a site's backup, which this site has known for so long, was saved in the last night.
//
// That site's clock may have been set back since, which makes all its earlier backups look younger. But no backup is
// younger than its arrival. And a date that is far ahead of its own site's clock says nothing by that clock, so it goes by this site's.
func (c clocks) isTonights(site string, date time.Time, knownFor time.Duration) bool {
	if here := c.here(site, date); here.Sub(clock.Now()) <= api.Night {
		date = here
	}
	return knownFor <= api.Night && !isOver(date)
}
