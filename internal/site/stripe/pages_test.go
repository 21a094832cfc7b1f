package stripe

import (
	"bytes"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/internal/site/shard"
)

// Some shards have lost their sums, or are gone, or are noise throughout. No page is wrong on more than two.
func TestRotInDifferentPagesLosesNothingEvenWithoutTheSums(t *testing.T) {
	cipher := pack.NewCipher([32]byte{1}, pack.ID{2})
	var blocks []pack.Block
	for i := range uint64(12) {
		blocks = append(blocks, pack.Block{Encoded: sample.Noise(i, 20_000)})
	}
	sealed := cipher.Seal(nil, blocks).Bytes
	for seed := range uint64(300) {
		random := rand.New(rand.NewPCG(seed, 1))
		code := pack.Code{Size: uint32(len(sealed)), Data: []int{1, 2, 4, 8}[seed%4]}
		pages := (int(code.ShardSize()) + shard.PageSize - 1) / shard.PageSize
		remains, hits := make([]fetched, code.Width()), make([]int, pages)
		shards := code.Encode(slices.Clone(sealed))
		for turn, i := range random.Perm(len(shards)) {
			data, ruined, sumless := slices.Clone(shards[i]), turn == 0 && seed%3 != 0, turn < 3
			var rotten []uint32
			for page := range pages {
				hit := hits[page] < pack.Spares && (ruined || page < 2 && random.IntN(3) == 0)
				if hit {
					hits[page]++
					copy(data[page*shard.PageSize:], sample.Noise(random.Uint64(), shard.PageSize))
				}
				if hit || sumless {
					rotten = append(rotten, uint32(page))
				}
			}
			if !ruined || seed%3 == 1 {
				remains[i] = fetched{data: data, rotten: rotten}
			}
		}
		whole, doubts := restorePages(code, remains)
		if cipher.Settle(whole, doubts); !bytes.Equal(whole, sealed) {
			t.Fatalf("seed %d: a pack of %d data shards was not restored", seed, code.Data)
		}
	}
}
