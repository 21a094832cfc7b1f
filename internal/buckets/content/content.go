// Package content stores and reads the bytes of objects, with the chunks, packs, deltas and gate that snapshots use.
//
// Stage turns a stream into a Ref, and Join makes one of ranges of others. Commit proves that the site
// holds some Refs safely, for an entry of its log that will keep them. Until then only a pin does.
package content

import (
	"context"
	"errors"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/ingest/padding"
	"github.com/meshvault/meshvault/internal/mesh/replicate"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/s3/s3err"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/site/stripe"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
)

// commitTries is how often bytes are checked afresh when collection overtakes their proof.
const commitTries = 3

var errMissing = rpc.Errorf(rpc.Unavailable, "part of the object is out of reach at this site")

// Ref says where an object's bytes are. It has at most manifest.MaxInline names.
type Ref = manifest.Content

// Config is what a node gives a Store.
type Config struct {
	Group      *consensus.Group
	Store      *store.Chunks
	Gate       *gate.Gate
	Replicator *replicate.Replicator
}

// Store is one node's handle on the bytes of the site's objects.
type Store struct {
	// reserving lets one object at a time use the reserve.
	reserving *semaphore.Weighted

	group            *consensus.Group
	chunks           *store.Chunks
	gate             *gate.Gate
	replicator       *replicate.Replicator
	pins             pins
	writing, reading memory
	// times are from the end of a stream until it is stored.
	times padding.Times
}

// New returns a node's Store, which pins nothing unless Run runs.
func New(c Config) *Store {
	return &Store{reserving: semaphore.NewWeighted(1),
		group: c.Group, chunks: c.Store, gate: c.Gate, replicator: c.Replicator, pins: pins{wake: make(chan struct{}, 1)},
		writing: memory{c.Store.Memory.Pool(budget.S3WritingAhead), c.Store.Memory.Line(budget.S3Writing)},
		reading: memory{c.Store.Memory.Pool(budget.S3ReadingAhead), c.Store.Memory.Line(budget.S3Reading)},
	}
}

// Held is a Ref that collection leaves alone until Release. It implements bucket.Content.
type Held struct {
	Ref Ref
	// Owner is the host whose share of the node's memory a read takes.
	Owner string
	// sent is when Stage began, if the bytes come from there.
	sent  time.Time
	store *Store
	pin   *sharedPin
	once  sync.Once
}

// Open holds a Ref that the site's state has just named. It waits for nothing.
func (s *Store) Open(ref Ref) *Held { return &Held{Ref: ref, store: s, pin: s.pins.join()} }

// Release ends the hold.
func (h *Held) Release() { h.once.Do(func() { h.store.pins.leave(h.pin) }) }

// File returns the bytes as the gate takes them.
func (h *Held) File() gate.File { return gate.File{Content: h.Ref, Sent: h.sent} }

// Commit has the gate confirm files. propose must put the claim into an entry of the site's log, and return once this node
// has applied that. The entry must pass the claim to gate.Rules.Accept, and propose must return its refusal.
// propose is called again only after gate.ErrOvertaken. entry is as in gate.Write.
func (s *Store) Commit(ctx context.Context, owner string, files []gate.File, entry gate.Entry, propose func(gate.Claim) error) error {
	for tries := 1; ; tries++ {
		proof, err := s.gate.CheckFiles(ctx, files)
		if err == nil && proof == nil {
			return errMissing
		}
		mayHaveApplied := false
		if err == nil {
			err = s.gate.Confirm(ctx, gate.Write{Host: owner, Reuse: gate.Reuse{Proof: proof}, Charge: gate.Prepaid, Entry: entry, Propose: func(c gate.Claim) error {
				err := propose(c)
				mayHaveApplied = !errors.Is(err, gate.ErrOvertaken)
				return err
			}})
		}
		if mayHaveApplied || rpc.CodeOf(err) != rpc.Busy || tries == commitTries {
			return err
		}
	}
}

// Explain turns the site's errors into those that tell an S3 client to stop or to retry. It leaves others as they are.
func Explain(err error) error {
	if refusal := (*s3err.Error)(nil); err == nil || errors.As(err, &refusal) {
		return err
	}
	switch code := rpc.CodeOf(err); {
	case errors.Is(err, stripe.ErrNoDisks):
		return s3err.Rebuilding.Withf("%v", err)
	case errors.As(err, new(*manifest.MissingError)):
		return s3err.Rebuilding.Withf("%v: %v", errMissing, err)
	case code == rpc.Full:
		return s3err.Full.Withf("%v", err)
	case code == rpc.Busy || code == rpc.Unavailable || errors.Is(err, budget.ErrFull):
		return s3err.Overloaded.Withf("%v", err)
	case code == rpc.Retired || code == rpc.Rebuilding || code == rpc.DisksAway || code == rpc.NodesDown:
		return s3err.Rebuilding.Withf("%v", err)
	default:
		return err
	}
}

// ExplainAdmission is Explain for the reason why the holder of a key is not served.
func ExplainAdmission(err error) error {
	switch {
	case err == nil:
		return nil
	case rpc.CodeOf(err) == rpc.Denied:
		return s3err.InvalidAccessKeyID.Withf("%v", err)
	}
	return s3err.Rebuilding.Withf("%v", err)
}
