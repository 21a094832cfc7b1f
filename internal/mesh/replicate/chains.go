package replicate

import (
	"context"
	"slices"

	"github.com/meshvault/meshvault/internal/format/archive"
	"github.com/meshvault/meshvault/internal/format/manifest"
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
	findings, err := r.Gate.CheckChains(ctx, o.Chains, o.After)
	if err != nil {
		return nil, err
	}
	result := &settleResult{Chains: make([]chainResult, len(findings))}
	var cut diffCutter
	coming, room := lineage{}, o.Room
	for i, f := range findings {
		lacking := f.Lacking
		if end := slices.IndexFunc(lacking, goesAlone); end >= 0 {
			lacking = lacking[:end]
		} else if f.NoManifest {
			result.Chains[i].Described = new(f.Proof.Whole() + len(lacking))
		}
		result.Chains[i].Proof = f.Proof
		for later := heirs(f.Lacking); len(lacking) > 0 && room > 0; lacking = lacking[1:] {
			for _, item := range coming.add(lacking[0].Missing) {
				item.Like = slices.Concat(item.Like, later[item.Name])
				result.Wants = append(result.Wants, cut.add(item, false)...)
			}
			room -= int64(expectedOf(lacking[0].Missing))
		}
	}
	result.Wants = append(result.Wants, cut.end()...)
	for i := range result.Wants {
		result.Wants[i].Segment.Spans = nil // The old versions of their files may be on their way too.
	}
	return result, nil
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
