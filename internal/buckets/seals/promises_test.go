package seals_test

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/s3/bucket"
)

// violation is what a history panics with when it breaks a promise.
type violation string

const (
	linear     violation = "Linear: a site's own write is not current"
	causal     violation = "Prefix: a site shows a write without an earlier one"
	faithful   violation = "Prefix: a state is not that of its writes"
	forwards   violation = "Prefix: a site went back"
	same       violation = "Same: the sites differ in the end"
	surviving  violation = "Same: a write that a surviving site had is lost"
	apart      violation = "Apart: a clash was missed or made up"
	rewind     violation = "Rewind: a removed version is gone"
	locked     violation = "Locked: a locked version is gone"
	revived    violation = "Deleted: a version is back although no lock kept it"
	settings   violation = "Deleted: a bucket has the settings of one that was removed"
	kept       violation = "Saved and Kept: an object lacks its bytes"
	unusable   violation = "the program's bucket is broken"
	unreported violation = "the program's bucket is broken without a clash"
)

func (w *world) require(ok bool, v violation) {
	if !ok {
		panic(v)
	}
}

// op is the oracle's record of one write. The oracle knows nothing of vectors or trees: it works out a state from the set of its operations.
type op struct {
	write tree.Write
	saw   set[int]
	began []*life
	ended []*life
	// lifted are the lives that stay, and lose the part of their lock that the write changes.
	lifted []*life
}

type life struct {
	bucket.Version
	born record.Dot
	// kind is the kind of lock that began it, or WholeLock if the version's own write did.
	kind bucket.LockPart
}

func (w *world) livesOf(ops set[int]) (lives []*life) {
	ended := set[*life]{}
	for i := range ops {
		lives = append(lives, w.ops[i].began...)
		for _, l := range w.ops[i].ended {
			ended[l] = true
		}
	}
	lives = slices.DeleteFunc(lives, func(l *life) bool { return ended[l] })
	slices.SortFunc(lives, func(a, b *life) int {
		return cmp.Or(cmp.Compare(a.Key, b.Key), cmp.Compare(a.ID, b.ID), cmp.Compare(a.born.Log, b.born.Log))
	})
	return lives
}

// expected returns the versions that some operations leave, and the null ones that a newer one outranks.
func (w *world) expected(ops set[int]) (shown, outranked []bucket.Version) {
	var all []bucket.Version
	lifted := map[bucket.LockPart]set[*life]{bucket.HoldPart: {}, bucket.RetentionPart: {}}
	for i := range ops {
		for _, l := range w.ops[i].lifted {
			lifted[w.ops[i].write.Relocked][l] = true
		}
	}
	for _, born := range w.livesOf(ops) {
		l := *born
		if l.Lock.LegalHold = l.Lock.LegalHold && !lifted[bucket.HoldPart][born]; lifted[bucket.RetentionPart][born] {
			l.Lock.Retention = bucket.Retention{}
		}
		if len(all) == 0 || all[len(all)-1].ID != l.ID {
			all = append(all, l.Version)
		}
		v := &all[len(all)-1]
		v.Null, v.Lock.LegalHold = v.Null && l.Null, v.Lock.LegalHold || l.Lock.LegalHold
		if l.Lock.Until.After(v.Lock.Until) {
			v.Lock.Mode, v.Lock.Until = l.Lock.Mode, l.Lock.Until
		}
		v.Lock.Length = max(v.Lock.Length, l.Lock.Length)
	}
	hasNull := set[string]{}
	for _, v := range all {
		if v.Null && hasNull[v.Key] {
			v.Null = false
			if outranked = append(outranked, v); v.Lock == (bucket.Lock{}) {
				continue
			}
		}
		shown, hasNull[v.Key] = append(shown, v), hasNull[v.Key] || v.Null
	}
	return shown, outranked
}

// record tells the oracle of a write.
func (w *world) record(x *site, write tree.Write) {
	o := op{write: write, saw: x.ops}
	replace := func(v *bucket.Version, stays bool) {
		if v == nil {
			return
		}
		o.ended = append(o.ended, slices.DeleteFunc(w.livesOf(x.ops), func(l *life) bool { return l.ID != v.ID })...)
		if stays {
			o.began = append(o.began, &life{Version: *v, born: write.Number})
		}
	}
	replace(write.Remove, false)
	replace(write.Add, true)
	_, outranked := w.expected(x.ops)
	if write.Relocked == bucket.WholeLock || slices.ContainsFunc(outranked, func(v bucket.Version) bool { return v.ID == write.Relock.ID }) {
		replace(write.Relock, true)
	} else {
		w.relock(x, &o)
	}
	if write.Remove != nil && write.Remove.Null {
		for _, v := range outranked {
			if v.Key == write.Remove.Key {
				w.reached["outranked"]++
				replace(&v, v.Lock != bucket.Lock{})
			}
		}
	}
	x.ops = x.ops.with(set[int]{len(w.ops): true})
	w.ops = append(w.ops, o)
}

