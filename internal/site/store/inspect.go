package store

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

// leastInspected is what a chunk counts for in an Inspection, however small it is: the page that a disk reads for it.
const leastInspected = 4 << 10

// Inspection is a look for silent rot under some chunks: in them, in their parity, and in the bases of those that are patches.
type Inspection struct {
	// Unread, if set, takes the packs that need no look for their spares.
	Unread *Unread
	// Own, if set, says which of the packs after lastOld the caller has written itself. Those need no look, however old they are.
	Own func(kv.Reader, *packtable.Pack) bool

	reader  *Reader
	lastOld packtable.Number
	// needed has what needsLook has said.
	needed map[packtable.Number]bool
	// names are the chunks to look at, in order, and frames where those are.
	names  []chunk.Name
	added  map[chunk.Name]bool
	frames frameSet
	// counted is how much of each frame is in bytes.
	counted map[frameID]uint32
	bytes   uint64
	// plain is the size of the added chunks that are old or patches, without their bases.
	plain uint64
}

type frameID struct {
	pack   packtable.Number
	offset uint32
}

// NewInspection returns an empty Inspection. Unless lastOld is zero, it trusts those later
// packs that have only just been written, and that no snapshot uses yet.
func (rd *Reader) NewInspection(lastOld packtable.Number) *Inspection {
	return &Inspection{reader: rd, lastOld: lastOld, needed: map[packtable.Number]bool{}, added: map[chunk.Name]bool{}, frames: frameSet{}, counted: map[frameID]uint32{}}
}

// needsLook reports whether the frames of pack n must be checked.
func (in *Inspection) needsLook(n packtable.Number) bool {
	needed, known := in.needed[n]
	if !known {
		in.reader.group.Look(func(r kv.Reader) {
			p := packtable.Get(r, n)
			needed = p == nil || in.isOld(r, p) && !in.Unread.take(p)
		})
		in.needed[n] = needed
	}
	return needed
}

func (in *Inspection) isOld(r kv.Reader, p *packtable.Pack) bool {
	if in.lastOld == 0 || p.Number <= in.lastOld {
		return true
	}
	fresh := in.reader.table.ages.isFresh(p.Number) && packtable.FirstUser(r, p.Number) == 0
	return !fresh && (in.Own == nil || !in.Own(r, p))
}

// basesNeedLook reports whether a pack has patches whose bases may have to be checked.
func (in *Inspection) basesNeedLook(p *packtable.Pack) bool {
	return slices.ContainsFunc(p.Dependencies, func(d packtable.Dependency) bool { return in.needsLook(d.Pack) })
}

// Concerns reports whether a chunk in pack n may have to be checked, or its bases.
func (in *Inspection) Concerns(n packtable.Number) bool {
	p := in.reader.table.Pack(n)
	return p == nil || in.needsLook(n) || in.basesNeedLook(p)
}

// Bytes returns the stored size, before coding, of the old data that has been added. Patches can have bases
// that are larger than their own chunks, so it is no more than the size of the chunks themselves.
func (in *Inspection) Bytes() uint64 { return min(in.bytes, in.plain) }

// Add adds chunks, and the bases of those that are patches, but for the bases in except.
func (in *Inspection) Add(ctx context.Context, names []chunk.Name, except map[chunk.Name]bool) error {
	patches, err := in.add(ctx, names, false)
	if err != nil {
		return err
	}
	bases, err := in.reader.basesOf(ctx, patches.reads())
	if err == nil {
		_, err = in.add(ctx, slices.DeleteFunc(bases, func(name chunk.Name) bool { return except[name] }), true)
	}
	return err
}

