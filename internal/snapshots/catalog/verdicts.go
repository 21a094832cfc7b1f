package catalog

import (
	"bytes"
	"iter"
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

// Judge records the detector's verdicts and tells the other sites. It passes over snapshots that are unknown, or judged already in that round.
func (ls *Listings) Judge(tx kv.Tx, judgements ...record.Judgement) {
	u := ls.log.begin(tx)
	u.announceVerdicts(slices.DeleteFunc(slices.Clone(judgements), func(j record.Judgement) bool {
		s := load(tx, j.ID)
		if s == nil {
			return true
		}
		v := verdictOf(tx, s)
		return j.Verdict.Round < v.Round || j.Verdict.Round == v.Round && v.Judged
	}))
	u.finish()
}

// Unjudged yields the visible snapshots whose verdict is pending, by host and dataset and then oldest first.
// It leaves a reopened verdict to the keepers, which have all that it must be compared with.
func (sn *Snapshots) Unjudged(r kv.Reader) iter.Seq2[DatasetName, record.ID] {
	return func(yield func(DatasetName, record.ID) bool) {
		view := sn.viewer(r)
		for k := range table.UnjudgedIndex.Key().All(r) {
			name, id := datasetOf(k), table.LastID(k)
			if (view.keeps(name.Host) || verdictOf(r, load(r, id)).Round == 0) && !yield(name, id) {
				return
			}
		}
	}
}

func verdictOf(r kv.Reader, s *stored) record.Verdict {
	v := s.snapshot.OwnVerdict()
	if v.Pending() {
		v, _ = kv.Load[record.Verdict](r, table.Verdicts.Key().ID(s.id))
	}
	return v
}

func (u *update) announceVerdicts(judgements []record.Judgement) {
	const envelope = 1 << 10
	for batch := range slices.Chunk(judgements, u.limits.batch) {
		// Release 0.4 must make the same records, so only a batch that no site would accept is split.
		if half := len(batch) / 2; half > 0 && len(kv.Encode(batch)) > record.MaxSize-envelope {
			u.announceVerdicts(batch[:half])
			u.announceVerdicts(batch[half:])
		} else {
			u.append(record.Body{Verdicts: batch})
		}
	}
}

// applyVerdicts merges each verdict with those that other sites have reached meanwhile. foreign says that they are from another log.
func (u *update) applyVerdicts(judgements []record.Judgement, foreign bool) {
	for _, j := range judgements {
		if s := load(u.tx, j.ID); s != nil && (j.Verdict.Judged || j.Verdict.Round > 0) {
			old := verdictOf(u.tx, s)
			merged := old.Merge(j.Verdict)
			if foreign && kv.Format(u.tx) >= 6 && revived(u.tx, s) && !bytes.Equal(kv.Encode(old), kv.Encode(merged)) {
				u.revived = append(u.revived, s.id)
			}
			kv.Store(u.tx, table.Verdicts.Key().ID(s.id), &merged)
			u.tx.Delete(place(table.UnjudgedIndex, &s.snapshot, s.id))
			u.indexUnjudged(s)
		}
	}
}

// revived reports whether a snapshot has a life that is not its commit's.
func revived(r kv.Reader, s *stored) bool {
	return slices.ContainsFunc(s.Lives, func(l life) bool { return !ledger.IsCommit(r, l.Born) })
}

// restateVerdicts repeats the verdict on a snapshot that has a new life, whichever of the two arrived last.
// A site that has freed the snapshot, or that hears of it only from that life, has no use of the earlier records.
func (u *update) restateVerdicts() {
	var known []record.Judgement
	for _, id := range with(u.revived) {
		if v, judged := kv.Load[record.Verdict](u.tx, table.Verdicts.Key().ID(id)); judged && !ledger.Superseded(u.tx) {
			known = append(known, record.Judgement{ID: id, Verdict: v})
		}
	}
	u.revived = nil
	u.announceVerdicts(known)
}

// indexUnjudged is for a snapshot that has become visible or ceased to be, or whose verdict was reopened.
func (u *update) indexUnjudged(s *stored) {
	switch k := place(table.UnjudgedIndex, &s.snapshot, s.id); {
	case verdictOf(u.tx, s).Judged:
	case s.visible():
		u.tx.Set(k, nil)
	default:
		u.tx.Delete(k)
	}
}
