package buckets

import (
	"context"
	"errors"
	"iter"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/content"
	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/lockclock"
	"github.com/meshvault/meshvault/internal/snapshots/catalog"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/internal/trust"
	"github.com/meshvault/meshvault/internal/wait"
)

// roomPatience is how long writes wait for a full journal to be sealed, before they are told to slow down.
const roomPatience = 2 * time.Second

// decision is a request at the leader, and what came of it.
type decision struct {
	*request
	reply reply
	err   error
	// charged says that its records have been counted, so that a new draft needn't.
	charged bool
	// marks are those of its last draft.
	marks map[object]mark
}

func (s *Store) serve(ctx context.Context, req *request) (*reply, error) {
	if s.isLate(req) {
		return &reply{Late: true}, nil
	}
	d := &decision{request: req}
	if err := s.deciding.share(ctx, req.Bucket, d, weight(req.Orders), maxWeight, s.decideAll); err != nil {
		return nil, err
	}
	return &d.reply, d.err
}

// decideAll decides some requests for one bucket. Their tickets make it safe to ask again after any failure.
func (s *Store) decideAll(waiting []*decision) {
	t, err := s.term.Load(), consensus.ErrNotLeading
	if t != nil && t.ctx.Err() == nil {
		ctx, cancel := context.WithTimeout(t.ctx, patience)
		defer cancel()
		t.endTurns(waiting)
		for err = nil; len(waiting) > 0 && (err == nil || errors.Is(err, journal.ErrMoved)); {
			var settled int
			settled, err = s.confirm(ctx, t, waiting)
			waiting = waiting[settled:]
		}
		wait.Wake(t.written)
	}
	for _, d := range waiting {
		d.err = err
	}
}

// confirm proposes one entry for the requests, and returns how many of them that has settled.
func (s *Store) confirm(ctx context.Context, t *term, waiting []*decision) (settled int, err error) {
	id, creates := waiting[0].Bucket, false
	for o := range ordersOf(waiting) {
		change, _ := o.change()
		creates = creates || change == nil
	}
	if creates {
		release, err := s.creating.hold(ctx, bucket.ID{Owner: id.Owner})
		if err != nil {
			return 0, err
		}
		defer release()
	}
	noRoom := s.awaitRoom(ctx, id)
	now, err := s.Clock.Now()
	if err != nil {
		return 0, err
	}
	draft, err := s.chargedDraft(ctx, t, now, noRoom, waiting)
	if err != nil {
		return 0, err
	}
	progress, err := draft.Propose(ctx)
	for i, d := range waiting {
		if err == nil && i < progress.Applied || err != nil && !errors.Is(err, journal.ErrMoved) {
			t.marks.add(d.marks, err == nil, s.rememberedObjects)
		}
	}
	if err != nil {
		return 0, err
	}
	if progress.Refusal == nil {
		return progress.Applied, nil
	}
	refused := waiting[progress.Applied]
	switch {
	case progress.FirstAnswer != nil:
		refused.reply.Answers = kv.Decode[[]answer](progress.FirstAnswer)
	case errors.Is(progress.Refusal, gate.ErrOvertaken):
		refused.reply = reply{Overtaken: true}
	default:
		refused.reply.Answers = slices.Repeat([]answer{answerOf(bucket.Edit{}, progress.Refusal)}, len(refused.Orders))
	}
	return progress.Applied + 1, nil
}

// chargedDraft decides some requests, and counts their records. If those don't fit the quota, it refuses the changes that would add any,
// and at first tries to spare restic's locks.
func (s *Store) chargedDraft(ctx context.Context, t *term, now lockclock.Reading, noRoom error, waiting []*decision) (*journal.Draft, error) {
	for b, kind := new(bill), ""; ; kind = "lock" {
		draft := s.draft(ctx, t, now, noRoom, waiting, b)
		if b.optional+b.needed == 0 {
			return draft, nil
		}
		err := s.Meter.ChargeRecords(ctx, waiting[0].Bucket.Owner, kind, b.optional, b.needed)
		if rpc.CodeOf(err) != rpc.Full || b.refusal != nil && !b.takesLocks {
			for _, d := range waiting {
				d.charged = d.charged || err == nil && b.refusal == nil
			}
			return draft, err
		}
		b = &bill{refusal: err, takesLocks: b.refusal == nil}
	}
}

func (s *Store) draft(ctx context.Context, t *term, now lockclock.Reading, noRoom error, waiting []*decision, b *bill) (draft *journal.Draft) {
	id, places := waiting[0].Bucket, map[bucket.Position]bool{}
	for o := range ordersOf(waiting) {
		if _, at := o.change(); at.Key != "" {
			places[at] = true
		}
	}
	refusals := s.admit(id.Owner, waiting)
	s.Group.Look(func(r kv.Reader) {
		draft = s.Journal.View(ctx, r, id).Draft(now)
		draft.NoRoom = noRoom
		draft.Prefetch(places)
		longestLock := catalog.LongestLock(r)
		ref := &referee{term: t, draft: draft, id: id, drafted: map[object]mark{}}
		for _, d := range waiting {
			d.marks = map[object]mark{}
			ref.made = d.marks
			owed := b
			if d.charged {
				owed = new(bill)
			}
			d.reply.Answers = make([]answer, len(d.Orders))
			for i, at := range d.positions() {
				if refusal := refusals[d.Orders[i].By]; refusal != nil {
					d.reply.Answers[i] = answerOf(bucket.Edit{}, refusal)
				} else if _, withdrawn := slices.BinarySearch(d.Withdrawn, i); withdrawn {
					d.reply.Answers[i] = answerOf(bucket.Edit{}, errWithdrawn)
				} else {
					d.reply.Answers[i] = answerOf(s.decide(r, ref, now, longestLock, &d.Orders[i], at, owed))
				}
			}
			draft.EndRequest(d.Ticket, d.Claim, kv.Encode(d.reply.Answers))
		}
	})
	return draft
}

