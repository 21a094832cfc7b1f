package catalog

import (
	"slices"
	"strings"

	"github.com/fxamacker/cbor/v2"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// ack is the last Seen record of a log that is not closed. A site has one such
// log, except briefly after it was rolled back past the opening of another.
type ack struct {
	_    struct{} `cbor:",toarray"`
	Site string
	At   record.Dot
	Seen record.Seen
}

// has reports whether the log's site held a record when it last said so.
func (a *ack) has(d record.Dot) bool { return a.At.Log == d.Log || a.Seen.Vector.Has(d) }

// unsyncedAcks returns the acknowledgements of the logs that are not synced. Of
// the others, which are nearly always all, it doesn't decode the vectors.
func unsyncedAcks(r kv.Reader) (acks []ack) {
	type outline struct {
		_        struct{} `cbor:",toarray"`
		Site, At cbor.RawMessage
		Seen     struct {
			_      struct{} `cbor:",toarray"`
			Vector cbor.RawMessage
			Synced bool
		}
	}
	for _, v := range ackTable.key().all(r) {
		if !kv.Decode[outline](v).Seen.Synced {
			acks = append(acks, kv.Decode[ack](v))
		}
	}
	return acks
}

func (u *update) applySeen(r *record.Record) {
	for _, log := range sortedLogs(r.Body.Seen.Vector) {
		if head := loadHead(u.tx, log); log != r.At.Log && head.Site == r.Site && !head.Closed {
			head.Closed = true
			kv.Store(u.tx, logTable.key().log(log), &head)
			u.tx.Delete(ackTable.key().log(log))
		}
	}
	if !loadHead(u.tx, r.At.Log).Closed {
		kv.Store(u.tx, ackTable.key().log(r.At.Log), &ack{Site: r.Site, At: r.At, Seen: *r.Body.Seen})
	}
	u.reconsider()
}

// reconsider notes that who is waited for may have changed.
func (u *update) reconsider() {
	u.agreed = nil
	u.Reap = nil
	if len(take(releasedIndex.key().all(u.tx), 1)) > 0 {
		u.Reap = releasedIndex.key()
	}
}

// agreement answers what the sites have acknowledged.
type agreement struct {
	*Catalog
	sites []member // by name
	acks  []ack
	// present, while the site is Replaying, are the sites as its summaries have them.
	present []member
	lone    bool
}

func (c *Catalog) loadAgreement(r kv.Reader) *agreement {
	a := &agreement{Catalog: c, sites: loadMembers(r)}
	if b := loadRebuild(r); b.replaying() {
		a.present, a.lone = heardMembers(r), b.Lone
	}
	for _, v := range ackTable.key().all(r) {
		a.acks = append(a.acks, kv.Decode[ack](v))
	}
	return a
}

func (u *update) agreement() *agreement {
	if u.agreed == nil {
		u.agreed = u.loadAgreement(u.tx)
	}
	return u.agreed
}

// members returns the sites that no one has retired.
func (a *agreement) members() []string { return unretired(a.sites) }

func unretired(sites []member) []string {
	var names []string
	for _, m := range sites {
		if !m.Retired {
			names = append(names, m.Site.Name)
		}
	}
	return names
}

// lacking returns the members that have not acknowledged a record.
func (a *agreement) lacking(d record.Dot) []string { return a.lackingAmong(a.members(), d) }

func (a *agreement) lackingAmong(sites []string, d record.Dot) []string {
	return slices.DeleteFunc(sites, func(site string) bool {
		heard := false
		for _, ack := range a.acks {
			if ack.Site == site {
				heard = true
				if !ack.has(d) {
					return false
				}
			}
		}
		return heard
	})
}

// unaware returns the members that have not acknowledged a site's log, other
// than that site and those about to be retired. Half a history may lack a member,
// or call it retired, so those that the summaries name count too.
func (a *agreement) unaware(site string, log record.Log, retiring []string) []string {
	members := slices.Concat(a.members(), unretired(a.present))
	slices.Sort(members)
	return slices.DeleteFunc(a.lackingAmong(slices.Compact(members), record.Dot{Log: log, Seq: 1}), func(other string) bool {
		return other == site || slices.Contains(retiring, other)
	})
}

// admits reports whether a site's log is synced. Records arrive in causal
// order, so with a member's acknowledgement comes all that the member held of
// the site's older logs.
func (a *agreement) admits(site string, log record.Log, retiring []string) bool {
	return len(a.sites) > 0 && !a.lone && len(a.unaware(site, log, retiring)) == 0
}

// waitingFor returns the sites that keep a life from being freed, perhaps more than once.
func (a *agreement) waitingFor(l *life) []string {
	var sites []string
	if !l.releasedBy(a.Site) {
		sites = append(sites, a.Site)
	}
	for _, m := range a.sites {
		switch {
		case l.Abandoned || a.released(m.Site.Name, l):
		case !m.Retired:
			sites = append(sites, m.Site.Name)
		case a.obeys(ruleAcknowledgeRetirement):
			// Any of these may hold an undelete or a commit of the retired site.
			sites = append(sites, a.lacking(m.Changed.At)...)
		}
	}
	return sites
}

// released reports whether a site has released a life and still knows it. A
// release in a closed log may have been on its way while the site was rolled
// back, so it counts only once the site's current log has seen it.
func (a *agreement) released(site string, l *life) bool {
	return slices.ContainsFunc(l.Releases, func(r release) bool {
		return r.Site == site && !slices.ContainsFunc(a.acks, func(current ack) bool {
			vouches := current.has(r.At) && (current.Seen.Synced || !a.obeys(ruleSyncFirst))
			return current.Site == site && !vouches && a.obeys(ruleVouch)
		})
	})
}

// mayPromise refuses an undelete, hold or change of membership that this site
// could not stand by, since it may have forgotten a release.
func (u *update) mayPromise(retiring []string) error {
	if err := u.MaySpeak(u.tx); err != nil {
		return err
	}
	a := u.agreement()
	if members := a.members(); len(members) > 0 && !slices.Contains(members, u.Site) {
		return rpc.Errorf(rpc.Retired, "site %s is not a member of the mesh: use another site, or add this one there with `meshvault site add`", u.Site)
	}
	if u.Synced || !u.obeys(ruleSyncFirst) || a.admits(u.Site, u.Log, retiring) {
		return nil
	}
	if len(a.sites) == 0 || a.lone {
		return rpc.Errorf(rpc.Unavailable, "site %s is still starting", u.Site)
	}
	return rpc.Errorf(rpc.Conflict, "site %s has not heard from %s since it last started, so it may be out of date: "+
		"wait for that, use another site, or `meshvault site retire` a site that is gone for good",
		u.Site, strings.Join(a.unaware(u.Site, u.Log, retiring), ", "))
}

// Unsynced returns the members that this site must still hear from before it
// may release, undelete, hold or change membership.
func (c *Catalog) Unsynced(r kv.Reader) []string {
	if s := loadState(r); !s.Synced {
		return c.loadAgreement(r).unaware(c.Site, s.Log, nil)
	}
	return nil
}
