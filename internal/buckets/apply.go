package buckets

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/content"
	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/internal/trust"
)

const (
	// maxWeight is the weight at which a request, or an entry of the log, takes no more orders.
	maxWeight = 512
	// largeCall is the size from which a call's bytes take so long to prove that no other call should wait for it.
	largeCall = 32 << 20
	// On the disks, an entry of the log takes up to entryOverhead bytes beside its orders, and a delete orderOverhead beside its key.
	entryOverhead, orderOverhead = 8 << 10, 512
	// patience is how long a request may take. It outlasts an election.
	patience = 30 * time.Second
)

// call is the orders of one caller, and what came of them.
type call struct {
	client context.Context //nolint:containedctx // Another caller may send the call.
	// queued is zero unless it shares a request.
	queued   time.Time
	position position
	orders   []order
	answers  []answer
	err      error
}

// Create implements bucket.Store.
func (s *Store) Create(ctx context.Context, id bucket.ID, settings bucket.Settings) error {
	return s.submitNew(ctx, id, order{Create: &settings})
}

// submitNew submits an order that makes a bucket.
func (s *Store) submitNew(ctx context.Context, id bucket.ID, o order) error {
	if err := bucket.CheckName(id.Name); err != nil {
		return err
	}
	if o.Show != nil && !bucket.IsDate(o.Show.Before) {
		return s3err.InvalidArgument.Withf("The time must be before the year 10000.")
	}
	a, err := s.arrivalOf(ctx, id)
	if err != nil {
		return content.Explain(err)
	}
	if command := rpc.ChangeOf(ctx); command != nil { // Unlike an S3 client, it can say that it still waits after its position.
		if err := command.Confirm(); err != nil {
			return err
		}
	}
	results, err := s.submit(ctx, id, a.position, []order{o})
	if err != nil {
		return err
	}
	return results[0].Err
}

// Apply implements bucket.Store.
func (s *Store) Apply(ctx context.Context, id bucket.ID, changes ...bucket.Change) ([]bucket.Result, error) {
	a, err := s.arrivalOf(ctx, id)
	if err != nil {
		return nil, content.Explain(err)
	}
	orders := make([]order, len(changes))
	for i, change := range changes {
		o, data := orderFor(change)
		made, err := s.attach(ctx, id, &o, data)
		if err != nil {
			return nil, content.Explain(err)
		}
		if made != nil {
			defer made.Release()
		}
		o.Content = o.file.Content
		orders[i] = o
	}
	at := a.position
	at.Elsewhere = s.changedElsewhere(ctx, id, a.delay, orders)
	if at.waits {
		if err := s.callTurn(ctx, id, at, turnRequest{}); err != nil {
			return nil, content.Explain(err)
		}
	}
	results, err := s.submit(ctx, id, at, orders)
	a.decided.Store(err == nil)
	return results, err
}

// attach gives an order its bytes. If it has to put them together, it returns the hold on them.
func (s *Store) attach(ctx context.Context, id bucket.ID, o *order, data bucket.Span) (_ *content.Held, err error) {
	var spans []content.Span
	if source, ok := data.Content.(*content.Held); ok {
		if o.file = source.File(); data.Size == int64(source.Ref.Size) {
			return nil, nil
		}
		spans = []content.Span{{Ref: source.Ref, Offset: data.Offset, Size: data.Size}}
	} else if data.Size > 0 {
		return nil, rpc.Errorf(rpc.Internal, "a %T is not this store's", data.Content)
	} else if o.CompleteUpload != nil {
		spans, err = s.findParts(ctx, id, o)
	}
	if err != nil || len(spans) == 0 {
		return nil, err
	}
	made, err := s.charge(ctx, id, "", 0, func(content.Announce) (*content.Held, uint64, error) {
		return s.content.Join(ctx, id.Owner, spans...)
	})
	if err != nil {
		return nil, err
	}
	o.file.Content = made.Ref
	return made, nil
}

