package placement

import (
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/mesh/gossip"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/keeper"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/snapshots/catalog/members"
	"github.com/meshvault/meshvault/internal/wait"
)

// The catalog knows what a backup added to its own site, and so not what hosts share. For that, the sites
// sample the chunks of some snapshots. All choose by the chunks' names, so that their samples can be joined.

const (
	// samplePatience bounds the reading of manifests.
	samplePatience = 30 * time.Second
	// About weighedChunks of what moves are read, and at most about sampledChunks are named in all.
	weighedChunks, sampledChunks = 4096, 1 << 19
	// Each of sampleWalkers compares walkLength snapshots in turn, each with the one before.
	sampleWalkers, walkLength = 8, 16
	nextNodeAfter             = 10 * time.Second
)

var askSamples = rpc.Method[sampleRequest, []sample]{Path: "/placement/1/sample", Allow: rpc.MeshNodes, MaxBytes: 16 << 20, Reserve: 32 << 20}

// sampleRequest asks for a sample of each group. A chunk has a chance of its size in Step.
type sampleRequest struct {
	Groups []sampleGroup
	Step   float64
}

// sampleGroup has snapshots that the site lists. Unless it Moves, its chunks are only named.
type sampleGroup struct {
	IDs   []record.ID
	Moves bool
}

// sample has the first bytes of some chunks' names, each with the stored bytes that it stands for, or zero.
type sample map[uint64]float64

func shortName(name chunk.Name) uint64 { return binary.BigEndian.Uint64(name[:]) }

func (s sample) join(other sample) {
	for name, bytes := range other {
		s[name] = max(s[name], bytes)
	}
}

func (s *Service) serveSamples(ctx context.Context, req *sampleRequest) (*[]sample, error) {
	ctx, cancel := context.WithTimeout(keeper.InBackground(ctx), samplePatience)
	defer cancel()
	samples := make([]sample, len(req.Groups))
	for i, group := range req.Groups {
		sizes, err := s.choose(ctx, group.IDs, req.Step)
		if err != nil {
			return nil, err
		}
		samples[i] = sample{}
		for name := range sizes {
			samples[i][shortName(name)] = 0
		}
		if group.Moves {
			if err := s.weigh(ctx, sizes, req.Step, samples[i]); err != nil {
				return nil, err
			}
		}
	}
	return &samples, nil
}

// choose returns the sampled chunks of some snapshots' files, with their sizes.
func (s *Service) choose(ctx context.Context, ids []record.ID, step float64) (map[chunk.Name]uint64, error) {
	var mu sync.Mutex
	sizes := map[chunk.Name]uint64{}
	take := func(item manifest.Item) error {
		if item.Absent {
			return errors.New("part of a manifest can't be read")
		}
		if !item.Node && float64(shortName(item.Name))/math.MaxUint64*step < float64(item.Size) {
			mu.Lock()
			defer mu.Unlock()
			sizes[item.Name] = item.Size
		}
		return nil
	}
	walkers, ctx := errgroup.WithContext(ctx)
	walkers.SetLimit(sampleWalkers)
	for walk := range slices.Chunk(ids, walkLength) {
		walkers.Go(func() error {
			var base, root chunk.Name
			for _, id := range walk {
				listed := false
				if s.Group.Look(func(r kv.Reader) { root, listed = s.Catalog.Snapshots.Tree(r, id) }); !listed {
					continue // It has gone meanwhile.
				}
				if err := errors.Join(ctx.Err(), manifest.Diff(ctx, s.Chunks.Nodes(), base, root, take)); err != nil {
					return err
				}
				base = root
			}
			return nil
		})
	}
	return sizes, walkers.Wait()
}

// weigh sets what each chunk stands for. Chunks of about one size are compressed together, as a site stores small ones.
func (s *Service) weigh(ctx context.Context, sizes map[chunk.Name]uint64, step float64, weights sample) error {
	const batchBytes = 8 << 20
	bySize := map[int][]chunk.Name{}
	for _, name := range slices.SortedFunc(maps.Keys(sizes), chunk.Name.Compare) {
		class := bits.Len64(sizes[name])
		bySize[class] = append(bySize[class], name)
	}
	for class, names := range bySize {
		for batch := range slices.Chunk(names, max(1, batchBytes>>class)) {
			blocks, err := s.Chunks.GetBlocks(ctx, batch)
			if err != nil {
				return err
			}
			var plain, stored float64
			for _, encoded := range blocks {
				stored += float64(len(encoded))
			}
			for _, name := range batch {
				plain += float64(sizes[name])
			}
			for _, name := range batch {
				weights[shortName(name)] = max(float64(sizes[name]), step) * stored / plain
			}
		}
	}
	return nil
}

// samplesAt has a member serve a request.
func (s *Service) samplesAt(ctx context.Context, panel *gossip.Panel, site members.Member, req *sampleRequest) (*[]sample, error) {
	if site.Name == s.Catalog.Site {
		return s.serveSamples(ctx, req)
	}
	client, nodes := panel.Way(site)
	ctx, cancel := context.WithTimeout(ctx, samplePatience+nextNodeAfter)
	defer cancel()
	return wait.First(ctx, len(nodes), nextNodeAfter, func(ctx context.Context, i int) (*[]sample, error) {
		return askSamples.Call(ctx, client, nodes[i], req)
	})
}
