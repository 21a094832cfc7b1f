package replicate

import (
	"bytes"
	"context"
	"slices"
	"testing"

	"github.com/fxamacker/cbor/v2"

	"github.com/meshvault/meshvault/internal/buffer"
	"github.com/meshvault/meshvault/internal/cpu"
	"github.com/meshvault/meshvault/internal/format/archive"
	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/patch"
	"github.com/meshvault/meshvault/internal/format/segment"
	"github.com/meshvault/meshvault/internal/mesh/schedule"
	"github.com/meshvault/meshvault/internal/rpc"
	"github.com/meshvault/meshvault/internal/site/store/storetest"
)

// FuzzPlan demands that a page of a plan is refused as Invalid, or yields blocks that a store can read back.
func FuzzPlan(f *testing.F) {
	base := storetest.Chunks(1, 1, 300)[0]
	stored := oneBase(base)
	node := chunk.New(slices.Concat(base.Data[:100], []byte("edit"), base.Data[100:]))
	patched, _ := segment.Encode(block.Build([]chunk.Chunk{node}), [][]byte{base.Data}, archive.Opened{}, segment.Quick)
	plain, _ := segment.Encode(block.Build([]chunk.Chunk{node, base}), nil, archive.Opened{}, segment.Quick)
	seed := func(body []byte, bases ...chunk.Name) {
		page, err := cbor.Marshal(planReply{Wants: []want{{segment.Segment{Names: []chunk.Name{node.Name}, Bases: bases}, len(body)}}, Body: body})
		if err != nil {
			f.Fatal(err)
		}
		f.Add(page)
	}
	seed(patched, base.Name)
	seed(patched, node.Name)
	seed(plain)
	seed(plain[:len(plain)-1])
	seed([]byte{1, 1, 0, 0, 0, 0, 0}) // one patched chunk of no bytes

	f.Fuzz(func(t *testing.T, encoded []byte) {
		var page planReply
		if cbor.Unmarshal(encoded, &page) != nil {
			return
		}
		err := page.validate(false)
		if err == nil {
			w := page.answerTo(schedule.Plan{}).Wants[0]
			var blocks []block.Block
			blocks, err = (&body{segment: w.Segment, data: w.Body}).decode(t.Context(), stored, cpu.NewScheduler(), nil, nil)
			for _, b := range blocks {
				again, err := block.Decode(b.Encoded)
				if err != nil || !slices.EqualFunc(again.Chunks, b.Chunks, func(x, y chunk.Chunk) bool {
					return x.Name == y.Name && bytes.Equal(x.Data, y.Data)
				}) {
					t.Fatalf("a block would not be read back: %v", err)
				}
			}
		}
		if err != nil && rpc.CodeOf(err) != rpc.Invalid {
			t.Fatal(err)
		}
	})
}

// oneBase is a store that holds one chunk.
type oneBase chunk.Chunk

func (b oneBase) GetBasesUnhashed(_ context.Context, names []chunk.Name, _ *buffer.Loan) ([]*patch.Chunk, error) {
	found := make([]*patch.Chunk, len(names))
	for i, name := range names {
		if name == b.Name {
			found[i] = &patch.Chunk{Chunk: chunk.Chunk(b)}
		}
	}
	return found, nil
}

func (oneBase) Get(ctx context.Context, names []chunk.Name) ([][]byte, error) {
	return chunk.Map{}.Get(ctx, names)
}
