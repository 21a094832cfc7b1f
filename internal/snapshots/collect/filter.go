package collect

import (
	"context"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/greatroar/blobloom"
	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/index/partition"
	"github.com/meshvault/meshvault/internal/site/pace"
)

const (
	// While the budget allows, a name gets bitsPerName, and about one dead chunk in 10,000 is kept.
	bitsPerName, mostHashes = 32, 6
	// extraNames is room in each partition for names that are marked but not stored.
	extraNames = 256
	// markBatch bounds the names in one call.
	markBatch = 1 << 15
)

// mark says who needs a chunk.
type mark = uint8

const (
	unmarked mark = iota
	trashed       // only snapshots that have expired
	kept
)

// key stands for a name. Its first bits are the name's partition in the index.
type key = uint64

func keyOf(name *chunk.Name) key { return binary.BigEndian.Uint64(name[:]) }

func partitionOf(k key) int { return int(k / (math.MaxUint64/partition.Count + 1)) }

// filterShape is the same for every partition's filter, at every node.
type filterShape struct {
	// Salt makes the false marks of each collection fall on other chunks.
	Salt         uint64
	Bits, Hashes uint
}

// shapeFor returns the filters for a store of that many names, of which a node holds at most share.
func shapeFor(names uint64, share int, salt uint64) filterShape {
	names = names/partition.Count + extraNames
	size := min(names*bitsPerName, 8*uint64(budget.Collection.Most())/uint64(share))
	hashes := math.Round(float64(size) / float64(names) * math.Ln2)
	return filterShape{Salt: salt, Bits: uint(size), Hashes: uint(min(max(hashes, 1), mostHashes))}
}

// marks is one node's share of the marks, as a blocked Bloom filter for each partition. It may
// call a dead chunk live, which keeps garbage for one more run, and never a live chunk dead.
type marks struct {
	filterShape
	filters [partition.Count]filter
	// reserve, if set, is told of the bytes of each filter before it is made.
	reserve func(bytes int64)
}

type filter struct {
	mu   sync.Mutex
	bits *blobloom.Filter
	// hasTrash saves the second test where there is none.
	hasTrash bool
}

// raise returns a key's mark, and then makes it at least to.
func (m *marks) raise(k key, to mark) (was mark) {
	f := &m.filters[partitionOf(k)]
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.bits == nil {
		if to == unmarked {
			return unmarked
		}
		if m.reserve != nil {
			m.reserve(int64(m.Bits / 8))
		}
		f.bits = blobloom.New(uint64(m.Bits), int(m.Hashes)+1) // The first hash only picks the cache line.
	}
	var buf [9]byte
	binary.LittleEndian.PutUint64(buf[1:], k^m.Salt)
	as := func(level mark) uint64 {
		buf[0] = level
		return xxhash.Sum64(buf[:])
	}
	if f.bits.Has(as(kept)) {
		return kept
	}
	if f.hasTrash && f.bits.Has(as(trashed)) {
		was = trashed
	}
	if to > was {
		f.bits.Add(as(to))
		f.hasTrash = f.hasTrash || to == trashed
	}
	return was
}

// markOrder raises the marks of keys, or with unmarked only reads them.
type markOrder struct {
	Token uint64
	To    mark
	Keys  []key
}

var doMark = rpc.Method[markOrder, []mark]{Path: "/collect/mark", Allow: rpc.SiteNodes}

func (c *Collector) serveMarks(_ context.Context, o *markOrder) (*[]mark, error) {
	s, err := c.sessions.get(o.Token, nil)
	if err != nil {
		return nil, err
	}
	was := make([]mark, len(o.Keys))
	for i, k := range o.Keys {
		was[i] = s.marks.raise(k, o.To)
	}
	return &was, nil
}

// raise has every owner of each name raise its mark, and returns the highest that any had before.
func (t *task) raise(ctx context.Context, names []chunk.Name, to mark) ([]mark, error) {
	shares := make([][]int, len(t.Workers))
	for i := range names {
		for _, owner := range t.ownersOf(partition.Of(&names[i])) {
			shares[owner] = append(shares[owner], i)
		}
	}
	was := make([]mark, len(names))
	var mu sync.Mutex
	g, ctx := errgroup.WithContext(ctx)
	for owner, w := range t.Workers {
		if w.Lost {
			continue
		}
		for share := range slices.Chunk(shares[owner], markBatch) {
			g.Go(func() error {
				o := &markOrder{Token: w.Token, To: to, Keys: make([]key, len(share))}
				for j, i := range share {
					o.Keys[j] = keyOf(&names[i])
				}
				answers, err := consensus.CallMember(ctx, t.Group, t.Client, w.Member, doMark, o)
				if err != nil {
					return err
				}
				mu.Lock()
				defer mu.Unlock()
				for j, i := range share {
					was[i] = max(was[i], (*answers)[j])
				}
				return nil
			})
		}
	}
	return was, g.Wait()
}

// areLive reports for each name whether it is marked.
func (t *task) areLive(ctx context.Context, names []chunk.Name) ([]bool, error) {
	t.session.pacer.Spend(ctx, len(names), pace.PerName)
	found, err := t.raise(ctx, names, unmarked)
	live := make([]bool, len(found))
	for i, m := range found {
		live[i] = m != unmarked
	}
	return live, err
}
