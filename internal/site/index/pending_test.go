package index

import (
	"reflect"
	"testing"

	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/budget"
	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/kv"
	"github.com/meshvault/meshvault/internal/site/packtable"
)

func testIndex(tb testing.TB) *Index {
	return &Index{db: testDB(tb), digests: new(digests), pending: new(pending), state: state{Held: everything}, advanced: make(chan struct{})}
}

func (x *Index) acceptPack(number uint64, entries []pack.Entry) error {
	u, _ := parseUpdate(Update(pack.ID{}, entries, everything))
	return x.accept([]*packtable.Pack{{Number: number}}, []update{u}, number, func(*state) {})
}

func TestPendingEntriesAreFoundOnceAndNeverBehindTheStoredCursor(t *testing.T) {
	entries := entriesOf(1, 200)
	var names []byte
	for i := range entries {
		copy(entries[i].Name[:8], entries[i/2].Name[:]) // Some share a key.
		names = append(names, entries[i].Name[:]...)
	}
	rapid.Check(t, func(r *rapid.T) {
		x, want := testIndex(t), make([]map[uint64]int, len(entries))
		for i := range want {
			want[i] = map[uint64]int{}
		}
		for number := uint64(1); number < 6; number++ {
			first := rapid.IntRange(0, len(entries)).Draw(r, "first")
			end := rapid.IntRange(first, len(entries)).Draw(r, "end")
			err := x.acceptPack(number, entries[first:end])
			for i := first; i < end; i++ {
				want[i][number] = 1
			}
			newest := x.pending.find(names)
			if err == nil && rapid.Bool().Draw(r, "drained during the lookup") {
				err = x.writePending()
			}
			if err != nil {
				r.Fatal(err)
			}
			answer, _, _ := search(t.Context(), x.db, x.digests, newest, names)
			found, err := parseAnswer(answer, len(entries))
			if err != nil || !reflect.DeepEqual(countPacks(found), want) {
				r.Fatalf("found %v (%v), want %v", found, err, want)
			}
			var stored state
			if value, closer, err := x.db.Get([]byte(stateKey)); err == nil {
				_, _ = kv.Unmarshal(value, &stored), closer.Close()
			}
			for i, has := range countPacks(find(t, x.db, new(digests), entries)) {
				for n := range stored.Cursor + 1 {
					if has[n] != want[i][n] {
						r.Fatalf("the database claims all up to pack %d, and is wrong about pack %d", stored.Cursor, n)
					}
				}
			}
		}
	})
}

func countPacks(found [][]Location) (counts []map[uint64]int) {
	for i, copies := range found {
		counts = append(counts, map[uint64]int{})
		for _, c := range copies {
			counts[i][c.Pack]++
		}
	}
	return counts
}

// BenchmarkAccept indexes a pack of 256 entries, with its share of writing them to the database.
func BenchmarkAccept(b *testing.B) {
	for name, eager := range map[string]bool{"pending": false, "at once": true} {
		b.Run(name, func(b *testing.B) {
			x := testIndex(b)
			for p := range x.digests {
				if err := x.digests.renew(x.db, &x.writing, len(x.digests), int(budget.Filters.Most()), p); err != nil {
					b.Fatal(err)
				}
			}
			for number := uint64(1); b.Loop(); number++ {
				if x.acceptPack(number, entriesOf(number, 256)) != nil || eager && x.writePending() != nil {
					b.Fatal("can't write")
				}
			}
		})
	}
}
