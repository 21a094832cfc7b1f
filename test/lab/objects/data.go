package objects

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
)

const pageSize = 8 << 10

var (
	ports    = []string{"Hamburg", "Newark", "Santos", "Singapore", "Rotterdam", "Busan", "Durban", "Valencia"}
	statuses = []string{"booked", "loaded", "in transit", "held at customs", "delivered"}
)

// pages returns made-up pages of a table, at least one.
func pages(rng *rand.Rand, size int) []byte {
	data := make([]byte, max(size/pageSize, 1)*pageSize)
	for page := range slices.Chunk(data, pageSize) {
		fillPage(rng, page)
	}
	return data
}

func fillPage(rng *rand.Rand, page []byte) {
	for row := []byte{}; len(page) > 0; page = page[copy(page, row):] {
		row = binary.LittleEndian.AppendUint64(row[:0], rng.Uint64N(1<<24))
		row = fmt.Appendf(row, "HLVD%012x %-16s%-12s%-12s", rng.Uint64N(1<<48), statuses[rng.IntN(len(statuses))], ports[rng.IntN(len(ports))], ports[rng.IntN(len(ports))])
		row = binary.LittleEndian.AppendUint64(row, 1_800_000_000_000+rng.Uint64N(1<<32))
		row = binary.LittleEndian.AppendUint32(row, rng.Uint32N(1<<20))
	}
}

// database returns the files of a database of about that size. A few have most of it.
func database(rng *rand.Rand, size int) (files [][]byte) {
	for range 40 {
		files, size = append(files, pages(rng, size/4)), size-size/4
	}
	return files
}

// rewrite gives new rows to a share of the pages, chosen at random.
func rewrite(rng *rand.Rand, files [][]byte, share float64) {
	for _, file := range files {
		for page := range slices.Chunk(file, pageSize) {
			if rng.Float64() < share {
				fillPage(rng, page)
			}
		}
	}
}
