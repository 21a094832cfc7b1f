package detect

import (
	"context"
	"errors"
	"sync"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/manifest"
	"github.com/meshvault/meshvault/internal/format/record"
)

// maxTrail bounds the names in a trail, to about 4 MB.
const maxTrail = 1 << 16

var errEnough = errors.New("enough has been counted")

// content counts a snapshot as a diff does: holes are nothing, and a repeated subtree counts
// once. Beyond so many bytes it stops, and returns the totals in the record.
// The nodes around a change mostly list that much, so it tries those on the trail before it reads others.
func (t trees) content(ctx context.Context, s *record.Snapshot, enough float64, changed *trail) (all [units]float64, err error) {
	count := func(item manifest.Item) error {
		if item.Node {
			return nil
		}
		if item.Offset == 0 {
			all[inFiles]++
		}
		if all[inBytes] += float64(item.Size); all[inBytes] > enough {
			return errEnough
		}
		return nil
	}
	if enough == 0 {
		err = errEnough
	} else if enough < notable*float64(s.Bytes) {
		t.nodes = manifest.OneByOne(t.nodes) // Reading ahead would go far past the end.
		err = manifest.Diff(ctx, manifest.Narrowest(chunk.Only(changed.nodes, changed.has)), chunk.Name{}, s.Root, count)
	}
	if err == nil {
		all = [units]float64{}
		err = t.diff(ctx, chunk.Name{}, s.Root, count)
	}
	if errors.Is(err, errEnough) {
		return [units]float64{max(all[inBytes], float64(s.Bytes)), float64(s.Files)}, nil
	}
	return all, err
}

// trail is a source of nodes that remembers which were read.
type trail struct {
	nodes chunk.Source
	mu    sync.Mutex
	read  map[chunk.Name]bool
}

func (t *trail) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	t.mu.Lock()
	for _, name := range names[:min(len(names), maxTrail-len(t.read))] {
		t.read[name] = true
	}
	t.mu.Unlock()
	return t.nodes.Get(ctx, names)
}

func (t *trail) has(_ context.Context, name chunk.Name) (bool, error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.read[name], nil
}

// inTurn is a cached source for two diffs that need the same nodes at once. The second finds what the first has read.
type inTurn struct {
	nodes chunk.Source
	turn  chan struct{}
}

func (s *inTurn) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	s.turn <- struct{}{}
	defer func() { <-s.turn }()
	return s.nodes.Get(ctx, names)
}
