package seals_test

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/s3/bucket"
)

// rule is a rule that the model can do without. It then misuses the real code, which has no switches.
type rule string

const (
	sealHoldsAll             rule = "a seal holds the whole state"
	newLogAfterRestart       rule = "numbers belong to a log that is new after a restart"
	everyMemberListsACover   rule = "a seal expires once every member lists a cover"
	lockBeginsALife          rule = "a change of lock begins a life"
	writeRanksHighest        rule = "a write ranks above all versions of its key"
	hiddenFolder             rule = "removed versions move to a hidden folder"
	everyMemberListsThePoint rule = "they leave it once every member lists a point"
	journalIsARoot           rule = "the journal is a root"
	clashNeedsNoCommonKey    rule = "a clash needs no common key"
	clashUndoesNoDeletes     rule = "a clash undoes no deletes"
)

func (w *world) deviateInSeal(x *site, z *snapshot) {
	switch w.without {
	case hiddenFolder:
		x.state = w.nodes.Done(tree.Empty(context.Background(), w.nodes, x.state, x.state))
		z.State = x.state
	case sealHoldsAll: // Each site seals a tree of its own writes.
		z.State, z.ops = tree.State{}, set[int]{}
		for _, n := range slices.Sorted(maps.Keys(x.ops)) {
			if write := w.ops[n].write; n == 0 || write.Number.Log == x.log {
				z.State, z.ops[n] = w.nodes.Apply(z.State, write), true
			}
		}
	}
}

func (w *world) deviateInWrite(x *site, write *tree.Write, stamp bucket.Stamp) {
	switch {
	case w.without == writeRanksHighest && write.Add != nil: // The clock alone ranks it.
		write.Add.ID = fmt.Sprintf("%016x%s", ^uint64(stamp.Time.UnixMicro()), stamp.Write)
	case w.without == newLogAfterRestart: // The site goes on from the last number of which it knows.
		x.numbered = max(x.numbered, x.state.Writes.Vector()[x.log]+1)
		write.Number.Seq = x.numbered
	case w.without == lockBeginsALife && write.Relock != nil: // The old life gets the new lock.
		lives, writes := w.livesOf(x.ops), x.state.Writes
		born := lives[slices.IndexFunc(lives, func(l *life) bool { return l.ID == write.Relock.ID })].born
		for _, again := range []tree.Write{{Number: born, Relock: write.Relock}, {Number: record.Dot{Log: born.Log, Seq: writes.Vector()[born.Log]}}} {
			x.state.Writes = tree.Writes{}
			x.state = w.nodes.Apply(x.state, again)
		}
		x.state.Writes = writes
	}
}

// deviateInClash returns whether the site takes a merge for a clash.
func (w *world) deviateInClash(x *site, clash bool, ours, theirs *snapshot) bool {
	switch {
	case w.without == clashNeedsNoCommonKey:
		_, outranked := w.expected(x.ops)
		return len(outranked) > 0
	case w.without == clashUndoesNoDeletes && clash:
		for _, v := range slices.Concat(w.nodes.Versions(ours.State), w.nodes.Versions(theirs.State)) {
			if current(w.nodes.Versions(x.state))[v.Key] == "" {
				w.put(x, v.Key, v.ETag)
			}
		}
	}
	return clash
}