// relock records a change of a legal hold or of a retention, by the manual: a deleted version stays deleted unless another site has locked it meanwhile.
//
// So each lock is a reason to keep the version, until a later request sets that kind of lock again. But no request for
// a lock deletes anything. Once a site shows the version in spite of a delete, the locks that saved it have done so for good.
func (w *world) relock(x *site, o *op) {
	v, kind := *o.write.Relock, o.write.Relocked
	v.Lock = map[bucket.LockPart]bucket.Lock{bucket.HoldPart: {LegalHold: v.Lock.LegalHold}, bucket.RetentionPart: {Retention: v.Lock.Retention}}[kind]
	if v.Lock != (bucket.Lock{}) {
		o.began = []*life{{v, o.write.Number, kind}}
	}
	o.lifted = slices.DeleteFunc(w.livesOf(x.ops), func(l *life) bool { return l.ID != v.ID })
	if !w.wasDeleted(x.ops, v.ID) {
		o.ended = slices.DeleteFunc(slices.Clone(o.lifted), func(l *life) bool { return l.kind != kind })
	}
}

// wasDeleted reports whether some operations have deleted a version after each time that they wrote it.
func (w *world) wasDeleted(ops set[int], id string) bool {
	return !slices.ContainsFunc(w.livesOf(ops), func(l *life) bool { return l.ID == id && l.kind == bucket.WholeLock })
}

// checkHolds tests, without any lives, that a legal hold is on from its request until a later one lifts it, and that it keeps its version.
func (w *world) checkHolds(x *site, shown []bucket.Version) {
	isHold := func(n int) bool { return w.ops[n].write.Relock != nil && w.ops[n].write.Relocked == bucket.HoldPart }
	holds := slices.DeleteFunc(slices.Collect(maps.Keys(x.ops)), func(n int) bool { return !isHold(n) })
	for _, n := range holds {
		held := w.ops[n].write.Relock
		replaced := slices.ContainsFunc(holds, func(later int) bool { return w.ops[later].saw[n] && w.ops[later].write.Relock.ID == held.ID })
		if held.Lock.LegalHold && !replaced {
			w.require(slices.ContainsFunc(shown, func(v bucket.Version) bool { return v.ID == held.ID && v.Lock.LegalHold }), locked)
		}
	}
}

// checkDeletes tests, without any lives, that what was deleted stays so.
func (w *world) checkDeletes(x *site, shown []bucket.Version) {
	lockedApart := func(removal int) bool {
		for n := range x.ops {
			v := w.ops[n].write.Relock
			if v != nil && v.ID == w.ops[removal].write.Remove.ID && !w.ops[removal].saw[n] && v.Lock != (bucket.Lock{}) {
				return true
			}
		}
		return false
	}
	var setUps []int
	written := false
	for n := range x.ops {
		write := w.ops[n].write
		written = written || write.Add != nil
		if write.Remove != nil && slices.ContainsFunc(shown, func(v bucket.Version) bool { return v.ID == write.Remove.ID }) {
			w.require(lockedApart(n), revived)
			w.reached["a lock beat a delete"]++
		}
		if write.Settings != nil || write.RemoveBucket || !write.Create.IsZero() {
			setUps = append(setUps, n)
		}
	}
	last := slices.DeleteFunc(slices.Clone(setUps), func(n int) bool {
		return slices.ContainsFunc(setUps, func(later int) bool { return w.ops[later].saw[n] })
	})
	live := slices.DeleteFunc(slices.Clone(last), func(n int) bool { return w.ops[n].write.RemoveBucket })
	if !written && len(live) == 1 && w.ops[live[0]].write.Settings == nil { // A version brings the settings that it implies.
		w.require(x.state.Info().Settings == bucket.Settings{}, settings)
		if len(last) > 1 {
			w.reached["made again beside a removal"]++
		}
	}
}

// check tests the promises that hold at every moment.
func (w *world) check(i int) {
	x := &w.sites[i]
	shown, written := w.nodes.Versions(x.state), set[string]{}
	for n := range x.ops {
		w.require(w.ops[n].saw.within(x.ops), causal)
	}
	for n := range x.ops {
		for _, l := range w.ops[n].began {
			if !l.DeleteMarker {
				written[l.ID] = true
			}
			stays := func(v bucket.Version) bool { return v.ID == l.ID && !v.Lock.Until.Before(l.Lock.Until) }
			w.require(!l.Lock.Until.After(w.now) || slices.ContainsFunc(shown, stays) && x.state.Exists() && x.state.Info().Locking, locked)
		}
	}
	w.checkHolds(x, shown)
	w.checkDeletes(x, shown)
	want, _ := w.expected(x.ops)
	w.require(reflect.DeepEqual(shown, want) && x.state.Totals.Versions == int64(len(want)), faithful)
	w.require(w.bytesOf(x.state).within(x.bytes), kept)

	readable := w.bytesOf(x.state).with(nil)
	for z := range x.listed {
		if z.point {
			maps.Copy(readable, w.bytesOf(z.State))
		}
	}
	w.require(w.behind[i] || written.within(readable), rewind)
}

