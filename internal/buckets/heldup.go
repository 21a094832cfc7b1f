package buckets

import (
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
)

// A write that the network has held up may have been given up before it arrived. It is refused if its object may have changed since.
// A living client sends it again on a new connection, on which it has no delay. See journal/held-up-writes.md.

const (
	// rememberedMerges is how many of a bucket's last merges a leader can date.
	rememberedMerges = 256
	// repeatWithin is the time in which a client sends a refused body again.
	repeatWithin = 10 * time.Minute
)

// errHeldUp has the code that also closes the connection.
var errHeldUp = s3err.Rebuilding.Withf("The request was held up on its way, and the object may have changed meanwhile. Try again.")

// judgeDelay returns errHeldUp if an order's client may have left before a later change of its target, or if the leader can't tell.
func (r *referee) judgeDelay(o *order, at position, t target) error {
	if at.Doubt == 0 {
		return nil
	}
	left := at.After - at.Doubt
	if at.Term != r.term.id || left < 0 {
		return errHeldUp
	}
	changed, err := r.changedAfter(o, t, left)
	if err != nil || !changed {
		return err
	}
	if t.refusedBody = o.etag(); at.InBody && t.refusedBody != "" {
		// A slow client may pause in every try. Only one that has heard the refusal sends the same bytes after it.
		if refusal, _ := r.term.marks.of(t.object()); refusal.at > 0 && refusal.at < left && left-refusal.at < repeatWithin {
			return nil
		}
		r.made[t.object()] = mark{at: r.term.age()}
	}
	return errHeldUp
}

// changedAfter reports whether a target may have changed since some time in the leader's term.
func (r *referee) changedAfter(o *order, t target, since time.Duration) (bool, error) {
	last, forgotten := r.term.marks.of(t.object())
	if last.with(r.drafted[t.object()]).with(forgotten).at > since {
		return true, nil
	}
	had, merged, known := r.term.merges.at(r.id, since)
	if !merged || o.PutPart != nil { // No other site has the upload.
		return false, nil
	} else if !known {
		return true, nil
	}
	_, place := o.change()
	return r.draft.ChangedSince(journal.Seen{Writes: had}, place, false)
}

// etag returns that of the bytes which the order's client has sent, if any.
func (o *order) etag() string {
	switch {
	case o.Put != nil:
		return o.Put.Object.ETag
	case o.PutPart != nil:
		return o.PutPart.Part.ETag
	}
	return ""
}

// merges dates the changes of buckets that no client of the site has made, in a leader's term. The zero value has none.
type merges struct {
	mu sync.Mutex
	of map[bucket.ID][]datedWrites
}

// datedWrites are some that a bucket had by a time in the term.
type datedWrites struct {
	by     time.Duration
	writes record.Vector
}

// begin must be given a bucket's writes before each merge.
func (ms *merges) begin(id bucket.ID, writes record.Vector) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	if ms.of == nil {
		ms.of = map[bucket.ID][]datedWrites{}
	}
	if ms.of[id] == nil {
		ms.of[id] = []datedWrites{{0, writes}}
	}
}

// end is given them afterwards.
func (ms *merges) end(id bucket.ID, now datedWrites) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	if ms.of[id] = append(ms.of[id], now); len(ms.of[id]) > rememberedMerges {
		ms.of[id] = ms.of[id][1:]
	}
}

// at returns writes that a bucket had at some time, if it has merged in this term and those are still known.
func (ms *merges) at(id bucket.ID, when time.Duration) (had record.Vector, merged, known bool) {
	ms.mu.Lock()
	defer ms.mu.Unlock()
	for _, past := range ms.of[id] {
		if merged = true; past.by <= when {
			had, known = past.writes, true
		}
	}
	return had, merged, known
}
