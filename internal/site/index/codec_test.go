package index

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/format/chunk"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/index/partition"
)

var everything = partition.Assign([]partition.Node{{Name: "only"}}, 1)[0]

// entriesOf returns the entries of a made-up pack, which depend only on its number.
func entriesOf(number uint64, count int) []pack.Entry {
	r, entries := rand.New(rand.NewPCG(number, 0)), make([]pack.Entry, count)
	for i := range entries {
		for at := 0; at < chunk.NameSize; at += 8 {
			binary.LittleEndian.PutUint64(entries[i].Name[at:], r.Uint64())
		}
		entries[i].Place = pack.Place{Frame: pack.Range{Offset: uint32(i%64) * 40_000, Length: 40_000}, Size: 65_536}
	}
	return entries
}

func add(tb testing.TB, db *pebble.DB, number uint64, entries []pack.Entry) {
	tb.Helper()
	o, err := parseUpdate(Update(pack.ID{}, entries, everything))
	batch := db.NewBatch()
	insert(batch, number, o.entries, &everything)
	if err != nil || batch.Commit(pebble.NoSync) != nil || batch.Close() != nil {
		tb.Fatalf("can't insert (%v)", err)
	}
}

func find(tb testing.TB, db *pebble.DB, known *digests, entries []pack.Entry) [][]Location {
	tb.Helper()
	var names []byte
	for _, e := range entries {
		names = append(names, e.Name[:]...)
	}
	answer, _, err := search(tb.Context(), db, known, nil, names)
	if err != nil {
		tb.Fatal(err)
	}
	found, err := parseAnswer(answer, len(entries))
	if err != nil {
		tb.Fatal(err)
	}
	return found
}

func testDB(tb testing.TB) *pebble.DB {
	tb.Helper()
	db, _, err := openDB(vfs.NewMem(), "index", 1<<20, slog.Default(), func(err error) { tb.Error(err) })
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { _ = db.Close() })
	return db
}

func TestEveryCopyIsFoundInMemoryAndInTables(t *testing.T) {
	db, entries := testDB(t), entriesOf(1, 3000)
	add(t, db, 1, entries[:2000])
	add(t, db, 300, entries[:1000])
	if err := db.Flush(); err != nil {
		t.Fatal(err)
	}
	add(t, db, 7, entries[:500])
	for p := range partition.Count {
		if err := purgePartition(db, p, func(n uint64) bool { return n == 1 }); err != nil {
			t.Fatal(err)
		}
	}
	for i, copies := range find(t, db, new(digests), entries) {
		want := []Location{{7, entries[i].Place}, {300, entries[i].Place}}[min(i/500, 2):]
		if !slices.Equal(copies, want) {
			t.Fatalf("entry %d is at %v, want %v", i, copies, want)
		}
	}
}

func FuzzDecoders(f *testing.F) {
	f.Add(Update(pack.ID{1}, entriesOf(1, 3), everything))
	f.Add([]byte{5, 1, 2, 3, 4, 0, 0})
	f.Fuzz(func(t *testing.T, buf []byte) {
		if o, err := parseUpdate(buf); err == nil {
			insert(new(pebble.Batch), 1, o.entries, &everything)
		}
		if found, err := parseAnswer(buf, 2); err == nil && len(found) != 2 {
			t.Fatalf("got %d answers", len(found))
		}
	})
}

// BenchmarkDatabase inserts b.N entries on the real disk, then looks up sorted
// batches of 4,096 names that are there, and that are not. It does so with a cache
// that holds everything, and with none, as on a node far larger than its cache.
func BenchmarkDatabase(b *testing.B) {
	const each = 4096
	dir, packs := b.TempDir(), uint64(b.N/each+1)
	use := func(cacheSize int64, work func(*pebble.DB)) {
		db, _, err := openDB(vfs.Default, dir, cacheSize, slog.Default(), func(err error) { b.Error(err) })
		if err != nil {
			b.Fatal(err)
		}
		work(db)
		if errors.Join(db.Flush(), db.Close()) != nil {
			b.Fatal("can't close the database")
		}
	}
	use(192<<20, func(db *pebble.DB) {
		for number := range packs {
			add(b, db, number+1, entriesOf(number, each))
			new(compactor).step(b.Context(), db)
		}
		b.StopTimer()
	})
	for cache, size := range map[string]int64{"cached": 1 << 30, "uncached": 1 - memTables*memTableSize} {
		use(size, func(db *pebble.DB) {
			for unit, first := range map[string]uint64{"hits/s": 0, "misses/s": packs} {
				began := time.Now()
				for i := range uint64(20) {
					entries := entriesOf(first+i*packs/20, each)
					slices.SortFunc(entries, func(a, b pack.Entry) int { return a.Name.Compare(b.Name) })
					find(b, db, new(digests), entries)
				}
				b.ReportMetric(20*each/time.Since(began).Seconds(), cache+"-"+unit)
			}
			b.ReportMetric(float64(db.Metrics().Total().TablesSize)/float64(packs*each), "bytes/entry")
		})
	}
}
