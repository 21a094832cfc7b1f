package headroom

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestAPaddedLogLosesNoSyncedWriteInAPowerCut(t *testing.T) {
	random, fs, synced := rand.New(rand.NewPCG(1, 2)), vfs.NewCrashableMem(), 0
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	for range 30 {
		guarded := Reserve(fs, "/spare", slog.New(slog.DiscardHandler)).FS()
		db, err := pebble.Open("/", &pebble.Options{FS: guarded, MemTableSize: 256 << 10, FormatMajorVersion: pebble.FormatValueSeparation, Logger: quiet{pebble.DefaultLogger}})
		must(err)
		for i := range synced {
			_, closer, err := db.Get(fmt.Append(nil, i))
			must(err)
			must(closer.Close())
		}
		for range random.IntN(40) {
			must(db.Set(fmt.Append(nil, synced), make([]byte, random.IntN(20_000)), pebble.Sync))
			synced++
		}
		for range random.IntN(10) {
			must(db.Set([]byte("unsynced"), make([]byte, 20_000), pebble.NoSync))
		}
		fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
		must(db.Close())
	}
}

type quiet struct{ pebble.Logger }

func (quiet) Infof(string, ...any) {}
