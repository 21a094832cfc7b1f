package store

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/patch"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/stripe"
	"github.com/meshvault/meshvault/internal/wait"
)

// salvagePatience is how long a read of ProvenNodes waits for repair to give up a pack.
const salvagePatience = 10 * time.Second

var errTooMuch = errors.New("too many chunks were asked for")

// attempt identifies a frame in one layout of its pack.
type attempt struct {
	pack           packtable.Number
	layout, offset uint32
}

// fetcher is the state of one fetch. It knows names by their places in names.
type fetcher struct {
	*Reader
	reading
	names  []chunk.Name
	use    func([]*frame) error
	failed map[attempt]error
	// plain is the size of the chunks that have been read.
	plain uint64
	// stuck is when nodes that could not be reached first left a chunk unread.
	stuck time.Time
	// confirmed is when the nodes first said that nothing is away which could explain a lost chunk.
	confirmed time.Time
	// caughtUp says that the node has caught up with its site since the fetch began.
	caughtUp bool
}

// fetch reads the blocks that hold names, which are distinct, and passes them to
// use in steps. The first round trusts whatever the index has, which waits for
// nothing. Later rounds are exact, and try another copy, or the same one where it
// has moved, of what could not be read.
func (rd *Reader) fetch(ctx context.Context, names []chunk.Name, how reading, use func([]*frame) error) (err error) {
	f := &fetcher{Reader: rd, reading: how, names: names, use: use, failed: map[attempt]error{}}
	var pending []int
	if how.sampled && len(names) >= leastSampled {
		pending, err = f.readSample(ctx)
	} else {
		pending = upTo(len(names))
	}
	for exact := false; len(pending) > 0 && err == nil; exact = true {
		pending, err = f.round(ctx, pending, exact)
	}
	return err
}

// upTo returns the places of all of n names.
func upTo(n int) []int {
	all := make([]int, n)
	for i := range all {
		all[i] = i
	}
	return all
}

// compareWants orders wants as they lie in the packs.
func compareWants(a, b want) int {
	return cmp.Or(cmp.Compare(a.Pack, b.Pack), cmp.Compare(a.Frame.Offset, b.Frame.Offset), cmp.Compare(a.Ordinal, b.Ordinal))
}

// round tries once for each pending name, and returns those to try again.
func (f *fetcher) round(ctx context.Context, pending []int, exact bool) ([]int, error) {
	asked := make([]chunk.Name, len(pending))
	for j, i := range pending {
		asked[j] = f.names[i]
	}
	found, err := f.find(ctx, asked, exact)
	if err != nil {
		return nil, err
	}
	wants, again, unsure := f.choose(found, pending)
	if exact {
		f.noteWanted(found, pending, again)
		if unsure == nil {
			if again, err = f.conclude(ctx, found, pending, again); err != nil {
				return nil, err
			}
		} else if !f.persist(ctx) {
			return nil, unsure
		}
	}
	for _, w := range wants {
		f.plain += uint64(w.Size)
	}
	if err := f.withinLimit(); err != nil {
		return nil, err
	}
	slices.SortFunc(wants, compareWants)
	failures := len(f.failed)
	for len(wants) > 0 {
		var reads []*stripe.Read
		var frames []*frame
		reads, frames, wants = step(found, wants)
		if f.withBases || f.lone != nil {
			noteCompany(frames)
		}
		f.stripes.ReadFrames(ctx, f.loan, reads)
		frames, missed := f.sort(reads, frames)
		unsupported, err := f.deliver(ctx, frames)
		again = slices.Concat(again, missed, unsupported)
		if err != nil {
			return nil, err
		}
	}
	if len(f.failed) > failures {
		// The shards may have been deleted by a command that this node has yet to apply.
		_, err = f.group.Barrier(ctx)
	}
	return again, err
}

// find locates the copies for one round.
func (f *fetcher) find(ctx context.Context, names []chunk.Name, exact bool) (located, error) {
	switch {
	case !exact:
		return f.locator.locateAny(ctx, names, false, noProof)
	case len(f.failed) > 0: // A copy has failed, so it needs to know them all.
		return f.locator.locate(ctx, names, true, f.proof)
	default:
		return f.locator.locateEnough(ctx, names, true, f.proof, f.locator.anyDurable(f.whole))
	}
}

// conclude gives up the names that have no copy left to try, with the proof that the reader needs. It returns them if that may yet come.
func (f *fetcher) conclude(ctx context.Context, found located, pending, missing []int) (again []int, err error) {
	if len(missing) == 0 {
		return nil, nil
	}
	if f.current && !f.caughtUp {
		f.caughtUp = true
		return missing, f.group.CatchUp(ctx)
	}
	inTable := false
	for j, rest := 0, missing; len(rest) > 0; j++ { // They are in the same order.
		if pending[j] == rest[0] {
			inTable, rest = inTable || found.hasLive(found.copies[j]), rest[1:]
		}
	}
	if f.proof == noProof || !inTable {
		if !inTable || f.health.Halted() == "" {
			f.table.noteMiss(ctx)
		}
		return nil, nil
	}
	if err := f.health.ConfirmLoss(ctx); err != nil {
		return nil, err
	}
	if f.confirmed.IsZero() { // A disk may have returned since the read, and so be missed by neither.
		f.confirmed = time.Now()
		clear(f.failed)
		return missing, nil
	}
	if f.proof == nothingAway {
		f.table.noteMiss(ctx)
		return nil, nil
	}
	if time.Since(f.confirmed) > salvagePatience || !wait.Sleep(ctx, salvagePatience/100) {
		return nil, rpc.Errorf(rpc.Unavailable, "a chunk is beyond parity, and repair has yet to salvage its pack")
	}
	return missing, nil
}

