package seals

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/record"
)

// Lacks reports whether a member lists a seal with a write of one of the chosen logs that the head lacks.
// A record names only the latest logs. So any of the suspects may have such a write, if it omits some and the head does not cover it.
func (b *Bucket) Lacks(chosen func(record.Log) bool, suspects map[*Seal]bool) bool {
	has := record.Vector{}
	for s := range b.coveredBy(b.Head) {
		for _, d := range s.State.Writes.Recent {
			has[d.Log] = max(has[d.Log], d.Seq)
		}
	}
	return slices.ContainsFunc(b.Seals, func(s *Seal) bool {
		names := slices.ContainsFunc(s.State.Writes.Recent, func(d record.Dot) bool { return !has.Has(d) && chosen(d.Log) })
		mayHide := suspects[s] && s.State.Writes.MayOmit() && !b.coveredBy(b.Head)[s]
		return len(s.Sites) > 0 && (names || mayHide)
	})
}
