package samples

import (
	"bytes"
	"runtime"
	"slices"
	"testing"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/record"
	"github.com/meshvault/meshvault/internal/sample"
)

const chunkSize, pageSize = 64 << 10, 8 << 10

func chunkOf(seed int) chunk.Chunk { return chunk.New(sample.Noise(seed, chunkSize)) }

func indexOf(chunks int) *Index {
	x := &Index{}
	x.Limit(int64(chunks * bytesPerChunk))
	return x
}

func search(x *Index, most, perSeek int, sure func(Match) bool, parts ...[]byte) Choice {
	var q Query
	q.Add(slices.Concat(parts...))
	var candidates []Candidate
	for _, m := range x.Find(q.Probes()) {
		candidates = append(candidates, Candidate{Match: m, Sure: sure != nil && sure(m)})
	}
	return q.Choose(candidates, most, perSeek)
}

func TestPagesAreFoundAtAnyOffset(t *testing.T) {
	x := indexOf(2048)
	for seed := range 1000 {
		x.Add(chunkOf(seed), record.Key{})
	}
	var log [][]byte
	var want []chunk.Name
	for seed := 0; seed < 1000; seed += 10 {
		c := chunkOf(seed)
		log, want = append(log, sample.Noise(2000+seed, 1+seed), c.Data[seed*50:][:pageSize]), append(want, c.Name)
	}
	got := search(x, 1000, 1, nil, log...).Bases
	if slices.ContainsFunc(got, func(name chunk.Name) bool { return !slices.Contains(want, name) }) || len(got) < 97 {
		t.Errorf("found %d chunks for pages of %d, or wrong ones", len(got), len(want))
	}
	if got := search(x, 7, 1, nil, log...).Bases; len(got) != 7 {
		t.Errorf("found %d chunks where 7 fit", len(got))
	}
	if got := search(x, 1000, 8, nil, append(log, chunkOf(5).Data)...); !slices.Contains(got.Bases, chunkOf(5).Name) || got.Seeks != 1 {
		t.Errorf("dear seeks were spent on %d places, and only one has more than pages", got.Seeks)
	}
	if got := search(x, 1000, 1, nil, sample.Noise(5000, 1<<20)).Bases; len(got) > 0 {
		t.Errorf("found %d chunks for new bytes", len(got))
	}
}

func TestTheVersionThatTheOtherSiteHasIsChosenAlone(t *testing.T) {
	now := chunkOf(1)
	old := chunk.New(slices.Concat(sample.Noise(2, pageSize), now.Data[pageSize:]))
	x := indexOf(256)
	x.Add(old, record.Key{1})
	x.Add(now, record.Key{2})
	for _, c := range []struct {
		sure record.Key
		want chunk.Name
	}{{record.Key{1}, old.Name}, {record.Key{3}, now.Name}} {
		if got := search(x, 10, 1, func(m Match) bool { return m.Backup == c.sure }, now.Data).Bases; !slices.Equal(got, []chunk.Name{c.want}) {
			t.Errorf("with backup %v there, the bases are %v", c.sure, got)
		}
	}
}

func TestAnIndexKeepsTheLatestChunksInFixedMemory(t *testing.T) {
	const room = 512
	x := indexOf(room)
	for seed := range 3 * room {
		x.Add(chunkOf(seed), record.Key{})
		x.Add(chunkOf(0), record.Key{}) // It is a base every night.
	}
	if size := 64*len(x.table) + 48*len(x.ring); size != room*bytesPerChunk {
		t.Errorf("it takes %d bytes, want %d", size, room*bytesPerChunk)
	}
	for seed := range 3 * room {
		got := search(x, 10, 1, nil, chunkOf(seed).Data).Bases
		switch kept := slices.Equal(got, []chunk.Name{chunkOf(seed).Name}); {
		case !kept && (seed == 0 || seed > 2*room+4):
			t.Fatalf("chunk %d is not found", seed)
		case len(got) > 0 && seed > 0 && seed < 2*room:
			t.Fatalf("chunk %d is found after it was forgotten", seed)
		}
	}
}

func TestAnIndexThatMustShrinkKeepsTheLatestAndGrowsAgain(t *testing.T) {
	x := indexOf(1024)
	add := func(from, to int) {
		for seed := from; seed < to; seed++ {
			x.Add(chunkOf(seed), record.Key{})
		}
	}
	expect := func(first, end int) {
		t.Helper()
		for seed := range end {
			if got := search(x, 10, 1, nil, chunkOf(seed).Data).Bases; slices.Equal(got, []chunk.Name{chunkOf(seed).Name}) != (seed >= first) {
				t.Fatalf("chunk %d has the bases %v, and the index should have those from %d", seed, got, first)
			}
		}
	}
	add(0, 700)
	if size := x.Limit(int64(300 * bytesPerChunk)); size != int64(256*bytesPerChunk) {
		t.Errorf("it still takes %d bytes", size)
	}
	expect(700-256, 700)
	x.Limit(1 << 30)
	add(700, 1200)
	expect(700-256, 1200)
	x.Limit(0)
	add(0, 1)
	expect(1200, 1200)
}

func TestRepetitiveBytesMakeFewProbes(t *testing.T) {
	for period := 1; period < 2000; period += 7 {
		var q Query
		q.Add(bytes.Repeat(sample.Noise(period, period), chunkSize/period))
		if probes := len(q.Probes()) / keySize; probes > 4 {
			t.Fatalf("a period of %d bytes makes %d probes", period, probes)
		}
	}
}

func FuzzAnyBytesAreIndexedAndProbed(f *testing.F) {
	f.Add(sample.Noise(1, 3*cellSize), []byte("odd probes"))
	f.Fuzz(func(t *testing.T, data, probes []byte) {
		x := indexOf(256)
		x.Add(chunk.New(data), record.Key{})
		x.Find(probes)
		if got := search(x, 10, 1, nil, data).Bases; len(got) > 1 {
			t.Errorf("an index of one chunk has %d", len(got))
		}
	})
}

func BenchmarkAdd(b *testing.B) {
	x, c := indexOf(1<<16), chunkOf(1)
	b.SetBytes(chunkSize)
	for i := 0; b.Loop(); i++ {
		c.Name[0], c.Name[1], c.Name[2] = byte(i), byte(i>>8), byte(i>>16)
		x.Add(c, record.Key{})
	}
}

func BenchmarkQuery(b *testing.B) {
	data := sample.Text(1, 4<<20)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		var q Query
		q.Add(data)
		runtime.KeepAlive(q.Probes())
	}
}
