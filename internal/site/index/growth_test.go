//go:build unix

package index

import (
	"fmt"
	"log/slog"
	"math"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/meshvault/meshvault/internal/format/pack"
)

func processTime(b *testing.B) time.Duration {
	var use syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &use); err != nil {
		b.Fatal(err)
	}
	return time.Duration(use.Utime.Nano() + use.Stime.Nano())
}

// BenchmarkGrowth inserts b.N entries. At each size it logs what they have cost since
// the last, compaction included, and what it then costs to find an old name.
// Tiny chunks fill the memtables. Real ones come so slowly that flushPacks ends a run.
func BenchmarkGrowth(b *testing.B) {
	for chunks, flushAfter := range map[string]uint64{"tiny": math.MaxUint64, "real": 10} {
		for _, most := range []int{leastRuns, mostRuns} {
			b.Run(fmt.Sprintf("%s/runs=%d", chunks, most), func(b *testing.B) { grow(b, flushAfter, &compactor{most: most}) })
		}
	}
}

func grow(b *testing.B, flushAfter uint64, c *compactor) {
	const each = 4096
	db, _, err := openDB(vfs.Default, b.TempDir(), 192<<20, slog.Default(), func(err error) { b.Error(err) })
	if err != nil {
		b.Fatal(err)
	}
	defer db.Close()
	var packs, written uint64
	for size := 1_000_000; size <= b.N; size *= 3 {
		first, began := packs, processTime(b)
		for ; packs*each < uint64(size); packs++ {
			add(b, db, packs+1, entriesOf(packs, each))
			if (packs+1)%flushAfter == 0 && db.Flush() != nil {
				b.Fatal("can't flush")
			}
			if packs%10 == 9 {
				c.step(b.Context(), db)
			}
		}
		inserted, count, before := processTime(b), (packs-first)*each, written
		written = 0
		for _, level := range db.Metrics().Levels {
			written += level.TableBytesFlushed + level.TableBytesCompacted
		}
		for i := range uint64(20) {
			entries := entriesOf(i*packs/20, each)
			slices.SortFunc(entries, func(a, b pack.Entry) int { return a.Name.Compare(b.Name) })
			find(b, db, new(digests), entries)
		}
		b.Logf("%9d entries: %v and %d bytes written for each; %v for a lookup in %d runs; %d MB", size, (inserted-began)/time.Duration(count),
			(written-before)/count, (processTime(b)-inserted)/(20*each), db.Metrics().ReadAmp(), db.Metrics().Total().TablesSize/1e6)
	}
}