func ordersOf(waiting []*decision) iter.Seq[*order] {
	return func(yield func(*order) bool) {
		for _, d := range waiting {
			for i := range d.Orders {
				if !yield(&d.Orders[i]) {
					return
				}
			}
		}
	}
}

// admit judges the keys behind some requests once more, since a client chooses how long its request takes to get here.
func (s *Store) admit(owner string, waiting []*decision) map[trust.Fingerprint]error {
	refusals := map[trust.Fingerprint]error{"": nil}
	for o := range ordersOf(waiting) {
		if _, judged := refusals[o.By]; !judged {
			refusals[o.By] = content.ExplainAdmission(s.Mux.AdmitDoor(trust.Identity{Role: trust.BucketKey, Name: owner, Key: o.By}))
		}
	}
	return refusals
}

// awaitRoom waits a little if the bucket's journal is full. If the site is full too, it returns the site's refusal instead.
func (s *Store) awaitRoom(ctx context.Context, id bucket.ID) (noRoom error) {
	room := sync.OnceValue(func() error { return s.Chunks.Capacity.Room(ctx) })
	for deadline := time.Now().Add(roomPatience); time.Now().Before(deadline); {
		full := false
		s.Group.Look(func(r kv.Reader) {
			h := journal.Load(r, id)
			full = h.Fullness(r) >= 1
		})
		if full && rpc.CodeOf(room()) == rpc.Full {
			return room()
		}
		if !full || !wait.Sleep(ctx, roomPatience/100) {
			break
		}
	}
	return nil
}

// decide adds the edit of one order to a draft.
func (s *Store) decide(r kv.Reader, ref *referee, now lockclock.Reading, longestLock time.Duration, o *order, at position, b *bill) (bucket.Edit, error) {
	id, draft := ref.id, ref.draft
	change, _ := o.change()
	if _, exists := draft.Describe(); change == nil && !exists {
		return ref.admit(o, at, bucket.Info{}, func(bool) (bucket.Edit, error) { return bucket.Edit{}, s.create(r, id, draft, o, b) })
	}
	v, err := s.open(r, id, draft.View)
	switch {
	case err != nil:
		return bucket.Edit{}, err
	case o.Show != nil && o.Show.Same(v.Shown): // A command that misses its answer asks again.
		ref.note(o, at, v.info, bucket.Edit{})
		return bucket.Edit{}, nil
	case change == nil: // A client may get this as a success, which no earlier removal of the bucket must undo.
		ref.note(o, at, v.info, bucket.Edit{})
		return bucket.Edit{}, s3err.BucketAlreadyOwnedByYou
	case v.info.ReadOnly && o.RemoveBucket != nil:
		return ref.admit(o, at, v.info, func(bool) (bucket.Edit, error) {
			draft.Show(nil)
			return bucket.Edit{RemoveBucket: true}, nil
		})
	}
	v.stamp = bucket.Stamp{Time: now.Clock, Arrived: at.Time, Write: draft.NextWrite()}
	v.running, v.info.LongestLock = now.Running, min(v.info.LongestLock, longestLock)
	edit, err := bucket.Decide(v, change)
	if err != nil {
		return bucket.Edit{}, err
	}
	if len(edit.Join) > 0 && sumOf(spansOf(draft.View, edit.Join)) != o.Joined {
		return bucket.Edit{}, errPartsChanged
	}
	if edit.Repeated != nil {
		return edit, nil
	}
	return ref.admit(o, at, v.info, func(earlier bool) (bucket.Edit, error) {
		if earlier {
			return makeEarlier(v, draft, edit, o.Content, b)
		}
		return b.addEdit(v, edit, o.Content, func() error { return draft.Make(edit, o.Content) })
	})
}

// makeEarlier makes an edit as if it had come just before the write that has replaced its key. An object goes straight to the trash.
func makeEarlier(v *view, draft *journal.Draft, edit bucket.Edit, data content.Ref, b *bill) (_ bucket.Edit, err error) {
	if edit.Add == nil {
		return bucket.Edit{}, nil
	}
	if edit.Remove != nil {
		if edit.Add.ID, err = bucket.IDBefore(edit.Remove, v.stamp); err != nil {
			return bucket.Edit{}, err
		}
		edit.Remove = nil
	}
	return b.addEdit(v, edit, data, func() error {
		if err := draft.Make(edit, data); err != nil {
			return err
		}
		return draft.Make(bucket.Edit{Remove: edit.Add}, content.Ref{})
	})
}

// create decides an order that makes a bucket whose name is free.
func (s *Store) create(r kv.Reader, id bucket.ID, draft *journal.Draft, o *order, b *bill) error {
	may := s.mayAnswer
	if o.Show != nil { // A restore point needs no write that an absent member may have.
		may = s.checkRegained
	}
	if err := may(r, id, &draft.Head); err != nil {
		return err
	}
	// Restore points are counted apart, or a stolen key could leave no room to open one.
	others := slices.DeleteFunc(s.Journal.Owned(r, id.Owner), func(i bucket.Info) bool { return i.Name == id.Name || i.ReadOnly != (o.Show != nil) })
	switch err := bucket.CheckCreate(others, id.Name); {
	case err != nil:
		return err
	case o.Create != nil:
		return b.add(bucketBytes, func() error { return draft.Create(*o.Create) })
	case o.Show != nil:
		draft.Show(o.Show)
		return nil
	}
	return s3err.NotImplemented
}
