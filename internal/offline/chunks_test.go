package offline

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/format/block"
	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/delta"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/format/patch"
	"github.com/meshvault/meshvault/internal/sample"
	"github.com/meshvault/meshvault/internal/site/shard"
)

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// shelf is a folder of real volumes, into which a test puts any shards that it likes.
type shelf struct {
	*testing.T
	dir   string
	store *shard.Store
	nonce uint32
}

func newShelf(t *testing.T) *shelf {
	t.Parallel()
	s := &shelf{T: t, dir: t.TempDir()}
	var err error
	s.store, err = shard.Open(shard.Config{FS: vfs.Default, Dir: s.dir, Owner: "node", Log: slog.New(slog.DiscardHandler)})
	check(t, err)
	check(t, s.store.Load(t.Context(), 1))
	t.Cleanup(func() { check(t, s.store.Close()) })
	return s
}

type sealed struct {
	id pack.ID
	pack.Sealed
}

func seal(blocks ...block.Block) sealed {
	id := pack.NewID()
	return sealed{id, pack.NewCipher([32]byte{}, id).Seal(nil, pack.DescribeAll(blocks))}
}

// put stores some shards of a pack that is cut into so many data shards, and returns all of them.
func (s *shelf) put(p sealed, data int, indexes ...int) [][]byte {
	code := pack.Code{Size: uint32(len(p.Bytes)), Data: data}
	padded, shards := make([]byte, int(code.ShardSize())*data), make([][]byte, code.Width())
	copy(padded, p.Bytes)
	copy(shards, slices.Collect(slices.Chunk(padded, int(code.ShardSize()))))
	check(s, code.Reconstruct(shards, indexes...))
	for _, i := range indexes {
		s.nonce++
		check(s, s.store.Put(shard.Name{Pack: p.id, Nonce: s.nonce}, shard.Label{Code: code, Trailer: p.Trailer.Offset, Index: i}, shards[i], shard.Handling{}))
	}
	return shards
}

// rot changes the first stored copy of some bytes.
func (s *shelf) rot(stored []byte) {
	for _, path := range new(disks).findVolumes(s.Context(), s.dir) {
		data, err := os.ReadFile(path)
		check(s, err)
		if at := bytes.Index(data, stored[:16]); at >= 0 {
			data[at]++
			check(s, os.WriteFile(path, data, 0o600))
			return
		}
	}
	s.Fatal("the bytes are in no volume")
}

// gives demands that a restore, and a check, find all of some chunks but those at the given places.
func (s *shelf) gives(all []chunk.Chunk, lost ...int) {
	s.Helper()
	for _, verified := range []bool{false, true} {
		d := &disks{warn: func(err error) { s.Error(err) }}
		d.volumes = [][]string{d.findVolumes(s.Context(), s.dir)}
		c := newChunks(s.Context(), []medium{d}, s.TempDir())
		if verified {
			check(s, c.verify())
		}
		for i, want := range all {
			found, err := c.Get(s.Context(), []chunk.Name{want.Name})
			check(s, err)
			has, err := c.has(want.Name)
			check(s, err)
			if got := bytes.Equal(found[0], want.Data); got == slices.Contains(lost, i) || verified && has != got {
				s.Errorf("chunk %d: read %t, in the index %t, verified %t", i, got, has, verified)
			}
		}
		check(s, c.close())
	}
}

// noise returns chunks that each make a block.
func noise(count int) (chunks []chunk.Chunk, blocks []block.Block) {
	for i := range count {
		chunks = append(chunks, chunk.New(sample.Noise(i, 60_000)))
		blocks = append(blocks, block.Build(chunks[i:])...)
	}
	return chunks, blocks
}

// edit returns a chunk that differs from base in its last byte.
func edit(base chunk.Chunk) chunk.Chunk {
	data := slices.Clone(base.Data)
	data[len(data)-1]++
	return chunk.New(data)
}

func patchOf(t *testing.T, c, base chunk.Chunk) block.Block {
	b, ok := (&patch.Chunk{Chunk: c, Bases: []*patch.Chunk{{Chunk: base}}, Copies: []delta.Copy{{N: int32(len(c.Data) - 1)}}}).Encode()
	if !ok {
		t.Fatal("no patch was made")
	}
	return b
}

func TestAPackIsReadFromAnyShardsThatAreEnough(t *testing.T) {
	chunks, blocks := noise(10)
	for data := 1; data <= pack.MaxData; data++ {
		t.Run(fmt.Sprint(data), func(t *testing.T) {
			s, width := newShelf(t), pack.Code{Data: data}.Width()
			var last []int
			for i := range data {
				last = append(last, width-1-i)
			}
			s.put(seal(blocks...), data, last...)
			s.gives(chunks)
		})
	}
}

func TestRotInEveryShardCostsNothingUnlessItIsInTheSamePages(t *testing.T) {
	s := newShelf(t)
	chunks, blocks := noise(8)
	shards := s.put(seal(blocks...), 4, 0, 1, 2, 3, 4)
	for i := range 5 {
		s.rot(shards[i][100+i*2*shard.PageSize:])
	}
	s.gives(chunks)
}