func (f *fetcher) withinLimit() error {
	if f.plain > MaxRead {
		return rpc.Errorf(rpc.Invalid, "%w: they total %d bytes; ask for at most %d at a time", errTooMuch, f.plain, MaxRead)
	}
	return nil
}

// persist forgets the failures that may have been passing, for a few seconds.
func (f *fetcher) persist(ctx context.Context) bool {
	const patience = 2 * time.Second
	if f.stuck.IsZero() {
		f.stuck = time.Now()
	}
	maps.DeleteFunc(f.failed, func(_ attempt, err error) bool { return !errors.Is(err, stripe.ErrLost) })
	return time.Since(f.stuck) < patience && wait.Sleep(ctx, patience/4)
}

// choose picks, of each name's copies that have not failed, the safest. It also
// returns the names that have none, and an error if one of those may yet exist.
func (f *fetcher) choose(found located, names []int) (wants []want, unplaced []int, unsure error) {
	v := f.roster.View()
	wants = make([]want, 0, len(names))
	for j, copies := range found.copies {
		var best *packtable.Pack
		var failure error
		w := want{name: names[j]}
		for _, c := range copies {
			p := found.packs[c.Pack]
			if p == nil || f.whole && p.Dependencies != nil {
				continue
			}
			if err := f.failed[attempt{p.Number, p.Layout, c.Frame.Offset}]; err != nil {
				if !errors.Is(err, stripe.ErrLost) {
					failure = err
				}
			} else if best == nil || v.Spares(p) > v.Spares(best) || v.Spares(p) == v.Spares(best) && len(p.Dependencies) < len(best.Dependencies) {
				best, w.Location = p, c
			}
		}
		if best != nil {
			wants = append(wants, w)
		} else {
			unplaced, unsure = append(unplaced, names[j]), cmp.Or(unsure, failure)
		}
	}
	return wants, unplaced, unsure
}

// step takes readStep's worth of frames off sorted wants, each frame once.
func step(found located, wants []want) (reads []*stripe.Read, frames []*frame, rest []want) {
	for size := uint32(0); len(wants) > 0 && size < readStep; {
		first, n := wants[0], 1
		for n < len(wants) && wants[n].Pack == first.Pack && wants[n].Frame == first.Frame {
			n++
		}
		if len(reads) == 0 || reads[len(reads)-1].Pack.Number != first.Pack {
			reads = append(reads, &stripe.Read{Pack: found.packs[first.Pack]})
		}
		r := reads[len(reads)-1]
		r.Frames = append(r.Frames, first.Frame)
		frames = append(frames, &frame{pack: r.Pack, wants: wants[:n]})
		wants, size = wants[n:], size+first.Frame.Length
	}
	return reads, frames, wants
}

// sort returns the frames that were read and the names in the others, whose
// failures it records.
func (f *fetcher) sort(reads []*stripe.Read, frames []*frame) (read []*frame, missed []int) {
	for _, r := range reads {
		for i, encoded := range r.Contents {
			frames[i].encoded = encoded
			if encoded != nil {
				read = append(read, frames[i])
				continue
			}
			missed = f.fail(frames[i], r.Err, missed)
		}
		frames = frames[len(r.Contents):]
	}
	return read, missed
}

// fail records why a frame could not be read, and appends its names to missed.
func (f *fetcher) fail(fr *frame, err error, missed []int) []int {
	f.failed[attempt{fr.pack.Number, fr.pack.Layout, fr.wants[0].Frame.Offset}] = err
	for _, w := range fr.wants {
		missed = append(missed, w.name)
		f.plain -= uint64(w.Size)
	}
	return missed
}

// deliver passes frames to use, the patches among them once they are applied. It
// returns the names in those that could not be.
func (f *fetcher) deliver(ctx context.Context, frames []*frame) (missed []int, err error) {
	var blocks, patches []*frame
	for _, fr := range frames {
		if patch.Is(fr.encoded) {
			patches = append(patches, fr)
		} else {
			blocks = append(blocks, fr)
		}
	}
	if err := f.use(blocks); err != nil {
		return nil, err
	}
	for batch := range slices.Chunk(patches, applyBatch) {
		encoded := make([][]byte, len(batch))
		for i, fr := range batch {
			encoded[i] = fr.encoded
		}
		var lone loneBases
		if f.withBases {
			lone = loneBases{}
		}
		chunks, err := f.apply(encoded, f.reading, func(bases []chunk.Name) ([]*patch.Chunk, error) {
			return f.read(ctx, bases, reading{whole: true, unhashed: f.unhashed, from: f.from, loan: f.loan, lone: lone})
		})
		var applied []*frame
		for i, fr := range batch {
			if err != nil || chunks[i] == nil {
				missed = f.fail(fr, cmp.Or(err, errBaseLost), missed)
				continue
			}
			if lone.costTooMuch(chunks[i], fr.company, f.from) {
				chunks[i].ForgetBases()
			}
			fr.patched, applied = chunks[i], append(applied, fr)
		}
		if err := f.use(applied); err != nil {
			return nil, err
		}
	}
	return missed, nil
}
