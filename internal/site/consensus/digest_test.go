package consensus

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestADigestInPartsCountsEachRowOnce(t *testing.T) {
	// A compaction would merge the files, and so the parts.
	db, err := pebble.Open("/", &pebble.Options{FS: vfs.NewMem(), Logger: libraryLog{slog.New(slog.DiscardHandler)}, DisableAutomaticCompactions: true, L0StopWritesThreshold: 100})
	must(err)
	defer db.Close()
	r, rows := rand.New(rand.NewPCG(1, 2)), map[string]string{}
	for round := range 40 {
		for range 50 {
			key := fmt.Sprintf("p%04d", 100*(round%20)+r.IntN(150))
			if rows[key] = fmt.Sprint(r.Int()); r.IntN(4) > 0 {
				must(db.Set([]byte(key), []byte(rows[key]), pebble.NoSync))
			} else {
				delete(rows, key)
				must(db.Delete([]byte(key), pebble.NoSync))
			}
		}
		if round < 39 {
			must(db.Flush())
		}
	}
	var want uint64
	for key, value := range rows {
		want += hashRow([]byte(key), []byte(value))
	}
	if got, parts := digestOf(db).Sum, len(stateCuts(db, 0))-1; got != want || parts < 3 {
		t.Errorf("%d parts add up to %x, and the rows to %x", parts, got, want)
	}
}
