package store

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/index"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/roster"
	"github.com/meshvault/meshvault/internal/site/stripe"
)

// A node has spindles read ahead for mostWarming calls of Prepare at once, and waits warmPatience for each.
const mostWarming, warmPatience = 16, 2 * time.Second

// leastHeld chunks of one shard are worth a request from the host, which may need a new connection.
// Fewer go with the chunk before them, whose holder fetches them.
const leastHeld = 4

// tellPlaces saves a node the lookups for reads that are about to reach it.
var tellPlaces = rpc.Method[[]toldPlace, rpc.Empty]{Path: "/store/places", Allow: rpc.SiteNodes, MaxBytes: 1 << 20}

type toldPlace struct {
	_    struct{} `cbor:",toarray"`
	Name chunk.Name
	At   index.Location
	Pack pack.ID
}

func (ps *places) noteTold(_ context.Context, told *[]toldPlace) (*rpc.Empty, error) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, t := range *told {
		ps.known.Put(t.Name, place{t.At, t.Pack}, 1)
	}
	return nil, nil
}

// Prefetcher gets the nodes ready for the reads that a restore has announced.
type Prefetcher struct {
	client  *rpc.Client
	roster  *roster.Roster
	stripes *stripe.Stripes
	locator *Locator
	reader  *Reader

	// warming counts the calls of Prepare for which spindles are still reading.
	warming atomic.Int64
	// life bounds those reads, which outlive their callers. mu orders their start with its end.
	mu   sync.Mutex
	life context.Context
	end  context.CancelFunc
	work sync.WaitGroup
}

// Prepare starts the spindles on chunks that are about to be read in this order, and doesn't wait for them.
// It returns, by address, the chunks that each node can read without a lookup, and mostly from its own disks.
// Any node can still read any of them. See journal/restore-speed.md.
func (pf *Prefetcher) Prepare(ctx context.Context, names []chunk.Name) (map[string][]chunk.Name, error) {
	names, _ = distinct(names)
	found, err := pf.locator.locateAny(ctx, names, false, noProof)
	if err != nil {
		return nil, err
	}
	wants, _, _ := (&fetcher{Reader: pf.reader}).choose(found, upTo(len(names)))
	v, holders, told := pf.roster.View(), map[string][]chunk.Name{}, map[uint64][]toldPlace{}
	for i, guide := range guides(found, wants) {
		w, holder := wants[i], pf.stripes.Holder(v, found.packs[guide.Pack], guide.Frame)
		if holder != nil {
			holders[holder.Addr] = append(holders[holder.Addr], names[w.name])
			told[holder.ID] = append(told[holder.ID], toldPlace{Name: names[w.name], At: w.Location, Pack: found.packs[w.Pack].ID})
		}
	}
	slices.SortFunc(wants, compareWants)
	reads, _, _ := step(found, wants) // One step is all that a caller may occupy the disks with.
	pf.startWarming(reads)

	ctx, cancel := context.WithTimeout(ctx, roster.Patience)
	defer cancel()
	var calls sync.WaitGroup
	for _, n := range v.Nodes {
		if places := told[n.ID]; len(places) > 0 {
			calls.Go(func() { _, _ = tellPlaces.Call(ctx, pf.client, n.Addr, &places) }) // One that has not heard looks them up.
		}
	}
	calls.Wait()
	return holders, nil
}

// guides returns for each want the one at whose node it is best read: itself, or else the last before it that is its own guide.
func guides(found located, wants []want) []want {
	type dataShard struct {
		pack  packtable.Number
		index uint32
	}
	shardOf := func(w want) dataShard {
		return dataShard{w.Pack, w.Frame.Offset / found.packs[w.Pack].Code().ShardSize()}
	}
	wanted := map[dataShard]int{}
	for _, w := range wants {
		wanted[shardOf(w)]++
	}
	// Most of a patched chunk is in its base, which lies beside the chunk before it.
	leads := func(w want) bool { return wanted[shardOf(w)] >= leastHeld && found.packs[w.Pack].Dependencies == nil }
	all, guide := make([]want, len(wants)), max(slices.IndexFunc(wants, leads), 0)
	for i, w := range wants {
		if leads(w) {
			guide = i
		}
		all[i] = wants[guide]
	}
	return all
}

func (pf *Prefetcher) startWarming(reads []*stripe.Read) {
	pf.mu.Lock()
	defer pf.mu.Unlock()
	if pf.life.Err() != nil || pf.warming.Load() >= mostWarming {
		return
	}
	pf.warming.Add(1)
	pf.work.Go(func() {
		defer pf.warming.Add(-1)
		ctx, cancel := context.WithTimeout(pf.life, warmPatience)
		defer cancel()
		pf.stripes.Warm(ctx, reads)
	})
}

func (pf *Prefetcher) stop() {
	pf.mu.Lock()
	pf.end()
	pf.mu.Unlock()
	pf.work.Wait()
}
