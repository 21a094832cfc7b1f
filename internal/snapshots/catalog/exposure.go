package catalog

import (
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

// Members free an expired snapshot without a retired site's release once they all have the record of its retirement.
// Suppose that the retired site had changed a policy, or forgotten the snapshot's successor, and that the retirement's author
// had not heard of that. The members may then free the snapshot before they learn that its expiry is in doubt.
//
// The retired site's copy of such a snapshot is exposed: only that site can still judge the expiry again, even if a checkpoint
// has dropped the expiry's record. The copy stays exposed whatever the members hear later, since they keep no trace of what they freed.

func (u *update) retired(site string) bool {
	m, _ := members.Recorded(u.tx, site)
	return m.Retired
}

// noteRetirement exposes what rests on the changes and forgets that a retirement had not heard of.
func (u *update) noteRetirement(knew record.Vector) {
	if missesChange(u.tx, knew) {
		u.exposeAll()
	}
	for _, forget := range table.Take(table.Forgets.Key().All(u.tx), -1) {
		if !knew.Has(kv.Decode[record.Dot](forget.Value)) {
			u.exposeParents(load(u.tx, idOfLifeKey(forget.Key)))
		}
	}
}

func (u *update) exposeAll() {
	if u.retired(u.Site) {
		u.tx.Set(table.Exposed.Key(), nil)
	}
}

func (u *update) exposeParents(s *stored) {
	if !u.retired(u.Site) {
		return
	}
	for _, id := range s.Up {
		parent := load(u.tx, id)
		for _, l := range parent.Lives {
			u.tx.Set(lifeKey(table.Exposed, parent, l.Born), nil)
		}
	}
}

// passExposureOn exposes a snapshot's parents when an exposed life of the snapshot is freed.
func (u *update) passExposureOn(s *stored, born record.Dot) {
	if life := lifeKey(table.Exposed, s, born); u.exposed(life) {
		u.tx.Delete(life)
		u.exposeParents(s)
	}
}

func (u *update) exposed(k table.Key) bool {
	_, is := u.tx.Get(k)
	return is
}

func (u *update) anyExposed() bool { return len(table.Take(table.Exposed.Key().All(u.tx), 1)) > 0 }

// noteDroppedExpiry is for a retired site that learns from a checkpoint that a life has expired, but not who expired it.
// The life's own position stands in for that of the expiry, until it is doubted.
func (u *update) noteDroppedExpiry(s *stored, l *life) {
	if u.retired(u.Site) && s.Listed && u.anyExposed() {
		kv.Store(u.tx, lifeKey(table.PolicyExpiries, s, l.Born), &l.Born)
	}
}

// doubtDroppedExpiries puts in doubt, once, the expiries that noteDroppedExpiry has recorded: all of them if a change
// of the policies has exposed them, and otherwise those that a forget has exposed and on whose snapshots nothing builds.
func (u *update) doubtDroppedExpiries(checkpoint record.Dot) {
	if !u.anyExposed() {
		return
	}
	for _, expiry := range table.Take(table.PolicyExpiries.Key().All(u.tx), -1) {
		if kv.Decode[record.Dot](expiry.Value) != table.LastDot(expiry.Key) {
			continue
		}
		if u.exposed(table.Exposed.Key()) || u.exposed(table.Exposed.Rekey(expiry.Key)) && !u.carries(idOfLifeKey(expiry.Key)) {
			u.doubt(expiry.Key)
			kv.Store(u.tx, expiry.Key, &checkpoint)
		}
	}
}
