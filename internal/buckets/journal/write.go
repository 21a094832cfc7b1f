package journal

import (
	"iter"
	"time"

	"github.com/meshvault/meshvault/internal/buckets/tree"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/bucket"
	"github.com/meshvault/meshvault/internal/site/changes"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
)

// ErrMoved refuses an entry that was decided on another state of its bucket. It had no effect.
var ErrMoved = rpc.Errorf(rpc.Busy, "the bucket changed while this was being decided")

// page holds the writes of one request.
type page struct {
	// Writes is a []tree.Write, which only the nodes that read the bucket decode.
	Writes []byte
	Tally  Tally
	Time   time.Time
}

func pageKey(id bucket.ID, n uint64) []byte { return numbered(bucketKey(pages, id), n) }

func loadPage(r kv.Reader, id bucket.ID, n uint64) page {
	p, _ := kv.Load[page](r, pageKey(id, n))
	return p
}

// Writes yields the writes in a bucket's pages after one number, up to another. The bucket must have those pages.
func (j *Journal) Writes(r kv.Reader, id bucket.ID, after, upTo uint64) iter.Seq[tree.Write] {
	return func(yield func(tree.Write) bool) {
		for w := range EncryptedWrites(r, id, after, upTo) {
			if !yield(codeWrite(j.decrypt, w)) {
				return
			}
		}
	}
}

// EncryptedWrites is Writes with the keys and headers as they are stored.
func EncryptedWrites(r kv.Reader, id bucket.ID, after, upTo uint64) iter.Seq[tree.Write] {
	return func(yield func(tree.Write) bool) {
		for n := after + 1; n <= upTo; n++ {
			for _, w := range kv.Decode[[]tree.Write](loadPage(r, id, n).Writes) {
				if !yield(w) {
					return
				}
			}
		}
	}
}

// entry is the outcome of some requests, each of which was decided on the outcome of those before it.
type entry struct {
	Bucket   bucket.ID
	Revision uint64
	// Log is the one to which the numbers of the writes belong.
	Log      record.Log
	Outcomes []outcome
	// Running is the site's running time.
	Running time.Duration
}

// outcome is what one request does. A request that was refused has one too, so that the log vouches for the refusal.
type outcome struct {
	Ticket   Ticket
	Claim    gate.Claim
	Numbered uint64
	Setup    *Setup       `cbor:",omitempty"`
	Page     *page        `cbor:",omitempty"`
	Uploads  []uploadEdit `cbor:",omitempty"`
	// Answer is what a repeat of the request gets.
	Answer []byte `cbor:",omitzero" format:"5"`
	// Traceless stands for what it has confirmed without a write in its Page.
	Traceless []changes.Slot `cbor:",omitzero" format:"6"`
}

// Progress says how many of an entry's requests were applied, and why the next was not. The rest must be decided again.
type Progress struct {
	Applied int
	Refusal error
	// FirstAnswer is the answer that the refused request had before, if it is a repeat and the site still has that.
	FirstAnswer []byte
}

func (u rules) write() consensus.Command[entry, Progress] {
	return consensus.Command[entry, Progress]{Kind: "bucket.write", Apply: func(tx kv.Tx, _ consensus.Position, e *entry) (*Progress, error) {
		was := Load(tx, e.Bucket)
		if was.Revision != e.Revision || was.log(tx) != e.Log {
			return nil, ErrMoved
		}
		h, progress := was, &Progress{}
		for _, o := range e.Outcomes {
			if progress.Refusal = u.admit(tx, &o); progress.Refusal != nil {
				progress.FirstAnswer = o.Ticket.answer(tx)
				break
			}
			h.apply(tx, e.Bucket, &o)
			changes.Note(tx, o.Traceless)
			progress.Applied++
		}
		if h.LastPage != was.LastPage && (h.Settings.Locking || was.Settings.Locking) {
			Arrivals{[]record.Dot{{Log: e.Log, Seq: h.Numbered}}, e.Running}.note(tx, e.Bucket)
		}
		if h.Revision != was.Revision {
			h.save(tx, e.Bucket, &was)
		}
		return progress, nil
	}}
}

func (u rules) admit(tx kv.Tx, o *outcome) error {
	if !o.Ticket.isFresh(tx) {
		return ErrRepeated
	}
	if err := (gate.Rules{Catalog: u.catalog}).Accept(tx, o.Claim); err != nil {
		return err
	}
	o.Ticket.take(tx, o.Answer)
	return nil
}

func (h *Head) apply(tx kv.Tx, id bucket.ID, o *outcome) {
	if o.Setup == nil && o.Page == nil && len(o.Uploads) == 0 {
		return
	}
	h.Revision, h.Numbered = h.Revision+1, o.Numbered
	for _, edit := range o.Uploads {
		h.UploadRows += edit.apply(tx, id)
	}
	if o.Setup != nil {
		h.Setup = *o.Setup
	}
	if o.Page != nil {
		if h.IsSealed() {
			h.Unsealed = o.Page.Time
		}
		h.LastPage++
		h.Backlog.add(o.Page.Tally, 1)
		kv.Store(tx, pageKey(id, h.LastPage), o.Page)
	}
}