func (s *Store) submit(ctx context.Context, id bucket.ID, at position, orders []order) ([]bucket.Result, error) {
	c := &call{client: ctx, position: at, orders: orders}
	size, old := uint64(0), false
	for i := range orders {
		size += orders[i].Content.Size
		old = old || orders[i].file.IsOld()
		if caller := rpc.Caller(ctx); caller.Role == trust.BucketKey {
			orders[i].By = caller.Key
		}
	}
	alone := size >= largeCall || old
	if !alone {
		c.queued = time.Now()
	}
	if alone { // No deadline fits these, and no other call should wait for them.
		s.send(ctx, id, []*call{c})
	} else if err := s.sending.share(ctx, id, c, weight(orders), maxWeight, func(calls []*call) {
		ctx, cancel := context.WithTimeout(s.life, patience) // A client that leaves must not fail the others.
		defer cancel()
		s.send(s.unlessStranded(ctx), id, calls)
	}); err != nil {
		return nil, content.Explain(err)
	}
	if c.err != nil {
		return nil, content.Explain(c.err)
	}
	results := make([]bucket.Result, len(orders))
	for i := range results {
		results[i] = c.answers[i].result()
	}
	return results, nil
}

func (o *order) aim() gate.Aim {
	switch {
	case o.Show != nil:
		return gate.Shows
	case o.Delete != nil || o.AbortUpload != nil || o.RemoveBucket != nil:
		return gate.Frees
	}
	return gate.Adds
}

// sizeIfFreeing returns about how much an order that frees adds to the journal, at most.
func (o *order) sizeIfFreeing() int64 {
	if o.Delete == nil {
		return orderOverhead
	}
	return orderOverhead + 2*int64(len(o.Delete.Key)) // It may remove one version and add a marker.
}

// send makes one request of some calls, and fills in what came of each.
func (s *Store) send(ctx context.Context, id bucket.ID, calls []*call) {
	req := request{Bucket: id}
	var files []gate.File
	entry := gate.Entry{Aim: gate.Shows, Size: entryOverhead}
	slices.SortStableFunc(calls, func(a, b *call) int { return cmp.Compare(a.position.Number, b.position.Number) }) // So none overtakes another.
	for _, c := range calls {
		req.Calls = append(req.Calls, arrived{len(c.orders), c.position})
		for _, o := range c.orders {
			req.Orders, files = append(req.Orders, o), append(files, o.file)
			entry.Aim, entry.Size = min(entry.Aim, o.aim()), entry.Size+o.sizeIfFreeing()
		}
	}
	var answers []answer
	asked := false
	err := s.content.Commit(ctx, id.Owner, files, entry, func(claim gate.Claim) (err error) {
		if !asked { // A ticket from before the check for rot could be too old by now.
			s.Group.Look(func(r kv.Reader) { req.Ticket = journal.NewTicket(r) })
		}
		req.Claim, asked = claim, true
		answers, err = s.ask(ctx, req, calls)
		return err
	})
	if half := len(calls) / 2; err != nil && !asked && half > 0 && ctx.Err() == nil {
		// The bytes of one call may be lost, as those of a copy of a damaged object are. The others must not fail with it.
		s.send(ctx, id, calls[:half])
		s.send(ctx, id, calls[half:])
		return
	}
	err = s3err.OrCause(ctx, err)
	for _, c := range calls {
		if c.err = err; err == nil {
			c.answers, answers = answers[:len(c.orders)], answers[len(c.orders):]
		}
	}
}

func (s *Store) ask(ctx context.Context, req request, calls []*call) ([]answer, error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	switch reply, err := s.askAttended(ctx, req, calls); {
	case err != nil:
		return nil, err
	case reply.Overtaken:
		return nil, s.overtaken(ctx)
	case len(reply.Answers) != len(req.Orders):
		return nil, rpc.Errorf(rpc.Internal, "the leader gave %d answers to %d changes", len(reply.Answers), len(req.Orders))
	default:
		if s.Chunks.Copies.OnDisks() { // The gate settles what this node has applied.
			_, err = s.Group.Barrier(ctx)
		}
		return reply.Answers, err
	}
}

// overtaken returns gate.ErrOvertaken once this node knows what has overtaken a claim.
func (s *Store) overtaken(ctx context.Context) error {
	if _, err := s.Group.Barrier(ctx); err != nil {
		return err
	}
	return gate.ErrOvertaken
}
