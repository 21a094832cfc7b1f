// Package sample makes the data of tests. It depends only on the seed.
package sample

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
)

// Noise returns bytes that don't compress.
func Noise[Seed byte | int | uint64](seed Seed, size int) []byte {
	var key [32]byte
	binary.LittleEndian.PutUint64(key[:], uint64(seed))
	data := make([]byte, size)
	_, _ = rand.NewChaCha8(key).Read(data) // It never fails.
	return data
}

// Text returns the lines of a log, which compress well.
func Text[Seed byte | int | uint64](seed Seed, size int) []byte {
	var data []byte
	for r := rand.New(rand.NewPCG(uint64(seed), 1)); len(data) < size; {
		data = fmt.Appendf(data, "container %d left berth %d\n", r.IntN(1e6), r.IntN(40))
	}
	return data[:size]
}
