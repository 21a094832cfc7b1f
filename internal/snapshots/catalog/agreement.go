package catalog

import (
	"slices"

	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

// reconsider notes that who is waited for may have changed.
func (u *update) reconsider() {
	u.agreed, u.coversChanged = nil, true
	u.Reap = nil
	if len(table.Take(table.ReleasedIndex.Key().All(u.tx), 1)) > 0 {
		u.Reap = table.ReleasedIndex.Key()
	}
}

func (u *update) agreement() *members.Agreement {
	if u.agreed == nil {
		u.agreed = u.Mesh.Agreement(u.tx)
	}
	return u.agreed
}

// waitingFor returns the sites that keep a life from being freed, perhaps more than once.
func (c *rules) waitingFor(a *members.Agreement, l *life) []string {
	var sites []string
	if !l.releasedBy(c.Site) {
		sites = append(sites, c.Site)
	}
	for _, m := range a.Sites {
		switch {
		case l.Abandoned || c.released(a, m.Site.Name, l):
		case !m.Retired:
			sites = append(sites, m.Site.Name)
		case c.obeys(ruleAcknowledgeRetirement):
			// Any of these may hold an undelete or a commit of the retired site.
			sites = append(sites, a.Lacking(m.Changed.At)...)
		}
	}
	return sites
}

// waitingForAll returns the sites that keep a snapshot from being freed, in order.
func (c *rules) waitingForAll(a *members.Agreement, now *table.State, s *stored) (sites []string) {
	for i := range s.Lives {
		sites = append(sites, c.waitingFor(a, &s.Lives[i])...)
	}
	if !now.Synced {
		sites = append(sites, a.Unaware(c.Site, now.Log, nil)...)
	}
	slices.Sort(sites)
	return slices.Compact(sites)
}

// released reports whether a site has released a life and still knows it. A
// release in a closed log may have been on its way while the site was rolled
// back, so it counts only once the site's current log has seen it.
func (c *rules) released(a *members.Agreement, site string, l *life) bool {
	return slices.ContainsFunc(l.Releases, func(r release) bool {
		return r.Site == site && !slices.ContainsFunc(a.Acks, func(current members.Ack) bool {
			vouches := current.Has(r.At) && (current.Seen.Synced || !c.obeys(ruleSyncFirst))
			return current.Site == site && !vouches && c.obeys(ruleVouch)
		})
	})
}

// mayPromise refuses an undelete or a hold that this site could not stand by. It need not have heard from the excused sites.
func (u *update) mayPromise(excused []string) error {
	return u.agreement().MayPromise(u.tx, u.Log, u.Synced || !u.obeys(ruleSyncFirst), excused)
}
