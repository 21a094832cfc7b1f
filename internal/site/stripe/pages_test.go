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

// Some shards have lost their sums, or are gone, or are noise throughout. No page is wrong on more than can be spared.
func TestRotInDifferentPagesLosesNothingEvenWithoutTheSums(t *testing.T) {
	cipher := pack.NewCipher([32]byte{1}, pack.ID{2})
	var blocks []pack.Block
	for i := range uint64(12) {
		blocks = append(blocks, pack.Block{Encoded: sample.Noise(i, 20_000)})
	}
	sealed := cipher.Seal(nil, blocks).Bytes
	for seed := range uint64(600) {
		random := rand.New(rand.NewPCG(seed, 1))
		code := pack.Code{Size: uint32(len(sealed)), Data: []int{1, 2, 4, 8}[seed%4]}
		pages := (int(code.ShardSize()) + shard.PageSize - 1) / shard.PageSize
		shards := code.Encode(slices.Clone(sealed), pack.Width(code.Data, seed >= 300))
		remains, hits := make([]fetched, len(shards)), make([]int, pages)
		for turn, i := range random.Perm(len(shards)) {
			data, ruined, sumless := slices.Clone(shards[i]), turn == 0 && seed%3 != 0, turn <= len(shards)-code.Data
			var rotten []uint32
			for page := range pages {
				hit := hits[page] < len(shards)-code.Data && (ruined || page < 2 && random.IntN(3) == 0)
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
		whole, ambiguities := restorePages(code, remains)
		if cipher.Settle(whole, ambiguities); !bytes.Equal(whole, sealed) {
			t.Fatalf("seed %d: a pack of %d data shards was not restored", seed, code.Data)
		}
	}
}

// One shard is gone, and two have lost the page with their sums. Those two have many bad pages in one frame, but none in common.
func TestManyBadPagesInOneFrameLoseNothingWithoutTheSums(t *testing.T) {
	cipher := pack.NewCipher([32]byte{1}, pack.ID{2})
	var blocks []pack.Block
	for i := range uint64(4) {
		blocks = append(blocks, pack.Block{Encoded: sample.Noise(i, 1<<20)})
	}
	sealed := cipher.Seal(nil, blocks).Bytes
	// hit says which of the two has the page wrong, if any.
	for name, c := range map[string]struct {
		unreadable bool
		hit        func(page int) int
	}{
		"ten pages":             {hit: func(page int) int { return page%2 + page/10*2 }},
		"sixty pages":           {hit: func(page int) int { return page%2 + page/60*2 }},
		"two long scratches":    {hit: func(page int) int { return page / 120 }},
		"four scratches":        {hit: func(page int) int { return page/60%2 + page/240*2 }},
		"unreadable throughout": {hit: func(page int) int { return page % 2 }, unreadable: true},
	} {
		for _, data := range []int{1, 4} {
			code := pack.Code{Size: uint32(len(sealed)), Data: data}
			remains := make([]fetched, code.Data+pack.Spares)
			for i, held := range code.Encode(slices.Clone(sealed), len(remains))[:len(remains)-1] {
				remains[i].data = slices.Clone(held)
				for page := 0; i < 2 && page*shard.PageSize < len(held); page++ {
					remains[i].rotten = append(remains[i].rotten, uint32(page))
					if c.hit(page) != i || page >= 256 {
						continue
					}
					if bytes := remains[i].data[page*shard.PageSize:][:shard.PageSize]; c.unreadable {
						clear(bytes)
					} else {
						copy(bytes, sample.Noise(uint64(100+page), shard.PageSize))
					}
				}
			}
			whole, ambiguities := restorePages(code, remains)
			if cipher.Settle(whole, ambiguities); !bytes.Equal(whole, sealed) {
				t.Errorf("%s: a pack of %d data shards was not restored", name, data)
			}
		}
	}
}

func TestAPageThatIsWrongEverywhereCostsOnlyItsFrame(t *testing.T) {
	cipher := pack.NewCipher([32]byte{1}, pack.ID{2})
	first, second := sample.Noise(1, 1<<20), sample.Noise(2, 1<<20)
	sealed := cipher.Seal(nil, []pack.Block{{Encoded: first}, {Encoded: second}}).Bytes
	remains := []fetched{{data: slices.Clone(sealed)}, {data: slices.Clone(sealed)}, {}}
	for page := range len(sealed)/shard.PageSize + 1 {
		for i := range 2 {
			remains[i].rotten = append(remains[i].rotten, uint32(page))
			if page == 100 || page%16 == i {
				remains[i].data[page*shard.PageSize+10+i]++
			}
		}
	}
	whole, ambiguities := restorePages(pack.Code{Size: uint32(len(sealed)), Data: 1}, remains)
	cipher.Settle(whole, ambiguities)
	if left := slices.Collect(cipher.Salvage(whole)); len(left) != 1 || !bytes.Equal(left[0], second) {
		t.Errorf("%d frames are left, and it should be just the second", len(left))
	}
}