// add adds each name's safest copy, if that needs a look, and returns the patches whose bases may. With whole, a patch will not do.
func (in *Inspection) add(ctx context.Context, names []chunk.Name, whole bool) (patches frameSet, err error) {
	if len(names) == 0 {
		return nil, nil
	}
	names, _ = distinct(names)
	found, err := in.reader.locator.locateEnough(ctx, names, true, in.reader.proof, in.reader.locator.anyDurable(whole))
	if err != nil {
		return nil, err
	}
	wants, unplaced, _ := (&fetcher{Reader: in.reader, reading: reading{whole: whole}}).choose(found, make([]int, len(names)))
	if len(wants) < len(names) {
		in.reader.table.noteMiss(ctx)
		return nil, rpc.Errorf(rpc.Busy, "%d chunks have gone", len(unplaced))
	}
	patches = frameSet{}
	onOldBases := map[packtable.Number]bool{}
	for i, w := range wants {
		p := found.packs[w.Pack]
		if _, known := onOldBases[w.Pack]; !known {
			onOldBases[w.Pack] = in.basesNeedLook(p)
		}
		if onOldBases[w.Pack] {
			patches.add(p, w.Frame)
		}
		if !whole && (onOldBases[w.Pack] || in.needsLook(w.Pack)) {
			in.plain += uint64(max(w.Size, leastInspected))
		}
		if !in.needsLook(w.Pack) {
			continue
		}
		id := frameID{w.Pack, w.Frame.Offset}
		counted, known := in.counted[id]
		if !known {
			in.frames.add(p, w.Frame)
		}
		if !known || !in.added[names[i]] {
			share := min(w.Size, w.Frame.Length-counted) // A frame may also hold other chunks.
			in.counted[id], in.bytes = counted+share, in.bytes+uint64(max(share, leastInspected))
			in.added[names[i]], in.names = true, append(in.names, names[i])
		}
	}
	return patches, nil
}

// Authenticate reads the chunks, and so finds the bytes that were wrong before they were summed, which no node can tell by itself.
func (in *Inspection) Authenticate(ctx context.Context) {
	_ = in.reader.ReadBack(ctx, in.names) // Nodes that are out of reach are the gate's to judge.
}

// Run has the nodes look on their disks. It returns nil if each chunk would survive the loss of one more
// node, or is known not to. What it finds is in the site's log when it returns, and it then fails with Busy.
func (in *Inspection) Run(ctx context.Context) error {
	return in.RunSince(ctx, keeper.Moment{Time: time.Now()})
}

// RunSince is Run for a caller to whom any look after a moment is good enough, whoever asked for it.
func (in *Inspection) RunSince(ctx context.Context, since keeper.Moment) error {
	reads := in.frames.reads()
	for _, r := range reads { // Shards may have moved, or been found bad, since Add.
		if r.Pack = in.reader.table.Pack(r.Pack.Number); r.Pack == nil {
			return rpc.Errorf(rpc.Busy, "a pack has gone during the check of the snapshot")
		}
	}
	return in.reader.stripes.Inspect(ctx, reads, since)
}

// frameSet is frames by their packs.
type frameSet map[packtable.Number]*stripe.Read

func (set frameSet) add(p *packtable.Pack, frame pack.Range) {
	set[p.Number] = cmp.Or(set[p.Number], &stripe.Read{Pack: p})
	set[p.Number].Frames = append(set[p.Number].Frames, frame)
}

func (set frameSet) reads() (reads []*stripe.Read) {
	for _, n := range slices.Sorted(maps.Keys(set)) {
		r := set[n]
		slices.SortFunc(r.Frames, func(a, b pack.Range) int { return cmp.Compare(a.Offset, b.Offset) })
		r.Frames = slices.Compact(r.Frames)
		reads = append(reads, &stripe.Read{Pack: r.Pack, Frames: r.Frames})
	}
	return reads
}

// basesOf reads patches, and returns their bases.
func (rd *Reader) basesOf(ctx context.Context, reads []*stripe.Read) (bases []chunk.Name, err error) {
	for len(reads) > 0 {
		count := 0
		for size := uint32(0); count < len(reads) && size < readStep; count++ {
			for _, frame := range reads[count].Frames {
				size += frame.Length
			}
		}
		var loan buffer.Loan
		rd.stripes.ReadFrames(ctx, &loan, reads[:count])
		for _, r := range reads[:count] {
			if r.Err != nil {
				return nil, rpc.Errorf(rpc.Busy, "%v", r.Err)
			}
			_, found, err := parsePatches(r.Contents)
			if err != nil {
				return nil, err
			}
			bases = append(bases, found...)
		}
		loan.End()
		reads = reads[count:]
	}
	return bases, nil
}

// ReadBack reads and authenticates the stored form of chunks, without expanding
// it. Like any read, it has reported the damage that it met when it returns.
func (rd *Reader) ReadBack(ctx context.Context, names []chunk.Name) error {
	names, _ = distinct(names)
	var loan buffer.Loan
	defer loan.End()
	return rd.fetch(ctx, names, reading{loan: &loan}, func([]*frame) error { return nil })
}
