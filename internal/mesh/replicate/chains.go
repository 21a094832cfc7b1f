package replicate

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/format/archive"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/store"
	"github.com/meshvault/meshvault/internal/snapshots/gate"
)

// chainResult is what a check has found of one chain of a batch.
type chainResult struct {
	// Proof, unless nil, covers the first trees.
	Proof *gate.Proof
	// Described is how many of the trees have their manifests here, if the next one has not.
	Described *int
}

// settleChains proves what it can of the chains, and says what they lack.
func (r *Replicator) settleChains(ctx context.Context, o *settleOrder) (*settleResult, error) {
	if len(o.Hosts) != len(o.Chains) {
		return nil, rpc.Errorf(rpc.Invalid, "%d chains come with %d hosts", len(o.Chains), len(o.Hosts))
	}
	findings, err := r.Gate.CheckChains(ctx, o.Chains, o.After)
	if err != nil {
		return nil, err
	}
	result := &settleResult{Chains: make([]chainResult, len(findings))}
	var hosts []*hostLack
	byHost, room := map[string]*hostLack{}, o.Room
	for i, f := range findings {
		lacking := f.Lacking
		if end := slices.IndexFunc(lacking, goesAlone); end >= 0 {
			lacking = lacking[:end]
		} else if f.NoManifest {
			result.Chains[i].Described = new(f.Proof.Whole() + len(lacking))
		}
		result.Chains[i].Proof = f.Proof
		h := byHost[o.Hosts[i]]
		if h == nil {
			h = &hostLack{coming: lineage{}}
			byHost[o.Hosts[i]], hosts = h, append(hosts, h)
		}
		for later := heirs(f.Lacking); len(lacking) > 0 && room > 0; lacking = lacking[1:] {
			h.add(lacking[0].Missing, later)
			room -= int64(expectedOf(lacking[0].Missing))
		}
	}
	result.Wants = cutByHost(hosts)
	return result, nil
}

// hostLack is what one host's snapshots in a batch lack.
type hostLack struct {
	coming lineage
	items  []manifest.Item
	// edited is the bytes of those that have bases.
	edited uint64
}

func (h *hostLack) add(missing []manifest.Item, later map[chunk.Name][]chunk.Name) {
	for _, item := range h.coming.add(missing) {
		if item.Like = slices.Concat(item.Like, later[item.Name]); len(item.Like) > 0 {
			h.edited += item.Size
		}
		h.items = append(h.items, item)
	}
}

// cutByHost has hosts share segments, unless their chunks are worth storing as patches.
// A delta may use any base of its segment, and nothing that is stored may depend on another host's chunk.
func cutByHost(hosts []*hostLack) (wants []want) {
	shared, asked := &diffCutter{borrowed: true}, map[chunk.Name]bool{}
	for _, h := range hosts {
		cut := shared
		if h.edited >= store.WorthAPack {
			cut = &diffCutter{}
		}
		for _, item := range h.items {
			if !asked[item.Name] {
				wants, asked[item.Name] = append(wants, cut.add(item, false)...), true
			}
		}
		if cut != shared {
			wants = append(wants, cut.end()...)
		}
	}
	wants = append(wants, shared.end()...)
	for i := range wants {
		wants[i].Segment.Spans = nil // The old versions of their files may be on their way too.
	}
	return wants
}

// expectedOf guesses what items take on the wire.
func expectedOf(items []manifest.Item) (size int) {
	var cut diffCutter
	for _, item := range items {
		size += cut.expected(item)
	}
	return size
}

// goesAlone reports whether a snapshot would gain by a transfer of its own,
// which takes its place by its size, and can have compressed files opened.
func goesAlone(tree gate.Difference) bool {
	var compressed uint64
	for _, item := range tree.Missing {
		if !item.Node && len(item.File.Old) > 0 && archive.LooksCompressed(item.File.Name) {
			compressed += item.Size
		}
	}
	return expectedOf(tree.Missing) > segmentSize || compressed >= leastLater
}
