package buckets

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/content"
	"github.com/meshvault/meshvault/internal/buckets/journal"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
	"github.com/meshvault/meshvault/internal/trust"
)

var askLeader = rpc.Method[request, reply]{Path: "/buckets/decide", Allow: rpc.SiteNodes, MaxBytes: 24 << 20}

// request is what a node asks its leader to decide.
type request struct {
	Bucket bucket.ID
	Ticket journal.Ticket
	// Claim covers the bytes of all the orders.
	Claim  gate.Claim
	Orders []order
	// Calls divide the orders. A node of release 0.5 names none.
	Calls []arrived `cbor:",omitzero"`
	// The node saw its clients waiting after their positions and after Seen, but for those of the Withdrawn orders.
	// Leeway is zero if it took no reading.
	Seen      reading       `cbor:",omitzero"`
	Leeway    time.Duration `cbor:",omitzero"`
	Withdrawn []int         `cbor:",omitzero"`
}

// arrived stands for one call in a request.
type arrived struct {
	Orders   int
	Position position
}

// positions returns that of each order.
func (r *request) positions() []position {
	all := make([]position, 0, len(r.Orders))
	for _, c := range r.Calls {
		all = append(all, slices.Repeat([]position{c.Position}, c.Orders)...)
	}
	return append(all, make([]position, len(r.Orders)-len(all))...)
}

// reply has an answer to each order, unless the claim was overtaken or the request came late.
type reply struct {
	Answers   []answer
	Overtaken bool
	Late      bool `cbor:",omitzero"`
}

// order is a change, with the place of its bytes instead of a hold on them. One of the pointers is set.
type order struct {
	Create *bucket.Settings `cbor:",omitzero"`
	Show   *journal.Shown   `cbor:",omitzero"`

	Put            *bucket.Put            `cbor:",omitzero"`
	Delete         *bucket.Delete         `cbor:",omitzero"`
	BeginUpload    *bucket.BeginUpload    `cbor:",omitzero"`
	PutPart        *bucket.PutPart        `cbor:",omitzero"`
	CompleteUpload *bucket.CompleteUpload `cbor:",omitzero"`
	AbortUpload    *bucket.AbortUpload    `cbor:",omitzero"`
	SetRetention   *bucket.SetRetention   `cbor:",omitzero"`
	SetLegalHold   *bucket.SetLegalHold   `cbor:",omitzero"`
	EnableLocking  *bucket.EnableLocking  `cbor:",omitzero"`
	SetVersioning  *bucket.SetVersioning  `cbor:",omitzero"`
	RemoveBucket   *bucket.RemoveBucket   `cbor:",omitzero"`

	// By is the bucket key that asks for the change, if one does.
	By trust.Fingerprint `cbor:",omitzero"`

	Content content.Ref `cbor:",omitzero"`
	// Joined is the sumOf the parts from which Content was made.
	Joined chunk.Name `cbor:",omitzero"`

	// file is Content as the gate of the client's node takes it.
	file gate.File
}

// orderFor returns the order for a change, and the bytes that it is to name.
func orderFor(change bucket.Change) (o order, data bucket.Span) {
	switch c := change.(type) {
	case bucket.Put:
		data, c.Data, o.Put = c.Data, bucket.Span{}, &c
	case bucket.PutPart:
		data, c.Data, o.PutPart = c.Data, bucket.Span{}, &c
	case bucket.Delete:
		o.Delete = &c
	case bucket.BeginUpload:
		o.BeginUpload = &c
	case bucket.CompleteUpload:
		o.CompleteUpload = &c
	case bucket.AbortUpload:
		o.AbortUpload = &c
	case bucket.SetRetention:
		o.SetRetention = &c
	case bucket.SetLegalHold:
		o.SetLegalHold = &c
	case bucket.EnableLocking:
		o.EnableLocking = &c
	case bucket.SetVersioning:
		o.SetVersioning = &c
	case bucket.RemoveBucket:
		o.RemoveBucket = &c
	default:
		panic(fmt.Sprintf("no order stands for a %T", change))
	}
	return o, data
}

// change returns the order's change, or nil, and the place among the versions at which its decision will begin to read, if any.
func (o *order) change() (c bucket.Change, at bucket.Position) {
	switch {
	case o.Put != nil:
		c, at.Key = o.Put, o.Put.Key
	case o.Delete != nil:
		c, at.Key, at.ID = o.Delete, o.Delete.Key, o.Delete.VersionID
	case o.CompleteUpload != nil:
		c, at.Key = o.CompleteUpload, o.CompleteUpload.Key
	case o.SetRetention != nil:
		c, at.Key, at.ID = o.SetRetention, o.SetRetention.Key, o.SetRetention.VersionID
	case o.SetLegalHold != nil:
		c, at.Key, at.ID = o.SetLegalHold, o.SetLegalHold.Key, o.SetLegalHold.VersionID
	case o.BeginUpload != nil:
		c = o.BeginUpload
	case o.PutPart != nil:
		c = o.PutPart
	case o.AbortUpload != nil:
		c = o.AbortUpload
	case o.EnableLocking != nil:
		c = o.EnableLocking
	case o.SetVersioning != nil:
		c = o.SetVersioning
	case o.RemoveBucket != nil:
		c = o.RemoveBucket
	}
	if at.ID == bucket.NullID {
		at.ID = ""
	}
	return c, at
}

// weight is 1 for an order of up to about 10 KB, which any but a long list of parts is.
func weight(orders []order) (total int) {
	for i := range orders {
		if total++; orders[i].CompleteUpload != nil {
			total += len(orders[i].CompleteUpload.Parts) / 32
		}
	}
	return total
}

// answer is a bucket.Result. At most one field is set.
type answer struct {
	Edit    bucket.Edit  `cbor:",omitzero"`
	Refusal *s3err.Error `cbor:",omitempty"`
	Failure string       `cbor:",omitempty"`
}

func answerOf(edit bucket.Edit, err error) answer {
	if err == nil {
		return answer{Edit: brief(edit)}
	}
	if refusal, ok := errors.AsType[*s3err.Error](content.Explain(err)); ok {
		return answer{Refusal: refusal}
	}
	return answer{Failure: err.Error()}
}

// brief leaves out of an edit what can be large, and is in no response to a write: headers and lists of parts.
func brief(edit bucket.Edit) bucket.Edit {
	for _, v := range []**bucket.Version{&edit.Remove, &edit.Add, &edit.Relock, &edit.Repeated} {
		if *v != nil {
			*v = new(**v)
			(*v).Headers, (*v).Layout = nil, bucket.Layout{}
		}
	}
	for _, u := range []**bucket.Upload{&edit.Begin, &edit.End} {
		if *u != nil {
			*u = new(**u)
			(*u).Headers = nil
		}
	}
	edit.Join = nil
	return edit
}

func (a *answer) result() bucket.Result {
	switch {
	case a.Refusal != nil:
		return bucket.Result{Err: a.Refusal}
	case a.Failure != "":
		return bucket.Result{Err: errors.New(a.Failure)}
	}
	return bucket.Result{Edit: a.Edit}
}
