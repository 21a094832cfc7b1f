package invariant

import (
	"slices"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/test/lab/checker"
)

// judgeMarks compares the stored verdicts with a full mark. A sweep may carry them all out at any
// time, so they may leave no chunk that is needed without a copy, whether or not that sweep comes.
// The sweep itself adds the snapshots that became pending after the condemnation, so those are judged at the drop.
func (w *Watcher) judgeMarks(s *site, verdicts []*packtable.Verdict, afterLoss bool) {
	deadIn := map[chunk.Name][]packtable.Number{}
	for _, v := range verdicts {
		if afterLoss {
			w.Violate(checker.Kept, "at %s the verdict on pack %d has outlasted a loss", s.name(), v.Pack)
		}
		if s.packs[v.Pack].Condemned == 0 {
			w.Violate(checker.Kept, "at %s the verdict on pack %d has outlasted a pardon", s.name(), v.Pack)
		}
		for i, name := range w.Contents.packs[s.packs[v.Pack].ID] {
			if !v.Live.Has(i) {
				deadIn[name] = append(deadIn[name], v.Pack)
			}
		}
	}
	doomed := map[chunk.Name]consensus.Position{}
	for name, packs := range deadIn {
		if len(packs) == len(s.holders[name]) {
			var condemned []consensus.Position
			for _, n := range packs {
				condemned = append(condemned, s.packs[n].Condemned)
			}
			doomed[name] = slices.Min(condemned)
		}
	}
	if len(doomed) > 0 {
		w.judgeLoss(s, doomed, "has not marked")
		w.judgeBucketLoss(s, doomed, "has not marked")
	}
}
