package catalog

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Lives begins and ends the lives of snapshots: it expires, undeletes, holds and locks them.
type Lives struct {
	*rules
	log *Log
}

// Of returns what keeps some snapshots now: their commits, undeletes and holds.
func (lv *Lives) Of(r kv.Reader, ids []record.ID) (lives []record.Dot) {
	for _, id := range ids {
		if s := load(r, id); s != nil {
			for _, l := range s.Lives {
				lives = append(lives, l.Born)
			}
		}
	}
	return lives
}

// Check refuses if one of the snapshots has been undeleted or held since Of returned these.
// So a request that has waited at a paused node can't undo a later one.
func (lv *Lives) Check(r kv.Reader, ids []record.ID, lives []record.Dot) error {
	known := make(map[record.Dot]bool, len(lives))
	for _, born := range lives {
		known[born] = true
	}
	for _, id := range ids {
		if s := load(r, id); s != nil && slices.ContainsFunc(s.Lives, func(l life) bool { return !l.expired() && !known[l.Born] }) {
			return rpc.Errorf(rpc.Conflict, "snapshot %s has been undeleted or held since this command began", id.Short())
		}
	}
	return nil
}
