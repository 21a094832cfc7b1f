package backoff

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestAFlushThatKeepsFailingHoldsUpNoWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		check := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		var full atomic.Bool
		var attempts atomic.Int32
		fs := Wrap(errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if full.Load() && op.Kind == errorfs.OpCreate && strings.HasSuffix(op.Path, ".sst") {
				attempts.Add(1)
				return syscall.ENOSPC
			}
			return nil
		})), func(error) {})
		db, err := pebble.Open("db", &pebble.Options{FS: fs, EventListener: &pebble.EventListener{BackgroundError: fs.Failed}})
		check(err)
		full.Store(true)
		check(db.Set([]byte("k"), nil, pebble.Sync))
		flushed, err := db.AsyncFlush()
		check(err)

		time.Sleep(10*pause + pause/2)
		began := time.Now()
		check(db.Set([]byte("l"), nil, pebble.Sync))
		check(db.NewSnapshot().Close())
		if waited := time.Since(began); waited > 0 || attempts.Load() != 11 {
			t.Errorf("a write waited for %v, after %d attempts", waited, attempts.Load())
		}
		full.Store(false)
		<-flushed
		check(db.Close())
	})
}
