package consensus

import (
	"iter"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/site/kv"
)

func TestATxReadsItsOwnWritesAndKeepsTheDigest(t *testing.T) {
	d, err := openDisk(vfs.NewMem(), "state", 0, slog.New(slog.DiscardHandler), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer d.db.Close()
	d.loadDigest()
	random, model := rand.New(rand.NewPCG(1, 2)), kv.NewMemory()
	key := func() []byte {
		k := make([]byte, 1+random.IntN(6))
		for i := range k {
			k[i] = "abc"[random.IntN(3)]
		}
		return k
	}
	bound := func() []byte { return [][]byte{nil, key(), key(), key()}[random.IntN(4)] }
	list := func(rows iter.Seq2[[]byte, []byte]) (all []string) {
		for k, v := range rows {
			all = append(all, string(k)+"="+string(v))
		}
		return all
	}
	for at := range Position(60) {
		if at%16 == 0 { // The digest must then look the old rows up.
			d.hot.clear()
		}
		older, olderModel := d.db.NewSnapshot(), model.Clone()
		tx := d.begin(at)
		for range []int{3, 30, 1000}[at%3] {
			k, v, lo, hi := key(), key(), bound(), bound()
			if random.IntN(2) == 0 {
				wanted := slices.Clone(k) // k may grow below.
				kv.Ahead(tx, func(rows kv.Scout) {
					rows.Get(wanted)
					rows.Probe(lo, hi)
				})
				if random.IntN(2) == 0 {
					tx.ahead.Wait()
				}
			}
			switch n := random.IntN(20); {
			case n == 0 && !slices.Equal(list(tx.Scan(lo, hi)), list(model.Scan(lo, hi))),
				n == 1 && !slices.Equal(list(tx.ScanBack(lo, hi)), list(model.ScanBack(lo, hi))):
				t.Fatalf("entry %d scans other rows from %q to %q", at, lo, hi)
			case n == 2 && !sameRow(tx, model, k):
				t.Fatalf("entry %d reads another row at %q", at, k)
			case n == 3:
				deleteSome(random, tx.Scan(lo, hi), tx, model)
			case n == 4: // No earlier entry has written such a key.
				k = append(k, 'z', byte(at))
				kv.Insert(tx, k, v)
				model.Set(k, v)
			case n < []int{6, 12, 19}[at/3%3]: // Tables empty and fill again.
				tx.Delete(k)
				model.Delete(k)
			default:
				tx.Set(k, v)
				model.Set(k, v)
			}
		}
		tx.commit(at + 1)
		if state := (reader{d.db}); !slices.Equal(list(state.Scan(nil, nil)), list(model.Scan(nil, nil))) || digestOf(d.db).Sum != d.digests.latest().Sum {
			t.Fatalf("entry %d leaves other rows, or another digest", at)
		}
		next := d.begin(at + 1)
		for range 20 {
			k, hi := key(), bound()
			next.Get(k) // It raises a floor.
			for state, want := range map[stateAt]*kv.Memory{{reader: reader{older}, hot: &d.hot, at: at}: olderModel, {reader: reader{d.db}, hot: &d.hot, at: at + 1}: model} {
				if !sameRow(state, want, k) || !slices.Equal(list(state.Scan(k, hi)), list(want.Scan(k, hi))) {
					t.Fatalf("after entry %d, a reader at %d has other rows from %q on", at, state.at, k)
				}
			}
		}
		next.discard()
		must(older.Close())
	}
}

func sameRow(a, b kv.Reader, key []byte) bool {
	value, exists := a.Get(key)
	other, also := b.Get(key)
	return exists == also && slices.Equal(value, other)
}

// deleteSome deletes a quarter of the rows as they are scanned.
func deleteSome(random *rand.Rand, rows iter.Seq2[[]byte, []byte], tx, model kv.Tx) {
	for k := range rows {
		if random.IntN(4) == 0 {
			tx.Delete(k)
			model.Delete(k)
		}
	}
}
