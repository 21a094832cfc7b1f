package index

import (
	"reflect"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"pgregory.net/rapid"

	"github.com/meshvault/meshvault/internal/format/pack"
	"github.com/meshvault/meshvault/internal/site/index/partition"
)

// inFirstPartition returns entries that all fall in partition 0.
func inFirstPartition(seed uint64, count int) []pack.Entry {
	entries := entriesOf(seed, count)
	for i := range entries {
		entries[i].Name[0], entries[i].Name[1] = 0, 0
	}
	return entries
}

// digested is a database that is written as an Index does it.
type digested struct {
	*pebble.DB
	known   digests
	writing sync.Mutex
}

func (d *digested) add(tb testing.TB, number uint64, entries []pack.Entry) {
	o, _ := parseUpdate(Update(pack.ID{}, entries, everything))
	batch := d.NewBatch()
	insert(batch, number, o.entries, &everything)
	d.writing.Lock()
	defer d.writing.Unlock()
	d.known.note(batch)
	if batch.Commit(pebble.NoSync) != nil {
		tb.Error("can't insert")
	}
}

func (d *digested) renew(tb testing.TB, budget int) {
	if err := d.known.renew(d.DB, &d.writing, partition.Count, budget*partition.Count, 0); err != nil {
		tb.Error(err)
	}
}

func TestADigestNeverChangesAnAnswer(t *testing.T) {
	entries := inFirstPartition(1, 3000)
	rapid.Check(t, func(r *rapid.T) {
		d := &digested{DB: testDB(t)}
		for number := range uint64(rapid.IntRange(1, 8).Draw(r, "packs")) {
			switch rapid.IntRange(0, 5).Draw(r, "step") {
			case 0:
				if err := purgePartition(d.DB, 0, func(n uint64) bool { return n%2 == number%2 }); err != nil {
					r.Fatal(err)
				}
				d.known[0].forget()
			case 3:
				d.known[0].widen(rapid.SampledFrom([]int{1000, 13_000, 1 << 20}).Draw(r, "most"))
			case 1, 2:
				d.renew(t, rapid.SampledFrom([]int{0, 1000, 1 << 20}).Draw(r, "budget"))
			}
			first := rapid.IntRange(0, len(entries)).Draw(r, "first")
			d.add(t, number+1, entries[first:rapid.IntRange(first, len(entries)).Draw(r, "end")])
			if !reflect.DeepEqual(find(t, d.DB, &d.known, entries), find(t, d.DB, new(digests), entries)) {
				r.Fatal("the digest and the database disagree")
			}
		}
	})
}

// countedLock counts how often it is taken.
type countedLock struct {
	sync.Mutex
	taken int
}

func (l *countedLock) Lock() { l.Mutex.Lock(); l.taken++ }

func TestManyFiltersAreBuiltForOneTurnAtTheLock(t *testing.T) {
	d, entries := &digested{DB: testDB(t)}, entriesOf(1, 20_000)
	d.add(t, 1, entries)
	all := make([]int, partition.Count)
	for p := range all {
		all[p] = p
	}
	var writing countedLock
	if err := d.known.renew(d.DB, &writing, len(all), 64<<20, all...); err != nil || writing.taken != 1 {
		t.Fatalf("the lock was taken %d times: %v", writing.taken, err)
	}
	counted := 0
	for p := range d.known {
		counted += d.known[p].names
		if d.known[p].filter == nil {
			t.Fatalf("partition %d has no filter", p)
		}
	}
	if counted != len(entries) || !reflect.DeepEqual(find(t, d.DB, &d.known, entries), find(t, d.DB, new(digests), entries)) {
		t.Fatalf("filters of %d names disagree with the database of %d", counted, len(entries))
	}
}

func TestAFilterMissesNothingThatArrivesWhileItIsBuilt(t *testing.T) {
	d, entries := &digested{DB: testDB(t)}, inFirstPartition(1, 40_000)
	done := make(chan struct{})
	go func() {
		defer close(done)
		for some := range slices.Chunk(entries, 20) {
			d.add(t, 1, some)
		}
	}()
	for arrived := 0; arrived < len(entries); {
		d.known[0].forget()
		d.renew(t, 1<<20)
		for arrived < len(entries) && len(find(t, d.DB, new(digests), entries[arrived:arrived+1])[0]) > 0 {
			if only, sure := d.known[0].recall(&entries[arrived].Name); sure && only.Pack == 0 {
				t.Errorf("entry %d is said to be absent", arrived)
			}
			arrived++
		}
	}
	<-done
}

func TestANightIsAnsweredFromMemoryHoweverLargeThePartition(t *testing.T) {
	d := &digested{DB: testDB(t)}
	for night := range uint64(100) {
		d.renew(t, 1<<20)
		tonight, unsure := inFirstPartition(night, 400), 0
		ask := func() {
			for _, e := range tonight {
				if _, sure := d.known[0].recall(&e.Name); !sure {
					unsure++
				}
			}
		}
		ask()
		d.add(t, night+1, tonight)
		ask()
		if unsure > 40 {
			t.Fatalf("night %d: %d of 800 lookups need the database", night, unsure)
		}
	}
	d.renew(t, 4096)
	if size := len(d.known[0].filter) * blockSize; size != 4096 {
		t.Errorf("a filter takes %d bytes of a budget of 4096", size)
	}
}

func TestAFilterThatIsOnlyWidenedStaysSelective(t *testing.T) {
	d := &digested{DB: testDB(t)}
	d.renew(t, 1<<20)
	for night := range uint64(100) {
		d.add(t, night+1, inFirstPartition(night, 400))
		if !d.known[0].widen(1 << 20) {
			t.Fatalf("night %d called for a scan", night)
		}
	}
	unsure := 0
	for _, e := range inFirstPartition(1000, 2000) {
		if _, sure := d.known[0].recall(&e.Name); !sure {
			unsure++
		}
	}
	wide := len(d.known[0].filter)
	d.renew(t, 1<<20)
	if unsure > 20 || len(d.known[0].filter) >= wide {
		t.Errorf("%d of 2,000 new names need the database, and %d blocks became %d", unsure, wide, len(d.known[0].filter))
	}
}
