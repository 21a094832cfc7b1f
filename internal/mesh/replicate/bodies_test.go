package replicate

import (
	"testing"

	"github.com/meshvault/meshvault/internal/format/archive"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
)

func TestOnlyABodyWithMuchThatCompressesIsWorthEncodingAgain(t *testing.T) {
	noise := storetest.Chunks(1, 16, 64<<10)
	text := func(size int) chunk.Chunk { return chunk.New(sample.Text(1, size)) }
	for name, c := range map[string]struct {
		chunks []chunk.Chunk
		effort segment.Effort
		want   bool
	}{
		"noise":                    {noise, segment.Quick, false},
		"noise and its manifest":   {append(noise[:16:16], text(4<<10)), segment.Quick, false},
		"half text":                {append(noise[:1:1], text(64<<10)), segment.Quick, true},
		"text":                     {[]chunk.Chunk{text(64 << 10)}, segment.Quick, true},
		"text that has had effort": {[]chunk.Chunk{text(64 << 10)}, segment.Strong, false},
	} {
		b := &body{}
		b.data, _ = segment.Encode(block.Build(c.chunks), nil, archive.Opened{}, c.effort)
		if b.couldShrink() != c.want {
			t.Errorf("%s could shrink: %v", name, !c.want)
		}
	}
}
