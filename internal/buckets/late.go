package buckets

import (
	"fmt"
	"hash/maphash"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
)

// No write undoes one that has arrived after it, since its client may have left in between. If the later write
// has replaced the key whatever it held, in a bucket without versions, an unconditional write counts as the earlier of the two.
// Any other is refused, and a living client sends it again. See journal/late-requests.md.
//
// The leader remembers the last arrivals that have changed each object. For what it can't remember, which is what other leaders
// and other sites have done and what is long past, it looks in the bucket for a write that the position lacks.
// A change that leaves no write there, such as a delete of a missing key, is recorded in the site's state instead.

var errOvertaken = s3err.Overloaded.Withf("Another request has changed the same object meanwhile. Try again.")

// rememberedObjects is the fewest of which a leader remembers the marks. It remembers at most twice as many.
const rememberedObjects = 1 << 16

// object is the hash of what an order changes: a key, a part of an upload, or a bucket itself.
type object [2]uint64

var objectSeeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

// target says what an order changes.
type target struct {
	bucket      bucket.ID
	key, upload string
	part        int
}

func (t target) object() object {
	return object{maphash.Comparable(objectSeeds[0], t), maphash.Comparable(objectSeeds[1], t)}
}

// inState is the name by which the site's state records a change of the target that leaves no write in its bucket.
func (t target) inState() rpc.Object {
	return rpc.Object{Kind: "key", Name: fmt.Sprintf("%s/%s/%s/%d/%s", t.bucket.Owner, t.bucket.Name, t.upload, t.part, t.key)}
}

// target returns what the order changes, unless that is nothing which it could undo.
func (o *order) target(id bucket.ID) (_ target, ok bool) {
	if o.PutPart != nil {
		return target{bucket: id, key: o.PutPart.Key, upload: o.PutPart.Part.UploadID, part: o.PutPart.Part.Number}, true
	}
	_, at := o.change()
	return target{bucket: id, key: at.Key}, o.BeginUpload == nil && o.AbortUpload == nil
}

// replaces reports whether an order that succeeds leaves the same in a bucket, whatever its key held before.
func (o *order) replaces(info bucket.Info) bool {
	none := bucket.WriteCondition{}
	return info.Versioning == "" && !info.ReadOnly && (o.Put != nil && o.Put.Condition == none && o.Put.Over == "" ||
		o.CompleteUpload != nil && o.CompleteUpload.Condition == none ||
		o.Delete != nil && o.Delete.IfMatch == "" && !o.deletesOneVersion())
}

// deletesOneVersion reports whether the order can only remove a version that its client has seen.
func (o *order) deletesOneVersion() bool {
	return o.Delete != nil && o.Delete.VersionID != "" && o.Delete.VersionID != bucket.NullID
}

// mark has the highest numbers of the calls that have changed an object, and of those that have replaced it.
type mark struct {
	changed, replaced uint64
	// at is the age of the term at its last change.
	at time.Duration
}

func (m mark) with(other mark) mark {
	return mark{max(m.changed, other.changed), max(m.replaced, other.replaced), max(m.at, other.at)}
}

// marks are a leader's memory of the changes in its term. The zero value has none.
type marks struct {
	mu         sync.Mutex
	fresh, old map[object]mark
	// highest joins all marks, inOld those in old, and forgotten those which have been dropped.
	highest, inOld, forgotten mark
}

// of returns an object's mark, and the mark up to which that may be incomplete.
func (ms *marks) of(o object) (_, forgotten mark) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	return ms.fresh[o].with(ms.old[o]), ms.forgotten
}

// add takes the marks of a decision. Unless that is sure to have been applied, no write may count as replaced by it.
func (ms *marks) add(made map[object]mark, applied bool, limit int) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	for o, m := range made {
		if ms.fresh == nil || len(ms.fresh) >= limit {
			ms.fresh, ms.old, ms.inOld, ms.forgotten = map[object]mark{}, ms.fresh, ms.highest, ms.inOld
		}
		if !applied {
			m.replaced = 0
		}
		ms.fresh[o], ms.highest = ms.fresh[o].with(m), ms.highest.with(m)
	}
}

// referee judges the orders of one draft.
type referee struct {
	term  *term
	draft *journal.Draft
	id    bucket.ID
	// drafted has the marks of all its orders so far, and made those of the present request.
	drafted, made map[object]mark
}

// admit calls edit, unless the order has been overtaken, and then marks its object.
func (r *referee) admit(o *order, at position, info bucket.Info, edit func(earlier bool) (bucket.Edit, error)) (bucket.Edit, error) {
	earlier, err := r.judge(o, at, info)
	if err != nil {
		return bucket.Edit{}, err
	}
	made, err := edit(earlier)
	if err == nil {
		r.note(o, at, info, made)
	}
	return made, err
}

// judge returns errOvertaken if an order must not be made, and earlier if it counts as made before a later one.
func (r *referee) judge(o *order, at position, info bucket.Info) (earlier bool, err error) {
	t, ok := o.target(r.id)
	if !ok || at.Number == 0 || o.deletesOneVersion() {
		return false, nil
	}
	if earlier, err := r.judgeDelay(o, at, t, info); earlier || err != nil {
		return earlier, err
	}
	return r.judgeArrival(o, at, t, info)
}

// judgeArrival is judge for the changes that have arrived after a position.
func (r *referee) judgeArrival(o *order, at position, t target, info bucket.Info) (earlier bool, err error) {
	last, forgotten := r.term.marks.of(t.object())
	last = last.with(r.drafted[t.object()])
	if at.Term != r.term.id { // Every mark may be of a later arrival, and none is sure to be.
		at.Number, last.replaced = 0, 0
	}
	switch {
	case last.replaced > at.Number && o.replaces(info):
		return true, nil
	case last.changed > at.Number, at.Number <= forgotten.changed && r.draft.TracelessSince(at.Seen, t.inState()):
		return false, errOvertaken
	case o.PutPart != nil: // No write in the bucket is a part.
		return false, nil
	}
	_, place := o.change()
	changed, err := r.draft.ChangedSince(at.Seen, place, at.Number <= forgotten.changed)
	if changed {
		return false, errOvertaken
	}
	return false, err
}

// note marks the object of an order that has been made.
func (r *referee) note(o *order, at position, info bucket.Info, made bucket.Edit) {
	t, ok := o.target(r.id)
	if !ok {
		return
	}
	if made.Add == nil && made.Remove == nil && made.Relock == nil && made.Settings == nil {
		r.draft.NoteTraceless(t.inState())
	}
	m := mark{changed: at.Number, at: r.term.age()}
	r.term.past.noteChange(sentBody{t, o.etag()}, m.at)
	if at.Number == 0 || at.Term != r.term.id {
		m.changed = r.term.numbered.Add(1)
	} else if o.replaces(info) {
		m.replaced = at.Number
	}
	changed := t.object()
	r.drafted[changed], r.made[changed] = r.drafted[changed].with(m), r.made[changed].with(m)
}
