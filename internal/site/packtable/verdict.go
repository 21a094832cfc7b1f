package packtable

import (
	"iter"

	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Verdict says which chunks of a condemned pack must be durable elsewhere before it is dropped.
//
// It comes from marks that cover all that was listed before the condemnation. Whatever
// is listed later has its chunks in other packs, so a verdict stays true however long
// it waits, with two exceptions. A pardon deletes it. And the loss of any pack voids
// it, because the condemned pack may then have the last copy of a chunk.
//
// A snapshot that is not listed has no such copies, so its chunks are added with Revive.
type Verdict struct {
	_    struct{} `cbor:",toarray"`
	Pack Number
	// Marked is the position whose snapshots the marks cover.
	Marked consensus.Position
	// Through is the place, in the catalog's order of pending snapshots, up to which the marks cover those too.
	Through uint64
	// Live has a bit for each entry of the pack's trailer.
	Live Bits
	// Dead is about how many of the pack's bytes are garbage. Growth is what patches gain once they lose their bases in it.
	Dead   uint32
	Growth uint64
}

// Bits is a set of a trailer's entries, the lowest bit first. Missing bytes are zero.
type Bits []byte

// Has reports whether entry i is in the set.
func (b Bits) Has(i int) bool { return i/8 < len(b) && b[i/8]&(1<<(i%8)) != 0 }

// With adds entry i. Like append, it may change b.
func (b Bits) With(i int) Bits {
	b = append(b, make([]byte, max(i/8+1-len(b), 0))...)
	b[i/8] |= 1 << (i % 8)
	return b
}

// ErrVoid refuses a drop on a verdict that is older than a loss.
var ErrVoid = rpc.Errorf(rpc.Conflict, "data has been lost since the chunks were marked, so they have to be marked again")

// Judge stores the verdicts on those packs that were condemned before they were marked.
var Judge = consensus.Irreversible(command("pack.judge", func(e *edit, verdicts *[]Verdict) (*rpc.Empty, error) {
	for _, v := range *verdicts {
		if p := Get(e.tx, v.Pack); p != nil && p.Condemned != 0 && p.Condemned <= v.Marked {
			kv.Store(e.tx, key(kindVerdict, v.Pack), v)
		}
	}
	return &rpc.Empty{}, nil
}))

// Revival names more entries of a pack that are live.
type Revival struct {
	_    struct{} `cbor:",toarray"`
	Pack Number
	Live Bits
}

// Revive adds to the verdicts on packs. A proof from before it no longer allows their drop, which its sender must see to.
var Revive = command("pack.revive", func(e *edit, revivals *[]Revival) (*rpc.Empty, error) {
	for _, more := range *revivals {
		if v := VerdictOn(e.tx, more.Pack); v != nil {
			for i := range 8 * len(more.Live) {
				if more.Live.Has(i) {
					v.Live = v.Live.With(i)
				}
			}
			kv.Store(e.tx, key(kindVerdict, v.Pack), v)
		}
	}
	return &rpc.Empty{}, nil
})

func (e *edit) voidVerdicts() {
	kv.Store(e.tx, key(kindLoss), e.at)
	e.extendShields()
}

// lastLoss returns where a pack was last given up, an audit last found that chunks had vanished, or the shields last changed.
func lastLoss(r kv.Reader) consensus.Position {
	at, _ := kv.Load[consensus.Position](r, key(kindLoss))
	return at
}

// VerdictOn returns the verdict on pack n, or nil if it has none or that is void.
func VerdictOn(r kv.Reader, n Number) *Verdict {
	if v, ok := kv.Load[*Verdict](r, key(kindVerdict, n)); ok && v.Marked >= lastLoss(r) {
		return v
	}
	return nil
}

// Verdicts yields those that are not void, in the order of their packs.
func Verdicts(r kv.Reader) iter.Seq[*Verdict] {
	return verdicts(r, kv.Prefix(r, key(kindVerdict)), false)
}

// VerdictsDown yields the same from pack last down.
func VerdictsDown(r kv.Reader, last Number) iter.Seq[*Verdict] {
	return verdicts(r, r.ScanBack(key(kindVerdict), key(kindVerdict, last+1)), false)
}

// VoidVerdicts yields those that are void.
func VoidVerdicts(r kv.Reader) iter.Seq[*Verdict] {
	return verdicts(r, kv.Prefix(r, key(kindVerdict)), true)
}

func verdicts(r kv.Reader, rows iter.Seq2[[]byte, []byte], void bool) iter.Seq[*Verdict] {
	return func(yield func(*Verdict) bool) {
		loss := lastLoss(r)
		for _, value := range rows {
			if v := kv.Decode[*Verdict](value); (v.Marked < loss) == void && !yield(v) {
				return
			}
		}
	}
}