func TestRotBeyondParityCostsItsBlockAndThePatchesOnThat(t *testing.T) {
	s := newShelf(t)
	chunks, blocks := noise(4)
	chunks = append(chunks, edit(chunks[0]), edit(chunks[1]))
	s.rot(s.put(seal(blocks...), 2, 0, 1)[0][100:])
	s.put(seal(patchOf(t, chunks[4], chunks[0]), patchOf(t, chunks[5], chunks[1])), 1, 2)
	s.gives(chunks, 0, 4)
}

func TestLostTrailersCostNeitherBlocksNorPatches(t *testing.T) {
	s := newShelf(t)
	chunks, blocks := noise(3)
	chunks = append(chunks, edit(chunks[1]))
	for _, p := range []sealed{seal(patchOf(t, chunks[3], chunks[1])), seal(blocks...)} {
		s.put(p, 1, 1)
		s.rot(p.Bytes[p.Trailer.Offset+10:])
	}
	s.gives(chunks)
}

// Packs that were dropped may hold a chunk as a patch on what is now a patch on it.
func TestPatchesOnEachOtherAreReadFromTheWholeCopy(t *testing.T) {
	s := newShelf(t)
	chunks, blocks := noise(1)
	chunks = append(chunks, edit(chunks[0]))
	s.put(seal(patchOf(t, chunks[0], chunks[1]), patchOf(t, chunks[1], chunks[0])), 1, 0)
	s.gives(chunks, 0, 1)
	s.put(seal(blocks...), 1, 0)
	s.gives(chunks)
}

func TestWorkThatWasCutShortHidesNoChunk(t *testing.T) {
	chunks, blocks := noise(8)
	for name, leave := range map[string]func(*shelf){
		"collection": func(s *shelf) {
			for range 8 { // Half written or half deleted, but with their trailers.
				s.put(seal(blocks...), 4, 3, 4)
			}
			s.put(seal(blocks...), 4, 0, 2, 4, 5)
		},
		"a change of code": func(s *shelf) {
			p := seal(blocks...)
			s.put(p, 4, 0, 3)
			s.put(p, 2, 1, 2)
		},
		"a move": func(s *shelf) {
			p := seal(blocks...)
			s.rot(s.put(p, 2, 0, 1)[0][100:])
			s.put(p, 2, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newShelf(t)
			leave(s)
			s.gives(chunks)
		})
	}
}

func TestAMissSaysThatDisksMayHaveBeenLeftOut(t *testing.T) {
	s := newShelf(t)
	chunks, blocks := noise(4)
	s.put(seal(blocks...), 4, 1, 2, 3)
	var warning error
	d := &disks{warn: func(err error) { warning = err }, volumes: [][]string{new(disks).findVolumes(t.Context(), s.dir)}}
	c := newChunks(t.Context(), []medium{d}, t.TempDir())
	found, err := c.Get(t.Context(), []chunk.Name{chunks[0].Name, chunks[2].Name})
	check(t, errors.Join(err, c.close()))
	if found[0] != nil || found[1] == nil || !strings.Contains(fmt.Sprint(warning), "too few shards for 1 of 1 pack") {
		t.Errorf("it read %d and %d bytes, and warned: %v", len(found[0]), len(found[1]), warning)
	}
}

// trailersOnly is a medium with so many packs of 256 chunks, of which nothing can be read.
type trailersOnly struct {
	medium
	packs int
}

func nameOf(pack, i int) chunk.Name { return chunk.Sum(fmt.Append(nil, pack, i)) }

func (m trailersOnly) trailers(_ context.Context, _ *index, v visitor) (err error) {
	entries := make([]pack.Entry, 256)
	for p := 0; p < m.packs && err == nil; p++ {
		for i := range entries {
			entries[i] = pack.Entry{Name: nameOf(p, i), Place: pack.Place{Frame: pack.Range{Offset: uint32(i << 16), Length: 1 << 16}}}
		}
		err = v.entries(entries[0].Name[:18], entries)
	}
	return err
}

// BenchmarkIndex enters a pack for each iteration, as with -benchtime 100000x.
func BenchmarkIndex(b *testing.B) {
	c := newChunks(b.Context(), []medium{trailersOnly{packs: b.N}}, b.TempDir())
	check(b, c.trailersRead())
	b.StopTimer()
	const lookups = 20_000
	began := time.Now()
	for i := range lookups {
		if has, err := c.has(nameOf(i*b.N/lookups, i%256)); !has {
			b.Fatal(i, err)
		}
	}
	b.ReportMetric(float64(time.Since(began).Microseconds())/lookups, "µs/lookup")
	b.ReportMetric(float64(c.index.Metrics().DiskSpaceUsage())/float64(b.N*256), "scratch-B/chunk")
	check(b, c.close())
}