// checkClash compares what Merge has said with the promise.
func (w *world) checkClash(said bool, ours, theirs *snapshot, merged set[int]) {
	after, _ := w.expected(merged)
	lost := false
	for side, other := range map[*snapshot]*snapshot{ours: theirs, theirs: ours} {
		before, _ := w.expected(side.ops)
		lost = lost || w.losesADelete(side, other, after)
		for _, v := range before {
			dropped := !slices.ContainsFunc(after, func(other bucket.Version) bool { return other.ID == v.ID })
			replaced := current(before)[v.Key] == v.ID && current(after)[v.Key] != v.ID
			lost = lost || !v.DeleteMarker && (dropped || replaced)
		}
	}
	madeApart := !ours.ops.within(theirs.ops) && !theirs.ops.within(ours.ops)
	if ours == theirs {
		w.reached["sealed anew"]++
	} else if !madeApart {
		w.reached["merged with a seal that was too old to compare"]++
	}
	w.require(w.without != "" || said == (madeApart && lost), apart)
}

// losesADelete reports whether a merge brings a side an object under a key at which it has removed one, apart from the other.
// A removal is known for as long as its version is in the hidden folder.
func (w *world) losesADelete(side, other *snapshot, after []bucket.Version) bool {
	had := set[string]{}
	for _, l := range w.livesOf(side.ops) {
		had[l.ID] = true
	}
	gains := func(key string) bool {
		return slices.ContainsFunc(after, func(v bucket.Version) bool { return v.Key == key && !v.DeleteMarker && !had[v.ID] })
	}
	for n := range side.ops {
		if other.ops[n] {
			continue
		}
		for _, l := range w.ops[n].began {
			if l.DeleteMarker && had[l.ID] && gains(l.Key) {
				return true
			}
		}
		for _, l := range w.ops[n].ended {
			if w.ops[n].write.Remove != nil && !l.DeleteMarker && w.bytesOf(side.State)[l.ID] && gains(l.Key) {
				w.reached["a delete lost"]++
				return true
			}
		}
	}
	return false
}

// current returns the ID of each key's newest version.
func current(versions []bucket.Version) map[string]string {
	ids := map[string]string{}
	for _, v := range slices.Backward(versions) {
		ids[v.Key] = v.ID
	}
	return ids
}

// finish heals the links, lets the sites work until they have nothing to do, and tests the promises about the end.
func (w *world) finish() {
	w.trace = append(w.trace, "the links heal")
	var had set[int]
	for _, i := range w.alive {
		had = had.with(w.sites[i].ops)
		for z := range w.sites[i].listed {
			if !z.point && w.wiped <= 1 { // The model lacks the catalog's rescue of a seal whose successors are all lost.
				had = had.with(z.ops)
			}
		}
	}
	for round := 0; w.settleOnce(); round++ {
		w.require(round < 30, "the sites never settle")
	}
	first := &w.sites[w.alive[0]]
	for _, i := range w.alive {
		x := &w.sites[i]
		w.require(had.within(x.ops), surviving)
		w.require(x.head == first.head, same)
		w.require(x.state.Totals.Removed == 0, "a hidden folder is never emptied")
		for z := range x.listed {
			w.require(z.point || z == x.head, "a covered seal is never freed")
		}
		w.behind[i] = w.behind[i] && w.wiped > 1 // Two sites may have lost the same restore point.
		w.check(i)
	}
}

func (w *world) settleOnce() (busy bool) {
	w.now = w.now.Add(10 * pointPeriod)
	for _, i := range w.alive {
		x := &w.sites[i]
		busy = busy || len(x.journal) > 0
		w.sealJournal(x)
		for _, j := range w.alive {
			busy = w.gossip(x, j) || busy
			for y := &w.sites[j]; len(fetchable(x, y)) > 0; busy = true {
				w.fetch(x, y, fetchable(x, y)[0])
			}
		}
		for steps := 0; w.adopt(x); steps++ {
			busy = true
			w.require(steps < 100, "a site never stops merging")
		}
		listed := len(x.listed)
		did := []bool{w.expire(x), w.empty(x), w.point(x)}
		w.collect(x)
		busy = busy || slices.Contains(did, true) || len(x.listed) != listed
		w.check(i)
	}
	return busy
}
