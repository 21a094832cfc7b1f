package front

import (
	"errors"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
)

func TestPartsThatComeOneByOneShareAWalk(t *testing.T) {
	var w walks
	walked := 0
	get := func(key string, keep bool, failure error, want int) {
		t.Helper()
		nodes, err := w.get(key, keep, func() ([]chunk.Chunk, error) {
			walked++
			return []chunk.Chunk{chunk.New([]byte(key))}, failure
		})
		if !errors.Is(err, failure) || string(nodes[0].Data) != key || walked != want {
			t.Fatalf("%s: got %q and %v after %d walks, want %d", key, nodes[0].Data, err, walked, want)
		}
	}
	get("a", true, errors.New("cut short"), 1)
	get("a", true, nil, 2)
	get("b", false, nil, 3)
	get("a", true, nil, 3)
	get("b", false, nil, 4)
}
