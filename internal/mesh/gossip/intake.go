package gossip

import (
	"slices"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/ledger"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/rebuild"
)

// Intake is a batch on its way into the receiver's catalog. It does no I/O.
type Intake struct {
	// Forgotten, unless nil, must be learnt before the batch that Next returned is received.
	Forgotten *rebuild.Summary
	// Stored counts the records that proved to be new when they were received.
	Stored int
	// Most, unless it is zero, is the work after which Next ends a part.
	Most int
	// Behind has the steps of later batches for the same log. A part that has room takes them along, as far as they are ready.
	Behind []ledger.Step

	mesh members.Mesh
	// rest is what has not been handed out. misdirected means that it is meant for another log.
	rest        ledger.Batch
	misdirected bool
	fresh       map[string]bool
	// short is how many records the first of rest was last seen to wait for.
	short uint64
	// offered is the length of the whole batch.
	offered int
	// The last part covered so many steps of this batch, and of Behind.
	handed, carried int
}

// NewIntake starts on a batch.
func NewIntake(mesh members.Mesh, batch ledger.Batch) *Intake {
	return &Intake{mesh: mesh, rest: batch, fresh: map[string]bool{}, offered: len(batch.Steps)}
}

// Ready passes over the steps that the site holds, and reports whether it holds all that the next must come after.
func (in *Intake) Ready(r kv.Reader) bool {
	if in.misdirected = ledger.Now(r).Log != in.rest.To; !in.Blocked() {
		return false
	}
	if in.short = ledger.Short(r, in.rest.Steps[0].After); in.short > 0 {
		return false
	}
	held, authors := ledger.Held(r, in.rest.Steps)
	in.noteAuthors(authors)
	if in.rest.Steps = in.rest.Steps[held:]; !in.Blocked() {
		return false
	}
	in.short = ledger.Short(r, in.rest.Steps[0].After)
	return in.short == 0
}

func (in *Intake) noteAuthors(authors map[string]bool) {
	for site, fresh := range authors {
		in.fresh[site] = in.fresh[site] || fresh
	}
}

// Next returns the records to receive now, or nil if there are none.
func (in *Intake) Next(r kv.Reader) (part *ledger.Batch) {
	for part == nil && in.Ready(r) {
		part = in.nextPart(r)
	}
	return part
}

// nextPart takes at least the first step, which must be ready. It returns nil if the site has all that it took.
func (in *Intake) nextPart(r kv.Reader) *ledger.Batch {
	steps, end := in.rest.Steps, 0
	if in.Behind != nil {
		steps = slices.Concat(steps, in.Behind)
	}
	for size := 0; end < len(steps) && (in.Most == 0 || size < in.Most); end++ {
		size += steps[end].Work()
	}
	sifted := ledger.Sift(members.KeyOf, r, steps[:end])
	in.Forgotten = rebuild.Forgotten(in.mesh, r, sifted)
	in.noteAuthors(sifted.Authors)
	covered := end - len(sifted.Blocked)
	in.handed = min(covered, len(in.rest.Steps))
	in.carried, in.rest.Steps = covered-in.handed, in.rest.Steps[in.handed:]
	if sifted.Ready == nil {
		return nil
	}
	return &ledger.Batch{To: in.rest.To, Steps: sifted.Ready, Verified: sifted.Verified}
}

// Blocked reports whether Next may return more once other records have arrived.
func (in *Intake) Blocked() bool { return !in.misdirected && len(in.rest.Steps) > 0 }

// Reply says what became of the batch.
func (in *Intake) Reply() *Reply {
	reply := &Reply{Taken: !in.misdirected && len(in.rest.Steps) == 0}
	reply.Redundant = reply.Taken && 2*in.Stored < in.offered
	for site, fresh := range in.fresh {
		if !fresh {
			reply.Known = append(reply.Known, site)
		}
	}
	return reply
}
