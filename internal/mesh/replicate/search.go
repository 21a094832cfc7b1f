package replicate

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/meshvault/meshvault/internal/cpu"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/patch"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/mesh/samples"
	"github.com/meshvault/meshvault/internal/recent"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/consensus"
	"github.com/meshvault/meshvault/internal/site/kv"
)

// Each node indexes samples of the chunks that it takes from hosts. When another site asks for a segment and its links have
// a queue, the sender seeks what the segment's own bases lack in the indexes of all its site's nodes. It answers with the names of
// what it has found, and makes the body of those that the asking site then says it holds (found.go).
//
// A found base may be any host's. No host learns of it: the search is made for another site's request, long after
// the upload was measured, and nothing is stored as a patch on it. journal/bases-by-content.md has the figures.
const (
	// A body is searched if it has leastSought compressible bytes. What is found must cover a part in leastCovered of their plain form.
	leastSought, leastCovered = 32 << 10, 8
	// mostFound is about how many chunks fit into a body's bases.
	mostFound = 490
	// samplesTimeout is how long a search waits for another node's index.
	samplesTimeout = time.Second
	// foundBudget is the memory that a node gives to what it has found.
	foundBudget = 8 << 20

	// Found bases are scattered, and every site reads them. All sites together may cause seeksPerSecond for each node of
	// one, which is a third of two spindles, and a node saves up to mostSeeks. The fewer it has left, the more each must save.
	seeksPerSecond, mostSeeks = 80, 1 << 14
	// mostCellsPerSeek is what a seek must cover when none is left: half a chunk.
	mostCellsPerSeek = 8
)

var doSamples = rpc.Method[[]byte, []samples.Match]{Path: "/v1/replicate/samples", Allow: rpc.SiteNodes, MaxBytes: maxMessage, Reserve: 1 << 20}

// finder is a node's part in finding bases by content.
type finder struct {
	index samples.Index

	mu sync.Mutex
	// found has the result of each recent search, so that all sites share it.
	found recent.Map[segment.ID, []chunk.Name]
	// spent is the seeks that had not been earned back at that time.
	spent float64
	at    time.Time
}

// remember indexes a backup's chunks. Those that don't compress are found whole or not at all.
func (r *Replicator) remember(backup record.Key, blocks []block.Block) {
	for _, b := range blocks {
		for _, c := range b.Chunks {
			if (b.Uncompressed || len(b.Encoded) < b.Size()) && !manifest.LooksLikeNode(c.Data) {
				r.finder.index.Add(c, backup)
			}
		}
	}
}

// rememberBases indexes the old versions of a backup's chunks, however long ago those were stored. Other sites have them already.
func (r *Replicator) rememberBases(bases []*patch.Chunk) {
	for _, base := range bases {
		if base != nil && block.WorthCompressing(base.Data) && !manifest.LooksLikeNode(base.Data) {
			r.finder.index.Add(base.Chunk, record.Key{})
		}
	}
}

func (r *Replicator) serveSamples(_ context.Context, probes *[]byte) (*[]samples.Match, error) {
	return new(r.finder.index.Find(*probes)), nil
}

// foundFor returns the bases beyond the segment's own on which b builds, or on which a smaller body could.
func (r *Replicator) foundFor(ctx context.Context, b *body, req *segmentRequest) []chunk.Name {
	if b.found > 0 {
		return b.foundBases()
	}
	if !req.Effort.Has(segment.Strong) {
		return nil
	}
	id := b.segment.ID()
	b.memory.Retain() // The search may outlast the request.
	result := make(chan []chunk.Name, 1)
	go func() {
		defer b.memory.Release()
		found, _, _ := r.encodings.Do(string(id[:])+"search", func() (any, error) {
			found, known := r.finder.recall(id)
			if !known {
				found = r.search(context.WithoutCancel(ctx), b, req.Site)
				r.finder.note(id, found)
			}
			return found, nil
		})
		result <- found.([]chunk.Name)
	}()
	select {
	case found := <-result:
		return found
	case <-time.After(foundWait):
		return nil
	}
}

func (f *finder) recall(id segment.ID) ([]chunk.Name, bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.found.Get(id)
}

func (f *finder) note(id segment.ID, found []chunk.Name) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.found.Put(id, found, int64(4+len(found))*chunk.NameSize)
}

// search returns chunks that have much of what a body spells out. It prefers those that a site is known to have.
func (r *Replicator) search(ctx context.Context, b *body, site string) []chunk.Name {
	parsed, err := segment.Parse(b.data, len(b.segment.Bases))
	if err != nil || parsed.HasOpened() || parsed.Effort.Has(segment.Strong) || parsed.Compressible() < leastSought {
		return nil
	}
	var query samples.Query
	var probes []byte
	r.Store.CPU.Compute(cpu.Remote, cpu.MuchWork, func() {
		err = parsed.EachNew(query.Add)
		probes = query.Probes()
	})
	if err != nil || len(probes) == 0 {
		return nil
	}
	most, own := mostFound, map[chunk.Name]bool{}
	for _, name := range b.segment.Names {
		own[name] = true
	}
	if query.Size() < parsed.Work()/2 { // Otherwise its own bases have little but phrases, and may lose their room.
		for _, name := range b.usedBases(parsed) {
			own[name] = true
			most--
		}
	}
	candidates := slices.DeleteFunc(r.matches(ctx, probes), func(c samples.Candidate) bool { return own[c.Name] })
	r.markSure(candidates, site)

	f, earned := &r.finder, float64(seeksPerSecond)/float64(len(r.Peers.all())+1)
	f.mu.Lock()
	defer f.mu.Unlock()
	now := time.Now()
	f.spent, f.at = max(f.spent-now.Sub(f.at).Seconds()*earned, 0), now
	choice := query.Choose(candidates, most, max(1, int((2*f.spent/mostSeeks-1)*mostCellsPerSeek)))
	r.Log.Debug("searched for bases", "new", query.Size(), "candidates", len(candidates), "bases", len(choice.Bases), "covered", choice.Covered, "seeks", choice.Seeks, "spent", int(f.spent))
	if choice.Covered < query.Size()/leastCovered || f.spent+float64(choice.Seeks) > mostSeeks {
		return nil
	}
	f.spent += float64(choice.Seeks)
	return choice.Bases
}

// matches asks the indexes of the site's nodes. One that does not answer only costs bytes.
func (r *Replicator) matches(ctx context.Context, probes []byte) []samples.Candidate {
	ctx, cancel := context.WithTimeout(ctx, samplesTimeout)
	defer cancel()
	nodes := r.Group.Current()
	each := make([][]samples.Candidate, len(nodes))
	var calls sync.WaitGroup
	for i, node := range nodes {
		calls.Go(func() {
			if found, err := consensus.CallMember(ctx, r.Group, r.Client, node, doSamples, &probes); err == nil {
				for _, m := range *found {
					each[i] = append(each[i], samples.Candidate{Match: m, Node: i})
				}
			}
		})
	}
	calls.Wait()
	return slices.Concat(each...)
}

// markSure marks the candidates that were bases before, or that came with a snapshot which a site lists.
func (r *Replicator) markSure(candidates []samples.Candidate, site string) {
	listed := map[record.Key]bool{{}: true}
	r.Group.Look(func(state kv.Reader) {
		for i, c := range candidates {
			sure, known := listed[c.Backup]
			if !known {
				e, _ := r.Catalog.Snapshots.ByKey(state, c.Backup)
				sure = slices.Contains(e.Holders, site)
				listed[c.Backup] = sure
			}
			candidates[i].Sure = sure
		}
	})
}
