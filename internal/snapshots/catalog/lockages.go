package catalog

import (
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
)

// A lock can't be undone, so a policy's lock should not bring back a snapshot that was made before the policy. But a date
// proves nothing, since its site's clock may have been slow. The proof is a comparison of running times: the snapshot's site
// has had it for longer than the policy can have existed. Without that proof the snapshot comes back.

// AgeQuestion asks whether some expired snapshots are older than the start of a locking policy.
type AgeQuestion struct {
	Start record.Dot
	// Author is the site that wrote the start, or empty if that is not known. Origin is the one that committed the snapshots.
	Author, Origin string
	Snapshots      []record.ID
}

// AgeAnswer has those of an AgeQuestion's snapshots that have proved to be older than the start, and the others.
type AgeAnswer struct {
	Start         record.Dot
	Older, Others []record.ID
}

// AgeQuestions returns a batch of each policy's open questions.
func (lv *Lives) AgeQuestions(r kv.Reader) (all []AgeQuestion) {
	if isEmpty(r, table.Covers.Key().Number(awaitsAges)) || !lv.mayRecordCovers(r) {
		return nil
	}
	for _, t := range lockTerms(r) {
		for _, row := range table.Take(t.covers(awaitsAges).All(r), lv.limits.batch) {
			id, origin := table.LastID(row.Key), ""
			if s := load(r, id); s != nil {
				origin = s.snapshot.Origin
			}
			i := slices.IndexFunc(all, func(q AgeQuestion) bool { return q.Start == t.Start && q.Origin == origin })
			if i < 0 {
				i, all = len(all), append(all, AgeQuestion{Start: t.Start, Author: t.Author, Origin: origin})
			}
			all[i].Snapshots = append(all[i].Snapshots, id)
		}
	}
	return all
}

// AnswerAges leaves the older snapshots in the trash at every site, and brings back the others.
func (lv *Lives) AnswerAges(tx kv.Tx, a *AgeAnswer) {
	if !lv.mayRecordCovers(tx) {
		return
	}
	u, t := lv.log.begin(tx), lockTerm{Start: a.Start}
	settled := func(id record.ID) bool { return isEmpty(tx, t.covers(awaitsAges).ID(id)) }
	if older := slices.DeleteFunc(slices.Clone(a.Older), settled); len(older) > 0 {
		u.append(record.Body{Spared: &record.Covered{Start: a.Start, Snapshots: older}})
	}
	for _, id := range a.Others {
		if cover, open := kv.Load[record.Lock](tx, t.covers(awaitsAges).ID(id)); open {
			tx.Delete(t.covers(awaitsAges).ID(id))
			kv.Store(tx, t.covers(revives).ID(id), &cover)
			u.coversChanged = true
		}
	}
	u.finish()
}

// applySpared drops the covers that a Spared record names, and keeps a later Covered record from giving them again.
func (u *update) applySpared(spared *record.Covered) {
	t, stands := kv.Load[lockTerm](u.tx, table.LockTerms.Key().Dot(spared.Start))
	if !stands || kv.Format(u.tx) < 7 {
		return
	}
	for _, id := range spared.Snapshots {
		if load(u.tx, id) != nil {
			u.tx.Delete(t.covers(awaitsAcks).ID(id))
			u.tx.Delete(t.covers(awaitsAges).ID(id))
			u.tx.Set(t.covers(isSpared).ID(id), nil)
			u.enforceCovers(id)
		}
	}
	u.coversChanged = true
}

// LockStart returns a running time that this site had reached before it started a locking policy, and the date of that start.
// The first is zero if another site wrote the start, or this one no longer knows.
func LockStart(r kv.Reader, start record.Dot) (ran time.Duration, date time.Time) {
	t, _ := kv.Load[lockTerm](r, table.LockTerms.Key().Dot(start))
	return t.Ran, time.UnixMilli(t.DateMillis)
}

// arrivalLag allows for how far the running time that a snapshot notes on arrival is behind. The leader ticks once a minute.
const arrivalLag = 5 * time.Minute

// LeastAge returns for how long a snapshot has surely existed, given the leader's running time and date. It is zero for an unknown one.
func (tr *Trash) LeastAge(r kv.Reader, id record.ID, running time.Duration, date time.Time) (age time.Duration) {
	s := load(r, id)
	if s == nil {
		return 0
	}
	age = max(0, min(running-duration(s.Arrived)-arrivalLag, date.Sub(committedAt(&s.snapshot))))
	for _, l := range s.Lives {
		if l.Since != 0 { // A trash period starts from a fresh reading.
			age = max(age, running-duration(l.Since))
		}
	}
	return age
}
