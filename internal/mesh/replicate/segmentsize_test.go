package replicate

import (
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
)

func TestOnlyNoiseIsCutLargeAndItEndsSmall(t *testing.T) {
	noise := storetest.Chunks(1, 240, 64<<10)
	var text []chunk.Chunk
	for part := range slices.Chunk(sample.Text(1, 30<<20), 64<<10) {
		text = append(text, chunk.New(part))
	}
	for _, c := range []struct {
		chunks        []chunk.Chunk
		largest, want int
	}{{noise, largestSegment, largestSegment}, {noise, segmentSize, segmentSize}, {text, largestSegment, segmentSize}} {
		blocks := block.Build(c.chunks)
		var names []chunk.Name
		parts := cutUpload(blocks, nil, nil, c.largest)
		for _, part := range parts {
			names = append(names, part.Segment.Names...)
		}
		first, last := parts[0].Size, parts[len(parts)-1].Size
		if first < c.want*3/4 || first > c.want*5/4 || last < segmentSize/2 || last > segmentSize*3/2 || !slices.Equal(names, block.Names(blocks)) {
			t.Errorf("up to %d: %d segments, from %d to %d bytes", c.largest, len(parts), first, last)
		}
	}
}
