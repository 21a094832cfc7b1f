package catalog

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

// membersChanged has the site acknowledge a change of membership, and look again at what waits for other sites.
func (u *update) membersChanged() {
	u.acknowledge = true
	if u.Placement.Ruled {
		u.notePlacement(true)
	}
	u.reconsider()
}

// applyJoin admits a site, and binds it to its sponsor's releases. A site that
// has not heard of the newcomer may free a life without waiting for it, but
// only if the sponsor had released that life before the Join.
//
// No site's word frees another's copy, though. One that is taken back keeps what it has whole
// for its own trash period, and is only barred from counting on the others to keep it too.
func (u *update) applyJoin(r *record.Record) {
	join := r.Body.Join
	if !members.ApplyJoin(u.tx, r) {
		return
	}
	if u.obeys(ruleInherit) {
		inherited := func(old release) bool { return old.Site == r.Site && join.Inherits.Has(old.At) }
		for _, expired := range slices.Concat(table.Take(table.TrashIndex.Key().All(u.tx), -1), table.Take(table.ReleasedIndex.Key().All(u.tx), -1)) {
			u.changeLife(table.LastDot(expired.Key), func(s *stored, l *life) {
				switch {
				case !slices.ContainsFunc(l.Releases, inherited):
				case join.Site.Name == u.Site && s.Listed && !l.releasedBy(u.Site) && !u.old.SponsorEndsTrash:
					l.Barred = true
				default:
					l.Releases = append(l.Releases, release{Site: join.Site.Name, At: r.At})
				}
			})
		}
	}
	u.membersChanged()
}

// admit notes that every member has acknowledged this site's Join. Until then
// one of them could free a life without the sponsor's release, by retiring the
// sponsor before it heard of the Join. With the acknowledgements this site has
// every release on which that could rest, and it is bound by them all.
func (u *update) admit() {
	self, _ := members.Recorded(u.tx, u.Site)
	if self.Retired || self.Changed.At == u.Admitted || !u.Synced || len(u.agreement().Lacking(self.Changed.At)) > 0 {
		return
	}
	u.Admitted = self.Changed.At
	for _, expired := range table.Take(table.TrashIndex.Key().All(u.tx), -1) {
		u.changeLife(table.LastDot(expired.Key), func(_ *stored, l *life) { l.Barred = len(l.Releases) > 0 })
	}
}

// mayRevive reports whether a snapshot has a life that no site can free without this one's release.
func (u *update) mayRevive(s *stored) bool { return u.mayReviveIn(u.tx, &u.State, s) }

func (c *rules) mayReviveIn(r kv.Reader, now *table.State, s *stored) bool {
	self, _ := members.Recorded(r, c.Site)
	admitted := self.Changed.At == now.Admitted
	return slices.ContainsFunc(s.Lives, func(l life) bool {
		barred := l.Barred || !admitted && len(l.Releases) > 0
		return !l.releasedBy(c.Site) && (!barred || !c.obeys(ruleInherit))
	})
}
