package catalog

import (
	"iter"

	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/internal/table"
)

// lifeName names one life of a snapshot.
type lifeName struct {
	id   record.ID
	born record.Dot
}

// ancestorsFirst returns so many lives at most that are ready: candidates, and before each the ready lives of its ancestors.
//
// The indexes hold lives log by log. Where sites build on each other's snapshots, freeing in that order
// has bypass link each snapshot of the other logs to its elders, which dropImpliedLinks must then undo.
func (c *rules) ancestorsFirst(r kv.Reader, most int, candidates iter.Seq2[*stored, *life], ready func(*stored, *life) bool) (batch []lifeName) {
	seen, deepest := map[record.Dot]bool{}, c.limits.batch // A stretch from the middle of a history will do, if it spans all logs.
	if kv.Format(r) < 5 {
		deepest = 0
	}
	var visit func(s *stored, l *life, depth int)
	visit = func(s *stored, l *life, depth int) {
		if seen[l.Born] {
			return
		}
		if seen[l.Born] = true; !ready(s, l) {
			return
		}
		for _, id := range s.Up {
			if depth == deepest || len(batch) == most {
				break
			}
			if ancestor := load(r, id); ancestor != nil {
				for i := range ancestor.Lives {
					visit(ancestor, &ancestor.Lives[i], depth+1)
				}
			}
		}
		if len(batch) < most {
			batch = append(batch, lifeName{s.id, l.Born})
		}
	}
	for s, l := range candidates {
		if visit(s, l, 0); len(batch) == most {
			break
		}
	}
	return batch
}

// livesIn yields the lives that some rows of an index name.
func livesIn(r kv.Reader, rows iter.Seq2[[]byte, []byte]) iter.Seq2[*stored, *life] {
	return func(yield func(*stored, *life) bool) {
		for k, id := range rows {
			if s := load(r, record.ID(id)); !yield(s, s.life(table.LastDot(k))) {
				return
			}
		}
	}
}

// each yields rows as a scan does.
func each(rows []table.Row) iter.Seq2[[]byte, []byte] {
	return func(yield func(k, v []byte) bool) {
		for _, row := range rows {
			if !yield(row.Key, row.Value) {
				return
			}
		}
	}
}
