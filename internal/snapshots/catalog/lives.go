package catalog

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/formats"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
)

// Lives begins and ends the lives of snapshots: it expires, undeletes, holds and locks them.
type Lives struct {
	*rules
	log *Log
}

// Of returns what keeps some snapshots now: their commits, undeletes and holds.
func (lv *Lives) Of(r kv.Reader, ids []record.ID) []record.Dot { return LivesOf(r, ids...) }

// LivesOf is Lives.Of.
func LivesOf(r kv.Reader, ids ...record.ID) (lives []record.Dot) {
	for _, id := range ids {
		if s := load(r, id); s != nil {
			for _, l := range s.Lives {
				lives = append(lives, l.Born)
			}
		}
	}
	return lives
}

// Latest is Of, with only the last life of each log, which tells Check as much. So a call does not grow with each hold and lock.
func (lv *Lives) Latest(r kv.Reader, ids []record.ID) (lives []record.Dot) {
	if kv.Format(r) < 7 || formats.BetweenSites(r) < 7 {
		return lv.Of(r, ids)
	}
	last := Spanning(lv.Of(r, ids))
	for _, log := range ledger.SortedLogs(last) {
		lives = append(lives, record.Dot{Log: log, Seq: last[log]})
	}
	return lives
}

// Spanning returns the least vector that has some positions.
func Spanning(lives []record.Dot) record.Vector {
	last := record.Vector{}
	for _, born := range lives {
		last[born.Log] = max(last[born.Log], born.Seq)
	}
	return last
}

// Check refuses if one of the snapshots has been undeleted or held since Of or Latest returned these.
// So a request that has waited at a paused node can't undo a later one.
func (lv *Lives) Check(r kv.Reader, ids []record.ID, lives []record.Dot) error {
	known := make(map[record.Dot]bool, len(lives))
	for _, born := range lives {
		known[born] = true
	}
	var earlier record.Vector
	if kv.Format(r) >= 7 {
		earlier = Spanning(lives)
	}
	isNew := func(l life) bool { return !l.expired() && !known[l.Born] && !earlier.Has(l.Born) }
	for _, id := range ids {
		if s := load(r, id); s != nil && slices.ContainsFunc(s.Lives, isNew) {
			return rpc.Errorf(rpc.Conflict, "snapshot %s has been undeleted or held since this command began", id.Short())
		}
	}
	return nil
}
