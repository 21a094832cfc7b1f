package buckets

import (
	"errors"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
)

// A write that the network has held up may have been given up before it arrived. It is refused if its object may have changed since.
// A living client sends it again on a new connection, on which it has no delay. See journal/held-up-writes.md.

// errHeldUp has the code that also closes the connection.
var errHeldUp = s3err.Rebuilding.Withf("The request was held up on its way, and the object may have changed meanwhile. Try again.")

// judgeDelay returns errHeldUp if an order's client may have left before a later change of its target, or if the leader can't tell.
// If that change has replaced the object while the order's body was under way, the order counts as the earlier of the two.
func (r *referee) judgeDelay(o *order, at position, t target, info bucket.Info) (earlier bool, _ error) {
	if at.Doubt == 0 {
		return false, nil
	}
	left := at.After - at.Doubt
	if at.Term != r.term.id || left < 0 {
		return false, r.judgeBeforeTerm(o, at, t)
	}
	changed, err := r.changedAfter(o, t, left)
	if err != nil || !changed && !at.Elsewhere {
		return false, err
	}
	last, _ := r.term.marks.of(t.object())
	if last = last.with(r.drafted[t.object()]); at.InBody && o.replaces(info) && last.at > left && last.replaced == last.changed {
		return true, nil
	}
	if body := (sentBody{t, o.etag()}); at.InBody && body.etag != "" && r.term.past.repeats(body, left, last.at, r.term.age()) {
		return false, nil
	}
	return false, errHeldUp
}

// judgeBeforeTerm judges an order whose client may have left under another leader.
func (r *referee) judgeBeforeTerm(o *order, at position, t target) error {
	if at.Before == nil || at.Elsewhere {
		return errHeldUp
	}
	if _, err := r.judgeArrival(o, position{Seen: *at.Before}, t, bucket.Info{}); !errors.Is(err, errOvertaken) {
		return err
	}
	return errHeldUp
}

// changedAfter reports whether a target may have changed since some time in the leader's term.
func (r *referee) changedAfter(o *order, t target, since time.Duration) (bool, error) {
	last, forgotten := r.term.marks.of(t.object())
	if last.with(r.drafted[t.object()]).at > since || forgotten.at > since && r.term.past.lastChange(r.id) > since {
		return true, nil
	}
	had, merged, known := r.term.past.writesAt(r.id, since)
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
