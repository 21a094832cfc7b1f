package catalog

import (
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
)

// The members free a life without a site's release only once they all have its retirement, and so all that the
// retirement knew. A change of the policies or a forget that it had not heard of may reach them too late for any doubt.
// The retired site's copies are then exposed: only it can still judge their expiries, even those that a checkpoint has dropped.
// What the members hear later does not end that, since they keep no trace of why they freed a life.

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

// passExposureOn is for a life that has gone.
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

// doubtDroppedExpiries doubts those expiries, once, if a change of the policies has exposed
// them, or if a forget has and nothing builds on their snapshots.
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
