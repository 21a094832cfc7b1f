package statefile_test

import (
	"crypto/rand"
	"encoding/binary"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
	"github.com/meshvault/meshvault/internal/site/statefile"
)

// BenchmarkPackTable writes and reads a hundredth of the table of a site that has 12 million packs on twelve nodes.
func BenchmarkPackTable(b *testing.B) {
	const packs = 120_000
	check := func(err error) {
		if err != nil {
			b.Fatal(err)
		}
	}
	var state kv.Memory
	for at := range uint64(packs) {
		p := &packtable.Pack{Size: 16 << 20, Trailer: 16<<20 - uint32(at), Chunks: 250}
		_, _ = rand.Read(p.ID[:])
		for i := range uint64(10) {
			p.Shards = append(p.Shards, packtable.Shard{Node: ((at+i)%12 + 1) * 0x123456789abcdef, Stamp: 1<<24 + at, Nonce: binary.BigEndian.Uint32(p.ID[i:]) * 2654435761})
		}
		_, err := packtable.Add.Apply(&state, 1<<24+at, p)
		check(err)
	}
	for b.Loop() {
		dir, began := b.TempDir(), time.Now()
		w, err := statefile.Create(vfs.Default, dir, [32]byte{}, func(_ bool, work func() error) error { return work() }, nil, state.Scan(nil, nil))
		check(err)
		check(w.Append(nil, statefile.Stamp{}))
		written := time.Now()
		c, err := statefile.Newest(b.Context(), vfs.Default, []string{dir}, [32]byte{})
		check(err)
		check(c.Rows(b.Context(), "", func(_, _ []byte) error { return nil }))
		info, err := vfs.Default.Stat(w.Path())
		check(err)
		b.ReportMetric(float64(info.Size())/packs, "B/pack")
		b.ReportMetric(float64(written.Sub(began))/packs, "write-ns/pack")
		b.ReportMetric(float64(time.Since(written))/packs, "read-ns/pack")
	}
}
