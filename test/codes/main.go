// Codes compares Reed-Solomon and locally repairable codes. It codes real bytes, loses every set of up to four
// shards, and decodes them. journal/third-parity.md has the results.
package main

import (
	"bytes"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/klauspost/reedsolomon"
)

var field reedsolomon.LowLevel

// code has a row for each shard, with its coefficient for each data shard.
type code [][]byte

// newCode returns data shards, a sum for each of some equal groups of them, and parity over all.
func newCode(data, groups, global int) (c code) {
	for i := range data + groups + global {
		row := make([]byte, data)
		for j := range row {
			switch {
			case i >= data+groups: // Beside a group's sum, these rows make a Vandermonde matrix.
				row[j] = power(power(2, j), i-data-groups+min(groups, 1))
			case i == j || i >= data && j*groups/data == i-data:
				row[j] = 1
			}
		}
		c = append(c, row)
	}
	return c
}

func power(x byte, n int) byte {
	product := []byte{1}
	for range n {
		field.GalMulSlice(x, product, product)
	}
	return product[0]
}

func (c code) encode(pack []byte) [][]byte {
	data := len(c[0])
	shards := slices.Collect(slices.Chunk(pack, len(pack)/data))[:data]
	for _, row := range c[data:] {
		parity := make([]byte, len(shards[0]))
		for j, factor := range row {
			field.GalMulSliceXor(factor, shards[j], parity)
		}
		shards = append(shards, parity)
	}
	return shards
}

// gives reports whether the shards whose bits are set in have yield the bytes of all those in want.
func (c code) gives(shards [][]byte, have, want uint) bool {
	data := len(c[0])
	// pivots has at j a sum of shards, after its coefficients, of which the j'th is the first and is 1.
	pivots := make([][]byte, data)
	reduce := func(sum []byte) (first int) {
		for j, pivot := range pivots {
			if sum[j] != 0 && pivot == nil {
				return j
			} else if sum[j] != 0 {
				field.GalMulSliceXor(sum[j], pivot, sum)
			}
		}
		return -1
	}
	for i := range c {
		if sum := slices.Concat(c[i], shards[i]); have>>i&1 == 1 {
			if j := reduce(sum); j >= 0 {
				field.GalMulSlice(reedsolomon.Inv(sum[j]), sum, sum)
				pivots[j] = sum
			}
		}
	}
	for i := range c {
		if sum := slices.Concat(c[i], make([]byte, len(shards[i]))); want>>i&1 == 1 && (reduce(sum) >= 0 || !bytes.Equal(sum[data:], shards[i])) {
			return false
		}
	}
	return true
}

func (c code) describe(noise []byte) string {
	shards, all := c.encode(noise[:72*64]), uint(1)<<len(c)-1
	var tried, survived [5]float64
	spared, reads := 0.0, slices.Repeat([]int{len(c)}, len(c))
	for lost := range all {
		if n := bits.OnesCount(lost); n < len(tried) {
			if tried[n]++; c.gives(shards, all&^lost, all) {
				survived[n]++
			}
		}
		spare := bits.OnesCount(lost) == 2
		for i := range c {
			spare = spare && c.gives(shards, all&^lost&^(1<<i), all)
			if left := bits.OnesCount(all &^ lost); lost>>i&1 == 1 && left < reads[i] && c.gives(shards, all&^lost, 1<<i) {
				reads[i] = left
			}
		}
		if spare {
			spared++
		}
	}
	read, quickest := 0, time.Hour
	for _, n := range reads {
		began := time.Now()
		c.encode(noise)
		read, quickest = read+n, min(quickest, time.Since(began))
	}
	return fmt.Sprintf("factor %.3f; a spare after two losses %3.0f%%; outlasts three %3.0f%%, four %3.0f%%; a rebuild reads %.2f shards; codes %.0f MB/s",
		float64(len(c))/float64(len(c[0])), 100*spared/tried[2], 100*survived[3]/tried[3], 100*survived[4]/tried[4],
		float64(read)/float64(len(c)), float64(len(noise))/1e6/quickest.Seconds())
}

func main() {
	noise := make([]byte, 72<<18)
	_, _ = rand.NewChaCha8([32]byte{}).Read(noise) // It never fails.
	for _, c := range [][3]int{{8, 0, 2}, {8, 0, 3}, {9, 0, 3}, {6, 0, 3}, {8, 2, 1}, {8, 2, 2}, {4, 0, 2}, {3, 0, 3}, {4, 0, 3}} {
		fmt.Printf("%d data, %d local, %d global: %s\n", c[0], c[1], c[2], newCode(c[0], c[1], c[2]).describe(noise))
	}
}
