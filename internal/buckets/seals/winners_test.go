package seals_test

import (
	"context"
	"maps"
	"slices"

	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/s3/bucket"
)

// keepWinners has a site that has found a clash write again what the winning sides show, and tells the oracle of those writes.
func (w *world) keepWinners(x *site, won [2]bool, ours, theirs *snapshot) {
	if w.without != "" {
		return
	}
	merged := w.nodes.Done(x.state, nil)
	keep := func(sides [2]tree.State, won [2]bool) tree.State {
		return w.nodes.Done(tree.KeepWinners(context.Background(), w.nodes, merged, sides, won, bucket.DefaultLongestLock))
	}
	x.state = keep([2]tree.State{ours.State, theirs.State}, won)
	w.require(x.state.Root == keep([2]tree.State{theirs.State, ours.State}, [2]bool{won[1], won[0]}).Root, same)

	before, after := currentVersions(w.nodes.Versions(merged)), currentVersions(w.nodes.Versions(x.state))
	wanted := map[string][]string{}
	for _, sides := range [][2]*snapshot{{ours, theirs}, {theirs, ours}} {
		if !w.hasWon(sides[0], sides[1], x.ops) {
			continue
		}
		for key, v := range currentVersions(w.nodes.Versions(sides[0].State)) {
			if now, has := before[key]; !v.DeleteMarker && (!has || now.DeleteMarker || now.ID > v.ID) {
				wanted[key] = append(wanted[key], v.ETag)
			}
		}
	}
	for key := range wanted {
		w.require(after[key].ID != before[key].ID && slices.Contains(wanted[key], after[key].ETag), winnerLacks)
	}
	for _, key := range slices.Sorted(maps.Keys(after)) {
		w.require(after[key].ID == before[key].ID || wanted[key] != nil, revived)
	}
	w.recordCopies(x, merged)
}

// recordCopies tells the oracle of the writes that have taken a site from merged to its state.
func (w *world) recordCopies(x *site, merged tree.State) {
	had := w.nodes.Versions(merged)
	for _, v := range slices.Backward(w.nodes.Versions(x.state)) {
		if slices.ContainsFunc(had, func(old bucket.Version) bool { return old.ID == v.ID }) {
			continue
		}
		write := tree.Write{Number: x.state.Writes.Heads[0], Add: &v}
		if i := slices.IndexFunc(had, func(old bucket.Version) bool { return old.Key == v.Key && old.Null }); i >= 0 && v.Null {
			write.Remove = &had[i]
		}
		w.reached["written again"]++
		x.bytes = x.bytes.with(set[string]{v.ID: true})
		isSame := func(o op) bool { return o.write.Number == write.Number && o.write.Add.ID == v.ID }
		if n := slices.IndexFunc(w.ops, isSame); n >= 0 { // Another site has merged the same seals.
			x.ops = x.ops.with(set[int]{n: true})
		} else {
			w.record(x, write)
		}
	}
}

// hasWon reports whether a merge makes a side's object current under a key that the other side wrote without knowing of it.
func (w *world) hasWon(side, other *snapshot, merged set[int]) bool {
	shown, outranked := w.expected(merged)
	isNewPut := func(v bucket.Version, to *snapshot) bool {
		return !w.bytesOf(to.State)[v.ID] && slices.ContainsFunc(w.livesOf(merged), func(l *life) bool {
			return l.ID == v.ID && l.kind == bucket.WholeLock && !slices.ContainsFunc(slices.Collect(maps.Keys(to.ops)), func(n int) bool { return slices.Contains(w.ops[n].began, l) })
		})
	}
	has := func(all []bucket.Version, v bucket.Version) bool {
		return slices.ContainsFunc(all, func(o bucket.Version) bool { return o.ID == v.ID })
	}
	theirs := w.nodes.Versions(other.State)
	for key, winner := range currentVersions(shown) {
		loser, both := currentVersions(theirs)[key]
		if both && winner.ETag != loser.ETag && !winner.DeleteMarker && !loser.DeleteMarker && !has(theirs, winner) && isNewPut(winner, other) && (has(outranked, loser) || isNewPut(loser, side)) {
			return true
		}
	}
	return false
}

func currentVersions(all []bucket.Version) map[string]bucket.Version {
	newest := map[string]bucket.Version{}
	for _, v := range slices.Backward(all) {
		newest[v.Key] = v
	}
	return newest
}
